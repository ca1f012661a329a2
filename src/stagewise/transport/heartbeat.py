"""Detects the loss of a trusted peer sooner than a connection's idle timeout."""

import asyncio
from collections.abc import Callable

from stagewise.transport.connection import Connection

MAX_SILENT_TICKS = 4
SHORT_TICK_SECONDS = 0.05


def start_heartbeat(
    connection: Connection, timeout_seconds: float, on_silence: Callable[[], None] | None = None
) -> None:
    """Abort `connection` once it is silent for `timeout_seconds`. Both ends must call this alike.

    `on_silence` is called repeatedly during a silence that could make a worker late. Time is
    counted in ticks, so a pause of this process is no silence here.
    """
    loop = asyncio.get_running_loop()
    tick_seconds = SHORT_TICK_SECONDS if on_silence else timeout_seconds / MAX_SILENT_TICKS

    def handle_tick(sent_size: int, received_size: int, silent_count: int) -> None:
        silent_count = silent_count + 1 if connection.received_byte_count == received_size else 0
        if silent_count * tick_seconds >= timeout_seconds:
            connection.abort(f"{connection.peer_name} was silent for {timeout_seconds:g} s")
        if connection.is_closed:
            return
        if on_silence and silent_count >= MAX_SILENT_TICKS:
            on_silence()
        if connection.sent_byte_count == sent_size:
            connection.send_keepalive()
        sizes = connection.sent_byte_count, connection.received_byte_count
        loop.call_later(tick_seconds, handle_tick, *sizes, silent_count)

    handle_tick(-1, -1, 0)
