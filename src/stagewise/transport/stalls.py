"""Records when the event loop did not run. Bytes that arrive meanwhile are read all at once."""

import asyncio
import math
from collections import deque

MIN_STALL_SECONDS = 0.1
"""The errors of shorter ones cancel in a `RateEstimator`."""
DRAIN_SECONDS = 0.05
"""After a stall, the loop reads the sockets' backlog for up to this time."""
MAX_STALL_COUNT = 16


class StallLog:
    """One task calls `sleep_until` continuously, with short intervals."""

    def __init__(self) -> None:
        self._due_time = math.inf
        self._stalls = deque[tuple[float, float]](maxlen=MAX_STALL_COUNT)
        """The end and the duration of each."""

    async def sleep_until(self, due_time: float) -> float:
        """Return by how many seconds the loop was late."""
        loop, self._due_time = asyncio.get_running_loop(), due_time
        try:
            await asyncio.sleep(due_time - loop.time())
        finally:
            self._due_time = math.inf
        if (seconds := max(0.0, loop.time() - due_time)) > MIN_STALL_SECONDS:
            self._stalls.append((loop.time(), seconds))
        return seconds

    def get_stall_seconds(self, interval_seconds: float) -> float:
        """Return the longest stall in the last `interval_seconds`, or 0."""
        now = asyncio.get_running_loop().time()
        seconds = now - self._due_time  # The loop can read its sockets before it runs its timers.
        for end_time, stall_seconds in reversed(self._stalls):
            if end_time < now - interval_seconds - DRAIN_SECONDS:
                break
            seconds = max(seconds, stall_seconds)
        return seconds if seconds > MIN_STALL_SECONDS else 0.0
