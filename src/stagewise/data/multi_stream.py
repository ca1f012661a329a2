"""Reads every stream of a `.bz2` or `.xz` file.

The standard library's readers silently end at xz padding, and at damage near the start of any
stream but the first.
"""

import bz2
import io
import lzma
from collections.abc import Callable
from pathlib import Path
from typing import Any

DecompressorFactory = Callable[[], bz2.BZ2Decompressor | lzma.LZMADecompressor]


class MultiStreamReader(io.RawIOBase):
    """Raises unless the whole file consists of complete streams and zero padding."""

    def __init__(self, path: Path, create_decompressor: DecompressorFactory) -> None:
        self._create_decompressor = create_decompressor
        self._decompressor = create_decompressor()
        self._file = path.open("rb")

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            data = b""
            if self._decompressor.eof:
                if not (data := self._find_next_stream()):
                    return 0
                self._decompressor = self._create_decompressor()
            elif self._decompressor.needs_input and not (data := self._file.read1()):
                raise EOFError("the file ends within a compressed stream")
            if output := self._decompressor.decompress(data, len(buffer)):
                buffer[: len(output)] = output
                return len(output)

    def close(self) -> None:
        self._file.close()
        super().close()

    def _find_next_stream(self) -> bytes:
        data = self._decompressor.unused_data.lstrip(b"\0")
        while not data and (block := self._file.read1()):
            data = block.lstrip(b"\0")
        return data
