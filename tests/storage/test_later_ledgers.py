"""A node outside the answering quorum shows a coordinator that its log is old. Virtual time."""

import asyncio
from types import SimpleNamespace

from stagewise.storage.announcements import announce_ledger
from stagewise.transport.peers import Peers
from tests.storage.test_replaced_machines import locate_nodes, start_located_cluster
from tests.storage.test_replication import get_stall_cause, use_virtual_time
from tests.storage.test_shared_machines import list_nodes, restore_old_disks, start_on_machines


@use_virtual_time
async def test_moved_verifier_blocks_the_old_disks_of_its_first_machine():
    async def call_coordinator(name, request, *_):
        await cluster.wait_until(lambda: name in cluster.nodes)
        return await cluster.nodes[name].handle_request(request)

    cluster = await start_located_cluster("a", "a")
    cluster.crash_node()
    old_disks = {name: cluster.copy_disk(name) for name in cluster.names}
    locate_nodes(cluster, "d", "a")
    cluster.start()
    await cluster.check_convergence()
    moved_mirror = cluster.nodes["verifier-0"]
    peers = Peers(SimpleNamespace(network=None), cluster.config.cluster)
    peers.call = call_coordinator
    cluster.crash_node()
    await cluster.wait_until(lambda: not moved_mirror.has_live_leader)
    announcing = asyncio.create_task(announce_ledger(moved_mirror, peers, "verifier-0"))
    cluster.logs |= old_disks
    locate_nodes(cluster, "a", "a")
    cluster.start()
    await cluster.assert_stalled()
    assert "a verifier has a later ledger" in get_stall_cause(cluster)
    announcing.cancel()


@use_virtual_time
async def test_standby_with_later_records_is_asked_while_a_verifier_is_down():
    cluster = await start_on_machines("abcde", "fb")
    await restore_old_disks(cluster, "ac", "bd")
    cluster.cut_links = {("coordinator-0", name) for name in cluster.verifiers}
    cluster.start(*list_nodes(cluster, "abcdf"))
    await cluster.assert_stalled()
    assert "confirmed on coordinator-0" in get_stall_cause(cluster, "coordinator-1")
    cluster.cut_links.clear()
    await cluster.check_convergence()
