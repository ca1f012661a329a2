"""Loads a stage's replica before the rest of its state, which only the optimizer step needs.

The replica takes a seventh of the bytes, and the rest loads during the first attempt.
"""

import asyncio
import contextlib
import functools
from collections.abc import Collection, Sequence

from stagewise.config import RunConfig
from stagewise.model.layout import StageLayout
from stagewise.protocol.records import BlobId
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.storage.blobs import BlobStore
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.ledger_contents import StoredStage
from stagewise.training.replica_rebuild import (
    RangeReader,
    ReplicaBuilder,
    ReplicaState,
    read_log_without_gradient,
)
from stagewise.transport.host import Host
from stagewise.verifier.durability import STORAGE_ERRORS
from stagewise.verifier.scheduling.replica_feed import DeltaHistory, extend_history

FORMER_HOLDER_DELAY_FACTOR = 0.25
"""In units of `failover_seconds`."""


async def load_replica(
    host: Host,
    config: RunConfig,
    layout: StageLayout,
    blobs: BlobStore,
    stored: StoredStage,
    holders: Sequence[str],
    former_holders: Collection[str] = (),
) -> tuple[ReplicaState, DeltaHistory | None]:
    """Read from this disk or from `holders`. Raises `StateError`, or one of `STORAGE_ERRORS`."""
    builder = await host.run_blocking(ReplicaBuilder, layout)
    timeout_seconds = config.cluster.failover_seconds
    open_blob = functools.partial(_open_blob, blobs, holders, former_holders, timeout_seconds)

    async def read_snapshot() -> None:
        await builder.read_snapshot(await open_blob(stored.snapshot))

    async def read_log(blob_id: BlobId) -> bytes:
        return await read_log_without_gradient(await open_blob(blob_id))

    snapshot_read = asyncio.create_task(read_snapshot())
    log_reads = [asyncio.create_task(read_log(blob_id)) for blob_id in stored.updates]
    try:
        await asyncio.gather(snapshot_read, *log_reads)
    finally:
        cancel_tasks([snapshot_read, *log_reads])
    logs = [task.result() for task in log_reads]
    history, retained_count = None, config.training.max_steps_in_flight + 1
    replica = await host.run_blocking(
        builder.apply_logs, logs, stored.replica_hash, retained_count + 1
    )
    for log in builder.verified_logs:
        history = await host.run_blocking(extend_history, history, log, retained_count)
    return ReplicaState(stored.version, replica, stored.weights_hash, stored.replica_hash), history


async def _open_blob(
    blobs: BlobStore,
    holders: Sequence[str],
    former_holders: Collection[str],
    timeout_seconds: float,
    blob_id: BlobId,
) -> RangeReader:
    """Prefer this disk, and then the holder that answers first. The last owner may be silent.

    One of `former_holders` may have lost the stage for a slow link or disk, so it is asked later.
    """

    async def open_copy(source: str | None) -> RangeReader:
        if source in former_holders:
            await asyncio.sleep(FORMER_HOLDER_DELAY_FACTOR * timeout_seconds)
        await blobs.read_range(source, blob_id, 0, 1)
        return functools.partial(blobs.read_range, source, blob_id)

    with contextlib.suppress(BlobUnavailableError):
        return await open_copy(None)
    tasks = [asyncio.create_task(open_copy(name)) for name in holders]
    try:
        for reply in asyncio.as_completed(tasks, timeout=timeout_seconds):
            with contextlib.suppress(*STORAGE_ERRORS):
                return await reply
    finally:
        cancel_tasks(tasks)
    raise BlobUnavailableError(f"none of {', '.join(holders)} has answered for blob {blob_id}")
