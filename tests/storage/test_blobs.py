"""The blob store, on real disks and connections."""

import asyncio
import functools
import os
import random
import tracemalloc
from types import SimpleNamespace

import pytest

from stagewise.config import ClusterConfig, RunConfig
from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import LeaseBlobs, ReadBlobChunk, StoreBlobs
from stagewise.storage import blob_download, blob_progress, blobs
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.blobs import BlobStore, create_blob_id
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.files import read_blob
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.authority import (
    Authority,
)
from stagewise.transport.peers import Peers
from stagewise.transport.system import create_host
from tests.storage.records import create_first_records, create_state, generate_history

CHUNK_BYTES = 1024


def create_blob(size: int, expiry: int = 0) -> tuple[str, bytes]:
    data = random.Random(size).randbytes(size)
    return create_blob_id(expiry, data), data


async def start_node(directory, credentials):
    host = create_host(directory, credentials)
    node = SimpleNamespace(directory=directory, host=host, requests=[], gate=asyncio.Event())
    node.gate.set()

    async def handle_request(message):
        node.requests.append(type(message))
        if isinstance(message, ReadBlobChunk):
            await node.gate.wait()
        return await node.store.handle_request(message)

    node.listener = await host.network.listen(
        "127.0.0.1:0", lambda connection: setattr(connection, "handler", handle_request)
    )
    return node


@pytest.fixture
def run_with_nodes(tmp_path, monkeypatch):
    """Run a coroutine function with three verifiers as its arguments."""
    monkeypatch.setattr(blobs, "CHUNK_BYTES", CHUNK_BYTES)
    monkeypatch.setattr(blobs, "MAX_INLINE_BYTES", 2 * CHUNK_BYTES)

    async def run_test(test):
        names, root = [f"verifier-{index}" for index in range(3)], Authority.create()
        nodes = [await start_node(tmp_path / name, root.issue_credentials(name)) for name in names]
        addresses = tuple(node.listener.address for node in nodes)
        config = RunConfig(cluster=ClusterConfig(verifiers=addresses))
        for name, node in zip(names, nodes, strict=True):
            node.peers = Peers(node.host, config.cluster)
            node.create_store = functools.partial(BlobStore, node.host, node.peers, name, config)
            node.store = node.create_store()
        try:
            await asyncio.wait_for(test(*nodes), 60)
        finally:
            for node in nodes:
                node.peers.close()
                node.listener.close()

    return lambda test: asyncio.run(run_test(test))


def damage_blob(node, blob_id):
    path = node.directory / get_blob_path(blob_id)
    path.write_bytes(b"!" + path.read_bytes()[1:])


@pytest.mark.parametrize("size", [0, 1, CHUNK_BYTES, 3 * CHUNK_BYTES, 20 * CHUNK_BYTES + 1])
def test_blob_is_on_both_disks_and_any_verifier_can_fetch_it(run_with_nodes, size):
    blob_id, data = create_blob(size)

    async def run_test(owner, backup, other):
        await owner.store.replicate_blobs({blob_id: data}, [blob_id], "verifier-1")
        assert read_blob(owner.directory, blob_id) == read_blob(backup.directory, blob_id) == data
        owner.gate.clear()  # A silent verifier does not delay the download.
        assert await other.store.fetch_blob(blob_id) == data == read_blob(other.directory, blob_id)

    run_with_nodes(run_test)


def test_small_blob_takes_one_request_while_a_large_one_is_blocked(run_with_nodes):
    first, second, large = create_blob(10), create_blob(20), create_blob(9000)

    async def run_test(owner, backup, other):
        await owner.store.replicate_blobs(dict([first]), [], "verifier-1")
        owner.gate.clear()
        transfer = asyncio.create_task(owner.store.replicate_blobs(dict([large]), [], "verifier-1"))
        await owner.store.replicate_blobs(dict([second]), [first[0]], "verifier-1")
        assert not transfer.done()
        owner.gate.set()
        await transfer
        assert backup.requests == [StoreBlobs] * 3

    run_with_nodes(run_test)


