"""Import and export, with `transformers` as the reference."""

import json
import shutil
import subprocess
import sys
from unittest import mock

import msgspec
import pytest
import safetensors.torch
import torch
import transformers

from stagewise.config import ModelConfig
from stagewise.deployment.configuration.run_file import load_config
from stagewise.files import replace_file
from stagewise.model.errors import CheckpointError
from stagewise.model.export import export_model, read_inherited_config
from stagewise.model.huggingface import SUPPORTED_VALUES, load_checkpoint_weights, read_model_config
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.model.metadata import read_checkpoint_metadata, write_checkpoint_metadata
from stagewise.model.parity import check_parity
from stagewise.model.reference import compute_token_losses
from stagewise.model.repository import find_model_file

SAMPLES = torch.randint(50, (2, 17), generator=torch.Generator().manual_seed(0))
# Of the 4 frequencies, one is unscaled, one is interpolated and two are scaled.
LLAMA_3_SCALING = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 64,
}
YARN_SCALING = {"type": "yarn", "factor": 2.0, "original_max_position_embeddings": 64}


def save_checkpoint(directory, model_type="llama", max_shard_size="1GB", **settings):
    """Has grouped-query attention, and a layer count that the 3 stages do not divide."""
    config = transformers.AutoConfig.for_model(
        model_type,
        vocab_size=50,
        hidden_size=32,
        intermediate_size=48,
        num_hidden_layers=4,
        num_attention_heads=4,
        num_key_value_heads=2,
        rms_norm_eps=1e-3,
        rope_theta=500.0,
        max_position_embeddings=128,
        **settings,
    )
    torch.manual_seed(0)
    original = transformers.AutoModelForCausalLM.from_config(config).requires_grad_(False).eval()
    for parameter in original.parameters():
        parameter.add_(0.2 * torch.randn_like(parameter))
    original.save_pretrained(directory, max_shard_size=max_shard_size)
    return original


def import_checkpoint(directory, **changes):
    fields = {"stage_count": 3, "sequence_length": 16, **read_model_config(str(directory))}
    model = ModelConfig(checkpoint=str(directory), **fields | changes)
    return model, [load_checkpoint_weights(create_layout(model, index)) for index in range(3)]


def update_config(directory, changes, removed_keys=()):
    path = directory / "config.json"
    settings = json.loads(path.read_text()) | changes
    path.write_text(json.dumps({key: settings[key] for key in settings.keys() - removed_keys}))


@pytest.fixture(scope="module")
def saved_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("checkpoint")
    save_checkpoint(directory)
    return directory


@pytest.fixture
def checkpoint(tmp_path, saved_directory):
    return shutil.copytree(saved_directory, tmp_path / "checkpoint")


@pytest.mark.parametrize(
    "settings",
    [
        {"tie_word_embeddings": False},
        {"tie_word_embeddings": True},
        {"tie_word_embeddings": True, "max_shard_size": "20KB"},
        {"model_type": "mistral", "sliding_window": 16},
        {"rope_scaling": LLAMA_3_SCALING},
        {"head_dim": 12},
        {"model_type": "qwen2", "tie_word_embeddings": True},
        {"model_type": "qwen2", "rope_scaling": YARN_SCALING},
        {
            "model_type": "qwen2",
            "use_sliding_window": True,
            "sliding_window": 16,
            "max_window_layers": 2,
        },
        {"model_type": "qwen3", "head_dim": 8},
        {"model_type": "qwen3", "rope_scaling": YARN_SCALING},
        {"rope_scaling": YARN_SCALING | {"attention_factor": 1.5, "beta_fast": 4, "beta_slow": 2}},
    ],
    ids=str,
)
def test_import_and_export_match_transformers(tmp_path, settings):
    original = save_checkpoint(tmp_path / "original", **settings)
    logits = original(SAMPLES[:, :-1]).logits
    model, weights = import_checkpoint(tmp_path / "original")
    expected_losses = torch.nn.functional.cross_entropy(logits.mT, SAMPLES[:, 1:], reduction="none")
    torch.testing.assert_close(compute_token_losses(model, weights, SAMPLES), expected_losses)
    export_model(model, weights, tmp_path / "export", config_overrides=read_inherited_config(model))
    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "export")
    torch.testing.assert_close(exported(SAMPLES[:, :-1]).logits, logits)
    assert exported.config.max_position_embeddings == 128
    long_inputs = SAMPLES.repeat(1, 3)  # Longer than the sliding window.
    torch.testing.assert_close(exported(long_inputs).logits, original(long_inputs).logits)
    check_parity(model)


