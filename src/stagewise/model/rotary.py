"""The rotary tables, with the same bits on every platform.

The last bit of `pow`, `sin` and `cos` depends on the math library. This module uses only decimal
arithmetic, and float operations that IEEE 754 determines.
"""

import decimal
import functools
import math

import numpy as np

from stagewise.config import ModelConfig

TAYLOR_TERM_COUNT = 14
"""The remainder on [-pi, pi] is below 1e-15."""
TABLE_SCALE = 2.0**24


def compute_rotary_angles(model: ModelConfig, head_size: int, token_count: int) -> np.ndarray:
    """Return [tokens, head_size / 2], rounded to float32 as in `transformers`."""
    frequencies = np.array(_compute_frequencies(model, head_size), np.float32)
    return np.outer(np.arange(token_count, dtype=np.float32), frequencies)


@functools.cache
def _compute_frequencies(model: ModelConfig, head_size: int) -> tuple[float, ...]:
    context, base = decimal.Context(prec=30), decimal.Decimal(model.rotary_base)
    return tuple(
        _scale_frequency(float(context.power(base, context.divide(-index, head_size))), model)
        for index in range(0, head_size, 2)
    )


def _scale_frequency(frequency: float, model: ModelConfig) -> float:
    """Apply Llama 3.1's scaling, which is exactly the identity at `rotary_scaling_factor` 1."""
    period_count = frequency * (model.rotary_original_length / math.tau)
    low, high = model.rotary_low_frequency_factor, model.rotary_high_frequency_factor
    scaled = frequency / model.rotary_scaling_factor
    if period_count <= low:
        return scaled
    if period_count >= high:
        return frequency
    return scaled + (frequency - scaled) * (period_count - low) / (high - low)


def compute_rotary_tables(angles: np.ndarray) -> list[np.ndarray]:
    """Return the float32 cosines and sines of `angles`, in multiples of `1 / TABLE_SCALE`."""
    angles = angles.astype(np.float64)
    angles -= np.rint(angles / math.tau) * math.tau
    squares, cosines, sines = angles * angles, np.ones_like(angles), np.ones_like(angles)
    for order in range(2 * TAYLOR_TERM_COUNT, 0, -2):
        cosines = 1 - cosines * squares / (order * (order - 1))
        sines = 1 - sines * squares / (order * (order + 1))
    levels = (np.rint(table * TABLE_SCALE).astype(np.int32) for table in (cosines, sines * angles))
    return [(table / TABLE_SCALE).astype(np.float32) for table in levels]
