"""Single-threaded products of small matrices, callable from Python and from numba kernels.

On such matrices MKL and OpenBLAS spend a third of their time on copies, and neither uses AVX-512
on AMD processors. Here only the right operand is copied, one panel of columns at a time. That copy
also transposes it and pads it. Weights are rarely in the cache, so a product prefetches the values
of a later panel.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from stagewise.jit import CPU_FEATURES, compile_kernel
from stagewise.numerics.vectors import (
    FLOATS,
    LANE_COUNT,
    VECTOR,
    define_intrinsic,
    emit_address,
    emit_broadcast,
    emit_load,
    emit_prefetch,
    emit_store,
    emit_transposition,
    load_vector,
    store_vector,
)

_ROW_TILE_WIDTH = 4 * LANE_COUNT
_BAND_ROW_COUNT = 128
_STRIP_WIDTH = 48
"""A multiple of `LANE_COUNT` and of the rows of a tile."""
_PREFETCH_STEP_BYTES = 32
"""A tile advances its prefetch by this much for each term of its sums."""
MAX_SUM_LENGTH = 1024
"""A longer dot product is a sum of partial sums. In one float32 accumulator, the terms of a whole
vocabulary lose more accuracy than audits tolerate. See journal/float32-agreement.md."""
# The sums of one tile fill half of the vector registers.
_HAS_AVX512 = "+avx512f" in CPU_FEATURES
TILE_ROW_COUNT = 8 if _HAS_AVX512 else 4
# With AVX2, the 8 sums of 4 rows do not hide the latency of a multiply-add. 12 sums do.
_PANEL_TILE_ROW_COUNT = 8 if _HAS_AVX512 else 6
PANEL_WIDTH = LANE_COUNT * (2 if _HAS_AVX512 else 1)
_CACHE_LINE_BYTES = 64


def _emit_row_indices(builder: ir.IRBuilder, first: ir.Value, stop: ir.Value, count: int) -> list:
    """Return `count` consecutive indices. Those from `stop` on repeat `stop - 1`."""
    rows = [builder.add(first, first.type(offset)) for offset in range(count)]
    last = builder.sub(stop, stop.type(1))
    return [builder.select(builder.icmp_signed("<", row, stop), row, last) for row in rows]


def _create_tile_product(row_count: int, vector_count: int) -> Any:
    result_type = types.UniTuple(VECTOR, row_count * vector_count)

    def emit(context: Any, builder: ir.IRBuilder, signature: Any, arguments: Any) -> ir.Value:
        left, right, first_row, first_column, start, stop, prefetch_address = arguments
        left_type, right_type = signature.args[:2]
        shape = context.make_array(left_type)(context, builder, left).shape
        rows = _emit_row_indices(builder, first_row, builder.extract_value(shape, 0), row_count)
        sums = [cgutils.alloca_once_value(builder, FLOATS(0.0)) for _ in result_type]
        with cgutils.for_range(builder, stop, start) as loop:
            if isinstance(signature.args[-1], types.Integer):
                offset = builder.mul(
                    builder.sub(loop.index, start), start.type(_PREFETCH_STEP_BYTES)
                )
                address = builder.add(prefetch_address, offset)
                emit_prefetch(builder, builder.inttoptr(address, cgutils.voidptr_t))
            address = emit_address(context, builder, right_type, right, loop.index, first_column)
            addresses = [cgutils.gep(builder, address, LANE_COUNT * i) for i in range(vector_count)]
            vectors = [emit_load(builder, item, start.type(LANE_COUNT)) for item in addresses]
            totals = iter(sums)
            for row in rows:
                address = emit_address(context, builder, left_type, left, row, loop.index)
                factor = emit_broadcast(builder, builder.load(address))
                for vector, total in zip(vectors, totals, strict=False):
                    product = builder.fmul(factor, vector, flags=("contract",))
                    result = builder.fadd(builder.load(total), product, flags=("contract",))
                    builder.store(result, total)
        return context.make_tuple(builder, result_type, [builder.load(total) for total in sums])

    def infer_type(
        _: Any,
        left: Any,
        right: Any,
        row: Any,
        column: Any,
        start: Any,
        stop: Any,
        prefetch_address: Any = None,
    ) -> Any:
        return result_type(
            left, right, *[types.intp] * 4, prefetch_address or types.Omitted(None)
        ), emit

    return define_intrinsic(infer_type)


multiply_tile = _create_tile_product(TILE_ROW_COUNT, 1)
"""`multiply_tile(left, right, row, column, start, stop)` returns, as one vector for each row,
`left[row : row + TILE_ROW_COUNT, start:stop] @ right[start:stop, column : column + LANE_COUNT]`.
`left` is float32 with any strides. `right` must have all these columns."""
_multiply_row_tile = _create_tile_product(1, _ROW_TILE_WIDTH // LANE_COUNT)
_multiply_panel_tile = _create_tile_product(_PANEL_TILE_ROW_COUNT, PANEL_WIDTH // LANE_COUNT)


@define_intrinsic
def _store_whole_tile(
    _: Any, output: Any, row: Any, column: Any, tile: Any, accumulates: Any
) -> Any:
    """Assign or add a tile of a panel. A loop over the tuple would move it through the stack."""

    def emit(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
        array, row, column, vectors, accumulates = arguments
        count = row.type(LANE_COUNT)
        for index, vector in enumerate(cgutils.unpack_tuple(builder, vectors)):
            offsets = map(row.type, divmod(index * LANE_COUNT, PANEL_WIDTH))
            indices = map(builder.add, (row, column), offsets)
            address = emit_address(context, builder, output, array, *indices)
            with builder.if_else(accumulates) as (addition, assignment):
                with addition:
                    total = builder.fadd(vector, emit_load(builder, address, count))
                    emit_store(builder, address, count, total)
                with assignment:
                    emit_store(builder, address, count, vector)
        return context.get_dummy_value()

    return types.none(output, types.intp, types.intp, tile, types.boolean), emit


@define_intrinsic
def _transpose_block(_: Any, target: Any, source: Any, row: Any, column: Any, offset: Any) -> Any:
    """Copy the 16 x 16 block at `source[row, column]` to `target[column, offset]`, transposed."""

    def emit(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
        target_value, source_value, row, column, offset = arguments
        shape = context.make_array(source)(context, builder, source_value).shape
        row_count, column_count = cgutils.unpack_tuple(builder, shape)
        count = builder.sub(column_count, column)
        vectors = [
            emit_load(
                builder, emit_address(context, builder, source, source_value, index, column), count
            )
            for index in _emit_row_indices(builder, row, row_count, LANE_COUNT)
        ]
        for index, vector in enumerate(emit_transposition(builder, vectors)):
            target_row = builder.add(column, column.type(index))
            address = emit_address(context, builder, target, target_value, target_row, offset)
            emit_store(builder, address, count.type(LANE_COUNT), vector)
        return context.get_dummy_value()

    return types.none(target, source, *[types.intp] * 3), emit


@compile_kernel()
def allocate_padded(row_count: int, column_count: int) -> np.ndarray:
    """Return aligned float32 zeros, with both dimensions rounded up to whole vectors."""
    shape = (row_count + -row_count % LANE_COUNT, column_count + -column_count % LANE_COUNT)
    size = shape[0] * shape[1]
    buffer = np.zeros(size + LANE_COUNT, np.float32)
    start = -np.intp(buffer.ctypes.data) % _CACHE_LINE_BYTES // buffer.itemsize
    return buffer[start : start + size].reshape(shape)


@compile_kernel()
def copy_transposed(target: np.ndarray, source: np.ndarray, first_row: int) -> None:
    """Fill the columns of the padded `target` with the rows of `source` from `first_row` on."""
    for offset in range(0, target.shape[1], LANE_COUNT):
        for column in range(0, source.shape[1], LANE_COUNT):
            _transpose_block(target, source, first_row + offset, column, offset)


@compile_kernel()
def copy_columns(target: np.ndarray, source: np.ndarray, first_column: int) -> None:
    """Copy the columns of `source` from `first_column` on that fit, and convert their dtype."""
    width = min(target.shape[1], source.shape[1] - first_column)
    for row in range(len(source)):
        for column in range(0, width, LANE_COUNT):
            vector = load_vector(source, row, first_column + column, width - column)
            store_vector(target, row, column, width - column, vector)


@compile_kernel(inline="always")
def multiply_panel(
    output: np.ndarray,
    left: np.ndarray,
    panel: np.ndarray,
    first_column: int,
    panel_column: int,
    start: int,
    stop: int,
    accumulates: bool,
    prefetch_address: int = 0,
) -> None:
    """Assign or add `left[:, start:stop] @ panel[start:stop, panel_column:][:, :PANEL_WIDTH]` to
    the columns of `output` from `first_column` on.

    Meanwhile, as many values as that part of `panel` has are prefetched from `prefetch_address`.
    """
    row_count, column_count = output.shape
    prefetch_stop = prefetch_address and prefetch_address + 4 * PANEL_WIDTH * (stop - start)
    has_whole_rows = first_column + PANEL_WIDTH <= column_count
    for first_row in range(0, row_count, _PANEL_TILE_ROW_COUNT):
        if prefetch_address < prefetch_stop:
            tile = _multiply_panel_tile(
                left, panel, first_row, panel_column, start, stop, prefetch_address
            )
            prefetch_address += _PREFETCH_STEP_BYTES * (stop - start)
        else:
            tile = _multiply_panel_tile(left, panel, first_row, panel_column, start, stop)
        if first_row + _PANEL_TILE_ROW_COUNT <= row_count and has_whole_rows:
            _store_whole_tile(output, first_row, first_column, tile, accumulates)
            continue
        for index in range(len(tile)):
            row = first_row + index * LANE_COUNT // PANEL_WIDTH
            column = first_column + index * LANE_COUNT % PANEL_WIDTH
            if row < row_count:
                vector, count = tile[index], column_count - column
                if accumulates:
                    vector += load_vector(output, row, column, count)
                store_vector(output, row, column, count, vector)


@compile_kernel()
def _multiply_by_transposed(
    output: np.ndarray, left: np.ndarray, right: np.ndarray, accumulates: bool
) -> None:
    depth = right.shape[1]
    panel = allocate_padded(depth, PANEL_WIDTH)
    for column in range(0, len(right), PANEL_WIDTH):
        copy_transposed(panel, right, column)
        next_panel = np.intp(right.ctypes.data) + (column + PANEL_WIDTH) * right.strides[0]
        for start in range(0, depth, MAX_SUM_LENGTH):
            stop, adds = min(start + MAX_SUM_LENGTH, depth), accumulates or start > 0
            address = next_panel + 4 * PANEL_WIDTH * start
            multiply_panel(output, left, panel, column, 0, start, stop, adds, address)


@compile_kernel()
def _multiply_in_bands(
    output: np.ndarray, left: np.ndarray, right: np.ndarray, accumulates: bool
) -> None:
    """A band of rows of `right` is contiguous, and its panels together prefetch the next band."""
    panel = allocate_padded(min(len(right), _BAND_ROW_COUNT), PANEL_WIDTH)
    for start in range(0, len(right), _BAND_ROW_COUNT):
        stop, adds = start + _BAND_ROW_COUNT, accumulates or start > 0
        factors, band = left[:, start:stop], right[start:stop]
        next_band = np.intp(right.ctypes.data) + stop * right.strides[0]
        for column in range(0, right.shape[1], PANEL_WIDTH):
            copy_columns(panel, band, column)
            address = next_band + 4 * _BAND_ROW_COUNT * column if stop < len(right) else 0
            multiply_panel(output, factors, panel, column, 0, 0, len(band), adds, address)


@compile_kernel()
def _sum_outer_products(
    output: np.ndarray, left: np.ndarray, right: np.ndarray, accumulates: bool
) -> None:
    """Compute `left.T @ right`. `output` is the large operand, so it is visited in row order."""
    band_size, panel_count = 2 * _BAND_ROW_COUNT, -(-right.shape[1] // PANEL_WIDTH)
    panel_size = min(len(right), band_size)
    panels = allocate_padded(panel_count * panel_size, PANEL_WIDTH)
    strip = allocate_padded(panel_size, _STRIP_WIDTH)
    for start in range(0, len(right), band_size):
        stop, adds = min(start + band_size, len(right)), accumulates or start > 0
        for index in range(panel_count):
            copy_columns(panels[index * panel_size :], right[start:stop], index * PANEL_WIDTH)
        for row in range(0, len(output), _STRIP_WIDTH):
            copy_columns(strip, left[start:stop], row)
            rows = output[row : row + _STRIP_WIDTH]
            for index in range(panel_count):
                panel, column = panels[index * panel_size :], index * PANEL_WIDTH
                address = np.intp(rows.ctypes.data) + rows.nbytes + 4 * _STRIP_WIDTH * column
                multiply_panel(rows, strip.T, panel, column, 0, 0, stop - start, adds, address)


@compile_kernel()
def multiply_into(
    output: np.ndarray,
    left: np.ndarray,
    right: np.ndarray,
    is_left_transposed: bool,
    is_right_transposed: bool,
    accumulates: bool,
) -> None:
    """Assign or add the product to `output`. All arrays are C-contiguous and float32."""
    factors = left.T if is_left_transposed else left
    row_count, column_count = output.shape
    depth = factors.shape[1]
    right_shape = (column_count, depth) if is_right_transposed else (depth, column_count)
    if len(factors) != row_count or right.shape != right_shape:
        raise ValueError("the shapes of output, left and right do not match")
    if is_right_transposed:
        _multiply_by_transposed(output, factors, right, accumulates)
    elif is_left_transposed:
        _sum_outer_products(output, left, right, accumulates)
    else:
        _multiply_in_bands(output, left, right, accumulates)


@compile_kernel()
def add_product_blocks(
    output: np.ndarray, left: np.ndarray, right: np.ndarray, starts: np.ndarray
) -> None:
    """Add to each row of `output` the values of `left.T @ right` from that row's flat start."""
    size, width = output.shape[1], right.shape[1]
    for block, start in enumerate(starts):
        offset = 0
        while offset < size:
            row, column = divmod(start + offset, width)
            count = min(size - offset, width - column)
            if count < _ROW_TILE_WIDTH:
                total = load_vector(output, block, offset, count)
                for index in range(len(right)):
                    total += left[index, row] * load_vector(right, index, column, count)
                store_vector(output, block, offset, count, total)
                offset += min(count, LANE_COUNT)
            else:
                for total in _multiply_row_tile(left.T, right, row, column, 0, len(right)):
                    total += load_vector(output, block, offset, LANE_COUNT)
                    store_vector(output, block, offset, LANE_COUNT, total)
                    offset += LANE_COUNT
