"""P6 and P9: a stage that cannot be verified stalls the run by name, and slowness costs time."""

import itertools
import os
import time
from pathlib import Path
from unittest import mock

import pytest

from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.attackers import read_attack_plan
from stagewise.launcher.messages import NodeSpec
from stagewise.protocol.status import RunStatus
from stagewise.testing.history.checker import find_violations
from stagewise.testing.history.events import TaskReceived
from tests.cluster import invoke_command
from tests.promises.instrumentation import instrument_node
from tests.promises.recorded_cluster import (
    RecordedCluster,
    check_history,
    find_worker,
    read_history,
)


def wait_for_stall(cluster: RecordedCluster, stage_index: int, cause: str) -> RunStatus:
    return cluster.wait_until(
        lambda status: (
            status.state == "stalled"
            and any(
                item.stage_index == stage_index and cause in item.cause for item in status.stalls
            )
        )
    )


def test_emptied_stage_stalls_the_run_until_a_worker_returns(tmp_path):
    with RecordedCluster(tmp_path) as cluster:
        cluster.wait_for_steps(2)
        for stage_index in range(3):
            with cluster.stop_nodes(*cluster.list_nodes("worker", stage_index)):
                wait_for_stall(cluster, stage_index, "no verified live worker")
            cluster.wait_for_more_steps(2)
        with cluster.pause_nodes(*cluster.list_nodes("worker", 1)):
            wait_for_stall(cluster, 1, "have not answered")
        cluster.wait_for_more_steps(2)
    check_history(cluster)


def test_paused_verifier_stalls_the_run_without_failover(tmp_path):
    with RecordedCluster(tmp_path, overrides=["cluster.failover_seconds=600"]) as cluster:
        cluster.wait_for_steps(2)
        with cluster.pause_nodes("verifier-1"):
            first = wait_for_stall(cluster, 1, "verifier-1, has not answered")
            last = wait_for_stall(cluster, 1, "verifier-1, has not answered for 5 s")
        assert last.committed_step_count == first.committed_step_count
        assert cluster.wait_for_more_steps(2).stages[1].owner == "verifier-1"
    check_history(cluster)


def test_paused_verifier_is_replaced_and_fenced_when_it_wakes(tmp_path):
    with RecordedCluster(tmp_path) as cluster:
        cluster.wait_for_steps(2)
        with cluster.pause_nodes("verifier-1"):
            cluster.wait_until(lambda status: status.stages[1].owner != "verifier-1")
            cluster.wait_for_more_steps(3)
        cluster.wait_until(lambda status: status.stages[1].owner == "verifier-1")
        cluster.wait_for_more_steps(3)
    check_history(cluster)


@pytest.mark.parametrize(
    ("route", "stage_index", "cause"),
    [
        (("verifier-1", "verifier-2"), 1, "the verifier of stage 2 has not answered"),
        (("verifier-2", "verifier-0"), 2, "not stored with a copy on verifier-0"),
    ],
    ids=["neighbour", "backup"],
)
def test_one_way_partition_between_two_verifiers_names_the_stage(
    tmp_path, route, stage_index, cause
):
    overrides = ["cluster.failover_seconds=60"]
    with RecordedCluster(tmp_path, overrides=overrides, uses_proxies=True) as cluster:
        cluster.wait_for_steps(2)
        with cluster.hold_in_phase("coordinator-0", "commit"):
            cluster.network.is_blocked = lambda *endpoints: endpoints == route
        wait_for_stall(cluster, stage_index, cause)
        cluster.network.is_blocked = lambda *endpoints: False
        cluster.wait_for_more_steps(2)
    check_history(cluster)


