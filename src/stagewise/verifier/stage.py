"""One stage on its verifier. A step is `run_flow`, `reduce_gradients` and `prepare_step`."""

import asyncio
import dataclasses
import threading
from typing import Any

import msgspec

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.detection.detector import StageDetector
from stagewise.exact import KERNEL_VERSION
from stagewise.model.layout import StageLayout
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import AttemptId, BlobId, Voters
from stagewise.protocol.status import DIVERGENCE_PREFIX, LOADING_CAUSE
from stagewise.protocol.trusted import (
    Abort,
    Aborted,
    AuditReport,
    FinishAudits,
    FlowReport,
    Plan,
    Prepare,
    Prepared,
    Reduce,
    ReduceReport,
    StageReport,
)
from stagewise.relay.store import RelayError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.start_count import compute_start_count
from stagewise.training.divergence import find_divergence
from stagewise.training.replica_rebuild import ReplicaState
from stagewise.training.state import StageState, StateUpdate, apply_gradient
from stagewise.transport.host import Host
from stagewise.verifier.attempt.flow import Inbox, Sender
from stagewise.verifier.attempt.open_attempt import OpenAttempt
from stagewise.verifier.durability import StageStorage, is_same_version
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.workers import StageWorkers


class Stage:
    """The committed state of a stage, its detector, its workers and its open attempts.

    The caller runs one step method at a time for each attempt.
    """

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        layout: StageLayout,
        storage: StageStorage,
        state: StageState | ReplicaState,
        detector: StageDetector,
        detector_blob: BlobId | None,
    ) -> None:
        self._host = host
        self._config = config
        self._layout = layout
        self._storage = storage
        self._codecs = StageCodecs(layout, config.compression)
        self._detector = detector
        # The stored detector states that the one in memory is equal to or ahead of.
        self._confirmed_detector = self._stored_detector = detector_blob
        self._attempts: dict[AttemptId, OpenAttempt] = {}
        self._prepared: StateUpdate | None = None
        self._undecided_count = 0
        """Of the refused attempts since the last step. One more worker may decide the dispute."""
        self.state = state
        """A `ReplicaState` until `complete_state`."""
        self._has_whole_state = asyncio.Event()
        self._is_prepare_waiting = False
        self._optimizer_lock = threading.Lock()
        self.workers = StageWorkers(host, config, self._codecs, state, detector)

    async def run_flow(
        self, plan: Plan, ledger: LedgerState, inbox: Inbox, send: Sender
    ) -> FlowReport:
        """Open the attempt, and run its flow."""
        pool = self.workers.pool
        pool.capacity.typical_uplink = plan.typical_uplink
        replica = self.workers.prepare_attempt(plan.weight_version)
        tasks = StageTasks(
            self._host, plan.attempt, ledger.attempt_count, replica.replica_hash, self._codecs, pool
        )
        tasks.payloads.call_neighbour = send
        self.workers.relays.begin_attempt(tasks.payloads)
        self._detector.is_baseline_waived = (
            plan.attempt.step == ledger.committed_step_count
            and self._layout.stage_index in ledger.waived_stage_indices
        )
        attempt = self._attempts[plan.attempt] = OpenAttempt(plan, tasks, replica, inbox, send)
        del replica  # The attempt must not keep a large stage's old weights.
        self.workers.probes.begin_attempt(tasks)
        async with tasks.payloads.cancel_on_loss():
            return await attempt.run_flow()

    async def reduce_gradients(self, request: Reduce) -> ReduceReport:
        """Run one round: collect, audit and sum the uploads of the admitted microbatches."""
        await self.workers.probes.wait_for_late_probes(self._compute_audit_timeout())
        attempt = self._get_open_attempt(request.attempt)
        if request.tainted is not None:
            attempt.reduction.uploads.escalate_violations(set(request.tainted))
        async with attempt.tasks.payloads.cancel_on_loss():
            return await attempt.reduction.run_round(request.admitted)

    async def finish_audits(self, request: FinishAudits) -> AuditReport:
        if (attempt := self._attempts.get(request.attempt)) is None:
            return AuditReport([], [])
        timeout_seconds = self._compute_audit_timeout() if request.has_timeout else None
        try:
            async with attempt.tasks.payloads.cancel_on_loss():
                return await attempt.reduction.finish_audits(request.admitted, timeout_seconds)
        except RelayError:
            return AuditReport([], [])

    async def prepare_step(self, request: Prepare, ledger: LedgerState) -> Prepared:
        """Compute and store the next state. `follow_ledger` adopts it once it is committed."""
        state = await self._wait_for_whole_state()
        attempt, run_blocking = self._get_open_attempt(request.attempt), self._host.run_blocking
        admitted, gradient_sum = attempt.reduction.admitted, attempt.reduction.gradient_sum
        if gradient_sum is None:
            raise RequestError("out_of_order", "Prepare needs a Reduce that rejected nothing")
        start_time = asyncio.get_running_loop().time()
        attempt.release_uploads()
        attempt.reduction.gradient_sum = None  # `apply_gradient` overwrites it.
        arguments = (state, self._layout, self._config, gradient_sum, request.gradient_norm)
        self.workers.feed.release_replicas(state.version)  # The next one reuses the memory.
        update = await run_blocking(self._run_optimizer, *arguments, request.gradient_divisor)
        if divergence := await run_blocking(find_divergence, state, update.state):
            raise RequestError("stalled", DIVERGENCE_PREFIX + divergence)
        if any(map(self._detector.count_strikes, attempt.reduction.auditors.quorum.trusted_ids)):
            raise RequestError("stalled", "a strike has suspended a trusted worker of this attempt")
        self._update_members(attempt)
        uploads = (check.upload for check in attempt.reduction.uploads.list_accepted())
        worker_ids = {key for upload in uploads for key in upload.list_supporter_ids()}
        self.workers.pool.violators.record_commit(request.attempt.number, worker_ids)
        detector_state = self._update_detector(attempt, [work.microbatch for work in admitted])
        accepted_counts = attempt.count_contributions()
        audited_counts = attempt.reduction.audited_counts
        contributors, auditors = tuple(sorted(accepted_counts)), tuple(sorted(audited_counts))
        if later_ids := [key for key in self._attempts if key > request.attempt]:
            # The store leaves the cores idle.
            self._attempts[min(later_ids)].reduction.running_sum.start_batches()
        commit = await self._storage.store_step(
            ledger, update, detector_state, request.attachments, contributors
        )
        self._stored_detector, self._prepared = commit.detector, update
        seconds = asyncio.get_running_loop().time() - start_time
        self.workers.pool.meter.record_step(seconds, self._storage.backup_wait_seconds)
        return Prepared(
            msgspec.structs.replace(
                commit,
                auditors=auditors,
                kernel_version=KERNEL_VERSION,
                accepted_counts=tuple(accepted_counts[worker_id] for worker_id in contributors),
                audited_counts=tuple(audited_counts[worker_id] for worker_id in auditors),
                voters=self._describe_changed_voters(attempt, ledger),
            )
        )

    async def abort_attempt(self, request: Abort, ledger: LedgerState) -> Aborted:
        """Store the strikes that explain a refusal, so that the next attempt can succeed."""
        problem, has_violation = None, False
        if (attempt := self._attempts.get(request.attempt)) is not None:
            attempt.reduction.uploads.escalate_violations(set(request.tainted))
            try:
                async with attempt.tasks.payloads.cancel_on_loss():
                    problem = await attempt.find_problem(set(request.tainted))
            except RelayError as error:
                problem = error.detail
            has_violation = attempt.has_baseline_violation(set(request.tainted))
            self._undecided_count = max(self._undecided_count, attempt.auditors.undecided_count)
        self.workers.pool.violators.record_refusal(request.attempt.number, request.tainted)
        self.workers.allow_settling()
        detector_state = self._update_detector(attempt, request.clean)
        backup = ledger.placements[request.stage_index].backup
        blob_id = await self._storage.store_detector(request.attempt, detector_state, backup)
        self._stored_detector = blob_id
        return Aborted(blob_id, self._detector.get_eviction_decisions(), problem, has_violation)

    def follow_ledger(self, ledger: LedgerState) -> bool:
        """Adopt what the ledger confirms. Return False if the stage must be loaded anew."""
        stage_index = self._layout.stage_index
        stored, prepared = ledger.stages[stage_index], self._prepared
        if not is_same_version(self.state, stored):
            if prepared is None or not is_same_version(prepared.state, stored):
                return False
            self.state, self._prepared, self._undecided_count = prepared.state, None, 0
            self.workers.publish_step(self.state, prepared.replica_delta)
        if ledger.detectors[stage_index] not in (self._confirmed_detector, self._stored_detector):
            return False
        self._confirmed_detector = ledger.detectors[stage_index]
        self._detector.follow_ledger(ledger.attempt_count, ledger.evictions)
        eligible_ids = ledger.eligible_worker_ids[stage_index]
        self.workers.pool.strikes.adopt_records(ledger.worker_records, eligible_ids)
        self.workers.disconnect_ineligible(eligible_ids)
        self.workers.pool.members.follow_ledger(self._detector.state.members, ledger)
        self.workers.accepted_counts = ledger.accepted_microbatch_counts
        self.workers.audited_counts = ledger.audited_microbatch_counts
        for attempt_id in list(self._attempts):
            if not is_attempt_open(attempt_id, ledger):
                self._close_attempt(attempt_id)
        self.workers.update_workers()
        return True

    def complete_state(self, state: StageState) -> None:
        """`state` has the version of the `ReplicaState`, whose tensor open attempts may use."""
        self.state = dataclasses.replace(state, replica=self.state.replica)
        self._has_whole_state.set()

    def get_whole_state(self) -> StageState:
        assert isinstance(self.state, StageState)
        return self.state

    def set_config(self, config: RunConfig) -> None:
        """Apply the settings of the optimizer and the storage. No attempt may be open."""
        self._config = config
        self._storage.set_config(config)

    def close_attempts(self) -> None:
        for attempt_id in reversed(list(self._attempts)):
            self._close_attempt(attempt_id)

    def create_report(self, ledger: LedgerState) -> StageReport:
        workers = self.workers
        workers.update_workers()
        if self._is_prepare_waiting and isinstance(self.state, ReplicaState):
            cause: str | None = LOADING_CAUSE
        elif self._attempts:
            causes = [attempt.flow.find_stall_cause() for attempt in self._attempts.values()]
            cause = workers.deadlines.find_stall_cause() or next(filter(None, causes), None)
        else:
            enrolled_count = len(ledger.eligible_worker_ids[self._layout.stage_index])
            cause = workers.find_stall_cause(enrolled_count, self._compute_start_count(ledger))
        quorum = workers.pool.quorum
        required_count = quorum.size if quorum.trusted_ids else quorum.required_count
        return StageReport(
            cause,
            workers.report_workers(),
            is_loaded=True,
            usage=workers.pool.meter.usage,
            required_worker_count=max(required_count, self._undecided_count + 1),
            relay_count=len(workers.relays.list_usable_names()),
            download=workers.feed.get_download_blob(),
        )

    def _run_optimizer(self, *arguments: Any) -> StateUpdate:
        """The thread of a cancelled `Prepare` continues, and the footprint counts only one."""
        with self._optimizer_lock:
            return apply_gradient(*arguments)

    async def _wait_for_whole_state(self) -> StageState:
        if isinstance(self.state, ReplicaState):
            self._is_prepare_waiting = True
            await self._has_whole_state.wait()
        return self.get_whole_state()

    def _close_attempt(self, attempt_id: AttemptId) -> None:
        self._attempts.pop(attempt_id).close()
        self._prepared = None  # It is of the oldest attempt, which was committed or refused.
        self.workers.relays.end_attempt(attempt_id)

    def _compute_start_count(self, ledger: LedgerState) -> int:
        """Only the first attempt waits for newcomers. An evicted worker counts as joined."""
        if ledger.attempt_count:
            return 0
        stage_index = self._layout.stage_index
        evicted_count = sum(
            ledger.workers[key].stage_index == stage_index for key in ledger.evictions
        )
        return compute_start_count(self._config, ledger, self._host.get_unix_time()) - evicted_count

    def _compute_audit_timeout(self) -> float:
        return self._config.scheduling.task_timeout_seconds + self.workers.pool.flow_seconds

    def _get_open_attempt(self, attempt: AttemptId) -> OpenAttempt:
        if attempt not in self._attempts:
            raise RequestError("stalled", "the verifier restarted during the attempt")
        return self._attempts[attempt]

    def _describe_changed_voters(self, attempt: OpenAttempt, ledger: LedgerState) -> Voters | None:
        quorum, stage_index = attempt.reduction.auditors.quorum, self._layout.stage_index
        worker_ids = filter(quorum.is_voter, sorted(ledger.list_assigned_workers(stage_index)))
        voters = Voters(tuple(worker_ids), quorum.min_voter_count)
        if quorum.trusted_ids:
            voters = Voters(tuple(sorted(quorum.trusted_ids)), 1, are_trusted=True)
        return None if voters == ledger.voters.get(stage_index) else voters

    def _update_members(self, attempt: OpenAttempt) -> None:
        links = self.workers.pool.list_live_links(attempt.tasks.replica_hash)
        self._detector.state.members = self.workers.pool.members.list_next_members(
            {link.worker_id for link in links},
            {link.worker_id for link in self.workers.pool.select_prompt_links(links)},
        )

    def _update_detector(self, attempt: OpenAttempt | None, clean: list[int]) -> bytes:
        """Let `clean` enter the baselines, and return the detector state."""
        if attempt is not None:
            attempt.update_baselines(clean)
        return self._detector.encode_state()


def is_attempt_open(attempt: AttemptId, ledger: LedgerState) -> bool:
    """Return whether a later record of the ledger can end `attempt`."""
    return attempt.epoch == ledger.epoch and attempt.number >= ledger.attempt_count
