"""A relay's connections to the other relays of its stage and of the adjacent ones."""

import asyncio
import logging
import math

from stagewise.protocol.relay import FetchPayload, PayloadContent
from stagewise.transport.connection import Connection
from stagewise.transport.heartbeat import start_heartbeat
from stagewise.transport.host import Host

logger = logging.getLogger(__name__)

RETRY_SECONDS = 5.0


class RelayPeers:
    """Only the first dial of a peer delays a fetch. After a failure, dials run beside them."""

    def __init__(self, host: Host, timeout_seconds: float) -> None:
        self._host = host
        self._timeout_seconds = timeout_seconds
        self._dials: dict[tuple[str, str], asyncio.Task[Connection | None]] = {}
        self._failure_times: dict[tuple[str, str], float] = {}

    async def fetch_content(self, request: FetchPayload) -> bytes | None:
        """Return None if the peer is unreachable."""
        key = request.reference.relay_name, request.reference.address
        loop, dial = asyncio.get_running_loop(), self._dials.get(key)
        if dial is None or (dial.done() and not _is_open(dial.result())):
            if loop.time() < self._failure_times.get(key, -math.inf) + RETRY_SECONDS:
                return None
            dial = self._dials[key] = asyncio.create_task(self._dial_peer(*key))
        if key in self._failure_times:
            return None
        try:
            if (connection := await asyncio.shield(dial)) is not None:
                return (await connection.call(request, PayloadContent)).content
        except ConnectionError as error:
            self._record_failure(key, error)
        return None

    def close(self) -> None:
        for dial in self._dials.values():
            if not (dial.cancel() or dial.cancelled()) and (connection := dial.result()):
                connection.close("the relay's session has ended")

    async def _dial_peer(self, name: str, address: str) -> Connection | None:
        try:
            async with asyncio.timeout(self._timeout_seconds):
                connection = await self._host.network.connect(address, name)
        except (ConnectionError, TimeoutError) as error:
            self._record_failure((name, address), error)
            return None
        start_heartbeat(connection, self._timeout_seconds)
        self._failure_times.pop((name, address), None)
        return connection

    def _record_failure(self, key: tuple[str, str], error: OSError) -> None:
        if key not in self._failure_times:
            logger.warning("hand-offs from %s at %s pass through the verifiers: %r", *key, error)
        self._failure_times[key] = asyncio.get_running_loop().time()


def _is_open(connection: Connection | None) -> bool:
    return connection is not None and not connection.is_closed
