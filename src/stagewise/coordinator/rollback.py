"""Checks that a retained step can be loaded, before a rollback makes all later state garbage."""

import asyncio
from itertools import starmap

from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.records import Placement
from stagewise.protocol.storage import StoreBlobs
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState, StoredStage
from stagewise.transport.peers import Peers

RETRY_SECONDS = 0.5
RETRY_COUNT = 20
"""Covers a restart of a verifier, or the move of its stages."""


async def check_checkpoint_copies(peers: Peers, state: LedgerState, step_count: int) -> None:
    """Raise `RecordError` unless the owner and the backup of each stage have the step intact."""

    async def check_stage(stage_index: int, stage: StoredStage) -> None:
        for retry_count in range(RETRY_COUNT + 1):
            try:
                return await _require_copies(peers, state.placements[stage_index], stage)
            except (ConnectionError, RequestError) as error:
                if isinstance(error, RequestError) or retry_count == RETRY_COUNT:
                    subject = f"step {step_count} of stage {stage_index}"
                    raise RecordError(f"{subject} lacks its intact copies: {error}") from error
            await asyncio.sleep(RETRY_SECONDS)

    await asyncio.gather(*starmap(check_stage, enumerate(state.checkpoints.get(step_count, ()))))


async def _require_copies(peers: Peers, placement: Placement, stage: StoredStage) -> None:
    request = StoreBlobs(placement.owner, {}, (stage.snapshot, *stage.updates), rehashes=True)
    for name in filter(None, (placement.owner, placement.backup)):
        await peers.call(name, request, Done, channel="blobs")
