"""Verifiers join the ledger's quorum under faults. All times are virtual."""

import asyncio

import pytest
from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.protocol.topology import NodeLocation, Topology
from stagewise.storage.machines import Membership
from stagewise.storage.membership import apply_member_changes
from tests.storage.test_replication import heal_cluster, inject_random_fault, use_virtual_time
from tests.storage.virtual_cluster import VirtualCluster


@pytest.mark.parametrize(
    ("recorded", "machine_ids", "unconfirmed", "expected"),
    [
        ("a:1 b:1", "", "a:1 removed c:1", "a:1 removed c:1"),
        ("a:1 b:1 a:2", "", "a:1 removed a:2 b:2", "a:1 removed a:2 b:2"),
        ("a:1 a:2 a:3", "", "a:1 a:2 removed", "a:1 a:2 removed"),
        ("a:1 removed c:1", "", "a:1 b:1", "a:1 removed c:1"),
        ("a:1 a:2 b:1", "", "a:1 a:2 removed", "a:1 a:2 b:1"),
        ("a:1 alias:2 b:1", "x x y", "a:1 alias:2 removed", "a:1 alias:2 b:1"),
        ("a:1 b:1", "x y", "a:1 removed a:2", "a:1 b:1 a:2"),
        ("a:1 a:2 b:1", "x y z", "a:1 a:2 removed", "a:1 a:2 removed"),
        ("a:1 a:2", "", "a:1 removed", "a:1 a:2"),
    ],
)
def test_unconfirmed_removal_applies_only_if_a_leader_could_accept_it(
    recorded, machine_ids, unconfirmed, expected
):
    recorded, unconfirmed = tuple(recorded.split()), tuple(unconfirmed.split())
    topology = Topology(tuple(NodeLocation((item,)) for item in machine_ids.split()))
    cluster, latest = ClusterConfig(verifiers=unconfirmed), Membership(recorded, topology)
    assert apply_member_changes(cluster, latest, recorded, unconfirmed) == tuple(expected.split())


async def start_with_members(member_count, *arguments, **options):
    """Start all mirrors, and coordinators whose run files have only the first `member_count`."""
    cluster = VirtualCluster(*arguments, **options)
    section = replace(cluster.config.cluster, verifiers=(*cluster.verifiers[:member_count],))
    for name in cluster.coordinators:
        cluster.coordinator_configs[name] = replace(cluster.config, cluster=section)
    cluster.start()
    await cluster.wait_for_appends()
    return cluster


def restart_with_all_verifiers(cluster, name):
    cluster.coordinator_configs[name] = cluster.config
    cluster.crash_node(name)
    cluster.start(name)


@use_virtual_time
async def test_verifier_joins_only_once_it_answers():
    cluster = await start_with_members(1, 2)
    cluster.crash_node("verifier-1")
    restart_with_all_verifiers(cluster, "coordinator-0")
    await cluster.wait_for_appends()
    assert len(cluster.nodes["coordinator-0"].state.verifiers) == 1
    cluster.start()
    await cluster.check_convergence()


@use_virtual_time
async def test_new_verifiers_cannot_confirm_their_addition_without_the_old_majority():
    cluster = await start_with_members(3, 7)
    ledger = cluster.nodes["coordinator-0"]
    begin_epoch = ledger._begin_epoch

    async def begin_epoch_without_old_majority(election):
        cluster.isolate_node("verifier-1")
        cluster.isolate_node("verifier-2")
        incarnations = {name: cluster.nodes[name]._incarnation for name in cluster.verifiers}
        election.incarnations.update(incarnations)
        await begin_epoch(election)

    ledger._begin_epoch = begin_epoch_without_old_majority
    await ledger.add_verifiers(cluster.verifiers)
    await cluster.assert_stalled()
    assert "needs 2 mirrors and has 1" in ledger.stall_cause
    heal_cluster(cluster)
    await cluster.check_convergence()


@use_virtual_time
async def test_coordinator_with_an_old_run_file_needs_the_new_quorum():
    cluster = await start_with_members(2, 5, 2)
    await cluster.nodes[cluster.leader].add_verifiers(cluster.verifiers)
    await cluster.check_convergence()
    cluster.crash_node("verifier-0", "verifier-1")
    await cluster.wait_for_appends()
    cluster.crash_node()
    cluster.erase("coordinator-1")
    cluster.start("coordinator-1", "verifier-0", "verifier-1")
    await cluster.assert_stalled()
    cluster.start(*cluster.verifiers)
    await cluster.check_convergence()


