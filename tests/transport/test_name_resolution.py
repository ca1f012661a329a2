"""Dead, slow and changing names, and both address families, on loopback."""

import asyncio
import contextlib
import socket
import subprocess
import sys

import pytest
from aiohttp import web

from stagewise.config import ClusterConfig
from stagewise.storage.etcd_log import EtcdLog
from stagewise.transport.authority import Authority
from stagewise.transport.peers import parse_address
from stagewise.transport.resolver import resolve_host
from stagewise.transport.system import run_event_loop
from stagewise.transport.tls import TlsNetwork
from tests.resolver import MockResolver, needs_ipv6

AUTHORITY = Authority.create(bytes(32))
OPERATOR = AUTHORITY.issue_credentials("operator")
DIAL_COUNT = 64
"""More than any event loop's pool has threads."""


@pytest.fixture(params=[run_event_loop, asyncio.run], ids=["uvloop", "asyncio"])
def run_with_resolver(request, monkeypatch):
    async def run_test(test):
        records = {"node.test": ["127.0.0.1"], "dead.test": socket.EAI_AGAIN}
        resolver = MockResolver(monkeypatch, records)
        resolver.blocked_names.add("dead.test")
        try:
            async with asyncio.timeout(120):
                await test(resolver)
        finally:
            resolver.release.set()
            await asyncio.sleep(0.05)

    return lambda test: request.param(run_test(test))


@contextlib.asynccontextmanager
async def serve_node(host):
    network = TlsNetwork(AUTHORITY.issue_credentials("verifier-0"), None)
    with contextlib.closing(await network.listen(f"{host}:0", lambda _: None)) as listener:
        yield parse_address(listener.address)[1]


async def dial_node(host, port):
    connection = await TlsNetwork(OPERATOR, None).connect(f"{host}:{port}", "verifier-0")
    assert connection.peer_name == "verifier-0"
    connection.close("the test ended")


def test_abandoned_dials_of_a_dead_name_share_one_lookup_and_block_no_other(run_with_resolver):
    async def run_test(resolver):
        async with serve_node("127.0.0.1") as port:
            for _ in range(DIAL_COUNT):
                with pytest.raises(TimeoutError):
                    await asyncio.wait_for(dial_node("dead.test", port), 0.005)
            last_dial = asyncio.create_task(dial_node("dead.test", port))
            await dial_node("node.test", port)
            resolver.release.set()
            with pytest.raises(ConnectionError, match="its name cannot be resolved"):
                await last_dial
            assert resolver.lookup_counts["dead.test"] == 1

    run_with_resolver(run_test)


def test_known_name_works_during_a_nameserver_outage_until_its_record_is_deleted(run_with_resolver):
    async def run_test(resolver):
        async with serve_node("127.0.0.1") as port:
            await dial_node("node.test", port)
            resolver.records["node.test"] = socket.EAI_AGAIN
            await dial_node("node.test", port)
            resolver.blocked_names.add("node.test")
            await dial_node("node.test", port)
            resolver.records["node.test"] = socket.EAI_NONAME
            resolver.release.set()
            with pytest.raises(ConnectionError):
                while True:
                    await dial_node("node.test", port)

    run_with_resolver(run_test)


def test_changed_record_replaces_the_last_answer(run_with_resolver):
    async def get_address():
        return (await resolve_host("node.test", 1))[0][4][0]

    async def run_test(resolver):
        assert await get_address() == "127.0.0.1"
        resolver.records["node.test"] = ["127.0.0.2"]
        while await get_address() != "127.0.0.2":
            await asyncio.sleep(0.01)

    run_with_resolver(run_test)


def test_dead_lookup_does_not_prevent_the_exit_of_a_command():
    program = """
import asyncio, contextlib, socket, threading
from stagewise.transport.resolver import resolve_host
socket.getaddrinfo = lambda *arguments, **options: threading.Event().wait()
with contextlib.suppress(TimeoutError):
    asyncio.run(asyncio.wait_for(resolve_host("dead.test", 1), 0.1))
"""
    assert subprocess.run([sys.executable, "-c", program], timeout=120).returncode == 0


def test_etcd_endpoints_use_the_same_resolver(run_with_resolver):
    async def handle_request(request):
        return web.json_response({"header": {}, "count": "7"})

    async def run_test(resolver):
        runner = web.ServerRunner(web.Server(handle_request))
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        urls = tuple(f"http://{name}.test:{runner.addresses[0][1]}" for name in ("dead", "node"))
        log = EtcdLog(ClusterConfig(etcd_endpoints=urls, failover_seconds=4), "run")
        assert await log.get_length() == 7
        assert resolver.lookup_counts["dead.test"] == 1
        await log.close()
        await runner.cleanup()

    run_with_resolver(run_test)


@needs_ipv6
@pytest.mark.parametrize(
    ("addresses", "dialled_hosts"),
    [
        (["::1"], ["node.test"]),
        (["::1", "127.0.0.1", "127.0.0.1"], ["[::1]", "127.0.0.1"]),
        (["::"], ["[::1]", "127.0.0.1"]),
        (["2001:db8::1", "127.0.0.1"], ["127.0.0.1"]),
    ],
)
def test_node_listens_on_each_local_address_of_a_name(run_with_resolver, addresses, dialled_hosts):
    async def run_test(resolver):
        resolver.records["node.test"] = addresses
        async with serve_node("node.test") as port:
            for host in dialled_hosts:
                await dial_node(host, port)

    run_with_resolver(run_test)
