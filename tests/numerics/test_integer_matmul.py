import numpy as np
import pytest

from stagewise.numerics.integer_matmul import multiply_rows, pack_matrix


@pytest.mark.parametrize("shape", [(4, 1, 1), (8, 35, 68), (32, 128, 128)])
def test_product_is_exact(shape):
    row_count, depth, column_count = shape
    generator = np.random.default_rng(0)
    left = generator.integers(-128, 128, size=(row_count, depth))
    right = generator.integers(-(2**15), 2**15, size=(depth, column_count))
    packed = pack_matrix(right)
    output = np.empty((row_count, packed.shape[1]), np.int32)
    multiply_rows(np.append(left, 1).astype(np.int16), depth, packed, output)
    np.testing.assert_array_equal(output[:, :column_count], left @ right)
