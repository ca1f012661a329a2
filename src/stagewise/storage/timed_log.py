"""Notices a local log whose disk hangs. A blocked write cannot be cancelled, only reported."""

import asyncio
from collections.abc import Awaitable, Sequence
from typing import TypeVar

from stagewise.storage.log import LocalLog

HUNG_DISK_FACTOR = 15
"""The duration of one operation after which its node loses its role, in units of
`failover_seconds`. A sync can wait for seconds behind the snapshot of a stage."""

Result = TypeVar("Result")


def format_disk_delay(seconds: float) -> str:
    return f"a disk operation on the ledger has not finished in {seconds:.0f} s"


class TimedLog:
    """A `LocalLog` that knows the age of its oldest unfinished operation."""

    def __init__(self, log: LocalLog) -> None:
        self._log = log
        self._start_times: list[float] = []

    def get_delay_seconds(self) -> float:
        now = asyncio.get_running_loop().time()
        return now - min(self._start_times, default=now)

    def describe_delay(self, min_seconds: float) -> str | None:
        """Describe an unfinished operation that is older than `min_seconds`, if there is one."""
        seconds = self.get_delay_seconds()
        return format_disk_delay(seconds) if seconds > min_seconds else None

    async def get_length(self) -> int:
        return await self._time_operation(self._log.get_length())

    async def read(self, start: int, count: int) -> list[bytes]:
        return await self._time_operation(self._log.read(start, count))

    async def append(self, index: int, entries: Sequence[bytes]) -> bool:
        return await self._time_operation(self._log.append(index, entries))

    async def truncate(self, index: int, entry: bytes) -> None:
        await self._time_operation(self._log.truncate(index, entry))

    async def read_metadata(self, key: str) -> bytes | None:
        return await self._time_operation(self._log.read_metadata(key))

    async def write_metadata(self, key: str, value: bytes, is_durable: bool) -> None:
        await self._time_operation(self._log.write_metadata(key, value, is_durable))

    async def reload_from_disk(self) -> dict[str, bytes]:
        return await self._time_operation(self._log.reload_from_disk())

    async def quarantine_file(self) -> None:
        await self._time_operation(self._log.quarantine_file())

    async def close(self) -> None:
        await self._log.close()

    async def _time_operation(self, operation: Awaitable[Result]) -> Result:
        self._start_times.append(start_time := asyncio.get_running_loop().time())
        try:
            return await operation
        finally:
            self._start_times.remove(start_time)
