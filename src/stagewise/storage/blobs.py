"""A verifier's store of immutable, hash-named files: snapshots, updates, detectors and routes.

A file is trusted only after its hash was checked in this process, so an empty, old or damaged disk
is a cache miss. Small new blobs travel inside the one request to the backup. The backup pulls
anything else that it lacks, in chunks and on a separate connection. Checks and copies of a blob
hold a few chunks in memory.
"""

import asyncio
import logging
import math
from collections import Counter, deque
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from itertools import count
from typing import TypeVar, cast

from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.parts import Buffer
from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import (
    BlobChunk,
    BlobListing,
    BlobProgress,
    GetBlobProgress,
    LeaseBlobs,
    ListBlobs,
    ReadBlobChunk,
    StoreBlobs,
)
from stagewise.storage.blob_buffer import ChunkConsumer, ChunkList, process_chunk
from stagewise.storage.blob_download import BlobDownloader
from stagewise.storage.blob_id import (
    BLOB_DIRECTORY,
    get_blob_expiry,
    get_blob_path,
    is_blob_id,
    is_blob_intact,
)
from stagewise.storage.blob_leases import BlobLeases
from stagewise.storage.blob_progress import (
    call_with_progress,
    cancel_tasks,
    consume_outcome,
    wait_with_progress,
)
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.footprint import BACKGROUND_BYTES_PER_SECOND, BACKGROUND_WRITE_COST
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers

BLOB_MISSING_CODE = "blob_missing"
CHUNK_BYTES = 4 << 20
IDLE_SECONDS = 60.0
REPLACED_BLOB_DETAIL = "the ledger has replaced a required blob"
MAX_INLINE_BYTES = 8 << 20
MAX_CONCURRENT_REPAIRS = 4
MAX_YIELD_SECONDS = 1.0
"""The longest wait of one background chunk for the writes of a step."""
MIN_PARALLEL_HASH_BYTES = 64 << 20
READ_TIMEOUT_SECONDS = 60.0
"""A file counts as unreadable, and is downloaded again, if one chunk takes longer."""

logger = logging.getLogger(__name__)

Consumer = TypeVar("Consumer", bound=ChunkConsumer)
_ConsumerFactory = Callable[[], ChunkConsumer | None]


def create_blob_id(expiry: int, data: Buffer) -> BlobId:
    """Return the ID of `data`, which the record that ends attempt `expiry` may still introduce."""
    thread_count = blake3.AUTO if len(data) >= MIN_PARALLEL_HASH_BYTES else 1
    return f"{expiry}-{blake3(data, max_threads=thread_count).hexdigest()}"


