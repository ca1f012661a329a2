"""Real TLS connections on loopback, on uvloop and on the standard event loop."""

import asyncio
import contextlib
import gc
import os
import random
import socket
import ssl
import sys
import threading
import weakref

import pytest
from cryptography import x509

from stagewise.config import ClusterConfig
from stagewise.protocol.base import Done
from stagewise.protocol.framing import FrameKind, encode_frame
from stagewise.protocol.worker import Challenge, Hello, LinkSample, Tensors
from stagewise.transport.authority import Authority
from stagewise.transport.link import LinkProfile
from stagewise.transport.peers import Peers, parse_address
from stagewise.transport.system import create_host, run_event_loop
from stagewise.transport.tls import (
    _SO_MAX_PACING_RATE,
    MIN_THREADED_FRAME_BYTES,
    TlsNetwork,
    create_tls_context,
)

AUTHORITY = Authority.create(bytes(32))
OPERATOR = AUTHORITY.issue_credentials("operator")
OTHER_RUN = Authority.create(bytes(range(32))).issue_credentials("operator")


class EchoServer:
    """Replies to `Hello` with the peer's name, and echoes other requests."""

    def __init__(self, uses_threads):
        self.connections = []
        self.frame_size = MIN_THREADED_FRAME_BYTES * uses_threads

    async def start(self, address="127.0.0.1:0"):
        network = TlsNetwork(AUTHORITY.issue_credentials("verifier-0"), None, self.frame_size)
        self.listener = await network.listen(address, self.accept_connection)

    def accept_connection(self, connection):
        self.connections.append(connection)
        name = Challenge(str(connection.peer_name).encode())
        connection.handler = lambda message: name if isinstance(message, Hello) else message

    async def connect(self, identity=OPERATOR.authority_certificate, name="verifier-0"):
        return await TlsNetwork(identity, None, self.frame_size).connect(
            self.listener.address, name
        )


@pytest.fixture(params=[False, True], ids=["event_loop", "threads"])
def uses_threads(request):
    return request.param


@pytest.fixture(params=[run_event_loop, asyncio.run], ids=["uvloop", "asyncio"])
def run_with_server(request, uses_threads):
    async def run_test(test):
        server = EchoServer(uses_threads)
        await server.start()
        try:
            await test(server)
        finally:
            server.listener.close()
            await asyncio.sleep(0.05)

    return lambda test: request.param(run_test(test))


def test_one_port_serves_trusted_nodes_and_workers(run_with_server):
    async def run_test(server):
        for identity, name in [(OPERATOR, b"operator"), (OPERATOR.authority_certificate, b"None")]:
            connection = await server.connect(identity)
            assert connection.peer_name == "verifier-0"
            assert await connection.call(Hello(1), Challenge) == Challenge(name)

    run_with_server(run_test)


def test_frames_stay_in_order_behind_a_large_payload(run_with_server):
    async def run_test(server):
        connection = await server.connect(OPERATOR)
        sizes = [10, 20 * 2**20, 10, 2**19, 2**20, 10]
        requests = [Tensors([bytes([index]) * size]) for index, size in enumerate(sizes)]
        calls = [connection.call(request, Tensors) for request in requests]
        assert connection.queued_byte_count > 2**20
        assert await asyncio.gather(*calls) == requests
        assert connection.queued_byte_count == 0

    run_with_server(run_test)


def test_frames_of_any_size_pass_in_both_directions_at_once(run_with_server):
    async def run_test(server):
        generator = random.Random(0)
        connections = [await server.connect(OPERATOR) for _ in range(3)]
        sizes = [int(2 ** generator.uniform(0, 22)) for _ in range(150)]
        messages = [Tensors([generator.randbytes(size)]) for size in sizes]
        replies = [generator.choice(connections).call(item, Tensors) for item in messages]
        assert await asyncio.gather(*replies) == messages

    run_with_server(run_test)


