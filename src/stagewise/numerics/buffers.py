"""Reuses the memory of large arrays, which the C allocator would return to the kernel.

Each step of a real stage allocates 10 GB in arrays of the same few sizes. The page faults of new
memory cost more than the optimizer's arithmetic, most of all in a virtual machine.
"""

import itertools
import weakref
from collections.abc import Iterable

import numpy as np
import torch
from torch import Tensor

from stagewise.numerics.parallel import map_index_ranges, map_row_ranges
from stagewise.protocol.parts import Buffer, map_memory

REUSE_MIN_BYTES = 1 << 25
SIZE_MULTIPLE = 1 << 21
"""Update logs differ in size by a few bytes."""
MAX_RELEASE_RATIO = 8
MAX_POOL_RATIO = 1 + 1 / 16
"""To the peak of the used buffers. Sizes that a step needs at different times must fit side by
side, or each would release the others in every step. See journal/verifier-step.md."""


class _BufferPool:
    """Each access is one atomic operation, since finalizers run on any thread."""

    def __init__(self) -> None:
        self.spare_buffers: dict[int, np.ndarray] = {}
        """By ID, least recently used first."""
        self.peak_bytes = 0
        self._used_sizes: dict[int, int] = {}

    def take_buffer(self, size: int) -> np.ndarray:
        spares = self.spare_buffers.copy()
        matches = (key for key in reversed(spares) if len(spares[key]) == size)
        taken = (self.spare_buffers.pop(key, None) for key in matches)
        if (buffer := next((item for item in taken if item is not None), None)) is None:
            # `malloc` would use holes in the heap, which a verifier never returns to the kernel.
            buffer = np.frombuffer(map_memory(size), np.uint8)
        self._used_sizes[id(buffer)] = size
        used_bytes = sum(self._used_sizes.copy().values())
        self.peak_bytes = max(self.peak_bytes, used_bytes)
        self._release_spare_buffers(MAX_POOL_RATIO * self.peak_bytes - used_bytes, size)
        return buffer

    def return_buffer(self, buffer: np.ndarray) -> None:
        del self._used_sizes[id(buffer)]
        self.spare_buffers[id(buffer)] = buffer

    def _release_spare_buffers(self, max_bytes: float, new_size: int) -> None:
        """Release no large buffer for a small array."""
        spares = self.spare_buffers.copy()
        excess_bytes = sum(map(len, spares.values())) - max_bytes
        for key, buffer in spares.items():
            if excess_bytes > 0 and len(buffer) <= MAX_RELEASE_RATIO * new_size:
                self.spare_buffers.pop(key, None)
                excess_bytes -= len(buffer)


_pool = _BufferPool()


def allocate_bytes(count: int) -> np.ndarray:
    """Return an uninitialized uint8 array. Its memory is reused once no view of it remains."""
    if count < REUSE_MIN_BYTES:
        return np.empty(count, np.uint8)
    buffer = _pool.take_buffer(count + -count % SIZE_MULTIPLE)
    # Views of an array refer to its base if that is an array too, and otherwise to the array.
    array = np.frombuffer(buffer.data, np.uint8, count)
    weakref.finalize(array, _pool.return_buffer, buffer)
    return array


def release_all_spare_buffers() -> None:
    _pool.spare_buffers.clear()
    _pool.peak_bytes = 0


def allocate_floats(count: int, dtype: torch.dtype = torch.float32) -> Tensor:
    """Return an uninitialized tensor, from NumPy's allocator.

    That requests huge pages for large arrays. It also reuses a freed array of the same size, which
    glibc cannot do for torch's aligned allocations once small objects surround them.
    """
    return torch.from_numpy(allocate_bytes(count * dtype.itemsize)).view(dtype)


def fill_with_zeros(flat: Tensor) -> Tensor:
    """Use all threads, because the first access to a page can take milliseconds in a VM."""
    map_row_ranges(lambda part: part.fill(0), flat.numpy())
    return flat


def concatenate_buffers(buffers: Iterable[Buffer]) -> memoryview:
    """Like `bytes.join`, but other threads run during the copy."""
    parts = [np.frombuffer(buffer, np.uint8) for buffer in buffers]
    offsets = [0, *itertools.accumulate(map(len, parts))]
    result = allocate_bytes(offsets[-1])

    def copy_range(start: int, stop: int) -> None:
        for part, offset in zip(parts, offsets, strict=False):
            if (first := max(start, offset)) < (last := min(stop, offset + len(part))):
                np.copyto(result[first:last], part[first - offset : last - offset])

    map_index_ranges(copy_range, len(result))
    return result.data
