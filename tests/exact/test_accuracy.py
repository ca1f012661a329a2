"""The definition against float64, and the bounds on which fused kernels rely."""

import numpy as np
import pytest
import torch
from torch.nn import functional

from stagewise.exact import primitives
from stagewise.exact.primitives import SEGMENT_SIZE, quantize_rows
from tests.exact.comparison import REFERENCE


def draw_values(*shape):
    return torch.randn(shape, generator=torch.Generator().manual_seed(0))


def compute_cross_entropy(logits, labels, chunk_size):
    starts, statistics = range(0, logits.shape[1], chunk_size), None
    chunks = [(logits[:, start : start + chunk_size], labels, start) for start in starts]
    for chunk in chunks:
        statistics = REFERENCE.accumulate_softmax(*chunk, statistics)
    gradients = [REFERENCE.compute_logit_gradient(*chunk, statistics, 1.0) for chunk in chunks]
    return REFERENCE.compute_losses(statistics), torch.cat(gradients, 1)


@pytest.mark.parametrize(
    ("function", "expected_function", "values"),
    [
        (primitives.compute_exp2, torch.exp2, torch.linspace(-60, 0, 100_001)),
        (primitives.compute_reciprocal, torch.reciprocal, torch.logspace(0, 60, 100_001, 2)),
        (primitives.compute_rsqrt, torch.rsqrt, torch.logspace(-60, 96, 100_001, 2)),
        (primitives.compute_log, torch.log, torch.logspace(0, 20, 100_001, 2)),
    ],
)
def test_elementary_functions_are_accurate(function, expected_function, values):
    np.testing.assert_allclose(function(values), expected_function(values.double()), 4e-7)


@pytest.mark.parametrize("shape", [(1100, 1100), (1100, 1), (1100, 9)])
@pytest.mark.parametrize("magnitude", [1.0, 1.40625, 1.4062805, 1.4219, 1.984374, 1.984375])
def test_largest_sum_of_a_segment_fits_int32_and_levels_fit_two_limbs(shape, magnitude):
    matrix = REFERENCE.prepare_matrix(torch.full(shape, magnitude))
    inputs = quantize_rows(torch.full((1, shape[1]), magnitude))
    gradient = quantize_rows(torch.full((1, shape[0]), magnitude), matrix.gradient_energy_bits)
    for left, right in ((inputs.levels, matrix.levels), (gradient.levels, matrix.levels.T)):
        assert max(left.max(), right.max()) <= 127 * 256
        assert 2**27 < (left.long() * right.long())[0, :SEGMENT_SIZE].sum() < 2**31


def test_products_of_a_wide_matrix_are_more_accurate_than_bfloat16():
    weights, gradient = draw_values(2, 22016, 512)
    weights[:, ::100] *= 10
    matrix, inputs, gradient = REFERENCE.prepare_matrix(weights), gradient[:8], gradient.T[:8]
    for actual, left, right in (
        (REFERENCE.run_linear_forward(inputs, matrix), inputs, weights.T),
        (REFERENCE.run_linear_backward(gradient, matrix), gradient, weights),
    ):
        expected = left.double() @ right.double()
        rounded = (left.bfloat16().float() @ right.bfloat16().float()).bfloat16()
        assert (actual - expected).norm() < (rounded - expected).norm()


def test_swiglu_is_accurate_over_the_range_of_exp():
    gate = torch.cat((torch.linspace(-200, 200, 4001), torch.tensor([torch.nan, torch.inf])))
    actual = REFERENCE.run_swiglu_forward(torch.cat((gate, torch.ones_like(gate)))[None])
    np.testing.assert_allclose(actual[0], functional.silu(gate.double()), 3e-6, 1e-16)


@pytest.mark.parametrize("chunk_size", [1, 8, 21])
def test_cross_entropy_handles_large_logits(chunk_size):
    logits = 1000 * draw_values(6, 21) - 5000
    labels = torch.tensor([0, 3, 7, 16, 20, logits[5].argmax()])
    expected = functional.cross_entropy(logits, labels, reduction="none")
    np.testing.assert_allclose(compute_cross_entropy(logits, labels, chunk_size)[0], expected, 1e-6)


def test_gradient_of_a_memorized_token_keeps_its_relative_accuracy():
    logits, labels = draw_values(4, 256), torch.arange(4)
    logits.diagonal().add_(22)
    expected_logits = logits.double().requires_grad_()
    expected_losses = functional.cross_entropy(expected_logits, labels, reduction="none")
    expected_losses.sum().backward()
    losses, gradient = compute_cross_entropy(logits, labels, 100)
    np.testing.assert_allclose(losses, expected_losses.detach(), atol=1e-7)
    np.testing.assert_allclose(gradient, expected_logits.grad, 1e-5)


def test_logit_gradient_of_a_large_vocabulary_sums_to_zero():
    # Each of the small probabilities is below the rounding error of a large one.
    logits = torch.full((1, 50_001), -17.0)
    logits[:, :16] = 0.0
    _, gradient = compute_cross_entropy(logits, torch.tensor([100]), 4096)
    assert abs(gradient.double().sum()) < 2e-5
