"""One attempt at a step: plan, flow, seal, reduce, prepare, commit. Or else a refusal."""

import asyncio
import logging
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from stagewise.codecs.tokens import encode_inputs, encode_labels
from stagewise.config import RunConfig
from stagewise.coordinator.health import HealthMonitor
from stagewise.coordinator.seal import AttemptSeal
from stagewise.coordinator.stage_caller import AttemptRefusedError, StageCaller
from stagewise.coordinator.strikes import StrikeRecorder
from stagewise.coordinator.throughput import estimate_attempt_seconds
from stagewise.coordinator.validation import create_validation
from stagewise.data.sampler import Sampler
from stagewise.model.labels import compute_loss_divisor, compute_mean_loss
from stagewise.protocol.records import (
    ROUTES_FORMAT_VERSION,
    AttemptId,
    Commit,
    Refusal,
    StepRoutes,
    Validation,
    encode_ranges,
)
from stagewise.protocol.settings import hash_config
from stagewise.protocol.status import DIVERGENCE_PREFIX, REPAIR_ADVICE, Stall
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
from stagewise.storage.blobs import create_blob_id
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger import Ledger
from stagewise.storage.timed_log import HUNG_DISK_FACTOR
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers

logger = logging.getLogger(__name__)

# A `Prepare` is no stall within this multiple of its usual duration.
PREPARE_STALL_RATIO = 4


class AttemptPlan(NamedTuple):
    """What an attempt computes."""

    id: AttemptId
    weight_version: int
    replica_hashes: tuple[str, ...]
    sample_ids: list[int]
    typical_uplink: float | None
    held_out_count: int


class _TooFewAdmittedError(AttemptRefusedError):
    """Verification left too few microbatches for a step."""


