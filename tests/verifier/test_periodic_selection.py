"""The periodic selection of slow workers and of those in backoff."""

import random
from unittest import mock

import pytest

from stagewise.detection.worker_states import Outcome
from stagewise.protocol.records import AttemptId
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.scheduling.selection import FAIRNESS_ATTEMPT_COUNT, FAIRNESS_PERIOD_ATTEMPTS
from stagewise.verifier.scheduling.timing import (
    RequestCost,
    RequestKind,
)
from tests.verifier.test_pool import UPLINK_BYTES_PER_SECOND, OpenPool

TOO_SLOW = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no step waits for that worker"
)
UPLINK_RATIOS = [20, 60, 100, pytest.param(1000, marks=TOO_SLOW, id="slowest_uplink")]


@pytest.mark.parametrize("has_passed", [True, False])
def test_worker_in_backoff_is_selected_once_it_has_passed_a_probe(has_passed):
    pool = OpenPool(worker_count=10)
    pool.add_strike(0)
    pool.detector.attempt_number = 20 * FAIRNESS_PERIOD_ATTEMPTS - 1
    pool.detector.apply_event(0, Outcome.PASS)
    pool.add_failure(0)
    if has_passed:
        pool.detector.apply_event(0, Outcome.PASS)
    pool.select_workers("replica")
    assert (0 in pool.selection.links) == has_passed


@pytest.mark.parametrize(("slow_count", "microbatch_count"), [(1, 8), (4, 8), (4, 2)])
@pytest.mark.parametrize("ratio", UPLINK_RATIOS)
def test_each_slow_worker_gets_a_microbatch_in_a_period(slow_count, microbatch_count, ratio):
    pool, worker_ids = OpenPool(worker_count=20), set()
    pool.selector._config = mock.Mock(
        training=mock.Mock(microbatch_count=microbatch_count),
        scheduling=pool.config.scheduling,
        verification=pool.config.verification,
    )
    for worker_id in range(slow_count):
        pool.links[worker_id].connection.receive_bytes_per_second = UPLINK_BYTES_PER_SECOND / ratio
    for offset in range(-FAIRNESS_ATTEMPT_COUNT, 0):
        pool.detector.attempt_number = FAIRNESS_PERIOD_ATTEMPTS + offset
        pool.select_workers("replica")
        tasks = mock.Mock(pool=pool, host=mock.Mock(random=random.Random(offset)))
        tasks.attempt = AttemptId(1, pool.detector.attempt_number, 0)
        shares = Shares(tasks, pool.begin_attempt())
        worker_ids.update(shares.draw_link().worker_id for _ in range(microbatch_count))
    assert worker_ids >= set(range(slow_count))


@pytest.mark.parametrize("ratio", UPLINK_RATIOS)
def test_deadline_of_a_periodically_selected_worker_allows_for_its_link(ratio):
    pool = OpenPool(worker_count=10)
    link = pool.links[0]
    link.connection.receive_bytes_per_second = UPLINK_BYTES_PER_SECOND / ratio
    pool.detector.attempt_number = FAIRNESS_PERIOD_ATTEMPTS - 1
    pool.select_workers("replica")
    assert link in pool.begin_attempt()
    assert link.timing.planned_speed.uplink <= link.timing.uplink


def test_periodic_selection_counts_every_reply_of_a_share():
    pool = OpenPool(worker_count=10)
    pool.links[0].connection.receive_bytes_per_second = min(pool.upload_sizes.values())
    pool.detector.attempt_number = FAIRNESS_PERIOD_ATTEMPTS - 1
    pool.select_workers("replica")
    assert 0 not in pool.selection.links


@pytest.mark.parametrize(
    "task_seconds", [0.5, pytest.param(60.0, marks=TOO_SLOW, id="slowest_device")]
)
def test_p5_slow_device_gets_the_time_for_a_share(task_seconds):
    pool, cost = OpenPool(worker_count=10), RequestCost(RequestKind.FORWARD)
    pool.end_attempt(pool._attempts[0])
    for _ in range(4):
        for worker_id, link in pool.links.items():
            link.timing.record_reply(cost, *[0.01 if worker_id else task_seconds] * 2, 0)
        pool.update_typical_overheads()
    pool.detector.attempt_number = 4 * FAIRNESS_PERIOD_ATTEMPTS - 1
    pool.select_workers("replica")
    assert pool.begin_attempt().selection.starved_ids == {0}
    assert task_seconds < pool.links[0].timing.compute_allowed_seconds(cost) < 2 * task_seconds
