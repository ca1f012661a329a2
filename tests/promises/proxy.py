"""Loopback proxies that partition a cluster, with one listener for each pair of nodes.

A blocked direction keeps its bytes and its end of stream until it heals, as TCP retransmission
does. The opposite direction is unaffected, so a partition can be one-way.
"""

import asyncio
import contextlib
import socket
import threading
from collections.abc import Callable

import uvloop

from stagewise.transport.peers import parse_address

CHUNK_BYTES = 2**18
BLOCKED_POLL_SECONDS = 0.05


class ProxyNetwork:
    """Runs the proxies on a thread of its own until `close`."""

    def __init__(self) -> None:
        self.is_blocked: Callable[[str, str], bool] = lambda sender, receiver: False
        self._loop = uvloop.new_event_loop()
        self._servers: list[asyncio.Server] = []
        self._thread = threading.Thread(target=self._loop.run_forever, daemon=True)
        self._thread.start()

    def add_route(self, client: str, server: str, server_address: str) -> str:
        """Return the address at which `client` reaches `server`."""

        async def relay_connection(
            client_reader: asyncio.StreamReader, client_writer: asyncio.StreamWriter
        ) -> None:
            with contextlib.closing(client_writer), contextlib.suppress(OSError):
                await self._wait_until_unblocked(client, server)
                await self._wait_until_unblocked(server, client)
                reader, writer = await asyncio.open_connection(*parse_address(server_address))
                with contextlib.closing(writer):
                    await asyncio.gather(
                        self._relay_bytes(client, server, client_reader, writer),
                        self._relay_bytes(server, client, reader, client_writer),
                    )

        listener = socket.create_server(("127.0.0.1", 0))
        starting = asyncio.start_server(relay_connection, sock=listener, limit=CHUNK_BYTES)
        self._servers.append(asyncio.run_coroutine_threadsafe(starting, self._loop).result())
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def close(self) -> None:
        asyncio.run_coroutine_threadsafe(self._stop_relays(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _stop_relays(self) -> None:
        self._loop.set_exception_handler(lambda loop, context: None)
        for server in self._servers:
            server.close()
        tasks = asyncio.all_tasks() - {asyncio.current_task()}
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _wait_until_unblocked(self, sender: str, receiver: str) -> None:
        while self.is_blocked(sender, receiver):
            await asyncio.sleep(BLOCKED_POLL_SECONDS)

    async def _relay_bytes(
        self, sender: str, receiver: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        # uvloop raises RuntimeError for a write to a closed transport.
        with contextlib.suppress(OSError, RuntimeError):
            while chunk := await reader.read(CHUNK_BYTES):
                await self._wait_until_unblocked(sender, receiver)
                writer.write(chunk)
                await writer.drain()
        await self._wait_until_unblocked(sender, receiver)
        writer.close()
