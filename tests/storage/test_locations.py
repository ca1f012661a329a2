"""Verifiers that reboot, move, or run twice under one name. All times are virtual."""

import asyncio

import pytest

from stagewise.protocol.topology import NodeLocation
from tests.storage.test_replication import get_stall_cause, use_virtual_time
from tests.storage.virtual_cluster import MemoryLog, VirtualCluster


def start_on_machine(cluster, machine_id, *names):
    cluster.crash_node(*names)
    cluster.locations |= {name: NodeLocation((machine_id,), (), name) for name in names}
    cluster.start(*names)


async def start_with_locations(machine_ids, coordinator_count=1):
    """The addresses of all verifiers have different hosts, whatever `machine_ids` says."""
    cluster = VirtualCluster(len(machine_ids), coordinator_count)
    for machine_id, name in zip(machine_ids, cluster.verifiers, strict=True):
        start_on_machine(cluster, machine_id, name)
    cluster.start("coordinator-0")
    await cluster.check_convergence()
    return cluster


@use_virtual_time
async def test_verifier_that_moves_to_another_verifiers_machine_counts_as_that_machine():
    cluster = await start_with_locations("abc")
    start_on_machine(cluster, "a", "verifier-1")
    await cluster.check_convergence()
    cluster.crash_node("verifier-2")
    await cluster.assert_stalled()
    assert "two machines" in get_stall_cause(cluster)
    cluster.start("verifier-2")
    await cluster.check_convergence()


@use_virtual_time
async def test_reboot_does_not_turn_a_silent_verifier_into_a_second_machine():
    cluster = await start_with_locations("aaaa")
    cluster.crash_node()
    start_on_machine(cluster, "a, rebooted", *cluster.verifiers[:3])
    cluster.start("coordinator-0")
    await cluster.check_convergence()


@use_virtual_time
async def test_only_a_new_location_needs_a_new_epoch():
    cluster = await start_with_locations("abc")
    for machine_id, expected_epoch in (("a", 1), ("a, rebooted", 2)):
        start_on_machine(cluster, machine_id, "verifier-0")
        await cluster.check_convergence()
        assert cluster.nodes["coordinator-0"].state.epoch == expected_epoch


@pytest.mark.parametrize("copies_disk", [False, True])
@use_virtual_time
async def test_two_processes_with_one_name_do_not_give_two_majorities(copies_disk):
    cluster = await start_with_locations("abc", coordinator_count=2)
    disk = cluster.copy_disk("verifier-2") if copies_disk else MemoryLog(cluster.random)
    cluster.logs["duplicate"] = disk
    start_on_machine(cluster, "d", "duplicate")
    cluster.redirections["coordinator-1", "verifier-2"] = "duplicate"
    cluster.crash_node("coordinator-0")
    cluster.start("coordinator-1")
    await cluster.wait_for_appends()
    await asyncio.wait_for(cluster.nodes["duplicate"].wait_until_current(), 60)
    cluster.isolate_node("verifier-0")
    await cluster.wait_for_appends()
    cluster.crash_node("coordinator-1", "verifier-1", "duplicate")
    cluster.cut_links.clear()
    cluster.start("coordinator-0")
    await cluster.assert_stalled()
    cluster.start("verifier-1")
    await cluster.check_convergence()


@use_virtual_time
async def test_standby_forgets_the_location_of_a_silent_verifier_after_a_reboot():
    cluster = await start_with_locations("aaaa", coordinator_count=2)
    cluster.start()
    await cluster.check_convergence()
    cluster.crash_node("coordinator-0", *cluster.verifiers)
    start_on_machine(cluster, "a, rebooted", *cluster.verifiers[:3])
    cluster.isolate_node("coordinator-1")
    await asyncio.sleep(5)
    cluster.cut_links.clear()
    await cluster.check_convergence()


@pytest.mark.parametrize("moves", [{"verifier-1": "a"}, {"verifier-1": "c", "verifier-0": "c"}])
@use_virtual_time
async def test_silent_verifier_does_not_follow_its_neighbour_to_the_only_other_machine(moves):
    cluster = await start_with_locations("abb")
    cluster.crash_node("verifier-2")
    for name, machine_id in moves.items():
        await cluster.check_convergence()
        start_on_machine(cluster, machine_id, name)
    await cluster.assert_stalled()
    assert "start verifier-2" in get_stall_cause(cluster)
    cluster.start("verifier-2")
    await cluster.check_convergence()