@pytest.mark.parametrize(
    ("changes", "removed_keys"),
    [
        ({"rope_parameters": LLAMA_3_SCALING, "original_max_position_embeddings": 16}, []),
        ({"rope_scaling": LLAMA_3_SCALING, "rope_theta": 100}, ["rope_parameters"]),
        ({"model_type": "mistral"}, ["max_position_embeddings"]),
        ({}, ["bos_token_id", "eos_token_id", "rms_norm_eps", "rope_parameters"]),
    ],
    ids=str,
)
def test_effective_settings_are_imported_and_exported(tmp_path, checkpoint, changes, removed_keys):
    update_config(checkpoint, changes, removed_keys)
    original = transformers.AutoModelForCausalLM.from_pretrained(checkpoint)
    model, weights = import_checkpoint(checkpoint)
    expected_loss = original(SAMPLES, labels=SAMPLES).loss
    torch.testing.assert_close(compute_token_losses(model, weights, SAMPLES).mean(), expected_loss)
    export_model(model, weights, tmp_path / "export", config_overrides=read_inherited_config(model))
    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "export")
    assert type(exported) is type(original)
    for key in ("bos_token_id", "eos_token_id", "max_position_embeddings", "rope_parameters"):
        assert getattr(exported.config, key) == getattr(original.config, key)


def test_llama_whose_heads_do_not_divide_the_hidden_size_is_exported(tmp_path):
    shape = {"hidden_size": 64, "head_count": 3, "head_size": 16, "stage_count": 1}
    model = ModelConfig(**shape, layer_count=1, sequence_length=SAMPLES.shape[1] - 1)
    weights = [create_initial_weights(create_layout(model, 0), 0)]
    export_model(model, weights, tmp_path / "export")
    exported = transformers.AutoModelForCausalLM.from_pretrained(tmp_path / "export")
    expected = compute_token_losses(model, weights, SAMPLES).mean()
    torch.testing.assert_close(exported(SAMPLES, labels=SAMPLES).loss, expected)
    assert read_model_config(str(tmp_path / "export"))["architecture"] == "llama"


def test_default_sliding_window_of_mistral_limits_the_sequence_length(checkpoint):
    update_config(checkpoint, {"model_type": "mistral"})
    with pytest.raises(CheckpointError, match="sliding_window = 4096"):
        import_checkpoint(checkpoint, sequence_length=4097)


def test_unlisted_key_that_changes_the_losses_is_refused(checkpoint, monkeypatch):
    monkeypatch.delitem(SUPPORTED_VALUES, "is_causal")
    update_config(checkpoint, {"is_causal": False})
    with pytest.raises(CheckpointError, match=r"token losses differ.*is_causal"):
        load_config(overrides=[f"model.checkpoint={checkpoint}", "model.stage_count=3"])


