"""Brings workers' replicas up to the committed weights: by deltas, or by a resumable download."""

import asyncio
import statistics
from collections import deque
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
from torch import Tensor

from stagewise.codecs.replica import ReplicaCodec
from stagewise.model.layout import StageLayout
from stagewise.model.memory import estimate_share_bytes
from stagewise.protocol.base import Done
from stagewise.protocol.worker import DeltaPart, WeightsChunk, WeightsDelta
from stagewise.storage.footprint import MIN_DELTA_COUNT, MIN_LARGE_REPLICA_BYTES
from stagewise.training.state import StageState
from stagewise.transport.host import Disk
from stagewise.verifier.scheduling.link import RequestCost, RequestKind, Resource, WorkerLink
from stagewise.verifier.scheduling.replica_download import ReplicaDownload

CHUNK_SIZE = 256 * 1024
CHUNK_WINDOW = 8
MAX_RETAINED_COUNT = 20
MAX_ARCHIVED_COUNT = 8
ARCHIVE_MEMORY_FRACTION = 2 / 3
"""Of the memory for a worker's largest share, beside which it has as much again."""
MIN_DELTA_MEMORY_BYTES = 16 << 20
"""A worker has one byte for each parameter to store deltas, and at least this much."""


@dataclass(frozen=True, eq=False)
class Replica:
    """The weights on which workers compute after `version` steps."""

    version: int
    replica_hash: str
    values: Tensor


class DeltaHistory(NamedTuple):
    """What a stage keeps of its feed while it is loaded again."""

    codec_name: str
    replica_hash: str
    deltas: dict[str, WeightsDelta]


