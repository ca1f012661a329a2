"""The loops over a tile of a gradient that all checks of an upload share.

They need about ten operations for each value, so they run at the speed of memory. The codecs add
noise that is white within a block and proportional to the block's energy. Each sum therefore comes
with the variance that it would have under noise as large as the gradient itself.
"""

import numpy as np

from stagewise.jit import compile_kernel
from stagewise.numerics.vectors import (
    LANE_COUNT,
    broadcast_scalar,
    load_vector,
    store_vector,
    sum_lanes,
)
from stagewise.verification.linear_algebra import fold_columns

_VECTOR, _MATRIX = "f4[::1]", "f4[:, ::1]"


@compile_kernel(f"void({_MATRIX}, {_VECTOR}, {_VECTOR}, {_MATRIX})")
def _scan_blocks(
    blocks: np.ndarray, factors: np.ndarray, energies: np.ndarray, buckets: np.ndarray
) -> None:
    """Set the `energies` of `blocks`. Add the blocks, times `factors`, to the `buckets` in turn."""
    size, bucket = blocks.shape[1], 0
    for block in range(len(blocks)):
        energy, factor = broadcast_scalar(0), factors[block]
        for column in range(0, size, LANE_COUNT):
            values = load_vector(blocks, block, column, size - column)
            energy += values * values
            total = load_vector(buckets, bucket, column, size - column) + values * factor
            store_vector(buckets, bucket, column, size - column, total)
        energies[block] = sum_lanes(energy)
        bucket = bucket + 1 if bucket + 1 < len(buckets) else 0


@compile_kernel(f"void({_MATRIX}, {_MATRIX}, {_VECTOR}, {_VECTOR}, {', '.join([_MATRIX] * 3)})")
def _sum_lines(
    gradient: np.ndarray,
    weights: np.ndarray,
    block_energies: np.ndarray,
    row_multipliers: np.ndarray,
    column_multipliers: np.ndarray,
    row_sums: np.ndarray,
    column_sums: np.ndarray,
) -> None:
    """Set `row_sums` [rows, 3], and add to `column_sums` [3, columns].

    The sums of a line are `weights * gradient`, its variance, and the variance of the gradient
    times the multipliers along the line. `column_multipliers` is [1, columns].
    """
    row_count, column_count = gradient.shape
    block_size = gradient.size // len(block_energies)
    block, remaining, inverse_size = 0, block_size, np.float32(1 / block_size)
    for row in range(row_count):
        product_sum = variance_sum = noise_sum = broadcast_scalar(0)
        column, row_square = 0, row_multipliers[row] * row_multipliers[row]
        while column < column_count:
            count = min(LANE_COUNT, remaining, column_count - column)
            noise = broadcast_scalar(block_energies[block] * inverse_size)
            weight = load_vector(weights, row, column, count)
            multiplier = load_vector(column_multipliers, 0, column, count)
            terms = (
                weight * load_vector(gradient, row, column, count),
                weight * weight * noise,
                noise * row_square,
            )
            product_sum += terms[0]
            variance_sum += terms[1]
            noise_sum += multiplier * multiplier * noise
            for index in range(3):
                total = load_vector(column_sums, index, column, count) + terms[index]
                store_vector(column_sums, index, column, count, total)
            column, remaining = column + count, remaining - count
            if remaining == 0:
                block, remaining = block + 1, block_size
        row_sums[row, 0] = sum_lanes(product_sum)
        row_sums[row, 1] = sum_lanes(variance_sum)
        row_sums[row, 2] = sum_lanes(noise_sum)


@compile_kernel(f"void({_MATRIX}, {_VECTOR}, i8, {_MATRIX})")
def _project_rows(
    gradient: np.ndarray, multipliers: np.ndarray, first_row: int, output: np.ndarray
) -> None:
    """Like `fold_columns`, for rows from `first_row` on. Add to `output` [probes, columns]."""
    for row in range(len(gradient)):
        probe, multiplier = (first_row + row) % len(output), multipliers[row]
        for column in range(0, gradient.shape[1], LANE_COUNT):
            count = gradient.shape[1] - column
            term = load_vector(gradient, row, column, count) * multiplier
            total = load_vector(output, probe, column, count) + term
            store_vector(output, probe, column, count, total)


@compile_kernel(f"void({', '.join([_MATRIX] * 7 + [_VECTOR] * 3)}, i8, b1)")
def scan_tile(
    gradient: np.ndarray,
    weights: np.ndarray,
    buckets: np.ndarray,
    row_sums: np.ndarray,
    column_sums: np.ndarray,
    projection: np.ndarray,
    column_multipliers: np.ndarray,
    row_multipliers: np.ndarray,
    block_factors: np.ndarray,
    energies: np.ndarray,
    first_row: int,
    is_transposed: bool,
) -> None:
    """Run all loops in one call. Each return to Python waits for the interpreter lock."""
    blocks = gradient.reshape((len(energies), buckets.shape[1]))
    _scan_blocks(blocks, block_factors, energies, buckets)
    _sum_lines(
        gradient, weights, energies, row_multipliers, column_multipliers, row_sums, column_sums
    )
    if is_transposed:
        _project_rows(gradient, row_multipliers, first_row, projection)
    else:
        fold_columns(gradient, column_multipliers, projection[first_row:])
