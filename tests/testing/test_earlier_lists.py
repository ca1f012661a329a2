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


SHORT_LIST = pytest.mark.xfail(
    strict=True, raises=StallError, reason="a list of under 11 members can be hostile"
)


@pytest.mark.parametrize(
    ("initial_count", "visitor_count", "hostile_count"),
    [
        (12, 28, 4),
        pytest.param(6, 14, 2, marks=SHORT_LIST),
        pytest.param(6, 14, 0, marks=SHORT_LIST),
    ],
)
def test_hostile_tenth_that_remains_of_a_crowd_does_not_stall_the_stage(
    initial_count, visitor_count, hostile_count
):
    """The honest live workers are too few for a quorum, but they are an earlier list."""
    with create_harness(*ONE_STAGE, f"local.workers_per_stage={initial_count}") as harness:
        harness.run_steps(2)
        crowd = add_crowd(harness, visitor_count, (initial_count + visitor_count) // 3 + 1)
        kill_workers(crowd[: visitor_count - hostile_count])
        start_collusion(crowd[visitor_count - hostile_count :])
        step_count = harness.totals.step_count
        harness.run_steps(step_count + 1, max_refusal_count=25)
        assert_no_damage(harness)
        if harness.totals.step_count == step_count:
            raise StallError("25 attempts were refused")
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
