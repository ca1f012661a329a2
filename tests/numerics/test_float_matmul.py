"""The float32 product and its copies, on shapes that the executor's tests do not reach."""

import numpy as np
import pytest
import torch

from stagewise.numerics.float_matmul import copy_columns, multiply_into


@pytest.mark.parametrize("is_left_transposed", [False, True])
@pytest.mark.parametrize("is_right_transposed", [False, True])
@pytest.mark.parametrize("shape", [(1, 1, 1), (5, 17, 8), (13, 37, 47), (16, 32, 64)])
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
    np.testing.assert_allclose(padded[:row_count], 1 + left @ right, atol=1e-4)
    assert (padded[row_count:] == 1).all()


def test_product_rejects_mismatched_shapes():
    square = np.zeros((4, 4), np.float32)
    with pytest.raises(ValueError, match="shapes"):
        multiply_into(square, square, square[:3], False, False, False)


def test_bfloat16_rounding_matches_torch():
    codes = np.random.default_rng(0).integers(2**32, size=(100, 101), dtype=np.uint32)
    codes[0, :6] = [0x3F808000, 0x3F818000, 0x7F800000, 0x7F800001, 0x7F7FFFFF, 0xFFFFFFFF]
    values, rounded = codes.view(np.float32), np.empty(codes.shape, np.uint16)
    copy_columns(rounded, values, 0)
    actual = torch.from_numpy(rounded).view(torch.bfloat16)
    expected = torch.from_numpy(values).bfloat16()
    torch.testing.assert_close(actual, expected, rtol=0, atol=0, equal_nan=True)
