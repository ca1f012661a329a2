"""The scan of an upload against a direct computation, for each partition into tasks."""

import functools

import numpy as np
import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.verification import checksum_gradients
from stagewise.verification.checksum_gradients import GradientSketcher, create_reader
from stagewise.verification.checksum_hand_offs import Probes

assert_close = functools.partial(np.testing.assert_allclose, rtol=1e-3, atol=1e-3)


def create_sketcher(layout, weights):
    probes = Probes(layout, weights, seed=0)
    block_count = checksum_gradients.create_grid(layout).block_count
    factors = np.linspace(-1, 1, block_count, dtype=np.float32)
    return GradientSketcher(layout, weights, probes, factors), probes, factors


@pytest.mark.parametrize("task_size", [3000, 40_000, 1 << 22])
@pytest.mark.parametrize(("hidden_size", "intermediate_size"), [(72, 50), (256, 176), (256, 129)])
def test_sketch_equals_the_direct_sums(hidden_size, intermediate_size, task_size, monkeypatch):
    monkeypatch.setattr(checksum_gradients, "create_grid", checksum_gradients.BlockGrid)
    monkeypatch.setattr(checksum_gradients, "TASK_SIZE", task_size)
    model = ModelConfig(hidden_size=hidden_size, intermediate_size=intermediate_size)
    layout, generator = create_layout(model, 1), torch.Generator().manual_seed(0)
    weights, gradient = torch.randn(2, layout.parameter_count, generator=generator)
    for tensor in layout.split(weights).values():
        if tensor.dim() == 1:
            tensor.fill_(1)
    sketcher, probes, factors = create_sketcher(layout, weights)
    sketch, grid, vectors = (
        sketcher.sketch_gradient(create_reader(gradient)),
        sketcher.grid,
        probes.vectors.numpy(),
    )
    blocks = grid.view_blocks(gradient)
    assert_close(sketch.block_energies, np.vecdot(blocks, blocks))
    noise = np.repeat(sketch.block_energies / grid.block_size, grid.block_size)
    for tensor, buckets in zip(grid.tensors.values(), sketch.buckets, strict=True):
        values, weight, variances = (
            flat[tensor.values].reshape(tensor.shape)
            for flat in (gradient.numpy(), weights.numpy(), noise)
        )
        terms = np.stack((weight * values, weight**2 * variances), axis=2)
        assert_close(sketch.line_sums[tensor.lines], np.concatenate((terms.sum(1), terms.sum(0))))
        weighted = blocks[tensor.blocks] * factors[tensor.blocks, None]
        assert_close(buckets, [weighted[i :: len(buckets)].sum(0) for i in range(len(buckets))])
        if tensor.is_transposed:
            values, variances = values.T, variances.T
        if len(values) > 1:
            assert_close(sketch.projection[tensor.features], values @ vectors)
            assert_close(sketch.feature_variances[tensor.features], (variances @ vectors**2).sum(1))


def test_gradient_of_another_size_is_refused():
    layout = create_layout(ModelConfig(), 1)
    sketcher, _, _ = create_sketcher(layout, torch.ones(layout.parameter_count))
    with pytest.raises(ValueError, match="the gradient has 64 values, expected"):
        sketcher.sketch_gradient(create_reader(torch.ones(64)))
