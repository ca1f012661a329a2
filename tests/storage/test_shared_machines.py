"""The ledger counts machines, and only the copies that are known to be complete. Virtual time."""

import asyncio

import pytest
from msgspec.structs import replace

from stagewise.storage.mirror import Promise
from tests.storage.test_replication import (
    get_stall_cause,
    heal_cluster,
    inject_random_fault,
    use_virtual_time,
)
from tests.storage.virtual_cluster import MemoryLog, VirtualCluster


def assign_machines(cluster, verifier_hosts, coordinator_hosts, etcd_hosts=""):
    """Write the run files. Each argument has one letter for each node."""
    section = replace(
        cluster.config.cluster,
        verifiers=tuple(f"{host}:{port}" for port, host in enumerate(verifier_hosts, 7410)),
        coordinators=tuple(f"{host}:{port}" for port, host in enumerate(coordinator_hosts, 7400)),
        etcd_endpoints=tuple(f"http://{host}:2379" for host in etcd_hosts),
    )
    cluster.config = replace(cluster.config, cluster=section)
    cluster.coordinator_configs = dict.fromkeys(cluster.coordinators, cluster.config)


def list_nodes(cluster, hosts):
    addresses = (*cluster.config.cluster.coordinators, *cluster.config.cluster.verifiers)
    return [name for name, item in zip(cluster.names, addresses, strict=True) if item[0] in hosts]


async def start_on_machines(verifier_hosts, coordinator_hosts, etcd_hosts="", seed=0):
    cluster = VirtualCluster(len(verifier_hosts), len(coordinator_hosts), bool(etcd_hosts), seed)
    assign_machines(cluster, verifier_hosts, coordinator_hosts, etcd_hosts)
    cluster.start()
    await cluster.check_convergence()
    return cluster


async def restore_old_disks(cluster, old_host, lagging_hosts, includes_etcd=False):
    """Confirm records without `lagging_hosts`, stop all nodes, and roll `old_host` back."""
    old_disks = {name: cluster.copy_disk(name) for name in list_nodes(cluster, old_host)}
    etcd_length = len(cluster.etcd.entries) if includes_etcd else None
    cluster.crash_node(*list_nodes(cluster, lagging_hosts))
    await cluster.wait_for_appends()
    cluster.crash_node()
    cluster.logs |= old_disks
    if includes_etcd:
        del cluster.etcd.entries[etcd_length:]


@pytest.mark.parametrize("coordinator_hosts", ["a", "c"])
@use_virtual_time
async def test_majority_on_one_machine_confirms_nothing(coordinator_hosts):
    cluster = await start_on_machines("aab", coordinator_hosts)
    cluster.crash_node("verifier-2")
    await cluster.assert_stalled()
    assert "two machines" in get_stall_cause(cluster)
    cluster.erase(*list_nodes(cluster, "a"))
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize("verifier_hosts", ["aab", "aaa", "aabb", "aabbc"])
@use_virtual_time
async def test_shared_machines_continue_without_one_verifier(verifier_hosts):
    cluster = await start_on_machines(verifier_hosts, "aa", etcd_hosts="a")
    cluster.crash_node("verifier-0", cluster.leader)
    await cluster.check_convergence()


@use_virtual_time
async def test_two_old_mirrors_of_one_machine_elect_no_leader():
    cluster = await start_on_machines("aabcd", "a")
    await restore_old_disks(cluster, "a", "bc")
    cluster.start(*list_nodes(cluster, "abc"))
    await cluster.assert_stalled()
    assert "start verifier-4" in get_stall_cause(cluster)
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize("etcd_hosts", ["a", "abc"])
@pytest.mark.parametrize("moves_etcd", [False, True])
@use_virtual_time
async def test_etcd_from_the_old_disk_is_no_complete_copy(etcd_hosts, moves_etcd):
    cluster = await start_on_machines("abc", "abc", etcd_hosts)
    await restore_old_disks(cluster, "a", "b", includes_etcd=True)
    assign_machines(cluster, "abc", "abc", "e" if moves_etcd else etcd_hosts)
    cluster.start(*list_nodes(cluster, "ab"))
    await cluster.assert_stalled()
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize("change", ["new etcd", "moved coordinator", "new coordinator"])
@use_virtual_time
async def test_run_file_alone_creates_no_complete_copy(change):
    cluster = await start_on_machines("abc", "a")
    await restore_old_disks(cluster, "a", "b")
    if change == "new etcd":
        cluster.etcd = MemoryLog(cluster.random)
        assign_machines(cluster, "abc", "a", etcd_hosts="e")
    else:
        assign_machines(cluster, "abc", "e")
    if change == "new coordinator":
        cluster.erase("coordinator-0")
    cluster.start(*list_nodes(cluster, "abe"))
    await cluster.assert_stalled()
    cluster.start()
    await cluster.check_convergence()


@pytest.mark.parametrize(("coordinator_hosts", "etcd_hosts"), [("a", "e"), ("e", ""), ("ef", "")])
@use_virtual_time
async def test_copy_on_another_machine_refills_an_old_disk(coordinator_hosts, etcd_hosts):
    cluster = await start_on_machines("abc", coordinator_hosts, etcd_hosts)
    await restore_old_disks(cluster, "a", "b")
    cluster.start(*list_nodes(cluster, "abef"))
    await cluster.check_convergence()