@pytest.mark.parametrize("uses_threads", [True])
def test_only_a_large_frame_starts_threads_and_they_end_with_the_connection(run_with_server):
    async def run_test(server):
        earlier_threads = set(threading.enumerate())

        def count_threads():
            return sum(item.name == "tls" for item in set(threading.enumerate()) - earlier_threads)

        connection = await server.connect(OPERATOR)
        await connection.call(Tensors([bytes(50_000)]), Tensors)
        assert count_threads() == 0
        await connection.call(Tensors([bytes(2**21)]), Tensors)
        assert count_threads() == 2
        reply = connection.call(Tensors([bytes(2**26)]), Tensors)
        connection.abort("the test has ended")
        with pytest.raises(ConnectionError):
            await reply
        async with asyncio.timeout(30):
            await server.connections[0].closed
            while count_threads():
                await asyncio.sleep(0.01)

    run_with_server(run_test)


@pytest.mark.parametrize("uses_threads", [True])
def test_thread_closes_the_connection_after_an_invalid_record(run_with_server):
    async def run_test(server):
        connection = await server.connect(OPERATOR)
        await connection.call(Tensors([bytes(2**21)]), Tensors)
        descriptor = connection._stream._transport.get_extra_info("socket").fileno()
        os.write(descriptor, b"\x17\x03\x03\x00\x20" + bytes(32))
        async with asyncio.timeout(10):
            assert "bad record mac" in await server.connections[0].closed
            await connection.closed

    run_with_server(run_test)


