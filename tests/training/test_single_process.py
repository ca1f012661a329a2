import numpy as np
import pytest
import torch

from stagewise.config import (
    CompressionConfig,
    ModelConfig,
    OptimizerConfig,
    RunConfig,
    TrainingConfig,
)
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_token_losses
from stagewise.training import single_process
from stagewise.training.state import apply_gradient, create_initial_state


@pytest.mark.parametrize("max_gradient_norm", [0.1, 100.0])
@pytest.mark.parametrize("name", ["adamw", "muon"])
@pytest.mark.parametrize("depth", [1, 3])
def test_staged_optimizer_matches_one_process(depth, name, max_gradient_norm, monkeypatch):
    monkeypatch.setattr(single_process, "ACCUMULATION_TOKENS", 30)
    config = RunConfig(
        model=ModelConfig(stage_count=2, layer_count=2, hidden_size=16, sequence_length=8),
        training=TrainingConfig(max_steps_in_flight=depth, overlap_ramp_steps=4),
        optimizer=OptimizerConfig(
            name=name,
            learning_rate=3e-3,
            warmup_steps=2,
            decay_steps=6,
            weight_decay=0.5,
            max_gradient_norm=max_gradient_norm,
        ),
        compression=CompressionConfig(weight_gradient="float32", weights="float32"),
    )
    batches = np.random.default_rng(0).integers(20, size=(8, 5, 9))
    staleness_by_step = [min(step // 2, depth - 1) for step in range(len(batches))]
    expected_weights, expected_losses = single_process.train_single_process(
        config, batches, staleness_by_step
    )

    layouts = [create_layout(config.model, index) for index in range(2)]
    states = [create_initial_state(layout, config) for layout in layouts]
    history = []
    for batch, staleness, expected_loss in zip(
        batches, staleness_by_step, expected_losses, strict=True
    ):
        history.insert(0, states)
        weights = [state.replica.clone().requires_grad_() for state in history[staleness]]
        loss = compute_token_losses(config.model, weights, torch.tensor(batch)).mean()
        assert loss.item() == pytest.approx(expected_loss, rel=1e-5)
        gradients = torch.autograd.grad(loss, weights)
        norm = float(torch.cat(gradients).norm())
        states = [
            apply_gradient(state, layout, config, gradient, norm).state
            for state, layout, gradient in zip(states, layouts, gradients, strict=True)
        ]
    for state, expected in zip(states, expected_weights, strict=True):
        torch.testing.assert_close(state.weights, expected, atol=1e-5, rtol=1e-5)
    assert expected_losses[-1] < expected_losses[0]
