"""The definition of an unbiased block quantizer: rotation, uniform levels and a correcting scale.

A rotated block is close to Gaussian whatever its original distribution, so fixed levels are close
to optimal and the noise level is known in advance. The scale `|y|^2 / <y, levels>` makes the error
orthogonal to the block, and the random rotation makes its expectation zero. No random number is
drawn per element. See journal/gradient-codec.md.

Code `c` is the level `2 * c - max_code`. Below one bit a value, a code describes a group of
coordinates: it is twice the index of the largest one, plus 1 if that is negative. That coordinate
has the level 1 or -1, and the others 0. See journal/upload-precision.md.

Every sum over a block is an int32 sum. No inexact product is followed by an addition, and no
subnormal affects a result, so neither fused multiply-add nor flushing changes a bit.
"""

import math
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.floats import MAGNITUDE_MASK, MANTISSA_BITS
from stagewise.codecs.rotation import GAIN, INPUT_BITS, TILE_BLOCK_COUNT, rotate_columns
from stagewise.exact.primitives import create_power_of_two

GAUSSIAN_STEPS = {1: 1.5958, 2: 0.9957, 3: 0.586, 4: 0.3352, 8: 0.0308}
"""The level spacing with the least mean squared error on a unit Gaussian, by bit count."""
MIN_EXPONENT, MAX_EXPONENT = -59, 64
"""Of the smallest power of two above a block's largest magnitude. A smaller block is encoded as
zeros, and a larger one is not finite."""
ENERGY_SHIFT, COORDINATE_SHIFT, PRODUCT_BITS = 3, 10, 29
"""They keep the squared norm, the product with the levels, and a coordinate over the step, in
fixed point, within int32."""
SQUARE_ROOT_SEED = 0x1FBB4F2E


class Quantizer(NamedTuple):
    """The constants of one codec and block size. The factors are float32 values."""

    block_size: int
    group_size: int
    bit_count: int
    step_factor: float
    scale_factor: float

    @property
    def packed_size(self) -> int:
        """The bytes of one block's codes."""
        return -(-self.block_size // self.group_size * self.bit_count // 8)


def create_quantizer(block_size: int, group_size: int, bit_count: int) -> Quantizer:
    rms_per_norm = GAIN / (1 << COORDINATE_SHIFT) * math.sqrt((1 << ENERGY_SHIFT) / block_size)
    step_factor = (2 << PRODUCT_BITS - bit_count) / (GAUSSIAN_STEPS[bit_count] * rms_per_norm)
    scale_factor = GAIN / (1 << COORDINATE_SHIFT - ENERGY_SHIFT)
    factors = (float(np.float32(factor)) for factor in (step_factor, scale_factor))
    return Quantizer(block_size, group_size, bit_count, *factors)


def quantize_blocks(
    quantizer: Quantizer, blocks: Tensor, block_signs: Tensor, pass_signs: Tensor, angles: Tensor
) -> tuple[Tensor, Tensor]:
    """Return the uint8 codes [code count, blocks] and the scales of `blocks` [blocks, block size].

    In the orthonormal rotated basis, a block decodes to its scale times its levels. The scale of a
    block that is not finite is infinite, and its codes are arbitrary.
    """
    peaks = (blocks.view(torch.int32) & MAGNITUDE_MASK).amax(1)
    exponents = (peaks >> MANTISSA_BITS) - 126
    shifts = INPUT_BITS - exponents.clamp(MIN_EXPONENT, MAX_EXPONENT)
    factors = create_power_of_two(shifts).masked_fill_(exponents < MIN_EXPONENT, 0)
    columns = (blocks * factors[:, None]).round_().int().T.contiguous().mul_(block_signs)
    energies = (columns * columns >> ENERGY_SHIFT).sum(0, dtype=torch.int32).float()
    rotated = rotate_columns(columns, pass_signs, angles) >> COORDINATE_SHIFT
    if quantizer.group_size == 1:
        codes, products = _find_levels(quantizer, rotated, energies)
    else:
        codes, products = _find_group_peaks(quantizer, rotated)
    divisors = products.sum(0, dtype=torch.int32).clamp_(min=1).float()
    scales = energies / divisors * quantizer.scale_factor * create_power_of_two(-shifts)
    return codes.to(torch.uint8), scales.masked_fill_(exponents > MAX_EXPONENT, math.inf)


def _find_group_peaks(quantizer: Quantizer, rotated: Tensor) -> tuple[Tensor, Tensor]:
    """Return the codes, and the products of their levels with `rotated`. The last tie wins."""
    groups, bit_count = rotated.unflatten(0, (-1, quantizer.group_size)), quantizer.bit_count
    offsets = torch.arange(0, 1 << bit_count, 2, dtype=torch.int32, device=rotated.device)
    keys = (groups.abs() << bit_count).add_(offsets[:, None]).sub_(groups >> 31).amax(1)
    return keys & (1 << bit_count) - 1, keys >> bit_count


def _find_levels(quantizer: Quantizer, rotated: Tensor, energies: Tensor) -> tuple[Tensor, Tensor]:
    """Return the codes, and the products of their levels with `rotated`."""
    positive_energies = energies.clamp(min=1)
    estimates = ((positive_energies.view(torch.int32) >> 1) + SQUARE_ROOT_SEED).view(torch.float32)
    doubled_norms = estimates + positive_energies / estimates
    # A number divided by a tensor would be a multiplication by the tensor's reciprocal.
    inverse_steps = (torch.full_like(energies, quantizer.step_factor) / doubled_norms).round_()
    half_range = 1 << quantizer.bit_count - 1
    cells = rotated * inverse_steps.int() >> PRODUCT_BITS - quantizer.bit_count
    cells.clamp_(-half_range, half_range - 1)
    return cells + half_range, rotated.mul_(cells * 2 + 1)


def pack_tiles(codes: Tensor, bit_count: int) -> Tensor:
    """Return the bytes [tile, byte, block of the tile] of `codes`, flattened.

    The bytes of one block are a little-endian bit stream.
    """
    packed_size = -(-len(codes) * bit_count // 8)
    groups = torch.nn.functional.pad(codes, (0, 0, 0, -len(codes) % 8)).unflatten(0, (-1, 8))
    packed = groups.new_zeros(len(groups), bit_count, groups.shape[2])
    for index in range(8):
        byte, shift = divmod(index * bit_count, 8)
        packed[:, byte] |= groups[:, index] << shift
        if shift + bit_count > 8:
            packed[:, byte + 1] |= groups[:, index] >> 8 - shift
    tiles = packed.flatten(0, 1)[:packed_size].unflatten(1, (-1, TILE_BLOCK_COUNT))
    return tiles.transpose(0, 1).flatten()
