"""Brings workers' replicas up to the committed weights: by deltas, or by a resumable download."""

import asyncio
import statistics
from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from torch import Tensor

from stagewise.codecs.replica import ReplicaCodec
from stagewise.protocol.base import Done
from stagewise.protocol.parts import Buffer
from stagewise.protocol.records import BlobId
from stagewise.protocol.worker import DeltaPart, WeightsChunk, WeightsDelta
from stagewise.storage.footprint import MIN_DELTA_COUNT, MIN_LARGE_REPLICA_BYTES
from stagewise.training.replica_rebuild import ReplicaState
from stagewise.training.state import StageState, UpdateLog
from stagewise.transport.host import Disk
from stagewise.verifier.scheduling.download_limiter import DownloadLimiter
from stagewise.verifier.scheduling.download_queue import DownloadQueue
from stagewise.verifier.scheduling.link import Queue, Route, WorkerLink
from stagewise.verifier.scheduling.replica_download import ReplicaDownload
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind

CHUNK_SIZE = 256 * 1024
CHUNK_WINDOW = 8


@dataclass(frozen=True, eq=False)
class Replica:
    """The weights on which workers compute after `version` steps."""

    version: int
    replica_hash: str
    values: Tensor


class DeltaHistory(NamedTuple):
    """What a stage keeps of its feed while it is loaded again, or takes from its logs."""

    codec_name: str
    replica_hash: str
    deltas: dict[str, WeightsDelta]


def extend_history(history: DeltaHistory | None, log: Buffer, retained_count: int) -> DeltaHistory:
    """Add the delta of a replayed update log, and keep the last `retained_count`."""
    update = msgspec.msgpack.decode(log, type=UpdateLog)
    deltas, new_hash = {}, update.replica_hash
    if history and history.codec_name == update.replica_codec and update.replica_delta:
        content = memoryview(bytes(update.replica_delta))  # A view would keep the whole log.
        delta = WeightsDelta(history.replica_hash, new_hash, content, retained_count)
        deltas = history.deltas | {history.replica_hash: delta}
        deltas.pop(new_hash, None)
    return DeltaHistory(update.replica_codec, new_hash, dict([*deltas.items()][-retained_count:]))


