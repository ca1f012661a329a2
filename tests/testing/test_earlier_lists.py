"""Two colluders among a stage's 20 members, after most of the newcomers have left."""

import contextlib

from stagewise.adversaries.specification import parse_attack_spec
from stagewise.testing.harness.run import StallError
from tests.testing.harness_runs import create_harness
from tests.testing.test_attendance import ONE_STAGE, add_crowd
from tests.testing.test_collusion import assert_commits, assert_no_damage, kill_workers


def start_collusion(workers):
    exchange = {}
    for worker in workers:
        worker.start_attack(parse_attack_spec("upload_poisoning,reviewer=attack"), exchange)


def test_hostile_initial_members_commit_no_forgery_and_evict_nobody():
    """The two initial members are an earlier list, and four honest workers are live."""
    with create_harness(*ONE_STAGE, "local.workers_per_stage=2") as harness:
        harness.run_steps(2)
        kill_workers(add_crowd(harness, 18, required_count=7)[:-4])
        start_collusion(harness.cluster.workers[:2])
        with contextlib.suppress(StallError):
            harness.run_steps(harness.totals.step_count + 15, max_refusal_count=20)
        assert not [item.name for item in harness.get_worker_records() if item.is_false_eviction]
        assert_no_damage(harness)


def test_hostile_tenth_that_remains_of_a_crowd_does_not_stall_the_stage():
    """The 8 live workers need 7 votes, but the 6 honest ones are an earlier list."""
    with create_harness(*ONE_STAGE, "local.workers_per_stage=6") as harness:
        harness.run_steps(2)
        crowd = add_crowd(harness, 14, required_count=7)
        kill_workers(crowd[:-2])
        start_collusion(crowd[-2:])
        step_count = harness.totals.step_count
        harness.run_steps(step_count + 1, max_refusal_count=25)
        assert harness.totals.step_count > step_count
        assert_commits(harness)
