"""Float32 linear algebra that numba kernels can call.

The inspection multiplies matrices of about 64 x 64. For those, BLAS and oneDNN spend more time on
dispatch and packing than on arithmetic. The inner loop here is target-independent LLVM vector code
that keeps one tile of the product in registers. See journal/inspection-kernels.md.
"""

from typing import Any

import numpy as np
import torch
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from stagewise.jit import compile_kernel, create_input_type

Vector, Matrix, Batch = (create_input_type(types.float32, count) for count in (1, 2, 3))
VECTOR_MATH = {"reassoc", "contract"}
"""Lets sums be vectorized. NaN and infinity still propagate, which the gate relies on."""

TILE_ROW_COUNT = 4
NARROW_TILE_WIDTH = 16
WIDE_TILE_WIDTH = 64 if torch.backends.cpu.get_cpu_capability() == "AVX512" else NARROW_TILE_WIDTH
"""The accumulators of a tile occupy half of the vector registers."""
PANEL_DEPTH = 128
"""This many rows of a tile's columns of `right` stay in the L1 cache."""


def _broadcast_scalar(builder: ir.IRBuilder, scalar: ir.Value, width: int) -> ir.Value:
    vector = ir.Constant(ir.VectorType(scalar.type, width), None)
    vector = builder.insert_element(vector, scalar, cgutils.int32_t(0))
    return builder.shuffle_vector(
        vector, vector, ir.Constant(ir.VectorType(cgutils.int32_t, width), None)
    )


def _generate_tile(context: Any, builder: ir.IRBuilder, signature: Any, arguments: Any) -> None:
    """Emit the body of `_accumulate_tile`."""
    *_, first_row, column, start, stop, _ = arguments
    width = signature.args[-1].literal_value
    vector_type = ir.VectorType(ir.FloatType(), width)
    arrays = [
        context.make_array(array_type)(context, builder, value)
        for array_type, value in zip(signature.args[:3], arguments, strict=False)
    ]

    def get_pointer(operand: int, *indices: ir.Value, item_type: ir.Type = vector_type) -> ir.Value:
        array_type, array = signature.args[operand], arrays[operand]
        pointer = cgutils.get_item_pointer(context, builder, array_type, array, indices)
        return builder.bitcast(pointer, item_type.as_pointer())

    # Rows beyond the end repeat the last row, and store the same values.
    last_row = builder.sub(builder.extract_value(arrays[2].shape, 0), first_row.type(1))
    rows = [builder.add(first_row, first_row.type(offset)) for offset in range(TILE_ROW_COUNT)]
    rows = [builder.select(builder.icmp_signed("<", row, last_row), row, last_row) for row in rows]
    targets = [get_pointer(2, row, column) for row in rows]
    sums = [cgutils.alloca_once_value(builder, builder.load(item, align=4)) for item in targets]
    with cgutils.for_range(builder, stop, start) as loop:
        right_row = builder.load(get_pointer(1, loop.index, column), align=4)
        for row, total in zip(rows, sums, strict=True):
            scalar = builder.load(get_pointer(0, row, loop.index, item_type=ir.FloatType()))
            factors = _broadcast_scalar(builder, scalar, width)
            product = builder.fmul(factors, right_row, flags=["contract"])
            builder.store(builder.fadd(builder.load(total), product, flags=["contract"]), total)
    for target, total in zip(targets, sums, strict=True):
        builder.store(builder.load(total), target, align=4)


def _infer_tile_type(
    _: Any,
    left: Any,
    right: Any,
    output: Any,
    row: Any,
    column: Any,
    start: Any,
    stop: Any,
    width: Any,
) -> Any:
    """Add `left[:, start:stop] @ right[start:stop]` to the tile at `output[row, column]`."""
    return types.void(left, right, output, *[types.intp] * 4, width), _generate_tile


_accumulate_tile: Any = intrinsic(prefer_literal=True)(_infer_tile_type)


@compile_kernel(
    types.void(Matrix.copy(layout="A"), Matrix, types.float32[:, ::1]), fastmath=VECTOR_MATH
)
def accumulate_product(left: np.ndarray, right: np.ndarray, output: np.ndarray) -> None:
    """Add `left @ right` to `output`. Only `left` may have arbitrary strides."""
    (row_count, depth), column_count = left.shape, right.shape[1]
    if len(right) != depth or output.shape != (row_count, column_count):
        raise ValueError("the shapes of left, right and output do not match")
    for start in range(0, depth, PANEL_DEPTH):
        stop, column = min(start + PANEL_DEPTH, depth), 0
        while column < column_count:
            remaining_count = column_count - column
            if remaining_count >= WIDE_TILE_WIDTH:
                for row in range(0, row_count, TILE_ROW_COUNT):
                    _accumulate_tile(left, right, output, row, column, start, stop, WIDE_TILE_WIDTH)
                column += WIDE_TILE_WIDTH
            elif remaining_count >= NARROW_TILE_WIDTH:
                for row in range(0, row_count, TILE_ROW_COUNT):
                    _accumulate_tile(
                        left, right, output, row, column, start, stop, NARROW_TILE_WIDTH
                    )
                column += NARROW_TILE_WIDTH
            else:
                for row in range(0, row_count, TILE_ROW_COUNT):
                    _accumulate_tile(left, right, output, row, column, start, stop, 1)
                column += 1


@compile_kernel(types.float32[:, ::1](Matrix.copy(layout="A"), Matrix), fastmath=VECTOR_MATH)
def compute_product(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Return `left @ right`."""
    output = np.zeros((len(left), right.shape[1]), np.float32)
    accumulate_product(left, right, output)
    return output


@compile_kernel(types.float32(Vector), fastmath=VECTOR_MATH)
def sum_squares(values: np.ndarray) -> np.float32:
    total = np.float32(0)
    for index in range(len(values)):
        total += values[index] * values[index]
    return total
