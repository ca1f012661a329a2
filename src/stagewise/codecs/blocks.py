"""Block partitioning and bit packing, shared by the codecs.

The size of every parameter tensor is a multiple of the hidden size. A block size that divides the
hidden size therefore never puts two tensors, or two embedding rows, into one block.

Codes are packed in groups of `GROUP_SIZE`. A group is split into `8 / bit_count` equal planes, and
plane `p` occupies bits `p * bit_count` and up of the group's bytes. Packing and unpacking are then
vector shifts on contiguous memory, on any device. Code `c` is the level `2 * c - max_code`.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass

import torch
from torch import Tensor

from stagewise.model.parallel import get_task_thread_count, map_tasks

GROUP_SIZE = 1024
CHUNK_BLOCK_COUNT = GROUP_SIZE
"""Blocks per thread in one chunk. A chunk holds whole groups, and fits in the L2 cache."""
TASK_CHUNK_COUNT = 24
"""Chunks in the task of a thread. Smaller tasks contend for the interpreter lock."""
BYTE_REPLICATOR = 0x0101010101010101


def select_block_size(hidden_size: int, max_block_size: int) -> int:
    """Return the largest divisor of `hidden_size` that does not exceed `max_block_size`."""
    return next(size for size in range(max_block_size, 0, -1) if hidden_size % size == 0)


def encode_signs(values: Tensor) -> Tensor:
    """Return int8 codes of float32 `values`: 0 if the sign bit is set, otherwise 1."""
    # Comparisons that produce bool tensors are not vectorized, and are 3 times slower.
    return (values.view(torch.int32) >> 31).to(torch.int8).add_(1)


@dataclass(frozen=True)
class BlockPacking:
    """The arrangement of `block_count * block_size` codes of `bit_count` bits in bytes."""

    block_count: int
    block_size: int
    bit_count: int

    @property
    def packed_size(self) -> int:
        """The number of bytes in all groups. The last group is padded with zeros."""
        return self.get_byte_range(slice(0, self.block_count)).stop

    @property
    def _plane_size(self) -> int:
        return GROUP_SIZE * self.bit_count // 8

    def get_byte_range(self, blocks: slice) -> slice:
        """Return the packed bytes of a chunk."""
        first_group = blocks.start * self.block_size // GROUP_SIZE
        end_group = -(-blocks.stop * self.block_size // GROUP_SIZE)
        return slice(first_group * self._plane_size, end_group * self._plane_size)

    def iterate_chunks(self, chunk_count: int = 1) -> Iterator[slice]:
        """Yield consecutive ranges of blocks. The thread count does not affect the format."""
        stride = chunk_count * CHUNK_BLOCK_COUNT * torch.get_num_threads()
        for start in range(0, self.block_count, stride):
            yield slice(start, min(start + stride, self.block_count))

    def process_chunks(self, function: Callable[[slice], None]) -> None:
        """Call `function` on all ranges of blocks, possibly on several threads."""
        thread_count = get_task_thread_count(self.block_count * self.block_size)
        chunks = self.iterate_chunks(1 if thread_count == 1 else TASK_CHUNK_COUNT)
        map_tasks(function, [(blocks,) for blocks in chunks], thread_count)

    def pack_codes(self, codes: Tensor) -> Tensor:
        """Pack the `codes` of a chunk, one in each byte, into a flat uint8 tensor."""
        codes = codes.view(-1)
        if padding := -len(codes) % GROUP_SIZE:
            codes = torch.nn.functional.pad(codes, (0, padding))
        planes = codes.view(-1, 8 // self.bit_count, self._plane_size).view(torch.int64)
        width = self.bit_count
        while width < 8:
            planes = torch.add(planes[:, 0::2], planes[:, 1::2], alpha=1 << width)
            width *= 2
        return planes.view(-1).view(torch.uint8)

    def unpack_levels(self, packed: Tensor, blocks: slice) -> Tensor:
        """Return the levels [blocks, block_size] of a chunk: int16 for 8 bits, otherwise int8."""
        max_code = (1 << self.bit_count) - 1
        packed = packed[self.get_byte_range(blocks)]
        if self.bit_count == 8:
            codes = packed.to(torch.int16)
        else:
            words = packed.view(torch.int64).view(-1, 1, self._plane_size // 8)
            shifts = torch.arange(0, 8, self.bit_count, device=packed.device)[:, None]
            codes = (words >> shifts).bitwise_and_(max_code * BYTE_REPLICATOR).view(torch.int8)
        levels = codes.add_(codes).sub_(max_code).view(-1)
        return levels[: (blocks.stop - blocks.start) * self.block_size].view(-1, self.block_size)
