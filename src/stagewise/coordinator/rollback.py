"""Checks that a retained step can be loaded, before a rollback makes all later state garbage."""

import asyncio
from itertools import starmap

from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.records import Placement
from stagewise.protocol.storage import StoreBlobs
from stagewise.storage.blob_progress import call_with_progress
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState, StoredStage
from stagewise.transport.peers import Peers

RETRY_SECONDS = 0.5
RETRY_COUNT = 20
"""Covers a restart of a verifier, or the move of its stages."""


async def check_checkpoint_copies(peers: Peers, state: LedgerState, step_count: int) -> None:
    """Raise `RecordError` unless the owner and the backup of each stage have the step intact."""
    if step_count == 0 and not state.retains_initial_step:
        raise RecordError("step 0 is not stored, and model.checkpoint may have changed since")

    async def check_stage(stage_index: int, stage: StoredStage) -> None:
        for retry_count in range(RETRY_COUNT + 1):
            try:
                return await _require_copies(
                    peers, state.placements[stage_index], stage, state.length
                )
            except (ConnectionError, RequestError, TimeoutError) as error:
                if not isinstance(error, ConnectionError) or retry_count == RETRY_COUNT:
                    subject = f"step {step_count} of stage {stage_index}"
                    raise RecordError(f"{subject} lacks its intact copies: {error}") from error
            await asyncio.sleep(RETRY_SECONDS)

    stages = state.get_retained_stages().get(step_count, ())
    await asyncio.gather(*starmap(check_stage, enumerate(stages)))


async def _require_copies(
    peers: Peers, placement: Placement, stage: StoredStage, ledger_length: int
) -> None:
    request = StoreBlobs(
        placement.owner, {}, stage.blob_ids, rehashes=True, ledger_length=ledger_length
    )
    for name in placement.holders:
        await call_with_progress(peers, name, request, Done, stage.blob_ids)
