"""Loss masks and document masks, against `transformers` on each document by itself."""

import pytest
import torch
import transformers

from stagewise.config import ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.export import export_model
from stagewise.model.labels import DOCUMENT_START_FLAG, UNCOUNTED_FLAG, compute_loss_divisor
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_validation_loss
from tests.model.stages import create_case

DOCUMENT_LENGTHS = [(141,), (3, 61, 2, 75), (130, 10, 1)]


@pytest.mark.parametrize("architecture", ["llama", "qwen2", "qwen3"])
def test_loss_and_gradient_are_means_over_the_counted_tokens(tmp_path, architecture):
    model = ModelConfig(
        architecture=architecture, stage_count=3, layer_count=3, sequence_length=140
    )
    layouts = [create_layout(model, index) for index in range(3)]
    weights = [create_case(layout).weights / 2 for layout in layouts]
    export_model(model, weights, tmp_path / "model")
    original = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "model").double()
    generator = torch.Generator().manual_seed(0)
    token_ids = torch.randint(256, (3, 141), generator=generator)
    is_uncounted = torch.rand(3, 141, generator=generator) < torch.tensor([[0.1], [0.5], [0.9]])
    samples, losses = token_ids | is_uncounted * UNCOUNTED_FLAG, []
    for row, lengths in enumerate(DOCUMENT_LENGTHS):
        for positions in torch.arange(141).split(lengths):
            samples[row, positions[0]] |= DOCUMENT_START_FLAG | UNCOUNTED_FLAG
            document = token_ids[row, positions]
            logits = original(document[None]).logits[0, :-1]
            token_losses = torch.nn.functional.cross_entropy(logits, document[1:], reduction="none")
            losses.append(token_losses[~is_uncounted[row, positions[1:]]])
    (expected_loss := torch.cat(losses).mean()).backward()
    loss = compute_validation_loss(model, weights, samples.numpy())
    assert loss == pytest.approx(expected_loss.item(), rel=1e-5)

    keys, hidden, gradients = [0, 1, 2], token_ids[:, :-1], None
    executors = [StageExecutor(layout) for layout in layouts]
    for executor, stage_weights in zip(executors, weights, strict=True):
        executor.load_weights(stage_weights)
        hidden = executor.run_forward(keys, hidden, samples[:, 1:])
    expected_gradients = {name: tensor.grad for name, tensor in original.named_parameters()}
    for executor in reversed(executors):
        gradients = executor.run_backward(keys, gradients)
        actual = executor.compute_weight_gradient(keys) / compute_loss_divisor(samples[:, 1:])
        expected = executor.layout.flatten(expected_gradients)
        assert (actual - expected).norm() < 1e-3 * expected.norm()
        for name, tensor in executor.layout.split(actual).items():
            assert tensor.dist(expected_gradients[name]) < 3e-3 * tensor.norm(), name
