"""The time for which workers that never answer their retests can keep attempts from opening."""

import pytest

from stagewise.coordinator.health import POLL_SECONDS
from stagewise.coordinator.retest_wait import RetestWait

ATTEMPT_SECONDS, TIMEOUT_SECONDS, TICK_SECONDS = 1.0, 2.0, 1 / 256


def measure_waits(wait, attempt_count, now=0.0, tick_seconds=TICK_SECONDS):
    durations = []
    for _ in range(attempt_count):
        start_time = now
        wait.begin_wait(now, ATTEMPT_SECONDS, TIMEOUT_SECONDS)
        while wait.is_waiting(now):
            now += tick_seconds
            wait.begin_wait(now, ATTEMPT_SECONDS, TIMEOUT_SECONDS)
        wait.end_wait(now)
        durations.append(now - start_time)
        now += ATTEMPT_SECONDS
    return durations


@pytest.mark.parametrize("tick_seconds", [TICK_SECONDS, POLL_SECONDS])
def test_p9_unanswered_retests_take_a_bounded_time_and_then_a_small_fraction(tick_seconds):
    durations = measure_waits(RetestWait(), 1010, tick_seconds=tick_seconds)
    assert durations[:3] == pytest.approx([6.0] * 3, abs=2 * tick_seconds)
    assert sum(durations[:10]) < 25
    assert 15 < sum(durations[10:]) < 25


def test_budget_recovers_but_does_not_accumulate():
    durations = measure_waits(wait := RetestWait(), 10)
    assert measure_waits(wait, 10, now=2.0**20) == durations
