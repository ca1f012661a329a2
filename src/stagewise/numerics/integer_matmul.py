"""The product of a few int16 rows with a small int16 matrix, for use inside other kernels.

A CPU multiplies twice as many int16 as float32 values in one instruction, and the integer result is
the same on every CPU. LLVM does not keep a tile of sums in registers by itself, so the inner loop
is written in its portable vector types.
"""

from typing import Any

import numpy as np
import torch
from llvmlite import ir
from numba import types
from numba.core import cgutils

from stagewise.jit import CPU_FEATURES, compile_kernel
from stagewise.numerics.vectors import define_intrinsic

ROW_MULTIPLE = 4
COLUMN_MULTIPLE = 64
# The sums of a tile take half of the vector registers.
_LANE_COUNT, _VECTOR_COUNT = (16, 4) if "+avx512bw" in CPU_FEATURES else (8, 2)

_INT32 = ir.IntType(32)
_PAIRS, _SUMS = ir.VectorType(ir.IntType(16), 2 * _LANE_COUNT), ir.VectorType(_INT32, _LANE_COUNT)


def pack_matrix(matrix: np.ndarray) -> np.ndarray:
    """Return an integer matrix as [row pairs, padded columns, 2], for `multiply_rows`."""
    row_count, column_count = matrix.shape
    shape = (row_count + row_count % 2, column_count + -column_count % COLUMN_MULTIPLE)
    # Unlike NumPy, torch aligns the result to a cache line.
    pairs = torch.empty(shape[0] // 2, shape[1], 2, dtype=torch.int16).numpy()
    padded = np.zeros(shape, pairs.dtype)
    padded[:row_count, :column_count] = matrix
    return np.stack((padded[0::2], padded[1::2]), axis=2, out=pairs)


def _emit_shuffle(builder: ir.IRBuilder, vector: ir.Value, indices: list[int]) -> ir.Value:
    mask = ir.Constant(ir.VectorType(_INT32, len(indices)), indices)
    return builder.shuffle_vector(vector, vector, mask)


def _emit_halves(builder: ir.IRBuilder, vector: ir.Value) -> list[ir.Value]:
    """Return the even lanes and the odd lanes."""
    return [_emit_shuffle(builder, vector, [*range(i, vector.type.count, 2)]) for i in (0, 1)]


def emit_pair_products(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    """Multiply int16 lanes and add adjacent products, which is one x86 instruction."""
    wide_type = ir.VectorType(_INT32, left.type.count)
    products = builder.mul(builder.sext(left, wide_type), builder.sext(right, wide_type))
    return builder.add(*_emit_halves(builder, products))


def _emit_tile(context: Any, builder: ir.IRBuilder, signature: Any, arguments: Any) -> None:
    """The `ROW_MULTIPLE` x `_VECTOR_COUNT` vectors of sums stay in registers."""
    left, right, output = (
        context.make_array(array_type)(context, builder, array)
        for array_type, array in zip(signature.args[:3], arguments, strict=False)
    )
    row_size, first_row, first_column = arguments[3:]
    pair_count, column_count, _ = cgutils.unpack_tuple(builder, right.shape)
    constant = row_size.type

    def get_pointer(array: Any, row: Any, stride: Any, column: Any, element_type: Any) -> Any:
        pointer = builder.gep(array.data, [builder.add(builder.mul(row, stride), column)])
        return builder.bitcast(pointer, element_type.as_pointer())

    rows = [builder.add(first_row, constant(index)) for index in range(ROW_MULTIPLE)]
    offsets = [constant(index * _SUMS.count) for index in range(_VECTOR_COUNT)]
    columns = [builder.add(first_column, offset) for offset in offsets]
    sums = [[cgutils.alloca_once_value(builder, _SUMS(None)) for _ in columns] for _ in rows]
    with cgutils.for_range(builder, pair_count) as loop:
        depth = builder.add(loop.index, loop.index)
        pointers = (
            get_pointer(right, depth, column_count, builder.add(column, column), _PAIRS)
            for column in columns
        )
        vectors = [builder.load(pointer, align=2) for pointer in pointers]
        for row, row_sums in zip(rows, sums, strict=True):
            word_type = ir.VectorType(_INT32, 1)
            pair = builder.load(get_pointer(left, row, row_size, depth, word_type), align=2)
            pairs = builder.bitcast(_emit_shuffle(builder, pair, [0] * _LANE_COUNT), _PAIRS)
            for vector, total in zip(vectors, row_sums, strict=True):
                products = emit_pair_products(builder, pairs, vector)
                builder.store(builder.add(builder.load(total), products), total)
    for row, row_sums in zip(rows, sums, strict=True):
        for column, total in zip(columns, row_sums, strict=True):
            pointer = get_pointer(output, row, column_count, column, _SUMS)
            builder.store(builder.load(total), pointer, align=2)


@define_intrinsic
def _multiply_tile(
    _: Any, left: Any, right: Any, output: Any, row_size: Any, row: Any, column: Any
) -> Any:
    return types.void(left, right, output, row_size, row, column), _emit_tile


@compile_kernel("void(i2[::1], i8, i2[:, :, ::1], i4[:, ::1])")
def multiply_rows(left: np.ndarray, row_size: int, right: np.ndarray, output: np.ndarray) -> None:
    """Write `left @ right` to `output`, whose row count is a multiple of `ROW_MULTIPLE`.

    `left` holds consecutive rows of `row_size` values, and at least one value after them. `right`
    comes from `pack_matrix`, and has as many columns as `output`.
    """
    for column in range(0, output.shape[1], _VECTOR_COUNT * _LANE_COUNT):
        for row in range(0, output.shape[0], ROW_MULTIPLE):
            _multiply_tile(left, right, output, row_size, row, column)
