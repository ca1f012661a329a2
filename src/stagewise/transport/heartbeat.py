"""Detects the loss of a trusted peer sooner than a connection's idle timeout."""

import asyncio

from stagewise.transport.connection import Connection

MAX_SILENT_TICKS = 4


def start_heartbeat(connection: Connection, timeout_seconds: float) -> None:
    """Abort `connection` once it is silent for `timeout_seconds`. Both ends must call this.

    Time is counted in ticks, so a pause of this process aborts nothing here.
    """
    loop, tick_seconds = asyncio.get_running_loop(), timeout_seconds / MAX_SILENT_TICKS

    def handle_tick(byte_count: int, silent_count: int) -> None:
        silent_count = silent_count + 1 if connection.received_byte_count == byte_count else 0
        if silent_count >= MAX_SILENT_TICKS:
            connection.abort(f"{connection.peer_name} was silent for {timeout_seconds:g} s")
        if not connection.is_closed:
            connection.send_keepalive()
            loop.call_later(tick_seconds, handle_tick, connection.received_byte_count, silent_count)

    handle_tick(-1, 0)
