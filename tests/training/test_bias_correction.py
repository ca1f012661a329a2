import pytest
import torch

from stagewise.config import OptimizerConfig, RunConfig
from stagewise.model.layout import create_layout
from stagewise.training.state import apply_gradient, create_initial_state


@pytest.mark.xfail(strict=True, reason="the bias correction also scales the newest gradient")
@pytest.mark.parametrize("beta1", [0.95, 0.999])
def test_first_step_of_adamw_moves_each_weight_by_the_learning_rate(beta1):
    optimizer = OptimizerConfig(name="adamw", beta1=beta1, warmup_steps=0, weight_decay=0)
    config = RunConfig(optimizer=optimizer)
    layout = create_layout(config.model, 1)
    state = create_initial_state(layout, config)
    update = apply_gradient(state, layout, config, torch.ones(layout.parameter_count), 0.5, 1)
    distance = (state.weights - update.state.weights).median().item()
    assert distance == pytest.approx(optimizer.learning_rate, rel=0.02)
