"""Reuses the memory of large arrays, which the C allocator would return to the kernel.

Each step of a real stage allocates 10 GB in arrays of the same few sizes. The page faults of new
memory cost more than the optimizer's arithmetic, most of all in a virtual machine.
"""

import weakref
from collections.abc import Iterable

import numpy as np
import torch
from torch import Tensor

from stagewise.numerics.parallel import map_row_ranges
from stagewise.protocol.parts import Buffer, map_memory

REUSE_MIN_BYTES = 1 << 25
SIZE_MULTIPLE = 1 << 21
"""Update logs differ in size by a few bytes."""
MAX_RELEASE_RATIO = 8

_spare_buffers: dict[int, list[np.ndarray]] = {}
"""By size. Each access is one atomic operation, since finalizers run on any thread."""


def allocate_bytes(count: int) -> np.ndarray:
    """Return an uninitialized uint8 array. Its memory is reused once no view of it remains."""
    if count < REUSE_MIN_BYTES:
        return np.empty(count, np.uint8)
    size = count + -count % SIZE_MULTIPLE
    try:
        buffer = _spare_buffers[size].pop()
    except (KeyError, IndexError):
        _release_spare_buffers(size)
        # `malloc` would use holes in the heap, which a verifier never returns to the kernel.
        buffer = np.frombuffer(map_memory(size), np.uint8)
    # Views of an array refer to its base if that is an array too, and otherwise to the array.
    array = np.frombuffer(buffer.data, np.uint8, count)
    weakref.finalize(array, lambda: _spare_buffers.setdefault(size, []).append(buffer))
    return array


def release_all_spare_buffers() -> None:
    _spare_buffers.clear()


def _release_spare_buffers(new_size: int) -> None:
    """Keep spare buffers from adding to the peak, but release no large one for a small array."""
    for size in list(_spare_buffers):
        if size <= MAX_RELEASE_RATIO * new_size:
            _spare_buffers.pop(size, None)


def allocate_floats(count: int, dtype: torch.dtype = torch.float32) -> Tensor:
    """Return an uninitialized tensor, from NumPy's allocator.

    That requests huge pages for large arrays. It also reuses a freed array of the same size, which
    glibc cannot do for torch's aligned allocations once small objects surround them.
    """
    return torch.from_numpy(allocate_bytes(count * dtype.itemsize)).view(dtype)


def concatenate_buffers(buffers: Iterable[Buffer]) -> memoryview:
    """Like `bytes.join`, but other threads run during the copy."""
    parts = [np.frombuffer(buffer, np.uint8) for buffer in buffers]
    result, offset = allocate_bytes(sum(map(len, parts))), 0
    for part in parts:
        map_row_ranges(np.copyto, result[offset : offset + len(part)], part)
        offset += len(part)
    return result.data
