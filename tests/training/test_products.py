import contextlib

import numpy as np
import pytest

from stagewise.exact.cpu.matrices import allocate_aligned
from stagewise.training.products import cholesky, matmul
from stagewise.training.products.operands import Precision
from stagewise.training.products.team import run_team

TOLERANCES = {Precision.FLOAT32: 1e-5, Precision.INT16: 1e-3, Precision.INT8: 0.02}


def run_kernel(kernel, vector_count, *arguments):
    scratch = allocate_aligned(vector_count, 16)
    scratch.fill(np.nan)
    run_team(lambda team: kernel((team, scratch, 64), *arguments), 3)


def multiply_matrices(output, left, right, precision, factor=1, addend=None, addend_factor=0):
    factors = np.empty((len(output), 2), np.float32)
    factors[:, 0], factors[:, 1] = factor, addend_factor
    is_symmetric, addend = right is None, output if addend is None else addend
    count = matmul.count_product_vectors(
        left.shape, 0 if is_symmetric else right.shape[2], precision
    )
    operands = left, left if is_symmetric else right.mT, is_symmetric
    run_kernel(matmul.multiply_matrices, count, output, *operands, int(precision), addend, factors)


@pytest.mark.parametrize("shape", [(1, 1, 1), (33, 7, 70), (100, 601, 17), (530, 256, 128)])
@pytest.mark.parametrize("is_symmetric", [False, True])
@pytest.mark.parametrize("is_transposed", [False, True])
@pytest.mark.parametrize("precision", Precision)
def test_product_matches_numpy(shape, is_symmetric, is_transposed, precision):
    generator, (row_count, depth, column_count) = np.random.default_rng(0), shape
    left = generator.standard_normal((2, row_count, depth), np.float32)
    right = left.mT if is_symmetric else generator.random((2, depth, column_count), np.float32)
    output = generator.standard_normal((2, row_count, right.shape[2]), np.float32)
    output += output.mT if is_symmetric else 0
    factors = generator.standard_normal((2, 2), np.float32)
    expected = np.einsum("tm,tmij->mij", factors, [left @ right, output])
    operands = (left.mT.copy().mT if is_transposed else left, None if is_symmetric else right)
    multiply_matrices(output, *operands, precision, factors[0], output, factors[1])
    assert np.abs(output - expected).max() < TOLERANCES[precision] * np.abs(expected).max()


def test_constant_and_one_hot_rows_do_not_overflow():
    left, output = np.ones((1, 2, 40_000), np.float32), np.full((1, 2, 2), np.nan, np.float32)
    left[0, 1, 1:] = 0
    multiply_matrices(output, left, None, Precision.INT16)
    np.testing.assert_allclose(output[0], [[40_000, 1], [1, 1]], rtol=1e-3)


def test_dominant_column_leaves_int8_levels_to_the_others():
    left = np.random.default_rng(0).standard_normal((1, 32, 512), np.float32)
    left[0, :, 0] = 300
    output, identity = np.empty_like(left), np.eye(512, dtype=np.float32)[None]
    multiply_matrices(output, left, identity, Precision.INT8)
    assert (output - left)[0, :, 1:].std() < 0.1


@pytest.mark.parametrize("size", [1, 37, 301])
def test_inverse_cholesky_factor_matches_numpy(size, monkeypatch):
    monkeypatch.setattr(cholesky, "MAX_ELIMINATION_SIZE", 40)
    values = np.random.default_rng(0).standard_normal((2, size, size))
    matrices = values @ values.mT + 0.1 * np.eye(size)
    expected = np.linalg.inv(np.linalg.cholesky(matrices))
    actual, steps = matrices.astype(np.float32), np.array(cholesky.list_steps(0, size))
    run_kernel(cholesky.invert_cholesky_factor, 100_000, actual, steps)
    assert np.abs(actual - expected).max() < 1e-3 * np.abs(expected).max()


def test_error_in_one_thread_ends_the_others():
    matrix = np.ones((1, 512, 512), np.float32)
    scratch, factors = allocate_aligned(100_000, 16), np.ones((1, 2), np.float32)
    failures = [MemoryError()]

    def fail_once(team):
        with contextlib.suppress(IndexError):
            error = failures.pop()
            team[0][0] += 1  # It has claimed a task.
            raise error
        matmul.multiply_matrices((team, scratch, 64), *[matrix] * 3, True, 1, matrix, factors)

    with pytest.raises(MemoryError):
        run_team(fail_once, 3)