class Attempt:
    """Drives one attempt to its record."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        ledger: Ledger,
        peers: Peers,
        health: HealthMonitor,
        strikes: StrikeRecorder,
        sampler: Sampler,
        plan: AttemptPlan,
    ) -> None:
        state = ledger.state
        self._host = host
        self._config = config
        self._ledger = ledger
        self._caller = StageCaller(peers, health, ledger)
        self._strikes = strikes
        self._sampler = sampler
        self.plan = plan
        self._id = plan.id
        self._placements = state.placements
        self._stage_indices = range(config.model.stage_count)
        self._sample_ids = plan.sample_ids
        self._seal: AttemptSeal | None = None
        self.refusal: Stall | None = None
        self.validation: Validation | None = None
        self._has_too_few = False
        self._tainted: Sequence[list[int] | None] = [None] * len(self._stage_indices)
        """By stage index, `Reduce.tainted` of the next round."""
        self._audit_outcome: tuple[list[int], list[list[int]]] | None = None
        self._eviction_count = len(state.evictions)
        self._phase_seconds: dict[str, float] = {}
        self.start_time = self._phase_start_time = asyncio.get_running_loop().time()

    async def run_flow(self, predecessor: asyncio.Future[None] | None) -> None:
        """Run and seal both passes. Then wait until `predecessor` has ended, or a holder fails."""
        try:
            self._seal = await self._seal_microbatches()
            self._end_phase("flow")
            if predecessor is not None and not predecessor.done():
                await self._caller.wait_unless_failed(predecessor, self._stage_indices)
        except AttemptRefusedError as error:
            self.refusal = error.stall
            # A fault refuses all open attempts, whose audits must not wait for each other.
            self._audit_outcome = await self._finish_audits()

    async def commit_or_refuse(self) -> None:
        """Append the attempt's record. All earlier attempts must have ended."""
        if self.refusal is not None:
            return await self._refuse_attempt(self.refusal)
        assert self._seal is not None
        try:
            while not await self._try_commit(self._seal):
                pass
        except AttemptRefusedError as error:
            self._has_too_few = isinstance(error, _TooFewAdmittedError)
            await self._refuse_attempt(error.stall)

    def _assign_step(self) -> AttemptId:
        """Return the ID for the record. Its step is lower than planned after a refusal."""
        return msgspec.structs.replace(self._id, step=self._ledger.state.committed_step_count)

    async def _read_samples(self) -> np.ndarray:
        samples = await self._host.run_blocking(self._sampler.get_samples, self._sample_ids)
        if held_out_count := self.plan.held_out_count:
            read_held_out = self._sampler.get_validation_samples
            held_out = await self._host.run_blocking(read_held_out, held_out_count)
            samples = np.concatenate([samples, held_out])
        return samples

    async def _seal_microbatches(self) -> AttemptSeal:
        cluster = self._config.cluster
        seconds = HUNG_DISK_FACTOR * cluster.failover_seconds if cluster.coordinators[1:] else None
        try:
            async with asyncio.timeout(seconds):
                samples = await self._read_samples()
        except TimeoutError as error:  # It ends the term, so that a standby leads.
            raise TimeoutError("a read of the training data has timed out") from error
        self._labels, last_index = samples[:, 1:], self._stage_indices[-1]
        plans = [
            Plan(
                self._id,
                stage_index,
                ledger_length=self._ledger.state.length,
                weight_version=self.plan.weight_version,
                sample_ids=self._sample_ids,
                held_out_count=self.plan.held_out_count,
                typical_uplink=self.plan.typical_uplink,
                tokens=encode_inputs(samples) if stage_index == self._stage_indices[0] else [],
                labels=encode_labels(samples, stage_index == last_index)
                if stage_index == last_index or self._sampler.version.masks_documents
                else [],
            )
            for stage_index in self._stage_indices
        ]
        reports = await self._caller.call_stages(plans, FlowReport)
        await self._record_evictions(reports)
        return AttemptSeal(len(self._sample_ids), reports)

    async def _try_commit(self, seal: AttemptSeal) -> bool:
        """Run one round, and commit unless it removes a microbatch or an eviction overlaps it."""
        eviction_count = len(self._ledger.state.evictions)
        seal.remove_evicted(self._ledger.state.evictions)
        self._check_admitted_count(seal)
        admitted = seal.admitted
        requests = [
            Reduce(self._id, key, admitted, self._tainted[key]) for key in self._stage_indices
        ]
        reports = await self._caller.call_stages(requests, ReduceReport)
        await self._record_evictions(reports)
        seal.apply_round(reports)
        self._tainted = _list_tainted_elsewhere(reports)
        async with self._strikes.commit_lock:
            if seal.admitted != admitted or len(self._ledger.state.evictions) != eviction_count:
                return False
            self._end_phase("reduce")
            await self._commit_step(await self._prepare_step(seal, reports), reports)
        return True

    async def _prepare_step(self, seal: AttemptSeal, reports: Sequence[ReduceReport]) -> Commit:
        """Have every stage store its next state. Return the record that would commit it."""
        state, divisor = self._ledger.state, compute_loss_divisor(self._labels[seal.admitted])
        gradient_norm = math.sqrt(sum(report.squared_norm for report in reports)) / divisor
        loss = compute_mean_loss(reports[-1].loss_sum, self._labels[seal.admitted])
        if not math.isfinite(gradient_norm + reports[-1].loss_sum):
            cause = f"the loss is {loss}, and the gradient norm {gradient_norm}"
            raise AttemptRefusedError(None, DIVERGENCE_PREFIX + cause)
        routes = self._encode_routes(seal)
        routes_id = create_blob_id(self._id.number, routes)
        requests = [
            Prepare(self._id, index, state.length, divisor, gradient_norm, {})
            for index in self._stage_indices
        ]
        requests[-1].attachments[routes_id] = routes
        prepared = await self._caller.call_stages(requests, Prepared)
        self._end_phase("prepare")
        requeued, dropped = seal.dispose_samples(
            self._sample_ids,
            state.retry_counts,
            state.evictions,
            self._config.training.max_sample_retries,
        )
        return Commit(
            attempt=self._assign_step(),
            stages=tuple(reply.stage for reply in prepared),
            routes=routes_id,
            planned_count=len(self._sample_ids),
            requeued=requeued,
            dropped=dropped,
            loss=loss,
            gradient_norm=gradient_norm,
            unix_time=self._host.get_unix_time(),
            phase_seconds=self._phase_seconds,
            sample_ranges=encode_ranges(self._sample_ids),
            staleness=state.committed_step_count - self.plan.weight_version,
            settings_hash=hash_config(self._config),
        )

    async def _commit_step(self, commit: Commit, reports: Sequence[ReduceReport]) -> None:
        try:
            async with self._strikes.eviction_lock:
                evictions = self._ledger.state.evictions
                version = self.plan.weight_version
                self.validation = create_validation(version, reports, evictions, self._labels)
                await self._ledger.append(
                    msgspec.structs.replace(commit, validation=self.validation)
                )
        except RecordError as error:  # The operator evicted a contributor in the meantime.
            raise AttemptRefusedError(None, str(error)) from error

    async def _refuse_attempt(self, stall: Stall) -> None:
        """Keep the evidence of this attempt, at every stage that can still store it."""
        self.refusal = stall
        clean, tainted = self._audit_outcome or await self._finish_audits()
        length = self._ledger.state.length
        requests = [
            Abort(self._id, index, length, clean, tainted[index]) for index in self._stage_indices
        ]
        replies = await self._caller.call_reachable_stages(
            requests, Aborted(None, [], "a verifier failed")
        )
        await self._record_evictions(replies)
        if self._has_too_few:
            self.refusal = stall = self._explain_removals(stall, replies)
        logger.info("attempt %d is refused: %s", self._id.number, stall)
        detectors = tuple(reply.detector for reply in replies)
        unix_time = self._host.get_unix_time()
        await self._ledger.append(
            Refusal(self._assign_step(), stall.cause, stall.stage_index, detectors, unix_time)
        )

    async def _finish_audits(self) -> tuple[list[int], list[list[int]]]:
        """Return `Abort.clean`, and `Abort.tainted` by stage index."""
        admitted = []
        if self._seal is not None and self._has_too_few:
            self._seal.remove_evicted(self._ledger.state.evictions)
            admitted = self._seal.admitted
        # Without their verdicts, the workers that left too few microbatches would do so again.
        requests = [
            FinishAudits(self._id, index, admitted, has_timeout=not self._has_too_few)
            for index in self._stage_indices
        ]
        reports = await self._caller.call_reachable_stages(requests, AuditReport([], []))
        clean = set(admitted).intersection(*(report.confirmed for report in reports))
        return sorted(clean), _list_tainted_elsewhere(reports)

    def _explain_removals(self, stall: Stall, replies: Sequence[Aborted]) -> Stall:
        """Name what the audits found. If no worker is at fault, the model is."""
        problems = [reply.problem for reply in (replies[stall.stage_index or 0], *replies)]
        if len(self._ledger.state.evictions) > self._eviction_count:
            problems.append("a worker was evicted")
        if (problem := next(filter(None, problems), None)) is not None:
            return Stall(stall.stage_index, f"{stall.cause}: {problem}")
        cause = f"{stall.cause}, and its workers share the anomaly. {REPAIR_ADVICE}"
        if indices := [index for index, item in enumerate(replies) if item.has_baseline_violation]:
            options = " ".join(f"--waive-baseline {index}" for index in indices)
            cause += (
                ". If you trust them, as after a spike or a change of the data, "
                f"`stagewise resume {options}` accepts their results for this step"
            )
        return Stall(stall.stage_index, DIVERGENCE_PREFIX + cause)

    def find_stall(self, reports: Sequence[StageReport | None]) -> Stall | None:
        """Return why the open attempt does not commit, as far as no verifier reports it."""
        seconds = asyncio.get_running_loop().time() - self._phase_start_time
        usual_seconds = estimate_attempt_seconds(self._ledger.state.recent_steps, "prepare")
        if seconds > PREPARE_STALL_RATIO * usual_seconds:
            for stage_index, request in self._caller.pending_requests.items():
                report = reports[stage_index]
                if isinstance(request, Prepare) and report and report.is_store_overdue:
                    placement = self._placements[stage_index]
                    location = f"on {placement.owner}"
                    if placement.backup and report.is_stored_locally:
                        location = f"with a copy on {placement.backup}"
                    cause = f"the step is not stored {location} after {seconds:.0f} s"
                    return Stall(stage_index, cause)
        # Until the audits explain the removals, the previous refusal says more.
        return None if self._has_too_few else self.refusal

    def list_awaited_stages(self) -> list[int]:
        return list(self._caller.pending_requests)

    def describe_wait(self) -> Stall:
        return self._caller.describe_wait(asyncio.get_running_loop().time() - self.start_time)

    async def _record_evictions(
        self, reports: Iterable[FlowReport | ReduceReport | Aborted]
    ) -> None:
        decisions = (decision for report in reports for decision in report.eviction_decisions)
        await self._strikes.record_between_commits(decisions)

    def _check_admitted_count(self, seal: AttemptSeal) -> None:
        planned_count = len(self._sample_ids)
        required = max(1, math.ceil(self._config.training.min_admitted_fraction * planned_count))
        if len(seal.routes) < required:
            stage_index, removed_count = seal.find_worst_stage()
            raise _TooFewAdmittedError(
                stage_index,
                f"only {len(seal.routes)} of {planned_count} microbatches passed verification, "
                f"and a step needs {required}; {removed_count} failed at this stage",
            )

    def _encode_routes(self, seal: AttemptSeal) -> bytes:
        hops = {self._sample_ids[index]: tuple(route) for index, route in seal.routes.items()}
        return msgspec.msgpack.encode(
            StepRoutes(ROUTES_FORMAT_VERSION, self._assign_step(), self.plan.replica_hashes, hops)
        )

    def _end_phase(self, name: str) -> None:
        now = asyncio.get_running_loop().time()
        self._phase_seconds[name] = round(now - self._phase_start_time, 4)
        self._phase_start_time = now


def _list_tainted_elsewhere(reports: Sequence[ReduceReport | AuditReport]) -> list[list[int]]:
    """Return, for each report, the microbatches that another one has tainted."""
    return [
        sorted({index for other in reports if other is not report for index in other.tainted})
        for report in reports
    ]
