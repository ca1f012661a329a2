"""Imports a Hugging Face checkpoint of the Llama or Qwen families.

`transformers` interprets `config.json`, because defaults and precedence differ between models.
Anything that would change the logits and that the stage model lacks is refused, both in those
settings and in the list of tensors. Only safetensors are read, because `pytorch_model.bin` is a
pickle.
"""

from __future__ import annotations

import contextlib
import json
import re
import tempfile
import threading
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Any

import msgspec
import safetensors

from stagewise.config import ModelConfig
from stagewise.model.errors import CheckpointError
from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.parameters import EMBEDDING_NAME, HEAD_NAME
from stagewise.model.repository import (
    compute_model_fingerprint,
    find_model_file,
    has_hub_file,
    read_model_json,
)

if TYPE_CHECKING:
    from torch import Tensor
    from transformers import PreTrainedConfig

ROTARY_SCALING_KEYS = {
    "rotary_scaling_type": "rope_type",
    "rotary_scaling_factor": "factor",
    "rotary_original_length": "original_max_position_embeddings",
    "rotary_low_frequency_factor": "low_freq_factor",
    "rotary_high_frequency_factor": "high_freq_factor",
    "rotary_attention_factor": "attention_factor",
}
"""The keys of the table `rope_scaling`."""
YARN_KEYS = {"low_freq_factor": ("beta_slow", 1.0), "high_freq_factor": ("beta_fast", 32.0)}
"""YaRN's name and default for each key that it names differently."""

CONFIG_KEYS = {
    "architecture": "model_type",
    "layer_count": "num_hidden_layers",
    "hidden_size": "hidden_size",
    "intermediate_size": "intermediate_size",
    "head_count": "num_attention_heads",
    "key_value_head_count": "num_key_value_heads",
    "head_size": "head_dim",
    "vocabulary_size": "vocab_size",
    "norm_epsilon": "rms_norm_eps",
    "rotary_base": "rope_theta",
    **ROTARY_SCALING_KEYS,
}
"""The key in `config.json` for each field of `ModelConfig` that a checkpoint determines."""

SUPPORTED_VALUES: dict[str, tuple[Any, ...]] = {
    "model_type": ("llama", "mistral", "qwen2", "qwen3"),
    "hidden_act": (None, "silu", "swish"),
    "attention_bias": (None, False),
    "mlp_bias": (None, False),
    "is_causal": (None, True),
    "rope_type": (None, "default", "llama3", "yarn"),
    "truncate": (None, True),
    "mscale_all_dim": (None, 0),
    "rope_interleaved": (None, False),
    "partial_rotary_factor": (None, 1.0),
    "quantization_config": (None,),
    "transformers_weights": (None,),
    "per_layer_config": (None, {}),
}
WEIGHTS_FILE_NAME = "model.safetensors"
INDEX_FILE_NAME = "model.safetensors.index.json"
IGNORED_TENSOR_PATTERN = re.compile(r".*\.rotary_emb\.inv_freq")
"""Older checkpoints store this buffer, which is a function of `rope_theta`."""
_TRANSFORMERS_LOCK = threading.Lock()
"""`transformers` and its subpackages replace themselves in `sys.modules` during their import. A
thread that imports one concurrently gets the replaced module, which lacks all public names."""


def load_checkpoint_config(checkpoint: str) -> PreTrainedConfig:
    """Returns the effective configuration. No code from the checkpoint is executed."""
    with _TRANSFORMERS_LOCK:
        return _parse_checkpoint_config(checkpoint)


def _parse_checkpoint_config(checkpoint: str) -> PreTrainedConfig:
    import transformers

    path = find_model_file(checkpoint, "config.json")
    if path is None:
        raise CheckpointError(f"{checkpoint} is not a directory or hub model with a config.json")
    # The copy is plain UTF-8. `transformers` refuses a file with a byte-order mark.
    with tempfile.TemporaryDirectory() as directory:
        stored = read_model_json(checkpoint, path.name) or {}
        keys = ("model_type", "per_layer_config")
        _check_supported_values(checkpoint, {key: stored.get(key) for key in keys})
        Path(directory, path.name).write_text(json.dumps(stored))
        try:
            config = transformers.AutoConfig.from_pretrained(directory, trust_remote_code=False)
            # A model calls this on construction. It applies top-level rotary keys.
            config.standardize_rope_params()
            return config
        except Exception as error:  # The library's validation errors have no common base class.
            detail = " ".join(str(error).split())
            raise CheckpointError(f"{path} has a missing or invalid key: {detail}") from error


