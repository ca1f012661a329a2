"""Detects that a relay is cut off from its workers, before a deadline blames one of them."""

import asyncio
from collections import deque
from collections.abc import Callable

from stagewise.protocol.base import Done
from stagewise.protocol.worker import PingChannel
from stagewise.transport.connection import MAX_UNSOLICITED_FRAME_BYTES, Connection
from stagewise.transport.heartbeat import MAX_SILENT_TICKS, SHORT_TICK_SECONDS
from stagewise.transport.stalls import StallLog

PINGS_PER_TICK = 2


class ChannelWatchdog:
    """Pings the workers in turn, so that replies arrive continuously at any round-trip time.

    A byte from any worker ends a silence, so hostile workers cannot cause one.
    """

    def __init__(self, on_silence: Callable[[float], None]) -> None:
        """`on_silence` is called with the duration so far, in each tick of a silence."""
        self._on_silence = on_silence
        self._byte_counts: dict[Connection, int] = {}
        self._stall_log = StallLog()
        self._idle_connections = deque[Connection]()
        """Those without an unanswered ping."""

    def add_connection(self, connection: Connection) -> None:
        connection.set_stall_log(self._stall_log)
        self._byte_counts[connection] = 0
        self._idle_connections.append(connection)
        connection.closed.add_done_callback(lambda _: self._byte_counts.pop(connection))

    async def watch_channels(self, is_in_use: Callable[[], bool]) -> None:
        """Run until cancelled."""
        loop, silent_count = asyncio.get_running_loop(), 0
        while True:
            await self._stall_log.sleep_until(loop.time() + SHORT_TICK_SECONDS)
            counts = {item: item.received_byte_count for item in self._byte_counts}
            is_silent = counts.items() <= self._byte_counts.items() and is_in_use()
            self._byte_counts, silent_count = counts, (silent_count + 1) * is_silent
            if silent_count >= MAX_SILENT_TICKS:
                self._on_silence(silent_count * SHORT_TICK_SECONDS)
            for _ in range(min(PINGS_PER_TICK, len(self._idle_connections)) * is_in_use()):
                self._send_ping(self._idle_connections.popleft())

    def _send_ping(self, connection: Connection) -> None:
        def handle_reply(call: asyncio.Future[Done]) -> None:
            if not (call.cancelled() or call.exception()):
                self._idle_connections.append(connection)

        call = connection.call(PingChannel(), Done, MAX_UNSOLICITED_FRAME_BYTES)
        call.add_done_callback(handle_reply)
