"""Copies a blob from another verifier to this disk, with only a few chunks in memory."""

import asyncio
import contextlib
from collections import Counter, deque
from collections.abc import AsyncGenerator, Callable, Iterable
from itertools import count

from blake3 import blake3

from stagewise.config import ClusterConfig
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import BlobChunk, ReadBlobChunk
from stagewise.storage.blob_buffer import ChunkConsumer, process_chunk
from stagewise.storage.blob_id import get_blob_path
from stagewise.storage.blob_progress import (
    PROGRESS_TIMEOUT_SECONDS,
    cancel_tasks,
    wait_with_progress,
)
from stagewise.storage.errors import BlobUnavailableError
from stagewise.transport.connection import MIN_BYTES_PER_TICK
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers, get_verifier_addresses

CHUNK_WINDOW = 24
"""Chunk requests in flight: 96 MiB fills 10 Gbit/s at a round trip of 80 ms, which includes the
turns of two busy event loops."""
CHUNK_CHANNELS = tuple(f"blob-chunks-{index}" for index in range(4))
"""A connection has one thread, and waits for a turn of the busy event loop after each frame."""
CHUNK_TIMEOUT_SECONDS = PROGRESS_TIMEOUT_SECONDS / 3
"""A receiver replaces a hung source before the receiver itself counts as hung."""


class BlobDownloader:
    """A file appears only if its content has the hash in its name."""

    def __init__(
        self,
        host: Host,
        peers: Peers,
        name: str,
        cluster: ClusterConfig,
        chunk_bytes: int,
        progress: Counter[BlobId],
        is_background: bool,
    ) -> None:
        self._host = host
        self._peers = peers
        self._name = name
        self._failover_seconds = cluster.failover_seconds
        self._chunk_bytes = chunk_bytes
        self._pending_counts: Counter[str] = Counter()
        self._progress = progress
        self._is_background = is_background

    async def download_blob(
        self,
        blob_id: BlobId,
        source: str | None,
        create_consumer: Callable[[], ChunkConsumer | None],
    ) -> ChunkConsumer | None:
        """Try `source`, and then all verifiers at once, so that no silent one delays the copy.

        While one is silent, the others are asked again, because they may have the blob by now.
        Returns the consumer of the intact copy. Raises `BlobUnavailableError`, or `OSError` for
        this disk.
        """
        verifiers = get_verifier_addresses(self._peers.cluster)
        peer_names = [name for name in verifiers if name != self._name]
        path = get_blob_path(blob_id)
        for names in [[source], peer_names] if source else [peer_names]:
            requests = {self._request_chunk(name, blob_id, 0): name for name in names}
            first_requests = list(requests)
            try:
                while requests:
                    if not await _wait_for_first(requests, self._failover_seconds):
                        if names is not peer_names:
                            break
                        if not all(request.done() for request in first_requests):
                            idle_names = [name for name in names if name not in requests.values()]
                            requests |= {self._request_chunk(n, blob_id, 0): n for n in idle_names}
                        continue
                    request = next(request for request in requests if request.done())
                    consumer = create_consumer()
                    chunks = self._receive_chunks(requests.pop(request), blob_id, request, consumer)
                    with contextlib.suppress(BlobUnavailableError):
                        async with contextlib.aclosing(chunks):
                            await self._host.disk.write_stream(chunks, lambda: path)
                        return consumer
            finally:
                cancel_tasks(requests)
        raise BlobUnavailableError(f"no reachable verifier has an intact copy of blob {blob_id}")

    def _request_chunk(self, name: str, blob_id: BlobId, offset: int) -> asyncio.Task[BlobChunk]:
        request = ReadBlobChunk(blob_id, offset, self._is_background)
        return asyncio.create_task(self.fetch_chunk(name, request))

    async def fetch_chunk(self, name: str, request: ReadBlobChunk) -> BlobChunk:
        """Raises `TimeoutError` if neither this reply nor those before it are arriving."""
        channel = CHUNK_CHANNELS[request.offset // self._chunk_bytes % len(CHUNK_CHANNELS)]
        connection = await self._peers.get_connection(name, channel)
        # Later requests can overtake this one, but their replies must not hide a hung read.
        ahead_bytes = (self._pending_counts[name] + 2 * CHUNK_WINDOW) * self._chunk_bytes
        counted_bytes = connection.received_byte_count
        max_bytes = counted_bytes + ahead_bytes

        async def get_progress() -> int:
            nonlocal counted_bytes
            if min(connection.received_byte_count, max_bytes) >= counted_bytes + MIN_BYTES_PER_TICK:
                counted_bytes = connection.received_byte_count
                self._progress[request.blob_id] += 1
            return counted_bytes

        self._pending_counts[name] += 1
        try:
            reply = connection.call(request, BlobChunk)
            return await wait_with_progress(
                reply, get_progress, "a download", CHUNK_TIMEOUT_SECONDS
            )
        finally:
            self._pending_counts[name] -= 1

    async def _receive_chunks(
        self,
        name: str,
        blob_id: BlobId,
        first_request: asyncio.Task[BlobChunk],
        consumer: ChunkConsumer | None,
    ) -> AsyncGenerator[memoryview, None]:
        hasher, window = blake3(), deque([first_request])
        offsets, is_last = count(self._chunk_bytes, self._chunk_bytes), False
        try:
            while not is_last:
                chunk = (await window.popleft()).data
                is_last = len(chunk) < self._chunk_bytes
                while not is_last and len(window) < CHUNK_WINDOW:
                    window.append(self._request_chunk(name, blob_id, next(offsets)))
                if consumer is None:
                    hasher.update(chunk)  # A thread would first wait behind the checks of a step.
                else:
                    await self._host.run_blocking(process_chunk, hasher, consumer, chunk)
                self._progress[blob_id] += 1
                yield chunk
        except (OSError, RequestError) as error:
            raise BlobUnavailableError(f"{name}: {error}") from None
        finally:
            cancel_tasks(window)
        if not blob_id.endswith(hasher.hexdigest()):
            raise BlobUnavailableError(f"the copy of blob {blob_id} on {name} is damaged")


async def _wait_for_first(tasks: Iterable[asyncio.Task], timeout: float | None) -> bool:
    done, _ = await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
    return bool(done)
