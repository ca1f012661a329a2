"""Appends each strike to the ledger at once, so that the crash of its verifier cannot lose it."""

import asyncio

from stagewise.coordinator.health import POLL_SECONDS
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import Strikes
from stagewise.protocol.strikes import PendingStrikes, WatchStrikes
from stagewise.storage.ledger import Ledger
from stagewise.transport.peers import Peers


async def record_strikes(ledger: Ledger, peers: Peers, verifier: str) -> None:
    """Run until cancelled. The health monitor closes the connection of a silent `verifier`."""
    while True:
        try:
            request = WatchStrikes(ledger.state.length)
            reply = await peers.call(verifier, request, PendingStrikes, channel="health")
        except (ConnectionError, RequestError):
            await asyncio.sleep(POLL_SECONDS)
            continue
        state = ledger.state
        records = {
            worker_id: record
            for worker_id, record in reply.records.items()
            if state.placements[state.workers[worker_id].stage_index].owner == verifier
        }
        if records:
            await ledger.append(Strikes(records))
