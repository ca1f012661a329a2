"""The blobs that a verifier keeps for the operator's transfers, also across its restarts."""

import asyncio
import contextlib

import msgspec

from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import LeaseBlobs
from stagewise.transport.host import Disk

LEASE_FILE_NAME = "leases-1"
"""The number is the format version. An unreadable file counts as empty."""


class BlobLeases:
    """After a restart, each stored lease has its full duration again."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._leases: dict[str, tuple[float, LeaseBlobs]] = {}
        """The deadline and the request, by lease ID."""
        self._stored: list[LeaseBlobs] | None = None

    def add_lease(self, request: LeaseBlobs) -> None:
        deadline = asyncio.get_running_loop().time() + request.seconds
        self._leases[request.lease_id] = deadline, request

    def get_leased_blobs(self) -> set[BlobId]:
        return {blob_id for request in self._list_requests() for blob_id in request.blob_ids}

    def is_collection_suspended(self) -> bool:
        return any(request.suspends_collection for request in self._list_requests())

    async def load_leases(self) -> None:
        """Only the first call reads the file."""
        if self._stored is None:
            stored = []
            with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
                data = await self._disk.read_file(LEASE_FILE_NAME)
                stored = msgspec.msgpack.decode(data or b"", type=list[LeaseBlobs])
            self._stored = stored
            for request in stored:
                if request.lease_id not in self._leases:
                    self.add_lease(request)

    async def store_leases(self) -> None:
        if (requests := self._list_requests()) != self._stored:
            with contextlib.suppress(OSError):
                await self._disk.write_files({LEASE_FILE_NAME: msgspec.msgpack.encode(requests)})
                self._stored = requests

    def _list_requests(self) -> list[LeaseBlobs]:
        now = asyncio.get_running_loop().time()
        self._leases = {key: lease for key, lease in self._leases.items() if lease[0] > now}
        return [request for _, request in self._leases.values()]
