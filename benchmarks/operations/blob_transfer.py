"""Measures the replication of one large blob, and of small blobs beside it.

    python -m benchmarks.operations.blob_transfer --large-mib 3072

Both verifiers run in this process, with real disks and a TLS connection.
"""

import asyncio
import os
import resource
import statistics
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

import click

from stagewise.config import ClusterConfig, RunConfig
from stagewise.storage.blobs import BlobStore, create_blob_id
from stagewise.transport.identity import Credentials
from stagewise.transport.peers import Peers
from stagewise.transport.system import create_host, run_event_loop
from tests.etcd import find_free_ports

SMALL_BLOB_BYTES = 400_000


async def start_stores(directory: Path, stack: ExitStack) -> list[BlobStore]:
    addresses = tuple(f"127.0.0.1:{port}" for port in find_free_ports(2))
    config, root = RunConfig(cluster=ClusterConfig(verifiers=addresses)), Credentials.generate()
    stores = []
    for index, address in enumerate(addresses):
        name = f"verifier-{index}"
        host = create_host(directory / name, root.issue_credentials(name))
        peers = stack.enter_context(closing(Peers(host, config.cluster)))
        stores.append(store := BlobStore(host, peers, name, config))
        listener = await host.network.listen(
            address,
            lambda connection, store=store: setattr(connection, "handler", store.handle_request),
        )
        stack.callback(listener.close)
    return stores


async def time_replication(store: BlobStore, data: bytes) -> float:
    blob_id = await asyncio.to_thread(create_blob_id, 0, data)
    start_time = time.perf_counter()
    await store.replicate_blobs({blob_id: data}, [], "verifier-1")
    return time.perf_counter() - start_time


def print_durations(label: str, durations: list[float]) -> None:
    median, maximum = 1000 * statistics.median(durations), 1000 * max(durations)
    print(f"{label}: median {median:.1f} ms, maximum {maximum:.1f} ms of {len(durations)}")


async def measure_transfers(large_mib: int) -> None:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        owner, _ = await start_stores(directory, stack)
        durations = [await time_replication(owner, os.urandom(SMALL_BLOB_BYTES)) for _ in range(50)]
        print_durations("small blobs alone", durations[1:])
        transfer = asyncio.create_task(time_replication(owner, os.urandom(1 << 20) * large_mib))
        durations = []
        while not transfer.done():
            durations.append(await time_replication(owner, os.urandom(SMALL_BLOB_BYTES)))
            await asyncio.sleep(0.1)
        print_durations("small blobs beside the large one", durations)
        peak_mib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1024
        print(f"{large_mib} MiB: {transfer.result():.1f} s, peak memory of both {peak_mib:.0f} MiB")


@click.command(help=__doc__)
@click.option("--large-mib", default=1024)
def main(large_mib: int) -> None:
    run_event_loop(measure_transfers(large_mib))


if __name__ == "__main__":
    main()