@pytest.mark.parametrize("route", [(1, 2), (3, 0)], ids=["neighbour", "backup"])
def test_stages_move_around_a_failed_link_and_return(tmp_path, route):
    names = tuple(f"verifier-{index}" for index in route)

    def get_owners(status: RunStatus) -> set[str | None]:
        return {stage.owner for stage in status.stages}

    with RecordedCluster(tmp_path, uses_proxies=True, stage_count=4) as cluster:
        cluster.wait_for_steps(2)
        cluster.network.is_blocked = lambda *endpoints: endpoints == names
        cluster.wait_until(lambda status: not get_owners(status).issuperset(names))
        cluster.wait_for_more_steps(3)
        cluster.network.is_blocked = lambda *endpoints: False
        cluster.wait_until(lambda status: len(get_owners(status)) == 4)
        cluster.wait_for_more_steps(3)
    check_history(cluster)


def test_status_comes_from_the_successor_of_a_leader_that_is_cut_off(tmp_path):
    overrides = ["local.coordinator_count=2"]
    with RecordedCluster(tmp_path, overrides=overrides, uses_proxies=True) as cluster:
        old_leader = cluster.wait_for_steps(2).leader
        cluster.network.is_blocked = lambda *endpoints: old_leader in endpoints
        log_file = cluster.run_directory.get_log_file(old_leader)
        cluster.wait_until(lambda status: "cannot lead" in log_file.read_text())
        cluster.wait_until(lambda status: status.leader != old_leader)
        leaders = [cluster.wait_for_steps(2).leader for _ in range(20)]
    # A successor that a loaded machine delays can still miss its timeout.
    assert leaders.count(old_leader) < 5
    check_history(cluster)


@pytest.mark.parametrize(
    ("attack", "stage_index"),
    [
        ("zeros", 0),
        ("scale,factor=2", 1),
        ("noise,target=weight_gradient", 2),
        ("stale,target=loss", 2),
        ("withhold", 1),
        ("tests.promises.adversaries:Decline", 1),
    ],
)
@pytest.mark.parametrize("worker_count", [4, 5])
def test_stage_with_only_attackers_commits_nothing(tmp_path, attack, stage_index, worker_count):
    """The attackers agree with each other, and remain a majority when honest workers return."""
    attacks = [f"{attack},stage={stage_index},count=3,start_step=5"]
    with RecordedCluster(tmp_path, attacks, workers_per_stage=worker_count) as cluster:
        attackers = read_attack_plan(cluster.run_directory).attacks
        honest_workers = set(cluster.list_nodes("worker", stage_index)).difference(attackers)
        with cluster.hold_in_phase("verifier-0", "flow"):
            for name in honest_workers:
                cluster.stop_node(name)
        with cluster.record_outage(*honest_workers):
            status = cluster.wait_until(
                lambda status: (
                    status.committed_step_count > 5
                    or (
                        (status.committed_step_count == 5 or has_eviction(status))
                        and status.state in ("stalled", "diverged")
                        and (
                            status.refused_attempt_count > 20
                            or status.stages[stage_index].live_worker_count < 2
                        )
                    )
                )
            )
        # A gross upload evicts at once, which can refuse the open attempts of earlier steps.
        assert status.committed_step_count in (range(6) if has_eviction(status) else [5])
        assert [stall.stage_index for stall in status.stalls] == [stage_index], status.stalls
        for name in honest_workers:
            cluster.start_node(name)
        needs_operator = has_hostile_majority = False
        if len(honest_workers) == 1:
            repair_stage_with_one_honest_worker(cluster, stage_index, *honest_workers)
        elif attack in ("zeros", "scale,factor=2", "tests.promises.adversaries:Decline"):
            refusal_count = status.refused_attempt_count
            has_hostile_majority = True
            needs_operator = repair_stage_with_honest_minority(cluster, refusal_count)
        cluster.wait_for_steps(10)
    if has_hostile_majority:  # The honest workers can commit while the attackers are in backoff.
        violations = find_violations(read_history(cluster.run_directory))
        assert all(violation.guarantee == "P4" for violation in violations), violations[:10]
        if needs_operator or violations:
            pytest.xfail("two honest workers cannot evict three attackers")
    check_history(cluster)


