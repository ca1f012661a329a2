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
    peers: Peers, names: Sequence[str], blob_ids: Sequence[BlobId]
) -> AsyncIterator[None]:
    """Within the context, the verifiers `names` delete none of `blob_ids`."""
    lease_id = secrets.token_hex(8)

    async def send_lease(name: str, seconds: float) -> None:
        with contextlib.suppress(OSError, RequestError):
            async with asyncio.timeout(LEASE_RENEWAL_SECONDS):
                await peers.call(name, LeaseBlobs(tuple(blob_ids), seconds, lease_id), Done)

    async def send_leases(seconds: float) -> None:
        await asyncio.gather(*(send_lease(name, seconds) for name in names))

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