@pytest.mark.parametrize("seed", range(30))
@use_virtual_time
async def test_additions_under_random_faults_lose_no_confirmed_record(seed):
    member_count, verifier_count = [(2, 3), (2, 5), (3, 4), (3, 7), (4, 6)][seed % 5]
    cluster = await start_with_members(
        member_count, verifier_count, seed // 5 % 3 + 1, seed // 15 % 2 == 1, seed
    )
    for _ in range(30):
        if (ledger := cluster.nodes.get(cluster.leader)) and cluster.random.random() < 0.3:
            count = len(ledger.state.verifiers) + cluster.random.randint(1, 3)
            await ledger.add_verifiers(cluster.verifiers[:count])
            await asyncio.sleep(cluster.random.uniform(0, 0.1))
        await inject_random_fault(cluster, [*cluster.coordinators, "verifier-0"])
    for name in cluster.coordinators:
        restart_with_all_verifiers(cluster, name)
    heal_cluster(cluster)
    await cluster.check_convergence()


@pytest.mark.parametrize("is_erased", [False, True])
@use_virtual_time
async def test_three_of_four_stall_if_two_restart_and_one_of_those_is_empty(is_erased):
    cluster = await start_with_members(4, 4, 2)
    await cluster.check_convergence()
    (standby,) = set(cluster.coordinators) - {cluster.leader}
    cluster.crash_node(standby, "verifier-1", "verifier-2", "verifier-3")
    if is_erased:
        cluster.erase("verifier-2")
    cluster.start("verifier-1", "verifier-2")
    if is_erased:
        await cluster.assert_stalled()
        cluster.start("verifier-3")
    await cluster.check_convergence()


@use_virtual_time
async def test_two_verifiers_join_while_one_of_three_is_down():
    cluster = await start_with_members(3, 5, 2)
    cluster.crash_node("verifier-2", "coordinator-1")
    ledger = cluster.nodes["coordinator-0"]
    await ledger.add_verifiers(cluster.verifiers)
    await cluster.check_convergence()
    assert len(ledger.state.verifiers) == 5


@use_virtual_time
async def test_corrected_address_replaces_that_of_a_longer_list():
    cluster = await start_with_members(2, 3)
    cluster.crash_node("verifier-2")
    ledger, members = cluster.nodes["coordinator-0"], cluster.verifiers[:2]
    assert "at wrong:1" in await ledger.add_verifiers([*members, "wrong:1", "withdrawn:1"])
    assert "does not answer at right:1" in await ledger.add_verifiers([*members, "right:1"])


@use_virtual_time
async def test_unrecorded_addition_is_discarded_after_the_epoch_of_another_leader():
    cluster = await start_with_members(3, 4, 2)
    first_leader = cluster.leader
    ledger = cluster.nodes[first_leader]
    await ledger.add_verifiers(cluster.verifiers)
    cluster.isolate_node(first_leader)
    await cluster.wait_for_appends(10)
    assert cluster.leader != first_leader
    cluster.crash_node(cluster.leader)
    await asyncio.sleep(10)
    cluster.cut_links.clear()
    await cluster.wait_for_appends()
    assert len(ledger.state.verifiers) == 3


@use_virtual_time
async def test_removed_verifier_no_longer_counts_even_for_an_old_run_file():
    cluster = await start_with_members(4, 4, 2)
    cluster.nodes[cluster.leader].remove_verifiers(["verifier-1"])
    await cluster.wait_for_appends()
    await cluster.wait_for_appends()
    assert cluster.nodes["verifier-1"].state.verifiers[1] == "removed"
    cluster.crash_node("verifier-1", "verifier-2")
    await cluster.wait_for_appends()
    cluster.crash_node()
    cluster.erase("coordinator-1")
    cluster.start("coordinator-1", "verifier-1", "verifier-2")
    await cluster.assert_stalled()
    cluster.start("verifier-0", "verifier-3")
    await cluster.wait_for_appends()


@use_virtual_time
async def test_remaining_verifiers_cannot_confirm_a_removal_without_the_old_majority():
    cluster = await start_with_members(5, 5)
    ledger = cluster.nodes["coordinator-0"]
    begin_epoch = ledger._begin_epoch

    async def begin_epoch_without_old_majority(election):
        for name in ("verifier-0", "verifier-1", "verifier-2"):
            cluster.isolate_node(name)
        await begin_epoch(election)

    ledger._begin_epoch = begin_epoch_without_old_majority
    ledger.remove_verifiers(["verifier-0", "verifier-1"])
    await cluster.assert_stalled()
    assert "needs 3 mirrors and has 2" in ledger.stall_cause
    heal_cluster(cluster)
    await cluster.wait_for_appends()
    assert ledger.state.verifiers[:2] == ("removed", "removed")
