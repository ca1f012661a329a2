"""Tests claimed exact values against the quantization cells of a gradient payload.

Each function returns one boolean for each coordinate or block: whether some value in the claimed
interval is encoded as the payload says. The arithmetic is float64, and NaN matches nothing.
"""

import math
from typing import NamedTuple

import numpy as np

from stagewise.codecs.blocks import BlockPacking
from stagewise.codecs.quantizer import GAUSSIAN_STEPS, MIN_BLOCK_NORM, QuantizedBlocks
from stagewise.codecs.scales import STEP_SHIFT, ScaleCodec, compute_underflow_limit

ROUNDING_FACTORS = np.array([[1 - 4e-6], [1 + 4e-6]])
"""Widens a lower and an upper bound by the rounding error of the encoder's float32 sums."""


class Intervals(NamedTuple):
    """Rotated coordinates and their absolute tolerances."""

    values: np.ndarray
    tolerances: np.ndarray


def match_codes(
    claims: Intervals,
    blocks: np.ndarray,
    levels: np.ndarray,
    quantized: QuantizedBlocks,
    packing: BlockPacking,
) -> np.ndarray:
    """`blocks` and `levels` have the block index and the stored level of each claim."""
    values, tolerances = claims
    max_level, half_steps = 2**packing.bit_count - 1, quantized.steps[blocks].astype(np.float64) / 2
    is_above = (values + tolerances >= (levels - 1) * half_steps) | (levels == -max_level)
    is_below = (values - tolerances <= (levels + 1) * half_steps) | (levels == max_level)
    # By the Cauchy-Schwarz inequality, a block's norm is at most its scale times its levels' norm.
    max_level_norm = max_level * math.sqrt(packing.block_size)
    zero_radius = compute_underflow_limit(quantized.scales) * max_level_norm + MIN_BLOCK_NORM
    is_zero = np.abs(values) <= tolerances + zero_radius
    return np.where(quantized.scales[blocks] == 0, is_zero, is_above & is_below)


def match_steps(claims: Intervals, steps: np.ndarray, bit_count: int) -> np.ndarray:
    """`claims` has one row for each block."""
    mean_squares = _bound_energies(claims) / claims.values.shape[1]
    bounds = np.sqrt(mean_squares) * GAUSSIAN_STEPS[bit_count] * ROUNDING_FACTORS
    lower, upper = bounds.astype(np.float32).view(np.int32) + (1 << STEP_SHIFT - 1) >> STEP_SHIFT
    codes = steps.view(np.int32) >> STEP_SHIFT
    return (lower <= codes) & (codes <= upper)


def match_scales(
    claims: Intervals,
    blocks: np.ndarray,
    levels: np.ndarray,
    scales: np.ndarray,
    codec: ScaleCodec,
    seed: int,
) -> np.ndarray:
    """`claims` and `levels` have one row, and `scales` one value, for each of `blocks`."""
    values, tolerances = (array[:, : levels.shape[1]] for array in claims)
    products, errors = (values * levels).sum(1), (tolerances * np.abs(levels)).sum(1)
    divisors = np.maximum([products + errors, products - errors], 0)
    bounds = (_bound_energies(claims) / divisors * ROUNDING_FACTORS).astype(np.float32)
    lower, upper = codec.round_scales(bounds, blocks, seed)
    return (lower <= scales) & (scales <= upper)


def _bound_energies(claims: Intervals) -> np.ndarray:
    """Return [2, blocks]: the minimum and the maximum squared norm of each row."""
    magnitudes = np.abs(claims.values)
    bounds = [np.maximum(magnitudes - claims.tolerances, 0), magnitudes + claims.tolerances]
    return np.square(bounds).sum(2)
