import itertools

import pytest

from stagewise.coordinator.throughput import estimate_goodput, estimate_step_seconds
from stagewise.protocol.status import StepSummary


def create_steps(intervals, **phase_seconds):
    times = itertools.accumulate(intervals, initial=0.0)
    return [
        StepSummary(step, 2.0, 240, unix_time, phase_seconds)
        for step, unix_time in enumerate(times)
    ]


@pytest.mark.parametrize(
    ("run_state", "elapsed_seconds", "expected"),
    [
        ("training", 45, 8),
        ("training", 120, 2),
        ("stalled", 60, 4),
        ("paused", 60, 0),
        ("stalled", 2400, 0.1),
        ("finished", 2400, 8),
    ],
)
def test_goodput_falls_while_no_step_commits(run_state, elapsed_seconds, expected):
    steps = create_steps([30] * 100)
    assert estimate_goodput(steps, run_state, steps[-1].unix_time + elapsed_seconds) == expected


@pytest.mark.parametrize(
    ("intervals", "expected"),
    [([], None), ([30] * 180 + [60] * 20, 60), ([30, 3600, 30], 30), ([30, 30, 30, 90] * 5, 45)],
    ids=["first step", "half the speed", "pause", "refusals"],
)
def test_step_time_follows_the_speed_and_ignores_outages(intervals, expected):
    assert estimate_step_seconds(create_steps(intervals)) == expected


def test_gap_between_bursts_of_overlapped_steps_is_no_outage():
    steps = create_steps([117, 1, 1, 1] * 10, flow=120)
    assert estimate_step_seconds(steps) == 30
    assert estimate_goodput(steps, "training", steps[-1].unix_time + 116) == 8
