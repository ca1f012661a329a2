"""Limits the rate of TLS handshakes, which anyone can request and the event loop computes."""

import asyncio
from collections import deque

from stagewise.transport.token_bucket import TokenBucket

MAX_HANDSHAKE_BURST_COUNT, MAX_HANDSHAKES_PER_SECOND = 1000, 250
POLL_SECONDS = 0.02


class HandshakeQueue:
    """Serves the source addresses in round-robin order, so that one cannot lock out another."""

    def __init__(self) -> None:
        self._bucket = TokenBucket(MAX_HANDSHAKE_BURST_COUNT, MAX_HANDSHAKES_PER_SECOND)
        self._waiters: dict[str, deque[asyncio.Event]] = {}
        self._timer: asyncio.TimerHandle | None = None

    async def wait_for_turn(self, source: str) -> None:
        waiter = asyncio.Event()
        self._waiters.setdefault(source, deque()).append(waiter)
        if self._timer is None:
            self._release_waiters()
        try:
            await waiter.wait()
        finally:
            if not waiter.is_set():
                self._waiters[source].remove(waiter)
                if not self._waiters[source]:
                    del self._waiters[source]

    def _release_waiters(self) -> None:
        while self._waiters and self._bucket.take_tokens():
            source = next(iter(self._waiters))
            waiters = self._waiters.pop(source)
            waiters.pop().set()  # The newest, because the oldest clients may have timed out.
            if waiters:
                self._waiters[source] = waiters
        self._timer = None
        if self._waiters:
            self._timer = asyncio.get_running_loop().call_later(POLL_SECONDS, self._release_waiters)
