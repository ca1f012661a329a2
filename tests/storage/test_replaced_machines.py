"""A machine that the operator has replaced returns, and leads no second branch. Virtual time."""

import asyncio

import pytest

from stagewise.protocol.topology import NodeLocation
from stagewise.storage import ledger, replication
from stagewise.storage.machines import ConfiguredLocator
from tests.storage.test_replication import get_stall_cause, use_virtual_time
from tests.storage.test_shared_machines import assign_machines
from tests.storage.virtual_cluster import MemoryLog, VirtualCluster

REPLACED_NAMES = "coordinator-0", "verifier-1"


def locate_nodes(cluster, verifier_hosts, coordinator_hosts, etcd_hosts=""):
    assign_machines(cluster, verifier_hosts, coordinator_hosts, etcd_hosts)
    for host, name in zip(verifier_hosts, cluster.verifiers, strict=False):
        cluster.locations[name] = NodeLocation((host,), (host,), name)


async def start_located_cluster(verifier_hosts, coordinator_hosts, etcd_hosts=""):
    cluster = VirtualCluster(len(verifier_hosts), has_etcd=bool(etcd_hosts))
    locate_nodes(cluster, verifier_hosts, coordinator_hosts, etcd_hosts)
    cluster.start()
    await cluster.check_convergence()
    return cluster


def suspend_nodes(cluster, names):
    """Free `names` for processes with empty disks. Return a function that resumes the old ones."""
    suspended = {
        name: (cluster.processes.pop(name), cluster.nodes.pop(name), cluster.logs[name])
        for name in names
    }
    for name, (process, _, _) in suspended.items():
        process.is_paused, cluster.logs[name] = True, MemoryLog(cluster.random)

    def resume_nodes():
        for name, node in suspended.items():
            cluster.processes[name], cluster.nodes[name], cluster.logs[name] = node
            cluster.resume(name)

    return resume_nodes


@pytest.mark.parametrize(
    ("layout", "is_erased"),
    [
        (("abc", "b", ""), True),
        (("abc", "b", ""), False),
        (("abc", "b", "b"), False),
        (("abc", "e", ""), True),
        (("ab", "b", ""), True),
    ],
)
@use_virtual_time
async def test_replaced_leader_does_not_refill_a_mirror(layout, is_erased):
    cluster = await start_located_cluster(*layout)
    resume_nodes = suspend_nodes(cluster, REPLACED_NAMES)
    old_disk, old_etcd = cluster.copy_disk("verifier-0"), cluster.etcd
    cluster.etcd = None
    locate_nodes(cluster, layout[0].replace("b", "d"), "d")
    cluster.start()
    await cluster.check_convergence()
    cluster.crash_node()
    if is_erased:
        cluster.erase("verifier-0")
    else:
        cluster.logs["verifier-0"] = old_disk
        assign_machines(cluster, *layout)  # The old disk has the old run file.
    cluster.etcd = old_etcd
    cluster.start("verifier-0")
    resume_nodes()
    await cluster.assert_stalled()
    assert ("Stop each replaced node" if is_erased else "start verifier-2") in get_stall_cause(
        cluster
    )


@use_virtual_time
async def test_replacement_leaves_no_majority_that_knows_nothing_of_it():
    cluster = await start_located_cluster("abcde", "b")
    cluster.erase(*REPLACED_NAMES)
    cluster.crash_node("verifier-2")
    locate_nodes(cluster, "afcde", "f")
    cluster.start(*REPLACED_NAMES)
    await cluster.assert_stalled()
    assert "start verifier-2" in get_stall_cause(cluster)
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize("is_leader_cut_off", [False, True])
@use_virtual_time
async def test_replaced_verifier_of_four_forms_no_quorum_with_one_old_disk(is_leader_cut_off):
    cluster = VirtualCluster(4, coordinator_count=2)
    locate_nodes(cluster, "abcd", "ef")
    cluster.needs_receipts = True
    cluster.start()
    await cluster.check_convergence()
    (standby,) = set(cluster.coordinators) - {cluster.leader}
    cut_off_name, other_name = (cluster.leader, standby)[:: 1 if is_leader_cut_off else -1]
    resume_nodes = suspend_nodes(cluster, ["verifier-0"])
    for name in ("verifier-2", cut_off_name):
        cluster.processes[name].is_paused = True
    old_disk = cluster.copy_disk("verifier-1")
    locate_nodes(cluster, "gbcd", "ef")
    cluster.crash_node(other_name)
    cluster.start("verifier-0", other_name)
    async with cluster.present_receipts(cluster.nodes["verifier-1"].state):
        await cluster.wait_for_appends(5)
    for name in ("verifier-0", "verifier-1", "verifier-3", other_name):
        cluster.crash_node(name)
    cluster.logs["verifier-1"] = old_disk
    assign_machines(cluster, "abcd", "ef")
    cluster.start("verifier-1")
    resume_nodes()
    for name in ("verifier-2", cut_off_name):
        cluster.resume(name)
    await cluster.assert_stalled()


