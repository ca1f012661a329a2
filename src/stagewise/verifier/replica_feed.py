"""Brings workers' replicas up to the committed weights: by deltas, or by a resumable download."""

import asyncio
from dataclasses import dataclass

from stagewise.codecs.replica import ReplicaCodec
from stagewise.protocol.base import Done
from stagewise.protocol.worker import Ready, WeightsChunk, WeightsDelta
from stagewise.training.state import StageState, StateUpdate
from stagewise.verifier.link import RequestKind, WorkerLink

CHUNK_SIZE = 256 * 1024
CHUNK_WINDOW = 8
MIN_DELTA_COUNT = 8
# The verifier does not measure downlinks. Deadlines assume this multiple of the uplink.
DOWNLINK_RATIO = 2


@dataclass(frozen=True)
class _FullReplica:
    replica_hash: str
    content: memoryview


class ReplicaFeed:
    """The committed replica of one stage, and the recent deltas that lead to it."""

    def __init__(self, codec: ReplicaCodec, state: StageState) -> None:
        self._codec = codec
        self._state = state
        self._deltas: dict[str, WeightsDelta] = {}
        """By the hash of the replica that each applies to, oldest first."""
        self._max_delta_count = max(MIN_DELTA_COUNT, codec.full_size // codec.delta_size)
        self._full: _FullReplica | None = None

    @property
    def replica_hash(self) -> str:
        return self._state.replica_hash

    def publish_state(self, state: StageState, delta: memoryview) -> None:
        """Advance by one committed step."""
        if state.replica_hash != self.replica_hash:
            self._deltas[self.replica_hash] = WeightsDelta(
                self.replica_hash, state.replica_hash, delta
            )
            self._deltas.pop(state.replica_hash, None)
        self._state = state
        if len(self._deltas) > self._max_delta_count:
            del self._deltas[next(iter(self._deltas))]
        if self._full is not None and not self._can_reach_current(self._full.replica_hash):
            self._full = None

    def adopt_declared_replica(self, link: WorkerLink) -> None:
        known = filter(self._can_reach_current, link.declared.replica_hashes)
        link.replica_hash = next(known, None)

    def push_provisional_delta(self, link: WorkerLink, update: StateUpdate) -> None:
        """Send the delta of a prepared step, so that its download overlaps the commit."""
        if link.replica_hash == self.replica_hash:
            delta = WeightsDelta(self.replica_hash, update.state.replica_hash, update.replica_delta)
            self._send_weights(link, delta, len(delta.delta))
            link.replica_hash, link.provisional_hash = delta.base_hash, delta.replica_hash

    def push_last_delta(self, link: WorkerLink) -> None:
        """Send the delta without waiting, if it is all that the worker lacks."""
        if link.provisional_hash == self.replica_hash:
            link.replica_hash = link.provisional_hash
        link.provisional_hash = None
        delta = self._deltas.get(link.replica_hash or "")
        if delta is not None and delta.replica_hash == self.replica_hash:
            self._send_weights(link, delta, len(delta.delta))

    async def synchronize_replica(self, link: WorkerLink) -> bool:
        """Send what the worker lacks. Return False if it failed to apply something."""
        while link.replica_hash != self.replica_hash:
            delta = self._deltas.get(link.replica_hash or "")
            if delta is None:
                has_succeeded = await self._send_full_replica(link)
            elif delta.replica_hash == self.replica_hash:
                self.push_last_delta(link)
                has_succeeded = True
            else:
                has_succeeded = await self._send_weights(link, delta, len(delta.delta)) is not None
            if not has_succeeded:
                link.replica_hash = None
                return False
        return True

    def _can_reach_current(self, replica_hash: str) -> bool:
        return replica_hash == self.replica_hash or replica_hash in self._deltas

    def _send_weights(
        self, link: WorkerLink, request: WeightsDelta | WeightsChunk, size: int
    ) -> asyncio.Future[Done | None]:
        link.replica_hash, link.provisional_hash = request.replica_hash, None
        return link.send_request(request, Done, RequestKind.WEIGHTS, size // DOWNLINK_RATIO)

    async def _send_full_replica(self, link: WorkerLink) -> bool:
        if self._full is None:
            content = self._codec.encode_full(self._state.replica)
            self._full = _FullReplica(self.replica_hash, content)
        full = self._full
        start = 0
        if link.declared.download_hash == full.replica_hash:
            start = min(max(link.declared.download_size, 0), len(full.content) - 1)
        link.declared = Ready([], None, 0)
        replies = []
        for offset in range(start, len(full.content), CHUNK_SIZE):
            data = bytes(full.content[offset : offset + CHUNK_SIZE])
            chunk = WeightsChunk(full.replica_hash, offset, data)
            replies.append(self._send_weights(link, chunk, len(data)))
            if len(replies) >= CHUNK_WINDOW and await replies[-CHUNK_WINDOW] is None:
                return False
        return await replies[-1] is not None
