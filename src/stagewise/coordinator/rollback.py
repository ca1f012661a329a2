"""Checks that a retained step can be loaded, before a rollback makes all later state garbage."""

import asyncio

from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.storage import StoreBlobs
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import Peers


async def check_checkpoint_copies(peers: Peers, state: LedgerState, step_count: int) -> None:
    """Raise `RecordError` unless the owner and the backup of each stage have the step intact."""

    async def require_copy(stage_index: int, name: str, request: StoreBlobs) -> None:
        try:
            await peers.call(name, request, Done, channel="blobs")
        except (ConnectionError, RequestError) as error:
            raise RecordError(
                f"{name} has no intact copy of stage {stage_index} at step {step_count}: {error}"
            ) from error

    calls = []
    for stage_index, stage in enumerate(state.checkpoints.get(step_count, ())):
        placement = state.placements[stage_index]
        request = StoreBlobs(placement.owner, {}, (stage.snapshot, *stage.updates))
        for name in filter(None, (placement.owner, placement.backup)):
            calls.append(require_copy(stage_index, name, request))
    await asyncio.gather(*calls)
