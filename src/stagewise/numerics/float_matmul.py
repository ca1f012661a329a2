"""Single-threaded products of small float32 matrices, for use inside other kernels.

On such matrices MKL and OpenBLAS spend a third of their time on copies, and neither uses AVX-512
on AMD processors. Here only the right operand is copied, if it must be converted or padded.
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
    emit_store,
    load_vector,
    store_vector,
)

_HAS_AVX512 = "+avx512f" in CPU_FEATURES
# With AVX2, the 8 sums of 4 rows do not hide the latency of a multiply-add. 12 sums do.
_PANEL_TILE_ROW_COUNT = 8 if _HAS_AVX512 else 6
PANEL_WIDTH = LANE_COUNT * (2 if _HAS_AVX512 else 1)
_CACHE_LINE_BYTES = 64


def _emit_row_indices(builder: ir.IRBuilder, first: ir.Value, stop: ir.Value, count: int) -> list:
    """Return `count` consecutive indices. Those from `stop` on repeat `stop - 1`."""
    rows = [builder.add(first, first.type(offset)) for offset in range(count)]
    last = builder.sub(stop, stop.type(1))
    return [builder.select(builder.icmp_signed("<", row, stop), row, last) for row in rows]


@define_intrinsic
def _multiply_panel_tile(
    _: Any, left: Any, right: Any, row: Any, column: Any, start: Any, stop: Any
) -> Any:
    """Return the vectors of `left[row:, start:stop] @ right[start:stop, column:]` in one tile.

    `left` may have any strides. `right` must have `PANEL_WIDTH` columns from `column` on.
    """
    offsets = range(0, PANEL_WIDTH, LANE_COUNT)
    result_type = types.UniTuple(VECTOR, _PANEL_TILE_ROW_COUNT * len(offsets))

    def emit(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
        left_value, right_value, first_row, first_column, start, stop = arguments
        row_count = builder.extract_value(
            context.make_array(left)(context, builder, left_value).shape, 0
        )
        rows = _emit_row_indices(builder, first_row, row_count, _PANEL_TILE_ROW_COUNT)
        sums = [cgutils.alloca_once_value(builder, FLOATS(0.0)) for _ in result_type]
        with cgutils.for_range(builder, stop, start) as loop:
            address = emit_address(context, builder, right, right_value, loop.index, first_column)
            addresses = [cgutils.gep(builder, address, offset) for offset in offsets]
            vectors = [emit_load(builder, item, start.type(LANE_COUNT)) for item in addresses]
            totals = iter(sums)
            for row in rows:
                address = emit_address(context, builder, left, left_value, row, loop.index)
                factor = emit_broadcast(builder, builder.load(address))
                for vector, total in zip(vectors, totals, strict=False):
                    product = builder.fmul(factor, vector, flags=("contract",))
                    result = builder.fadd(builder.load(total), product, flags=("contract",))
                    builder.store(result, total)
        return context.make_tuple(builder, result_type, [builder.load(total) for total in sums])

    return result_type(left, right, *[types.intp] * 4), emit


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


@compile_kernel()
def allocate_padded(row_count: int, column_count: int) -> np.ndarray:
    """Return aligned float32 zeros, with both dimensions rounded up to whole vectors."""
    shape = (row_count + -row_count % LANE_COUNT, column_count + -column_count % LANE_COUNT)
    size = shape[0] * shape[1]
    buffer = np.zeros(size + LANE_COUNT, np.float32)
    start = -np.intp(buffer.ctypes.data) % _CACHE_LINE_BYTES // buffer.itemsize
    return buffer[start : start + size].reshape(shape)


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
) -> None:
    """Assign or add `left[:, start:stop] @ panel[start:stop, panel_column:][:, :PANEL_WIDTH]` to
    the columns of `output` from `first_column` on.
    """
    row_count, column_count = output.shape
    has_whole_rows = first_column + PANEL_WIDTH <= column_count
    for first_row in range(0, row_count, _PANEL_TILE_ROW_COUNT):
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
