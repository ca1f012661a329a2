"""The functions of `exact.primitives`, on tiles inside a Triton kernel.

A level is `256 * high + low`, with two int8 limbs. `tl.max` and `tl.minimum` ignore NaN, so a
result must receive it through another operand.
"""

import triton
import triton.language as tl

from stagewise.exact import primitives
from stagewise.exact.cuda.launch import QuantizedTile, Scalar, Tile

MIN_MAGNITUDE = tl.constexpr(primitives.MIN_MAGNITUDE)
MAX_EXPONENT = tl.constexpr(primitives.MAX_EXPONENT)
ENERGY_BITS = tl.constexpr(primitives.ENERGY_BITS)
BOUND_BITS = tl.constexpr(primitives.BOUND_BITS)
MAX_SHIFT = tl.constexpr(primitives.MAX_SHIFT)
SUM_BITS = tl.constexpr(primitives.SUM_BITS)
SUM_SCALE = tl.constexpr(2.0**primitives.SUM_BITS)
MIN_SUM_EXPONENT = tl.constexpr(primitives.MIN_SUM_EXPONENT)
MAX_SUM_EXPONENT = tl.constexpr(primitives.MAX_SUM_EXPONENT)
MIN_EXP2_ARGUMENT = tl.constexpr(primitives.MIN_EXP2_ARGUMENT)
LOG2_E = tl.constexpr(primitives.LOG2_E)
EXP2_COEFFICIENTS = tl.constexpr(primitives.EXP2_COEFFICIENTS)
EXP2_COEFFICIENT_COUNT = tl.constexpr(len(primitives.EXP2_COEFFICIENTS))
RECIPROCAL_SEED = tl.constexpr(primitives.RECIPROCAL_SEED)
RSQRT_SEED = tl.constexpr(primitives.RSQRT_SEED)
NEWTON_ITERATION_COUNT = tl.constexpr(primitives.NEWTON_ITERATION_COUNT)
ROUNDING_OFFSET = tl.constexpr(1.5 * 2**23)
"""Adding it rounds a magnitude below 2**22 to an integer, which is in the sum's lowest bits."""
MAX_INT32_SUM_LENGTH = tl.constexpr(2 ** (30 - primitives.SUM_BITS))


@triton.jit
def get_bits(values: Tile) -> Tile:
    return values.to(tl.int32, bitcast=True)


@triton.jit
def flush_small(values: Tile) -> Tile:
    return tl.where(tl.abs(values) < MIN_MAGNITUDE, 0.0, values)


@triton.jit
def create_power_of_two(exponents: Tile) -> Tile:
    return ((exponents + 127) << 23).to(tl.float32, bitcast=True)


@triton.jit
def _create_steps(exponents: Tile, is_invalid: Tile) -> Tile:
    return tl.where(is_invalid, 0x7FC00000, (exponents + 127) << 23).to(tl.float32, bitcast=True)


@triton.jit
def find_peak_bits(values: Tile, axis: tl.constexpr) -> Tile:
    return tl.minimum(tl.max(get_bits(values) & 0x7FFFFFFF, axis), 0x7F800000)


@triton.jit
def get_exponents(bits: Tile) -> Tile:
    return (bits >> 23) - 126


@triton.jit
def select_bound_exponents(peak_bits: Tile) -> tuple[Tile, Tile]:
    """Return the exponent of the unit of each row's bounds, and whether the row is invalid."""
    exponents = get_exponents(peak_bits + (1 << 17))
    clamped = tl.minimum(tl.maximum(exponents, -MAX_EXPONENT), MAX_EXPONENT)
    return clamped - BOUND_BITS, exponents > MAX_EXPONENT


@triton.jit
def square_bounds(values: Tile, exponents: Tile) -> Tile:
    bounds = tl.floor(tl.abs(values) * create_power_of_two(-exponents) + (1 - 2.0**-9))
    return bounds * bounds


@triton.jit
def select_steps(
    exponents: Tile, is_invalid: Tile, energies: Tile, energy_bits: Scalar
) -> tuple[Tile, Tile]:
    """Return the step of each row of a product's operand, and its inverse."""
    shifts = (energy_bits - get_exponents(get_bits(energies))) >> 1
    exponents -= tl.minimum(tl.maximum(shifts, 0), MAX_SHIFT)
    return _create_steps(exponents, is_invalid), create_power_of_two(-exponents)


