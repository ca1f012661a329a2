"""The exact values that a gradient payload allows at its coordinates.

The arithmetic is float64, and NaN matches nothing.
"""

import math
from typing import NamedTuple

import numpy as np
from numba import float32, float64, int64, uint8

from stagewise.codecs.quantizer import GAUSSIAN_STEPS, MAX_SUBSAMPLED_SCALE_RATIO
from stagewise.codecs.scales import STEP_SHIFT
from stagewise.jit import compile_kernel, create_input_type

ROUNDING_FACTORS = np.array([[1 - 4e-6], [1 + 4e-6]])
"""Widens a lower and an upper bound by the rounding error of the encoder's float32 sums."""


class BlockSums(NamedTuple):
    """All that the scale and the step of each block depend on."""

    energies: np.ndarray
    products: np.ndarray
    """Of the coordinates with their levels."""
    magnitude_sums: np.ndarray
    level_sums: np.ndarray
    peaks: np.ndarray

    def compute_errors(
        self,
        block_size: int,
        code_count: int,
        scale_bounds: np.ndarray,
        rms_bounds: np.ndarray | None,
    ) -> dict[str, np.ndarray]:
        """By field, how far some value of each block must move for the encoder to store it."""
        # The encoder's scale is `energies / products`.
        residuals = compute_excess(self.energies, scale_bounds * self.products)
        slopes = 2 * self.magnitude_sums + scale_bounds[1] * self.level_sums
        errors = {"scale": residuals / slopes}
        if code_count < block_size:  # The encoder may have capped a larger scale.
            peak_errors = compute_excess(self.peaks, scale_bounds / MAX_SUBSAMPLED_SCALE_RATIO)
            deficits = (scale_bounds[0] * self.products - self.energies) / slopes
            errors["scale"] = np.minimum(errors["scale"], np.maximum(peak_errors, deficits))
        if rms_bounds is not None:
            errors["step"] = compute_excess(np.sqrt(self.energies / block_size), rms_bounds)
        return errors


class BlockCells(NamedTuple):
    """What the scales and the steps of whole blocks require. Bounds have the shape [2, blocks]."""

    positions: np.ndarray
    """[blocks, block size]: the index of each coordinate among the sampled values."""
    levels: np.ndarray
    scale_bounds: np.ndarray
    rms_bounds: np.ndarray | None
    """None if the payload has no steps."""

    def compute_errors(self, values: np.ndarray) -> dict[str, np.ndarray]:
        blocks, code_count = values[self.positions].astype(np.float64), self.levels.shape[1]
        sums = BlockSums(
            np.vecdot(blocks, blocks),
            np.vecdot(blocks[:, :code_count], self.levels),
            np.abs(blocks).sum(1),
            np.abs(self.levels).sum(1),
            np.abs(blocks).max(1),
        )
        return sums.compute_errors(blocks.shape[1], code_count, self.scale_bounds, self.rms_bounds)


class GradientCells(NamedTuple):
    bounds: np.ndarray
    """[2, coordinates]: the lowest and the highest value of each."""
    blocks: BlockCells | None
    """None if the payload has no scales."""


@compile_kernel(
    float64[:, ::1](create_input_type(float32, 2), uint8[:, ::1], float32[::1], int64),
    fastmath={"reassoc"},
)
def compare_codes(
    blocks: np.ndarray, codes: np.ndarray, steps: np.ndarray, bit_count: int
) -> np.ndarray:
    """Return each block's largest excess over `bound_levels`, and then its `BlockSums`."""
    result, max_code = np.empty((6, len(blocks))), (1 << bit_count) - 1
    for row in range(len(blocks)):
        excess = energy = product = magnitude_sum = level_sum = peak = 0.0
        for column in range(blocks.shape[1]):
            magnitude = abs(np.float64(blocks[row, column]))
            energy += magnitude * magnitude
            magnitude_sum += magnitude
            peak = max(peak, magnitude)
        radius = np.float64(steps[row]) / 2
        for column in range(codes.shape[1]):
            value = np.float64(blocks[row, column])
            level = 2.0 * codes[row, column] - max_code
            below = ((level - 1) * radius - value) * (level > -max_code)
            above = (value - (level + 1) * radius) * (level < max_code)
            excess = max(excess, max(below, above))
            product += value * level
            level_sum += abs(level)
        for index, total in enumerate((excess, energy, product, magnitude_sum, level_sum, peak)):
            result[index, row] = total
    return result


def compute_excess(values: np.ndarray, bounds: np.ndarray) -> np.ndarray:
    """Return how far each value is outside its `bounds`. It is negative inside them."""
    return np.maximum(bounds[0] - values, values - bounds[1])


def bound_levels(levels: np.ndarray, steps: np.ndarray, bit_count: int) -> np.ndarray:
    """Return the bounds of each level's cell. The two outermost cells are unbounded."""
    bounds = (levels + np.array([[-1], [1]])) * (steps.astype(np.float64) / 2)
    max_level = 2**bit_count - 1
    bounds[0, levels == -max_level], bounds[1, levels == max_level] = -math.inf, math.inf
    return bounds


def bound_block_rms(steps: np.ndarray, bit_count: int) -> np.ndarray:
    """Return the bounds of the RMS for which the encoder selects each of the float32 `steps`."""
    offsets = np.array([[-1], [1]], np.int32) << STEP_SHIFT - 1
    exact_steps = (steps.view(np.int32) + offsets).view(np.float32)
    return exact_steps * ROUNDING_FACTORS / GAUSSIAN_STEPS[bit_count]


def bound_scale_per_step(bit_count: int, block_size: int) -> tuple[float, float]:
    """Return the range of a block's stored scale over its stored step, for any values.

    The levels' norm is at most `2 * norm / step + sqrt(block_size)`, and a level is at least
    `value / step` unless it is the largest. Scales are rounded by up to 1/8, and steps by 1/16.
    """
    step_per_rms, max_level = GAUSSIAN_STEPS[bit_count], 2**bit_count - 1
    rounding = 1.13 if bit_count <= 2 else 1.001
    largest = max(1, 1.07 * math.sqrt(block_size) / (step_per_rms * max_level))
    return 1 / (2 + 1.07 * step_per_rms) / rounding, largest * rounding
