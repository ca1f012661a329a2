"""The loops over a gradient that all checks of an upload share.

One call decodes a few rows at a time and runs all loops while they are in the cache. The codecs add
noise that is white within a block and proportional to the block's energy. Each sum therefore comes
with the variance that it would have under noise as large as the gradient itself.
"""

import math
from typing import NamedTuple

import numpy as np
from numba import from_dtype, types

from stagewise.codecs.gradient_decoder import OPERANDS_TYPE, DecoderOperands, decode_values
from stagewise.jit import compile_kernel
from stagewise.numerics.vectors import (
    LANE_COUNT,
    broadcast_scalar,
    load_vector,
    store_vector,
    sum_lanes,
)
from stagewise.verification.linear_algebra import fold_columns

_VECTOR, _MATRIX = types.float32[::1], types.float32[:, ::1]


class TensorPart(NamedTuple):
    """Rows of one tensor. Kernels take an array of these with the type `PART_DTYPE`."""

    tensor_index: int
    value_start: int
    line_start: int
    feature_start: int
    row_count: int
    column_count: int
    is_transposed: bool
    row_start: int
    row_stop: int
    row_period: int
    """The part is the rows from `row_start` to `row_stop`, modulo this."""
    tile_row_count: int


PART_DTYPE = np.dtype([(name, np.int64) for name in TensorPart._fields])
_PARTS = from_dtype(PART_DTYPE)[::1]


@compile_kernel(types.void(_MATRIX, _VECTOR, _VECTOR, _MATRIX, types.int64))
def _scan_blocks(
    blocks: np.ndarray, factors: np.ndarray, energies: np.ndarray, buckets: np.ndarray, bucket: int
) -> None:
    """Set the `energies` of `blocks`. Add the blocks, times `factors`, to the `buckets` in turn."""
    size = blocks.shape[1]
    for block in range(len(blocks)):
        energy, factor = broadcast_scalar(0), factors[block]
        for column in range(0, size, LANE_COUNT):
            values = load_vector(blocks, block, column, size - column)
            energy += values * values
            total = load_vector(buckets, bucket, column, size - column) + values * factor
            store_vector(buckets, bucket, column, size - column, total)
        energies[block] = sum_lanes(energy)
        bucket = bucket + 1 if bucket + 1 < len(buckets) else 0


@compile_kernel(types.void(_MATRIX, _MATRIX, _VECTOR, _MATRIX, _MATRIX))
def _sum_lines(
    gradient: np.ndarray,
    weights: np.ndarray,
    block_energies: np.ndarray,
    row_sums: np.ndarray,
    column_sums: np.ndarray,
) -> None:
    """Set `row_sums` [rows, 2], and add to `column_sums` [2, columns].

    The sums of a line are `weights * gradient` and its variance.
    """
    row_count, column_count = gradient.shape
    block_size = gradient.size // len(block_energies)
    block, block_stop, inverse_size = 0, block_size, np.float32(1 / block_size)
    for row in range(row_count):
        product_sum = variance_sum = broadcast_scalar(0)
        start = 0
        while start < column_count:
            stop = min(block_stop, column_count)
            noise = broadcast_scalar(block_energies[block] * inverse_size)
            for column in range(start, stop, LANE_COUNT):
                count = stop - column
                weight = load_vector(weights, row, column, count)
                terms = weight * load_vector(gradient, row, column, count), weight * weight * noise
                product_sum += terms[0]
                variance_sum += terms[1]
                for index in range(2):
                    total = load_vector(column_sums, index, column, count) + terms[index]
                    store_vector(column_sums, index, column, count, total)
            if stop == block_stop:
                block, block_stop = block + 1, block_stop + block_size
            start = stop
        block_stop -= column_count
        row_sums[row, 0] = sum_lanes(product_sum)
        row_sums[row, 1] = sum_lanes(variance_sum)


@compile_kernel(types.void(_MATRIX, _VECTOR, types.int64, _MATRIX))
def _project_rows(
    gradient: np.ndarray, multipliers: np.ndarray, first_row: int, output: np.ndarray
) -> None:
    """Like `fold_columns`, for rows from `first_row` on. Add to `output` [probes, columns]."""
    for row in range(len(gradient)):
        probe, multiplier = (first_row + row) % len(output), multipliers[first_row + row]
        for column in range(0, gradient.shape[1], LANE_COUNT):
            count = gradient.shape[1] - column
            term = load_vector(gradient, row, column, count) * multiplier
            total = load_vector(output, probe, column, count) + term
            store_vector(output, probe, column, count, total)


@compile_kernel(types.void(_MATRIX, _MATRIX, types.int64))
def _transpose_into(source: np.ndarray, target: np.ndarray, first_column: int) -> None:
    for column in range(source.shape[1]):
        for row in range(len(source)):
            target[column, first_column + row] = source[row, column]


