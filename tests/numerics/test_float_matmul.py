"""The float32 product and its copies, on shapes that the executor's tests do not reach."""

import numpy as np
import pytest

from stagewise.numerics.float_matmul import multiply_into


@pytest.mark.parametrize("is_left_transposed", [False, True])
@pytest.mark.parametrize("is_right_transposed", [False, True])
@pytest.mark.parametrize(
    "shape", [(1, 1, 1), (5, 17, 8), (13, 37, 47), (16, 32, 64), (101, 1030, 37)]
)
def test_product_writes_only_its_output(shape, is_left_transposed, is_right_transposed):
    row_count, depth, column_count = shape
    generator = np.random.default_rng(0)
    left = generator.standard_normal((row_count, depth), np.float32)
    right = generator.standard_normal((depth, column_count), np.float32)
    padded = np.ones((row_count + 16, column_count), np.float32)
    multiply_into(
        padded[:row_count],
        left.T.copy() if is_left_transposed else left,
        right.T.copy() if is_right_transposed else right,
        is_left_transposed,
        is_right_transposed,
        True,
    )
    np.testing.assert_allclose(
        padded[:row_count], 1 + left @ right, atol=1e-4 * max(1, depth / 256)
    )
    assert (padded[row_count:] == 1).all()


def test_product_rejects_mismatched_shapes():
    square = np.zeros((4, 4), np.float32)
    with pytest.raises(ValueError, match="shapes"):
        multiply_into(square, square, square[:3], False, False, False)
