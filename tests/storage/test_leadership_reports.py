"""What a coordinator claims about its leadership and about conflicts. All times are virtual."""

import asyncio

from stagewise.protocol.records import Epoch, Pause
from stagewise.protocol.storage import GetCoordinatorStatus
from stagewise.storage.chain import CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import encode_checked
from tests.storage.records import GENESIS, encode_records
from tests.storage.test_replication import get_stall_cause, start_cluster, use_virtual_time

LOST_HISTORY = list(encode_records([GENESIS, Epoch(1, "coordinator-0"), *[Pause(True)] * 200]))


def store_lost_history(log):
    log.entries = list(LOST_HISTORY)
    log.metadata[CONFIRMED_LENGTH_KEY] = encode_checked(len(LOST_HISTORY))


@use_virtual_time
async def test_lease_ends_before_a_successor_is_elected():
    cluster = await start_cluster(3, 2)
    old_name, old_leader = cluster.leader, cluster.nodes[cluster.leader]
    assert old_leader.has_lease()
    cluster.isolate_node(old_name)
    await cluster.wait_until(lambda: not old_leader.has_lease())
    assert {cluster.nodes[name]._promise.epoch for name in cluster.verifiers} == {1}
    await cluster.wait_until(lambda: cluster.leader != old_name)


@use_virtual_time
async def test_leader_names_a_standby_with_another_history():
    cluster = await start_cluster(3, 2)
    cluster.erase("coordinator-1")
    store_lost_history(cluster.logs["coordinator-1"])
    cluster.start()
    leader = cluster.nodes["coordinator-0"]
    await cluster.wait_until(lambda: "conflict with coordinator-1" in str(leader.list_conflicts()))
    assert cluster.nodes["coordinator-1"].has_conflict() and not leader.has_conflict()
    cluster.erase("coordinator-1")
    cluster.start()
    await cluster.wait_until(lambda: not leader.list_conflicts())


@use_virtual_time
async def test_conflict_names_the_mirror_whose_history_the_coordinator_has():
    cluster = await start_cluster(3)
    cluster.crash_node()
    cluster.erase("coordinator-0", "verifier-1", "verifier-2")
    for name in ("coordinator-0", "verifier-2"):
        store_lost_history(cluster.logs[name])
    cluster.unchecked_names.add("verifier-2")
    cluster.start()
    await cluster.assert_stalled()
    assert "on coordinator-0, verifier-2, and another on verifier-0" in get_stall_cause(cluster)


@use_virtual_time
async def test_sole_coordinator_loses_its_lease_because_another_can_be_added():
    cluster = await start_cluster(2)
    cluster.isolate_node("coordinator-0")
    await cluster.wait_until(lambda: not cluster.nodes["coordinator-0"].has_lease())


@use_virtual_time
async def test_leader_names_a_standby_whose_disk_hangs():
    cluster = await start_cluster(3, 2)
    cluster.logs["coordinator-1"].append = lambda *_: asyncio.Event().wait()
    leader = cluster.nodes["coordinator-0"]
    await cluster.wait_until(lambda: "coordinator-1 cannot take" in str(leader.list_conflicts()))


@use_virtual_time
async def test_lease_that_expires_during_an_append_returns_only_with_its_confirmation():
    cluster = await start_cluster(2, has_etcd=True)
    leader, etcd_link = cluster.nodes["coordinator-0"], ("coordinator-0", "etcd")
    cluster.cut_links = {etcd_link}
    await asyncio.sleep(10)
    assert leader.has_lease() and leader.list_pending_records()
    cluster.isolate_node("coordinator-0")
    await cluster.wait_until(lambda: not cluster.nodes["verifier-0"].has_live_leader)
    cluster.cut_links = {etcd_link}
    await asyncio.sleep(10)
    assert cluster.nodes["verifier-0"].has_live_leader
    assert (await leader.handle_request(GetCoordinatorStatus())).lacks_lease
    cluster.cut_links = set()
    await cluster.wait_until(leader.has_lease)
