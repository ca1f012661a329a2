"""Statuses and records for the dashboard tests."""

import random

import msgspec

from stagewise.protocol.records import AttemptId, Commit, Evidence, Validation
from stagewise.protocol.status import Bottleneck, RunStatus, StageStatus, StepSummary, WorkerStatus

PHASE_SECONDS = {"forward": 0.5, "backward": 0.75, "reduce": 1.0, "prepare": 0.25}
EVIDENCE = Evidence("activation norm", 3, 7, 41.5, 6.0, "the norm is 2.0 times the baseline")


def create_commit(step, loss=2.0):
    return Commit(
        attempt=AttemptId(1, step, step),
        stages=(),
        routes="0-00",
        planned_count=256,
        requeued={5: 1},
        dropped=(6,),
        loss=loss,
        gradient_norm=0.5,
        unix_time=1000.0 + step,
        phase_seconds=PHASE_SECONDS,
    )


def create_status(step_count=50, workers_per_stage=30, **changes):
    """Returns a run of 16 stages in which every tenth worker is evicted."""
    generator = random.Random(0)
    workers = []
    for worker_id in range(16 * workers_per_stage):
        is_evicted = worker_id % 10 == 9
        state = generator.choices(["active", "shadow", "downloading", "offline"], [20, 8, 1, 1])[0]
        workers.append(
            WorkerStatus(
                worker_id=worker_id,
                name=f"volunteer-{worker_id}",
                stage_index=worker_id % 16,
                state="evicted" if is_evicted else state,
                committed_step_count=generator.randint(0, step_count),
                uplink_bits_per_second=generator.lognormvariate(17.7, 0.9),
                evicted_step=8 if is_evicted else None,
                evidence=EVIDENCE if is_evicted else None,
                accepted_microbatch_count=1000 * worker_id,
                audited_microbatch_count=2000 * worker_id,
            )
        )
    status = RunStatus(
        run_id="0123456789abcdef",
        state="training",
        leader="coordinator-0",
        epoch=1,
        committed_step_count=step_count,
        target_step_count=1000,
        refused_attempt_count=2,
        goodput=85.0 if step_count else None,
        learning_rate=3e-4,
        step_seconds=3.0 if step_count else None,
        remaining_seconds=3.0 * (1000 - step_count) if step_count else None,
        validations=tuple(Validation(step, 2.75, 32) for step in range(20, step_count, 20)),
        stalls=(),
        bottleneck=Bottleneck(4, "worker_uplink", 0.9, "an uplink at stage 4", 0.55, 0.7),
        stages=tuple(
            StageStatus(index, f"verifier-{index}", "verifier-0", "ab" * 32, 27, 20, None, index)
            for index in range(16)
        ),
        workers=tuple(workers),
        recent_steps=tuple(
            StepSummary(step, 2 + 35 / (step + 10), 255, 1000.0 + 3 * step, PHASE_SECONDS)
            for step in range(max(0, step_count - 200), step_count)
        ),
    )
    return msgspec.structs.replace(status, **changes)
