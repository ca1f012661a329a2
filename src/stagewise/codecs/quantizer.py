"""The definition of an unbiased block quantizer: rotation, uniform levels and a correcting scale.

A rotated block is close to Gaussian whatever its original distribution, so fixed levels are close
to optimal and the noise level is known in advance. The scale `|y|^2 / <y, levels>` makes the error
orthogonal to the block, and the random rotation makes its expectation zero. No random number is
drawn per element. See journal/gradient-codec.md.

Levels are odd. `int8` sends the level `2 * c - MAX_CODE` as the code `c`, and the narrower codecs
pass the levels to `codecs.trellis`.

Every sum over a block is an int32 sum. No inexact product is followed by an addition, and no
subnormal affects a result, so neither fused multiply-add nor flushing changes a bit.
"""

import math

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.floats import MAGNITUDE_MASK, MANTISSA_BITS
from stagewise.codecs.rotation import GAIN, INPUT_BITS, TILE_BLOCK_COUNT, rotate_columns
from stagewise.exact.primitives import create_power_of_two

CODE_BITS = 8
MAX_CODE = (1 << CODE_BITS) - 1
GAUSSIAN_STEP = 0.0308
"""The level spacing with the least mean squared error on a unit Gaussian."""
MIN_EXPONENT, MAX_EXPONENT = -59, 64
"""Of the smallest power of two above a block's largest magnitude. A smaller block is encoded as
zeros, and a larger one is not finite."""
ENERGY_SHIFT, COORDINATE_SHIFT, CELL_SHIFT = 3, 10, 21
"""They keep the squared norm, the product with the levels, and a coordinate over the step, in
fixed point, within int32."""
SQUARE_ROOT_SEED = 0x1FBB4F2E
SCALE_FACTOR = float(np.float32(GAIN / (1 << COORDINATE_SHIFT - ENERGY_SHIFT)))


def compute_step_factor(block_size: int) -> float:
    """Return the float32 quotient of a block's inverse step and its inverse doubled norm."""
    rms_per_norm = GAIN / (1 << COORDINATE_SHIFT) * math.sqrt((1 << ENERGY_SHIFT) / block_size)
    return float(np.float32((2 << CELL_SHIFT) / (GAUSSIAN_STEP * rms_per_norm)))


def quantize_blocks(
    blocks: Tensor, block_signs: Tensor, pass_signs: Tensor, angles: Tensor, max_level: int
) -> tuple[Tensor, Tensor]:
    """Return the int16 levels [block size, blocks] and scales of `blocks` [blocks, block size].

    In the orthonormal rotated basis, a block decodes to its scale times its levels. The scale of a
    block that is not finite is infinite, and its levels are arbitrary.
    """
    peaks = (blocks.view(torch.int32) & MAGNITUDE_MASK).amax(1)
    exponents = (peaks >> MANTISSA_BITS) - 126
    shifts = INPUT_BITS - exponents.clamp(MIN_EXPONENT, MAX_EXPONENT)
    factors = create_power_of_two(shifts).masked_fill_(exponents < MIN_EXPONENT, 0)
    columns = (blocks * factors[:, None]).round_().int().T.contiguous().mul_(block_signs)
    energies = (columns * columns >> ENERGY_SHIFT).sum(0, dtype=torch.int32).float()
    rotated = rotate_columns(columns, pass_signs, angles) >> COORDINATE_SHIFT
    levels = _find_levels(rotated, energies).clamp_(-max_level, max_level)
    divisors = rotated.mul_(levels).sum(0, dtype=torch.int32).clamp_(min=1).float()
    scales = energies / divisors * SCALE_FACTOR * create_power_of_two(-shifts)
    return levels.short(), scales.masked_fill_(exponents > MAX_EXPONENT, math.inf)


def _find_levels(rotated: Tensor, energies: Tensor) -> Tensor:
    positive_energies = energies.clamp(min=1)
    estimates = ((positive_energies.view(torch.int32) >> 1) + SQUARE_ROOT_SEED).view(torch.float32)
    doubled_norms = estimates + positive_energies / estimates
    # A number divided by a tensor would be a multiplication by the tensor's reciprocal.
    step_factors = torch.full_like(energies, compute_step_factor(len(rotated)))
    cells = rotated * (step_factors / doubled_norms).round_().int() >> CELL_SHIFT
    return cells * 2 + 1


def pack_tiles(codes: Tensor, bit_count: int) -> Tensor:
    """Return the bytes [tile, byte, block of the tile] of `codes`, flattened.

    The bytes of one block are a little-endian bit stream.
    """
    packed_size = -(-len(codes) * bit_count // 8)
    groups = torch.nn.functional.pad(codes, (0, 0, 0, -len(codes) % 8)).unflatten(0, (-1, 8))
    packed = groups.new_zeros(len(groups), bit_count, groups.shape[2])
    planes = packed.unbind(1)
    for index, values in enumerate(groups.unbind(1)):
        byte, shift = divmod(index * bit_count, 8)
        planes[byte].add_(values, alpha=1 << shift)  # The sum wraps around, and has no carry.
        if shift + bit_count > 8:
            planes[byte + 1].add_(values >> 8 - shift)
    tiles = packed.flatten(0, 1)[:packed_size].unflatten(1, (-1, TILE_BLOCK_COUNT))
    return tiles.transpose(0, 1).flatten()