def read_model_config(checkpoint: str) -> dict[str, Any]:
    """Returns the `ModelConfig` fields that the checkpoint determines."""
    settings = _read_settings(checkpoint)
    return {field: settings[key] for field, key in CONFIG_KEYS.items()}


def check_checkpoint(model: ModelConfig) -> None:
    """Raises `CheckpointError` unless `model` describes the model in `model.checkpoint`."""
    checkpoint = str(model.checkpoint)
    settings = _read_settings(checkpoint)
    for field, configured in get_checkpoint_fields(model).items():
        if configured != settings[CONFIG_KEYS[field]]:
            raise CheckpointError(
                f"model.{field} = {configured}, but {checkpoint} has {CONFIG_KEYS[field]} = "
                f"{settings[CONFIG_KEYS[field]]}. Remove model.{field} from the run file."
            )
    window = settings.get("sliding_window")
    if window is not None and model.sequence_length > window:
        raise CheckpointError(
            f"{checkpoint} has sliding_window = {window}, and stagewise has only full attention. "
            f"Reduce model.sequence_length from {model.sequence_length} to at most {window}."
        )


def has_tied_embeddings(checkpoint: str) -> bool:
    return bool(_read_settings(checkpoint).get("tie_word_embeddings"))


def get_checkpoint_fields(model: ModelConfig) -> dict[str, Any]:
    """Returns the values of `model` for the fields in `CONFIG_KEYS`, in a canonical form."""
    fields = {field: getattr(model, field) for field in CONFIG_KEYS}
    if model.head_count * (model.head_size or 0) == model.hidden_size:
        fields["head_size"] = None
    return fields | {"key_value_head_count": model.key_value_head_count or model.head_count}


def check_checkpoint_weights(model: ModelConfig) -> None:
    """Raises `CheckpointError` for unusable weight files. It downloads no weights from the hub."""
    checkpoint = str(model.checkpoint)
    if Path(checkpoint).expanduser().is_dir():
        for index in range(model.stage_count):
            for _ in _read_tensors(create_layout(model, index)):
                pass
    elif not any(has_hub_file(checkpoint, name) for name in (WEIGHTS_FILE_NAME, INDEX_FILE_NAME)):
        raise _create_missing_weights_error(checkpoint, WEIGHTS_FILE_NAME)


def load_checkpoint_weights(layout: StageLayout) -> Tensor:
    """Returns the stage's flat float32 weights from `layout.model.checkpoint`."""
    import torch

    check_checkpoint(layout.model)
    flat = torch.empty(layout.parameter_count, dtype=torch.float32)
    views = layout.split(flat)
    for name, tensor in _read_tensors(layout):
        if not views[name].copy_(tensor).isfinite().all():
            raise CheckpointError(f"{layout.model.checkpoint}: {name} contains NaN or infinity")
    return flat


def compute_checkpoint_fingerprint(checkpoint: str) -> str:
    """Returns a value that is equal on two machines only if they read the same weights."""
    load_checkpoint_config(checkpoint)  # For a hub model, this selects the commit.
    return compute_model_fingerprint(checkpoint, set(_read_tensor_file_names(checkpoint).values()))


def _read_tensors(layout: StageLayout) -> Iterator[tuple[str, Tensor]]:
    checkpoint = str(layout.model.checkpoint)
    file_names = _read_tensor_file_names(checkpoint)
    # A file stores a tied matrix under either name, or under both.
    tied_names = {EMBEDDING_NAME, HEAD_NAME} if has_tied_embeddings(checkpoint) else set()
    stored_tied_names = tied_names.intersection(file_names)
    _check_tensor_names(
        layout.model, set(file_names) | (tied_names if stored_tied_names else set())
    )
    for name, shape in layout.shapes.items():
        stored_name = name if name in file_names else min(stored_tied_names)
        with _open_weights_file(checkpoint, file_names[stored_name]) as file:
            tensor = file.get_tensor(stored_name)
        if tuple(tensor.shape) != tuple(shape) or not tensor.is_floating_point():
            raise CheckpointError(
                f"{checkpoint}: {stored_name} is {tensor.dtype} of shape {tuple(tensor.shape)}, "
                f"expected floating point of shape {tuple(shape)}"
            )
        yield name, tensor


