"""Writes stage weights as a directory that `transformers.AutoModelForCausalLM` loads.

Each stage becomes one safetensors shard, so only one stage is in memory at a time. The files are
staged and then renamed, so an interrupted export leaves no partial model.
"""

import json
import shutil
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch import Tensor

from stagewise.config import ModelConfig
from stagewise.files import has_contents, replace_file, stage_directory
from stagewise.model.architecture import get_head_size
from stagewise.model.errors import CheckpointError
from stagewise.model.huggingface import (
    CONFIG_KEYS,
    INDEX_FILE_NAME,
    ROTARY_SCALING_KEYS,
    YARN_KEYS,
    check_checkpoint,
    get_checkpoint_fields,
    load_checkpoint_config,
)
from stagewise.model.layout import create_layout

INHERITED_CONFIG_KEYS = (
    "model_type",
    "sliding_window",
    "use_sliding_window",
    "max_window_layers",
    "layer_types",
    "attention_dropout",
    "bos_token_id",
    "eos_token_id",
    "pad_token_id",
)


def export_model(
    model: ModelConfig,
    stage_weights: Iterable[Tensor],
    output_directory: Path,
    *,
    dtype: torch.dtype = torch.float32,
    config_overrides: Mapping[str, Any] | None = None,
    extra_files: Mapping[str, bytes] | None = None,
) -> None:
    """Creates `output_directory`, which must be absent or empty."""
    check_output_directory(output_directory)
    with stage_directory(output_directory, last_name="config.json") as directory:
        _write_json(directory / "config.json", _create_config(model, dtype, config_overrides or {}))
        _write_shards(model, stage_weights, directory, dtype)
        for name, content in (extra_files or {}).items():
            replace_file(directory / name, content, is_durable=False)


def check_output_directory(path: Path) -> None:
    """Raises `CheckpointError` if an export to `path` would overwrite anything."""
    if path.exists() and (not path.is_dir() or has_contents(path)):
        raise CheckpointError(f"{path} exists and is not an empty directory. Choose another path.")


def read_inherited_config(model: ModelConfig) -> dict[str, Any]:
    """Returns the effective settings of the initial checkpoint that training does not change."""
    if model.checkpoint is None:
        return {}
    check_checkpoint(model)
    config = load_checkpoint_config(model.checkpoint)
    return {
        "architectures": [f"{config.model_type.capitalize()}ForCausalLM"],
        "max_position_embeddings": max(config.max_position_embeddings, model.sequence_length),
        **{key: getattr(config, key) for key in INHERITED_CONFIG_KEYS if hasattr(config, key)},
    }


def _create_config(
    model: ModelConfig, dtype: torch.dtype, overrides: Mapping[str, Any]
) -> dict[str, Any]:
    """Uses the key names of transformers 4, which version 5 and other loaders also accept."""
    shape = {CONFIG_KEYS[field]: value for field, value in get_checkpoint_fields(model).items()}
    scaling = {key: shape.pop(key) for key in ROTARY_SCALING_KEYS.values()}
    if is_yarn := model.rotary_scaling_type == "yarn":
        scaling |= {name: scaling.pop(key) for key, (name, _) in YARN_KEYS.items()}
    if is_yarn or model.rotary_scaling_factor != 1:
        shape["rope_scaling"] = {key: value for key, value in scaling.items() if value is not None}
    shape["head_dim"] = get_head_size(model)  # Qwen3's default is 128 at any hidden size.
    # Mistral has Llama's layers, and unlike it allows any number of heads.
    if model.architecture == "llama" and model.hidden_size % model.head_count:
        shape |= {"model_type": "mistral", "sliding_window": None}
    return {
        "architectures": [f"{shape['model_type'].capitalize()}ForCausalLM"],
        "hidden_act": "silu",
        "tie_word_embeddings": False,
        "torch_dtype": str(dtype).removeprefix("torch."),
        "max_position_embeddings": model.sequence_length,
        "bos_token_id": None,
        "eos_token_id": None,
        **shape,
        **overrides,
    }


def _write_shards(
    model: ModelConfig, stage_weights: Iterable[Tensor], directory: Path, dtype: torch.dtype
) -> None:
    file_names: dict[str, str] = {}
    parameter_count = 0
    iterator = iter(stage_weights)
    for stage_index in range(model.stage_count):
        layout = create_layout(model, stage_index)
        path = directory / f"model-{stage_index + 1:05}-of-{model.stage_count:05}.safetensors"
        safetensors.torch.save_file(
            {name: view.to(dtype) for name, view in layout.split(next(iterator)).items()},
            path,
            metadata={"format": "pt"},
        )
        # safetensors creates files that only their owner can read, regardless of the umask.
        shutil.copymode(directory / "config.json", path)
        file_names |= dict.fromkeys(layout.shapes, path.name)
        parameter_count += layout.parameter_count
    metadata = {"total_size": parameter_count * dtype.itemsize}
    _write_json(directory / INDEX_FILE_NAME, {"metadata": metadata, "weight_map": file_names})


def _write_json(path: Path, content: Mapping[str, Any]) -> None:
    path.write_text(json.dumps(content, indent=2) + "\n", encoding="utf-8")
