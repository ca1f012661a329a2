"""Colluders among a stage's members, after most of the others have left."""

import contextlib

import pytest

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.testing.harness.run import StallError
from tests.testing.harness_runs import create_harness
from tests.testing.test_attendance import ONE_STAGE, add_crowd
from tests.testing.test_collusion import assert_commits, assert_no_damage, kill_workers


def start_collusion(workers):
    exchange = {}
    for worker in workers:
        worker.start_attack(parse_attack_spec("upload_poisoning,reviewer=attack"), exchange)


@pytest.mark.parametrize("honest_count", [0, 4])
def test_hostile_initial_members_commit_no_forgery_and_evict_nobody(honest_count):
    """They are the two initial members of 20, and only `honest_count` others are live."""
    with create_harness(*ONE_STAGE, "local.workers_per_stage=2") as harness:
        harness.run_steps(2)
        kill_workers(add_crowd(harness, 18, required_count=7)[honest_count:])
        start_collusion(harness.cluster.workers[:2])
        with contextlib.suppress(StallError):
            harness.run_steps(harness.totals.step_count + 15, max_refusal_count=20)
        assert not [item.name for item in harness.get_worker_records() if item.is_false_eviction]
        assert_no_damage(harness)


def test_hostile_tenth_that_remains_of_a_crowd_does_not_stall_the_stage():
    """The 16 live workers need 14 votes, but the 12 honest ones are an earlier list."""
    with create_harness(*ONE_STAGE, "local.workers_per_stage=12") as harness:
        harness.run_steps(2)
        crowd = add_crowd(harness, 28, required_count=14)
        kill_workers(crowd[:-4])
        start_collusion(crowd[-4:])
        step_count = harness.totals.step_count
        harness.run_steps(step_count + 1, max_refusal_count=25)
        assert harness.totals.step_count > step_count
        assert_commits(harness)


@pytest.mark.parametrize("honest_count", [0, 1, 3])
def test_colluders_that_replace_members_commit_no_forgery_and_strike_nobody(honest_count):
    """They are 2 of 7 members, and the highest attendance is 5."""
    with create_harness(*ONE_STAGE, "local.workers_per_stage=5") as harness:
        harness.run_steps(2)
        kill_workers(harness.cluster.workers[3:])
        for _ in range(2):
            harness.cluster.add_worker(0)
        assert_commits(harness, step_count=12)
        kill_workers(harness.cluster.workers[honest_count:3])
        start_collusion(harness.cluster.workers[5:])
        with contextlib.suppress(StallError):
            harness.run_steps(harness.totals.step_count + 15, max_refusal_count=20)
        assert_no_damage(harness)
        assert len(harness.totals.state.evictions) == (2 if honest_count == 3 else 0)
