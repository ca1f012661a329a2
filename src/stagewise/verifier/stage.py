"""One stage on its verifier. A step is `run_flow`, `reduce_gradients` and `prepare_step`."""

import asyncio
from dataclasses import dataclass

from stagewise.codecs.stage import StageCodecs
from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import AttemptId, BlobId, StageCommit
from stagewise.protocol.trusted import (
    Abort,
    Aborted,
    FlowReport,
    Plan,
    Prepare,
    Prepared,
    Reduce,
    ReduceReport,
    StageReport,
)
from stagewise.storage.ledger_state import LedgerState
from stagewise.training.state import StageState, StateUpdate, apply_gradient
from stagewise.transport.host import Host
from stagewise.verification.context import AttemptContext
from stagewise.verification.detector import StageDetector
from stagewise.verifier.durability import StageStorage, is_same_version
from stagewise.verifier.flow import Flow, Inbox, Sender
from stagewise.verifier.reduction import Reduction
from stagewise.verifier.second_opinions import start_disputes
from stagewise.verifier.shares import Shares
from stagewise.verifier.tasks import StageTasks
from stagewise.verifier.upload_requests import MIN_EARLY_UPLOAD_FRACTION
from stagewise.verifier.workers import StageWorkers


@dataclass
class _OpenAttempt:
    attempt: AttemptId
    shares: Shares
    flow: Flow
    reduction: Reduction
    has_updated_detector: bool = False


@dataclass(frozen=True)
class _PreparedStep:
    update: StateUpdate
    commit: StageCommit
    worker_ids: list[int]


