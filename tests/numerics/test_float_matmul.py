import numpy as np
import pytest

from stagewise.numerics.float_matmul import (
    PANEL_WIDTH,
    allocate_padded,
    copy_columns,
    multiply_panel,
)


@pytest.mark.parametrize("is_left_transposed", [False, True])
@pytest.mark.parametrize(
    "shape", [(1, 1, 1), (5, 17, 8), (13, 37, 47), (16, 32, 64), (101, 1030, 37)]
)
def test_product_writes_only_its_output(shape, is_left_transposed):
    row_count, depth, column_count = shape
    generator = np.random.default_rng(0)
    left = generator.standard_normal((row_count, depth), np.float32)
    right = generator.standard_normal((depth, column_count), np.float32)
    padded = np.ones((row_count + 16, column_count), np.float32)
    factors, panel = (
        left.T.copy().T if is_left_transposed else left,
        allocate_padded(depth, PANEL_WIDTH),
    )
    for column in range(0, column_count, PANEL_WIDTH):
        copy_columns(panel, right, column)
        multiply_panel(padded[:row_count], factors, panel, column, 0, 0, depth, True)
    np.testing.assert_allclose(
        padded[:row_count], 1 + left @ right, atol=1e-4 * max(1, depth / 256)
    )
    assert (padded[row_count:] == 1).all()
