"""A dial is repeated while the network loses it, and not while the peer is busy."""

import asyncio
import contextlib
import socket
from unittest import mock

from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport import client_sockets
from stagewise.transport.authority import Authority
from stagewise.transport.identity import SECRET_BYTES
from stagewise.transport.tls import TlsNetwork


def test_listener_that_accepts_nothing_gets_one_socket(monkeypatch):
    async def dial_until_timeout(address):
        authority = Authority.create(bytes(SECRET_BYTES))
        network = TlsNetwork(authority.issue_credentials("verifier-1", 1), None)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(network.connect(address, "verifier-0"), 2.5)

    monkeypatch.setattr(client_sockets, "REDIAL_SECONDS", 1.0)
    socket_count = 0
    with socket.create_server(("127.0.0.1", 0)) as server:
        asyncio.run(dial_until_timeout(f"127.0.0.1:{server.getsockname()[1]}"))
        server.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            while True:
                server.accept()[0].close()
                socket_count += 1
    assert socket_count == 1


def test_dial_after_an_outage_overtakes_those_that_it_has_lost(monkeypatch):
    async def measure_delay(outage_seconds):
        loop = asyncio.get_running_loop()
        end_time = loop.time() + outage_seconds

        async def dial_addresses(host, port):
            if loop.time() < end_time:
                await asyncio.Future()
            return mock.sentinel.socket

        monkeypatch.setattr(client_sockets, "_dial_addresses", dial_addresses)
        assert await client_sockets.connect_socket("node.test", 1) is mock.sentinel.socket
        return loop.time() - end_time

    assert run_in_virtual_time(measure_delay(15.5)) <= client_sockets.REDIAL_SECONDS
