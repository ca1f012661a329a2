"""The inverse Cholesky factor, by recursion on halves, so that products do most of the work."""

import numpy as np

from stagewise.jit import compile_kernel
from stagewise.numerics.vectors import LANE_COUNT, load_vector, store_vector
from stagewise.training.products.matmul import multiply_matrices
from stagewise.training.products.operands import Precision

MAX_ELIMINATION_SIZE = 256


@compile_kernel("void(f4[:, :, ::1])")
def _eliminate_rows(matrices: np.ndarray) -> None:
    """Gaussian elimination of `[A, I]`. Each eliminated column of `A` holds one of the result."""
    size = matrices.shape[1]
    for matrix in matrices:
        for pivot in range(size):
            gain, matrix[pivot, pivot] = 1 / np.sqrt(matrix[pivot, pivot]), 1
            for column in range(size):
                matrix[pivot, column] *= gain
            matrix[pivot + 1 :, pivot] = 0
            for row in range(pivot + 1, size):
                factor = matrix[pivot, row]
                for column in range(0, size, LANE_COUNT):
                    vector = load_vector(matrix, row, column, size - column)
                    vector -= factor * load_vector(matrix, pivot, column, size - column)
                    store_vector(matrix, row, column, size - column, vector)
            matrix[pivot, pivot + 1 :] = 0


def invert_cholesky_factor(matrices: np.ndarray) -> None:
    """Replace each positive definite `A` by the lower triangular `T` with `inv(A) = T.mT @ T`."""
    if matrices.shape[1] <= MAX_ELIMINATION_SIZE:
        _eliminate_rows(contiguous := matrices.copy())
        matrices[:] = contiguous
        return
    (first, upper), (lower, second) = (
        np.array_split(rows, 2, axis=2) for rows in np.array_split(matrices, 2, axis=1)
    )
    invert_cholesky_factor(first)
    multiply_matrices(lower, lower, first.mT, Precision.FLOAT32)
    multiply_matrices(second, lower, None, Precision.FLOAT32, -1, second)
    invert_cholesky_factor(second)
    multiply_matrices(lower, lower, first, Precision.FLOAT32)
    multiply_matrices(lower, second, lower, Precision.FLOAT32, -1)
    upper.fill(0)
