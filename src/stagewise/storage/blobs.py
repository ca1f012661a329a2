"""A verifier's store of immutable, hash-named files: snapshots, updates, detectors and routes.

A file is trusted only after its hash was checked in this process, so an empty, old or damaged disk
is a cache miss. Small new blobs travel inside the one request to the backup. The backup pulls
anything else that it lacks, in chunks and on a separate connection.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Awaitable, Iterable, Mapping, Sequence
from itertools import count

from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.parts import Buffer
from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import BlobChunk, LeaseBlobs, ReadBlobChunk, StoreBlobs
from stagewise.storage.blob_buffer import BlobBuffer
from stagewise.storage.blob_id import (
    BLOB_DIRECTORY,
    get_blob_expiry,
    get_blob_path,
    is_blob_id,
    is_blob_intact,
)
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.quorum import Quorum
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers

BLOB_MISSING_CODE = "blob_missing"
CHUNK_BYTES = 4 << 20
CHUNK_WINDOW = 4
"""Chunk requests in flight: 16 MiB fills 1 Gbit/s at a round trip of 130 ms."""
MAX_INLINE_BYTES = 8 << 20
MAX_CONCURRENT_REPAIRS = 4
MIN_PARALLEL_HASH_BYTES = 64 << 20

logger = logging.getLogger(__name__)


def create_blob_id(expiry: int, data: Buffer) -> BlobId:
    """Return the ID of `data`, which the record that ends attempt `expiry` may still introduce."""
    thread_count = blake3.AUTO if len(data) >= MIN_PARALLEL_HASH_BYTES else 1
    return f"{expiry}-{blake3(data, max_threads=thread_count).hexdigest()}"


class BlobStore:
    """Pass every message in `BLOB_REQUESTS` to `handle_request`."""

    def __init__(self, host: Host, peers: Peers, name: str, config: RunConfig) -> None:
        self._host = host
        self._peers = peers
        self._name = name
        self._peer_names = [other for other in Quorum(config.cluster).names if other != name]
        self._failover_seconds = config.cluster.failover_seconds
        self._intact: set[BlobId] = set()
        self._outgoing: dict[BlobId, Buffer] = {}
        """New blobs that a backup may pull before they are on this disk."""
        self._lease_deadlines: dict[BlobId, float] = {}
        self._loads: dict[BlobId, asyncio.Task[Buffer]] = {}

    async def handle_request(self, message: Message) -> Message:
        """Return the reply to `message`, or raise `RequestError`."""
        try:
            match message:
                case StoreBlobs():
                    await self._store_for_owner(message)
                    return Done()
                case ReadBlobChunk():
                    return await self._read_chunk(message)
                case LeaseBlobs():
                    deadline = asyncio.get_running_loop().time() + message.seconds
                    self._lease_deadlines |= dict.fromkeys(message.blob_ids, deadline)
                    return Done()
        except BlobUnavailableError as error:
            raise RequestError(BLOB_MISSING_CODE, str(error)) from None
        except OSError as error:
            raise RequestError("disk_error", f"{self._name}: {error}") from None
        raise RequestError("unexpected_message", f"no handler for {type(message).__name__}")

    async def fetch_blob(self, blob_id: BlobId, source: str | None = None) -> Buffer:
        """Return a checked blob, from this disk or else from a verifier, preferably `source`.

        A blob from a verifier is stored first. Raises `BlobUnavailableError`, or `OSError`.
        """
        if blob_id not in self._loads:
            task = self._loads[blob_id] = asyncio.create_task(self._load_blob(blob_id, source))
            task.add_done_callback(lambda _: _consume_outcome(self._loads.pop(blob_id)))
        return await asyncio.shield(self._loads[blob_id])

    async def replicate_blobs(
        self, new: Mapping[BlobId, Buffer], required: Sequence[BlobId], backup: str | None
    ) -> None:
        """Return once `new` and `required` are durable and intact here and on `backup`.

        Raises `BlobUnavailableError`, `OSError` (this disk, or the link) or `RequestError` (the
        backup's disk).
        """
        old = [blob_id for blob_id in required if blob_id not in new]
        operations = [self._write_blobs(new), self._repair_blobs(old, backup)]
        if backup is not None:
            operations.append(self._send_to_backup(new, old, backup))
        await _run_all(operations)

    async def collect_garbage(self, state: LedgerState) -> None:
        """Delete the blobs that `state` does not name and that no later record can introduce."""
        stored = await self._list_blobs()
        now, leases = asyncio.get_running_loop().time(), self._lease_deadlines.items()
        self._lease_deadlines = {key: deadline for key, deadline in leases if deadline > now}
        live = state.get_live_blobs().union(self._lease_deadlines)
        garbage = [
            blob_id
            for blob_id in stored
            if blob_id not in live and get_blob_expiry(blob_id) < state.attempt_count
        ]
        self._intact.intersection_update(stored)
        await self._delete_blobs(garbage)

    async def scrub_blobs(self) -> None:
        """Check every stored blob, and delete the damaged ones, which `replicate_blobs` repairs."""
        for blob_id in await self._list_blobs():
            await self._check_stored_blob(blob_id)

    async def _list_blobs(self) -> list[BlobId]:
        return list(filter(is_blob_id, await self._host.disk.list_files(BLOB_DIRECTORY)))

    async def _delete_blobs(self, blob_ids: Sequence[BlobId]) -> None:
        if blob_ids:
            self._intact.difference_update(blob_ids)
            await self._host.disk.delete_files([get_blob_path(blob_id) for blob_id in blob_ids])

    async def _write_blobs(self, blobs: Mapping[BlobId, Buffer]) -> None:
        if blobs:
            await self._host.disk.write_files({get_blob_path(key): blobs[key] for key in blobs})
            self._intact.update(blobs)

    async def _check_stored_blob(self, blob_id: BlobId) -> bool:
        """Hash the file in chunks, and delete it if it is damaged."""
        hasher = blake3()
        for offset in count(0, CHUNK_BYTES):
            chunk = await self._read_file(blob_id, offset, CHUNK_BYTES)
            if chunk is None:
                return False
            await self._host.run_blocking(hasher.update, chunk)
            if len(chunk) < CHUNK_BYTES:
                break
        return await self._record_check(blob_id, blob_id.endswith(hasher.hexdigest()))

    async def _read_blob(self, blob_id: BlobId) -> Buffer | None:
        buffer, offsets = BlobBuffer(), count(0, CHUNK_BYTES)
        while (chunk := await self._read_file(blob_id, next(offsets), CHUNK_BYTES)) is not None:
            buffer.append_chunk(chunk)
            if len(chunk) < CHUNK_BYTES:
                return buffer.get_content()
        return None

    async def _read_file(self, blob_id: BlobId, offset: int, size: int) -> bytes | None:
        try:
            data = await self._host.disk.read_file(get_blob_path(blob_id), offset, size)
        except OSError as error:
            logger.error("Blob %s is unreadable: %s", blob_id, error)
            data = None
        if data is None:
            self._intact.discard(blob_id)
        return data

    async def _record_check(self, blob_id: BlobId, is_intact: bool) -> bool:
        if is_intact:
            self._intact.add(blob_id)
        else:
            logger.error("Blob %s does not match its hash and is deleted", blob_id)
            await self._delete_blobs([blob_id])
        return is_intact

    async def _repair_blobs(self, blob_ids: Iterable[BlobId], source: str | None) -> None:
        queue = deque(blob_id for blob_id in blob_ids if blob_id not in self._intact)

        async def drain_queue() -> None:
            while queue:
                blob_id = queue.popleft()
                if not await self._check_stored_blob(blob_id):
                    await self.fetch_blob(blob_id, source)

        await _run_all([drain_queue() for _ in range(min(len(queue), MAX_CONCURRENT_REPAIRS))])

    async def _send_to_backup(
        self, new: Mapping[BlobId, Buffer], old: Sequence[BlobId], backup: str
    ) -> None:
        inline, pulled, inline_bytes = {}, {}, 0
        for blob_id, data in sorted(new.items(), key=lambda item: len(item[1])):
            inline_bytes += len(data)
            if inline_bytes <= MAX_INLINE_BYTES:
                inline[blob_id] = bytes(data)
            else:
                pulled[blob_id] = data
        self._outgoing.update(pulled)
        try:
            request = StoreBlobs(self._name, inline, (*pulled, *old))
            await self._peers.call(backup, request, Done, "blobs")
        except RequestError as error:
            if error.code == BLOB_MISSING_CODE:
                raise BlobUnavailableError(f"{backup}: {error}") from None
            raise
        finally:
            for blob_id in pulled:
                self._outgoing.pop(blob_id, None)

    async def _store_for_owner(self, request: StoreBlobs) -> None:
        _validate_blob_ids([*request.inline, *set(request.required).difference(self._intact)])
        if not await self._host.run_blocking(_are_blobs_intact, request.inline):
            raise RequestError("invalid_blob", "an inline blob does not match its hash")
        await _run_all(
            [
                self._write_blobs(request.inline),
                self._repair_blobs(request.required, request.source),
            ]
        )

    async def _read_chunk(self, request: ReadBlobChunk) -> BlobChunk:
        _validate_blob_ids([request.blob_id])
        if (blob := self._outgoing.get(request.blob_id)) is not None:
            return BlobChunk(bytes(blob[request.offset : request.offset + CHUNK_BYTES]))
        if (data := await self._read_file(request.blob_id, request.offset, CHUNK_BYTES)) is None:
            raise BlobUnavailableError(f"{self._name} does not have blob {request.blob_id}")
        return BlobChunk(data)

    async def _load_blob(self, blob_id: BlobId, source: str | None) -> Buffer:
        data = await self._read_blob(blob_id)
        if data is not None:
            is_intact = await self._host.run_blocking(is_blob_intact, blob_id, data)
            if await self._record_check(blob_id, is_intact):
                return data
        data = await self._download_from_any(blob_id, source)
        await self._write_blobs({blob_id: data})
        return data

    async def _download_from_any(self, blob_id: BlobId, source: str | None) -> Buffer:
        """Request the first chunk from all verifiers at once, so that no silent one delays it."""
        groups = [[source], self._peer_names] if source else [self._peer_names]
        for names in groups:
            requests = {
                asyncio.create_task(self._request_chunk(name, blob_id, 0)): name for name in names
            }
            timeout = self._failover_seconds if names is not self._peer_names else None
            try:
                while requests and (await _wait_for_first(requests, timeout)):
                    request = next(request for request in requests if request.done())
                    data = await self._download_blob(requests.pop(request), blob_id, request)
                    if data is not None:
                        return data
            finally:
                _cancel_tasks(requests)
        raise BlobUnavailableError(f"no reachable verifier has an intact copy of blob {blob_id}")

    async def _request_chunk(self, name: str, blob_id: BlobId, offset: int) -> bytes:
        request = ReadBlobChunk(blob_id, offset)
        return (await self._peers.call(name, request, BlobChunk, "blob-chunks")).data

    async def _download_blob(
        self, name: str, blob_id: BlobId, first_request: asyncio.Task[bytes]
    ) -> Buffer | None:
        buffer, window = BlobBuffer(), deque([first_request])
        offsets = count(CHUNK_BYTES, CHUNK_BYTES)
        try:
            while len(chunk := await window.popleft()) == CHUNK_BYTES:
                buffer.append_chunk(chunk)
                while len(window) < CHUNK_WINDOW:
                    request = self._request_chunk(name, blob_id, next(offsets))
                    window.append(asyncio.create_task(request))
        except (OSError, RequestError):
            return None
        finally:
            _cancel_tasks(window)
        buffer.append_chunk(chunk)
        data = buffer.get_content()
        return data if await self._host.run_blocking(is_blob_intact, blob_id, data) else None


def _validate_blob_ids(blob_ids: Iterable[str]) -> None:
    if not all(map(is_blob_id, blob_ids)):
        raise RequestError("invalid_blob", "a blob ID must have the form EXPIRY-HASH")


def _are_blobs_intact(blobs: Mapping[BlobId, bytes]) -> bool:
    return all(is_blob_intact(blob_id, data) for blob_id, data in blobs.items())


def _consume_outcome(task: asyncio.Task) -> None:
    """Prevent the warning about an exception that no waiter retrieves."""
    if not task.cancelled():
        task.exception()


def _cancel_tasks(tasks: Iterable[asyncio.Task]) -> None:
    for task in tasks:
        task.cancel()
        task.add_done_callback(_consume_outcome)


async def _wait_for_first(tasks: Iterable[asyncio.Task], timeout: float | None) -> bool:
    done, _ = await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
    return bool(done)


async def _run_all(operations: Iterable[Awaitable[None]]) -> None:
    """Run `operations` concurrently. The first exception cancels the others and propagates."""
    tasks = [asyncio.ensure_future(operation) for operation in operations]
    try:
        await asyncio.gather(*tasks)
    finally:
        _cancel_tasks(tasks)
