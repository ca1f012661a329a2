"""Blob IDs, and the paths of blobs in a node's directory."""

import re

from blake3 import blake3

from stagewise.protocol.parts import Buffer
from stagewise.protocol.records import BlobId

BLOB_DIRECTORY = "blobs"
_BLOB_ID_PATTERN = re.compile(r"[0-9]{1,18}-[0-9a-f]{64}")


def is_blob_id(name: str) -> bool:
    """Return whether `name` has the form of a blob ID."""
    return _BLOB_ID_PATTERN.fullmatch(name) is not None


def is_blob_intact(blob_id: BlobId, data: Buffer) -> bool:
    """Return whether `data` has the hash in `blob_id`."""
    return blob_id.partition("-")[2] == blake3(data).hexdigest()


def get_blob_path(blob_id: BlobId) -> str:
    """Return the path of a blob relative to its node's directory."""
    return f"{BLOB_DIRECTORY}/{blob_id}"


def get_blob_expiry(blob_id: BlobId) -> int:
    """Return the attempt number in `blob_id`. Raises `ValueError` if there is none."""
    return int(blob_id.partition("-")[0])
