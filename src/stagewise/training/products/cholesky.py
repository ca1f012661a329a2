"""The inverse Cholesky factor, by recursion on halves, so that products do most of the work."""

import numpy as np
from numba import types

from stagewise.jit import compile_helper, compile_kernel
from stagewise.numerics.vectors import LANE_COUNT, load_vector, store_vector
from stagewise.training.products.matmul import (
    BATCH_TYPE,
    WORKSPACE_TYPE,
    Workspace,
    multiply_matrices,
    repeat_factors,
)
from stagewise.training.products.operands import Precision
from stagewise.training.products.team import claim_task, get_task_index

MAX_ELIMINATION_SIZE = 256
_ELIMINATE, _SPLIT, _JOIN = range(3)
_CLEARED_ROW_COUNT = 128
_FLOAT32 = int(Precision.FLOAT32)


@compile_helper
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


@compile_helper
def _copy_rows(target: np.ndarray, source: np.ndarray) -> None:
    """A slice assignment would take seconds to compile."""
    for matrix, row in np.ndindex(source.shape[:2]):
        for column in range(0, source.shape[2], LANE_COUNT):
            count = source.shape[2] - column
            vector = load_vector(source[matrix], row, column, count)
            store_vector(target[matrix], row, column, count, vector)


def list_steps(start: int, stop: int) -> list[tuple[int, int, int, int]]:
    """Unroll the recursion, as the kind, start, middle and stop of each step."""
    middle = (start + stop + 1) // 2
    if stop - start <= MAX_ELIMINATION_SIZE:
        return [(_ELIMINATE, start, stop, stop)]
    split, join = ((kind, start, middle, stop) for kind in (_SPLIT, _JOIN))
    return [*list_steps(start, middle), split, *list_steps(middle, stop), join]


@compile_kernel(types.void(WORKSPACE_TYPE, BATCH_TYPE, types.int64[:, ::1]))
def invert_cholesky_factor(workspace: Workspace, matrices: np.ndarray, steps: np.ndarray) -> None:
    """Replace each positive definite `A` by the lower triangular `T` with `inv(A) = T.mT @ T`."""
    plus, minus = repeat_factors(matrices, 1.0, 0.0), repeat_factors(matrices, -1.0, 0.0)
    subtract, team = repeat_factors(matrices, -1.0, 1.0), workspace[0]
    for kind, start, middle, stop in steps:
        top, bottom = matrices[:, start:middle], matrices[:, middle:stop]
        first, upper = top[:, :, start:middle], top[:, :, middle:stop]
        lower, second = bottom[:, :, start:middle], bottom[:, :, middle:stop]
        if kind == _ELIMINATE:
            while claim_task(team, 1):
                contiguous = np.empty(first.shape, np.float32)
                _copy_rows(contiguous, first)
                _eliminate_rows(contiguous)
                _copy_rows(first, contiguous)
        elif kind == _SPLIT:
            multiply_matrices(workspace, lower, lower, first, False, _FLOAT32, lower, plus)
            multiply_matrices(workspace, second, lower, lower, True, _FLOAT32, second, subtract)
        else:
            columns = first.transpose(0, 2, 1)
            multiply_matrices(workspace, lower, lower, columns, False, _FLOAT32, lower, plus)
            columns = lower.transpose(0, 2, 1)
            multiply_matrices(workspace, lower, second, columns, False, _FLOAT32, lower, minus)
            while claim_task(team, -(-upper.shape[1] // _CLEARED_ROW_COUNT)):
                task = get_task_index(team)
                upper[:, task * _CLEARED_ROW_COUNT :][:, :_CLEARED_ROW_COUNT] = 0
