"""Limits the rate at which a large stage sends weights to workers that join or catch up.

Thirty downloads would fill the verifier's link. The oldest one comes first, because with equal
parts of the limit, each would outlast the deltas that lead from its replica to the newest.
"""

import asyncio
import heapq
import itertools
import math

from stagewise.storage.footprint import BACKGROUND_BYTES_PER_SECOND

IDLE_STEP_COUNT = 2
"""The limit ends if no step commits in this many times the duration of the last one."""
MAX_IDLE_SECONDS = 60.0
MAX_BURST_SECONDS = 0.05


class DownloadLimiter:
    """Delays nothing in a run that stalls, since it may be waiting for these downloads."""

    def __init__(self) -> None:
        self._commit_time = math.inf
        self._idle_time = self._next_time = -math.inf
        self._waiters: list[tuple[float, int, int, asyncio.Future[None]]] = []
        self._sequence_numbers = itertools.count()

    def is_active(self) -> bool:
        return asyncio.get_running_loop().time() < self._idle_time

    def record_commit(self) -> None:
        now = asyncio.get_running_loop().time()
        idle_seconds = min(IDLE_STEP_COUNT * (now - self._commit_time), MAX_IDLE_SECONDS)
        self._commit_time, self._idle_time = now, max(self._idle_time, now + idle_seconds)

    async def acquire_bytes(self, size: int, start_time: float) -> None:
        """Return when the transfer that began at `start_time` may send `size` more bytes."""
        loop = asyncio.get_running_loop()
        if not self.is_active():
            return
        if not self._waiters:
            loop.call_at(max(self._next_time, loop.time()), self._release_waiter)
        future = loop.create_future()
        heapq.heappush(self._waiters, (start_time, next(self._sequence_numbers), size, future))
        await future

    def _release_waiter(self) -> None:
        loop, (*_, size, future) = asyncio.get_running_loop(), heapq.heappop(self._waiters)
        start_time = max(self._next_time, loop.time() - MAX_BURST_SECONDS)
        self._next_time = min(start_time + size / BACKGROUND_BYTES_PER_SECOND, self._idle_time)
        if not future.cancelled():
            future.set_result(None)
        if self._waiters:
            loop.call_at(self._next_time, self._release_waiter)