@pytest.mark.parametrize("detection", ["restart", "scrub"])
def test_damage_on_either_side_is_repaired(run_with_nodes, detection):
    contents = dict([create_blob(10), create_blob(5000)])

    async def run_test(owner, backup, other):
        await owner.store.replicate_blobs(contents, [], "verifier-1")
        for node, blob_id in zip((owner, backup), contents, strict=True):
            damage_blob(node, blob_id)
            if detection == "restart":
                node.store = node.create_store()
            else:
                await node.store.scrub_blobs()
        await owner.store.replicate_blobs({}, list(contents), "verifier-1")
        for node in (owner, backup):
            assert {key: read_blob(node.directory, key) for key in contents} == contents

    run_with_nodes(run_test)


def test_damaged_copies_are_never_returned(run_with_nodes):
    blob_id, data = create_blob(5000)

    async def run_test(owner, backup, other):
        await owner.store.replicate_blobs({blob_id: data}, [], "verifier-1")
        damage_blob(owner, blob_id)
        assert await other.store.fetch_blob(blob_id, "verifier-0") == data
        for node in (backup, other):
            damage_blob(node, blob_id)
        with pytest.raises(BlobUnavailableError, match=blob_id):
            await owner.store.fetch_blob(blob_id)
        with pytest.raises(BlobUnavailableError):
            await owner.store.replicate_blobs({}, [blob_id], "verifier-1")

    run_with_nodes(run_test)


def test_backup_that_cannot_write_fails_the_replication(run_with_nodes):
    async def run_test(owner, backup, other):
        backup.directory.mkdir(exist_ok=True)
        (backup.directory / "blobs").touch()
        with pytest.raises(RequestError) as error:
            await owner.store.replicate_blobs(dict([create_blob(10)]), [], "verifier-1")
        assert error.value.code == "disk_error"

    run_with_nodes(run_test)


def test_invalid_requests_are_refused(run_with_nodes):
    blob_id, data = create_blob(10)

    async def run_test(owner, backup, other):
        for request in (
            ReadBlobChunk("../ledger.sqlite", 0),
            StoreBlobs("verifier-0", {"../file": data}, ()),
            StoreBlobs("verifier-0", {blob_id: b"other"}, ()),
        ):
            with pytest.raises(RequestError) as error:
                await backup.store.handle_request(request)
            assert error.value.code == "invalid_blob"

    run_with_nodes(run_test)


def test_collection_keeps_live_blobs_and_those_that_can_still_commit(run_with_nodes):
    state = create_state(generate_history(create_first_records(), 3))
    live = dict.fromkeys(state.get_live_blobs(), b"")
    expired, pending = create_blob(1, expiry=2), create_blob(2, expiry=3)

    async def run_test(owner, backup, other):
        await owner.store.replicate_blobs(live | dict([expired, pending]), [], None)
        await owner.store.collect_garbage(state)
        assert {path.name for path in owner.directory.glob("blobs/*")} == {*live, pending[0]}

    run_with_nodes(run_test)


def test_large_blob_is_written_and_copied_in_bounded_memory(run_with_nodes, monkeypatch):
    monkeypatch.setattr(blobs, "CHUNK_BYTES", 2**16)
    parts = [random.Random(0).randbytes(2**20)] * 32
    blob_id = create_blob_id(0, b"".join(parts))

    async def run_test(owner, backup, other):
        tracemalloc.start()
        try:
            assert await owner.store.write_in_background(0, iter(parts)) == blob_id
            await owner.store.replicate_in_background(blob_id, "verifier-1")
            assert tracemalloc.get_traced_memory()[1] < 8 * 2**20
        finally:
            tracemalloc.stop()
        assert len(read_blob(backup.directory, blob_id)) == 32 * 2**20

    run_with_nodes(run_test)


def delay_reads(node, wait_before_read):
    read_file = node.host.disk.read_file

    async def read_after_delay(name, offset, size):
        await wait_before_read(offset)
        return await read_file(name, offset, size)

    node.host.disk.read_file = read_after_delay


