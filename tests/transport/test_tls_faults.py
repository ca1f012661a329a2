"""Large frames through the TLS kernel while its peers stall, reset, corrupt records or die."""

import asyncio
import contextlib
import ctypes
import os
import pickle
import random
import signal
import socket
import struct
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from stagewise.protocol.worker import Tensors
from stagewise.transport.peers import parse_address
from stagewise.transport.system import run_event_loop
from stagewise.transport.tls import (
    MIN_THREADED_FRAME_BYTES,
    TlsNetwork,
    _Channel,
    create_tls_context,
)
from tests.transport.test_tls import OPERATOR, EchoServer

tls_kernel = pytest.importorskip("stagewise.transport.tls_kernel", exc_type=ImportError)

PAYLOAD = random.Random(0).randbytes(2**23)
SENDER_SCRIPT = """
import asyncio, pickle, sys
from stagewise.protocol.worker import Tensors
from stagewise.transport.tls import MIN_THREADED_FRAME_BYTES, TlsNetwork

async def send_frames():
    network = TlsNetwork(pickle.loads(bytes.fromhex(sys.argv[2])), None, MIN_THREADED_FRAME_BYTES)
    connection, message = await network.connect(sys.argv[1], "verifier-0"), Tensors([bytes(2**23)])
    calls = [connection.call(message, Tensors) for _ in range(12)]
    await calls[0]
    print(flush=True)
    await asyncio.to_thread(sys.stdin.readline)

asyncio.new_event_loop().run_until_complete(send_frames())
"""


def create_message(generator):
    size = int(2 ** generator.uniform(10, 22))
    offset = generator.randrange(len(PAYLOAD) - size)
    return Tensors([PAYLOAD[offset : offset + size]])


def list_tls_threads():
    return [thread for thread in threading.enumerate() if thread.name == "tls"]


def count_sockets():
    with os.scandir("/proc/self/fd") as entries:
        return sum(Path(entry).is_socket() for entry in entries)


def run_without_leaks(test):
    async def run_test():
        server, errors = EchoServer(uses_threads=True), []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context))
        await server.start()
        socket_count, threads = count_sockets(), set(list_tls_threads())
        async with asyncio.timeout(60):
            await test(server)
            while set(list_tls_threads()) - threads or count_sockets() > socket_count:
                await asyncio.sleep(0.01)
        server.listener.close()
        assert not errors

    run_event_loop(run_test())


async def forward_bytes(reader, writer, generator, fault):
    """Apply `fault` at a random offset of the encrypted stream."""
    remaining_size = generator.randrange(5000, 3 * 2**20)
    with contextlib.suppress(OSError):
        while data := await reader.read(min(remaining_size, 2**16) or 2**16):
            is_due = remaining_size == len(data)
            remaining_size = max(remaining_size - len(data), 0)
            if writer.is_closing():
                break
            writer.write(data[:-1] + bytes([data[-1] ^ 1]) if is_due and fault == "flip" else data)
            await writer.drain()
            if is_due and fault == "stall":
                await asyncio.sleep(2.5 * tls_kernel.PROGRESS_SECONDS)
            elif is_due and fault == "garbage":
                writer.write(generator.randbytes(20_000))
            elif is_due and fault in ("reset", "truncate"):
                linger = struct.pack("ii", fault == "reset", 0)
                writer.get_extra_info("socket").setsockopt(
                    socket.SOL_SOCKET, socket.SO_LINGER, linger
                )
                break
    writer.transport.abort()


@pytest.mark.parametrize("fault", ["stall", "reset", "truncate", "flip", "garbage", "abort"])
def test_fault_within_a_frame_never_gives_a_wrong_message(fault):
    async def run_connection(server, seed):
        generator = random.Random(seed)

        async def run_proxy(reader, writer):
            upstream = await asyncio.open_connection(*parse_address(server.listener.address))
            faults = generator.sample([fault, None], 2)
            await asyncio.gather(
                forward_bytes(reader, upstream[1], generator, faults[0]),
                forward_bytes(upstream[0], writer, generator, faults[1]),
            )

        messages = [create_message(generator) for _ in range(8)] + [Tensors([PAYLOAD])]
        proxy = await asyncio.start_server(run_proxy, "127.0.0.1")
        network = TlsNetwork(OPERATOR, None, MIN_THREADED_FRAME_BYTES)
        port = proxy.sockets[0].getsockname()[1]
        connection = await network.connect(f"127.0.0.1:{port}", "verifier-0")
        proxy.close()
        calls = [connection.call(message, Tensors) for message in messages]
        if fault == "abort":
            await calls[generator.randrange(4)]
            connection.abort("the test aborts")
        replies = await asyncio.gather(*calls, return_exceptions=True)
        count = sum(not isinstance(reply, ConnectionError) for reply in replies)
        assert replies[:count] == messages[:count]
        assert fault == "abort" or (count == len(messages)) == (fault == "stall")
        connection.close("the test has ended")

    async def run_test(server):
        # Later connections reuse the descriptors of earlier ones, while the others transfer.
        async def run_connections(seeds):
            for seed in seeds:
                await run_connection(server, seed)

        await asyncio.gather(*(run_connections(range(index, 12, 4)) for index in range(4)))

    run_without_leaks(run_test)


