import numpy as np
import pytest
import torch

from stagewise.numerics.integer_matmul import multiply_byte_rows, pack_matrix


@pytest.mark.parametrize("shape", [(4, 2, 1), (8, 34, 68), (32, 128, 128)])
def test_byte_product_is_exact_modulo_2_to_the_16(shape):
    row_count, depth, column_count = shape
    generator = np.random.default_rng(0)
    left = generator.integers(128, size=(row_count, depth), dtype=np.uint8)
    right = generator.integers(-128, 128, size=(depth, column_count))
    packed = pack_matrix(right, torch.int8)
    output = np.empty((row_count, packed.shape[1]), np.int16)
    multiply_byte_rows(left.ravel(), depth, packed, output, np.empty(left.size, np.uint16))
    np.testing.assert_array_equal(output[:, :column_count], (left @ right).astype(np.int16))