class BlobStore:
    """Pass every message in `BLOB_REQUESTS` to `handle_request`."""

    def __init__(
        self, host: Host, peers: Peers, name: str, config: RunConfig, is_background: bool = False
    ) -> None:
        """If `is_background`, downloads yield to the steps of their source."""
        self._host = host
        self._peers = peers
        self._name = name
        self._progress: Counter[BlobId] = Counter()
        """The chunks that were checked or downloaded."""
        self._downloader = BlobDownloader(
            host, peers, name, config.cluster, CHUNK_BYTES, self._progress, is_background
        )
        self._intact: set[BlobId] = set()
        self._unreadable: set[BlobId] = set()
        """A new copy of these is read back, because the whole disk may be unreadable."""
        self._outgoing: dict[BlobId, Buffer] = {}
        """New blobs that a backup may pull before they are on this disk."""
        self._leases = BlobLeases(host.disk)
        self._ledger = LedgerState()
        """Of the last garbage collection."""
        self._repairs: dict[BlobId, asyncio.Task[ChunkConsumer | None]] = {}
        self._last_write_time = self._background_time = -math.inf
        self._background_ids: set[BlobId] = set()
        self._foreground_writes: list[asyncio.Future[None]] = []
        self._release_lock = asyncio.Lock()
        self._required_ledger_length = 0
        self.ledger_length = self.epoch = 0
        self.on_disk_error: Callable[[OSError], None] = lambda error: None
        """Gets the errors of other nodes' requests."""

    async def handle_request(self, message: Message) -> Message:
        """Return the reply to `message`, or raise `RequestError`."""
        try:
            match message:
                case StoreBlobs():
                    await self._store_for_owner(message)
                    return Done()
                case ReadBlobChunk():
                    return await self._read_chunk(message)
                case GetBlobProgress():
                    return BlobProgress(sum(self._progress[key] for key in message.blob_ids))
                case ListBlobs():
                    return BlobListing(tuple(await self._list_blobs()))
                case LeaseBlobs():
                    self._leases.add_lease(message)
                    return Done()
        except BlobUnavailableError as error:
            raise RequestError(BLOB_MISSING_CODE, str(error)) from None
        except OSError as error:
            self.on_disk_error(error)
            raise RequestError("disk_error", f"{self._name}: {error}") from None
        raise RequestError("unexpected_message", f"no handler for {type(message).__name__}")

    async def fetch_blob(self, blob_id: BlobId, source: str | None = None) -> bytes:
        """Like `stream_blob`, and return the content of a small blob."""
        return b"".join(await self.stream_blob(blob_id, ChunkList, source))

    async def stream_blob(
        self, blob_id: BlobId, create_consumer: Callable[[], Consumer], source: str | None = None
    ) -> Consumer:
        """Return a consumer that has received an intact copy, which this disk then has too."""
        if await self._check_stored_blob(blob_id, consumer := create_consumer()):
            return consumer
        del consumer
        if (receiver := await self._join_repair(blob_id, source, create_consumer)) is not None:
            return cast(Consumer, receiver)
        if not await self._check_stored_blob(blob_id, consumer := create_consumer()):
            raise _create_read_error(blob_id)
        return consumer

    async def read_range(
        self, source: str | None, blob_id: BlobId, offset: int, size: int
    ) -> memoryview:
        """Return up to `size` unchecked bytes of the copy on verifier `source`, or on this disk."""
        request = ReadBlobChunk(blob_id, offset, size=size)
        if source is None or source == self._name:
            return (await self._read_chunk(request)).data
        return (await self._downloader.fetch_chunk(source, request)).data

    async def repair_blob(self, blob_id: BlobId, source: str | None = None) -> None:
        """Unless this disk has an intact copy, download one, preferably from `source`.

        Raises `BlobUnavailableError`, or `OSError`.
        """
        await self._join_repair(blob_id, source, lambda: None)

    async def write_in_background(
        self, expiry: int, parts: Iterator[Buffer], expected_id: BlobId = ""
    ) -> BlobId:
        """Store a blob between the writes of steps. `parts` runs in a thread.

        The write counts as progress of `expected_id`.
        """
        hasher = blake3()

        def hash_next_part() -> Buffer:
            hasher.update(part := next(parts, b""))
            return part

        async def generate_parts() -> AsyncIterator[Buffer]:
            while part := await self._host.run_blocking(hash_next_part):
                await self._yield_to_foreground(BACKGROUND_WRITE_COST * len(part))
                self._progress[expected_id] += 1
                yield part

        def get_blob_id() -> BlobId:
            return f"{expiry}-{hasher.hexdigest()}"

        await self._host.disk.write_stream(generate_parts(), lambda: get_blob_path(get_blob_id()))
        self._intact.add(get_blob_id())
        return get_blob_id()

    async def replicate_in_background(self, blob_id: BlobId, backup: str | None) -> None:
        """Like `replicate_blobs` for one stored blob, between the writes of steps."""
        self._background_ids.add(blob_id)
        try:
            await self.replicate_blobs({}, [blob_id], backup)
        finally:
            self._background_ids.discard(blob_id)

    async def replicate_blobs(
        self, new: Mapping[BlobId, Buffer], required: Sequence[BlobId], backup: str | None
    ) -> float:
        """Make `new` and `required` durable and intact here and on `backup`.

        Returns the seconds for which it waited after `new` was written here.
        Raises `BlobUnavailableError`, `OSError` (this disk, or the link) or `RequestError` (the
        backup's disk).
        """
        old = [blob_id for blob_id in required if blob_id not in new]
        loop, write_end_time = asyncio.get_running_loop(), 0.0

        async def write_new_blobs() -> None:
            nonlocal write_end_time
            await self._write_blobs(new)
            write_end_time = loop.time()

        operations = [write_new_blobs(), self._repair_blobs(old, backup)]
        if backup is not None:
            operations.append(self._send_to_backup(new, old, backup))
        finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        if new:
            self._last_write_time = asyncio.get_running_loop().time()
            self._foreground_writes.append(finished)
            finished.add_done_callback(self._foreground_writes.remove)
        try:
            await _run_all(operations)
        finally:
            finished.set_result(None)
        return loop.time() - write_end_time

    async def collect_garbage(
        self,
        state: LedgerState,
        select_protected: Callable[[list[BlobId]], Iterable[BlobId]] = lambda stored_ids: (),
    ) -> None:
        """Delete the garbage of `state`, except leased blobs and those of `select_protected`."""
        await self._leases.load_leases()
        earlier_ids = set(self._intact)  # The listing may lack a blob that is written meanwhile.
        stored, self._ledger = await self._list_blobs(), state
        live = state.get_live_blobs() | self._leases.get_leased_blobs()
        kept = live.union(select_protected(stored))
        garbage = [key for key in stored if key not in kept and _is_expired(key, state)]
        self._intact -= earlier_ids.difference(stored)
        self._unreadable.intersection_update(live)
        for blob_id in self._progress.keys() - {*stored, *live, *self._repairs}:
            del self._progress[blob_id]
        if not self._leases.is_collection_suspended():
            await self._delete_blobs(garbage)
        await self._leases.store_leases()

    def has_intact_blobs(self, blob_ids: Iterable[BlobId]) -> bool:
        return self._intact.issuperset(blob_ids)

    def select_intact_blobs(self, blob_ids: Iterable[BlobId]) -> list[BlobId]:
        return [blob_id for blob_id in blob_ids if blob_id in self._intact]

    async def recheck_copies(self, blob_ids: Sequence[BlobId], name: str) -> None:
        """Make verifier `name` hash its files again, and replace the damaged ones."""
        request = StoreBlobs(self._name, {}, tuple(blob_ids), True, self.ledger_length, self.epoch)
        await call_with_progress(self._peers, name, request, Done, blob_ids)

    async def release_blobs(self, blob_ids: Iterable[BlobId]) -> None:
        """Delete live blobs that others hold, unless a node with a later ledger relies on them."""
        async with self._release_lock:
            if self.ledger_length >= self._required_ledger_length:
                used = self._leases.get_leased_blobs().union(self._repairs)
                await self._delete_blobs([blob_id for blob_id in blob_ids if blob_id not in used])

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
            self._intact.difference_update(blob_ids)  # A scrub may have ended meanwhile.

    async def _write_blobs(self, blobs: Mapping[BlobId, Buffer]) -> None:
        if blobs:
            await self._host.disk.write_files({get_blob_path(key): blobs[key] for key in blobs})
            self._intact.update(blobs)

    async def _yield_to_foreground(self, size: float) -> None:
        """Delay `size` bytes of background work, unless no step has been stored for a while."""
        now = asyncio.get_running_loop().time()
        if now < self._last_write_time + IDLE_SECONDS:
            start_time = max(now, self._background_time)
            self._background_time = start_time + size / BACKGROUND_BYTES_PER_SECOND
            await asyncio.sleep(start_time - now)
        if self._foreground_writes:
            await asyncio.wait(self._foreground_writes, timeout=MAX_YIELD_SECONDS)

    async def _check_stored_blob(
        self, blob_id: BlobId, consumer: ChunkConsumer | None = None
    ) -> bool:
        """Hash the file as the device has it, and delete it if it is damaged."""
        hasher, chunk = blake3(), await self._read_file(blob_id, 0, CHUNK_BYTES, is_uncached=True)
        for offset in count(CHUNK_BYTES, CHUNK_BYTES):
            if chunk is None:
                return False
            self._progress[blob_id] += 1
            processing = self._host.run_blocking(process_chunk, hasher, consumer, chunk)
            if len(chunk) < CHUNK_BYTES:
                await processing
                break
            # Direct I/O has no read-ahead.
            chunk, _ = await asyncio.gather(
                self._read_file(blob_id, offset, CHUNK_BYTES), processing
            )
        return await self._record_check(blob_id, blob_id.endswith(hasher.hexdigest()))

    async def _read_file(
        self, blob_id: BlobId, offset: int, size: int, is_uncached: bool = False
    ) -> bytes | None:
        try:
            async with asyncio.timeout(READ_TIMEOUT_SECONDS):
                if is_uncached:
                    await self._host.disk.drop_cache(get_blob_path(blob_id))
                data = await self._host.disk.read_file(get_blob_path(blob_id), offset, size)
        except OSError as error:
            logger.error("Blob %s is unreadable: %r", blob_id, error)
            self._unreadable.add(blob_id)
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
                await self.repair_blob(queue.popleft(), source)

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
            request = StoreBlobs(
                self._name, inline, (*pulled, *old), False, self.ledger_length, self.epoch
            )
            await call_with_progress(self._peers, backup, request, Done, request.required)
        except RequestError as error:
            if error.code == BLOB_MISSING_CODE:
                raise BlobUnavailableError(f"{backup}: {error}") from None
            raise
        finally:
            for blob_id in pulled:
                self._outgoing.pop(blob_id, None)

    async def _store_for_owner(self, request: StoreBlobs) -> None:
        self._required_ledger_length = max(self._required_ledger_length, request.ledger_length)
        if request.rehashes:
            self._intact.difference_update(request.required)
        missing = set(request.required).difference(self._intact)
        _validate_blob_ids([*request.inline, *missing])
        if missing and request.ledger_length < self._ledger.length:
            missing -= self._ledger.get_live_blobs()
            if any(_is_expired(blob_id, self._ledger) for blob_id in missing):
                raise BlobUnavailableError(REPLACED_BLOB_DETAIL)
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
        is_background = request.is_background or request.blob_id in self._background_ids
        if is_background and request.offset > 0:
            await self._yield_to_foreground(CHUNK_BYTES)
        size = request.size or CHUNK_BYTES
        if (blob := self._outgoing.get(request.blob_id)) is not None:
            return BlobChunk(memoryview(blob)[request.offset : request.offset + size])
        if (data := await self._read_file(request.blob_id, request.offset, size)) is None:
            raise BlobUnavailableError(f"{self._name} does not have blob {request.blob_id}")
        return BlobChunk(memoryview(data))

    async def _join_repair(
        self, blob_id: BlobId, source: str | None, create_consumer: _ConsumerFactory
    ) -> ChunkConsumer | None:
        """Return None, unless this call has started a download."""
        if blob_id in self._repairs:
            await asyncio.shield(self._repairs[blob_id])
            return None
        task = asyncio.create_task(self._run_repair(blob_id, source, create_consumer))
        self._repairs[blob_id] = task
        task.add_done_callback(lambda _: consume_outcome(self._repairs.pop(blob_id)))
        return await asyncio.shield(task)

    async def _run_repair(
        self, blob_id: BlobId, source: str | None, create_consumer: _ConsumerFactory
    ) -> ChunkConsumer | None:
        async def check_or_download() -> ChunkConsumer | None:
            async with self._release_lock:  # A pending deletion must not follow the check.
                pass
            if await self._check_stored_blob(blob_id):
                return None
            consumer = await self._downloader.download_blob(blob_id, source, create_consumer)
            if blob_id in self._unreadable and not await self._check_stored_blob(blob_id):
                raise _create_read_error(blob_id)
            self._intact.add(blob_id)
            return consumer

        async def get_progress() -> int:
            return self._progress[blob_id]

        subject = f"a transfer on {self._name}"
        return await wait_with_progress(check_or_download(), get_progress, subject)


