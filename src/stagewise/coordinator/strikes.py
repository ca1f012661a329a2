"""Appends each strike to the ledger at once, so that no crash loses it, and each eviction once."""

import asyncio
from collections.abc import Iterable

from stagewise.coordinator.health import POLL_SECONDS
from stagewise.detection.worker_record import decode_record
from stagewise.detection.worker_states import decide_eviction
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import EvictionDecision, Strikes, create_eviction
from stagewise.protocol.strikes import PendingStrikes, WatchStrikes
from stagewise.storage.errors import RunEndedError
from stagewise.storage.ledger import Ledger
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers


class StrikeRecorder:
    """The strikes and evictions of one term of a leader."""

    def __init__(self, host: Host, ledger: Ledger) -> None:
        self._host = host
        self._ledger = ledger
        self.strike_lock = asyncio.Lock()
        """While it is held, the ledger's state has every strike that was appended."""
        self.eviction_lock = asyncio.Lock()
        """The same for evictions."""
        self.commit_lock = asyncio.Lock()
        """Held from an attempt's last round to its commit, which an eviction would refuse."""

    async def record_strikes(self, peers: Peers, verifier: str) -> None:
        """Run until cancelled. The health monitor closes the connection of a silent `verifier`."""
        while True:
            try:
                request = WatchStrikes(self._ledger.state.length)
                reply = await peers.call(verifier, request, PendingStrikes, channel="health")
            except (ConnectionError, RequestError):
                await asyncio.sleep(POLL_SECONDS)
                continue
            async with self.strike_lock:
                stored = self._ledger.state.worker_records
                records = {
                    worker_id: record
                    for worker_id, record in reply.records.items()
                    if worker_id in self._ledger.state.workers  # A successor may have enrolled it.
                    and has_later_strike(record, stored.get(worker_id, b""))
                }
                try:
                    if records:
                        await self._ledger.append(Strikes(records))
                except RunEndedError:
                    return

    async def record_evictions(self, decisions: Iterable[EvictionDecision]) -> None:
        """Append those of `decisions` that the ledger does not have, at once."""
        if not (by_worker := {decision.worker_id: decision for decision in decisions}):
            return
        async with self.eviction_lock:
            evicted = self._ledger.state.evictions
            if missing := [item for key, item in by_worker.items() if key not in evicted]:
                await self._ledger.append(create_eviction(missing, self._host.get_unix_time()))

    async def record_between_commits(self, decisions: Iterable[EvictionDecision]) -> None:
        """Like `record_evictions`, but after the commit of an attempt that needs no more rounds."""
        if decisions := list(decisions):
            async with self.commit_lock:
                await self.record_evictions(decisions)

    async def record_due_evictions(self) -> None:
        """Evict the workers whose last strike came when no attempt could report it."""
        state = self._ledger.state
        decisions = [
            decide_eviction(worker_id, decode_record(record))
            for worker_id, record in state.worker_records.items()
            if worker_id not in state.evictions
        ]
        await self.record_between_commits(filter(None, decisions))


def has_later_strike(first: bytes, second: bytes) -> bool:
    """Return whether the encoded `WorkerRecord` `first` has a strike that `second` lacks."""
    return len(decode_record(first).strike_attempts) > len(decode_record(second).strike_attempts)
