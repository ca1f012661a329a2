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


@pytest.mark.parametrize("row_count", [1, 3, 8, 64])
def test_large_term_does_not_absorb_those_of_a_whole_vocabulary(row_count):
    left = torch.full((row_count, 32768), 1e-8)
    left[:, 0] = 1
    product = multiply_matrices(left, torch.ones(32768, 16))
    torch.testing.assert_close(product, torch.full_like(product, 1 + 32767e-8), atol=2e-5, rtol=0)
