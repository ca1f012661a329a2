"""After the loss of two disks, other nodes show that records are missing. Times are virtual."""

import asyncio
import random

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from stagewise.protocol.records import Epoch, Pause, Restore
from stagewise.protocol.storage import GetMirrorStatus
from stagewise.storage.chain import Chain
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.receipts import (
    TAG_BYTES,
    create_receipt,
    get_position,
    is_position_required,
    lacks_position,
    open_receipt,
)
from stagewise.storage.unused_epoch import draw_unused_epoch
from tests.storage.records import GENESIS, encode_records
from tests.storage.test_replication import get_stall_cause, use_virtual_time
from tests.storage.test_shared_machines import list_nodes, restore_old_disks, start_on_machines
from tests.storage.virtual_cluster import MemoryLog

SECRET = bytes(32)


def create_state(*records):
    state = LedgerState()
    for record in (GENESIS, *records):
        state.apply(record)
    return state


async def lose_both_holders():
    """Return a stopped cluster with an old and an empty disk, its last position, and that disk."""
    cluster = await start_on_machines("abc", "a")
    ledger = cluster.nodes["coordinator-0"]
    await restore_old_disks(cluster, "a", "b")
    disk = cluster.copy_disk("verifier-2")
    cluster.erase("verifier-2")
    return cluster, get_position(ledger.state), disk


def test_receipt_cannot_be_forged():
    state = create_state(Epoch(1, "coordinator-0"))
    receipt = create_receipt(SECRET, state, bytes(32))
    assert open_receipt(SECRET, receipt) == get_position(state)
    assert open_receipt(b"another run", receipt) is None
    for index, value in enumerate(receipt):
        assert open_receipt(SECRET, receipt[:index]) is None
        changed = receipt[:index] + bytes([value ^ 1]) + receipt[index + 1 :]
        assert open_receipt(SECRET, changed) is None


def test_restore_discards_the_receipts_of_earlier_histories_only():
    backup = Epoch(1, "coordinator-0")
    states = [
        create_state(backup, *[Pause(True)] * 9),
        create_state(backup, Restore(0.0), Epoch(10**8, "coordinator-0")),
        create_state(backup, Restore(0.0), Epoch(10**9, "coordinator-0")),
    ]
    trial = create_state(backup, Restore(0.0, "trial"), Epoch(10**10, "coordinator-0"))
    for index, position in enumerate(map(get_position, states)):
        required = [state for state in states if is_position_required(position, state)]
        assert required == states[: index + 1]
        assert is_position_required(position, create_state())
        assert not is_position_required(position, create_state(backup, Restore(0.0)))
        assert not is_position_required(position, trial)
        assert not is_position_required(get_position(trial), states[index])


@use_virtual_time
async def test_receipt_blocks_the_election_until_the_latest_disk_returns():
    cluster, position, disk = await lose_both_holders()
    cluster.start()
    await cluster.assert_stalled(2)
    cluster.nodes["verifier-1"].add_receipt(position)
    await cluster.assert_stalled()
    assert f"proof that the ledger had {position.length} records" in get_stall_cause(cluster)
    cluster.crash_node("verifier-2")
    cluster.logs["verifier-2"] = disk
    cluster.start()
    await cluster.check_convergence()


@use_virtual_time
async def test_lagging_standby_leaves_the_lead_to_the_only_complete_log():
    cluster = await start_on_machines("abc", "eb")
    await restore_old_disks(cluster, "a", "b")
    cluster.erase("verifier-2")
    cluster.cut_links = {("coordinator-0", name) for name in cluster.verifiers}
    cluster.start(*list_nodes(cluster, "abce"))
    await cluster.assert_stalled()
    assert "confirmed on coordinator-0" in get_stall_cause(cluster, "coordinator-1")
    cluster.cut_links.clear()
    await cluster.check_convergence()


@use_virtual_time
async def test_old_and_empty_disk_are_noticed_without_a_worker():
    cluster, _, _ = await lose_both_holders()
    cluster.needs_receipts = True
    cluster.start()
    await cluster.assert_stalled()


@use_virtual_time
async def test_unverified_receipt_counts_only_if_the_log_has_its_position():
    cluster, later_position, _ = await lose_both_holders()
    cluster.needs_receipts = True
    cluster.start()
    await cluster.assert_stalled()
    mirror = cluster.nodes["verifier-1"]
    position = get_position(mirror.state)
    forgeries = replace(position, head_hash="other"), replace(position, length=-1), 17, "text"
    for content in (later_position, *forgeries, position):
        await mirror.add_unverified_receipt(bytes(TAG_BYTES) + msgpack.encode(content), "worker")
        status = await mirror.handle_request(GetMirrorStatus())
        assert ("worker" in dict(status.worker_positions)) == (content == position)
        assert later_position not in status.receipts


