"""The exact values that a gradient payload allows at some of its coordinates.

The arithmetic is float64, and NaN matches nothing.
"""

import math
from typing import NamedTuple

import numpy as np

from stagewise.codecs.quantizer import GAUSSIAN_STEPS, MAX_SUBSAMPLED_SCALE_RATIO
from stagewise.codecs.scales import STEP_SHIFT

ROUNDING_FACTORS = np.array([[1 - 4e-6], [1 + 4e-6]])
"""Widens a lower and an upper bound by the rounding error of the encoder's float32 sums."""


class BlockCells(NamedTuple):
    """What the scales and the steps of whole blocks require. Bounds have the shape [2, blocks]."""

    positions: np.ndarray
    """[blocks, block size]: the index of each coordinate among the sampled values."""
    levels: np.ndarray
    scale_bounds: np.ndarray
    rms_bounds: np.ndarray | None
    """None if the payload has no steps."""

    def compute_errors(self, values: np.ndarray) -> dict[str, np.ndarray]:
        """By field, how far some value of each block must move for the encoder to store it."""
        blocks = values[self.positions].astype(np.float64)
        energies = np.vecdot(blocks, blocks)
        products = np.vecdot(blocks[:, : self.levels.shape[1]], self.levels)
        # The encoder's scale is `energies / products`.
        residuals = compute_excess(energies, self.scale_bounds * products)
        slopes = 2 * np.abs(blocks).sum(1) + self.scale_bounds[1] * np.abs(self.levels).sum(1)
        errors = {"scale": residuals / slopes}
        if self.levels.shape[1] < blocks.shape[1]:  # The encoder may have capped a larger scale.
            peaks = np.abs(blocks).max(1)
            peak_errors = compute_excess(peaks, self.scale_bounds / MAX_SUBSAMPLED_SCALE_RATIO)
            deficits = (self.scale_bounds[0] * products - energies) / slopes
            errors["scale"] = np.minimum(errors["scale"], np.maximum(peak_errors, deficits))
        if self.rms_bounds is not None:
            errors["step"] = compute_excess(np.sqrt(energies / blocks.shape[1]), self.rms_bounds)
        return errors


class GradientCells(NamedTuple):
    bounds: np.ndarray
    """[2, coordinates]: the lowest and the highest value of each."""
    blocks: BlockCells | None
    """None if the payload has no scales."""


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
