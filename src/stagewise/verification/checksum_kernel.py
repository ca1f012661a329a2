"""The loops over a gradient that all checks of an upload share.

One call decodes a few rows at a time and runs all loops while they are in the cache. The codecs add
noise that is white within a block and proportional to the block's energy. Each sum therefore comes
with the variance that it would have under noise as large as the gradient itself.
"""

import math

import numpy as np
from numba import types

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


@compile_kernel(
    types.void(
        *(OPERANDS_TYPE, types.int64, _VECTOR, types.boolean, _MATRIX, types.int64[::1]),
        *(types.int64, _MATRIX, types.boolean, _VECTOR, _VECTOR, *[_MATRIX] * 4),
    )
)
def scan_rows(
    encoded: DecoderOperands,
    tensor_start: int,
    sums: np.ndarray,
    resets_sums: bool,
    weights: np.ndarray,
    first_rows: np.ndarray,
    tile_row_count: int,
    multipliers: np.ndarray,
    is_transposed: bool,
    block_factors: np.ndarray,
    energies: np.ndarray,
    buckets: np.ndarray,
    row_sums: np.ndarray,
    column_sums: np.ndarray,
    projection: np.ndarray,
) -> None:
    """Scan the tiles of one tensor that begin at `first_rows`.

    The tensor is at index `tensor_start` of `encoded` and of the flat `sums`, to which the tiles
    are added unless it is empty. `multipliers` is [1, channels].
    """
    (row_count, column_count), block_size = weights.shape, buckets.shape[1]
    buffer = np.empty(tile_row_count * column_count, np.float32)
    for first_row in first_rows:
        rows = slice(first_row, min(first_row + tile_row_count, row_count))
        start, stop = rows.start * column_count, rows.stop * column_count
        values, tile_sums = buffer[: stop - start], sums[tensor_start + start : tensor_start + stop]
        for index in range(len(tile_sums) if resets_sums else 0):
            tile_sums[index] = 0
        decode_values(encoded, tensor_start + start, values, tile_sums)
        tile, blocks = values.reshape((-1, column_count)), values.reshape((-1, block_size))
        first_block = start // block_size
        tile_energies = energies[first_block : first_block + len(blocks)]
        bucket = first_block % len(buckets)
        _scan_blocks(blocks, block_factors[first_block:], tile_energies, buckets, bucket)
        _sum_lines(tile, weights[first_row:], tile_energies, row_sums[first_row:], column_sums)
        if is_transposed:
            _project_rows(tile, multipliers[0], first_row, projection)
        else:
            fold_columns(tile, multipliers, projection[first_row:])


@compile_kernel(types.void(_VECTOR, _VECTOR, types.boolean, _VECTOR), fastmath={"reassoc"})
def compute_feature_variances(
    block_energies: np.ndarray, multipliers: np.ndarray, is_transposed: bool, output: np.ndarray
) -> None:
    """Set `output` to the total variance of each feature's projection, for one tensor.

    A segment is a run of values that is within one row and within one block.
    """
    block_size = len(multipliers) * len(output) // len(block_energies)
    squares = multipliers * multipliers / np.float32(block_size)
    if not is_transposed:
        block_weights = squares.reshape((-1, block_size)).sum(axis=1)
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
