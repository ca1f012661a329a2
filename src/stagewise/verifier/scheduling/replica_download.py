"""The replica that new workers download. It outlives its step, so a large one moves to the disk."""

import asyncio
import logging

from stagewise.protocol.parts import Buffer
from stagewise.protocol.records import BlobId
from stagewise.storage.blob_id import get_blob_path
from stagewise.transport.host import Disk

logger = logging.getLogger(__name__)


class ReplicaDownload:
    """Readable at once, and from any offset."""

    def __init__(self, disk: Disk, replica_hash: str, content: memoryview) -> None:
        self.replica_hash = replica_hash
        self.size = len(content)
        self.blob_id: BlobId | None = None
        self._disk = disk
        self._source: memoryview | BlobId = content
        self._write_task: asyncio.Task[None] | None = None

    def move_to_disk(self, expiry: int) -> None:
        """No record names the blob. It is garbage after attempt `expiry`, once it is replaced."""
        self.blob_id = f"{expiry}-{self.replica_hash}"
        self._write_task = asyncio.create_task(self._write_blob(self.blob_id))

    async def read_range(self, offset: int, size: int) -> Buffer | None:
        """Return up to `size` bytes, or None if the file is lost. The worker checks the hash."""
        if isinstance(self._source, memoryview):
            return self._source[offset : offset + size]
        try:
            data = await self._disk.read_file(get_blob_path(self._source), offset, size)
        except OSError:
            return None
        return data if data and len(data) == min(size, self.size - offset) else None

    async def _write_blob(self, blob_id: BlobId) -> None:
        assert isinstance(self._source, memoryview)
        try:
            await self._disk.write_files({get_blob_path(blob_id): self._source})
        except OSError as error:
            logger.warning("the replica for downloads stays in memory: %s", error)
        else:
            self._source = blob_id