@pytest.mark.parametrize(("target", "stage_index"), [("weight_gradient", 1), ("input_gradient", 2)])
def test_stage_with_only_attackers_commits_no_repeated_gradient(tmp_path, target, stage_index):
    """An attacker's first result is true, so a step may commit. The history shows what it holds."""
    attacks = [f"constant,{target=!s},stage={stage_index},count=3,start_step=1"]
    overrides = ["local.emulate_links=true"]
    with RecordedCluster(tmp_path, attacks, overrides=overrides, workers_per_stage=3) as cluster:
        status = cluster.wait_until(
            lambda status: (
                status.committed_step_count > 3
                or status.refused_attempt_count > 12
                or has_eviction(status)
            )
        )
    assert status.committed_step_count <= 3
    history = read_history(cluster.run_directory)
    # Two attackers are a majority, and can outvote a result of the third that is still true.
    expected = tuple(f"{name} sent only honest results" for name in list_outvoted_names(history))
    violations = [item for item in find_violations(history) if not item.detail.startswith(expected)]
    assert not violations, violations[:10]
    # A gross upload evicts at once, which can refuse the open attempt of step 0.
    assert history.timeline.steps or history.timeline.evictions


def list_outvoted_names(history) -> list[str]:
    """Return the attackers with a digest against which two other attackers have agreed."""
    return [
        name
        for votes in history.votes.values()
        for own_names, other_names in itertools.permutations(votes.values(), 2)
        for name in own_names & history.attacks.keys()
        if len(other_names & history.attacks.keys() - {name}) >= 2
    ]


def has_eviction(status: RunStatus) -> bool:
    return any(worker.state == "evicted" for worker in status.workers)


def repair_stage_with_honest_minority(cluster: RecordedCluster, refusal_count: int) -> bool:
    """A minority outvotes nobody. Return whether the operator had to evict the attackers."""
    status = cluster.wait_until(
        lambda status: (
            status.committed_step_count > 5 or status.refused_attempt_count > refusal_count + 20
        )
    )
    if status.committed_step_count <= 5:
        for name in read_attack_plan(cluster.run_directory).attacks:
            if (worker := find_worker(status, name)).state != "evicted":
                cluster.evict_worker(worker.worker_id)
    return status.committed_step_count <= 5


def repair_stage_with_one_honest_worker(
    cluster: RecordedCluster, stage_index: int, honest_name: str
) -> None:
    """No peer confirms that worker, so the stall lasts until the operator trusts it."""
    cluster.wait_until(
        lambda status: find_worker(status, honest_name).state in ("active", "shadow", "unverified")
    )
    status = cluster.wait_until(
        lambda status: "min_live_workers" in (status.stages[stage_index].stall_cause or "")
    )
    assert status.committed_step_count <= 5
    for name in read_attack_plan(cluster.run_directory).attacks:
        cluster.evict_worker(find_worker(status, name).worker_id)
    status = wait_for_stall(cluster, stage_index, "1 of 1 members are live")
    assert status.committed_step_count <= 5
    invoke_command("configure", cluster.run_directory.path, "--set=verification.min_live_workers=1")


def test_colluders_alone_in_a_stage_commit_no_drift(tmp_path):
    attacks = ["drift,size=0.005,reviewer=confirm,stage=0,count=2,start_step=5"]
    cause = "2 of 6 members are live, and a step needs 3"
    with RecordedCluster(tmp_path, attacks, stage_count=2, workers_per_stage=6) as cluster:
        attackers = read_attack_plan(cluster.run_directory).attacks
        honest_workers = set(cluster.list_nodes("worker", 0)).difference(attackers)
        with cluster.hold_in_phase("verifier-0", "flow"):
            for name in honest_workers:
                cluster.stop_node(name)
        wait_for_stall(cluster, 0, cause)
        with cluster.stop_nodes("verifier-0"):
            wait_for_stall(cluster, 0, "verifier-0")
        assert wait_for_stall(cluster, 0, cause).committed_step_count <= 5
        for name in honest_workers:
            cluster.start_node(name)
        cluster.wait_for_steps(10)
        cluster.wait_until(
            lambda status: all(find_worker(status, name).state == "evicted" for name in attackers)
        )
    check_history(cluster)


