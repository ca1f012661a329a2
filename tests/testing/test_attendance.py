"""A stage keeps committing while volunteers come and go."""

from stagewise.adversaries.specification import parse_attack_spec
from tests.testing.harness_runs import create_harness
from tests.testing.test_collusion import (
    assert_commits,
    assert_stalled,
    get_worker_ids,
    kill_workers,
)

ONE_STAGE = ("model.stage_count=1", "model.layer_count=1", "training.microbatch_count=16")


def add_crowd(harness, worker_count, required_count):
    """Return the new workers, once they have raised the quorum to `required_count`."""
    for _ in range(worker_count):
        harness.cluster.add_worker(0)
    harness.run_until(lambda: harness.totals.state.voters[0].required_count >= required_count)
    assert_commits(harness)
    return harness.cluster.workers[-worker_count:]


def test_stage_commits_while_attendance_swings_between_30_and_12_around_a_crowd():
    def pass_night(absent_workers):
        kill_workers(absent_workers)
        assert_commits(harness, step_count=6)
        assert harness.totals.state.voters[0].required_count == 11
        for worker in absent_workers:
            worker.machine.start_process()
        assert_commits(harness, step_count=6)

    with create_harness(*ONE_STAGE, "local.workers_per_stage=30") as harness:
        harness.run_steps(2)
        workers = list(harness.cluster.workers)
        pass_night(workers[:18])
        pass_night(workers[12:])
        kill_workers(add_crowd(harness, 72, required_count=len(workers) + 1))
        assert_commits(harness, step_count=6)
        voter_ids = set(harness.totals.state.voters[0].worker_ids)
        assert get_worker_ids(harness, workers) <= voter_ids and len(voter_ids) < 33
        pass_night(workers[6:24])


def test_colluders_that_remain_of_a_crowd_commit_nothing_and_are_evicted():
    """They are 5 of 27 members, and outnumber the 3 initial ones, which are no quorum either."""
    with create_harness(*ONE_STAGE, "local.workers_per_stage=3") as harness:
        harness.run_steps(2)
        initial_workers, crowd = list(harness.cluster.workers), add_crowd(harness, 24, 10)
        kill_workers([*initial_workers, *crowd[5:]])
        exchange = {}
        for worker in crowd[:5]:
            worker.start_attack(parse_attack_spec("upload_poisoning,reviewer=confirm"), exchange)
        assert_stalled(harness, "5 of 27 members are live, and a step needs 10")
        for worker in initial_workers:
            worker.machine.start_process()
        assert_stalled(harness, "8 of 27 members are live, and a step needs 10")
        for worker in crowd[5:12]:
            worker.machine.start_process()
        assert_commits(harness, step_count=30)
        assert harness.totals.state.evictions.keys() == get_worker_ids(harness, crowd[:5])


def test_p9_undecided_dispute_moves_workers_to_its_stage():
    """The attacker contradicts the only other live worker of its stage."""
    overrides = ("model.stage_count=4", "model.layer_count=4", "training.microbatch_count=8")
    with create_harness(
        *overrides, "local.workers_per_stage=3", "local.pin_workers=false"
    ) as harness:
        harness.run_steps(2)
        absent, attacker, _ = harness.cluster.list_workers(0)
        kill_workers([absent])
        attacker.start_attack(parse_attack_spec("drift,size=0.005,reviewer=attack"), {})
        assert_commits(harness, step_count=12)
        assert harness.totals.state.evictions.keys() == get_worker_ids(harness, [attacker])
