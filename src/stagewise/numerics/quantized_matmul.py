"""Products of large float32 matrices whose rows are rounded to int16, on the task threads.

Each row is scaled to a norm just below 2**15, so no dot product can overflow int32. The product
runs as fast as one in bfloat16, is more precise, and needs no bfloat16 instructions.
"""

import itertools
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from stagewise.jit import CPU_FEATURES, compile_kernel
from stagewise.numerics import parallel
from stagewise.numerics.buffers import allocate_bytes
from stagewise.numerics.float_matmul import allocate_padded, copy_transposed
from stagewise.numerics.integer_matmul import emit_pair_products
from stagewise.numerics.vectors import (
    LANE_COUNT,
    define_intrinsic,
    emit_address,
    emit_broadcast,
    emit_prefetch,
    load_vector,
    store_vector,
)

TILE_SIZE = 512
"""The rows and columns of the output that one task computes. A multiple of `BLOCK_SIZE`."""
BLOCK_SIZE = 2 * LANE_COUNT
"""Both dimensions of an operand are padded to a multiple of this."""
_ROW_NORM = 32000.0
_MIN_SQUARED_NORM = 1e-32
"""Exceeds the sum of the squares that underflow in a row."""
_PAIRS_PER_PASS = 128
"""A block of the right operand then stays in the L1 cache, and a tile's left operand in L2."""
_REGISTER_ROW_COUNT, _REGISTER_PANEL_COUNT = (8, 2) if "+avx512bw" in CPU_FEATURES else (4, 1)
_SUMS = ir.VectorType(ir.IntType(32), LANE_COUNT)
_PAIRS = ir.VectorType(ir.IntType(16), 2 * LANE_COUNT)


class _Operand(NamedTuple):
    pairs: np.ndarray
    """Two adjacent int16 values in each int32: [matrices, panels, column pairs, panel rows]."""
    scales: np.ndarray
    """[matrices, rows]."""


@compile_kernel(inline="always")
def _pack_pair(first: float, second: float) -> np.int32:
    return np.int32(np.int32(np.rint(first)) & 0xFFFF | np.int32(np.rint(second)) << 16)


@compile_kernel(inline="always")
def _compute_scale(squared_norm: float) -> np.float32:
    return np.float32(np.sqrt(squared_norm + _MIN_SQUARED_NORM) / _ROW_NORM)


_PACKING_SIGNATURE = "void(f4[:, :, ::1], i4[:, :, :, ::1], f4[:, ::1], i8, i8)"