def test_source_that_hangs_during_a_download_is_replaced(run_with_nodes, monkeypatch):
    monkeypatch.setattr(blob_download, "CHUNK_TIMEOUT_SECONDS", 2.0)
    blob_id, data = create_blob(20 * CHUNK_BYTES)

    async def run_test(owner, backup, other):
        await owner.store.replicate_blobs({blob_id: data}, [], "verifier-1")
        delay_reads(owner, lambda offset: asyncio.sleep(3600 if offset == CHUNK_BYTES else 0))
        assert await other.store.fetch_blob(blob_id, "verifier-0") == data

    run_with_nodes(run_test)


def test_hung_backup_times_out_and_a_slow_one_does_not(run_with_nodes, monkeypatch):
    monkeypatch.setattr(blob_progress, "PROGRESS_TIMEOUT_SECONDS", 2.0)
    blob_id, data = create_blob(20 * CHUNK_BYTES)

    async def run_test(owner, backup, other):
        await owner.store.replicate_blobs({blob_id: data}, [], "verifier-1")
        backup.store = backup.create_store()
        delay_reads(backup, lambda offset: asyncio.sleep(0.15))
        await owner.store.replicate_blobs({}, [blob_id], "verifier-1")
        backup.host.disk.write_files = lambda files: asyncio.sleep(3600)
        with pytest.raises(TimeoutError, match="verifier-1 made no progress"):
            await owner.store.replicate_blobs(dict([create_blob(10)]), [], "verifier-1")

    run_with_nodes(run_test)


def test_scrub_finds_damage_that_the_page_cache_hides(run_with_nodes, monkeypatch):
    blob_id, data = create_blob(5000)

    async def run_test(owner, backup, other):
        await owner.store.replicate_blobs({blob_id: data}, [], None)
        monkeypatch.setattr(os, "posix_fadvise", lambda *_: damage_blob(owner, blob_id))
        await owner.store.scrub_blobs()
        assert not (owner.directory / get_blob_path(blob_id)).exists()

    run_with_nodes(run_test)


def test_lease_outlasts_a_restart_and_its_end_does_too(run_with_nodes):
    (blob_id, data), state = create_blob(10), LedgerState(attempt_count=5)

    async def run_test(node, *_):
        for seconds, is_kept in ((600.0, True), (0.0, False)):
            await node.store.handle_request(LeaseBlobs((blob_id,), seconds, "export"))
            await node.store.collect_garbage(state)
            await node.store.replicate_blobs({blob_id: data}, [], None)
            node.store = node.create_store()
            await node.store.collect_garbage(state)
            assert (node.directory / get_blob_path(blob_id)).exists() == is_kept

    run_with_nodes(run_test)


def test_backup_downloads_no_garbage_for_an_owner_with_an_outdated_ledger(run_with_nodes):
    blob_id, data = create_blob(10)

    async def run_test(owner, backup, _):
        await owner.store.replicate_blobs({blob_id: data}, [], None)
        await backup.store.collect_garbage(LedgerState(length=9, attempt_count=5))
        with pytest.raises(BlobUnavailableError):
            await owner.store.replicate_blobs({}, [blob_id], "verifier-1")
        assert ReadBlobChunk not in owner.requests

    run_with_nodes(run_test)


def test_download_that_waits_for_a_silent_verifier_finds_a_new_copy(run_with_nodes):
    blob_id, data = create_blob(10)

    async def run_test(owner, backup, silent):
        silent.gate.clear()
        download = asyncio.create_task(backup.store.fetch_blob(blob_id))
        await asyncio.sleep(0.5)
        await owner.store.replicate_blobs({blob_id: data}, [], None)
        assert await download == data

    run_with_nodes(run_test)


def test_blob_that_is_written_during_a_collection_stays_intact(run_with_nodes, monkeypatch):
    async def run_test(node, *_):
        blob_id, data = create_blob(100, expiry=9)
        list_files = node.host.disk.list_files

        async def list_files_before_write(directory):
            names = await list_files(directory)
            await node.store.replicate_blobs({blob_id: data}, [], None)
            return names

        monkeypatch.setattr(node.host.disk, "list_files", list_files_before_write)
        await node.store.collect_garbage(LedgerState())
        assert node.store.has_intact_blobs([blob_id])

    run_with_nodes(run_test)