@pytest.mark.parametrize("is_standby_down", [False, True])
@use_virtual_time
async def test_three_of_four_continue_after_a_restart(is_standby_down):
    cluster = VirtualCluster(4, coordinator_count=2)
    locate_nodes(cluster, "abcd", "ef")
    cluster.needs_receipts = True
    cluster.start(*cluster.verifiers, "coordinator-0")
    await cluster.wait_for_appends(5)
    if not is_standby_down:
        cluster.start()
        await cluster.check_convergence()
    cluster.crash_node("verifier-1", "verifier-3")
    cluster.start("verifier-1")
    state = cluster.nodes["coordinator-0"].state
    async with cluster.present_receipts(state, None if is_standby_down else []):
        await cluster.wait_for_appends(5)


@use_virtual_time
async def test_bare_majority_elects_no_coordinator_that_has_moved_only_in_dns(monkeypatch):
    def locate_on_other_machine(*arguments):
        locator = ConfiguredLocator(*arguments)
        locator.location = NodeLocation(("f",))
        return locator

    cluster = await start_located_cluster("abc", "e")
    cluster.crash_node("verifier-1")
    cluster.erase("coordinator-0")
    monkeypatch.setattr(ledger, "ConfiguredLocator", locate_on_other_machine)
    cluster.start("coordinator-0")
    await cluster.assert_stalled()
    assert "has moved" in get_stall_cause(cluster)
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize("later_hosts", ["aab", "aaabc"])
@use_virtual_time
async def test_disk_from_a_single_machine_run_is_no_quorum_with_a_later_run_file(later_hosts):
    cluster = VirtualCluster(len(later_hosts))
    locate_nodes(cluster, "aaa", "a")
    cluster.start(*cluster.names[:4])
    await cluster.check_convergence()
    cluster.crash_node()
    old_disks = {
        name: cluster.copy_disk(name) for name in cluster.names[: 1 + later_hosts.count("a")]
    }
    locate_nodes(cluster, later_hosts, "a")
    cluster.start()
    await cluster.check_convergence()
    cluster.crash_node()
    cluster.logs |= old_disks
    if later_hosts == "aab":
        cluster.start(*old_disks)
        await cluster.assert_stalled()
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize("ending", ["timeout", "no_open_attempts", "no_quorum"])
@use_virtual_time
async def test_verifier_that_keeps_rebooting_ends_the_open_attempts_once(ending, monkeypatch):
    monkeypatch.setattr(
        replication, "MAX_POSTPONEMENT_SECONDS", 40.0 if ending == "timeout" else 1e6
    )
    cluster = await start_located_cluster("abc", "e")
    leader = cluster.nodes["coordinator-0"]
    leader.has_open_attempts, first_epoch = lambda: True, leader.state.epoch
    for boot_id in "123":
        cluster.crash_node("verifier-1")
        cluster.locations["verifier-1"] = NodeLocation(("b" + boot_id,), ("b",), "verifier-1")
        cluster.start("verifier-1")
        await asyncio.sleep(5)
        await cluster.wait_for_appends()
    assert leader.state.epoch == first_epoch + 1 and not cluster.nodes["verifier-1"].is_current
    assert "rebooted or moved again" in leader.describe_postponement("verifier-1")
    assert leader.describe_postponement("verifier-2") is None
    if ending == "no_open_attempts":
        leader.has_open_attempts = lambda: False
    elif ending == "no_quorum":
        cluster.crash_node("verifier-2")
    await cluster.wait_until(lambda: leader.state.epoch > first_epoch + 1)
    cluster.start()
    await cluster.check_convergence()