def select_garbage(blob_ids: set[BlobId], state: LedgerState) -> set[BlobId]:
    """Return the `blob_ids` that `state` does not name and that no later record can introduce."""
    return {key for key in blob_ids - state.get_live_blobs() if _is_expired(key, state)}


def _is_expired(blob_id: BlobId, state: LedgerState) -> bool:
    """Return whether no later record can introduce the blob."""
    is_listed = blob_id in state.adopted_snapshots or blob_id in state.released_snapshots
    return is_listed or get_blob_expiry(blob_id) < state.attempt_count


def _create_read_error(blob_id: BlobId) -> OSError:
    return OSError(f"the new copy of blob {blob_id} is unreadable")


def _validate_blob_ids(blob_ids: Iterable[str]) -> None:
    if not all(map(is_blob_id, blob_ids)):
        raise RequestError("invalid_blob", "a blob ID must have the form EXPIRY-HASH")


def _are_blobs_intact(blobs: Mapping[BlobId, bytes]) -> bool:
    return all(is_blob_intact(blob_id, data) for blob_id, data in blobs.items())


async def _run_all(operations: Iterable[Awaitable[None]]) -> None:
    """Run `operations` concurrently. The first exception cancels the others and propagates."""
    tasks = [asyncio.ensure_future(operation) for operation in operations]
    try:
        await asyncio.gather(*tasks)
    finally:
        cancel_tasks(tasks)
