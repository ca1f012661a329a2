"""Bounds the memory of the uploads that wait for their attempt's turn."""

import asyncio

from stagewise.protocol.records import AttemptId
from stagewise.storage.footprint import UPLOAD_BUDGET_BYTES


class UploadBudget:
    """The oldest attempt never waits, so the budget cannot stop a step."""

    def __init__(self) -> None:
        self._reserved_bytes: dict[AttemptId, int] = {}
        self._released = asyncio.Event()

    def add_attempt(self, attempt: AttemptId) -> None:
        self._reserved_bytes[attempt] = 0

    async def reserve_bytes(self, attempt: AttemptId, size: int, upload_count: int) -> None:
        """Leave room for `upload_count` such uploads of each older attempt."""
        reserved = self._reserved_bytes
        while attempt in reserved:
            total = sum(
                max(value, upload_count * size) if key < attempt else value
                for key, value in reserved.items()
            )
            if attempt == min(reserved) or total + size <= UPLOAD_BUDGET_BYTES:
                reserved[attempt] += size
                return
            await self._released.wait()

    def release_attempt(self, attempt: AttemptId) -> None:
        self._reserved_bytes.pop(attempt, None)
        self._released.set()
        self._released.clear()
