"""The rotary tables, with the same bits on every platform.

The last bit of `pow`, `log`, `sin` and `cos` depends on the math library. This module uses only
decimal arithmetic, and float operations that IEEE 754 determines.
"""

import decimal
import functools
import math

import numpy as np

from stagewise.config import ModelConfig

TAYLOR_TERM_COUNT = 14
"""The remainder on [-pi, pi] is below 1e-15."""
TABLE_SCALE = 2.0**24
DECIMAL_DIGIT_COUNT = 30


def compute_rotary_angles(model: ModelConfig, head_size: int, token_count: int) -> np.ndarray:
    """Return [tokens, head_size / 2], rounded to float32 as in `transformers`."""
    frequencies = np.array(_compute_frequencies(model, head_size), np.float32)
    return np.outer(np.arange(token_count, dtype=np.float32), frequencies)


@functools.cache
def _compute_frequencies(model: ModelConfig, head_size: int) -> tuple[float, ...]:
    context, base = decimal.Context(prec=DECIMAL_DIGIT_COUNT), decimal.Decimal(model.rotary_base)
    indices = range(0, head_size, 2)
    frequencies = [float(context.power(base, context.divide(-item, head_size))) for item in indices]
    if model.rotary_scaling_type == "yarn":
        return _interpolate_yarn(frequencies, model)
    return tuple(_scale_frequency(frequency, model) for frequency in frequencies)


def _compute_log(value: float) -> float:
    return float(decimal.Context(prec=DECIMAL_DIGIT_COUNT).ln(decimal.Decimal(value)))


def _interpolate_yarn(frequencies: list[float], model: ModelConfig) -> tuple[float, ...]:
    """YaRN's transition is linear in the index, and Llama 3.1's in the frequency."""

    def find_index(period_count: float) -> float:
        wavelength = model.rotary_original_length / (period_count * math.tau)
        return len(frequencies) * _compute_log(wavelength) / _compute_log(model.rotary_base)

    start = max(math.floor(find_index(model.rotary_high_frequency_factor)), 0)
    stop = min(math.ceil(find_index(model.rotary_low_frequency_factor)), 2 * len(frequencies) - 1)
    values = np.array(frequencies)
    weights = ((np.arange(len(values)) - start) / (stop - start or 1)).clip(0, 1)
    return tuple(values + (values / model.rotary_scaling_factor - values) * weights)


def compute_attention_factor(model: ModelConfig) -> float:
    """Return the factor of the cosines and sines."""
    if model.rotary_scaling_type != "yarn":
        return 1.0
    default = 1 + _compute_log(max(model.rotary_scaling_factor, 1)) / 10
    return model.rotary_attention_factor or default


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


def compute_rotary_tables(angles: np.ndarray, factor: float = 1.0) -> list[np.ndarray]:
    """Return the float32 cosines and sines times `factor`, in multiples of `1 / TABLE_SCALE`."""
    angles = angles.astype(np.float64)
    angles -= np.rint(angles / math.tau) * math.tau
    squares, cosines, sines = angles * angles, np.ones_like(angles), np.ones_like(angles)
    for order in range(2 * TAYLOR_TERM_COUNT, 0, -2):
        cosines = 1 - cosines * squares / (order * (order - 1))
        sines = 1 - sines * squares / (order * (order + 1))
    tables = (factor * cosines, factor * (sines * angles))
    levels = (np.rint(table * TABLE_SCALE).astype(np.int32) for table in tables)
    return [(table / TABLE_SCALE).astype(np.float32) for table in levels]
