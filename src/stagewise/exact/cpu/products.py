"""`exact.primitives.multiply_quantized` for operands in panels."""

import numpy as np

from stagewise.exact.cpu.matrices import (
    ELEMENT_BYTES,
    VECTOR_BYTES,
    Matrix,
    allocate_padded,
    keep_alive,
    load_masked,
    load_scalar,
    load_vector,
    slice_columns,
    slice_rows,
    store_masked,
    store_vector,
    view_array,
)
from stagewise.exact.cpu.primitives import add_to_wide_sum, flush_small, round_wide_sum
from stagewise.exact.cpu.quantization import (
    SEGMENT_PAIR_COUNT,
    get_panels_shape,
    quantize_column_range,
    quantize_row_range,
)
from stagewise.exact.cpu.tiles import (
    ACCUMULATE,
    ASSIGN,
    STORE_INTEGERS,
    TILE_PANEL_COUNT,
    TILE_ROW_COUNT,
    TILE_WIDTH,
    Prefetch,
    multiply_tile,
)
from stagewise.exact.cpu.vectors import broadcast_integer, view_as_floats, view_as_integers
from stagewise.exact.primitives import SEGMENT_SIZE
from stagewise.jit import compile_helper, compile_kernel, inline_helper
from stagewise.numerics.vectors import LANE_COUNT

BLOCK_ROW_COUNT, BLOCK_WIDTH = 256, 128
"""A block of the output, its wide sums and one segment of its operands fit the L2 cache."""


@inline_helper
def allocate_sums(row_count: int, column_count: int, term_count: int) -> np.ndarray:
    """Return the scratch memory of `multiply_block`: one tile, and two rows for each wide sum."""
    wide_count = row_count if term_count > SEGMENT_SIZE else 0
    return allocate_padded(TILE_ROW_COUNT + 2 * wide_count, max(column_count, TILE_WIDTH))


