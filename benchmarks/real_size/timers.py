"""Records the duration of each part of a verifier's step."""

import asyncio
import statistics
import time
from collections import defaultdict
from pathlib import Path

from stagewise.verifier.attempt.tasks import StageTasks

from stagewise.training import state
from stagewise.verifier import stage
from stagewise.verifier.attempt import challenge, share_audit
from stagewise.verifier.attempt.reduction import Reduction
from stagewise.verifier.durability import StageStorage
from stagewise.verifier.hosting import HostedStage

FILE_NAME = "durations.txt"
TIMER_SECONDS = 0.01
PARTS = {
    "open_attempt": (StageTasks, "__init__"),
    "forward_check": (StageTasks, "_observe_forward"),
    "backward_check": (StageTasks, "_observe_backward"),
    "upload_sample": (share_audit, "draw_challenge"),
    "upload_claims": (challenge, "_parse_claims"),
    "upload_checksum": (StageTasks, "_evaluate_checksum"),
    "audit_case": (share_audit, "create_audit_case"),
    "sum": (Reduction, "_compute_sums"),
    "optimizer": (stage, "apply_gradient"),
    "orthogonalization": (state, "orthogonalize_matrices"),
    "divergence_check": (stage, "find_divergence"),
    "baselines": (stage.Stage, "_update_detector"),
    "store": (StageStorage, "store_step"),
}


def install_timers(directory: Path) -> None:
    file = (directory / FILE_NAME).open("ab", buffering=0)

    def record_duration(name: str, start_time: float) -> None:
        file.write(f"{name} {start_time} {time.time() - start_time}\n".encode())

    def create_timed_function(name, function):
        def run_function(*arguments, **options):
            start_time, result = time.time(), function(*arguments, **options)
            record_duration(name, start_time)
            return result

        async def run_coroutine(*arguments):
            start_time, result = time.time(), await function(*arguments)
            record_duration(name, start_time)
            return result

        return run_coroutine if asyncio.iscoroutinefunction(function) else run_function

    async def measure_stalls():
        while True:
            due_time = time.time() + TIMER_SECONDS
            await asyncio.sleep(TIMER_SECONDS)
            record_duration("event_loop_stall", due_time)

    for name, (owner, attribute) in PARTS.items():
        setattr(owner, attribute, create_timed_function(name, getattr(owner, attribute)))
    run_stage = HostedStage.run

    async def run_with_timer(hosted_stage):
        await asyncio.gather(run_stage(hosted_stage), measure_stalls())

    HostedStage.run = run_with_timer


def summarize_durations(directory: Path, start_time: float) -> dict[str, list[float]]:
    """Return the median and the maximum seconds of one call of each part after `start_time`."""
    durations = defaultdict(list)
    for name, call_time, seconds in map(
        str.split, (directory / FILE_NAME).read_text().splitlines()
    ):
        if float(call_time) >= start_time:
            durations[name].append(float(seconds))
    return {
        name: [round(statistics.median(values), 3), round(max(values), 3)]
        for name, values in sorted(durations.items())
    }
