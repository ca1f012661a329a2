"""An unbiased block quantizer: random rotation, uniform levels and a correcting scale.

A rotated block is close to Gaussian whatever its original distribution, so fixed levels are close
to optimal and the noise level is known in advance. The scale `|y|^2 / <y, levels>` makes the error
orthogonal to the block, and the random rotation makes its expectation zero. No random number is
drawn per element. See journal/gradient-codec.md.
"""

import functools

import torch
from torch import Tensor

from stagewise.codecs.blocks import BlockPacking
from stagewise.codecs.rotation import create_rotation, create_signs

GAUSSIAN_STEPS = {2: 0.9957, 4: 0.3352, 8: 0.0308}
"""The level spacing with the least mean squared error on a unit Gaussian, by bit count."""
SIGN_PERIOD_BLOCKS = 1024


@functools.lru_cache(maxsize=8)
def _create_block_signs(block_size: int, block_count: int, device: torch.device) -> Tensor:
    """Return fixed signs that decorrelate the errors of parallel rows of a low-rank gradient."""
    signs = create_signs("blocks", SIGN_PERIOD_BLOCKS * block_size).view(-1, block_size)
    return signs.repeat(-(-block_count // SIGN_PERIOD_BLOCKS), 1).to(device)


def _get_block_signs(blocks: slice, block_size: int, device: torch.device) -> Tensor:
    offset = blocks.start % SIGN_PERIOD_BLOCKS
    end = offset + blocks.stop - blocks.start
    table_length = -(-end // SIGN_PERIOD_BLOCKS) * SIGN_PERIOD_BLOCKS
    return _create_block_signs(block_size, table_length, device)[offset:end]


def _quantize_rotated(rotated: Tensor, bit_count: int) -> tuple[Tensor, Tensor]:
    """Return the uint8 codes and the scales of [blocks, block_size]. Overwrites `rotated`."""
    norms = torch.linalg.vector_norm(rotated, dim=1)
    if bit_count == 1:
        codes = torch.signbit(rotated).view(torch.uint8).bitwise_xor_(1)
        products = rotated.abs_().sum(dim=1)
    else:
        half_range = 1 << (bit_count - 1)
        inverse_steps = rotated.shape[1] ** 0.5 / GAUSSIAN_STEPS[bit_count] / norms
        levels = (rotated * inverse_steps[:, None]).floor_().clamp_(-half_range, half_range - 1)
        codes = levels.to(torch.int8).view(torch.uint8).add_(half_range)
        products = rotated.mul_(levels.add_(0.5)).sum(dim=1).mul_(2)
    return codes, torch.where(norms == 0, 0.0, norms / products * norms)


def quantize_blocks(values: Tensor, packing: BlockPacking, seed: int) -> tuple[Tensor, Tensor]:
    """Return the packed codes and the float32 scale of each block, on the device of `values`."""
    values = values.reshape(packing.block_count, packing.block_size)
    rotation = create_rotation(packing.block_size, seed).to(values.device)
    packed = values.new_empty(packing.packed_size, dtype=torch.uint8)
    scales = values.new_empty(packing.block_count)
    for blocks in packing.iterate_chunks():
        signs = _get_block_signs(blocks, packing.block_size, values.device)
        rotated = (values[blocks] * signs) @ rotation
        codes, scales[blocks] = _quantize_rotated(rotated, packing.bit_count)
        packed[packing.get_byte_range(blocks)] = packing.pack_codes(codes)
    return packed, scales


def dequantize_blocks(
    packed: Tensor, scales: Tensor, packing: BlockPacking, seed: int, output: Tensor
) -> None:
    """Write the estimate of the values that `quantize_blocks` encoded to the flat `output`."""
    output = output.view(packing.block_count, packing.block_size)
    inverse_rotation = create_rotation(packing.block_size, seed).T.contiguous().to(output.device)
    for blocks in packing.iterate_chunks():
        levels = torch.empty_like(output[blocks])
        packing.unpack_levels(packed[packing.get_byte_range(blocks)], levels)
        chunk = torch.mm(levels, inverse_rotation, out=output[blocks])
        chunk.mul_(scales[blocks, None])
        chunk.mul_(_get_block_signs(blocks, packing.block_size, output.device))