@inline_helper
def _add_segment(
    output: Matrix,
    left: Matrix,
    right: Matrix,
    tile: Matrix,
    wide_sums: Matrix,
    is_first: bool,
    is_last: bool,
    accumulates: bool,
) -> None:
    """Add the integers of `tile` to `wide_sums`, or after the last segment write `output`."""
    for column in range(0, output.column_count, LANE_COUNT):
        for row in range(output.row_count):
            high = low = broadcast_integer(0)
            if not is_first:
                high = view_as_integers(load_vector(wide_sums, 2 * row, column))
                low = view_as_integers(load_vector(wide_sums, 2 * row + 1, column))
            high, low = add_to_wide_sum(high, low, view_as_integers(load_vector(tile, row, column)))
            if is_last:
                steps = load_vector(right, column // LANE_COUNT, 0) * load_scalar(left, 0, row)
                values = round_wide_sum(high, low) * steps
                if accumulates:
                    values += load_masked(output, row, column)
                store_masked(output, row, column, values)
            else:
                store_vector(wide_sums, 2 * row, column, view_as_floats(high))
                store_vector(wide_sums, 2 * row + 1, column, view_as_floats(low))


@inline_helper
def _plan_prefetches(
    output: Matrix, left: Matrix, right: Matrix, row: int, start: int, pair_count: int
) -> tuple[Prefetch, Prefetch]:
    """Return what the tiles at `row` prefetch during the segment from the pair `start` on.

    The first is the next panel of `left`. The second is the next segment of `right`, or
    the panels that follow. If there are none, it is the next rows of `output`.
    """
    count = min(SEGMENT_PAIR_COUNT, pair_count - start)
    tile_count = -(-output.column_count // TILE_WIDTH)
    left_step = -(-TILE_ROW_COUNT * ELEMENT_BYTES // tile_count)
    left_offset = start * VECTOR_BYTES + row % LANE_COUNT * count * ELEMENT_BYTES
    left_address = left.address + (row // LANE_COUNT + 1) * left.stride_bytes + left_offset
    left_stream = Prefetch(left_address, left_step, left_step * count)
    if count == pair_count and output.stride_bytes == output.column_count * ELEMENT_BYTES:
        tile_bytes = TILE_ROW_COUNT * TILE_WIDTH * ELEMENT_BYTES
        address = output.address + (row + TILE_ROW_COUNT) * output.stride_bytes
        return left_stream, Prefetch(address, tile_bytes // count, tile_bytes)
    offset = (start + count) * VECTOR_BYTES
    if start + count == pair_count:
        offset = right.row_count * right.stride_bytes
    step = -(-VECTOR_BYTES // max(1, output.row_count // (TILE_ROW_COUNT * TILE_PANEL_COUNT)))
    part, panel = divmod(row // TILE_ROW_COUNT, TILE_PANEL_COUNT)
    address = right.address + offset + panel * right.stride_bytes + part * count * step
    return left_stream, Prefetch(address, step, TILE_PANEL_COUNT * right.stride_bytes)


@compile_helper
def multiply_block(
    output: Matrix, left: Matrix, right: Matrix, term_count: int, accumulates: bool, sums: Matrix
) -> None:
    """Assign or add `left @ right.T` to `output`, whose shape selects the rows of the operands."""
    pair_count = (term_count + 1) >> 1
    right = slice_rows(right, 0, -(-output.column_count // LANE_COUNT))
    for start in range(0, pair_count, SEGMENT_PAIR_COUNT):
        count = min(SEGMENT_PAIR_COUNT, pair_count - start)
        is_first, is_last = start == 0, start + count == pair_count
        for row in range(0, output.row_count, TILE_ROW_COUNT):
            rows = slice_rows(output, row, TILE_ROW_COUNT)
            lanes = slice_columns(
                slice_rows(left, row // LANE_COUNT, 1), row % LANE_COUNT, TILE_ROW_COUNT
            )
            streams = _plan_prefetches(output, left, right, row, start, pair_count)
            for column in range(0, output.column_count, TILE_WIDTH):
                target = slice_columns(rows, column, TILE_WIDTH)
                panels = slice_rows(right, column // LANE_COUNT, TILE_PANEL_COUNT)
                is_edge = rows.row_count < TILE_ROW_COUNT or target.column_count % LANE_COUNT > 0
                tile, mode = sums, STORE_INTEGERS
                if count == pair_count and not is_edge:
                    tile, mode = target, ACCUMULATE if accumulates else ASSIGN
                multiply_tile(
                    tile, lanes, panels, start, count, mode, streams, column // TILE_WIDTH
                )
                if mode == STORE_INTEGERS:
                    wide = slice_rows(sums, TILE_ROW_COUNT + 2 * row, 2 * TILE_ROW_COUNT)
                    wide = slice_columns(wide, column, TILE_WIDTH)
                    _add_segment(target, lanes, panels, tile, wide, is_first, is_last, accumulates)


@compile_kernel()
def multiply_column_range(
    output: np.ndarray,
    residual: np.ndarray,
    left: np.ndarray,
    right: np.ndarray,
    term_count: int,
    operand_count: int,
    accumulates: bool,
    start: int,
    stop: int,
) -> None:
    """Assign one product to `output[:, start:stop]`, or add `operand_count` products in order.

    Unless `residual` is empty, its flushed values replace those of `output` first.
    """
    row_count, column_count = output.shape
    left_count, right_count = len(left) // operand_count, len(right) // operand_count
    # With few rows, narrow blocks leave less of `right` that no earlier block has prefetched.
    height, width = BLOCK_ROW_COUNT, min(BLOCK_WIDTH, row_count + -row_count % TILE_WIDTH)
    sums = allocate_sums(min(row_count, height), width, term_count)
    if (
        term_count <= min(row_count, SEGMENT_SIZE)
        and term_count * column_count <= SEGMENT_SIZE * BLOCK_WIDTH
    ):
        # `output` is the large operand, so it is visited in row order.
        height, width = 2 * LANE_COUNT, column_count
    columns = slice_columns(view_array(output), 0, stop)
    for row in range(0, row_count, height):
        for column in range(start, stop, width):
            block = slice_columns(slice_rows(columns, row, height), column, width)
            for index in range(block.row_count if len(residual) else 0):
                for offset in range(0, block.column_count, LANE_COUNT):
                    values = load_masked(view_array(residual), row + index, column + offset)
                    store_masked(block, index, offset, flush_small(values))
            for index in range(operand_count):
                left_panels = slice_rows(
                    view_array(left), index * left_count + row // LANE_COUNT, left_count
                )
                right_panels = slice_rows(
                    view_array(right), index * right_count + column // LANE_COUNT, right_count
                )
                multiply_block(
                    block, left_panels, right_panels, term_count, accumulates, view_array(sums)
                )
    keep_alive(sums)


@compile_kernel()
def multiply_rows(
    output: np.ndarray,
    residual: np.ndarray,
    values: np.ndarray,
    factors: np.ndarray,
    energy_bits: int,
    right: np.ndarray,
) -> None:
    """Run `quantize_row_range` and `multiply_column_range` on their whole operands."""
    row_count, term_count = values.shape
    left = allocate_padded(*get_panels_shape(1, row_count, term_count))
    # numba would compile the callees again for constant arguments.
    start, count, accumulates = np.intp(0), np.intp(1), len(residual) > 0
    quantize_row_range(left, values, factors, energy_bits, start, row_count)
    multiply_column_range(
        output, residual, left, right, term_count, count, accumulates, start, output.shape[1]
    )


@compile_kernel()
def add_column_products(
    total: np.ndarray, residual: np.ndarray, gradient: np.ndarray, inputs: np.ndarray, count: int
) -> None:
    """Run `quantize_column_range` and `multiply_column_range` on all `count` sequences."""
    (row_count, column_count), token_count = total.shape, len(inputs) // count
    left = allocate_padded(*get_panels_shape(count, row_count, token_count))
    right = allocate_padded(*get_panels_shape(count, column_count, token_count))
    start, accumulates = np.intp(0), np.bool_(True)
    quantize_column_range(left, gradient, count, start, row_count)
    quantize_column_range(right, inputs, count, start, column_count)
    multiply_column_range(
        total, residual, left, right, token_count, count, accumulates, start, column_count
    )
