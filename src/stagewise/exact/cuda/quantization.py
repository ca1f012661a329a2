"""Quantizes the operands of products into int8 limbs, with consecutive terms adjacent in memory."""

from typing import NamedTuple

import torch
import triton
import triton.language as tl
from torch import Tensor

from stagewise.exact.cuda.launch import (
    Pointer,
    Scalar,
    Tile,
    divide_rounding_up,
    launch_kernel,
    round_up_to_power_of_two,
)
from stagewise.exact.cuda.primitives import (
    ENERGY_BITS,
    find_peak_bits,
    round_to_limbs,
    select_bound_exponents,
    select_steps,
    square_bounds,
)
from stagewise.exact.primitives import SEGMENT_SIZE, create_power_of_two

TERM_ALIGNMENT = 128
"""Rows of limbs are padded with zeros to a multiple of this length, so products need no masks."""
TILE_VALUE_COUNT = 4096
TRANSPOSE_TILE_SIZE = 128
ENERGY_TILE_WIDTH = 32


class Limbs(NamedTuple):
    high: Tensor
    """int8 [rows, padded length], as is `low`."""
    low: Tensor
    steps: Tensor


class LimbMatrix(NamedTuple):
    """See `reference.QuantizedMatrix`. No field is read by the host."""

    rows: Limbs
    column_steps: Tensor
    """The largest step, once for each input."""
    relative_steps: Tensor
    gradient_energy_bits: Tensor


@triton.jit
def _load_terms(
    row_pointers: Tile, factors: Pointer, terms: Tile, stride: Scalar, mask: Tile
) -> Tile:
    values = tl.load(row_pointers + terms.to(tl.int64) * stride, mask, 0.0)
    if factors is not None:
        values *= tl.load(factors + tl.broadcast_to(terms, mask.shape), mask, 0.0)
    return values


