"""Keeps a verifier's earlier step until a later one is known to exist.

The ledger shows that a step was stored, not that its blobs survive. A verifier that has stored each
step as it committed needs no further proof. Any other has a *gap*: it has just started, or the
ledger has advanced one of its stages without it. Its files may then be the last weights of the run,
so all of them are protected. They become garbage only once every stage has a verified successor,
because a step is useful only with all of its stages.

Nothing here is durable, since each start is a gap.
"""

import asyncio
import contextlib
from collections.abc import Callable, Collection

from stagewise.protocol.base import RequestError
from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import GetIntactStages, IntactStages
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.storage.blobs import BlobStore, select_garbage
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import Peers, get_verifier_addresses

CHANNEL = "successors"
CHECK_INTERVAL_SECONDS = 0.5
REPLY_TIMEOUT_SECONDS = 5.0


class SuccessorGuard:
    """Pass `protect_blobs` to each garbage collection, and keep `run` running."""

    def __init__(
        self, name: str, peers: Peers, blobs: BlobStore, get_state: Callable[[], LedgerState]
    ) -> None:
        self._name = name
        self._peers = peers
        self._blobs = blobs
        self._get_state = get_state
        self._has_gap = True
        self._intact_indices: set[int] = set()
        self._protected_ids: set[BlobId] = set()

    def follow_ledger(self) -> None:
        """Call it when the state advances, before a download can hide a gap."""
        indices = set(self.get_intact_stages().stage_indices)
        self._has_gap |= not indices >= self._intact_indices
        self._intact_indices = indices

    def protect_blobs(self, stored_ids: Collection[BlobId]) -> set[BlobId]:
        """Return those of `stored_ids`, which is the whole disk, that may lack a successor."""
        self.follow_ledger()
        if self._has_gap:
            self._protected_ids, self._has_gap = set(stored_ids), False
        self._protected_ids.intersection_update(stored_ids)
        return self._protected_ids

    def get_intact_stages(self) -> IntactStages:
        state = self._get_state()
        indices = tuple(
            index
            for index in range(len(state.stages))
            if self._blobs.has_intact_blobs(state.get_current_blobs(index))
        )
        return IntactStages(state.epoch, state.length, indices)

    async def run(self, lacks_disk_space: Callable[[], bool]) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(CHECK_INTERVAL_SECONDS)
            await self.release_replaced_blobs(lacks_disk_space)

    async def release_replaced_blobs(self, lacks_disk_space: Callable[[], bool]) -> None:
        """A holder waits for its own copy of a stage, unless it needs the disk space for that."""
        state, own = self._get_state(), self.get_intact_stages()
        if not (garbage := select_garbage(self._protected_ids, state)):
            return
        missing = set(range(len(state.stages))).difference(own.stage_indices)
        is_holder = any(self._name in state.placements[index].holders for index in missing)
        if is_holder and not lacks_disk_space():
            return
        if not missing or await self._find_successors(missing, (own.epoch, own.ledger_length)):
            self._protected_ids.difference_update(garbage)

    async def _find_successors(self, indices: set[int], min_position: tuple[int, int]) -> bool:
        """Return whether others have the stages `indices` as of (epoch, length) `min_position`."""
        calls = [
            asyncio.create_task(self._peers.call(name, GetIntactStages(), IntactStages, CHANNEL))
            for name in get_verifier_addresses(self._peers.cluster)
            if name != self._name
        ]
        try:
            for call in asyncio.as_completed(calls, timeout=REPLY_TIMEOUT_SECONDS):
                with contextlib.suppress(OSError, RequestError):  # Includes the timeout.
                    reply = await call
                    if (reply.epoch, reply.ledger_length) >= min_position:
                        indices = indices.difference(reply.stage_indices)
                if not indices:
                    return True
        finally:
            cancel_tasks(calls)
        return False
