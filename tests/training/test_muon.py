import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.numerics import parallel
from stagewise.training import muon
from stagewise.training.products import cholesky, matmul
from stagewise.training.products.operands import Precision
from stagewise.training.reference_optimizer import _equalize_neurons, _orthogonalize_matrix

LAYOUT = create_layout(ModelConfig(stage_count=1, layer_count=2, key_value_head_count=2), 0)


def test_reference_keeps_the_singular_vectors_and_maps_the_values_near_one():
    random_matrix = torch.randn(300, 200, generator=torch.manual_seed(0))
    left, _, right = torch.linalg.svd(random_matrix, full_matrices=False)
    for largest in torch.linspace(0.1, 1, 50):
        values = torch.cat((torch.logspace(-2.26, -1, 199), largest[None]))
        result = left.T @ _orthogonalize_matrix(1e-4 * left * values @ right) @ right.T
        assert 0.715 < result.diag().min() < result.diag().max() < 1.32
        assert (result - result.diag().diag()).abs().max() < 1e-3


@pytest.mark.parametrize(("allows_integers", "tolerance"), [(False, 1e-4), (True, 0.005)])
@pytest.mark.parametrize("is_large", [False, True])
def test_matrices_match_the_reference_and_others_are_unchanged(
    is_large, allows_integers, tolerance, monkeypatch
):
    if is_large:
        monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
        monkeypatch.setattr(parallel, "_task_thread_count", 3)
        monkeypatch.setattr(matmul, "TASK_SIZE", 32)
        monkeypatch.setattr(cholesky, "MAX_ELIMINATION_SIZE", 16)
    momentum = 1e-4 * torch.randn(LAYOUT.parameter_count, generator=torch.manual_seed(0))
    direction = momentum.clone()
    muon.orthogonalize_matrices(LAYOUT, direction.numpy(), allows_integers)
    for name, values in LAYOUT.split(momentum).items():
        actual = LAYOUT.split(direction)[name]
        if "layers" in name and values.ndim == 2:
            expected = 0.2 * max(values.shape) ** 0.5 * _orthogonalize_matrix(values)
            expected = _equalize_neurons(expected) * (
                0.4 if "o_proj" in name or "down" in name else 1
            )
            assert (actual - expected).norm() < tolerance * expected.norm()
        else:
            assert torch.equal(actual, values)


@pytest.mark.parametrize("name", ["up_proj", "down_proj"])
def test_neurons_get_equal_updates_unless_they_have_no_gradient(name):
    momentum = torch.randn(LAYOUT.parameter_count, generator=torch.manual_seed(0))
    matrix = LAYOUT.split(momentum)[f"model.layers.0.mlp.{name}.weight"]
    neurons = matrix.T if name == "down_proj" else matrix
    neurons[0] = 0
    neurons[1:20] *= 10
    muon.orthogonalize_matrices(LAYOUT, momentum.numpy(), allows_integers=True)
    first_norm, *norms = neurons.norm(dim=1).tolist()
    assert first_norm == 0 and 0.95 * max(norms) < min(norms)


def test_rounding_errors_do_not_inflate_low_rank_sign_matrices():
    """In bfloat16, some of these results have singular values above 100."""
    signs = torch.randn(3000, 16, 18, generator=torch.manual_seed(0)).sign()
    batch = signs[:, :, :2] * torch.rand(3000, 1, 2) @ signs[:, :2, 2:]
    muon._orthogonalize_batch(batch.numpy(), Precision.INT8)
    assert torch.linalg.svdvals(batch).max() < 1.33 * muon.DIRECTION_RMS * 16**0.5


@pytest.mark.parametrize("noise", [0.003, 0.3, 30])
def test_int8_errors_are_below_half_of_those_of_the_update_log(noise):
    size, generator = muon.MIN_INT8_SIZE, torch.manual_seed(0)
    left, right = torch.randn(2, size, 8, generator=generator) ** 3 / 10
    matrix = left @ right.T + noise * torch.randn(size, size, generator=generator)
    expected = matrix.clone()
    muon._orthogonalize_batch(expected[None].numpy(), Precision.INT16)
    muon._orthogonalize_batch(matrix[None].numpy(), Precision.INT8)
    assert (matrix - expected).std() < 0.055 * muon.DIRECTION_RMS


@pytest.mark.parametrize("magnitude", [0, 1e-42, 1e-22, 1e-15])
def test_vanishing_momentum_has_a_vanishing_direction(magnitude):
    values = torch.full((LAYOUT.parameter_count,), float(magnitude))
    muon.orthogonalize_matrices(LAYOUT, values.numpy(), allows_integers=True)
    assert values.abs().max() <= 1e10 * magnitude


def test_untested_gpu_of_a_verifier_is_not_used(monkeypatch):
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    expected = torch.randn(LAYOUT.parameter_count, generator=torch.manual_seed(0))
    actual = expected.clone()
    muon.orthogonalize_matrices(LAYOUT, expected.numpy(), allows_integers=False)
    monkeypatch.setattr(torch.cuda, "is_available", lambda: True)
    monkeypatch.setattr(torch.Tensor, "cuda", torch.Tensor.neg)
    muon.orthogonalize_matrices(LAYOUT, actual.numpy(), allows_integers=False)
    assert torch.equal(actual, expected)
