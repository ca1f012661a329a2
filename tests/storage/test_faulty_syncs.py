"""Mirrors whose syncs are slow, hang or fail."""

import asyncio
import random
import shutil
from contextlib import closing
from types import SimpleNamespace

import pytest

from stagewise.config import RunConfig
from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import AppendEntries, GetMirrorStatus
from stagewise.storage.files import flush_ledger
from stagewise.storage.mirror import LedgerMirror
from stagewise.storage.sqlite_log import LedgerFile, SqliteLog
from tests.storage.records import create_first_records, encode_records
from tests.storage.test_replication import use_virtual_time
from tests.storage.virtual_cluster import MemoryLog, VirtualCluster


def delay_syncs(log, seconds):
    async def sync_slowly():
        await asyncio.sleep(seconds)
        await MemoryLog._sync(log)

    log._sync = sync_slowly


async def start_cluster(verifier_count, coordinator_count=2, seed=0):
    cluster = VirtualCluster(verifier_count, coordinator_count, seed=seed)
    cluster.start()
    await cluster.check_convergence()
    return cluster


@pytest.mark.parametrize("verifier_count", [2, 3])
@pytest.mark.parametrize("sync_seconds", [6, 15])
@use_virtual_time
async def test_slow_syncs_do_not_depose_the_leader(verifier_count, sync_seconds):
    cluster = await start_cluster(verifier_count)
    leader = cluster.nodes[cluster.leader]
    epoch = leader.state.epoch
    for name in cluster.verifiers[1:]:
        delay_syncs(cluster.logs[name], sync_seconds)
    await cluster.wait_until(lambda: "verifier-1: a disk operation" in str(leader.stall_cause))
    await cluster.wait_for_appends(5, timeout=7 * sync_seconds)
    assert {node.state.epoch for node in cluster.nodes.values()} == {epoch}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("coordinator_count", [1, 2, 3])
@pytest.mark.parametrize("verifier_count", [2, 3])
@use_virtual_time
async def test_slow_syncs_do_not_prevent_an_election(verifier_count, coordinator_count, seed):
    cluster = await start_cluster(verifier_count, coordinator_count, seed)
    cluster.crash_node(*cluster.coordinators)
    for name in cluster.verifiers[1:]:
        delay_syncs(cluster.logs[name], 12)
    cluster.start()
    await cluster.wait_for_appends(3, timeout=180)


@use_virtual_time
async def test_leader_that_needs_a_hung_disk_steps_down_for_a_standby():
    cluster = await start_cluster(3)
    delay_syncs(cluster.logs["verifier-1"], 10_000)
    cluster.cut_links |= {(cluster.leader, "verifier-2"), ("verifier-2", cluster.leader)}
    await cluster.assert_stalled(4)
    await cluster.wait_for_appends(3, timeout=60)


@pytest.mark.parametrize("verifier_count", [2, 4])
@use_virtual_time
async def test_even_number_of_mirrors_gets_no_entry_that_the_leader_lacks(verifier_count):
    async def append_never(*arguments):
        await asyncio.Event().wait()

    cluster = await start_cluster(verifier_count, coordinator_count=1)
    cluster.logs["coordinator-0"].append = append_never
    await asyncio.sleep(5)
    assert len({len(log.entries) for log in cluster.logs.values()}) == 1


@use_virtual_time
async def test_entry_whose_sync_failed_is_not_acknowledged_without_a_sync():
    async def fail_sync():
        raise OSError("disk I/O error")

    log = MemoryLog(generator := random.Random(0))
    entries = tuple(encode_records(create_first_records()))
    mirror = LedgerMirror(SimpleNamespace(random=generator), RunConfig(), log)
    await mirror.open()
    incarnation = (await mirror.handle_request(GetMirrorStatus())).incarnation

    def append_entries(count):
        request = AppendEntries(1, "coordinator-0", 0, "", entries[:count], 1, count, incarnation)
        return mirror.handle_request(request)

    assert (await append_entries(2)).is_current
    log._sync = fail_sync
    for _ in range(3):
        with pytest.raises(RequestError, match="disk I/O error"):
            await append_entries(3)
    del log._sync
    assert (await append_entries(3)).matched_length == 3


def test_first_durable_write_rewrites_the_frames_of_an_earlier_connection(tmp_path):
    with closing(LedgerFile(tmp_path / "node")) as file:
        file.append(0, [b"entry of a failed sync"])
        shutil.copytree(tmp_path / "node", tmp_path / "killed")
    with closing(LedgerFile(tmp_path / "killed")) as file:
        file.write_metadata("key", b"value", True)
        assert b"entry of a failed sync" in file.path.read_bytes()


@pytest.mark.parametrize("is_local_run", [False, True])
def test_second_copy_replaces_the_write_ahead_log_of_the_first(tmp_path, is_local_run):
    async def run_node():
        log = SqliteLog(tmp_path / "node")
        for index in range(50):
            await log.append(index, [bytes(1000)])
            if index == 4:
                shutil.copytree(tmp_path / "node", tmp_path / "copy")
        await log.close()

    asyncio.run(run_node())
    if is_local_run:
        flush_ledger(tmp_path / "node")
    shutil.copytree(tmp_path / "node", tmp_path / "copy", dirs_exist_ok=True)
    with closing(LedgerFile(tmp_path / "copy", is_read_only=True)) as file:
        assert file.get_length() == 50
