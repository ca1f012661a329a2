"""Builds the status of a run from the ledger and the verifiers' reports. Pure."""

import statistics
from collections.abc import Sequence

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

GOODPUT_STEP_COUNT = 20
# An attempt is overdue after this multiple of the median duration of the last steps.
OVERDUE_RATIO = 2
OVERDUE_STEP_COUNT = 9


def create_run_status(
    ledger: LedgerState,
    target_step_count: int,
    run_state: RunState,
    stalls: Sequence[Stall] = (),
    reports: Sequence[StageReport | None] = (),
) -> RunStatus:
    """`reports` is by stage index, and empty for a run that is stopped."""
    causes = {stall.stage_index: stall.cause for stall in stalls}
    live = {worker.worker_id: worker for report in reports if report for worker in report.workers}
    workers = [
        _create_worker_status(ledger, worker_id, live.get(worker_id))
        for worker_id in ledger.workers
    ]
    stages = [
        _create_stage_status(ledger, stage_index, workers, causes.get(stage_index), report)
        for stage_index, report in enumerate(reports or [None] * len(ledger.stages))
    ]
    return RunStatus(
        run_id=ledger.run_id,
        state=run_state,
        leader=ledger.leader,
        epoch=ledger.epoch,
        committed_step_count=ledger.committed_step_count,
        target_step_count=target_step_count,
        refused_attempt_count=ledger.refusal_count,
        goodput=compute_goodput(ledger.recent_steps[-GOODPUT_STEP_COUNT - 1 :]),
        stalls=tuple(stalls),
        stages=tuple(stages),
        workers=tuple(workers),
        recent_steps=tuple(ledger.recent_steps),
        settings=ledger.settings,
        retained_steps=tuple(ledger.checkpoints),
        discarded_step_count=ledger.discarded_step_count,
    )


def compute_goodput(steps: Sequence[StepSummary]) -> float | None:
    """Return the microbatches committed per second, from the first commit to the last."""
    if len(steps) < 2 or steps[-1].unix_time <= steps[0].unix_time:
        return None
    admitted_count = sum(step.admitted_count for step in steps[1:])
    return admitted_count / (steps[-1].unix_time - steps[0].unix_time)


def estimate_max_attempt_seconds(steps: Sequence[StepSummary]) -> float:
    """Return the age at which the attempt after `steps` is overdue."""
    durations = [sum(item.phase_seconds.values()) for item in steps[-OVERDUE_STEP_COUNT:]]
    return OVERDUE_RATIO * statistics.median(durations or [0.0])


def _create_worker_status(
    ledger: LedgerState, worker_id: int, report: WorkerReport | None
) -> WorkerStatus:
    identity, eviction = ledger.workers[worker_id], ledger.evictions.get(worker_id)
    state: WorkerState = "evicted" if eviction else report.state if report else "offline"
    return WorkerStatus(
        worker_id=worker_id,
        name=identity.name,
        stage_index=identity.stage_index,
        state=state,
        committed_step_count=ledger.committed_step_counts[worker_id],
        uplink_bits_per_second=report.uplink_bits_per_second if report else None,
        evicted_step=eviction.step if eviction else None,
        evidence=eviction.evidence if eviction else None,
        audited_step_count=ledger.audited_step_counts.get(worker_id, 0),
    )


def _create_stage_status(
    ledger: LedgerState,
    stage_index: int,
    workers: Sequence[WorkerStatus],
    stall_cause: str | None,
    report: StageReport | None,
) -> StageStatus:
    states = [worker.state for worker in workers if worker.stage_index == stage_index]
    placement = ledger.placements[stage_index] if ledger.placements else None
    stored = ledger.stages[stage_index]
    return StageStatus(
        stage_index=stage_index,
        owner=placement.owner if placement else None,
        backup=placement.backup if placement else None,
        weights_hash=stored.weights_hash if stored else None,
        live_worker_count=sum(state not in ("offline", "evicted") for state in states),
        active_worker_count=states.count("active"),
        stall_cause=stall_cause,
        second_opinion_count=report.audit_count if report else None,
    )