@compile_kernel(_PACKING_SIGNATURE, fastmath={"reassoc", "nsz"})
def _pack_rows(
    source: np.ndarray, pairs: np.ndarray, scales: np.ndarray, start: int, stop: int
) -> None:
    words = allocate_padded(LANE_COUNT, pairs.shape[2])
    codes = words.view(np.int16)
    for matrix in range(len(source)):
        for row in range(start, stop):
            lane = row % LANE_COUNT
            if row < source.shape[1]:
                values, squared_norm = source[matrix, row], np.float32(0)
                for index in range(len(values)):
                    squared_norm += values[index] * values[index]
                scales[matrix, row] = _compute_scale(squared_norm)
                gain, row_codes = np.float32(1) / scales[matrix, row], codes[lane]
                for index in range(len(values)):
                    row_codes[index] = np.int32(np.rint(values[index] * gain))
            if lane == LANE_COUNT - 1:
                copy_transposed(pairs[matrix, row // LANE_COUNT].view(np.float32), words, 0)


@compile_kernel(_PACKING_SIGNATURE)
def _pack_columns(
    source: np.ndarray, pairs: np.ndarray, scales: np.ndarray, start: int, stop: int
) -> None:
    gains, zeros = np.zeros((2, stop - start), np.float32)
    words, row_count = np.zeros(stop - start, np.int32), source.shape[1]
    panels = words.view(np.float32).reshape(-1, LANE_COUNT)
    for matrix in range(len(source)):
        gains[:] = 0
        for row in range(row_count):
            values = source[matrix, row, start:stop]
            for index in range(len(values)):
                gains[index] += values[index] * values[index]
        for index in range(len(gains)):
            scales[matrix, start + index] = _compute_scale(gains[index])
            gains[index] = 1 / scales[matrix, start + index]
        target = pairs[matrix].view(np.float32).reshape(pairs.shape[1], -1)[start // LANE_COUNT :]
        for row in range(0, 2 * pairs.shape[2], 2):
            first = source[matrix, row, start:stop] if row < row_count else zeros
            second = source[matrix, row + 1, start:stop] if row + 1 < row_count else zeros
            for index in range(len(first)):
                words[index] = _pack_pair(first[index] * gains[index], second[index] * gains[index])
            for panel in range(len(panels)):
                vector = load_vector(panels, panel, 0, LANE_COUNT)
                store_vector(target, panel, row // 2 * LANE_COUNT, LANE_COUNT, vector)


@define_intrinsic
def _add_block_product(
    _: Any, sums: Any, left: Any, right: Any, block: Any, row: Any, column: Any, start: Any
) -> Any:
    """Add one pass over the pairs from `start` to `sums[block]`, the block at `row`, `column`."""

    def emit(context: Any, builder: ir.IRBuilder, signature: Any, arguments: Any) -> ir.Value:
        block, first_row, first_column, start = arguments[3:]
        constant = start.type

        def emit_pointer(position: int, *indices: ir.Value) -> ir.Value:
            array = signature.args[position], arguments[position]
            return emit_address(context, builder, *array, *indices)

        def emit_vector_pointer(position: int, *indices: ir.Value) -> ir.Value:
            return builder.bitcast(emit_pointer(position, *indices), _SUMS.as_pointer())

        def emit_panel(first: ir.Value, offset: int) -> ir.Value:
            panel = builder.udiv(first, constant(LANE_COUNT))
            return builder.add(panel, constant(offset // LANE_COUNT))

        shape = context.make_array(left)(context, builder, arguments[1]).shape
        count, stop = builder.extract_value(shape, 1), builder.add(start, constant(_PAIRS_PER_PASS))
        stop = builder.select(builder.icmp_signed("<", count, stop), count, stop)
        width = _REGISTER_PANEL_COUNT * LANE_COUNT
        for start_row, start_column in itertools.product(
            range(0, BLOCK_SIZE, _REGISTER_ROW_COUNT), range(0, BLOCK_SIZE, width)
        ):
            registers = {
                (row, column): cgutils.alloca_once_value(builder, _SUMS(None))
                for row in range(start_row, start_row + _REGISTER_ROW_COUNT)
                for column in range(start_column, start_column + width, LANE_COUNT)
            }
            targets = [emit_vector_pointer(0, block, *map(constant, key)) for key in registers]
            for target in targets:
                emit_prefetch(builder, target)
            with cgutils.for_range(builder, stop, start) as loop:
                for (row, column), total in registers.items():
                    lane = constant(row % LANE_COUNT)
                    pair = emit_pointer(1, emit_panel(first_row, row), loop.index, lane)
                    panel = emit_panel(first_column, column)
                    vector = emit_vector_pointer(2, panel, loop.index, constant(0))
                    factors = (
                        builder.bitcast(emit_broadcast(builder, builder.load(pair)), _PAIRS),
                        builder.bitcast(builder.load(vector, align=4), _PAIRS),
                    )
                    products = emit_pair_products(builder, *factors)
                    builder.store(builder.add(builder.load(total), products), total)
            for target, total in zip(targets, registers.values(), strict=True):
                result = builder.add(builder.load(target, align=4), builder.load(total))
                builder.store(result, target, align=4)
        return context.get_dummy_value()

    return types.none(sums, left, right, *[types.intp] * 4), emit


@compile_kernel()
def _sum_tile(
    left: np.ndarray, right: np.ndarray, rows: range, columns: range, is_symmetric: bool
) -> np.ndarray:
    """Return the blocks that begin at `rows` and `columns`, in column-major order."""
    size = len(rows) * len(columns) * BLOCK_SIZE
    sums = allocate_padded(size, BLOCK_SIZE).view(np.int32).reshape(-1, BLOCK_SIZE, BLOCK_SIZE)
    for start in range(0, left.shape[1], _PAIRS_PER_PASS):
        block = 0
        for column in columns:
            for row in rows:
                if row <= column or not is_symmetric:
                    _add_block_product(sums, left, right, block, row, column, start)
                block += 1
    return sums


@compile_kernel(inline="always")
def _store_block(output: np.ndarray, first_column: int, block: np.ndarray) -> None:
    for row in range(min(BLOCK_SIZE, len(output))):
        for lane in range(0, BLOCK_SIZE, LANE_COUNT):
            vector = load_vector(block, row, lane, LANE_COUNT)
            store_vector(output, row, first_column + lane, LANE_COUNT, vector)


@compile_kernel(
    f"void(f4[:, :, ::1], {'i4[:, :, :, ::1], f4[:, ::1], ' * 2}"
    "f4[:, :, :, ::1], f4[:, ::1], b1, i8, i8, i8)"
)
def _compute_tile(
    outputs: np.ndarray,
    left: np.ndarray,
    left_scales: np.ndarray,
    right: np.ndarray,
    right_scales: np.ndarray,
    addends: np.ndarray,
    weights: np.ndarray,
    is_symmetric: bool,
    size: int,
    start_row: int,
    start_column: int,
) -> None:
    matrix_count, row_count, column_count = outputs.shape
    rows = range(start_row, min(start_row + size, row_count), BLOCK_SIZE)
    columns = range(start_column, min(start_column + size, column_count), BLOCK_SIZE)
    block = allocate_padded(BLOCK_SIZE, BLOCK_SIZE)
    mirrored = allocate_padded(BLOCK_SIZE, BLOCK_SIZE)
    addend_rows = addends.reshape(-1, column_count)
    for matrix in range(matrix_count):
        output = outputs[matrix]
        sums = _sum_tile(left[matrix], right[matrix], rows, columns, is_symmetric)
        for row_index, first_row in enumerate(rows):
            for column_index, first_column in enumerate(columns):
                if is_symmetric and first_row > first_column:
                    continue
                integers = sums[column_index * len(rows) + row_index]
                for row in range(first_row, min(first_row + BLOCK_SIZE, row_count)):
                    factor = weights[matrix, -1] * left_scales[matrix, row]
                    for lane in range(0, BLOCK_SIZE, LANE_COUNT):
                        column, count = first_column + lane, column_count - first_column - lane
                        total = load_vector(integers, row - first_row, lane, LANE_COUNT) * factor
                        total *= load_vector(right_scales, matrix, column, LANE_COUNT)
                        for term in range(len(addends)):
                            index = (term * matrix_count + matrix) * row_count + row
                            addend = load_vector(addend_rows, index, column, count)
                            total += weights[matrix, term] * addend
                        store_vector(block, row - first_row, lane, LANE_COUNT, total)
                        store_vector(output, row, column, count, total)
                if is_symmetric and first_row < first_column:
                    copy_transposed(mirrored, block, 0)
                    _store_block(output[first_column:], first_row, mirrored)


def _pack_operand(matrices: np.ndarray, thread_count: int) -> _Operand:
    row_count, column_count = (size + -size % BLOCK_SIZE for size in matrices.shape[1:])
    size, alignment = 2 * len(matrices) * row_count * column_count, 4 * LANE_COUNT
    buffer = allocate_bytes(size + alignment)
    words = buffer[-buffer.ctypes.data % alignment :][:size].view(np.int32)
    pairs = words.reshape(len(matrices), -1, column_count // 2, LANE_COUNT)
    operand = _Operand(pairs, np.zeros((len(matrices), row_count), np.float32))
    pack, source = (
        (_pack_rows, matrices) if matrices.flags.c_contiguous else (_pack_columns, matrices.mT)
    )
    stride = TILE_SIZE if thread_count > 1 else row_count
    ranges = ((start, min(start + stride, row_count)) for start in range(0, row_count, stride))
    parallel.map_tasks(pack, [(source, *operand, *item) for item in ranges], thread_count)
    return operand


def multiply_quantized(
    output: np.ndarray,
    left: np.ndarray,
    right: np.ndarray | None,
    addends: np.ndarray,
    weights: np.ndarray,
) -> None:
    """Write a weighted sum of the `addends` and `left @ right` to `output`.

    Each is [matrices, rows, columns], and `output` may be one of the others. `weights` is
    [matrices, addends + 1]. `right=None` stands for `left.mT`, and halves the arithmetic. The
    `addends` must then be symmetric.
    """
    thread_count = parallel.get_task_thread_count(output.size)
    operand = _pack_operand(left, thread_count)
    other = operand if right is None else _pack_operand(right.mT, thread_count)
    size = TILE_SIZE if output.size >= parallel.PARALLEL_MIN_ELEMENTS else max(output.shape[1:])
    tasks = [
        (output, *operand, *other, addends, weights, right is None, size, start_row, start_column)
        for start_row, start_column in itertools.product(
            *(range(0, count, size) for count in output.shape[1:])
        )
        if start_row <= start_column or right is not None
    ]
    parallel.map_tasks(_compute_tile, tasks, thread_count)
