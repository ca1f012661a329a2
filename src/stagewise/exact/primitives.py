"""Sums, products and elementary functions whose bits are the same on every device.

Each tensor operator here is one correctly rounded float32 operation or an integer operation, and
a Python number stands for the nearest float32. A sum whose order a library chooses is a sum of
integers. A subnormal can occur only where it is rounded to zero or absorbed, so flushing changes
no result. A multiplication by a step or its inverse is exact, so it may be reordered or fused.
"""

from typing import NamedTuple

import torch
from torch import Tensor
from torch.nn import functional

MIN_MAGNITUDE = 2.0**-60
"""The product of two values of this magnitude is a normal number."""
MAX_EXPONENT = 48
"""A product's operand is not finite from about 2**48 on, and loses precision below 2**-48."""
SEGMENT_SIZE = 512
"""The dot product of any such aligned range of two quantized rows fits int32."""
ENERGY_BITS = 31
BOUND_BITS = 7
MAX_SHIFT = 8
SUM_BITS = 24
MIN_SUM_EXPONENT, MAX_SUM_EXPONENT = -60, 96
MIN_EXP2_ARGUMENT = -60.0
LOG2_E, LN_2 = 1.442695, 0.6931472
EXP2_COEFFICIENTS = (0.0013264727, 0.009671513, 0.055507336, 0.24022242, 0.693147, 1.0)
LOG_COEFFICIENTS = (0.22222222, 0.2857143, 0.4, 0.6666667, 2.0)
RECIPROCAL_SEED, RSQRT_SEED, SQRT_HALF_BITS = 0x7EF311C7, 0x5F3759DF, 0x3F3504F3
NEWTON_ITERATION_COUNT = 3


class Quantized(NamedTuple):
    """Rows of integer `levels`, each with a power-of-two step, or with NaN if it is not finite."""

    levels: Tensor
    steps: Tensor


def flush_small(values: Tensor) -> Tensor:
    """Replace magnitudes below `MIN_MAGNITUDE`, and -0.0, with 0.0. NaN stays."""
    return values.masked_fill(values.abs() < MIN_MAGNITUDE, 0.0)


def create_power_of_two(exponents: Tensor) -> Tensor:
    return ((exponents + 127) << 23).view(torch.float32)


def _find_peak_bits(values: Tensor) -> Tensor:
    """Return the bits of each row's largest magnitude. NaN counts as infinity."""
    return (values.view(torch.int32) & 0x7FFFFFFF).amax(-1, keepdim=True).clamp_(max=0x7F800000)


def _get_exponents(bits: Tensor) -> Tensor:
    """Return the smallest `n` for which the float32 with these `bits` is below `2**n`."""
    return (bits >> 23) - 126


def find_max_segment_sums(values: Tensor) -> Tensor:
    """Return the largest sum of a segment of each row of the integers `values`."""
    if values.shape[-1] <= SEGMENT_SIZE:
        return values.sum(-1, keepdim=True)
    padded = functional.pad(values, (0, -values.shape[-1] % SEGMENT_SIZE))
    return padded.unflatten(-1, (-1, SEGMENT_SIZE)).sum(-1).amax(-1, keepdim=True)


def quantize_rows(values: Tensor, energy_bits: int = ENERGY_BITS) -> Quantized:
    """Return levels of at most 32,512, whose squares sum to under `2**energy_bits` in a segment.

    `energy_bits` is at least 23. Padding a row with zeros changes neither its step nor its levels.
    """
    # The offset keeps the peak below 127/128 of 2**exponent.
    exponents = _get_exponents(_find_peak_bits(values) + (1 << 17))
    is_invalid = exponents > MAX_EXPONENT
    exponents = exponents.clamp_(-MAX_EXPONENT, MAX_EXPONENT) - BOUND_BITS
    # A bound is at most 127, and a level at most its bound times 2**shift.
    bounds = values.abs().mul_(create_power_of_two(-exponents)).add_(1 - 2.0**-9).floor_()
    energies = find_max_segment_sums(bounds.mul_(bounds))
    shifts = ((energy_bits - _get_exponents(energies.view(torch.int32))) >> 1).clamp_(0, MAX_SHIFT)
    levels = (values * create_power_of_two(shifts - exponents)).round_()
    steps = create_power_of_two(exponents - shifts)
    return Quantized(levels.masked_fill_(is_invalid, 0), steps.masked_fill_(is_invalid, torch.nan))


