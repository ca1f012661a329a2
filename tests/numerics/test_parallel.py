"""Kernels on several threads."""

import torch

from stagewise.codecs.gradient import GradientCodec
from stagewise.config import ModelConfig, OptimizerConfig, RunConfig
from stagewise.model.layout import create_layout
from stagewise.numerics import parallel
from stagewise.training.state import apply_gradient, create_initial_state


def test_task_threads_give_the_results_of_one_thread(monkeypatch):
    model = ModelConfig(hidden_size=256, intermediate_size=1024)
    config = RunConfig(model=model, optimizer=OptimizerConfig(name="adamw"))
    layout = create_layout(config.model, 1)
    state, codec = create_initial_state(layout, config), GradientCodec(layout, "int2")
    payload = codec.encode(state.weights, seed=0)
    gradient = codec.decode(payload, seed=0)
    log = apply_gradient(state, layout, config, gradient.clone(), 1.0, 3).log

    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(parallel, "_task_thread_count", 3)
    assert bytes(apply_gradient(state, layout, config, gradient.clone(), 1.0, 3).log) == bytes(log)
    assert torch.equal(codec.decode(payload, seed=0), gradient)
    assert codec.encode(state.weights, seed=0) == payload
