"""The verifier's end of one relay's session, and the channels of the workers to that relay."""

import asyncio
import contextlib

from stagewise.protocol.base import Done, Message
from stagewise.protocol.relay import ExpectWorker, HoldRequest
from stagewise.protocol.worker import CloseChannel, JoinChannel, OpenChannel
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host
from stagewise.verifier.scheduling.link import WorkerLink

TOKEN_SIZE = 16
JOIN_TIMEOUT_SECONDS = 30.0
RETRY_SECONDS = 2.0


class RelayHandle:
    """It is not used again once `connection` has closed."""

    def __init__(self, host: Host, connection: Connection, address: str) -> None:
        self.name = str(connection.peer_name)
        self.connection = connection
        self.tokens: dict[WorkerLink, bytes] = {}
        """Of the open channels."""
        self.is_disconnected_by_verifier = False
        self._host = host
        self._address = address
        self._events: dict[bytes, asyncio.Queue[Message]] = {}

    def add_event(self, event: JoinChannel | HoldRequest | CloseChannel) -> None:
        if event.token in self._events:
            self._events[event.token].put_nowait(event)

    async def maintain_channel(self, link: WorkerLink) -> None:
        """Run until the relay or the worker has left."""
        task = asyncio.create_task(self._repeat_channels(link))
        try:
            closed = self.connection.closed, link.connection.closed
            await asyncio.wait(closed, return_when=asyncio.FIRST_COMPLETED)
        finally:
            task.cancel()

    async def _repeat_channels(self, link: WorkerLink) -> None:
        while True:
            token = self._host.random.randbytes(TOKEN_SIZE)
            try:
                with contextlib.suppress(ConnectionError, TimeoutError):
                    await self._run_channel(link, token)
            finally:
                del self._events[token]
                self.tokens.pop(link, None)
                for connection in (self.connection, link.connection):
                    connection.notify(CloseChannel(token))
            await asyncio.sleep(RETRY_SECONDS)

    async def _run_channel(self, link: WorkerLink, token: bytes) -> None:
        events = self._events[token] = asyncio.Queue[Message]()
        await self.connection.call(ExpectWorker(token, link.connection.max_pause_seconds), Done)
        link.connection.notify(OpenChannel(token, self.name, self._address))
        async with asyncio.timeout(JOIN_TIMEOUT_SECONDS):
            await events.get()
        self.tokens[link] = token
        while isinstance(event := await events.get(), HoldRequest):
            link.set_held(event.number, event.is_held)
