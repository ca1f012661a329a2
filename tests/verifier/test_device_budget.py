"""The limits on the time that steps wait for slow devices."""

import pytest

from stagewise.verifier.scheduling.delays import DeviceBudget
from stagewise.verifier.scheduling.link import RequestKind
from stagewise.verifier.scheduling.pool import FAIRNESS_PERIOD_ATTEMPTS, SHARE_REQUEST_COUNT
from tests.verifier.test_pool import OpenPool


def test_p9_one_worker_in_ten_is_granted_a_tenth_of_the_time():
    budget, granted_seconds = DeviceBudget(stage_count=3), 0.0
    for _ in range(10):
        budget.accrue_time(range(10), seconds=10.0)
        granted_seconds += sum(budget.grant_allowance(key, max_seconds=60) for key in range(3))
    assert granted_seconds == pytest.approx(10.0)


def test_balance_accumulates_after_an_insufficient_grant():
    budget, grants = DeviceBudget(stage_count=1), []
    budget.record_lateness(0)
    for _ in range(4):
        budget.accrue_time([0], seconds=1.0)
        grants.append(budget.grant_allowance(0, max_seconds=2.5))
    assert grants == [0, 0, 2.5, 1]


def create_pool_with_slow_device(task_seconds):
    """Worker 0 is selected in the period with the largest limit, and has a large balance."""
    pool = OpenPool(worker_count=10)
    for link in pool.links.values():
        link.overheads[RequestKind.HAND_OFF] = 0.01 if link.worker_id else task_seconds
    pool.begin_attempt()
    pool.device_budget.accrue_time(pool.links.keys(), seconds=1e6)
    pool.detector.attempt_number = 4 * FAIRNESS_PERIOD_ATTEMPTS - 1
    pool.select_workers("replica")
    return pool


def test_allowance_is_bounded_and_ends_with_its_attempt():
    pool = create_pool_with_slow_device(task_seconds=0.5)
    active, link = pool.begin_attempt(), pool.links[0]
    transfer_seconds = (pool._download_size + max(pool.upload_sizes.values())) / link.uplink
    assert active.slow_links == [link]
    assert 2 < link.allowance_seconds < 4 + 48 * transfer_seconds
    pool.end_attempt(active)
    assert link.allowance_seconds == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no step waits for that device")
def test_p5_device_beyond_the_allowance_gets_the_time_for_a_share():
    task_seconds = 60.0
    pool = create_pool_with_slow_device(task_seconds)
    pool.begin_attempt()
    assert pool.links[0].allowance_seconds >= SHARE_REQUEST_COUNT * task_seconds
