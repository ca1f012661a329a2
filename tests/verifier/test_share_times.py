"""Which admitted shares one transient fault can explain."""

import pytest

from stagewise.protocol.records import AttemptId
from tests.verifier.test_pool import OpenPool


@pytest.mark.parametrize(
    ("interval_seconds", "share_seconds", "expected"),
    [
        pytest.param(1.0, 0.1, (0, 4, 6), id="short_shares"),
        pytest.param(1.0, 6.0, (0,), id="overlapping_shares"),
        pytest.param(0.1, 0.01, (0,), id="attempts_open_at_once"),
    ],
)
def test_only_shares_that_are_over_a_step_apart_give_separate_strikes(
    interval_seconds, share_seconds, expected
):
    pool = OpenPool(worker_count=4)
    link, pool.flow_seconds = pool.links[0], 8.0
    attempts = [AttemptId(1, number, number) for number in range(8)]
    for attempt in attempts:
        pool.begin_attempt().attempt = attempt
        link.last_task_attempt = pool.detector.attempt_number = attempt.number
        for seconds in (0, share_seconds):
            time = attempt.number * interval_seconds + seconds
            link.share_times.record_message(attempt.number, time)
    for attempt in attempts:
        pool.add_strike(0, attempt, "audit", "wrong")
    assert pool.detector.get_record(0).admitted_strike_attempts == expected
    assert not pool.detector.is_evicted(0), "the worker could not request its suspension yet"
