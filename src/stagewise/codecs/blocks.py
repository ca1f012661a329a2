"""Block sizes, and the bit packing of replica deltas.

Codes are packed in groups of `GROUP_SIZE`. A group is split into `8 / bit_count` equal planes, and
plane `p` occupies bits `p * bit_count` and up of the group's bytes. Packing and unpacking are then
vector shifts on contiguous memory. Code `c` is the level `2 * c - max_code`.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numba import types

from stagewise.jit import compile_kernel, create_input_type
from stagewise.model.layout import StageLayout
from stagewise.numerics.parallel import map_index_ranges

GROUP_SIZE = 1024
BYTE_REPLICATOR = 0x0101010101010101
CHUNK_BLOCK_COUNT = GROUP_SIZE
"""Blocks in one chunk. A chunk holds whole groups, whatever the block size."""


def compute_alignment(layout: StageLayout) -> int:
    """Return the largest size of blocks that never hold two parameters or two embedding rows."""
    return math.gcd(layout.model.hidden_size, *layout.sizes)


def select_block_size(alignment: int, max_block_size: int) -> int:
    """Return the largest divisor of `alignment` that does not exceed `max_block_size`."""
    return next(size for size in range(max_block_size, 0, -1) if alignment % size == 0)


@dataclass(frozen=True)
class BlockPacking:
    """The arrangement of `block_count * block_size` codes of `bit_count` bits in bytes."""

    block_count: int
    block_size: int
    bit_count: int

    @property
    def packed_size(self) -> int:
        """The number of bytes in all groups. The last group is padded with zeros."""
        group_count = -(-self.block_count * self.block_size // GROUP_SIZE)
        return group_count * GROUP_SIZE * self.bit_count // 8

    def process_blocks(self, function: Callable[[int, int], None]) -> None:
        """Call `function(start, stop)` on ranges of whole chunks, possibly on several threads."""
        map_index_ranges(function, self.block_count, self.block_size, CHUNK_BLOCK_COUNT)


@compile_kernel("void(u1[::1], i8, i8, i8, u1[::1])")
def pack_codes(
    codes: np.ndarray, start: int, stop: int, bit_count: int, packed: np.ndarray
) -> None:
    """Store `codes` as the codes [start, stop) of `packed`. `start` must begin a group.

    `codes` must have room for the padding of the last group.
    """
    for index in range(stop - start, stop - start + -stop % GROUP_SIZE):
        codes[index] = 0
    word_count = GROUP_SIZE * bit_count // 64
    for group_start in range(start, stop, GROUP_SIZE):
        words = packed[group_start * bit_count // 8 :][: 8 * word_count].view(np.int64)
        planes = codes[group_start - start :][:GROUP_SIZE].view(np.int64)
        for index in range(word_count):
            words[index] = planes[index]
        for plane_index in range(1, 8 // bit_count):
            plane = planes[plane_index * word_count :]
            for index in range(word_count):
                words[index] |= plane[index] << plane_index * bit_count


@compile_kernel(
    types.uint8[::1](create_input_type(types.uint8), *[types.int64] * 3, types.uint8[::1])
)
def unpack_codes(
    packed: np.ndarray, start: int, stop: int, bit_count: int, buffer: np.ndarray
) -> np.ndarray:
    """Return the codes [start, stop) in `buffer`, which needs room for two more groups."""
    word_count, mask = GROUP_SIZE * bit_count // 64, ((1 << bit_count) - 1) * BYTE_REPLICATOR
    first = start - start % GROUP_SIZE
    for group_start in range(first, stop, GROUP_SIZE):
        words = packed[group_start * bit_count // 8 :][: 8 * word_count].view(np.int64)
        planes = buffer[group_start - first :][:GROUP_SIZE].view(np.int64)
        for plane_index in range(8 // bit_count):
            plane = planes[plane_index * word_count :]
            for index in range(word_count):
                plane[index] = words[index] >> plane_index * bit_count & mask
    return buffer[start - first : stop - first]