async def reboot_verifier(cluster, index, boot_id):
    name, host = cluster.verifiers[index], "abcde"[index]
    cluster.crash_node(name)
    cluster.locations[name] = NodeLocation((host + boot_id,), (host,), name)
    cluster.start(name)
    await asyncio.sleep(5)
    await cluster.wait_for_appends()


@use_virtual_time
async def test_two_verifiers_that_reboot_in_turn_end_the_open_attempts_once_each():
    cluster = await start_located_cluster("abcde", "f")
    leader = cluster.nodes["coordinator-0"]
    leader.has_open_attempts, first_epoch = lambda: True, leader.state.epoch
    for boot_id in "123":
        for index in (1, 2):
            await reboot_verifier(cluster, index, boot_id)
    assert leader.state.epoch == first_epoch + 2
    leader.has_open_attempts = lambda: False
    await cluster.check_convergence()


@use_virtual_time
async def test_standby_is_elected_after_a_postponed_reboot_and_the_loss_of_a_machine():
    cluster = VirtualCluster(3, coordinator_count=2)
    locate_nodes(cluster, "abc", "ca")
    cluster.start()
    await cluster.check_convergence()
    leader, standby = (cluster.nodes[name] for name in cluster.coordinators)
    leader.has_open_attempts = lambda: True
    for boot_id in "12":
        await reboot_verifier(cluster, 1, boot_id)
    for name in ("coordinator-0", "verifier-2"):
        cluster.crash_node(name)
    await asyncio.sleep(30)
    assert standby.has_lease()


async def reboot_verifier_twice(verifier_hosts, coordinator_hosts):
    """Return the cluster, and the number of epochs that have ended open attempts."""
    cluster = VirtualCluster(len(verifier_hosts), coordinator_count=len(coordinator_hosts))
    locate_nodes(cluster, verifier_hosts, coordinator_hosts)
    cluster.start()
    await cluster.check_convergence()
    for name in cluster.coordinators:
        cluster.nodes[name].has_open_attempts = lambda: True
    leader = cluster.nodes["coordinator-0"]
    first_epoch = leader.state.epoch
    for boot_id in "12":
        await reboot_verifier(cluster, 1, boot_id)
    return cluster, leader.state.epoch - first_epoch


@pytest.mark.parametrize(
    ("verifier_hosts", "coordinator_hosts", "lost_host"),
    [
        ("abc", "ac", "a"),
        ("abc", "ac", "c"),
        ("abc", "a", "c"),
        ("abc", "e", "c"),
        ("abcd", "ac", "a"),
        ("abcd", "e", "a"),
        ("abcde", "ac", "a"),
        ("abcaa", "ac", "c"),
        ("abcdd", "ad", "d"),
    ],
)
@use_virtual_time
async def test_commits_continue_after_a_second_reboot_and_the_loss_of_a_machine(
    verifier_hosts, coordinator_hosts, lost_host
):
    cluster, _ = await reboot_verifier_twice(verifier_hosts, coordinator_hosts)
    names = [*cluster.verifiers, *cluster.coordinators]
    for name, host in zip(names, verifier_hosts + coordinator_hosts, strict=True):
        if host == lost_host:
            cluster.crash_node(name)
    await asyncio.sleep(10)
    await cluster.wait_for_appends()


@pytest.mark.parametrize(
    "verifier_hosts",
    [
        "abcde",
        pytest.param(
            "abc",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the quorum has no spare machine"
            ),
        ),
    ],
)
@use_virtual_time
async def test_second_reboot_keeps_the_open_attempts_of_a_run_with_a_standby(verifier_hosts):
    _, epoch_count = await reboot_verifier_twice(verifier_hosts, "ac")
    assert epoch_count == 1
