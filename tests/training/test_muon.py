import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.numerics import parallel
from stagewise.training import muon

LAYOUT = create_layout(ModelConfig(stage_count=1, layer_count=2, key_value_head_count=2), 0)


def compute_torch_direction(momentum):
    weights = torch.zeros_like(momentum)
    weights.grad = momentum.clone()
    torch.optim.Muon([weights], lr=1, momentum=0, adjust_lr_fn="match_rms_adamw").step()
    return -weights


@pytest.mark.parametrize("allows_bfloat16", [False, True])
@pytest.mark.parametrize("is_large", [False, True])
def test_matrices_match_torch_muon_and_others_are_unchanged(is_large, allows_bfloat16, monkeypatch):
    monkeypatch.setattr(muon, "_has_bfloat16", lambda device: True)
    if is_large:
        monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
        monkeypatch.setattr(parallel, "_task_thread_count", 3)
        monkeypatch.setattr(muon, "TILE_SIZE", 24)
        monkeypatch.setattr(muon, "MAX_BATCH_ELEMENTS", 50_000)
    momentum = 1e-4 * torch.randn(LAYOUT.parameter_count, generator=torch.manual_seed(0))
    direction = momentum.clone()
    muon.orthogonalize_matrices(LAYOUT, direction.numpy(), allows_bfloat16)
    for name, values in LAYOUT.split(momentum).items():
        actual = LAYOUT.split(direction)[name]
        if "layers" in name and values.ndim == 2:
            expected = compute_torch_direction(values)
            assert (actual - expected).norm() < 0.08 * expected.norm()
        else:
            assert torch.equal(actual, values)


def test_zero_momentum_has_a_zero_direction():
    values = torch.zeros(LAYOUT.parameter_count)
    muon.orthogonalize_matrices(LAYOUT, values.numpy(), allows_bfloat16=True)
    assert not values.any()
