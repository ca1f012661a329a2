"""The reference model and a chain of executors against `transformers`."""

import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.model.reference import compute_validation_loss

transformers = pytest.importorskip("transformers")


@pytest.mark.parametrize("key_value_head_count", [1, 2, 4])
def test_losses_and_gradients_match_transformers(key_value_head_count):
    model = ModelConfig(
        stage_count=3,
        layer_count=4,
        key_value_head_count=key_value_head_count,
        sequence_length=20,
        norm_epsilon=1e-3,
        rotary_base=500.0,
    )
    torch.manual_seed(0)
    llama = transformers.LlamaForCausalLM(
        transformers.LlamaConfig(
            vocab_size=model.vocabulary_size,
            hidden_size=model.hidden_size,
            intermediate_size=model.intermediate_size,
            num_hidden_layers=model.layer_count,
            num_attention_heads=model.head_count,
            num_key_value_heads=key_value_head_count,
            rms_norm_eps=model.norm_epsilon,
            rope_theta=model.rotary_base,
            initializer_range=0.1,
        )
    )
    samples = torch.randint(model.vocabulary_size, (3, 21))
    expected_loss = llama(samples, labels=samples).loss
    (expected_loss * len(samples)).backward()
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    weights = [layout.flatten(llama.state_dict()) for layout in layouts]
    validation_loss = compute_validation_loss(model, weights, samples.numpy())
    assert validation_loss == pytest.approx(expected_loss.item(), rel=1e-5)

    keys, hidden, gradients = [0, 1, 2], samples[:, :-1], None
    executors = [StageExecutor(layout) for layout in layouts]
    for executor, stage_weights in zip(executors, weights, strict=True):
        executor.load_weights(stage_weights)
        hidden = executor.run_forward(keys, hidden, samples[:, 1:])
    assert hidden.mean().item() == pytest.approx(expected_loss.item(), rel=5e-5)
    expected_gradients = {name: tensor.grad for name, tensor in llama.named_parameters()}
    for executor in reversed(executors):
        gradients = executor.run_backward(keys, gradients)
        expected = executor.layout.flatten(expected_gradients)
        assert (executor.compute_weight_gradient(keys) - expected).norm() < 1e-3 * expected.norm()
