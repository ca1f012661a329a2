import pytest
import torch

from stagewise.config import ModelConfig, OptimizerConfig, RunConfig
from stagewise.model.layout import create_layout
from stagewise.training import reference_optimizer
from stagewise.training.reference_optimizer import run_reference_step

LAYOUT = create_layout(ModelConfig(stage_count=1, layer_count=1), 0)


def run_newton_schulz(matrix):
    matrix = matrix / matrix.norm()
    for _ in range(5):
        gram = matrix.T @ matrix
        matrix = 3.4445 * matrix + matrix @ (-4.775 * gram + 2.0315 * gram @ gram)
    return matrix


@pytest.mark.parametrize(
    ("name", "gradient_fraction", "torch_type", "options", "tolerance"),
    [
        ("adamw", 0, torch.optim.AdamW, {"betas": (0.8, 0.95)}, 1e-5),
        # PyTorch's Muon has Nesterov momentum, and iterates in bfloat16.
        ("muon", 0.1, torch.optim.Muon, {"momentum": 0.9, "adjust_lr_fn": "match_rms_adamw"}, 0.02),
    ],
)
def test_reference_matches_torch(
    name, gradient_fraction, torch_type, options, tolerance, monkeypatch
):
    # test_muon.py compares the polynomials, which differ from PyTorch's, with an SVD.
    monkeypatch.setattr(reference_optimizer, "_orthogonalize_matrix", run_newton_schulz)
    monkeypatch.setattr(reference_optimizer, "_equalize_neurons", torch.clone)
    optimizer = OptimizerConfig(
        name=name,
        learning_rate=0.1,
        warmup_steps=0,
        final_learning_rate_fraction=1,
        gradient_fraction=gradient_fraction,
        muon_momentum=0.9,
        beta1=0.8,
    )
    initial, *gradients = torch.randn(6, LAYOUT.parameter_count, generator=torch.manual_seed(0))
    tensors = (initial.clone(), torch.zeros_like(initial), torch.zeros_like(initial))

    def get_matrix(flat):
        return LAYOUT.split(flat)["model.layers.0.mlp.up_proj.weight"]

    expected = get_matrix(initial).clone()
    torch_optimizer = torch_type([expected], lr=0.1, weight_decay=optimizer.weight_decay, **options)
    for step, gradient in enumerate(gradients):
        run_reference_step(LAYOUT, RunConfig(optimizer=optimizer), step, gradient, tensors)
        expected.grad = get_matrix(gradient)
        torch_optimizer.step()
    error = (get_matrix(tensors[0]) - expected).norm()
    assert error < tolerance * (get_matrix(initial) - expected).norm()