@pytest.mark.parametrize("coordinator_hosts", ["e", "ef", "ab"])
@pytest.mark.parametrize("is_erased", [False, True])
@use_virtual_time
async def test_running_coordinators_let_a_mirror_rejoin_a_bare_majority(
    coordinator_hosts, is_erased
):
    cluster = await start_on_machines("abc", coordinator_hosts)
    cluster.crash_node("verifier-2")
    await cluster.wait_for_appends()
    (cluster.erase if is_erased else cluster.crash_node)("verifier-0")
    cluster.start("verifier-0")
    await cluster.check_convergence()


LAYOUTS = [
    ("aab", "a", ""),
    ("aab", "ab", "a"),
    ("abb", "ab", ""),
    ("aabb", "ab", "ab"),
    ("aabc", "ae", ""),
    ("aabbc", "abc", "abc"),
    ("aaabc", "e", "a"),
    ("abc", "ab", ""),
    ("abc", "ef", ""),
    ("abc", "ab", "e"),
]


@pytest.mark.parametrize("seed", range(2 * len(LAYOUTS)))
@use_virtual_time
async def test_old_and_empty_disks_of_one_machine_lose_no_confirmed_record(seed):
    layout = LAYOUTS[seed % len(LAYOUTS)]
    cluster = await start_on_machines(*layout, seed=seed)
    names, snapshots = list_nodes(cluster, "a"), []
    etcd, generator = cluster.etcd, cluster.random
    for _ in range(30):
        etcd_length = len(etcd.entries) if "a" in layout[2] else None
        snapshots.append(({name: cluster.copy_disk(name) for name in names}, etcd_length))
        if generator.random() < 0.25:
            disks, etcd_length = snapshots.pop(generator.randrange(len(snapshots)))
            cluster.crash_node(*names)
            cluster.logs |= disks
            if etcd_length is not None:
                del etcd.entries[etcd_length:]
            cluster.start(*names, *generator.sample(cluster.names, 2))
            await asyncio.sleep(generator.choice([0.3, 7]))
        await inject_random_fault(cluster, names, rolls_back_etcd=False)
    heal_cluster(cluster)
    await cluster.check_convergence()


@use_virtual_time
async def test_epoch_that_never_reached_etcd_outranks_no_confirmed_record():
    cluster = await start_on_machines("abc", "ef", etcd_hosts="g")
    old_disk, standby = cluster.copy_disk("verifier-0"), cluster.nodes["coordinator-1"]
    begin_epoch = standby._begin_epoch

    async def begin_epoch_without_etcd(election):
        cluster.cut_links.add(("coordinator-1", "etcd"))
        await begin_epoch(election)

    standby._begin_epoch = begin_epoch_without_etcd
    cluster.crash_node("coordinator-0", "verifier-2")
    await cluster.nodes["verifier-1"]._save_promise(Promise(7, "coordinator-0", is_voter=True))
    await cluster.wait_until(lambda: cluster.cut_links)
    await asyncio.sleep(1)
    cluster.crash_node()
    cluster.logs["verifier-0"] = old_disk
    cluster.start("coordinator-0", "verifier-0", "verifier-2")
    await cluster.check_convergence()
    heal_cluster(cluster)
    await cluster.check_convergence()


@pytest.mark.parametrize("change", ["no etcd", "new coordinator"])
@use_virtual_time
async def test_bare_majority_does_not_bypass_a_copy_that_older_ledgers_rely_on(change):
    cluster = VirtualCluster(3, 2, has_etcd=change == "no etcd")
    if change == "no etcd":
        assign_machines(cluster, "abc", "ef", etcd_hosts="g")
    else:
        assign_machines(cluster, "abc", "e")
    cluster.start("coordinator-0", *cluster.verifiers)
    await cluster.check_convergence()
    cluster.crash_node("coordinator-0", "verifier-1")
    cluster.etcd = None
    assign_machines(cluster, "abc", "ef")
    cluster.start("coordinator-1")
    await cluster.assert_stalled()
    assert "start verifier-1" in get_stall_cause(cluster, "coordinator-1")
    cluster.start("verifier-1")
    await cluster.check_convergence()


@pytest.mark.parametrize(("etcd_hosts", "coordinator_hosts"), [("g", "e"), ("", "ef")])
@use_virtual_time
async def test_sole_coordinator_drops_etcd_or_gains_a_standby_in_a_bare_majority(
    etcd_hosts, coordinator_hosts
):
    cluster = VirtualCluster(3, len(coordinator_hosts), bool(etcd_hosts))
    assign_machines(cluster, "abc", "e", etcd_hosts)
    cluster.start("coordinator-0", *cluster.verifiers)
    await cluster.check_convergence()
    cluster.crash_node("coordinator-0", "verifier-1")
    cluster.etcd = None
    assign_machines(cluster, "abc", coordinator_hosts)
    cluster.cut_links = {(name, "verifier-0") for name in cluster.coordinators[:-1]}
    cluster.start(*cluster.coordinators)
    await cluster.wait_for_appends()


@use_virtual_time
async def test_bare_majority_elects_no_moved_coordinator_whose_predecessor_may_run():
    cluster = await start_on_machines("abc", "b")
    cluster.crash_node("verifier-1")
    cluster.erase("coordinator-0")
    assign_machines(cluster, "abc", "c")
    cluster.start("coordinator-0")
    await cluster.assert_stalled()
    cluster.erase("verifier-1")
    cluster.start()
    await cluster.check_convergence()