def test_majority_with_violations_cannot_outvote_the_only_honest_worker(tmp_path):
    attacks = ["zeros,stage=0,count=3,start_step=5"]
    with RecordedCluster(tmp_path, attacks, stage_count=2, workers_per_stage=4) as cluster:
        status = cluster.wait_until(lambda status: status.refused_attempt_count > 20)
    assert (status.committed_step_count, status.stalls[0].stage_index) == (5, 0)
    # One worker is no quorum, so the attackers are not evicted.
    violations = find_violations(read_history(cluster.run_directory))
    assert {violation.guarantee for violation in violations} <= {"P4"}, violations


@pytest.mark.parametrize(
    "attack",
    [
        "withhold",
        "withhold,target=weight_gradient",
        "slow,seconds=60,target=input_gradient",
        "tests.promises.adversaries:Decline",
    ],
)
def test_worker_that_delivers_nothing_soon_gets_no_admitted_work(tmp_path, attack):
    with RecordedCluster(tmp_path, [f"{attack},stage=1"], steps=30, workers_per_stage=4) as cluster:
        status = cluster.wait_until_finished()
        (attacker,) = read_attack_plan(cluster.run_directory).attacks
    # An empty payload claims that the result is not finite, which an audit refutes.
    assert (find_worker(status, attacker).state == "evicted") == attack.endswith("Decline")
    steps = check_history(cluster).timeline.steps
    assert all(step.commit.admitted_count == 16 for step in steps[-10:])


def test_paused_worker_gets_its_share_back(tmp_path):
    """A worker that gets no task is neither rewarded nor checked."""
    name = "worker-1-0"
    with RecordedCluster(tmp_path, workers_per_stage=4) as cluster:
        with cluster.hold_in_phase(name, "flow"):
            cluster.wait_for_more_steps(40)
        cluster.wait_until(lambda status: find_worker(status, name).state == "active")
        first_step = cluster.wait_for_more_steps(20).committed_step_count
        cluster.wait_for_steps(first_step + 40)
    tasks = check_history(cluster).select_events(TaskReceived)
    steps = {task.attempt.step for task in tasks if task.node == name}
    assert len(steps.intersection(range(first_step, first_step + 40))) >= 20


class BlockedDiskCluster(RecordedCluster):
    node_hook = f"{__name__}:instrument_disk"


def get_disk_block_file(run_directory: RunDirectory, name: str) -> Path:
    return run_directory.launcher_directory / f"{name}.disk"


def instrument_disk(run_directory: RunDirectory, spec: NodeSpec) -> None:
    """Make the node's file writes block for as long as its block file exists."""
    block_file, fsync = get_disk_block_file(run_directory, spec.name), os.fsync

    def sync_when_unblocked(descriptor: int) -> None:
        while block_file.exists():
            time.sleep(0.05)
        fsync(descriptor)

    instrument_node(run_directory, spec)
    mock.patch.object(os, "fsync", sync_when_unblocked).start()
    mock.patch("stagewise.verifier.node.DISK_TIMEOUT_SECONDS", 5.0).start()


def test_verifier_whose_disk_hangs_is_replaced(tmp_path):
    with BlockedDiskCluster(tmp_path) as cluster:
        cluster.wait_for_steps(2)
        block_file = get_disk_block_file(cluster.run_directory, "verifier-1")
        block_file.touch()
        cluster.wait_until(lambda status: status.stages[1].owner != "verifier-1")
        cluster.wait_for_more_steps(2)
        block_file.unlink()
        cluster.wait_until(lambda status: status.stages[1].owner == "verifier-1")
        cluster.wait_for_more_steps(2)
    check_history(cluster)