@pytest.mark.parametrize("uses_threads", [True])
def test_thread_reports_the_progress_of_a_slow_frame(run_with_server):
    async def run_test(server):
        connection = await server.connect(OPERATOR)
        frame = encode_frame(FrameKind.NOTIFICATION, 0, Tensors([bytes(2**21)]))
        async with asyncio.timeout(30):
            for start in range(0, len(frame) // 2, 1000):
                connection._stream.write(frame[start : start + 1000])
                await asyncio.sleep(0.01)
                if server.connections[0].received_byte_count > 50_000:
                    return
        pytest.fail("received_byte_count did not follow the incomplete frame")

    run_with_server(run_test)


@pytest.mark.parametrize("uses_threads", [True])
def test_platform_without_the_kernel_uses_the_event_loop(run_with_server, monkeypatch, caplog):
    async def run_test(server):
        connection, message = await server.connect(OPERATOR), Tensors([bytes(2**21)])
        assert await connection.call(message, Tensors) == message

    monkeypatch.setitem(sys.modules, "stagewise.transport.tls_socket", None)
    run_with_server(run_test)
    assert "TLS runs on the event loop" in caplog.text


def test_server_of_another_name_or_run_is_refused(run_with_server):
    async def run_test(server):
        for identity, name in [(OPERATOR, "verifier-1"), (OTHER_RUN, "verifier-0")]:
            with pytest.raises(ConnectionError, match="another node or belongs to another run"):
                await server.connect(identity, name)

    run_with_server(run_test)


def test_client_of_another_run_or_tls_version_is_refused(run_with_server):
    foreign_context = create_tls_context(OTHER_RUN, is_server=False)
    foreign_context.check_hostname = False
    foreign_context.verify_mode = ssl.CERT_NONE
    old_context = create_tls_context(OPERATOR, is_server=False)
    old_context.minimum_version = old_context.maximum_version = ssl.TLSVersion.TLSv1_2

    async def run_test(server):
        for context in (foreign_context, old_context):
            with pytest.raises((OSError, asyncio.IncompleteReadError)):
                reader, _ = await asyncio.open_connection(
                    *parse_address(server.listener.address),
                    ssl=context,
                    server_hostname="verifier-0",
                )
                await reader.readexactly(1)
        assert not server.connections

    run_with_server(run_test)


def test_certificates_are_valid_at_any_date():
    certificate = x509.load_pem_x509_certificate(OPERATOR.certificate_and_key.encode())
    assert certificate.not_valid_before_utc.year < 1970
    assert certificate.not_valid_after_utc.year == 9999


def test_oversized_sender_receives_the_reason(run_with_server):
    async def run_test(server):
        other_client, sender = await server.connect(), await server.connect()
        with pytest.raises(ConnectionError, match="exceeds the limit of 4096"):
            await sender.call(LinkSample(bytes(20_000_000)), Done)
        await other_client.call(Hello(1), Challenge)

    run_with_server(run_test)


@pytest.mark.parametrize("link", [None, LinkProfile(4e8, 2e8, 0.004)])
def test_close_delivers_queued_messages_first(run_with_server, tmp_path, link):
    async def run_test(server):
        network = create_host(tmp_path, OPERATOR, link).network
        connection = await network.connect(server.listener.address, "verifier-0")
        message = LinkSample(bytes(range(256)) * 16384)
        assert await connection.call(message, LinkSample) == message
        received = []
        server.connections[0].handler = received.append
        for _ in range(3):
            connection.notify(message)
        connection.close("finished")
        assert await server.connections[0].closed == "finished"
        assert received == [message] * 3

    run_with_server(run_test)


def test_idle_anonymous_connections_do_not_lock_out_new_ones(run_with_server):
    async def run_test(server):
        server.listener.max_anonymous_count = 16
        worker = await server.connect()
        await worker.call(Hello(1), Challenge)
        server.connections[0].max_frame_bytes = 10_000
        idle = [await server.connect() for _ in range(20)]
        address = parse_address(server.listener.address)
        sockets = [await asyncio.open_connection(*address) for _ in range(40)]
        assert "unauthenticated" in await idle[0].closed
        assert await sockets[0][0].read() == b""
        for connection in (worker, await server.connect()):
            await connection.call(Hello(1), Challenge)
        for _, writer in sockets:
            writer.close()

    run_with_server(run_test)


def test_waiting_sockets_are_accepted_in_few_iterations_of_the_event_loop(run_with_server):
    async def run_test(server):
        address = parse_address(server.listener.address)
        with contextlib.ExitStack() as stack:
            for _ in range(100):
                stack.enter_context(socket.create_connection(address))
            for _ in range(10):
                await asyncio.sleep(0)
            assert len(server.listener._anonymous_sources) == 100

    run_with_server(run_test)


def test_handshakes_beyond_the_rate_are_refused_only_for_their_source(run_with_server, monkeypatch):
    monkeypatch.setattr("stagewise.transport.tls.MAX_HANDSHAKE_BURST_COUNT", 5, raising=False)
    monkeypatch.setattr("stagewise.transport.tls.MAX_HANDSHAKES_PER_SECOND", 1e-9, raising=False)

    async def run_test(server):
        for _ in range(5):
            await server.connect()
        with pytest.raises(ConnectionError):
            await server.connect()
        _, writer = await asyncio.open_connection(
            *parse_address(server.listener.address),
            ssl=create_tls_context(OPERATOR, is_server=False),
            server_hostname="verifier-0",
            local_addr=("127.0.0.2", 0),
        )
        writer.transport.abort()

    run_with_server(run_test)


def test_peers_share_a_dial_and_redial_after_a_restart(run_with_server, tmp_path):
    async def run_test(server):
        address = server.listener.address
        peers = Peers(create_host(tmp_path, OPERATOR), ClusterConfig(verifiers=(address,)))
        channels = ["control", "control", "bulk"]
        await asyncio.gather(*(peers.call("verifier-0", Hello(1), Challenge, c) for c in channels))
        assert len(server.connections) == 2
        connection = await peers.get_connection("verifier-0")
        server.listener.close()
        await connection.closed
        with pytest.raises(ConnectionError, match="cannot connect to verifier-0"):
            await peers.call("verifier-0", Hello(1), Challenge)
        await server.start(address)
        await peers.call("verifier-0", Hello(1), Challenge)
        dial = asyncio.create_task(peers.get_connection("verifier-0", "bulk"))
        await asyncio.sleep(0)
        peers.close()
        for call in (dial, peers.get_connection("verifier-0")):
            with pytest.raises(ConnectionError):
                await call

    run_with_server(run_test)


@pytest.mark.parametrize("link", [None, LinkProfile()], ids=["direct", "shaped"])
def test_closed_connection_frees_its_tls_buffers_without_garbage_collection(
    run_with_server, tmp_path, link
):
    def count_tls_objects():
        return sum(type(item) is ssl.SSLObject for item in gc.get_objects())

    async def run_test(server):
        network = create_host(tmp_path, OPERATOR.authority_certificate, link).network
        initial_count = count_tls_objects()
        for _ in range(10):
            connection = await network.connect(server.listener.address, "verifier-0")
            await connection.call(Hello(1), Challenge)
            connection.close("the test ended")
            await server.connections[-1].closed
        # The last connections may still be closing.
        assert count_tls_objects() - initial_count <= 4

    gc.disable()
    try:
        run_with_server(run_test)
    finally:
        gc.enable()


def test_closed_connection_is_freed_without_garbage_collection(run_with_server):
    async def run_test(server):
        connection = await server.connect()
        await connection.call(Hello(1), Challenge)
        references = [weakref.ref(connection), weakref.ref(server.connections.pop())]
        connection.close("the test ended")
        del connection
        async with asyncio.timeout(30):
            while any(reference() is not None for reference in references):
                await asyncio.sleep(0.01)

    gc.disable()
    try:
        run_with_server(run_test)
    finally:
        gc.enable()


def test_pacing_rate_reaches_the_socket_and_is_ignored_after_a_close(run_with_server):
    async def run_test(server):
        connection = await server.connect()
        await connection.call(Hello(1), Challenge)
        (server_end,) = server.connections
        server_end.set_pacing_rate(750_000)
        server_socket = server_end._stream._transport.get_extra_info("socket")
        assert server_socket.getsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE) == 750_000
        connection.close("the test ended")
        await server_end.closed
        server_end.set_pacing_rate(1)

    run_with_server(run_test)