@triton.jit
def round_to_integers(values: Tile) -> Tile:
    """Round half to even. The result is float32."""
    offsets = tl.where(values < 0, -(2.0**23), 2.0**23)
    return tl.where(tl.abs(values) < 2.0**23, values + offsets - offsets, values)


@triton.jit
def round_to_limbs(values: Tile) -> tuple[Tile, Tile]:
    bits = get_bits(values + ROUNDING_OFFSET)
    return ((bits + 128) >> 8).to(tl.int8), bits.to(tl.int8)


@triton.jit
def quantize_tile(values: Tile) -> QuantizedTile:
    """Return `quantize_rows` of rows of at most one segment."""
    exponents, is_invalid = select_bound_exponents(find_peak_bits(values, 1))
    energies = tl.sum(square_bounds(values, exponents[:, None]), 1)
    energy_bits = tl.full((), ENERGY_BITS, tl.int32)
    steps, inverse_steps = select_steps(exponents, is_invalid, energies, energy_bits)
    high, low = round_to_limbs(values * inverse_steps[:, None])
    return high, low, steps


@triton.jit
def multiply_levels(left: QuantizedTile, right: QuantizedTile) -> Tile:
    """Return `left @ right.T` without the steps. It must fit int32."""
    right_high, right_low = tl.trans(right[0]), tl.trans(right[1])
    upper = tl.dot(left[0], right_high, out_dtype=tl.int32) << 8
    upper = tl.dot(left[0], right_low, upper, out_dtype=tl.int32)
    upper = tl.dot(left[1], right_high, upper, out_dtype=tl.int32)
    # `upper << 8` alone can overflow, and the matrix units would saturate a sum that starts there.
    lower = tl.dot(left[1], right_low, out_dtype=tl.int32)
    return ((upper + (lower >> 8)) << 8) | (lower & 255)


@triton.jit
def multiply_tiles(left: QuantizedTile, right: QuantizedTile) -> Tile:
    """Return `left @ right.T` for rows of at most one segment."""
    return multiply_levels(left, right).to(tl.float32) * left[2][:, None] * right[2][None, :]


@triton.jit
def select_sum_steps(peak_bits: Tile) -> tuple[Tile, Tile]:
    """Return the step of each row of summands, and its inverse."""
    exponents = get_exponents(peak_bits)
    clamped = tl.minimum(tl.maximum(exponents, MIN_SUM_EXPONENT), MAX_SUM_EXPONENT) - SUM_BITS
    return _create_steps(clamped, exponents > MAX_SUM_EXPONENT), create_power_of_two(-clamped)


@triton.jit
def sum_rounded(values: Tile, axis: tl.constexpr) -> Tile:
    """Return the integer sum of the rounded `values`, without those of an invalid magnitude."""
    levels = tl.where(tl.abs(values) <= SUM_SCALE, round_to_integers(values), 0.0).to(tl.int32)
    if values.shape[axis] > MAX_INT32_SUM_LENGTH:
        levels = levels.to(tl.int64)
    return tl.sum(levels, axis)


@triton.jit
def sum_values(values: Tile, axis: tl.constexpr) -> Tile:
    steps, inverse_steps = select_sum_steps(find_peak_bits(values, axis))
    return sum_rounded(values * tl.expand_dims(inverse_steps, axis), axis).to(tl.float32) * steps


@triton.jit
def compute_exp2(values: Tile) -> Tile:
    rounded = values + ROUNDING_OFFSET
    fractions = values - (rounded - ROUNDING_OFFSET)
    result = fractions * EXP2_COEFFICIENTS[0] + EXP2_COEFFICIENTS[1]
    for index in tl.static_range(2, EXP2_COEFFICIENT_COUNT):
        result = result * fractions + EXP2_COEFFICIENTS[index]
    result *= create_power_of_two(get_bits(rounded) - 0x4B400000)
    return tl.where(values < MIN_EXP2_ARGUMENT, 0.0, result)


@triton.jit
def compute_reciprocal(values: Tile) -> Tile:
    result = (-get_bits(values) + RECIPROCAL_SEED).to(tl.float32, bitcast=True)
    for _ in tl.static_range(NEWTON_ITERATION_COUNT):
        result = result * (2.0 - values * result)
    return result


@triton.jit
def compute_rsqrt(values: Tile) -> Tile:
    result = (-(get_bits(values) >> 1) + RSQRT_SEED).to(tl.float32, bitcast=True)
    halves = values * 0.5
    for _ in tl.static_range(NEWTON_ITERATION_COUNT):
        result = result * (1.5 - halves * result * result)
    return result
