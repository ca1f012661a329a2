"""Reads and writes of large files that bypass the page cache, on Linux.

A large stage writes over a gigabyte in each step, and rarely reads it. Through the page cache, that
costs a new page for every 4 KiB. See journal/direct-io.md.
"""

import contextlib
import os
import sys
from collections.abc import Iterator
from typing import BinaryIO

from stagewise.protocol.parts import Buffer, map_memory

BLOCK_BYTES = 4 << 20
"""Direct I/O needs aligned offsets, sizes and addresses, so it transfers only whole blocks."""
WRITE_BYTES = 4 * BLOCK_BYTES
"""After each system call, the thread waits for the interpreter lock."""

_spare_blocks: list[memoryview] = []


class BlockWriter:
    """Fills a new file. Only `flush_rest` writes an incomplete block."""

    def __init__(self, file: BinaryIO, block: memoryview) -> None:
        self.file = file
        self.size = 0
        self._block = block
        self._is_direct = False

    def append_bytes(self, content: Buffer) -> None:
        data = memoryview(content)
        while len(data):
            rest = self._block[self.size % WRITE_BYTES :]
            count = min(len(rest), len(data))
            rest[:count], data = data[:count], data[count:]
            self.size += count
            if count == len(rest):
                self._set_direct_mode(True)
                self.file.write(self._block)

    def flush_rest(self) -> None:
        self._set_direct_mode(False)
        self.file.write(self._block[: self.size % WRITE_BYTES])

    def _set_direct_mode(self, is_direct: bool) -> None:
        if is_direct != self._is_direct:
            _set_direct_mode(self.file, is_direct)
            self._is_direct = is_direct


@contextlib.contextmanager
def open_block_writer(file: BinaryIO) -> Iterator[BlockWriter]:
    with _borrow_block() as block:
        yield BlockWriter(file, block)


def write_content(file: BinaryIO, content: Buffer) -> None:
    """Write all of a new file."""
    if len(content) < WRITE_BYTES:
        file.write(content)
        return
    with open_block_writer(file) as writer:
        writer.append_bytes(content)
        writer.flush_rest()


def read_range(file: BinaryIO, offset: int, size: int) -> bytes:
    """Return up to `size` bytes. `file` must not be read again."""
    if size != BLOCK_BYTES or offset % BLOCK_BYTES or sys.platform != "linux":
        file.seek(offset)
        return file.read(size)
    _set_direct_mode(file, True)
    with _borrow_block() as block:
        return block[: os.preadv(file.fileno(), [block[:size]], offset)].tobytes()


@contextlib.contextmanager
def _borrow_block() -> Iterator[memoryview]:
    try:
        block = _spare_blocks.pop()
    except IndexError:
        block = memoryview(map_memory(WRITE_BYTES))
    try:
        yield block
    finally:
        _spare_blocks.append(block)


def _set_direct_mode(file: BinaryIO, is_direct: bool) -> None:
    if sys.platform == "linux":
        import fcntl

        with contextlib.suppress(OSError):  # The file system lacks direct I/O.
            fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT if is_direct else 0)
