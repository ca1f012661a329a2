"""Makes the holders of every stage read all of its files, before a removal permits a deletion."""

import asyncio
import contextlib

from stagewise.coordinator.rollback import RETRY_SECONDS, require_copies
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import Placement
from stagewise.storage.blob_progress import cancel_tasks
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import Peers


class CopyCheck:
    """Its result holds for one `Assignment`, because a former holder deletes its copies.

    A blob that becomes live later needs no check: its record follows its write on both holders.
    """

    def __init__(self, peers: Peers, state: LedgerState) -> None:
        self._peers, self._state = peers, state
        self._placements: tuple[Placement, ...] | None = None
        self._tasks: list[asyncio.Task[None]] = []

    def poll_completion(self) -> bool:
        """Return whether the current holders have hashed every live blob. Starts the check."""
        if self._placements is not self._state.placements:
            self.close()
            self._placements = self._state.placements
            self._tasks = [
                asyncio.create_task(self._check_stage(index, placement))
                for index, placement in enumerate(self._placements)
            ]
        return all(task.done() and task.result() is None for task in self._tasks)

    def close(self) -> None:
        cancel_tasks(self._tasks)

    async def _check_stage(self, stage_index: int, placement: Placement) -> None:
        """One blob at a time, because a commit may replace any of them meanwhile."""
        state = self._state
        for blob_id in state.get_stage_blobs(stage_index):
            while blob_id in state.get_stage_blobs(stage_index):
                with contextlib.suppress(OSError, RequestError):
                    await require_copies(self._peers, placement, (blob_id,), state.length)
                    break
                await asyncio.sleep(RETRY_SECONDS)