def quantize_summands(values: Tensor) -> Quantized:
    """Return int32 levels of at most `2**SUM_BITS`."""
    exponents = _get_exponents(_find_peak_bits(values))
    is_invalid = exponents > MAX_SUM_EXPONENT
    exponents = exponents.clamp_(MIN_SUM_EXPONENT, MAX_SUM_EXPONENT) - SUM_BITS
    levels = (values * create_power_of_two(-exponents)).round_().int()
    return Quantized(levels, create_power_of_two(exponents).masked_fill_(is_invalid, torch.nan))


def sum_rows(values: Tensor) -> Tensor:
    levels, steps = quantize_summands(values)
    return levels.sum(-1, keepdim=True).float() * steps


def multiply_in_float64(left: Tensor, right: Tensor) -> Tensor:
    """Return the exact `left @ right.mT` of levels, rounded once. A zero is positive."""
    return (left.double() @ right.double().mT).float().add_(0.0)


def multiply_in_limbs(left: Tensor, right: Tensor) -> Tensor:
    """Return `multiply_in_float64`, from float32 products of 8-bit limbs, which are exact."""

    def multiply_segments(left: Tensor, right: Tensor) -> Tensor:
        left_high, right_high = (left * 2.0**-8).round_(), (right * 2.0**-8).round_()
        left_low, right_low = left - left_high * 256, right - right_high * 256
        cross = (left_high @ right_low).long() + (left_low @ right_high).long()
        return ((left_high @ right_high).long() * 256 + cross) * 256 + (left_low @ right_low).long()

    segments = left.float().split(SEGMENT_SIZE, -1), right.float().mT.split(SEGMENT_SIZE, -2)
    products = map(multiply_segments, *segments)
    return sum(products, next(products)).float()


def multiply_quantized(left: Quantized, right: Quantized) -> Tensor:
    """Return `left @ right.mT`: NaN, or multiples of 2**-126 whose sums cannot overflow."""
    has_fast_float64 = left.levels.device.type == "cpu"
    multiply_levels = multiply_in_float64 if has_fast_float64 else multiply_in_limbs
    return multiply_levels(left.levels, right.levels).mul_(left.steps).mul_(right.steps.mT)


def _evaluate_polynomial(coefficients: tuple[float, ...], values: Tensor) -> Tensor:
    result = (values * coefficients[0]).add_(coefficients[1])
    for coefficient in coefficients[2:]:
        result.mul_(values).add_(coefficient)
    return result


def compute_exp2(values: Tensor) -> Tensor:
    """`values` are at most 0. Returns 0 below `MIN_EXP2_ARGUMENT`, 1 for 0, and NaN for NaN."""
    exponents = values.round()
    result = _evaluate_polynomial(EXP2_COEFFICIENTS, values - exponents)
    result.mul_(create_power_of_two(exponents.clamp_(min=MIN_EXP2_ARGUMENT).int()))
    return result.masked_fill_(values < MIN_EXP2_ARGUMENT, 0.0)


def compute_reciprocal(values: Tensor) -> Tensor:
    """`values` are in [1, 2**60]."""
    result = (RECIPROCAL_SEED - values.view(torch.int32)).view(torch.float32)
    for _ in range(NEWTON_ITERATION_COUNT):
        result = result * (2.0 - values * result)
    return result


def compute_rsqrt(values: Tensor) -> Tensor:
    """`values` are at least `MIN_MAGNITUDE`."""
    result = (RSQRT_SEED - (values.view(torch.int32) >> 1)).view(torch.float32)
    halves = values * 0.5
    for _ in range(NEWTON_ITERATION_COUNT):
        result = result * (1.5 - halves * result * result)
    return result


def compute_log(values: Tensor) -> Tensor:
    """`values` are at least 1."""
    exponents = (values.view(torch.int32) - SQRT_HALF_BITS) >> 23
    mantissas = values * create_power_of_two(-exponents)
    ratios = (mantissas - 1.0) * compute_reciprocal(mantissas + 1.0)
    series = _evaluate_polynomial(LOG_COEFFICIENTS, ratios * ratios)
    return exponents.float() * LN_2 + ratios * series
