"""What receives the chunks of a blob, and the memory in which one is assembled."""

import contextlib
import mmap
import sys
from typing import Protocol

from blake3 import blake3

from stagewise.protocol.parts import Buffer

MIN_MAPPED_BYTES = 64 << 20


class ChunkConsumer(Protocol):
    """Receives a blob before its hash is checked, so it must not fail on damaged content."""

    def append_chunk(self, chunk: Buffer) -> None: ...


class BlobBuffer:
    """Keeps a large blob in huge pages, on Linux.

    Freeing a snapshot of 6.5 GB in ordinary pages holds the interpreter lock for over a second.
    """

    def __init__(self) -> None:
        self._data: bytearray | mmap.mmap = bytearray()
        self._size = 0

    def append_chunk(self, chunk: Buffer) -> None:
        start, self._size = self._size, self._size + len(chunk)
        if sys.platform == "linux" and self._size > max(len(self._data), MIN_MAPPED_BYTES):
            if isinstance(self._data, bytearray):
                mapping = mmap.mmap(-1, self._size, mmap.MAP_PRIVATE)
                mapping.write(self._data)
                self._data = mapping
            self._data.resize(-(-self._size // MIN_MAPPED_BYTES) * MIN_MAPPED_BYTES * 2)
            with contextlib.suppress(OSError):  # The kernel may lack huge pages.
                self._data.madvise(mmap.MADV_HUGEPAGE)
        self._data[start : self._size] = chunk

    def get_content(self) -> Buffer:
        if isinstance(self._data, bytearray):
            return bytes(self._data)
        return memoryview(self._data)[: self._size]


def process_chunk(hasher: blake3, consumer: ChunkConsumer | None, chunk: Buffer) -> None:
    hasher.update(chunk)
    if consumer is not None:
        consumer.append_chunk(chunk)
