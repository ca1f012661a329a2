"""Restarted disks elect no leader without evidence from outside them. Times are virtual."""

import asyncio
import copy

import pytest

from stagewise.protocol.records import Enrolment, Epoch, Restore
from stagewise.storage.completeness import MISSING_EVIDENCE_PREFIX, OutsideEvidence, has_receipts
from stagewise.storage.receipts import PRESENTATION_LIFETIME_SECONDS, get_position
from tests.storage.records import (
    create_eviction,
    create_first_records,
    create_state,
    create_worker,
    generate_history,
)
from tests.storage.test_replaced_machines import (
    REPLACED_NAMES,
    locate_nodes,
    start_located_cluster,
    suspend_nodes,
)
from tests.storage.test_replication import get_stall_cause, use_virtual_time
from tests.storage.test_shared_machines import start_on_machines
from tests.storage.virtual_cluster import VirtualCluster


def cut_power(cluster):
    """Return the last reported state."""
    state = cluster.nodes[cluster.leader].state
    cluster.crash_node()
    cluster.needs_receipts = True
    return state


async def assert_no_election(cluster):
    entries = {name: [*log.entries] for name, log in cluster.logs.items()}
    await cluster.assert_stalled()
    assert MISSING_EVIDENCE_PREFIX in get_stall_cause(cluster)
    assert all(cluster.logs[name].entries == entries[name] for name in cluster.verifiers)


@use_virtual_time
async def test_first_machine_of_a_grown_run_is_no_quorum_by_itself():
    cluster = VirtualCluster(3)
    locate_nodes(cluster, "a", "a")
    cluster.start(*cluster.names[:2])
    await cluster.check_convergence()
    cluster.crash_node()
    old_disks = {name: cluster.copy_disk(name) for name in cluster.names[:2]}
    locate_nodes(cluster, "abc", "a")
    cluster.start()
    await cluster.check_convergence()
    state = cut_power(cluster)
    cluster.logs |= old_disks
    cluster.start(*old_disks)
    await assert_no_election(cluster)
    cluster.start()
    async with cluster.present_receipts(state):
        await cluster.check_convergence()


@pytest.mark.parametrize("layout", [("a", "a"), ("abc", "a"), ("abc", "ef")])
@use_virtual_time
async def test_power_loss_needs_the_receipts_of_most_workers(layout):
    cluster = await start_on_machines(*layout)
    await cluster.wait_for_appends(10)
    worker_ids = list((state := cut_power(cluster)).workers)
    cluster.start()
    async with cluster.present_receipts(state, [*worker_ids[: len(worker_ids) // 3], 998, 999]):
        await assert_no_election(cluster)
    async with cluster.present_receipts(state, worker_ids[len(worker_ids) // 3 :]):
        await cluster.check_convergence()


@use_virtual_time
async def test_operators_receipt_replaces_those_of_the_workers():
    cluster = await start_on_machines("abc", "a")
    position = get_position(cut_power(cluster))
    cluster.erase("verifier-2")
    cluster.start()
    await assert_no_election(cluster)
    assert await cluster.nodes["coordinator-0"].check_reported_position(position)
    await cluster.check_convergence()


@pytest.mark.parametrize("verifier_hosts", ["a", "abc"])
@pytest.mark.parametrize("etcd", ["independent", "colocated", "emptied"])
@use_virtual_time
async def test_only_an_independent_etcd_replaces_the_receipts(verifier_hosts, etcd):
    cluster = await start_on_machines(verifier_hosts, "a", "a" if etcd == "colocated" else "e")
    cut_power(cluster)
    if etcd == "emptied":
        cluster.etcd.entries = []
    cluster.start()
    await (cluster.check_convergence() if etcd == "independent" else assert_no_election(cluster))


@use_virtual_time
async def test_coordinator_that_kept_running_needs_no_receipts():
    cluster = VirtualCluster(3)
    cluster.needs_receipts = True
    locate_nodes(cluster, "abc", "e")
    cluster.start()
    await cluster.check_convergence()
    cluster.crash_node(*cluster.verifiers)
    locate_nodes(cluster, "fgh", "e")  # A reboot changes the location, and ends the epoch.
    cluster.start()
    await cluster.check_convergence()
    assert cluster.nodes["coordinator-0"].state.epoch > 1


@pytest.mark.parametrize("is_isolated", [False, True])
@use_virtual_time
async def test_receipts_from_before_the_restart_do_not_count(is_isolated):
    cluster = await start_on_machines("abc", "a")
    if is_isolated:
        cluster.isolate_node("verifier-1")
    async with cluster.present_receipts(cluster.nodes["verifier-1"].state):
        await cluster.wait_for_appends(1)
        cluster.crash_node("coordinator-0")
        await asyncio.sleep(20)
    names = "coordinator-0", "verifier-0", "verifier-2"
    old_disks = {name: cluster.copy_disk(name) for name in names}
    cluster.start()
    await cluster.wait_for_appends(1)
    await asyncio.sleep(is_isolated * PRESENTATION_LIFETIME_SECONDS)
    cluster.crash_node(*names)
    cluster.logs |= old_disks
    cluster.needs_receipts, cluster.cut_links = True, set()
    cluster.start()
    await assert_no_election(cluster)


@use_virtual_time
async def test_receipts_do_not_let_a_replaced_leader_refill_an_old_disk():
    cluster = await start_located_cluster("abc", "b")
    resume_nodes, old_disk = suspend_nodes(cluster, REPLACED_NAMES), cluster.copy_disk("verifier-0")
    locate_nodes(cluster, "adc", "d")
    cluster.start()
    await cluster.check_convergence()
    state = cut_power(cluster)
    cluster.logs["verifier-0"] = old_disk
    locate_nodes(cluster, "abc", "b")
    cluster.start("verifier-0")
    resume_nodes()
    async with cluster.present_receipts(state):
        await cluster.assert_stalled()
    assert "a worker has proof" in get_stall_cause(cluster)


def test_only_the_remaining_workers_of_the_last_step_count():
    def is_attested(worker_ids):
        positions = [(create_worker(key).invitation_id, position) for key in worker_ids]
        return has_receipts(state, OutsideEvidence(worker_positions=positions))

    state = create_state(generate_history(create_first_records(workers_per_stage=3), 1))
    state.apply(Enrolment(tuple(map(create_worker, range(6, 20)))))
    position = get_position(state)
    assert is_attested([0, 1, 2, 3]) and not is_attested([0, 0, 1, 2, *range(6, 20)])
    state.apply(create_eviction(0))
    assert is_attested([1, 2, 3]) and not is_attested([0, 1, 2])
    earlier = copy.deepcopy(state)
    for record in (Restore(0.0), Epoch(10**8, "coordinator-0")):
        state.apply(record)
    assert not is_attested(range(20))
    assert not has_receipts(earlier, OutsideEvidence(get_position(state)))
