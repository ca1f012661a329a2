"""Estimates the goodput and the step time from the times of recent commits. Pure."""

import itertools
import statistics
from collections.abc import Sequence

from stagewise.protocol.status import RunState, StepSummary

WINDOW_STEP_COUNT = 20
OVERDUE_STEP_COUNT = 9
OVERDUE_RATIO = 2
"""A step is overdue after this multiple of the usual time."""
OUTAGE_RATIO = 3
"""An interval above this multiple of the usual time is a pause or an outage, not a step time."""


def compute_goodput(steps: Sequence[StepSummary]) -> float | None:
    """Return the microbatches committed per second, from the first commit to the last."""
    if len(steps) < 2 or steps[-1].unix_time <= steps[0].unix_time:
        return None
    admitted_count = sum(step.admitted_count for step in steps[1:])
    return admitted_count / (steps[-1].unix_time - steps[0].unix_time)


def estimate_goodput(
    steps: Sequence[StepSummary], run_state: RunState, unix_time: float
) -> float | None:
    """Return the recent goodput. While no step commits, it is that of one that commits now."""
    if run_state == "paused":
        return 0.0
    goodput = compute_goodput(steps[-WINDOW_STEP_COUNT - 1 :])
    if goodput is None or run_state == "finished":
        return goodput
    elapsed_seconds = unix_time - steps[-1].unix_time
    ratio = OVERDUE_RATIO if run_state == "training" else 1
    if elapsed_seconds <= ratio * _estimate_usual_seconds(steps):
        return goodput
    return min(goodput, steps[-1].admitted_count / elapsed_seconds)


def estimate_step_seconds(steps: Sequence[StepSummary]) -> float | None:
    """Return the mean time between recent commits, with refusals but without outages."""
    if not (intervals := _list_intervals(steps)):
        return None
    max_seconds = OUTAGE_RATIO * _estimate_usual_seconds(steps)
    return statistics.fmean(seconds for seconds in intervals if seconds <= max_seconds)


def estimate_attempt_seconds(steps: Sequence[StepSummary], phase: str | None = None) -> float:
    """Return the median duration of recent attempts, or of their `phase`. 0 without `steps`.

    An outage prolongs every open attempt, so the samples are attempts that do not overlap.
    """
    durations: list[float] = []
    start_time = end_time = 0.0
    for step in reversed(steps):
        if start_time < step.unix_time <= end_time:
            continue
        seconds = sum(step.phase_seconds.values())
        start_time, end_time = step.unix_time - seconds, step.unix_time
        durations.append(seconds if phase is None else step.phase_seconds.get(phase, 0.0))
        if len(durations) == OVERDUE_STEP_COUNT:
            break
    return statistics.median(durations or [0.0])


def _estimate_usual_seconds(steps: Sequence[StepSummary]) -> float:
    """Overlapped steps commit in bursts, which are up to the duration of an attempt apart."""
    return max(statistics.median_low(_list_intervals(steps)), estimate_attempt_seconds(steps))


def _list_intervals(steps: Sequence[StepSummary]) -> list[float]:
    return [
        end.unix_time - start.unix_time
        for start, end in itertools.pairwise(steps[-WINDOW_STEP_COUNT - 1 :])
        if end.unix_time > start.unix_time and not end.is_resumed
    ]
