"""Stage layouts and initial weights."""

import subprocess
import sys

import pytest
import torch

from stagewise.config import ModelConfig
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout


def create_named_weights(model, seed):
    layouts = [create_layout(model, index) for index in range(model.stage_count)]
    return {
        name: tensor
        for layout in layouts
        for name, tensor in layout.split(create_initial_weights(layout, seed)).items()
    }


@pytest.mark.parametrize("stage_count", [1, 2, 3, 16])
def test_layers_are_partitioned_evenly_and_in_order(stage_count):
    for layer_count in range(stage_count, 3 * stage_count):
        model = ModelConfig(stage_count=stage_count, layer_count=layer_count)
        ranges = [create_layout(model, index).layer_indices for index in range(stage_count)]
        assert [index for indices in ranges for index in indices] == list(range(layer_count))
        assert 1 <= len(ranges[-1]) == min(map(len, ranges)) >= max(map(len, ranges)) - 1


@pytest.mark.parametrize(
    ("fields", "stage_index", "message"),
    [
        ({"layer_count": 15}, 0, "layer_count"),
        ({"head_count": 5}, 0, "hidden_size"),
        ({"head_count": 64}, 0, "even multiple"),
        ({"key_value_head_count": 3}, 0, "key_value_head_count"),
        ({"sequence_length": 65537}, 0, r"sequence_length \(65537\) must be at most 65536"),
        ({"intermediate_size": 32769}, 0, "intermediate_size"),
        ({}, 16, "stage_index"),
        ({}, -1, "stage_index"),
    ],
)
def test_inconsistent_sizes_are_rejected(fields, stage_index, message):
    with pytest.raises(ValueError, match=message):
        create_layout(ModelConfig(**fields), stage_index)


def test_split_returns_views_and_flatten_inverts_it():
    layout = create_layout(ModelConfig(stage_count=1, layer_count=2, key_value_head_count=1), 0)
    flat = torch.arange(layout.parameter_count + 3.0)[3:]
    tensors = layout.split(flat)
    assert torch.equal(layout.flatten(tensors), flat)
    views = {weight.parameters[0].name: view for weight, view in layout.split_weights(flat)}
    fused = views["model.layers.1.self_attn.q_proj.weight"]
    parts = [tensors[f"model.layers.1.self_attn.{name}_proj.weight"] for name in "qkv"]
    assert torch.equal(fused, torch.cat(parts))
    assert fused.data_ptr() == parts[0].data_ptr()
    with pytest.raises(ValueError, match=r"lm_head\.weight has shape"):
        layout.flatten(tensors | {"lm_head.weight": tensors["lm_head.weight"].T})


def test_initial_weights_depend_on_the_seed_but_not_on_stage_count():
    whole = create_named_weights(ModelConfig(stage_count=1, layer_count=4), 1)
    staged = create_named_weights(ModelConfig(stage_count=3, layer_count=4), 1)
    reseeded = create_named_weights(ModelConfig(stage_count=3, layer_count=4), 2)
    assert list(whole) == list(staged)
    for name, tensor in whole.items():
        assert torch.equal(tensor, staged[name])
        assert tensor.ndim == 1 or not torch.equal(tensor, reseeded[name])


def test_layout_does_not_import_torch():
    script = "import sys, stagewise.model.layout; sys.exit('torch' in sys.modules)"
    subprocess.run([sys.executable, "-c", script], check=True)
