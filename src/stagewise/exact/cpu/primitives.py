"""The sums and elementary functions of `exact.primitives`, for each lane of a vector."""

import numpy as np

from stagewise.exact.cpu.matrices import Matrix, load_vector
from stagewise.exact.cpu.vectors import (
    Vector,
    broadcast_integer,
    convert_to_floats,
    multiply_add,
    round_to_integers,
    select_if_less,
    select_max,
    select_min,
    view_as_floats,
    view_as_integers,
)
from stagewise.exact.primitives import (
    EXP2_COEFFICIENTS,
    LN_2,
    LOG_COEFFICIENTS,
    MAX_SUM_EXPONENT,
    MIN_EXP2_ARGUMENT,
    MIN_MAGNITUDE,
    MIN_SUM_EXPONENT,
    NEWTON_ITERATION_COUNT,
    RECIPROCAL_SEED,
    RSQRT_SEED,
    SQRT_HALF_BITS,
    SUM_BITS,
)
from stagewise.jit import compile_helper, inline_helper

ROUNDING_OFFSET = 1.5 * 2**23
"""Adding this rounds a value below 2**22 to an integer, which is then in the low bits."""
_MAGNITUDE_MASK, _INFINITY_BITS = 0x7FFFFFFF, 0x7F800000
_INT32_TERM_COUNT = 1 << (30 - SUM_BITS)
_LOW_BITS = 24
_LOW_MASK = (1 << _LOW_BITS) - 1


@inline_helper
def compute_magnitudes(values: Vector) -> Vector:
    return view_as_floats(view_as_integers(values) & _MAGNITUDE_MASK)


@inline_helper
def flush_small(values: Vector) -> Vector:
    return select_if_less(compute_magnitudes(values), MIN_MAGNITUDE, 0.0, values)


@inline_helper
def create_power_of_two(exponents: Vector) -> Vector:
    return view_as_floats((exponents + 127) << 23)


@inline_helper
def get_exponents(bits: Vector) -> Vector:
    return (bits >> 23) - 126


@inline_helper
def find_peak_bits(strip: Matrix) -> Vector:
    peaks = broadcast_integer(0)
    for row in range(strip.row_count):
        peaks = select_max(peaks, view_as_integers(load_vector(strip, row, 0)) & _MAGNITUDE_MASK)
    return select_min(peaks, _INFINITY_BITS)


@inline_helper
def add_to_wide_sum(high: Vector, low: Vector, terms: Vector) -> tuple[Vector, Vector]:
    """A wide sum is `high * 2**24 + low`. Both parts are exact in float32."""
    low += terms & _LOW_MASK
    return high + (terms >> _LOW_BITS) + (low >> _LOW_BITS), low & _LOW_MASK


@inline_helper
def round_wide_sum(high: Vector, low: Vector) -> Vector:
    return multiply_add(convert_to_floats(high), 1 << _LOW_BITS, convert_to_floats(low))


@compile_helper
def sum_levels(strip: Matrix, inverse_steps: Vector) -> Vector:
    """Return the sums of the rounded `strip * inverse_steps`, as float32."""
    high = low = broadcast_integer(0)
    for start in range(0, strip.row_count, _INT32_TERM_COUNT):
        sums = broadcast_integer(0)
        for row in range(start, min(start + _INT32_TERM_COUNT, strip.row_count)):
            sums += round_to_integers(load_vector(strip, row, 0) * inverse_steps)
        high, low = add_to_wide_sum(high, low, sums)
    return round_wide_sum(high, low)


@compile_helper
def find_summand_steps(strip: Matrix) -> tuple[Vector, Vector]:
    """Return the steps of `quantize_summands`, and their inverses."""
    peaks = get_exponents(find_peak_bits(strip))
    exponents = select_min(select_max(peaks, MIN_SUM_EXPONENT), MAX_SUM_EXPONENT) - SUM_BITS
    steps = select_if_less(MAX_SUM_EXPONENT, peaks, np.nan, create_power_of_two(exponents))
    return steps, create_power_of_two(0 - exponents)


@inline_helper
def sum_strip(strip: Matrix) -> Vector:
    """Return `sum_rows(strip.T)`."""
    steps, inverse_steps = find_summand_steps(strip)
    return sum_levels(strip, inverse_steps) * steps


@inline_helper
def _evaluate_polynomial(coefficients: tuple[float, ...], values: Vector) -> Vector:
    result = values * coefficients[0] + coefficients[1]
    for coefficient in coefficients[2:]:
        result = result * values + coefficient
    return result


@inline_helper
def compute_exp2(values: Vector) -> Vector:
    shifted = values + ROUNDING_OFFSET
    result = _evaluate_polynomial(EXP2_COEFFICIENTS, values - (shifted - ROUNDING_OFFSET))
    result *= create_power_of_two(view_as_integers(shifted))
    return select_if_less(values, MIN_EXP2_ARGUMENT, 0.0, result)


@inline_helper
def compute_reciprocal(values: Vector) -> Vector:
    result = view_as_floats(RECIPROCAL_SEED - view_as_integers(values))
    for _ in range(NEWTON_ITERATION_COUNT):
        result = result * (2.0 - values * result)
    return result


@inline_helper
def compute_rsqrt(values: Vector) -> Vector:
    result = view_as_floats(RSQRT_SEED - (view_as_integers(values) >> 1))
    halves = values * 0.5
    for _ in range(NEWTON_ITERATION_COUNT):
        result = result * (1.5 - halves * result * result)
    return result


@inline_helper
def compute_log(values: Vector) -> Vector:
    exponents = (view_as_integers(values) - SQRT_HALF_BITS) >> 23
    mantissas = values * create_power_of_two(0 - exponents)
    ratios = (mantissas - 1.0) * compute_reciprocal(mantissas + 1.0)
    series = _evaluate_polynomial(LOG_COEFFICIENTS, ratios * ratios)
    return convert_to_floats(exponents) * LN_2 + ratios * series
