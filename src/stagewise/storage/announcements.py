"""An added or moved verifier without a leader contacts the coordinators.

Its address may be only in the ledger, so a coordinator with an old or empty log would not poll it.
"""

import asyncio
import contextlib

from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.storage import AnnounceLedger
from stagewise.storage.mirror import LedgerMirror
from stagewise.storage.quorum import LEDGER_CHANNEL
from stagewise.storage.receipts import get_position
from stagewise.transport.peers import Peers, get_coordinator_addresses, get_verifier_index

INTERVAL_SECONDS = 0.5
TIMEOUT_SECONDS = 2.0
EXPIRY_SECONDS = 10.0


async def announce_ledger(mirror: LedgerMirror, peers: Peers, name: str) -> None:
    """Run on the verifier `name` until cancelled."""
    index = get_verifier_index(name)

    async def announce_to_coordinator(coordinator: str) -> None:
        while True:
            state = mirror.state
            is_new = state.verifiers[index : index + 1] != state.first_verifiers[index : index + 1]
            if is_new and not (mirror.is_current and mirror.has_live_leader):
                position = None if state.needs_unused_epoch else get_position(state)
                with contextlib.suppress(OSError, RequestError):
                    async with asyncio.timeout(TIMEOUT_SECONDS):
                        request = AnnounceLedger(state.verifiers, position)
                        await peers.call(coordinator, request, Done, LEDGER_CHANNEL)
            await asyncio.sleep(INTERVAL_SECONDS)

    async with asyncio.TaskGroup() as group:
        for coordinator in get_coordinator_addresses(peers.cluster):
            group.create_task(announce_to_coordinator(coordinator))


class Announcements:
    """Those that one coordinator has received."""

    def __init__(self) -> None:
        self._arrival_times: dict[AnnounceLedger, float] = {}
        self._start_time: float | None = None

    def add_announcement(self, announcement: AnnounceLedger) -> None:
        self._arrival_times[announcement] = asyncio.get_running_loop().time()

    def list_unknown(self, members: tuple[str, ...]) -> list[AnnounceLedger]:
        """Return the recent ones that have a verifier's address that `members` lacks."""
        now = asyncio.get_running_loop().time()
        if self._start_time is None:
            self._start_time = now
        self._arrival_times = {
            item: time for item, time in self._arrival_times.items() if now - time < EXPIRY_SECONDS
        }
        return [
            item for item in self._arrival_times if item.verifiers != members[: len(item.verifiers)]
        ]

    def may_be_incomplete(self) -> bool:
        """Return whether a running verifier may not have reached this process yet."""
        now = asyncio.get_running_loop().time()
        return self._start_time is None or now - self._start_time < 2 * INTERVAL_SECONDS
