"""Builds the status of a run from the ledger and the verifiers' reports. Pure."""

from collections.abc import Sequence

from stagewise.config import RunConfig
from stagewise.coordinator.bottleneck import find_bottleneck
from stagewise.coordinator.degradation import find_worker_shortages
from stagewise.coordinator.throughput import (
    OVERDUE_RATIO,
    OVERDUE_STEP_COUNT,
    estimate_attempt_seconds,
    estimate_goodput,
    estimate_step_seconds,
)
from stagewise.protocol.eviction_text import explain_eviction
from stagewise.protocol.records import CarriedEviction
from stagewise.protocol.status import (
    RunState,
    RunStatus,
    StageStatus,
    Stall,
    StepSummary,
    WorkerState,
    WorkerStatus,
)
from stagewise.protocol.trusted import StageReport, WorkerReport
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.machines import group_by_machine
from stagewise.training.schedule import compute_step_rate


def create_run_status(
    ledger: LedgerState,
    config: RunConfig,
    run_state: RunState,
    unix_time: float,
    stalls: Sequence[Stall] = (),
    reports: Sequence[StageReport | None] = (),
    are_workers_rejoining: bool = False,
) -> RunStatus:
    """`reports` is by stage index, and empty for a run that is stopped."""
    causes = {stall.stage_index: stall.cause for stall in stalls}
    live = {worker.worker_id: worker for report in reports if report for worker in report.workers}
    workers = [
        _create_worker_status(ledger, worker_id, live.get(worker_id))
        for worker_id in ledger.workers
    ]
    workers += map(_create_carried_status, ledger.carried_evictions.values())
    stage_reports = dict(enumerate(reports))
    stages = [
        _create_stage_status(
            ledger, stage_index, workers, causes.get(stage_index), stage_reports.get(stage_index)
        )
        for stage_index in range(len(ledger.stages))
    ]
    eligible_counts = list(map(len, ledger.eligible_worker_ids))
    required_counts = [report.required_worker_count if report else 0 for report in reports]
    trusted_ids = set(ledger.get_trusted_workers().values())
    trusted_stage_indices = {
        worker.stage_index
        for worker in workers
        if worker.worker_id in trusted_ids
        and worker.state != "offline"
        and worker.strike_count == 0
    }
    shortages = find_worker_shortages(
        stages, eligible_counts, required_counts, trusted_stage_indices
    )
    expects_shortages = are_workers_rejoining or run_state in ("starting", "reloading", "finished")
    target_step_count = config.training.step_count
    remaining_count = max(0, target_step_count - ledger.committed_step_count)
    warnings = () if expects_shortages else tuple(shortages)
    if ledger.succession is not None:
        warnings = (f"the run has ended, and its workers go to run {ledger.succession.run_id}",)
        remaining_count = 0
    step = min(ledger.committed_step_count, target_step_count - 1)
    step_seconds = estimate_step_seconds(ledger.recent_steps)
    resumed_steps = [item for item in ledger.recent_steps if item.step >= ledger.resumed_step]
    return RunStatus(
        run_id=ledger.run_id,
        state=run_state,
        leader=ledger.leader,
        epoch=ledger.epoch,
        committed_step_count=ledger.committed_step_count,
        target_step_count=target_step_count,
        refused_attempt_count=ledger.refusal_count,
        goodput=estimate_goodput(resumed_steps, run_state, unix_time),
        stalls=tuple(stalls),
        stages=tuple(stages),
        workers=tuple(workers),
        recent_steps=tuple(ledger.recent_steps),
        settings=ledger.settings,
        retained_steps=tuple(ledger.checkpoints),
        pinned_steps=tuple(sorted(ledger.pinned_steps)),
        retains_initial_step=ledger.retains_initial_step,
        discarded_step_count=ledger.discarded_step_count,
        warnings=warnings,
        learning_rate=compute_step_rate(config, step),
        step_seconds=step_seconds,
        bottleneck=find_bottleneck(stages, step_seconds) if run_state == "training" else None,
        validations=tuple(ledger.validations),
        ledger_length=ledger.length,
        verifier_machine_count=len(set(group_by_machine(ledger.topology.locations))) or None,
        remaining_seconds=None
        if step_seconds is None or run_state in ("stalled", "diverged")
        else step_seconds * remaining_count,
    )


def estimate_min_attempt_seconds(steps: Sequence[StepSummary]) -> float:
    durations = (sum(item.phase_seconds.values()) for item in steps[-OVERDUE_STEP_COUNT:])
    return min(durations, default=0.0)


def estimate_max_attempt_seconds(steps: Sequence[StepSummary]) -> float:
    """Return the age at which the attempt after `steps` is overdue."""
    return OVERDUE_RATIO * estimate_attempt_seconds(steps)


def _create_carried_status(eviction: CarriedEviction) -> WorkerStatus:
    return WorkerStatus(
        worker_id=eviction.worker.worker_id,
        name=eviction.worker.name,
        stage_index=eviction.worker.stage_index,
        state="evicted",
        committed_step_count=0,
        uplink_bits_per_second=None,
        evicted_step=eviction.step,
        evidence=eviction.evidence,
        idle_reason=explain_eviction(eviction.evidence),
    )


def _create_worker_status(
    ledger: LedgerState, worker_id: int, report: WorkerReport | None
) -> WorkerStatus:
    identity, eviction = ledger.workers[worker_id], ledger.evictions.get(worker_id)
    state: WorkerState = "offline"
    idle_reason = "Its stage's verifier reports no connection to it."
    if eviction:
        state, idle_reason = "evicted", explain_eviction(eviction.evidence)
    elif report:
        state, idle_reason = report.state, report.idle_reason
    return WorkerStatus(
        worker_id=worker_id,
        name=ledger.get_worker_name(worker_id),
        stage_index=identity.stage_index,
        state=state,
        committed_step_count=ledger.committed_step_counts[worker_id],
        uplink_bits_per_second=report.uplink_bits_per_second if report else None,
        evicted_step=eviction.step if eviction else None,
        evidence=eviction.evidence if eviction else None,
        accepted_microbatch_count=ledger.accepted_microbatch_counts.get(worker_id, 0),
        audited_microbatch_count=ledger.audited_microbatch_counts.get(worker_id, 0),
        strike_count=report.strike_count if report else None,
        idle_reason=idle_reason,
        is_evicted_step_discarded=worker_id in ledger.discarded_step_evictions,
        version=report.version if report else "",
        device=report.device if report else "",
    )


def _create_stage_status(
    ledger: LedgerState,
    stage_index: int,
    workers: Sequence[WorkerStatus],
    stall_cause: str | None,
    report: StageReport | None,
) -> StageStatus:
    workers = [worker for worker in workers if worker.stage_index == stage_index]
    states = [worker.state for worker in workers]
    placement = ledger.placements[stage_index] if ledger.placements else None
    stored = ledger.stages[stage_index]
    return StageStatus(
        stage_index=stage_index,
        owner=placement.owner if placement else None,
        backup=placement.backup if placement else None,
        weights_hash=stored.weights_hash if stored and stored.version else None,
        live_worker_count=sum(state not in ("offline", "evicted") for state in states),
        active_worker_count=states.count("active"),
        stall_cause=stall_cause,
        usage=report.usage if report else None,
        relay_count=report.relay_count if report else 0,
        audit_count=ledger.stage_audit_counts.get(stage_index, 0),
        discarded_audit_count=ledger.discarded_audit_counts.get(stage_index, 0),
    )
