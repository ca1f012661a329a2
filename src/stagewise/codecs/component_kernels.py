"""The CPU kernels of `codecs.components`."""

import math

import numpy as np
from numba import float32, float64, int8, int64, intp, types

from stagewise.codecs.components import (
    ITERATION_COUNT,
    LEVEL_BITS,
    MAX_EXPONENT,
    MAX_LEVEL,
    MIN_EXPONENT,
    SAMPLE_ROW_COUNT,
)
from stagewise.codecs.floats import MAGNITUDE_MASK, MANTISSA_BITS
from stagewise.exact.cpu.matrices import (
    load_masked,
    load_scalar,
    slice_columns,
    store_masked,
    view_array,
)
from stagewise.exact.cpu.vectors import LANE_COUNT, broadcast_float, multiply_add
from stagewise.jit import compile_helper, compile_kernel, create_input_type, inline_helper

Components = tuple[np.ndarray, np.ndarray]
"""The table of spans, and float32 [uploads, values], whose coefficients include their step."""
COMPONENTS_TYPE = types.Tuple((int64[:, ::1], float32[:, ::1]))


@inline_helper
def _create_power_of_two(exponent: int) -> np.float32:
    return np.int32(exponent + 127 << MANTISSA_BITS).view(np.float32)


@compile_helper
def _round_row(values: np.ndarray, levels: np.ndarray) -> int:
    """Write the int16 `levels`, and return the exponent of their step."""
    peak = np.int32(0)
    for index in range(len(values)):
        peak = max(peak, np.int32(np.float32(values[index]).view(np.int32) & MAGNITUDE_MASK))
    exponent = (peak >> MANTISSA_BITS) - 126
    if exponent < MIN_EXPONENT or exponent > MAX_EXPONENT:
        levels[:] = 0
        return 0
    factor = _create_power_of_two(LEVEL_BITS - exponent)
    for index in range(len(values)):
        level = np.int32(np.rint(values[index] * factor))
        levels[index] = min(max(level, np.int32(-MAX_LEVEL)), np.int32(MAX_LEVEL))
    return int(exponent - LEVEL_BITS)


@inline_helper
def _multiply_levels(left: np.ndarray, right: np.ndarray) -> np.float32:
    total = np.int32(0)
    for index in range(len(left)):
        total = np.int32(total + np.int32(left[index]) * np.int32(right[index]))
    return np.float32(total)


@compile_helper
def _find_direction(matrix: np.ndarray) -> np.ndarray:
    size, stride = matrix.shape[1], len(matrix) // SAMPLE_ROW_COUNT
    samples, direction = np.empty((SAMPLE_ROW_COUNT, size), np.int16), np.empty(size, np.int16)
    weights, products = np.ones(SAMPLE_ROW_COUNT, np.int16), np.empty(SAMPLE_ROW_COUNT, np.float32)
    for row in range(SAMPLE_ROW_COUNT):
        _round_row(matrix[row * stride], samples[row])
    for iteration in range(ITERATION_COUNT + 1):
        if iteration:
            for row in range(SAMPLE_ROW_COUNT):
                products[row] = _multiply_levels(samples[row], direction)
            _round_row(products, weights)
        sums = np.zeros(size, np.int32)
        for row in range(SAMPLE_ROW_COUNT):
            weight, sample = weights[row], samples[row]
            for index in range(size):
                sums[index] += np.int16(weight * sample[index])
        _round_row(sums.astype(np.float32), direction)
    return direction


@compile_kernel(types.void(int64[:, ::1], create_input_type(float32), int8[::1], intp, intp))
def write_components(
    spans: np.ndarray, values: np.ndarray, output: np.ndarray, first_span: int, stop_span: int
) -> None:
    """Write what `find_components` returns for the spans [first_span, stop_span)."""
    for start, row_count, column_count, offset in spans[first_span:stop_span]:
        matrix = values[start : start + row_count * column_count].reshape(row_count, column_count)
        direction, levels = _find_direction(matrix), np.empty(column_count, np.int16)
        energy = max(_multiply_levels(direction, direction), np.float32(1))
        quotients, coefficients = np.empty(row_count, np.float32), np.empty(row_count, np.int16)
        for row in range(row_count):
            step = _create_power_of_two(_round_row(matrix[row], levels))
            quotients[row] = _multiply_levels(levels, direction) * step / energy
        output[offset] = _round_row(quotients, coefficients)
        for index, level in enumerate(np.concatenate((coefficients, direction))):
            output[offset + 1 + index] = level


@compile_kernel(float32[:, ::1](int64[:, ::1], create_input_type(int8)))
def decode_components(spans: np.ndarray, data: np.ndarray) -> np.ndarray:
    """Return one row for `Components`. Any `data` gives finite values."""
    values = data.astype(np.float32)
    for _, row_count, _, offset in spans:
        exponent = min(max(data[offset], MIN_EXPONENT - LEVEL_BITS), MAX_EXPONENT)
        for index in range(offset + 1, offset + 1 + row_count):
            values[index] *= _create_power_of_two(exponent)
    return values.reshape(1, len(values))


@compile_helper
def add_components(
    components: Components, factors: np.ndarray, start: int, sums: np.ndarray
) -> None:
    """Add each upload's factor times its components, from index `start` of the gradient."""
    spans, values = components
    for span in range(len(spans)):
        span_start, row_count, column_count = spans[span, 0], spans[span, 1], spans[span, 2]
        first, offset = max(start - span_start, 0), spans[span, 3] + 1
        stop = min(start + len(sums) - span_start, row_count * column_count)
        while first < stop:
            row, column = divmod(first, column_count)
            count = min(stop - first, column_count - column)
            target = slice_columns(view_array(sums), span_start + first - start, count)
            coefficients = slice_columns(view_array(values), offset + row, 1)
            directions = slice_columns(view_array(values), offset + row_count + column, count)
            for index in range(0, count, 2 * LANE_COUNT):  # Two sums hide the latency.
                following = index + LANE_COUNT
                left, right = load_masked(target, 0, index), load_masked(target, 0, following)
                for upload in range(len(values)):
                    scale = broadcast_float(load_scalar(coefficients, upload, 0) * factors[upload])
                    left = multiply_add(load_masked(directions, upload, index), scale, left)
                    right = multiply_add(load_masked(directions, upload, following), scale, right)
                store_masked(target, 0, index, left)
                store_masked(target, 0, following, right)
            first += count


@compile_kernel(float64(COMPONENTS_TYPE))
def measure_components(components: Components) -> float:
    """Return the norm of the components of one upload."""
    spans, values = components
    energy = 0.0
    for _, row_count, column_count, offset in spans:
        squares = values[0, offset + 1 :][: row_count + column_count].astype(np.float64) ** 2
        energy += squares[:row_count].sum() * squares[row_count:].sum()
    return math.sqrt(energy)
