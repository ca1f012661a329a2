"""Asks verifiers whether they have the blobs of a ledger, before a coordinator adopts it."""

import asyncio
import contextlib
from collections.abc import Iterable

from stagewise.protocol.base import RequestError
from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import BlobChunk, ReadBlobChunk
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import Peers

PROBE_OFFSET = 1 << 40
"""Beyond the end of every blob, so that the reply is empty."""


def collect_current_blobs(state: LedgerState) -> set[BlobId]:
    return set().union(*map(state.get_current_blobs, range(len(state.stages))))


async def find_missing_blobs(
    peers: Peers, names: Iterable[str], blob_ids: set[BlobId], timeout_seconds: float
) -> set[BlobId] | None:
    """Return the `blob_ids` that no verifier of `names` has, or None if that needs more replies."""
    missing_ids = set(blob_ids)
    unanswered = {(name, blob_id) for name in names for blob_id in blob_ids}

    async def probe_blob(name: str, blob_id: BlobId) -> None:
        with contextlib.suppress(OSError):
            with contextlib.suppress(RequestError):
                await peers.call(name, ReadBlobChunk(blob_id, PROBE_OFFSET), BlobChunk)
                missing_ids.discard(blob_id)
            unanswered.remove((name, blob_id))

    tasks = [asyncio.create_task(probe_blob(*item)) for item in sorted(unanswered)]
    try:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_seconds):
                while missing_ids and (pending := [task for task in tasks if not task.done()]):
                    await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
    finally:
        for task in tasks:
            task.cancel()
    return None if any(blob_id in missing_ids for _, blob_id in unanswered) else missing_ids
