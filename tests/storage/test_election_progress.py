"""Elections end although mirrors are distant or silent. Virtual time."""

import pytest

from stagewise.storage.receipts import get_position
from tests.storage.test_replication import use_virtual_time
from tests.storage.test_shared_machines import (
    assign_machines,
    restore_old_disks,
    start_on_machines,
)


@pytest.mark.parametrize("latency_seconds", [0.15, 1.5])
@use_virtual_time
async def test_distant_mirror_counts_for_a_moved_coordinator(latency_seconds):
    cluster = await start_on_machines("abc", "e")
    cluster.latency_seconds["verifier-2"] = latency_seconds
    cluster.erase("coordinator-0")
    assign_machines(cluster, "abc", "f")
    cluster.start()
    await cluster.check_convergence()


@use_virtual_time
async def test_distant_mirror_counts_for_the_removal_of_etcd():
    cluster = await start_on_machines("abc", "ef", etcd_hosts="g")
    cluster.latency_seconds["verifier-2"] = 0.15
    cluster.crash_node(*cluster.coordinators)
    cluster.etcd = None
    assign_machines(cluster, "abc", "ef")
    cluster.start()
    await cluster.check_convergence()


@use_virtual_time
async def test_distant_mirror_supplies_the_records_of_a_receipt():
    cluster = await start_on_machines("abcde", "a")
    leader = cluster.nodes["coordinator-0"]
    await restore_old_disks(cluster, "ab", "cd")
    cluster.latency_seconds["verifier-4"] = 0.15
    cluster.start(*cluster.verifiers)
    await cluster.wait_until(lambda: "verifier-0" in cluster.nodes)
    cluster.nodes["verifier-0"].add_receipt(get_position(leader.state))
    cluster.start()
    await cluster.check_convergence()
