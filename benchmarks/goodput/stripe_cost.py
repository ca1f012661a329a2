"""Measure what a verifier pays when all its workers stripe their uplinks, on loopback.

    python -m benchmarks.goodput.stripe_cost --workers 128 [--plain]

Loopback loses no packets and has a short round trip, so this forces the maximum number of stripes.
One process holds all workers. Requires Linux. Prints one JSON line.
"""

import argparse
import asyncio
import itertools
import json
import multiprocessing
import time

import psutil

from benchmarks.goodput.lossy_path import start_process
from stagewise.protocol.worker import LinkSample, MeasureLink
from stagewise.transport import tls
from stagewise.transport.authority import Authority
from stagewise.transport.connection import Connection
from stagewise.transport.striping import receiver, sender
from stagewise.transport.striping.format import MAX_STRIPE_COUNT
from stagewise.transport.system import run_event_loop

REPLY_SIZE = 2**20
CREDENTIALS = Authority.create().issue_credentials("verifier-0")


async def fetch_replies(connections: list[Connection], seconds: float) -> int:
    """Return the received bytes."""
    end_time, byte_count = time.monotonic() + seconds, 0
    while time.monotonic() < end_time:
        calls = [item.call(MeasureLink(REPLY_SIZE), LinkSample) for item in connections]
        byte_count += REPLY_SIZE * len(await asyncio.gather(*calls))
    return byte_count


async def run_verifier(addresses, worker_count: int) -> None:
    accepted, process = asyncio.Queue[Connection](), psutil.Process()
    network = tls.TlsNetwork(CREDENTIALS, None, REPLY_SIZE)
    addresses.put((await network.listen("127.0.0.1:0", accepted.put_nowait)).address)
    initial_size = process.memory_info().rss
    connections = [await accepted.get() for _ in range(worker_count)]
    for connection in connections:
        connection.max_frame_bytes = 2 * REPLY_SIZE
    await fetch_replies(connections, 20)
    cpu_seconds, loop_seconds = time.process_time(), time.thread_time()
    gigabytes = await fetch_replies(connections, 10) / 1e9
    result = {
        "cpu_seconds_per_gb": round((time.process_time() - cpu_seconds) / gigabytes, 2),
        "loop_seconds_per_gb": round((time.thread_time() - loop_seconds) / gigabytes, 2),
        "added_megabytes": (process.memory_info().rss - initial_size) // 10**6,
        "connection_count": len(process.net_connections("tcp")) - 1,
        "thread_count": process.num_threads(),
    }
    print(json.dumps(result), flush=True)


async def run_workers(address: str, worker_count: int) -> None:
    network, reply = tls.TlsNetwork(CREDENTIALS.authority_certificate, None), bytes(REPLY_SIZE)
    connections = [await network.connect(address, "verifier-0") for _ in range(worker_count)]
    for connection in connections:
        connection.handler = lambda request: LinkSample(reply)
    await connections[0].closed


def force_striping() -> None:
    counter = itertools.count(1)
    tls.CONGESTION_CONTROL = b"absent"
    tls._Channel._count_out_of_order_packets = lambda channel: next(counter)
    receiver.LOSS_INTERVAL_BYTES, sender.MIN_SPEEDUP = 2**40, 0.0
    sender.MIN_STRIPE_COUNT = MAX_STRIPE_COUNT


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=128)
    parser.add_argument("--plain", action="store_true", help="one connection for each worker")
    options, addresses = parser.parse_args(), multiprocessing.SimpleQueue()
    tls.raise_open_file_limit()
    if not options.plain:
        force_striping()
    verifier = start_process(lambda: run_event_loop(run_verifier(addresses, options.workers)))
    start_process(lambda: run_event_loop(run_workers(addresses.get(), options.workers)))
    verifier.join()


if __name__ == "__main__":
    main()
