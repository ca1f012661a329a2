import pytest
import torch

from stagewise.config import OptimizerConfig, RunConfig
from stagewise.model.layout import create_layout
from stagewise.training.state import apply_gradient, create_initial_state


@pytest.mark.parametrize("beta1", [0.95, 0.999])
def test_first_step_of_adamw_moves_each_weight_by_the_learning_rate(beta1):
    optimizer = OptimizerConfig(name="adamw", beta1=beta1, warmup_steps=0, weight_decay=0)
    config = RunConfig(optimizer=optimizer)
    layout = create_layout(config.model, 1)
    state = create_initial_state(layout, config)
    update = apply_gradient(state, layout, config, torch.ones(layout.parameter_count), 0.5, 1)
    distance = (state.weights - update.state.weights).median().item()
    assert distance == pytest.approx(optimizer.learning_rate, rel=0.02)


@pytest.mark.parametrize("beta1", [0.0, 0.9999])
def test_change_of_beta1_keeps_the_step_size_of_a_constant_gradient(beta1):
    def create_config(beta1):
        keys = {"warmup_steps": 0, "weight_decay": 0, "final_learning_rate_fraction": 1}
        return RunConfig(optimizer=OptimizerConfig(name="adamw", beta1=beta1, **keys))

    layout = create_layout((config := create_config(0.95)).model, 1)
    state = create_initial_state(layout, config)
    for step_config in [config] * 10 + [create_config(beta1)]:
        previous, gradient = state, torch.ones(layout.parameter_count)
        state = apply_gradient(previous, layout, step_config, gradient, 0.5, 1).state
    distance = (previous.weights - state.weights).median().item()
    assert distance == pytest.approx(config.optimizer.learning_rate, rel=0.02)
