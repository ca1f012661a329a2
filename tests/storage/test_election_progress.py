"""Elections end although mirrors are distant or silent. Virtual time."""

import asyncio
import contextlib

import pytest

from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import GetMirrorStatus, RequestPromise
from stagewise.storage.receipts import get_position
from tests.storage.test_replication import use_virtual_time
from tests.storage.test_shared_machines import (
    assign_machines,
    list_nodes,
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


@pytest.mark.parametrize(("hosts", "silent_hosts"), [("abc", "c"), ("abcde", "ce")])
@pytest.mark.parametrize("seed", range(3))
@use_virtual_time
async def test_concurrent_candidates_elect_a_leader_despite_a_silent_machine(
    hosts, silent_hosts, seed
):
    cluster = await start_on_machines(hosts, hosts, etcd_hosts="g", seed=seed)
    cluster.crash_node()
    for name in list_nodes(cluster, silent_hosts):
        cluster.isolate_node(name)
    cluster.start(*list_nodes(cluster, set(hosts) - set(silent_hosts)))
    await cluster.check_convergence()


@use_virtual_time
async def test_candidate_that_keeps_failing_does_not_exclude_another():
    async def request_promises():
        while True:
            for name in cluster.verifiers[:2]:
                mirror = cluster.nodes[name]
                epoch = (await mirror.handle_request(GetMirrorStatus())).promised_epoch + 1
                with contextlib.suppress(RequestError):
                    await mirror.handle_request(RequestPromise(epoch, "coordinator-0"))
            await asyncio.sleep(0.2)

    cluster = await start_on_machines("abc", "ef", etcd_hosts="g")
    cluster.crash_node("coordinator-0", *cluster.verifiers[1:])
    cluster.start("verifier-1")
    await cluster.wait_until(lambda: "verifier-1" in cluster.nodes)
    candidate = asyncio.create_task(request_promises())
    await cluster.check_convergence()
    assert cluster.leader == "coordinator-1"
    candidate.cancel()
