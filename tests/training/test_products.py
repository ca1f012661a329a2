import numpy as np
import pytest

from stagewise.numerics import parallel
from stagewise.training.products import cholesky, matmul
from stagewise.training.products.matmul import multiply_matrices
from stagewise.training.products.operands import Precision

TOLERANCES = {Precision.FLOAT32: 1e-5, Precision.INT16: 1e-3, Precision.INT8: 0.02}


@pytest.fixture(autouse=True)
def use_small_tasks(monkeypatch):
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(parallel, "_task_thread_count", 2)
    monkeypatch.setattr(matmul, "TASK_SIZE", 64)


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
    cholesky.invert_cholesky_factor(actual := matrices.astype(np.float32))
    assert np.abs(actual - expected).max() < 1e-3 * np.abs(expected).max()
