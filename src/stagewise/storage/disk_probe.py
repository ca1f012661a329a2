"""Tells a mirror that waits for its disk from one that is silent."""

import asyncio
import contextlib
import math

from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import DiskDelay, GetDiskDelay
from stagewise.storage.quorum import LEDGER_CHANNEL
from stagewise.storage.timed_log import HUNG_DISK_FACTOR, format_disk_delay
from stagewise.transport.peers import Peers

PROBE_FACTOR = 0.5
"""The interval of the probes of a mirror whose reply is late, in units of `failover_seconds`."""


class DiskProbe:
    """The disk of the mirror `name`, as its last probe found it."""

    def __init__(self, peers: Peers, name: str, failover_seconds: float) -> None:
        self._peers, self._name, self._failover_seconds = peers, name, failover_seconds
        self.description: str | None = None
        """Of an unfinished disk operation."""
        self.busy_time = -math.inf
        """When a probe last found an operation that is unfinished, and does not count as hung."""

    async def request_delay(self) -> None:
        seconds = 0.0
        with contextlib.suppress(OSError, RequestError):
            async with asyncio.timeout(self._failover_seconds):
                reply = await self._peers.call(
                    self._name, GetDiskDelay(), DiskDelay, LEDGER_CHANNEL
                )
                seconds = reply.seconds
        self.description = format_disk_delay(seconds) if seconds else None
        if 0 < seconds <= HUNG_DISK_FACTOR * self._failover_seconds:
            self.busy_time = asyncio.get_running_loop().time()

    async def repeat_requests(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(PROBE_FACTOR * self._failover_seconds)
            await self.request_delay()
