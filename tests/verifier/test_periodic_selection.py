"""Limits of the periodic selection of slow workers and of those in backoff."""

import random

import pytest

from stagewise.protocol.records import AttemptId
from stagewise.verifier.scheduling.pool import FAIRNESS_PERIOD_ATTEMPTS
from stagewise.verifier.scheduling.routing import Router
from tests.verifier.test_pool import OpenPool


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="evidence is never cleared")
def test_old_strike_does_not_exclude_a_worker_in_backoff_for_failures():
    pool = OpenPool(worker_count=10)
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "a transient fault")
    pool.detector.attempt_number = 20 * FAIRNESS_PERIOD_ATTEMPTS - 1
    pool.detector.pass_shadow_share(0)
    pool.detector.add_failure(0)
    pool.detector.pass_shadow_share(0)
    pool.select_workers("replica")
    assert 0 in pool.selected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a share can be below one microbatch")
def test_selected_slow_worker_gets_a_microbatch():
    for seed in range(10):
        router = Router({0: 0.1, 1: 1.0, 2: 1.0}, random.Random(seed))
        assert 0 in [router.draw_worker() for _ in range(8)]
