"""Products of batches of float32 matrices, in tiles on the task threads."""

import itertools

import numpy as np

from stagewise.exact.cpu.matrices import (
    Matrix,
    allocate_padded,
    keep_alive,
    load_masked,
    load_vector,
    prefetch_vector,
    slice_columns,
    slice_rows,
    store_masked,
    store_vector,
    transpose_rows,
    view_array,
)
from stagewise.exact.cpu.tiles import TILE_ROW_COUNT, TILE_WIDTH
from stagewise.jit import compile_helper, compile_kernel
from stagewise.numerics import parallel
from stagewise.numerics.vectors import LANE_COUNT
from stagewise.training.products.operands import ROW_MULTIPLE, Precision, pack_operand, view_matrix
from stagewise.training.products.registers import FASTEST_PRECISION, add_block_product

TASK_SIZE = 384
"""The rows and columns of the output that one task computes. A multiple of `ROW_MULTIPLE`."""
_PREFETCH_SIZE = -(-TILE_ROW_COUNT * TILE_WIDTH // 48) * LANE_COUNT
"""The values of each operand that one block prefetches. A task's blocks then cover all of them."""
_TERMS_PER_ELEMENT = 128
"""This many terms of a product take as long as one element of an element-wise operation."""


@compile_helper
def _sum_segments(
    sums: np.ndarray,
    left: np.ndarray,
    left_counts: np.ndarray,
    right: np.ndarray,
    right_counts: np.ndarray,
    precision: int,
    is_diagonal: bool,
) -> None:
    """Add the product to `sums` [strips of `TILE_WIDTH` columns, rows, columns]."""
    for segment in range(len(left)):
        address, stride = int(np.intp(left[segment].ctypes.data)), left.strides[1]
        left_panels = Matrix(address, stride, left.shape[1], LANE_COUNT)
        next_left, left_offset = Matrix(address + left.strides[0], 0, 1, 0), 0
        for strip in range(len(sums)):
            first_panel = strip * TILE_WIDTH // LANE_COUNT
            last_panel = ((strip + 1) * TILE_WIDTH - 1) // LANE_COUNT
            count = max(right_counts[segment, first_panel], right_counts[segment, last_panel])
            address = int(np.intp(right[segment, first_panel].ctypes.data))
            panels, output = Matrix(address, stride, 0, 0), view_array(sums[strip])
            next_offset = (last_panel + 1 - first_panel) * stride
            if strip + 1 == len(sums):
                next_offset = right.strides[0] - first_panel * stride
            next_right = Matrix(address + next_offset, 0, 1, 0)
            row_count = (last_panel + 1) * LANE_COUNT if is_diagonal else output.row_count
            for row in range(0, row_count if count else 0, TILE_ROW_COUNT):
                if left_counts[segment, row // LANE_COUNT]:
                    for offset in range(0, _PREFETCH_SIZE, LANE_COUNT):
                        column = row // TILE_ROW_COUNT * _PREFETCH_SIZE + offset
                        prefetch_vector(next_right, 0, column)
                        prefetch_vector(next_left, 0, left_offset + offset)
                    left_offset += _PREFETCH_SIZE
                    lanes = slice_rows(left_panels, row // LANE_COUNT, 1)
                    lanes = slice_columns(lanes, row % LANE_COUNT, TILE_ROW_COUNT)
                    block = slice_rows(output, row, TILE_ROW_COUNT)
                    add_block_product(block, lanes, panels, count, precision)


@compile_helper
def _store_sums(
    output: Matrix, addend: Matrix, sums: np.ndarray, factors: np.ndarray, is_diagonal: bool
) -> None:
    """Write the weighted sum to `output`, and to `sums`."""
    strips = view_array(sums.reshape(len(sums), -1))
    product_factor, addend_factor = factors[0], factors[1]
    for row in range(output.row_count):
        start = row - row % LANE_COUNT if is_diagonal else 0
        for column in range(start, output.column_count, LANE_COUNT):
            strip, index = column // TILE_WIDTH, row * TILE_WIDTH + column % TILE_WIDTH
            total = load_vector(strips, strip, index) * product_factor
            if addend_factor:
                prefetch_vector(addend, row + 4, column)
                total += load_masked(addend, row, column) * addend_factor
            prefetch_vector(output, row + 4, column)
            store_vector(strips, strip, index, total)
            store_masked(output, row, column, total)


@compile_helper
def _store_transposed(output: Matrix, sums: np.ndarray, is_diagonal: bool) -> None:
    block = allocate_padded(LANE_COUNT, LANE_COUNT)
    for row in range(0, output.row_count, LANE_COUNT):
        source = slice_columns(view_array(sums[row // TILE_WIDTH]), row % TILE_WIDTH, LANE_COUNT)
        target = slice_rows(output, row, LANE_COUNT)
        for column in range(0, row if is_diagonal else output.column_count, LANE_COUNT):
            rows = transpose_rows(view_array(block), slice_rows(source, column, LANE_COUNT))
            for index in range(target.row_count):
                prefetch_vector(target, index + LANE_COUNT, column)
                store_masked(target, index, column, load_vector(rows, index, 0))
    keep_alive(block)


@compile_kernel(
    f"void({'f4[:, :, :], ' * 2}{'f4[:, :, :, :, ::1], i2[:, :, ::1], ' * 2}"
    "f4[:, ::1], i8, b1, i8, i8, i8)"
)
def _compute_tile(
    outputs: np.ndarray,
    addends: np.ndarray,
    left: np.ndarray,
    left_counts: np.ndarray,
    right: np.ndarray,
    right_counts: np.ndarray,
    factors: np.ndarray,
    precision: int,
    is_symmetric: bool,
    size: int,
    row: int,
    column: int,
) -> None:
    rows, columns = slice(row, row + size), slice(column, column + size)
    row_count, column_count = outputs[0, rows, columns].shape
    shape = -(-column_count // TILE_WIDTH), row_count + -row_count % ROW_MULTIPLE, TILE_WIDTH
    sums = allocate_padded(shape[0] * shape[1], TILE_WIDTH).reshape(shape)
    is_diagonal = is_symmetric and row == column
    for matrix in range(len(outputs)):
        sums.reshape(-1)[:] = 0
        _sum_segments(
            sums,
            left[matrix, :, row // LANE_COUNT :],
            left_counts[matrix, :, row // LANE_COUNT :],
            right[matrix, :, column // LANE_COUNT :],
            right_counts[matrix, :, column // LANE_COUNT :],
            precision,
            is_diagonal,
        )
        output, addend = outputs[matrix, rows, columns], addends[matrix, rows, columns]
        _store_sums(view_matrix(output), view_matrix(addend), sums, factors[matrix], is_diagonal)
        if is_symmetric:
            _store_transposed(view_matrix(outputs[matrix, columns, rows]), sums, is_diagonal)


def multiply_matrices(
    output: np.ndarray,
    left: np.ndarray,
    right: np.ndarray | None,
    precision: Precision,
    factor: float | np.ndarray = 1.0,
    addend: np.ndarray | None = None,
    addend_factor: float | np.ndarray = 1.0,
) -> None:
    """Assign `factor * left @ right + addend_factor * addend`, with at least `precision`.

    Each array is [matrices, rows, columns], and `output` may be one of the others. `output` and
    `addend` have contiguous rows. A factor may have a value for each matrix. `right=None` stands
    for `left.mT`, and halves the arithmetic. `addend` must then be symmetric.
    """
    precision = min(precision, FASTEST_PRECISION)
    thread_count = parallel.get_task_thread_count(output.size * left.shape[2] // _TERMS_PER_ELEMENT)
    operand = pack_operand(left, precision, thread_count)
    other = operand if right is None else pack_operand(right.mT, precision, thread_count)
    factors = np.empty((len(output), 2), np.float32)
    factors[:, 0], factors[:, 1] = factor, 0 if addend is None else addend_factor
    arrays = (output, output if addend is None else addend, *operand, *other, factors)
    starts = itertools.product(*(range(0, count, TASK_SIZE) for count in output.shape[1:]))
    tasks = [
        (*arrays, int(precision), right is None, TASK_SIZE, row, column)
        for row, column in starts
        if row <= column or right is not None
    ]
    parallel.map_tasks(_compute_tile, tasks, thread_count)
