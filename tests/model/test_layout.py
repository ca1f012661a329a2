"""Stage layouts and initial weights."""

import subprocess
import sys

import pytest
import torch

from stagewise.config import ModelConfig, RunConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import count_stage_layers, create_layout
from stagewise.model.offloaded_sum import OffloadedSum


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
        ({"stage_layer_counts": (8, 8)}, 0, "one item for each"),
        ({"stage_count": 2, "stage_layer_counts": (8, 7)}, 0, "must have this sum"),
        ({"stage_count": 3, "stage_layer_counts": (8, 0, 8)}, 0, "Only the first and the last"),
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


LLAMA_3_FIELDS = {
    "layer_count": 32,
    "hidden_size": 4096,
    "intermediate_size": 14336,
    "head_count": 32,
    "key_value_head_count": 8,
    "vocabulary_size": 128256,
}


@pytest.mark.parametrize(
    ("stage_count", "expected"),
    [(1, [32]), (4, [7, 9, 9, 7]), (16, [0, 3, 3, 3, 3, *[2] * 10, 0]), (18, [0, *[2] * 16, 0])],
)
def test_balanced_layout_counts_the_embedding_and_the_head(stage_count, expected):
    model = ModelConfig(stage_count=stage_count, stage_layer_counts="balanced", **LLAMA_3_FIELDS)
    ranges = [create_layout(model, index).layer_indices for index in range(stage_count)]
    assert list(map(len, ranges)) == expected
    assert [index for indices in ranges for index in indices] == list(range(32))


@pytest.mark.parametrize(("preset", "expected_count"), [("tiny", 1), ("home", 2), ("7b", 2)])
def test_presets_have_equal_layer_counts(preset, expected_count):
    model = load_config(preset=preset).model
    assert count_stage_layers(model) == (expected_count,) * 16


def test_only_a_new_run_is_balanced_by_default():
    overrides = ["model.stage_count=4", "model.layer_count=4", "model.vocabulary_size=2000"]
    assert count_stage_layers(load_config(overrides=overrides).model) == (0, 2, 2, 0)
    assert count_stage_layers(load_config(overrides=overrides, base=RunConfig()).model) == (1,) * 4
    overrides.append("model.stage_layer_counts=[2, 1, 1, 0]")
    assert count_stage_layers(load_config(overrides=overrides).model) == (2, 1, 1, 0)


def test_offloaded_sum_keeps_only_the_nonzero_rows_of_the_embedding():
    layout = create_layout(ModelConfig(), 0)
    flat = create_initial_weights(layout, 0)
    embedding = flat[: layout.embedding_size].view(256, -1)
    embedding[3:] = 0
    embedding[7, 1], embedding[9, 2], embedding[11, 3] = -0.0, torch.nan, 1e-45
    offloaded = OffloadedSum(layout, flat)
    assert offloaded._rows.shape == (6, 64)
    assert offloaded.copy_to_device(flat.device).view(torch.int32).equal(flat.view(torch.int32))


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