@pytest.mark.parametrize("append_count", [0, 20])
@use_virtual_time
async def test_receipt_that_arrives_after_the_election_stops_the_run(append_count):
    cluster, position, _ = await lose_both_holders()
    cluster.reported_worker_ids.clear()
    cluster.hashes.clear()
    cluster.leader = None
    cluster.start()
    await cluster.wait_until(lambda: cluster.leader)
    await cluster.wait_for_appends(append_count)
    mirror = cluster.nodes["verifier-1"]
    mirror.add_receipt(position)
    mirror.add_receipt(get_position(cluster.nodes["coordinator-0"].state))
    await cluster.wait_until(lambda: "a worker has proof" in str(get_stall_cause(cluster)))
    await cluster.assert_stalled()


@use_virtual_time
async def test_receipts_of_the_true_history_do_not_end_an_epoch():
    cluster = await start_on_machines("abc", "a")
    state, positions = cluster.nodes["coordinator-0"].state, []
    for _ in range(30):
        positions.append(get_position(state))
        cluster.nodes["verifier-0"].add_receipt(positions[-1])
        cluster.nodes["verifier-1"].add_receipt(cluster.random.choice(positions))
        await cluster.wait_for_appends(1)
    assert state.epoch == 1


@use_virtual_time
async def test_standby_with_later_records_is_asked_even_if_no_mirror_is_empty():
    cluster = await start_on_machines("abc", "eb")
    await restore_old_disks(cluster, "ac", "b")
    cluster.cut_links = {("coordinator-0", name) for name in cluster.verifiers}
    cluster.start()
    await cluster.assert_stalled()
    cluster.cut_links.clear()
    await cluster.check_convergence()


@use_virtual_time
async def test_latest_disks_repair_a_run_after_an_outdated_leader_issued_a_receipt():
    cluster, _, latest_disk = await lose_both_holders()
    disks = {name: cluster.copy_disk(name) for name in cluster.logs} | {"verifier-2": latest_disk}

    def restart_cluster():
        cluster.reported_worker_ids.clear()
        cluster.hashes.clear()
        cluster.leader = None
        cluster.start()

    restart_cluster()
    await cluster.wait_until(lambda: cluster.leader)
    position = get_position(cluster.nodes["coordinator-0"].state)
    for name in list(cluster.nodes):
        cluster.crash_node(name)
    cluster.logs.update(disks)
    restart_cluster()
    await cluster.wait_until(lambda: "verifier-1" in cluster.nodes)
    cluster.nodes["verifier-1"].add_receipt(position)
    await cluster.check_convergence()


@use_virtual_time
async def test_coordinator_remembers_a_receipt_when_the_verifiers_restart():
    cluster, position, _ = await lose_both_holders()
    cluster.start()
    await cluster.assert_stalled(2)
    cluster.nodes["verifier-1"].add_receipt(position)
    await cluster.assert_stalled(2)
    cluster.crash_node(*cluster.verifiers)
    cluster.start()
    await cluster.assert_stalled()


@use_virtual_time
async def test_receipt_of_another_branch_with_the_same_epoch_is_not_hidden_or_replaced():
    cluster = await start_on_machines("abc", "a")
    mirror = cluster.nodes["verifier-1"]
    position = get_position(mirror.state)
    foreign_position = replace(position, length=position.length - 1, head_hash="other")
    mirror.add_receipt(foreign_position, "first invitation")
    mirror.add_receipt(position, "second invitation")
    await cluster.wait_until(lambda: "a worker has proof" in str(get_stall_cause(cluster)))
    await mirror.wait_for_position(position)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(mirror.wait_for_position(foreign_position), 30)


def test_later_restore_of_a_restored_runs_backup_has_a_higher_epoch():
    first_time, generator = 1_800_000_000, random.Random(0)
    backup_epoch = draw_unused_epoch(2, first_time, generator)
    epochs = [
        draw_unused_epoch(backup_epoch + 1, first_time + 60 * minute, generator)
        for minute in range(1, 10)
    ]
    assert epochs == sorted(set(epochs)) and epochs[0] > backup_epoch


@use_virtual_time
async def test_only_a_shorter_log_lacks_the_position_of_a_ledger():
    records, chains = [GENESIS, Epoch(1, "coordinator-0"), Restore(0.0), Epoch(10**8, "")], []
    for length in (0, 2, 4):
        log = MemoryLog(random.Random(0))
        log.entries += encode_records(records[:length])
        chains.append(chain := Chain(log, lambda record: None))
        await chain.load()
        chain.confirm(length)
    position = get_position(chains[-1].state)
    assert [await lacks_position(chain, position) for chain in chains] == [True, True, False]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="only the clock orders two restores of one backup"
)
def test_late_receipt_does_not_block_a_second_restore_with_an_earlier_clock():
    epochs = (draw_unused_epoch(2, time, random.Random(0)) for time in (1.8e9, 1.7e9))
    first, second = (create_state(Epoch(1, ""), Restore(0.0), Epoch(item, "")) for item in epochs)
    assert not is_position_required(get_position(first), second)
