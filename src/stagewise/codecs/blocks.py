"""Block partitioning and bit packing, shared by the codecs.

The size of every parameter tensor is a multiple of the hidden size. A block size that divides the
hidden size therefore never puts two tensors, or two embedding rows, into one block.

Codes are packed in groups of `GROUP_BLOCK_COUNT` blocks. A group is split into `8 / bit_count`
equal planes, and plane `p` occupies bits `p * bit_count` and up of the group's bytes. Packing and
unpacking are then vector shifts on contiguous memory, on any device.
"""

from collections.abc import Iterator
from dataclasses import dataclass

import torch
from torch import Tensor

GROUP_BLOCK_COUNT = 8
CHUNK_ELEMENTS_PER_THREAD = 1 << 17
"""The temporaries of one chunk stay in the CPU cache. The value does not affect the format."""


def select_block_size(hidden_size: int, max_block_size: int) -> int:
    """Return the largest divisor of `hidden_size` that does not exceed `max_block_size`."""
    return next(size for size in range(max_block_size, 0, -1) if hidden_size % size == 0)


@dataclass(frozen=True)
class BlockPacking:
    """The arrangement of `block_count * block_size` codes of `bit_count` bits in bytes."""

    block_count: int
    block_size: int
    bit_count: int

    @property
    def group_size(self) -> int:
        """The number of bytes in one packed group."""
        return self.block_size * self.bit_count

    @property
    def packed_size(self) -> int:
        """The number of bytes in all groups. The last group is padded with zeros."""
        return self.get_byte_range(slice(0, self.block_count)).stop

    def get_byte_range(self, blocks: slice) -> slice:
        """Return the packed bytes of a range of blocks that starts at a group boundary."""
        first_group = blocks.start // GROUP_BLOCK_COUNT
        end_group = -(-blocks.stop // GROUP_BLOCK_COUNT)
        return slice(first_group * self.group_size, end_group * self.group_size)

    def iterate_chunks(self) -> Iterator[slice]:
        """Yield consecutive ranges of blocks, each sized for the caches of torch's threads."""
        element_count = CHUNK_ELEMENTS_PER_THREAD * torch.get_num_threads()
        stride = element_count // (self.block_size * GROUP_BLOCK_COUNT) * GROUP_BLOCK_COUNT
        for start in range(0, self.block_count, stride):
            yield slice(start, min(start + stride, self.block_count))

    def pack_codes(self, codes: Tensor) -> Tensor:
        """Pack uint8 `codes` of shape [blocks, block_size] into a flat uint8 tensor."""
        if padding := -len(codes) % GROUP_BLOCK_COUNT:
            codes = torch.nn.functional.pad(codes, (0, 0, 0, padding))
        planes = codes.view(-1, 8 // self.bit_count, self.group_size)
        width = self.bit_count
        while width < 8:
            planes = torch.add(planes[:, 0::2], planes[:, 1::2], alpha=1 << width)
            width *= 2
        return planes.view(-1)

    def unpack_levels(self, packed: Tensor, output: Tensor) -> None:
        """Write the level `2 * code - max_code` of each code to `output`, [blocks, block_size]."""
        max_code = (1 << self.bit_count) - 1
        if self.bit_count == 8:
            output.copy_(packed.view(-1, self.block_size)[: len(output)]).mul_(2).sub_(max_code)
            return
        shifts = torch.arange(0, 8, self.bit_count, dtype=torch.uint8, device=packed.device)
        codes = (packed.view(-1, 1, self.group_size) >> shifts[:, None]).bitwise_and_(max_code)
        levels = codes.add_(codes).view(torch.int8).sub_(max_code)
        output.copy_(levels.view(-1, self.block_size)[: len(output)])
