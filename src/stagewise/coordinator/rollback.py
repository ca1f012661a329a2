"""Checks that a retained step can be loaded, before a rollback makes all later state garbage."""

import asyncio

from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.records import BlobId, Placement
from stagewise.protocol.storage import StoreBlobs
from stagewise.storage.blob_progress import call_with_progress
from stagewise.storage.blobs import REPLACED_BLOB_DETAIL
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import Peers

RETRY_SECONDS = 0.5
RETRY_COUNT = 20
"""Beyond `failover_seconds`. Covers a restart of a verifier, or the move of its stages."""


class _OutdatedStateError(RecordError):
    """A holder's ledger is longer than the checked state, and no longer names a blob."""


async def check_checkpoint_copies(
    peers: Peers, state: LedgerState, step_count: int, includes_detectors: bool = True
) -> None:
    """Raise `RecordError` unless the owner and the backup of each stage have the step intact."""
    if step_count == 0 and not state.retains_initial_step:
        raise RecordError("step 0 is not stored, and model.checkpoint may have changed since")

    async def check_blobs(stage_index: int, blob_ids: tuple[BlobId, ...], label: str) -> None:
        max_retry_count = RETRY_COUNT + int(peers.cluster.failover_seconds / RETRY_SECONDS)
        subject = f"{label} of stage {stage_index}"
        for retry_count in range(max_retry_count + 1):
            try:
                return await require_copies(
                    peers, state.placements[stage_index], blob_ids, state.length
                )
            except ConnectionError as error:
                if retry_count == max_retry_count:
                    raise RecordError(f"a holder of {subject} is unreachable: {error}") from error
            except (RequestError, TimeoutError) as error:
                if isinstance(error, RequestError) and error.detail == REPLACED_BLOB_DETAIL:
                    raise _OutdatedStateError(
                        f"a later ledger record has replaced {subject}. Repeat the command"
                    ) from error
                raise RecordError(f"{subject} lacks its intact copies: {error}") from error
            await asyncio.sleep(RETRY_SECONDS)

    async def check_detector(stage_index: int, detector: BlobId) -> None:
        try:
            await check_blobs(stage_index, (detector,), "the detector state")
        except RecordError as error:
            if detector != state.detectors[stage_index]:  # An attempt has replaced it.
                return
            if isinstance(error, _OutdatedStateError):  # Another leader's attempt has.
                raise
            raise RecordError(
                f"{error}. A rollback keeps that state. If it is lost, use "
                "`stagewise restore`, or `stagewise init --from-run --from-step`"
            ) from error

    stages = state.get_retained_stages().get(step_count, ())
    label = f"step {step_count}"
    await asyncio.gather(*(check_blobs(i, stage.blob_ids, label) for i, stage in enumerate(stages)))
    detectors = state.detectors if includes_detectors else ()
    await asyncio.gather(*(check_detector(i, key) for i, key in enumerate(detectors) if key))


async def require_copies(
    peers: Peers, placement: Placement, blob_ids: tuple[BlobId, ...], ledger_length: int
) -> None:
    """Return once each holder has hashed `blob_ids`, and has downloaded the ones that it lacks."""
    request = StoreBlobs(placement.owner, {}, blob_ids, rehashes=True, ledger_length=ledger_length)
    for name in placement.holders:
        await call_with_progress(peers, name, request, Done, blob_ids)
