"""The CPU kernels on values and shapes that the executor's tests do not reach."""

import numpy as np
import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.cpu_operations import CpuOperations
from stagewise.model.cpu_rows import compute_cross_entropy, run_swiglu
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.model.operations import BlockSelection, TorchOperations


def test_swiglu_is_accurate_over_the_range_of_exp():
    gate = torch.cat((torch.linspace(-200, 200, 4001), torch.tensor([torch.nan, torch.inf])))
    actual = np.empty((1, len(gate)), np.float32)
    run_swiglu(actual, torch.cat((gate, torch.ones_like(gate)))[None].numpy(), None)
    np.testing.assert_allclose(actual[0], torch.nn.functional.silu(gate.double()), 1e-6, 1e-30)


def test_cross_entropy_handles_large_logits_and_rejects_unknown_labels():
    logits = 1000 * torch.randn(6, 21, generator=torch.Generator().manual_seed(0)) - 5000
    labels = torch.tensor([0, 3, 7, 16, 20, logits[5].argmax()])
    expected = torch.nn.functional.cross_entropy(logits, labels, reduction="none")
    actual = compute_cross_entropy(logits.numpy(), labels.numpy(), 1.0)
    np.testing.assert_allclose(actual, expected, 1e-6)
    for label in (-1, 21):
        with pytest.raises(ValueError, match="labels"):
            compute_cross_entropy(logits.numpy(), np.full(6, label), 1.0)


def test_loss_and_gradient_of_a_memorized_token_keep_their_relative_accuracy():
    layout = create_layout(ModelConfig(sequence_length=1), 15)
    logits, labels = (
        torch.randn(4, 256, generator=torch.Generator().manual_seed(0)),
        torch.arange(4),
    )
    logits.diagonal().add_(22)
    exact_logits = logits.double().requires_grad_()
    exact_losses = torch.nn.functional.cross_entropy(exact_logits, labels, reduction="none")
    exact_losses.sum().backward()
    for operations in (CpuOperations(layout), TorchOperations(layout, torch.device("cpu"))):
        arguments = map(operations.import_tensor, (logits.clone(), labels))
        losses, gradient = operations.compute_losses(*arguments)
        np.testing.assert_allclose(losses.reshape(-1), exact_losses.detach(), 1e-5)
        np.testing.assert_allclose(gradient, exact_logits.grad, 1e-5)


def test_logit_gradient_of_a_large_vocabulary_sums_to_zero():
    layout = create_layout(ModelConfig(sequence_length=1), 15)
    # Each of the small probabilities is below the rounding error of a large one.
    logits = torch.full((1, 50_001), -17.0)
    logits[:, :16] = 0.0
    for operations in (CpuOperations(layout), TorchOperations(layout, torch.device("cpu"))):
        arguments = map(operations.import_tensor, (logits.clone(), torch.tensor([100])))
        _, gradient = operations.compute_losses(*arguments)
        assert abs(operations.export_tensor(gradient).double().sum()) < 1e-5


@pytest.mark.parametrize("uses_torch", [False, True])
@pytest.mark.parametrize("block_size", [24, 72, 128])
def test_selected_blocks_equal_those_of_the_whole_gradient(block_size, uses_torch, monkeypatch):
    monkeypatch.setattr("stagewise.model.operations.BAND_ROWS_PER_BLOCK_VALUE", 1)
    model = ModelConfig(stage_count=1, layer_count=2, hidden_size=block_size, intermediate_size=203)
    layout, tokens = create_layout(model, 0), torch.arange(128).view(2, 64)
    executor = StageExecutor(layout, "cpu", uses_torch)
    executor.load_weights(create_initial_weights(layout, 0))
    executor.run_forward([0, 1], tokens, tokens.flip(0))
    executor.run_backward([0, 1], None)
    starts = np.arange(0, layout.parameter_count, 7 * block_size)
    with executor.select_blocks(BlockSelection(starts, block_size)):
        actual = executor.compute_weight_gradient([0, 1]).view(-1, block_size)
    expected = executor.compute_weight_gradient([0, 1]).view(-1, block_size)
    torch.testing.assert_close(actual, expected[::7], rtol=1e-5, atol=1e-7)