class ReplicaFeed:
    """The recent replicas of one stage, and the deltas that lead to the newest."""

    def __init__(
        self,
        disk: Disk,
        codec: ReplicaCodec,
        state: StageState | ReplicaState,
        max_steps_in_flight: int,
        get_attempt_number: Callable[[], int],
    ) -> None:
        self._disk = disk
        self._get_attempt_number = get_attempt_number
        self._is_large = codec.full_size >= MIN_LARGE_REPLICA_BYTES
        self._codec = codec
        # A `Plan` can arrive after the commit that follows its version.
        max_count = min(2, max_steps_in_flight) if self._is_large else max_steps_in_flight
        self._replicas = deque([_get_replica(state)], maxlen=max_count)
        # With one more, a probe can still start after its attempt has ended.
        self._retained_count = max_steps_in_flight + 1
        self._deltas: dict[str, WeightsDelta] = {}
        """By the hash of the replica that each applies to, oldest first."""
        self._max_delta_count = max(MIN_DELTA_COUNT, codec.full_size // codec.delta_size)
        self._download: ReplicaDownload | None = None
        self._download_expiry = 0
        self._limiter = DownloadLimiter()
        self._queue = DownloadQueue()
        self.create_route: Callable[[WeightsDelta], Route | None] = lambda delta: None

    @property
    def replica_hash(self) -> str:
        return self._replicas[-1].replica_hash

    def find_replica(self, version: int) -> Replica | None:
        """A large stage also releases its older replicas. Open attempts need only their hashes."""
        self.release_replicas(version)
        return next((replica for replica in self._replicas if replica.version == version), None)

    def release_replicas(self, min_version: int) -> None:
        """In a large stage, keep only the newest replica and those from `min_version` on."""
        replicas = self._replicas
        while self._is_large and len(replicas) > 1 and replicas[0].version < min_version:
            replicas.popleft()

    def publish_state(self, state: StageState, delta: memoryview) -> None:
        """Advance by one committed step."""
        if self._is_large:
            self._limiter.record_commit()
        if state.replica_hash != self.replica_hash:
            self._deltas[self.replica_hash] = WeightsDelta(
                self.replica_hash, state.replica_hash, delta, self._retained_count
            )
            self._deltas.pop(state.replica_hash, None)
        self._replicas.append(_get_replica(state))
        while len(self._deltas) > MIN_DELTA_COUNT and (
            sum(len(item.delta) for item in self._deltas.values()) > self._codec.full_size
        ):
            del self._deltas[next(iter(self._deltas))]
        if self._download is not None and not self._can_reach_newest(self._download.replica_hash):
            self._download = None

    def find_delta(self, base_hash: str) -> WeightsDelta | None:
        return self._deltas.get(base_hash)

    def get_download_blob(self) -> BlobId | None:
        return self._download.blob_id if self._download else None

    def get_history(self) -> DeltaHistory:
        return DeltaHistory(self._codec.name, self.replica_hash, self._deltas)

    def adopt_history(self, history: DeltaHistory | None) -> None:
        """Spare the workers that lacked the previous feed's last deltas a download."""
        if history and history[:2] == (self._codec.name, self.replica_hash):
            self._deltas = history.deltas

    def adopt_declared_replicas(self, link: WorkerLink) -> None:
        if (hashes := link.declared.replica_hashes) and self._can_reach_newest(hashes[0]):
            link.replica_hashes = hashes[: self._retained_count]

    def push_last_delta(self, links: Collection[WorkerLink]) -> None:
        """Send the delta without waiting, to each worker that lacks only this one and keeps up."""
        deltas = {
            link: delta
            for link in links
            if (delta := self._find_next_delta(link)) and delta.replica_hash == self.replica_hash
        }
        # Several attempts can commit at once, and their deltas then queue up at every worker.
        counts = [link.queued_delta_count for link in links] if deltas else [0]
        limit = statistics.median_low(counts) + 2
        for link, delta in deltas.items():
            if link.queued_delta_count < limit:
                self._send_delta(link, delta)

    async def synchronize_replica(self, link: WorkerLink, is_paused: Callable[[], bool]) -> bool:
        """Send what the worker lacks. Return False if it failed to apply something."""
        start_time = asyncio.get_running_loop().time()
        while link.replica_hashes[:1] != [self.replica_hash] and not is_paused():
            recent_hashes = list(self._deltas)[-self._retained_count :]
            if not link.replica_hashes or link.replica_hashes[0] not in recent_hashes:
                await self._limiter.acquire_bytes(self._codec.delta_size, start_time)
            delta = self._find_next_delta(link)
            if not await (
                self._send_delta(link, delta) if delta else self._send_replica(link, start_time)
            ):
                link.replica_hashes = []
                return False
        return True

    def _can_reach_newest(self, replica_hash: str) -> bool:
        return replica_hash == self.replica_hash or replica_hash in self._deltas

    def _find_next_delta(self, link: WorkerLink) -> WeightsDelta | None:
        return self._deltas.get(link.replica_hashes[0]) if link.replica_hashes else None

    def _send_delta(self, link: WorkerLink, delta: WeightsDelta) -> asyncio.Future[Done | None]:
        link.replica_hashes = [delta.replica_hash, *link.replica_hashes][: delta.retained_count]
        # Only a worker with recent tasks has requests that must pass between the parts.
        # On a relay's link, a part also measures the downlink better than the whole.
        size, timing, route = len(delta.delta), link.timing, self.create_route(delta)
        if route or self._get_attempt_number() < link.last_task_attempt + self._retained_count:
            size = timing.compute_part_size(timing.downlink, size)
        *offsets, last_offset = range(0, len(delta.delta), size)
        cost = RequestCost(RequestKind.TRANSFER, size)
        for offset in offsets:
            part = DeltaPart(offset, delta.delta[offset : offset + size])
            link.send_request(part, Done, cost, Queue.WEIGHTS, route=route)
        last = msgspec.structs.replace(delta, delta=delta.delta[last_offset:], offset=last_offset)
        cost = RequestCost(RequestKind.WEIGHTS, len(last.delta))
        start_time, is_queued = asyncio.get_running_loop().time(), bool(link.pending)
        reply = link.send_request(last, Done, cost, Queue.WEIGHTS, route=route)
        if not (offsets or route):
            reply.add_done_callback(
                lambda _: timing.record_download(len(last.delta), start_time, is_queued)
            )
        return reply

    def _create_download(self) -> ReplicaDownload:
        content = self._codec.encode_full(self._replicas[-1].values)
        download = ReplicaDownload(self._disk, self.replica_hash, content)
        if self._is_large:
            # The ledger may have released the previous ID, whose file would be deleted again.
            expiry = self._get_attempt_number() + 2 * self._max_delta_count
            self._download_expiry = max(expiry, self._download_expiry + 1)
            download.move_to_disk(self._download_expiry)
        return download

    async def _send_replica(self, link: WorkerLink, queue_time: float) -> bool:
        """All downloads are of one replica for as long as possible, so that they can resume."""
        replica = self._download = self._download or self._create_download()
        start, link.replica_hashes = 0, []  # The last chunk replaces all its replicas.
        if link.declared.download_hash == replica.replica_hash:
            start = min(max(link.declared.download_size, 0), replica.size - 1)
        link.declared = msgspec.structs.replace(link.declared, download_hash=None)
        replies, is_limited = [], False
        with self._queue.open_download(replica.size - start) as download:
            for index, offset in enumerate(range(start, replica.size, CHUNK_SIZE)):
                await self._queue.wait_for_turn(download)
                if index % CHUNK_WINDOW == 0 and self._limiter.is_active():
                    is_limited = True
                    await self._limiter.acquire_bytes(CHUNK_WINDOW * CHUNK_SIZE, queue_time)
                    if not self._can_reach_newest(replica.replica_hash):
                        return False
                if (data := await replica.read_range(offset, CHUNK_SIZE)) is None:
                    if self._download is replica:
                        self._download = None
                    return False
                cost = RequestCost(RequestKind.WEIGHTS, len(data))
                chunk = WeightsChunk(replica.replica_hash, offset, bytes(data))
                replies.append(link.send_request(chunk, Done, cost))
                self._queue.add_chunk(download, len(data), replies[-1])
                if len(replies) >= CHUNK_WINDOW and await replies[-CHUNK_WINDOW] is None:
                    return False
            if await replies[-1] is None:
                return False
        # The worker chooses `start`, and the rate of a few bytes would extend all its deadlines.
        is_sample = download.size >= min(replica.size, CHUNK_SIZE)
        if is_sample and not is_limited:  # Otherwise the deltas that follow measure the link.
            link.timing.record_download(download.size, download.start_time + download.idle_seconds)
        link.replica_hashes = [replica.replica_hash]
        return True


def _get_replica(state: StageState | ReplicaState) -> Replica:
    return Replica(state.version, state.replica_hash, state.replica)
