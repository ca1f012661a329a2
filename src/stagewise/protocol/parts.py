"""MessagePack encoding that does not copy large payloads.

`msgspec` copies a payload while it holds the interpreter lock. For the weights of a large stage
that stops the event loop for seconds, from any thread.
"""

import contextlib
import mmap
import struct
import sys
from collections.abc import Callable, Iterator
from typing import Any

import msgspec

Buffer = bytes | bytearray | memoryview

MIN_SHARED_BYTES = 2**20
"""A shorter payload is cheaper to copy than to handle separately."""

_HEADER = struct.Struct(">BI")
_BIN_32, _ARRAY_32, _MAP_32 = 0xC6, 0xDD, 0xDF


def map_memory(size: int) -> mmap.mmap:
    """Return `size` zero bytes outside the heap. Each page is allocated at its first access."""
    mapping = mmap.mmap(-1, size, access=mmap.ACCESS_COPY)
    if sys.platform == "linux":
        with contextlib.suppress(OSError):  # The kernel may lack huge pages.
            mapping.madvise(mmap.MADV_HUGEPAGE)
    return mapping


def encode_parts(
    record: msgspec.Struct, enc_hook: Callable[[Any], Any] | None = None
) -> list[Buffer]:
    """Return buffers whose concatenation is an encoding of `record`. They share its payloads."""
    parts: list[Buffer] = []
    short_items = bytearray()
    value = msgspec.to_builtins(record, builtin_types=(bytes, memoryview), enc_hook=enc_hook)
    for item in _encode_value(value):
        if len(item) < MIN_SHARED_BYTES:
            short_items += item
        else:
            parts += (short_items, item)
            short_items = bytearray()
    return [*parts, short_items] if short_items else parts


def _encode_value(value: Any) -> Iterator[Buffer]:
    if isinstance(value, bytes | memoryview):
        yield _HEADER.pack(_BIN_32, len(value))
        yield value
    elif isinstance(value, list | tuple):
        yield _HEADER.pack(_ARRAY_32, len(value))
        for item in value:
            yield from _encode_value(item)
    elif isinstance(value, dict):
        yield _HEADER.pack(_MAP_32, len(value))
        for key, item in value.items():
            yield msgspec.msgpack.encode(key)
            yield from _encode_value(item)
    else:
        yield msgspec.msgpack.encode(value)
