"""Float32 linear algebra for the inspection's kernels. See journal/inspection-kernels.md."""

import numpy as np
from numba import types

from stagewise.jit import compile_kernel, create_input_type
from stagewise.numerics.float_matmul import (
    PANEL_WIDTH,
    allocate_padded,
    copy_columns,
    multiply_panel,
)

Vector, Matrix, Batch = (create_input_type(types.float32, count) for count in (1, 2, 3))
VECTOR_MATH = {"reassoc", "contract"}
"""Lets sums be vectorized. NaN and infinity still propagate, which the gate relies on."""

PANEL_DEPTH = 128
"""This many rows of the right operand stay in the L1 cache."""


@compile_kernel(
    types.void(Matrix.copy(layout="A"), Matrix, types.float32[:, ::1]), fastmath=VECTOR_MATH
)
def accumulate_product(left: np.ndarray, right: np.ndarray, output: np.ndarray) -> None:
    """Add `left @ right` to `output`. Only `left` may have arbitrary strides."""
    (row_count, depth), column_count = left.shape, right.shape[1]
    if len(right) != depth or output.shape != (row_count, column_count):
        raise ValueError("the shapes of left, right and output do not match")
    whole_count = column_count - column_count % PANEL_WIDTH
    # Only a last, partial panel is copied.
    for start in range(0, depth, PANEL_DEPTH):
        stop = min(start + PANEL_DEPTH, depth)
        for column in range(0, whole_count, PANEL_WIDTH):
            multiply_panel(output, left, right, column, column, start, stop, accumulates=True)
    if whole_count < column_count:
        panel = allocate_padded(depth, PANEL_WIDTH)
        copy_columns(panel, right, whole_count)
        multiply_panel(output, left, panel, whole_count, 0, 0, depth, accumulates=True)


@compile_kernel(types.float32[:, ::1](Matrix.copy(layout="A"), Matrix), fastmath=VECTOR_MATH)
def compute_product(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Return `left @ right`."""
    output = np.zeros((len(left), right.shape[1]), np.float32)
    accumulate_product(left, right, output)
    return output


@compile_kernel(types.float32[:, ::1](Matrix.copy(layout="A"), Matrix))
def compute_triangular_product(left: np.ndarray, right: np.ndarray) -> np.ndarray:
    """Return `left @ right`, where the last rows of `right` are an upper triangular matrix."""
    depth, column_count = right.shape
    if column_count % PANEL_WIDTH or left.shape[1] != depth or depth < column_count:
        return compute_product(left, right)
    output = np.empty((len(left), column_count), np.float32)
    for column in range(0, column_count, PANEL_WIDTH):
        stop = depth - column_count + column + PANEL_WIDTH
        multiply_panel(output, left, right, column, column, 0, stop, accumulates=False)
    return output


@compile_kernel(types.float32(Vector), fastmath=VECTOR_MATH)
def sum_squares(values: np.ndarray) -> np.float32:
    total = np.float32(0)
    for index in range(len(values)):
        total += values[index] * values[index]
    return total