class Stage:
    """The committed state of a stage, its detector and its workers.

    The caller runs one step method at a time, and only for the attempt that the ledger expects.
    """

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        layout: StageLayout,
        storage: StageStorage,
        state: StageState,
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
        self._open: _OpenAttempt | None = None
        self._prepared: _PreparedStep | None = None
        self._flow_end_time = 0.0
        self._delta_time: float | None = None
        """When the deltas of the last step were sent, until the next flow has ended."""
        self.state = state
        self.workers = StageWorkers(config, self._codecs, state)

    async def run_flow(
        self, plan: Plan, ledger: LedgerState, inbox: Inbox, send: Sender
    ) -> FlowReport:
        """Run and seal both passes. Then start the second opinions and the uploads."""
        start_time = asyncio.get_running_loop().time()
        self._open = attempt = self._begin_attempt(plan, ledger, inbox, send)
        try:
            report = await attempt.flow.run()
        finally:
            self.workers.maintenance.end_flow(plan.attempt.number)
        self._record_flow_measurements(attempt, start_time)
        attempt.reduction.set_disputes(start_disputes(attempt.shares, report.hops))
        if len(report.hops) >= MIN_EARLY_UPLOAD_FRACTION * len(plan.sample_ids):
            attempt.reduction.collect_early(list(report.hops))
        self.workers.update_reserve_workers()
        return report

    async def reduce_gradients(self, request: Reduce) -> ReduceReport:
        """Run one round: await the second opinions, and check and sum the admitted uploads."""
        reduction = self._get_open_attempt(request.attempt).reduction
        is_first_round = not reduction.admitted
        if is_first_round:
            spare_seconds = asyncio.get_running_loop().time() - self._flow_end_time
            self.workers.pool.capacity.spare_times.append(spare_seconds)
        return await reduction.run_round(request.admitted)

    async def prepare_step(self, request: Prepare, ledger: LedgerState) -> Prepared:
        """Compute and store the next state. `follow_ledger` adopts it once it is committed."""
        attempt = self._get_open_attempt(request.attempt)
        admitted, gradient_sum = attempt.reduction.admitted, attempt.reduction.gradient_sum
        if gradient_sum is None:
            raise RequestError("out_of_order", "Prepare needs a Reduce that rejected nothing")
        arguments = (self.state, self._layout, self._config, gradient_sum, request.gradient_norm)
        update = await self._host.run_blocking(apply_gradient, *arguments, len(admitted))
        self.workers.announce_step(update)
        self._delta_time = asyncio.get_running_loop().time()
        await asyncio.sleep(0)  # The deltas leave before the detector occupies the event loop.
        detector_state = self._update_detector(admitted)
        work_items = [attempt.shares.work_items[index] for index in admitted]
        contributors = tuple(sorted({worker for work in work_items for worker in work.worker_ids}))
        commit = await self._storage.store_step(
            ledger, update, detector_state, request.attachments, contributors
        )
        self._stored_detector = commit.detector
        self._prepared = _PreparedStep(update, commit, [work.link.worker_id for work in work_items])
        return Prepared(commit)

    async def abort_attempt(self, request: Abort, ledger: LedgerState) -> Aborted:
        if (attempt := self._open) is not None:
            # The flags that refused this attempt would refuse the next, unless they are settled.
            timeout_seconds = self._config.scheduling.task_timeout_seconds
            await attempt.reduction.wait_for_disputes(
                max(timeout_seconds, self.workers.pool.flow_seconds)
            )
            attempt.reduction.cancel()
        self.workers.allow_settling()
        detector_state = self._update_detector(request.clean)
        backup = ledger.placements[request.stage_index].backup
        blob_id = await self._storage.store_detector(request.attempt, detector_state, backup)
        self._stored_detector = blob_id
        return Aborted(blob_id, self._detector.get_convictions())

    def follow_ledger(self, ledger: LedgerState) -> bool:
        """Adopt what the ledger confirms. Return False if the stage must be loaded anew."""
        stage_index = self._layout.stage_index
        stored, prepared = ledger.stages[stage_index], self._prepared
        if not is_same_version(self.state, stored):
            if prepared is None or not is_same_version(prepared.update.state, stored):
                return False
            self.state, self._prepared = prepared.update.state, None
            self.workers.publish_step(
                self.state, prepared.update.replica_delta, prepared.worker_ids
            )
        if ledger.detectors[stage_index] not in (self._confirmed_detector, self._stored_detector):
            return False
        self._confirmed_detector = ledger.detectors[stage_index]
        convicted = [conviction.worker_id for conviction in self._detector.get_convictions()]
        for worker_id in (*convicted, *self.workers.pool.reliabilities):
            if worker_id in ledger.evictions:
                self.workers.remove_evicted(worker_id)
                self._detector.forget_worker(worker_id)
        if self._open is None or self._open.attempt != get_next_attempt(ledger):
            self.close_attempt()
            self._refresh_selection()
        return True

    def close_attempt(self) -> None:
        if self._open is not None:
            self._open.reduction.cancel()
        self._open = None
        self.workers.pool.end_attempt()

    def create_report(self, ledger: LedgerState) -> StageReport:
        if self._open is not None:
            cause = self.workers.pool.find_stall_cause() or self._open.flow.find_stall_cause()
            return self._create_report(cause)
        self._refresh_selection()
        enrolled_count = len(ledger.eligible_worker_ids[self._layout.stage_index])
        # After an eviction, the stage may never reach `min_workers_per_stage` again.
        is_first_attempt = ledger.attempt_count == 0 and not ledger.evictions
        return self._create_report(self.workers.find_stall_cause(enrolled_count, is_first_attempt))

    def _begin_attempt(
        self, plan: Plan, ledger: LedgerState, inbox: Inbox, send: Sender
    ) -> _OpenAttempt:
        context = AttemptContext(
            attempt_number=plan.attempt.number,
            step=plan.attempt.step,
            sample_ids=plan.sample_ids,
            worker_ids=sorted(ledger.eligible_worker_ids[plan.stage_index]),
            replica=self.state.replica,
            second_moment=self.state.second_moment,
        )
        inspector = self._detector.begin_attempt(context)
        replica_hash = self.state.replica_hash
        tasks = StageTasks(
            self._host, plan.attempt, replica_hash, self._codecs, self._detector, inspector
        )
        self._refresh_selection()
        self.workers.pool.begin_attempt(plan.attempt.number, replica_hash)
        self.workers.maintenance.begin_attempt(tasks)
        shares = Shares(self.workers.pool, tasks)
        reduction = Reduction(self._layout, shares)
        flow = Flow(self._layout, plan, shares, reduction.upload_requests, inbox, send)
        return _OpenAttempt(plan.attempt, shares, flow, reduction)

    def _create_report(self, stall_cause: str | None) -> StageReport:
        workers = self.workers
        return StageReport(stall_cause, workers.report_workers(), workers.pool.second_opinion_count)

    def _record_flow_measurements(self, attempt: _OpenAttempt, start_time: float) -> None:
        pool, arrival_time = self.workers.pool, attempt.flow.first_arrival_time
        self._flow_end_time = asyncio.get_running_loop().time()
        pool.flow_seconds = self._flow_end_time - start_time
        pool.capacity.compression_ratio = attempt.shares.tasks.get_compression_ratio()
        if self._delta_time is not None and arrival_time is not None:
            pool.capacity.lead_times.append(arrival_time - self._delta_time)
        self._delta_time = None

    def _refresh_selection(self) -> None:
        convictions = self._detector.get_convictions()
        self.workers.refresh_selection(conviction.worker_id for conviction in convictions)

    def _get_open_attempt(self, attempt: AttemptId) -> _OpenAttempt:
        if self._open is None or self._open.attempt != attempt:
            raise RequestError("stalled", "the verifier restarted during the attempt")
        return self._open

    def _update_detector(self, clean: list[int]) -> bytes:
        """Let `clean` enter the baselines, once for each attempt. Return the detector state."""
        if self._open is not None and not self._open.has_updated_detector:
            self._open.has_updated_detector = True
            self._detector.end_attempt(set(clean))
            work_items = self._open.shares.work_items
            self.workers.maintenance.set_shadow_sources([work_items[index] for index in clean])
        return self._detector.encode_state()


def get_next_attempt(ledger: LedgerState) -> AttemptId:
    """Return the only attempt that the next commit or refusal can end."""
    return AttemptId(ledger.epoch, ledger.attempt_count, ledger.committed_step_count)
