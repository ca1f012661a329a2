"""The leading component of each matrix of a weight gradient, which an upload carries separately.

The inputs of a matrix share a direction, which has up to half of its gradient's energy. A quantizer
would spread that direction's noise over the weak ones, which Muon amplifies. So the quantizer gets
only the remainder after a rank-1 term. That term needs no precision, because the remainder includes
its error. See journal/leading-components.md.

The int8 values of a matrix are an exponent, a coefficient for each row, and a direction. All sums
are int32 sums, and each product of floats is exact.
"""

import itertools
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.floats import MAGNITUDE_MASK, MANTISSA_BITS
from stagewise.exact.primitives import create_power_of_two
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import Role

MIN_SIZE = 128
"""Of the rows and the columns. In a smaller matrix, the quantizer gains more from the bytes."""
SAMPLE_ROW_COUNT, ITERATION_COUNT = 128, 3
"""Of the power iteration that finds the direction."""
LEVEL_BITS = 7
MAX_LEVEL = (1 << LEVEL_BITS) - 1
MIN_EXPONENT, MAX_EXPONENT = -59, 48
"""Of the smallest power of two above a row's largest magnitude. Other rows count as zeros."""
CHUNK_VALUE_COUNT = 1 << 22


class Span(NamedTuple):
    """A matrix at index `start` of the gradient, whose component is at `offset` of the int8s."""

    start: int
    row_count: int
    column_count: int
    offset: int


def list_spans(layout: StageLayout) -> tuple[np.ndarray, int]:
    """Return a table of `Span`, and the size of all components.

    Adjacent matrices with the same inputs count as one. An embedding's rows stay independent.
    """
    spans, start, offset = [], 0, 0
    groups = itertools.groupby(layout.parameters.values(), lambda item: (item.role, item.shape[1:]))
    for (role, row_shape), parameters in groups:
        row_count = sum(parameter.shape[0] for parameter in parameters)
        (column_count,) = row_shape or (1,)
        if role is not Role.EMBEDDING and min(row_count, column_count) >= MIN_SIZE:
            spans.append(Span(start, row_count, column_count, offset))
            offset += 1 + row_count + column_count
        start += row_count * column_count
    return np.array(spans, np.int64).reshape(-1, len(Span._fields)), offset


def find_components(spans: np.ndarray, flat: Tensor) -> Tensor:
    """Return the int8 values of all components of `flat`."""
    parts = [flat.new_empty(0, dtype=torch.int32)]
    for start, row_count, column_count, _ in spans.tolist():
        matrix = flat[start : start + row_count * column_count].view(row_count, -1)
        samples, _ = _round_rows(matrix[:: row_count // SAMPLE_ROW_COUNT][:SAMPLE_ROW_COUNT])
        direction, _ = _round_rows(_sum_levels(samples, 0))
        for _ in range(ITERATION_COUNT):
            weights, _ = _round_rows(_sum_levels(samples * direction, 1))
            direction, _ = _round_rows(_sum_levels(samples * weights[:, None], 0))
        products = []
        for rows in matrix.split(max(CHUNK_VALUE_COUNT // column_count, 1)):
            levels, exponents = _round_rows(rows)
            products.append(
                _sum_levels(levels * direction, 1) * create_power_of_two(exponents[:, 0])
            )
        energies = _sum_levels(direction * direction, 0).clamp(min=1).repeat(row_count)
        coefficients, exponent = _round_rows(torch.cat(products) / energies)
        parts += exponent, coefficients, direction
    return torch.cat(parts).to(torch.int8)


def subtract_components(
    spans: np.ndarray, components: Tensor, start: int, values: Tensor
) -> Tensor:
    """Return the remainder of `values`, which begin at index `start` of the gradient."""
    values = values.clone() if len(spans) else values
    for span_start, row_count, column_count, offset in spans.tolist():
        first = max(start - span_start, 0)
        stop = min(start + len(values) - span_start, row_count * column_count)
        if first < stop:
            parts = components[offset:][: 1 + row_count + column_count].int()
            exponent, coefficients, direction = parts.split([1, row_count, column_count])
            factors = coefficients[first // column_count : -(-stop // column_count)]
            terms = (factors * create_power_of_two(exponent))[:, None] * direction.float()
            target = values[span_start + first - start :][: stop - first]
            target -= terms.flatten()[first % column_count :][: stop - first]
    return values


def _round_rows(values: Tensor) -> tuple[Tensor, Tensor]:
    """Return int32 levels up to `MAX_LEVEL`, and the exponent of each row's step."""
    peaks = (values.view(torch.int32) & MAGNITUDE_MASK).amax(-1, keepdim=True)
    exponents = (peaks >> MANTISSA_BITS) - 126
    is_zero = (exponents < MIN_EXPONENT) | (exponents > MAX_EXPONENT)
    exponents = (exponents - LEVEL_BITS).masked_fill_(is_zero, 0)
    levels = (values * create_power_of_two(-exponents)).masked_fill_(is_zero, 0).round_()
    return levels.clamp_(-MAX_LEVEL, MAX_LEVEL).int(), exponents


def _sum_levels(levels: Tensor, axis: int) -> Tensor:
    return levels.sum(axis, dtype=torch.int32).float()
