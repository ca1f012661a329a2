"""Keeps a worker's newest replica on its disk, so that a restart downloads only deltas.

The file is written when the worker exits. A verifier keeps deltas for about 30 steps, and a file
that always stayed that recent would write hundreds of gigabytes a day at 7B. The file holds the
float32 weights, and its name is their hash, which a load checks as a download does.
"""

import logging

from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import WeightsChunk
from stagewise.transport.host import Host
from stagewise.worker.engine import Engine

logger = logging.getLogger(__name__)

CACHE_DIRECTORY = "replica-v1"
READ_BYTES = 1 << 26


async def load_cached_replica(host: Host, engine: Engine) -> None:
    try:
        for replica_hash, size in (await host.disk.measure_files(CACHE_DIRECTORY)).items():
            if size != engine.codecs.replica.full_size:
                continue
            for offset in range(0, size, READ_BYTES):
                name = f"{CACHE_DIRECTORY}/{replica_hash}"
                content = await host.disk.read_file(name, offset, min(READ_BYTES, size - offset))
                chunk = WeightsChunk(replica_hash, offset, content or b"")
                await host.run_blocking(engine.execute_batch, [chunk])
    except (OSError, MemoryError, RuntimeError, RequestError) as error:
        logger.warning("Cannot use the saved weights, so they are downloaded: %s", error)


async def save_replica(host: Host, engine: Engine) -> None:
    try:
        if (newest := await host.run_blocking(engine.export_replica)) is not None:
            replica_hash, content = newest
            names = await host.disk.list_files(CACHE_DIRECTORY)
            await host.disk.delete_files([f"{CACHE_DIRECTORY}/{name}" for name in names])
            await host.disk.write_files({f"{CACHE_DIRECTORY}/{replica_hash}": content})
    except (OSError, MemoryError, RuntimeError) as error:
        logger.warning("Cannot save the weights, so the next start downloads them: %s", error)