def test_config_may_have_a_byte_order_mark(checkpoint):
    expected = read_model_config(str(checkpoint))
    path = checkpoint / "config.json"
    path.write_text(path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert read_model_config(str(checkpoint)) == expected


def test_export_keeps_a_head_that_diverged_from_its_tied_embedding(tmp_path):
    save_checkpoint(tmp_path / "original", tie_word_embeddings=True)
    model, weights = import_checkpoint(tmp_path / "original")
    weights[-1] += 1
    export_model(model, weights, tmp_path / "export")
    assert all(map(torch.equal, import_checkpoint(tmp_path / "export")[1], weights))


def test_tied_matrix_may_be_stored_as_the_head(tmp_path):
    """`safetensors.torch.save_model` keeps the first name in alphabetical order."""
    original = save_checkpoint(tmp_path, tie_word_embeddings=True)
    expected_weights = import_checkpoint(tmp_path)[1]
    safetensors.torch.save_model(original, tmp_path / "model.safetensors")
    assert "model.embed_tokens.weight" not in safetensors.torch.load_file(
        tmp_path / "model.safetensors"
    )
    assert all(map(torch.equal, import_checkpoint(tmp_path)[1], expected_weights))


def test_checkpoint_lowers_only_the_default_learning_rate(checkpoint):
    overrides = [f"model.checkpoint={checkpoint}", "model.stage_count=3"]
    assert load_config(overrides=overrides).optimizer.learning_rate == 2e-4
    explicit = load_config(overrides=[*overrides, "optimizer.learning_rate=3e-3"])
    assert load_config(base=explicit).optimizer.learning_rate == 3e-3


def test_bfloat16_export_is_rounded_and_imports_as_float32(tmp_path, checkpoint):
    model, weights = import_checkpoint(checkpoint)
    export_model(model, weights, tmp_path / "export", dtype=torch.bfloat16)
    _, imported = import_checkpoint(tmp_path / "export")
    assert torch.equal(torch.cat(imported), torch.cat(weights).bfloat16().float())


def test_export_never_overwrites_and_a_failure_leaves_nothing(tmp_path, checkpoint):
    model, weights = import_checkpoint(checkpoint)
    with pytest.raises(CheckpointError, match="not an empty directory"):
        export_model(model, weights, checkpoint)
    with pytest.raises(ValueError, match="parameters"):
        export_model(model, [*weights[:2], torch.zeros(1)], tmp_path / "export")
    assert list(tmp_path.iterdir()) == [checkpoint]


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"model_type": "gemma"}, "model_type = 'gemma'"),
        ({"model_type": "qwen2"}, r"lacks the tensor .*k_proj\.bias"),
        ({"attention_bias": True}, "attention_bias = True"),
        ({"mlp_bias": True}, "mlp_bias = True"),
        ({"is_causal": False}, "is_causal = False"),
        ({"model_type": "mistral", "layer_types": ["full_attention"] * 4}, "'ministral'"),
        ({"transformers_weights": "other.safetensors"}, "transformers_weights"),
        ({"hidden_act": "gelu"}, "hidden_act = 'gelu'"),
        ({"rope_scaling": {"type": "linear", "factor": 2.0}}, "rope_type = 'linear'"),
        ({"rope_parameters": YARN_SCALING | {"truncate": False}}, "truncate = False"),
        ({"rope_parameters": {"rope_type": "llama3"}}, "missing or invalid"),
        ({"per_layer_config": {"3": {"skip": ["mlp"]}}}, "per_layer_config"),
        ({"head_dim": 16}, r"q_proj.* shape \(32, 32\), expected .* \(64, 32\)"),
        ({"quantization_config": {"bits": 4}}, "quantization_config"),
        ({"sliding_window": 8}, "sliding_window = 8"),
        ({"hidden_size": "large"}, "hidden_size"),
        ({"num_hidden_layers": "4"}, "num_hidden_layers.*'4'"),
        ({"num_hidden_layers": 5}, r"lacks the tensor model\.layers\.4"),
        ({"num_hidden_layers": 3}, r"has the tensor model\.layers\.3"),
        ({"intermediate_size": 64}, r"shape \(48, 32\), expected .* \(64, 32\)"),
    ],
)
def test_unrepresentable_or_inconsistent_config_is_refused(checkpoint, changes, message):
    update_config(checkpoint, changes)
    with pytest.raises(CheckpointError, match=message):
        import_checkpoint(checkpoint)


@pytest.mark.parametrize(
    ("name", "tensor", "message"),
    [
        ("model.layers.0.self_attn.q_proj.bias", torch.ones(32), r"q_proj\.bias"),
        ("model.norm.weight", torch.full((32,), torch.nan), "NaN"),
        ("model.norm.weight", torch.ones(32, dtype=torch.int8), "int8"),
    ],
)
def test_unusable_tensor_is_refused(checkpoint, name, tensor, message):
    path = checkpoint / "model.safetensors"
    safetensors.torch.save_file(safetensors.torch.load(path.read_bytes()) | {name: tensor}, path)
    with pytest.raises(CheckpointError, match=message):
        import_checkpoint(checkpoint)


