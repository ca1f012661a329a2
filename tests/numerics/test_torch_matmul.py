"""Kernel selection does not change the product."""

import pytest
import torch

from stagewise.numerics.torch_matmul import multiply_matrices


@pytest.mark.parametrize("size", [8, 160])
def test_product_is_correct_for_every_memory_layout(size):
    storage = torch.randn(2 * size, size, generator=torch.Generator().manual_seed(0))
    operands = [storage[size:], storage[:size].t(), storage[::2]]
    for left in operands:
        for right in operands:
            expected = (left.double() @ right.double()).float()
            torch.testing.assert_close(multiply_matrices(left, right), expected, atol=2e-4, rtol=0)
