"""Bounds the time for which tasks that wake together keep the event loop from its sockets."""

import asyncio
from collections.abc import Callable

SLICE_SECONDS = 0.05


class TimeSlicer:
    """Defers its callers to a later iteration of the loop, once they have had `SLICE_SECONDS`."""

    def __init__(self) -> None:
        self._start_time: float | None = None

    async def wait_for_turn(self, get_time: Callable[[], float]) -> None:
        """`get_time` must advance within an iteration, which the loop's own clock need not."""
        while self._start_time is not None and get_time() - self._start_time > SLICE_SECONDS:
            await asyncio.sleep(0)
        if self._start_time is None:
            self._start_time = get_time()
            asyncio.get_running_loop().call_soon(self._end_slice)

    def _end_slice(self) -> None:
        self._start_time = None
