"""The periodic selection of slow workers and of those in backoff."""

import random
from unittest import mock

import pytest

from stagewise.protocol.records import AttemptId
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.scheduling.pool import FAIRNESS_ATTEMPT_COUNT, FAIRNESS_PERIOD_ATTEMPTS
from tests.verifier.test_pool import UPLINK_BYTES_PER_SECOND, OpenPool

TOO_SLOW = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no step waits for that link"
)
UPLINK_RATIOS = [20, 60, pytest.param(100, marks=TOO_SLOW, id="slowest_uplink")]


@pytest.mark.parametrize(("strike_age", "is_selected"), [(5000, True), (100, True), (20, False)])
def test_only_a_recent_strike_excludes_a_worker_in_backoff(strike_age, is_selected):
    pool, number = OpenPool(worker_count=10), 20 * FAIRNESS_PERIOD_ATTEMPTS - 1
    pool.detector.attempt_number = number - strike_age
    pool.detector.add_strike(0, AttemptId(1, number - strike_age, 0), "audit", "a transient fault")
    pool.detector.suspend_worker(0)
    pool.detector.attempt_number = number
    pool.detector.pass_shadow_share(0)
    pool.detector.add_failure(0)
    pool.detector.pass_shadow_share(0)
    pool.select_workers("replica")
    assert (0 in pool.selected) == is_selected


@pytest.mark.parametrize(("slow_count", "microbatch_count"), [(1, 8), (4, 8), (4, 2)])
@pytest.mark.parametrize("ratio", UPLINK_RATIOS)
def test_each_slow_worker_gets_a_microbatch_in_a_period(slow_count, microbatch_count, ratio):
    pool, worker_ids = OpenPool(worker_count=20), set()
    pool._config = mock.Mock(
        training=mock.Mock(microbatch_count=microbatch_count),
        scheduling=pool._config.scheduling,
        verification=pool._config.verification,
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
    assert max(link.min_rates.uplink, link.planned_uplink) <= link.uplink


def test_periodic_selection_counts_every_reply_of_a_share():
    pool = OpenPool(worker_count=10)
    pool.links[0].connection.receive_bytes_per_second = min(pool.upload_sizes.values())
    pool.detector.attempt_number = FAIRNESS_PERIOD_ATTEMPTS - 1
    pool.select_workers("replica")
    assert 0 not in pool.selected
