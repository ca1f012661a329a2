"""Deletes the blobs of the stages that a verifier has handed back."""

import asyncio
import contextlib

from stagewise.config import ClusterConfig, RunConfig
from stagewise.storage.blobs import BlobStore
from stagewise.storage.footprint import list_default_holders
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.mirror import LedgerMirror
from stagewise.transport.peers import get_verifier_addresses
from stagewise.verifier.durability import STORAGE_ERRORS

SURPLUS_CHECK_SECONDS = 2.0


async def delete_surplus_copies(name: str, mirror: LedgerMirror, blobs: BlobStore) -> None:
    """Run until cancelled. A copy is deleted only after both holders have confirmed theirs."""
    while True:
        await asyncio.sleep(SURPLUS_CHECK_SECONDS)
        for stage_index in range(len(mirror.state.placements)):
            with contextlib.suppress(*STORAGE_ERRORS):
                await _delete_stage_copies(name, mirror, blobs, stage_index)


async def _delete_stage_copies(
    name: str, mirror: LedgerMirror, blobs: BlobStore, stage_index: int
) -> None:
    if not mirror.is_current or _is_kept(name, mirror.state, stage_index):
        return
    placement = mirror.state.placements[stage_index]
    if blob_ids := blobs.select_intact_blobs(mirror.state.get_stage_blobs(stage_index)):
        for holder in placement.holders:
            await blobs.replicate_blobs({}, blob_ids, holder)
        for holder in placement.holders:  # Slow, so only after both have answered.
            await blobs.recheck_copies(blob_ids, holder)
        if mirror.is_current and mirror.state.placements[stage_index] == placement:
            # Two stages can have equal detector states, and so share a blob.
            indices = [
                i for i in range(len(mirror.state.stages)) if _is_kept(name, mirror.state, i)
            ]
            kept = set().union(*map(mirror.state.get_stage_blobs, indices))
            await blobs.release_blobs([blob_id for blob_id in blob_ids if blob_id not in kept])


def _is_kept(name: str, ledger: LedgerState, stage_index: int) -> bool:
    """A stage returns to its default holders."""
    config = RunConfig(model=ledger.model, cluster=ClusterConfig(verifiers=ledger.verifiers))
    names = list(get_verifier_addresses(config.cluster))
    defaults = [names[index] for index in list_default_holders(config)[stage_index]]
    return name in (*ledger.placements[stage_index].holders, *defaults)