@pytest.mark.parametrize("identity", [OPERATOR, OPERATOR.authority_certificate])
def test_only_a_trusted_peer_is_read_ahead_and_its_frames_keep_their_content(monkeypatch, identity):
    def record_buffer(channel, size_hint):
        buffer = get_buffer(channel, size_hint)
        if len(buffer) > 2**20 and not channel.is_buffer_in_frame:
            peer_names.add(channel.connection.peer_name)
        return buffer

    async def run_test(server):
        connection, generator = await server.connect(identity), random.Random(0)
        await connection.call(Tensors([b""]), Tensors)
        server.connections[0].max_frame_bytes = 2**23
        server.connections[0]._parser._check_header = None  # A worker sends only large replies.
        messages = [create_message(generator) for _ in range(60)]
        assert await asyncio.gather(*(connection.call(x, Tensors) for x in messages)) == messages
        connection.close("the test has ended")

    get_buffer, peer_names = _Channel.get_buffer, set()
    monkeypatch.setattr(_Channel, "get_buffer", record_buffer)
    run_without_leaks(run_test)
    assert peer_names == {"verifier-0", *["operator"] * (identity is OPERATOR)}


def test_threads_run_no_python_code_for_a_frame():
    def record_call(frame, event, argument):
        if threading.current_thread().name == "tls":
            calls.append(frame.f_code.co_name)

    async def run_test(server):
        connection, generator = await server.connect(OPERATOR), random.Random(0)
        await connection.call(Tensors([PAYLOAD]), Tensors)
        calls.clear()
        # More writes than a thread can hold.
        messages = [
            create_message(generator) for _ in range(3 * tls_kernel.MAX_PENDING_WRITE_COUNT)
        ]
        assert await asyncio.gather(*(connection.call(x, Tensors) for x in messages)) == messages
        assert not calls and not connection.queued_byte_count
        connection.close("the test has ended")

    calls = []
    threading.setprofile(record_call)
    try:
        run_without_leaks(run_test)
    finally:
        threading.setprofile(None)
    assert calls  # Those of the threads' ends.


def test_signals_do_not_interrupt_a_transfer():
    async def run_test(server):
        connection, message = await server.connect(OPERATOR), Tensors([PAYLOAD])
        replies = asyncio.gather(*(connection.call(message, Tensors) for _ in range(4)))
        while not replies.done():
            for thread in set(list_tls_threads()) - earlier_threads:
                signal.pthread_kill(thread.ident, signal.SIGUSR1)
            await asyncio.sleep(0)
        assert await replies == [message] * 4
        connection.close("the test has ended")

    earlier_threads = set(list_tls_threads())
    previous_handler = signal.signal(signal.SIGUSR1, lambda *_: None)
    try:
        run_without_leaks(run_test)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)


@pytest.mark.parametrize("is_killed", [True, False], ids=["kill", "exit"])
def test_peer_process_ends_during_a_transfer(is_killed):
    async def run_test(server):
        arguments = "-c", SENDER_SCRIPT, server.listener.address, pickle.dumps(OPERATOR).hex()
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        with subprocess.Popen([sys.executable, *arguments], **pipes) as process:
            await asyncio.to_thread(process.stdout.readline)
            if is_killed:
                process.kill()
            _, error_output = await asyncio.to_thread(process.communicate)
        assert process.returncode == (-signal.SIGKILL if is_killed else 0), error_output
        await server.connections[0].closed
        connection, message = await server.connect(OPERATOR), Tensors([PAYLOAD])
        assert await connection.call(message, Tensors) == message
        connection.close("the test has ended")

    run_without_leaks(run_test)


def test_key_updates_between_large_frames_are_followed():
    update_key = tls_kernel._load_function("SSL_key_update", *[ctypes.c_void_p] * 3)

    async def run_test(server):
        connection, message = await server.connect(OPERATOR), Tensors([PAYLOAD])
        for _ in range(3):  # The thread is idle between calls.
            update_key(connection._stream._transport._session._address, 1)
            assert await connection.call(message, Tensors) == message
        connection.close("the test has ended")

    run_without_leaks(run_test)


def test_session_is_never_used_without_its_socket():
    context = create_tls_context(OPERATOR, is_server=False)
    with pytest.raises(ConnectionError, match="no TLS session"):
        tls_kernel.TlsSession(socket.socket(), context, "verifier-0")
    with socket.create_server(("127.0.0.1", 0)) as server:
        tcp_socket = socket.create_connection(server.getsockname())
        session = tls_kernel.TlsSession(tcp_socket, context, "verifier-0")
    session.socket.close()
    assert session.transfer_records(memoryview(b"data"), memoryview(bytearray())) == (0, 0)
    assert session.has_ended
