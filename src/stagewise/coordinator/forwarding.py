"""Forwards the messages between two verifiers whose link has failed, if the run needs both."""

import asyncio
import contextlib
import itertools
from collections.abc import Collection

from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.trusted import OpenForwarding
from stagewise.storage.blob_download import CHUNK_CHANNELS
from stagewise.transport.peers import Peers

FORWARDED_CHANNELS = ("hand_offs", "blobs", *CHUNK_CHANNELS)
RETRY_SECONDS = 0.2


class LinkForwarder:
    """The coordinator dials both ends, because verifiers need no access to its port."""

    def __init__(self, peers: Peers, group: asyncio.TaskGroup) -> None:
        self._peers = peers
        self._group = group
        self._tasks: dict[tuple[str, str, str], asyncio.Task[None]] = {}

    def set_links(self, links: Collection[tuple[str, str]]) -> None:
        routes = [
            (source, destination, channel)
            for link in links
            for source, destination in itertools.permutations(link, 2)
            for channel in FORWARDED_CHANNELS
        ]
        for route in [route for route in self._tasks if route not in routes]:
            self._tasks.pop(route).cancel()
        for route in routes:
            if route not in self._tasks:
                self._tasks[route] = self._group.create_task(self._maintain_route(*route))

    async def _maintain_route(self, source: str, destination: str, channel: str) -> None:
        while True:
            with contextlib.suppress(ConnectionError, RequestError):
                await self._forward_messages(source, destination, channel)
            await asyncio.sleep(RETRY_SECONDS)

    async def _forward_messages(self, source: str, destination: str, channel: str) -> None:
        """Both connections close together, so no message is lost from the middle of a stream."""
        key, reason = f"forward {source} {destination} {channel}", "the forwarding has ended"
        with contextlib.ExitStack() as stack:
            outgoing = await self._peers.get_connection(destination, key)
            stack.callback(outgoing.close, reason)
            incoming = await self._peers.get_connection(source, key)
            stack.callback(incoming.close, reason)
            outgoing.closed.add_done_callback(lambda _: incoming.close(reason))
            incoming.handler = lambda message: outgoing.call(message, Message)
            await incoming.call(OpenForwarding(destination, channel), Done)
            await asyncio.shield(incoming.closed)
