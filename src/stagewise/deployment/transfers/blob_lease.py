"""Makes the verifiers keep blobs for as long as a command transfers them."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Sequence

from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import LeaseBlobs
from stagewise.transport.peers import Peers

LEASE_SECONDS = 60.0
LEASE_RENEWAL_SECONDS = 10.0


@contextlib.asynccontextmanager
async def lease_blobs(
    peers: Peers, names: Sequence[str], blob_ids: Sequence[BlobId], replaced_id: str | None = None
) -> AsyncIterator[None]:
    """Within the context, the verifiers `names` delete none of `blob_ids`.

    The lease replaces the one with `replaced_id`.
    """
    lease_id = replaced_id or secrets.token_hex(8)

    async def send_leases(seconds: float) -> None:
        await _send_lease(peers, names, LeaseBlobs(tuple(blob_ids), seconds, lease_id))

    async def renew_leases() -> None:
        while True:
            await asyncio.sleep(LEASE_RENEWAL_SECONDS)
            await send_leases(LEASE_SECONDS)

    await send_leases(LEASE_SECONDS)
    renewal = asyncio.create_task(renew_leases())
    try:
        yield
    finally:
        renewal.cancel()
        await send_leases(0.0)


async def suspend_collection(peers: Peers, names: Sequence[str]) -> str:
    """Return the ID of a lease under which the verifiers `names` delete no garbage.

    It ends after `LEASE_SECONDS`, or when `lease_blobs` replaces it.
    """
    request = LeaseBlobs((), LEASE_SECONDS, secrets.token_hex(8), suspends_collection=True)
    await _send_lease(peers, names, request)
    return request.lease_id


async def _send_lease(peers: Peers, names: Sequence[str], request: LeaseBlobs) -> None:
    async def call_verifier(name: str) -> None:
        with contextlib.suppress(OSError, RequestError):
            async with asyncio.timeout(LEASE_RENEWAL_SECONDS):
                await peers.call(name, request, Done)

    await asyncio.gather(*map(call_verifier, names))
