"""Decides which new verifiers the next epoch may count in its quorum."""

import asyncio
from collections.abc import Sequence

from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import GetMirrorStatus, MirrorStatus
from stagewise.storage.quorum import LEDGER_CHANNEL
from stagewise.transport.peers import Peers, get_verifier_addresses


async def find_new_members(
    peers: Peers, members: tuple[str, ...], verifiers: Sequence[str]
) -> tuple[tuple[str, ...], str | None]:
    """Extend `members` with the further addresses of `verifiers`, up to the first silent one.

    Also return the error of that one. As a member, it would count as a failed verifier.
    """
    peers.add_verifiers((*members, *verifiers[len(members) :]))
    candidates = list(get_verifier_addresses(peers.cluster).items())[len(members) : len(verifiers)]
    for name, address in candidates:
        try:
            async with asyncio.timeout(peers.cluster.failover_seconds):
                await peers.call(name, GetMirrorStatus(), MirrorStatus, LEDGER_CHANNEL)
        except (OSError, RequestError) as error:
            return members, f"{name} does not answer at {address}: {str(error) or 'timeout'}"
        members = (*members, address)
    return members, None
