"""A relay's copies of its stage's recent weight deltas, which it sends to several workers."""

import asyncio
from dataclasses import dataclass, field

from stagewise.protocol.relay import DeltaId, FetchDelta, PayloadContent
from stagewise.transport.connection import Connection

MAX_DELTA_COUNT = 8
BLOCK_COUNT, MIN_BLOCK_SIZE = 16, 16 * 1024
"""The verifier's requests to this relay wait behind one block."""


@dataclass(slots=True)
class _Copy:
    content: memoryview
    filled_size: int = 0
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)


class DeltaCache:
    """Fetches each delta from the verifier once, as far as a worker needs it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._copies: dict[DeltaId, _Copy] = {}

    async def read_range(self, delta_id: DeltaId, offset: int, size: int) -> memoryview:
        """Raise `RequestError` if the verifier no longer has the delta, or `ConnectionError`."""
        if (copy := self._copies.get(delta_id)) is None:
            copy = self._copies[delta_id] = _Copy(memoryview(bytearray(delta_id.size)))
            if len(self._copies) > MAX_DELTA_COUNT:
                del self._copies[next(iter(self._copies))]
        block_size = max(MIN_BLOCK_SIZE, -(-delta_id.size // BLOCK_COUNT))
        while copy.filled_size < offset + size:
            async with copy.lock:
                if (start := copy.filled_size) < offset + size:
                    request = FetchDelta(delta_id, start, block_size)
                    block = (await self._connection.call(request, PayloadContent)).content
                    copy.content[start : start + len(block)] = block
                    copy.filled_size += len(block)
        return copy.content[offset : offset + size]
