"""Message rate, bulk throughput, join time and link accuracy, between two processes on loopback.

python benchmarks/kernels/transport.py [throughput] [join] [link]
"""

import argparse
import asyncio
import multiprocessing
import statistics
import time
from multiprocessing.connection import Connection as Pipe
from pathlib import Path

from stagewise.protocol.base import Done, Message
from stagewise.protocol.worker import Hello, LinkSample, MeasureLink
from stagewise.transport.connection import Connection
from stagewise.transport.identity import Credentials
from stagewise.transport.link import LinkProfile
from stagewise.transport.system import create_host, run_event_loop

CREDENTIALS = Credentials.generate("verifier-0")


async def run_server(pipe: Pipe) -> None:
    """Echo `LinkSample`, and reply to `MeasureLink` with the estimate of the peer's uplink."""

    def accept_connection(connection: Connection) -> None:
        def handle_request(message: Message) -> Message | None:
            if isinstance(message, MeasureLink):
                return MeasureLink(round(connection.receive_bytes_per_second or 0))
            return message if isinstance(message, LinkSample) else None

        connection.handler = handle_request

    listener = await create_host(Path(), CREDENTIALS).network.listen(
        "127.0.0.1:0", accept_connection
    )
    pipe.send(listener.address)
    await asyncio.Event().wait()


async def connect(address: str, profile: LinkProfile | None = None) -> Connection:
    return await create_host(Path(), CREDENTIALS, profile).network.connect(address, "verifier-0")


async def measure_throughput(address: str) -> None:
    for size, window in [(16, 1), (16, 64), (16384, 1), (16384, 16), (4 << 20, 1), (4 << 20, 4)]:
        connection = await connect(address)
        message = LinkSample(bytes(size))
        start_time, start_cpu, count = time.perf_counter(), time.process_time(), 0
        while time.perf_counter() - start_time < 2:
            for call in [connection.call(message, LinkSample) for _ in range(window)]:
                await call
            count += window
        rate = count / (time.perf_counter() - start_time)
        cpu_microseconds = (time.process_time() - start_cpu) / count * 1e6
        print(
            f"{size:>8} B, window {window:>2}: {rate:8.0f} echoes/s, {rate * size / 1e6:6.0f} MB/s"
            f" each way, {cpu_microseconds:7.1f} us of CPU to send one and receive one"
        )
        connection.close("finished")


async def measure_join(address: str) -> None:
    network = create_host(Path(), CREDENTIALS.authority_certificate).network

    async def join_server() -> Connection:
        connection = await network.connect(address, "verifier-0")
        await connection.call(Hello(1), Done)
        return connection

    start_time = time.perf_counter()
    connections = await asyncio.gather(*(join_server() for _ in range(2048)))
    print(f"2048 simultaneous handshakes and calls: {time.perf_counter() - start_time:.2f} s")
    for connection in connections:
        connection.close("finished")


async def time_call(connection: Connection, request: Message) -> float:
    start_time = time.perf_counter()
    await connection.call(request, Message)
    return time.perf_counter() - start_time


async def measure_link(address: str) -> None:
    for delay in (0.001, 0.002, 0.004, 0.008):
        connection = await connect(address, LinkProfile(round_trip_seconds=2 * delay))
        seconds = statistics.mean([await time_call(connection, Hello(1)) for _ in range(100)])
        print(f"delay {delay * 1e3:.0f} ms: measured {seconds / 2 * 1e3:.2f} ms")
        connection.close("finished")
    for rate in (14e3, 250e3, 2e6, 50e6):
        results = []
        for profile in (LinkProfile(8 * rate), LinkProfile(downlink_bits_per_second=8 * rate)):
            connection = await connect(address, profile)
            message, start_time = LinkSample(bytes(int(rate / 50))), time.perf_counter()
            calls: list[asyncio.Future[LinkSample]] = []
            for index in range(100):
                calls.append(connection.call(message, LinkSample))
                if index >= 8:
                    await calls[index - 8]
            await calls[-1]
            results.append(connection.sent_byte_count / rate / (time.perf_counter() - start_time))
            connection.close("finished")
        for size, count in [(8192, 1 if rate < 1e5 else 16), (32768, 1)]:
            connection = await connect(address, LinkProfile(8 * rate, round_trip_seconds=0.008))
            for _ in range(count):
                await time_call(connection, LinkSample(bytes(size)))
            results.append((await connection.call(MeasureLink(0), MeasureLink)).size / rate)
            connection.close("finished")
        print(
            "{:8.0f} KB/s, measured / configured: uplink {:.3f}, downlink {:.3f}, estimate from"
            " 8 KB frames {:.2f}, from one 32 KB frame {:.2f}".format(rate / 1e3, *results)
        )


def main() -> None:
    measurements = {"throughput": measure_throughput, "join": measure_join, "link": measure_link}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", metavar="MEASUREMENT", help="default: all")
    names = parser.parse_args().names or list(measurements)
    if unknown_names := sorted(set(names) - measurements.keys()):
        parser.error(f"unknown measurements {unknown_names}: expected {list(measurements)}")
    context = multiprocessing.get_context("fork")
    pipe, server_pipe = context.Pipe()
    server = context.Process(target=lambda: run_event_loop(run_server(server_pipe)), daemon=True)
    server.start()
    address = pipe.recv()
    for name in names:
        run_event_loop(measurements[name](address))


if __name__ == "__main__":
    main()