def _create_missing_weights_error(checkpoint: str, file_name: str) -> CheckpointError:
    return CheckpointError(
        f"{checkpoint} has no {file_name}. Only safetensors weights are read: convert other "
        "formats with save_pretrained() of transformers."
    )


def _read_settings(checkpoint: str) -> dict[str, Any]:
    """Returns the effective configuration, with the rotary keys flattened."""
    config = load_checkpoint_config(checkpoint)
    settings = {**vars(config), **config.rope_parameters, "model_type": type(config).model_type}
    _check_supported_values(checkpoint, settings)
    if settings["model_type"] == "mistral":
        settings["model_type"] = "llama"
    settings.setdefault("head_dim", None)
    settings["attention_factor"] = None
    if settings.get("rope_type") == "yarn":
        settings["attention_factor"] = config.rope_parameters.get("attention_factor")
        for key, (name, default) in YARN_KEYS.items():
            settings[key] = config.rope_parameters.get(name) or default
    elif settings.get("rope_type") != "llama3":
        unscaled = ModelConfig()
        settings |= {key: getattr(unscaled, field) for field, key in ROTARY_SCALING_KEYS.items()}
    try:
        fields = {field: settings[key] for field, key in CONFIG_KEYS.items()}
        model = msgspec.convert(fields, ModelConfig)
    except (KeyError, msgspec.ValidationError) as error:
        detail = str(error)
        for field, key in CONFIG_KEYS.items():
            detail = detail.replace(f"`$.{field}`", f"{key} = {settings.get(key)!r}")
        message = f"{checkpoint}: missing or invalid in config.json: {detail}"
        raise CheckpointError(message) from None
    fields = get_checkpoint_fields(model)
    return settings | {key: fields[field] for field, key in CONFIG_KEYS.items()}


def _check_supported_values(checkpoint: str, settings: dict[str, Any]) -> None:
    for key, supported_values in SUPPORTED_VALUES.items():
        if settings.get(key) not in supported_values:
            expected = " or ".join(repr(value) for value in supported_values if value is not None)
            raise CheckpointError(
                f"{checkpoint} has {key} = {settings.get(key)!r}, which stagewise cannot "
                f"represent. Choose a checkpoint in which it is {expected or 'absent'}."
            )


def _read_tensor_file_names(checkpoint: str) -> dict[str, str]:
    """Returns the name of the file that holds each tensor."""
    is_sharded = find_model_file(checkpoint, WEIGHTS_FILE_NAME) is None
    if is_sharded and (index := read_model_json(checkpoint, INDEX_FILE_NAME)):
        return index.get("weight_map", {})
    with _open_weights_file(checkpoint, WEIGHTS_FILE_NAME) as file:
        return dict.fromkeys(file.keys(), WEIGHTS_FILE_NAME)


def _check_tensor_names(model: ModelConfig, stored_names: set[str]) -> None:
    expected_names = {
        name for index in range(model.stage_count) for name in create_layout(model, index).shapes
    }
    if missing_names := expected_names - stored_names:
        raise CheckpointError(f"{model.checkpoint} lacks the tensor {min(missing_names)}")
    for name in sorted(stored_names - expected_names):
        if not IGNORED_TENSOR_PATTERN.fullmatch(name):
            raise CheckpointError(
                f"{model.checkpoint} has the tensor {name}, which stagewise cannot represent"
            )


@contextlib.contextmanager
def _open_weights_file(checkpoint: str, file_name: str) -> Iterator[Any]:
    path = find_model_file(checkpoint, file_name)
    if path is None:
        raise _create_missing_weights_error(checkpoint, file_name)
    try:
        with safetensors.safe_open(path, framework="pt") as file:
            yield file
    except safetensors.SafetensorError as error:
        raise CheckpointError(f"{path} is damaged or truncated: {error}") from error
