"""Products of batches of float32 matrices, in tiles on the threads of a team."""

import numpy as np
from numba import types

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
from stagewise.numerics.vectors import LANE_COUNT
from stagewise.training.products.operands import (
    ROW_MULTIPLE,
    Operand,
    count_groups,
    count_operand_vectors,
    pack_group,
    view_matrix,
    view_operand,
)
from stagewise.training.products.registers import FASTEST_PRECISION, add_block_product
from stagewise.training.products.team import TEAM_TYPE, Team, claim_task, get_task_index

TASK_SIZE = 384
"""The rows and columns of the output that one task computes. A multiple of `ROW_MULTIPLE`."""
_PREFETCH_SIZE = -(-TILE_ROW_COUNT * TILE_WIDTH // 48) * LANE_COUNT
"""The values of each operand that one block prefetches. A task's blocks then cover all of them."""
_FASTEST_PRECISION = int(FASTEST_PRECISION)

Workspace = tuple[Team, np.ndarray, int]
"""The team, its aligned scratch [vectors, lanes] for both operands, and `TASK_SIZE`."""
WORKSPACE_TYPE = types.Tuple((TEAM_TYPE, types.float32[:, ::1], types.int64))
BATCH_TYPE = types.float32[:, :, :]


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


@compile_helper
def _compute_tile(
    outputs: np.ndarray,
    addends: np.ndarray,
    left: Operand,
    right: Operand,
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
            left.segments[matrix, :, row // LANE_COUNT :],
            left.word_counts[matrix, :, row // LANE_COUNT :],
            right.segments[matrix, :, column // LANE_COUNT :],
            right.word_counts[matrix, :, column // LANE_COUNT :],
            precision,
            is_diagonal,
        )
        output, addend = outputs[matrix, rows, columns], addends[matrix, rows, columns]
        _store_sums(view_matrix(output), view_matrix(addend), sums, factors[matrix], is_diagonal)
        if is_symmetric:
            _store_transposed(view_matrix(outputs[matrix, columns, rows]), sums, is_diagonal)


@compile_kernel(
    types.void(
        WORKSPACE_TYPE,
        *[BATCH_TYPE] * 3,
        types.boolean,
        types.int64,
        BATCH_TYPE,
        types.float32[:, ::1],
    )
)
def multiply_matrices(
    workspace: Workspace,
    output: np.ndarray,
    left: np.ndarray,
    right: np.ndarray,
    is_symmetric: bool,
    precision: int,
    addend: np.ndarray,
    factors: np.ndarray,
) -> None:
    """Assign `factors[:, 0] * left @ right.mT + factors[:, 1] * addend`, with at least `precision`.

    Each array is [matrices, rows, columns], and `output` may be one of the others. `output` and
    `addend` have contiguous rows. `is_symmetric` halves the arithmetic. `right` must then be
    `left`, and `addend` symmetric.
    """
    (team, scratch, size), precision = workspace, min(precision, _FASTEST_PRECISION)
    offset = 0 if is_symmetric else count_operand_vectors(left.shape, precision)
    first = view_operand(scratch, left.shape, precision)
    second = view_operand(scratch[offset:], right.shape, precision)
    first_count = 0 if is_symmetric else count_groups(first)
    while claim_task(team, first_count + count_groups(second)):
        task = get_task_index(team)
        source, operand = (left, first) if task < first_count else (right, second)
        pack_group(source, precision, operand, task if task < first_count else task - first_count)
    column_count = -(-output.shape[2] // size)
    while claim_task(team, -(-output.shape[1] // size) * column_count):
        task = get_task_index(team)
        row, column = task // column_count * size, task % column_count * size
        if row <= column or not is_symmetric:
            _compute_tile(
                output, addend, first, second, factors, precision, is_symmetric, size, row, column
            )


@compile_helper
def repeat_factors(matrices: np.ndarray, product_factor: float, addend_factor: float) -> np.ndarray:
    factors = np.empty((len(matrices), 2), np.float32)
    factors[:, 0], factors[:, 1] = product_factor, addend_factor
    return factors


def count_product_vectors(shape: tuple[int, int, int], column_count: int, precision: int) -> int:
    """Return the scratch vectors of a product. `column_count` is 0 for a symmetric one."""
    shapes = shape, (shape[0], column_count, shape[2])
    return sum(count_operand_vectors(item, min(precision, _FASTEST_PRECISION)) for item in shapes)