@triton.jit
def _quantize_kernel(
    source: Pointer,
    factors: Pointer,
    energy_bits: Pointer,
    high: Pointer,
    low: Pointer,
    steps: Pointer,
    row_count: Scalar,
    length: Scalar,
    padded_length: Scalar,
    IS_TRANSPOSED: tl.constexpr,
    ROW_COUNT: tl.constexpr,
    SEGMENT_COUNT: tl.constexpr,
    SEGMENT_LENGTH: tl.constexpr,
) -> None:
    """`source` is [groups, row_count, length], or [groups, length, row_count] if transposed."""
    tile_count = tl.cdiv(row_count, ROW_COUNT)
    first_row = (tl.program_id(0) // tile_count).to(tl.int64) * row_count
    indices = tl.program_id(0) % tile_count * ROW_COUNT + tl.arange(0, ROW_COUNT)
    rows = indices[:, None, None].to(tl.int64)
    is_row = (indices < row_count)[:, None, None]
    segments = tl.arange(0, SEGMENT_COUNT)[None, :, None]
    offsets = segments * SEGMENT_LENGTH + tl.arange(0, SEGMENT_LENGTH)[None, None, :]
    pointers = source + first_row * length + (rows if IS_TRANSPOSED else rows * length)
    stride = row_count if IS_TRANSPOSED else 1

    peak_bits = tl.zeros((ROW_COUNT,), tl.int32)
    for start in range(0, length, SEGMENT_COUNT * SEGMENT_LENGTH):
        terms = start + offsets
        values = _load_terms(pointers, factors, terms, stride, is_row & (terms < length))
        peak_bits = tl.maximum(peak_bits, tl.max(find_peak_bits(values, 2), 1))
    exponents, is_invalid = select_bound_exponents(peak_bits)

    energies = tl.zeros((ROW_COUNT,), tl.float32)
    for start in range(0, length, SEGMENT_COUNT * SEGMENT_LENGTH):
        terms = start + offsets
        values = _load_terms(pointers, factors, terms, stride, is_row & (terms < length))
        squares = square_bounds(values, exponents[:, None, None])
        energies = tl.maximum(energies, tl.max(tl.sum(squares, 2), 1))
    bit_count = tl.full((), ENERGY_BITS, tl.int32) if energy_bits is None else tl.load(energy_bits)
    row_steps, inverse_steps = select_steps(exponents, is_invalid, energies, bit_count)
    tl.store(steps + first_row + indices, row_steps, indices < row_count)

    for start in range(0, padded_length, SEGMENT_COUNT * SEGMENT_LENGTH):
        terms = start + offsets
        values = _load_terms(pointers, factors, terms, stride, is_row & (terms < length))
        high_limbs, low_limbs = round_to_limbs(values * inverse_steps[:, None, None])
        targets = (first_row + rows) * padded_length + terms
        tl.store(high + targets, high_limbs, is_row & (terms < padded_length))
        tl.store(low + targets, low_limbs, is_row & (terms < padded_length))


def _quantize(
    groups: Tensor, is_transposed: bool, alignment: int, matrix: LimbMatrix | None = None
) -> Limbs:
    group_count, row_count, length = groups.shape
    if is_transposed:
        row_count, length = length, row_count
    padded_length = divide_rounding_up(length, alignment) * alignment
    shape = (group_count * row_count, padded_length)
    high, low = (groups.new_empty(shape, dtype=torch.int8) for _ in range(2))
    limbs = Limbs(high, low, groups.new_empty(shape[0]))
    tile_length = round_up_to_power_of_two(padded_length)
    segment_length = min(tile_length, SEGMENT_SIZE)
    if is_transposed:
        tile_length, tile_row_count = segment_length, 2 * TILE_VALUE_COUNT // segment_length
    else:
        tile_length = min(tile_length, TILE_VALUE_COUNT)
        tile_row_count = TILE_VALUE_COUNT // tile_length
    tile_row_count = min(tile_row_count, round_up_to_power_of_two(row_count))
    launch_kernel(
        _quantize_kernel,
        (group_count * divide_rounding_up(row_count, tile_row_count),),
        groups,
        *((matrix.relative_steps, matrix.gradient_energy_bits) if matrix else (None, None)),
        *limbs,
        row_count,
        length,
        padded_length,
        IS_TRANSPOSED=is_transposed,
        ROW_COUNT=tile_row_count,
        SEGMENT_COUNT=tile_length // segment_length,
        SEGMENT_LENGTH=segment_length,
        num_warps=8,
    )
    return limbs


def quantize_rows(values: Tensor, matrix: LimbMatrix | None = None) -> Limbs:
    """With a `matrix`, quantize `values` as the gradient of its outputs."""
    return _quantize(values[:, None], False, TERM_ALIGNMENT, matrix)


def quantize_block_rows(blocks: Tensor) -> Limbs:
    """Quantize the short rows of [blocks, rows, length], without padding."""
    return _quantize(blocks, False, 1)


def quantize_columns(groups: Tensor, alignment: int = TERM_ALIGNMENT) -> Limbs:
    """Return one row for each column of each group of [groups, length, columns]."""
    return _quantize(groups, True, alignment)


@triton.jit
def _sum_column_energies_kernel(
    high: Pointer,
    low: Pointer,
    energies: Pointer,
    row_count: Scalar,
    width: Scalar,
    HEIGHT: tl.constexpr,
    WIDTH: tl.constexpr,
) -> None:
    rows = tl.program_id(0) * HEIGHT + tl.arange(0, HEIGHT)[:, None]
    columns = tl.program_id(1) * WIDTH + tl.arange(0, WIDTH)
    offsets = rows.to(tl.int64) * width + columns[None, :]
    levels = tl.load(high + offsets, rows < row_count, 0).to(tl.int32) * 256
    levels += tl.load(low + offsets, rows < row_count, 0)
    sums = tl.sum((levels * levels).to(tl.int64), 0)
    tl.store(energies + tl.program_id(0) * width + columns, sums)


def quantize_matrix(matrix: Tensor) -> LimbMatrix:
    high, low, steps = rows = quantize_rows(matrix)
    row_count, width = high.shape
    energies = high.new_empty(divide_rounding_up(row_count, SEGMENT_SIZE), width, dtype=torch.int64)
    grid = (len(energies), width // ENERGY_TILE_WIDTH)
    sizes = (row_count, width, SEGMENT_SIZE, ENERGY_TILE_WIDTH)
    launch_kernel(_sum_column_energies_kernel, grid, high, low, energies, *sizes)
    excess_bits = torch.frexp((energies.amax() >> ENERGY_BITS.value).float()).exponent
    exponents = steps.view(torch.int32) >> 23
    return LimbMatrix(
        rows,
        steps.amax().repeat(matrix.shape[1]),
        create_power_of_two(exponents - exponents.amax()),
        ENERGY_BITS.value - excess_bits,
    )


@triton.jit
def _transpose_kernel(
    source: Pointer,
    target: Pointer,
    row_count: Scalar,
    source_width: Scalar,
    target_width: Scalar,
    SIZE: tl.constexpr,
) -> None:
    rows = tl.program_id(1) * SIZE + tl.arange(0, SIZE)[:, None]
    columns = tl.program_id(0) * SIZE + tl.arange(0, SIZE)[None, :]
    values = tl.load(source + rows.to(tl.int64) * source_width + columns, rows < row_count, 0)
    tl.store(target + columns.to(tl.int64) * target_width + rows, values)


def transpose_matrix(matrix: LimbMatrix) -> Limbs:
    """Return a temporary copy: the int8 units cannot transpose, and a kept copy doubles memory."""
    row_count, width = matrix.rows.high.shape
    padded_count = divide_rounding_up(row_count, TERM_ALIGNMENT) * TERM_ALIGNMENT
    grid = (width // TRANSPOSE_TILE_SIZE, padded_count // TRANSPOSE_TILE_SIZE)

    def transpose_limbs(source: Tensor) -> Tensor:
        target = source.new_empty(width, padded_count)
        sizes = (row_count, width, padded_count, TRANSPOSE_TILE_SIZE)
        launch_kernel(_transpose_kernel, grid, source, target, *sizes, num_warps=8)
        return target

    high, low, _ = matrix.rows
    return Limbs(transpose_limbs(high), transpose_limbs(low), matrix.column_steps)