def test_connect_tries_the_next_address_while_the_first_is_silent(run_with_server, monkeypatch):
    async def run_test(server):
        _, port = parse_address(server.listener.address)
        resolve_address = socket.getaddrinfo

        def resolve_name(host, requested_port, **options):
            ports = [silent.getsockname()[1], port] if host == "localhost" else [requested_port]
            return [resolve_address("127.0.0.1", each, **options)[0] for each in ports]

        # Linux drops further connection requests while the backlog is full.
        with (
            socket.create_server(("127.0.0.1", 0), backlog=0) as silent,
            socket.create_connection(silent.getsockname()),
        ):
            monkeypatch.setattr(socket, "getaddrinfo", resolve_name)
            connection = await TlsNetwork(OPERATOR, None).connect(f"localhost:{port}", "verifier-0")
        await connection.call(Hello(1), Challenge)

    run_with_server(run_test)


@pytest.mark.skipif(not hasattr(os, "memfd_create"), reason="needs memfd_create")
def test_key_loads_without_a_usable_temporary_directory(monkeypatch, tmp_path):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path / "missing"))
    assert create_tls_context(OPERATOR, is_server=True).verify_mode == ssl.CERT_OPTIONAL


@pytest.mark.parametrize("uses_threads", [False, True], ids=["event_loop", "threads"])
def test_only_workers_accept_a_later_generation_and_nobody_an_earlier_one(uses_threads):
    rotated = AUTHORITY.rotate_secret()
    latest = rotated.create_next_phase()
    frame_size = MIN_THREADED_FRAME_BYTES * uses_threads

    async def connect(client, server_authority):
        server = TlsNetwork(server_authority.issue_credentials("verifier-0"), None, frame_size)
        listener = await server.listen("127.0.0.1:0", EchoServer(uses_threads).accept_connection)
        try:
            connection = await client.connect(listener.address, "verifier-0")
            return (await connection.call(Hello(0), Challenge)).nonce
        finally:
            listener.close()
            await asyncio.sleep(0.05)

    async def run_test():
        worker = TlsNetwork(AUTHORITY.certificate, None, frame_size)
        operator = TlsNetwork(rotated.issue_credentials("operator"), None, frame_size)
        assert await connect(worker, latest) == b"None"
        assert await connect(operator, rotated) == b"operator"
        worker.trust_authority(rotated.certificate)
        assert await connect(worker, latest) == b"None"
        for client, authority, message in (
            (worker, AUTHORITY, "another run"),
            (worker, AUTHORITY.rotate_secret(), "another run"),
            (operator, AUTHORITY, "still needs the credentials"),
            (operator, latest, "newer credentials"),
        ):
            with pytest.raises(ConnectionError, match=message):
                await connect(client, authority)
        # A client that ignores the generation is refused by the server.
        operator._identity = AUTHORITY.certificate
        with pytest.raises(ConnectionError):
            await connect(operator, latest)

    run_event_loop(run_test())