def test_run_file_cannot_contradict_the_checkpoint(checkpoint):
    model, _ = import_checkpoint(checkpoint)
    layout = create_layout(msgspec.structs.replace(model, rotary_base=1.0), 0)
    with pytest.raises(CheckpointError, match=r"model\.rotary_base = 1\.0, but .* 500\.0"):
        load_checkpoint_weights(layout)


def test_truncated_pickled_and_missing_checkpoints_are_refused(checkpoint):
    path = checkpoint / "model.safetensors"
    path.write_bytes(path.read_bytes()[:-100])
    with pytest.raises(CheckpointError, match="damaged or truncated"):
        import_checkpoint(checkpoint)
    path.rename(checkpoint / "pytorch_model.bin")
    with pytest.raises(CheckpointError, match="Only safetensors"):
        import_checkpoint(checkpoint)
    with pytest.raises(CheckpointError, match="is not a directory"):
        import_checkpoint(checkpoint / "absent")


CONCURRENT_LOAD_SCRIPT = """
import sys, time
from concurrent.futures import ThreadPoolExecutor
from stagewise.model.huggingface import read_model_config

with ThreadPoolExecutor(4) as executor:
    futures = [executor.submit(read_model_config, sys.argv[1])]
    while "transformers" not in sys.modules:
        time.sleep(0.001)
    futures += [executor.submit(read_model_config, sys.argv[1]) for _ in range(3)]
    print([future.result()["hidden_size"] for future in futures])
"""


def test_stages_load_while_another_thread_imports_transformers(checkpoint):
    command = [sys.executable, "-c", CONCURRENT_LOAD_SCRIPT, checkpoint]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.stdout.strip() == "[32, 32, 32, 32]", result.stderr


@pytest.mark.parametrize("error", [OverflowError("timeout is too large"), RuntimeError()])
def test_failed_download_names_the_file_and_the_cause(monkeypatch, error):
    monkeypatch.setattr("huggingface_hub.hf_hub_download", mock.Mock(side_effect=error))
    with pytest.raises(CheckpointError, match=rf"its config\.json .* {type(error).__name__}"):
        read_model_config("example/absent")


def test_setting_that_acts_only_in_the_last_layer_is_refused(checkpoint, monkeypatch):
    layer_type = transformers.models.llama.modeling_llama.LlamaDecoderLayer
    initialize_layer = layer_type.__init__

    def initialize_with_other_scaling(layer, config, layer_idx):
        initialize_layer(layer, config, layer_idx)
        layer.self_attn.scaling *= 4 if layer_idx == 3 else 1

    monkeypatch.setattr(layer_type, "__init__", initialize_with_other_scaling)
    with pytest.raises(CheckpointError, match="token losses differ"):
        check_parity(import_checkpoint(checkpoint)[0])


def test_all_files_of_a_hub_model_come_from_one_commit(tmp_path, monkeypatch):
    repository, commit = tmp_path / "models--example--model", "a" * 40
    replace_file(repository / "refs" / "main", commit.encode())
    replace_file(repository / "snapshots" / commit / "config.json", b"{}")
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr("huggingface_hub.hf_hub_download", download := mock.Mock(return_value="a"))
    find_model_file("example/model", "model.safetensors")
    download.assert_called_once_with("example/model", "model.safetensors", revision=commit)


def test_cached_model_without_its_optional_files_is_read_offline(tmp_path, monkeypatch):
    repository, commit = tmp_path / "models--example--model", "a" * 40
    replace_file(repository / "refs" / "main", commit.encode())
    files = dict.fromkeys(["config.json", "tokenizer.json"], b"{}")
    write_checkpoint_metadata(repository / "snapshots" / commit, files)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path))
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    assert read_checkpoint_metadata("example/model") == files