class ReplicaFeed:
    """The recent replicas of one stage, and the deltas that lead to the newest."""

    def __init__(
        self,
        disk: Disk,
        layout: StageLayout,
        codec: ReplicaCodec,
        state: StageState,
        max_steps_in_flight: int,
        get_attempt_number: Callable[[], int],
    ) -> None:
        self._disk = disk
        self._layout = layout
        self._get_attempt_number = get_attempt_number
        self._is_large = codec.full_size >= MIN_LARGE_REPLICA_BYTES
        self._codec = codec
        self._replicas = deque([_get_replica(state)], maxlen=max_steps_in_flight)
        # With one more, a shadow share can still be audited after its attempt has ended.
        self._retained_count = max_steps_in_flight + 1
        memory_bytes = max(MIN_DELTA_MEMORY_BYTES, state.replica.numel())
        stored_size = codec.full_size if codec.name == "float32" else codec.packing.packed_size
        self._max_retained_count = min(MAX_RETAINED_COUNT, memory_bytes // stored_size)
        self.retained_hashes = [state.replica_hash]
        """The replicas of a worker that has applied every delta, newest first."""
        self.archived_hashes: list[str] = []
        """Older replicas that a verdict still needs. Workers keep the first that fit."""
        self._deltas: dict[str, WeightsDelta] = {}
        """By the hash of the replica that each applies to, oldest first."""
        self._max_delta_count = max(MIN_DELTA_COUNT, codec.full_size // codec.delta_size)
        self._download: ReplicaDownload | None = None

    @property
    def replica_hash(self) -> str:
        return self._replicas[-1].replica_hash

    def find_replica(self, version: int) -> Replica | None:
        """A large stage also releases its older replicas. Open attempts need only their hashes."""
        while self._is_large and len(self._replicas) > 1 and self._replicas[0].version < version:
            self._replicas.popleft()
        return next((replica for replica in self._replicas if replica.version == version), None)

    def publish_state(
        self, state: StageState, delta: memoryview, pinned_hashes: Sequence[str]
    ) -> None:
        """Advance by one committed step. Workers keep the first `pinned_hashes` that fit."""
        if state.replica_hash != self.replica_hash:
            hashes = [state.replica_hash, *self.retained_hashes]
            candidates = enumerate(hashes[: self._max_retained_count], 1)
            count = max(
                [self._retained_count, *(n for n, item in candidates if item in pinned_hashes)]
            )
            self.retained_hashes = hashes[:count]
            older = {*hashes, *self.archived_hashes}.difference(self.retained_hashes)
            archived = [item for item in pinned_hashes if item in older]
            self.archived_hashes = archived[:MAX_ARCHIVED_COUNT]
            self._deltas[self.replica_hash] = WeightsDelta(
                self.replica_hash,
                state.replica_hash,
                delta,
                count,
                pinned_count=count - self._retained_count,
                archived_hashes=self.archived_hashes,
            )
            self._deltas.pop(state.replica_hash, None)
        self._replicas.append(_get_replica(state))
        if len(self._deltas) > self._max_delta_count:
            del self._deltas[next(iter(self._deltas))]
        if self._download is not None and not self._can_reach_newest(self._download.replica_hash):
            self._download = None

    def get_history(self) -> DeltaHistory:
        return DeltaHistory(self._codec.name, self.replica_hash, self._deltas)

    def adopt_history(self, history: DeltaHistory) -> None:
        """Spare the workers that lacked the previous feed's last deltas a download."""
        if (history.codec_name, history.replica_hash) == (self._codec.name, self.replica_hash):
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
        while link.replica_hashes[:1] != [self.replica_hash] and not is_paused():
            delta = self._find_next_delta(link)
            if not await (self._send_delta(link, delta) if delta else self._send_replica(link)):
                link.replica_hashes = []
                return False
        return True

    def _can_reach_newest(self, replica_hash: str) -> bool:
        return replica_hash == self.replica_hash or replica_hash in self._deltas

    def _find_next_delta(self, link: WorkerLink) -> WeightsDelta | None:
        return self._deltas.get(link.replica_hashes[0]) if link.replica_hashes else None

    def _select_archived_hashes(self, link: WorkerLink, hashes: list[str]) -> list[str]:
        """The worker's limit already accounts for the replicas that it has archived."""
        size = ARCHIVE_MEMORY_FRACTION * estimate_share_bytes(self._layout, link.max_share_size)
        count = max(len(link.archived_hashes), int(size / self._codec.full_size))
        return list(filter(link.has_replica, hashes))[:count]

    def _send_delta(self, link: WorkerLink, delta: WeightsDelta) -> asyncio.Future[Done | None]:
        link.archived_hashes = self._select_archived_hashes(link, delta.archived_hashes)
        delta = msgspec.structs.replace(delta, archived_hashes=link.archived_hashes)
        link.replica_hashes = [delta.replica_hash, *link.replica_hashes][: delta.retained_count]
        # Only a worker with admitted work has hand-offs that must pass between the parts.
        size = link.compute_slice_size(link.downlink) if link.planned_uplink else len(delta.delta)
        *offsets, last_offset = range(0, len(delta.delta), size)
        for offset in offsets:
            part = DeltaPart(offset, delta.delta[offset : offset + size])
            link.send_request(
                part, Done, RequestCost(RequestKind.TRANSFER, size), Resource.DOWNLINK
            )
        last = msgspec.structs.replace(delta, delta=delta.delta[last_offset:], offset=last_offset)
        cost = RequestCost(RequestKind.WEIGHTS, len(last.delta))
        start_time, is_queued = asyncio.get_running_loop().time(), bool(link.pending)
        reply = link.send_request(last, Done, cost, Resource.DOWNLINK)
        if not offsets:
            reply.add_done_callback(
                lambda _: link.record_download(len(last.delta), start_time, is_queued)
            )
        return reply

    def _create_download(self) -> ReplicaDownload:
        content = self._codec.encode_full(self._replicas[-1].values)
        download = ReplicaDownload(self._disk, self.replica_hash, content)
        if self._is_large:
            download.move_to_disk(expiry=self._get_attempt_number() + 2 * self._max_delta_count)
        return download

    async def _send_replica(self, link: WorkerLink) -> bool:
        """All downloads are of one replica for as long as possible, so that they can resume."""
        replica = self._download = self._download or self._create_download()
        start = 0
        if link.declared.download_hash == replica.replica_hash:
            start = min(max(link.declared.download_size, 0), replica.size - 1)
        link.declared = msgspec.structs.replace(link.declared, download_hash=None)
        replies, start_time = [], asyncio.get_running_loop().time()
        for offset in range(start, replica.size, CHUNK_SIZE):
            if (data := await replica.read_range(offset, CHUNK_SIZE)) is None:
                if self._download is replica:
                    self._download = None
                return False
            cost = RequestCost(RequestKind.WEIGHTS, len(data))
            chunk = WeightsChunk(replica.replica_hash, offset, bytes(data))
            replies.append(link.send_request(chunk, Done, cost))
            if len(replies) >= CHUNK_WINDOW and await replies[-CHUNK_WINDOW] is None:
                return False
        if await replies[-1] is None:
            return False
        link.record_download(replica.size - start, start_time)
        link.replica_hashes, link.archived_hashes = [replica.replica_hash], []
        return True


def _get_replica(state: StageState) -> Replica:
    return Replica(state.version, state.replica_hash, state.replica)
