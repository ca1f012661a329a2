import numpy as np
import pytest

from stagewise.numerics import parallel, quantized_matmul
from stagewise.numerics.quantized_matmul import multiply_quantized


@pytest.mark.parametrize("shape", [(1, 1, 1), (33, 7, 70), (100, 601, 17), (130, 256, 128)])
@pytest.mark.parametrize("is_symmetric", [False, True])
@pytest.mark.parametrize("is_transposed", [False, True])
def test_product_matches_numpy(shape, is_symmetric, is_transposed, monkeypatch):
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(parallel, "_task_thread_count", 2)
    monkeypatch.setattr(quantized_matmul, "TILE_SIZE", 64)
    generator, (row_count, depth, column_count) = np.random.default_rng(0), shape
    left = generator.standard_normal((2, row_count, depth), np.float32)
    right = left.mT if is_symmetric else generator.random((2, depth, column_count), np.float32)
    addends = generator.standard_normal((2, 2, row_count, right.shape[2]), np.float32)
    addends += addends.mT if is_symmetric else 0
    weights = generator.standard_normal((2, 3), np.float32)
    expected = np.einsum("mt,tmij->mij", weights, [*addends, left @ right])
    factors = (left.mT.copy().mT if is_transposed else left, None if is_symmetric else right)
    multiply_quantized(addends[0], *factors, addends, weights)
    assert np.abs(addends[0] - expected).max() < 1e-3 * np.abs(expected).max()


def test_constant_and_one_hot_rows_do_not_overflow():
    left, output = np.ones((1, 2, 40_000), np.float32), np.empty((1, 2, 2), np.float32)
    left[0, 1, 1:] = 0
    multiply_quantized(output, left, None, output[None][:0], np.ones((1, 1), np.float32))
    np.testing.assert_allclose(output[0], [[40_000, 1], [1, 1]], rtol=1e-3)