@compile_kernel(types.void(OPERANDS_TYPE, types.int64, _VECTOR, _VECTOR, types.boolean))
def _decode_tile(
    encoded: DecoderOperands, start: int, output: np.ndarray, sums: np.ndarray, resets_sums: bool
) -> None:
    tile_sums = sums[start : start + len(output)]
    for index in range(len(tile_sums) if resets_sums else 0):
        tile_sums[index] = 0
    decode_values(encoded, start, output, tile_sums)


@compile_kernel(
    types.void(
        *(_PARTS, OPERANDS_TYPE, _VECTOR, types.boolean, _VECTOR, _MATRIX, _VECTOR),
        *(_VECTOR, _MATRIX, types.float32[:, :, ::1], _MATRIX),
    )
)
def scan_parts(
    parts: np.ndarray,
    encoded: DecoderOperands,
    sums: np.ndarray,
    resets_sums: bool,
    weights: np.ndarray,
    multipliers: np.ndarray,
    block_factors: np.ndarray,
    energies: np.ndarray,
    projection: np.ndarray,
    buckets: np.ndarray,
    line_sums: np.ndarray,
) -> None:
    """Scan `parts` of consecutive tensors, and add them to the flat `sums` unless it is empty.

    `buckets` and `line_sums` must be 0, and begin at the first of these tensors. All other arrays
    are those of the whole stage.
    """
    block_size, probe_count = buckets.shape[2], projection.shape[1]
    for offset, part in enumerate(parts):
        width, height = part.column_count, part.tile_row_count
        probes = slice(part.row_start, min(part.row_stop, probe_count))
        buffer, column_sums = np.empty(height * width, np.float32), np.zeros((2, width), np.float32)
        probe_sums = np.zeros(
            (part.is_transposed * (probes.stop - probes.start), width), np.float32
        )
        row_sums = line_sums[part.line_start - parts[0].line_start :]
        factors, features = multipliers[part.tensor_index :], projection[part.feature_start :]
        for first_row in range(part.row_start, part.row_stop, height):
            for row in range(first_row, part.row_count, part.row_period):
                start = part.value_start + row * width
                values = buffer[: min(height, part.row_count - row) * width]
                _decode_tile(encoded, start, values, sums, resets_sums)
                tile, blocks = values.reshape((-1, width)), values.reshape((-1, block_size))
                tile_energies = energies[start // block_size :][: len(blocks)]
                tile_factors = block_factors[start // block_size :]
                bucket = row * width // block_size % buckets.shape[1]
                _scan_blocks(blocks, tile_factors, tile_energies, buckets[offset], bucket)
                tile_weights = weights[start : start + tile.size].reshape(tile.shape)
                _sum_lines(tile, tile_weights, tile_energies, row_sums[row:], column_sums)
                if part.is_transposed:
                    _project_rows(tile, factors[0], row, probe_sums)
                else:
                    fold_columns(tile, factors, features[row:])
        _transpose_into(column_sums, row_sums[part.row_count :], 0)
        _transpose_into(probe_sums, features, part.row_start)


@compile_kernel(types.void(_VECTOR, _VECTOR, types.boolean, _VECTOR), fastmath={"reassoc"})
def _sum_variances(
    block_energies: np.ndarray, multipliers: np.ndarray, is_transposed: bool, output: np.ndarray
) -> None:
    """Set one tensor's variances. A segment is within one row and within one block."""
    block_size = len(multipliers) * len(output) // len(block_energies)
    squares = multipliers * multipliers / np.float32(block_size)
    if not is_transposed:
        block_weights = np.zeros(len(squares) // block_size, np.float32)
        for channel in range(len(squares)):
            block_weights[channel // block_size] += squares[channel]
        for row in range(len(output)):
            row_energies, total = block_energies[row * len(block_weights) :], np.float32(0)
            for block in range(len(block_weights)):
                total += row_energies[block] * block_weights[block]
            output[row] = total
        return
    segment_size = math.gcd(block_size, len(output))
    variances = np.zeros(len(output) // segment_size, np.float32)
    block, remaining = 0, block_size
    for square in squares:
        for segment in range(len(variances)):
            variances[segment] += square * block_energies[block]
            remaining -= segment_size
            if remaining == 0:
                block, remaining = block + 1, block_size
    for column in range(len(output)):
        output[column] = variances[column // segment_size]


@compile_kernel(types.void(_PARTS, _VECTOR, types.int64, _MATRIX, _VECTOR))
def compute_feature_variances(
    tensors: np.ndarray,
    block_energies: np.ndarray,
    block_size: int,
    multipliers: np.ndarray,
    output: np.ndarray,
) -> None:
    """Set `output` to the total variance of each feature's projection."""
    for part in tensors:
        block_count = part.row_count * part.column_count // block_size
        feature_count = part.column_count if part.is_transposed else part.row_count
        _sum_variances(
            block_energies[part.value_start // block_size :][:block_count],
            multipliers[part.tensor_index],
            part.is_transposed != 0,
            output[part.feature_start :][:feature_count],
        )
