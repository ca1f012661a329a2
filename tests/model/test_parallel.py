"""NumPy products on several threads."""

import numpy as np
import pytest
import torch

from stagewise.codecs.gradient import GradientCodec
from stagewise.config import ModelConfig, RunConfig
from stagewise.model import parallel
from stagewise.model.layout import create_layout
from stagewise.model.matmul import multiply_matrices
from stagewise.training.state import apply_gradient, create_initial_state


@pytest.mark.parametrize("row_count", [1, 100])
def test_products_do_not_depend_on_the_thread_count(monkeypatch, row_count):
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(torch, "get_num_threads", lambda: 3)
    left, right = np.random.default_rng(0).standard_normal((2, row_count, 7))
    assert np.allclose(parallel.compute_row_products(left, right), (left * right).sum(1))
    assert np.allclose(parallel.compute_column_products(left, right), (left * right).sum(0))


def test_task_threads_give_the_results_of_one_thread(monkeypatch):
    config = RunConfig(model=ModelConfig(hidden_size=256, intermediate_size=1024))
    layout = create_layout(config.model, 1)
    state, codec = create_initial_state(layout, config), GradientCodec(layout, "int2")
    payload = codec.encode(state.weights, seed=0)
    left, right = torch.randn(2, 50, 50, generator=torch.Generator().manual_seed(0))
    gradient = codec.decode(payload, seed=0)
    log = apply_gradient(state, layout, config, gradient, 1.0, 3).log

    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(parallel, "_task_thread_count", 3)
    assert bytes(apply_gradient(state, layout, config, gradient, 1.0, 3).log) == bytes(log)
    assert (codec.decode(payload, seed=0) - gradient).norm() < 0.01 * gradient.norm()
    for matrix in (right, right.t()):
        assert torch.allclose(multiply_matrices(left, matrix), left @ matrix, atol=1e-4)
