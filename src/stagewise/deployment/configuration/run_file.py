"""Builds a `RunConfig` from layers of settings.

From lowest to highest precedence: the defaults or an existing run, a preset, the shape of
`model.checkpoint`, the run file, and `section.key=value` overrides. A relative path is relative to
the file that contains it, or to the working directory in an override.
"""

import os
import re
import tomllib
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import msgspec

from stagewise.config import ModelConfig, RunConfig
from stagewise.deployment.configuration.constraints import check_model, check_relations
from stagewise.deployment.configuration.limits import check_limits
from stagewise.deployment.configuration.settings import SettingError, Settings, convert_settings
from stagewise.deployment.errors import DeploymentError
from stagewise.files import check_local_path
from stagewise.model.errors import CheckpointError
from stagewise.model.layout import count_stage_layers
from stagewise.protocol.settings import (
    flatten_config,
    flatten_sections,
    get_history_suffix,
    group_sections,
    migrate_keys,
    migrate_settings,
)

PRESET_DIRECTORY = Path(__file__).parents[1] / "presets"
MAX_RUN_FILE_BYTES = 1 << 24
RUN_FILE_FORMAT_VERSION = 1
NEW_RUN_DEFAULTS = dict.fromkeys(
    ("optimizer.warmup_steps", "optimizer.decay_steps", "data.mask_documents"), "auto"
)
"""Those of `RunConfig` are for the stored runs that omit these keys."""
DERIVED_KEY_PREFIXES = (
    *NEW_RUN_DEFAULTS,
    "model.",
    "optimizer.learning_rate",
    "cluster.coordinators",
    "cluster.verifiers",
)
# The default rate suits small models with random weights, and would ruin trained ones.
CHECKPOINT_DEFAULTS: Settings = {"optimizer": {"learning_rate": 2e-4}}
MAX_DEFAULT_SEQUENCE_LENGTH = 1024
"""For a new run from a checkpoint. A worker's memory and traffic grow with the length."""


def load_config(
    path: Path | None = None,
    preset: str | None = None,
    overrides: Sequence[str] = (),
    base: RunConfig | None = None,
    is_started: bool = False,
) -> RunConfig:
    """Return the checked configuration, with absolute paths and the complete model shape.

    `is_started` states that `base` is of a run that has started, whose checkpoint may be gone.
    """
    explicit = read_settings(path) if path else {}
    for override in overrides:
        explicit = _merge_settings(explicit, _resolve_paths(parse_override(override), Path.cwd()))
    settings = msgspec.to_builtins(base) if base else group_sections(NEW_RUN_DEFAULTS)
    if preset:
        settings = _merge_settings(settings, read_settings(PRESET_DIRECTORY / f"{preset}.toml"))
    settings = _merge_settings(settings, explicit)
    config = convert_settings(settings)
    adds_checkpoint = base and config.model.checkpoint and not base.model.checkpoint
    if base and adds_checkpoint and (lowered := _lower_default_rate(base)) != base:
        return load_config(path, preset, overrides, lowered, is_started)
    is_known = base and is_started and base.model.checkpoint == config.model.checkpoint
    known_model = base.model if base and is_known else None
    if config.model.checkpoint:
        config = convert_settings(_merge_settings(CHECKPOINT_DEFAULTS, settings))
        model, explicit_keys = config.model, set(explicit.get("model", ()))
        had_default = adds_checkpoint and model.sequence_length == ModelConfig().sequence_length
        if "sequence_length" not in (explicit_keys if had_default else settings["model"]):
            model = msgspec.structs.replace(model, sequence_length=_select_sequence_length(model))
        model = _apply_checkpoint_shape(model, explicit_keys, known_model)
        config = msgspec.structs.replace(config, model=model)
    if (base is None or adds_checkpoint) and "stage_layer_counts" not in explicit.get("model", ()):
        config = _balance_layers(config)
    check_relations(config)
    if config.model.checkpoint and known_model is None:
        from stagewise.model.parity import check_parity

        check_parity(config.model)
    return config


def _balance_layers(config: RunConfig) -> RunConfig:
    """Apply a new run's default. That of `ModelConfig` is for the ledgers of earlier releases."""
    check_limits(config)
    check_model(config.model)
    model = msgspec.structs.replace(config.model, stage_layer_counts="balanced")
    is_even = count_stage_layers(model) == count_stage_layers(config.model)
    return config if is_even else msgspec.structs.replace(config, model=model)


def _lower_default_rate(base: RunConfig) -> RunConfig:
    """Return `base` with the default learning rate of a checkpoint, unless it has its own."""
    if base.optimizer.learning_rate != RunConfig().optimizer.learning_rate:
        return base
    return msgspec.structs.replace(
        base, optimizer=msgspec.structs.replace(base.optimizer, **CHECKPOINT_DEFAULTS["optimizer"])
    )


def read_explicit_values(path: Path | None, overrides: Sequence[str]) -> dict[str, Any]:
    """Return, by key, the unchecked values in these arguments of `load_config`."""
    layers = [read_settings(path) if path else {}, *map(parse_override, overrides)]
    return {key: value for layer in layers for key, value in flatten_sections(layer).items()}


def list_explicit_keys(path: Path | None, overrides: Sequence[str]) -> set[str]:
    return set(read_explicit_values(path, overrides))


def read_stored_config(path: Path, bundle_file: Path | None = None) -> RunConfig:
    """Read the run file of an existing run, which an earlier release may have written.

    `bundle_file` has the values that `init` derived, in case `path` omits them.
    """
    defaults = migrate_settings({}) | {"data.reader_version": 1}
    if bundle_file is not None and bundle_file.is_file():
        derived = flatten_config(read_stored_config(bundle_file))
        prefixes = (*defaults, *DERIVED_KEY_PREFIXES)
        defaults = {key: value for key, value in derived.items() if key.startswith(prefixes)}
        if defaults.pop("model.checkpoint") is None:
            shape_keys = {key for key in defaults if key.startswith("model.")} - set(prefixes)
            defaults = {key: defaults[key] for key in defaults.keys() - shape_keys}
    return convert_settings(_merge_settings(group_sections(defaults), read_settings(path)))


def read_settings(path: Path) -> Settings:
    if path.stat().st_size > MAX_RUN_FILE_BYTES:
        raise DeploymentError(f"{path} exceeds {MAX_RUN_FILE_BYTES} bytes, so it is no run file.")
    try:
        text = path.read_text(encoding="utf-8-sig")
        settings = tomllib.loads(text)
    except UnicodeDecodeError as error:
        raise DeploymentError(f"{path} is not UTF-8 ({error}). Save it as UTF-8.") from None
    except RecursionError:
        raise DeploymentError(f"{path} nests arrays or tables too deeply.") from None
    except tomllib.TOMLDecodeError as error:
        position = re.search(r"at line (\d+)", str(error))
        line = text.split("\n")[int(position[1]) - 1 if position else -1]
        raise DeploymentError(
            f"{path} is not valid TOML: {error}: {line.strip()!r}. Write each key once, as "
            "`key = value`, with a value such as 1000, 0.5, true, \"text\" or 'C:\\data'."
        ) from None
    if not text.strip():
        raise DeploymentError(f"{path} is empty. Restore it, or omit it to use the defaults.")
    version = settings.pop("format_version", RUN_FILE_FORMAT_VERSION)
    if version != RUN_FILE_FORMAT_VERSION:
        raise DeploymentError(
            f"{path} has format_version = {version!r}; this release reads "
            f"{RUN_FILE_FORMAT_VERSION}. Install the release that wrote it."
        )
    migrate_keys(settings)
    match settings:  # Another release's hashes are not comparable, so the revision alone decides.
        case {"training": {"settings_history": list(history)}}:
            history[:] = [item for item in history if str(item).endswith(get_history_suffix())]
    return _resolve_paths(settings, path.parent)


def parse_override(text: str) -> Settings:
    """Parse `section.key=value`. A value that is not valid TOML is a string."""
    key, separator, value_text = (part.strip() for part in text.partition("="))
    section, _, name = key.partition(".")
    if not (separator and section and name):
        raise DeploymentError(f"--set {text}: use section.key=value, such as training.seed=1.")
    try:
        value = tomllib.loads(f"value = {value_text}")["value"]
    except (tomllib.TOMLDecodeError, RecursionError):
        value = value_text
    migrate_keys(settings := {section: {name: value}})
    return settings


def _merge_settings(lower: Settings, upper: Settings) -> Settings:
    merged = dict(lower)
    for key, value in upper.items():
        are_tables = isinstance(value, dict) and isinstance(lower.get(key), dict)
        merged[key] = _merge_settings(lower[key], value) if are_tables else value
    return merged


def _resolve_paths(settings: Settings, base_directory: Path) -> Settings:
    """Make paths absolute. A value of the wrong type is left for `convert_settings` to refuse."""

    def resolve_path(path: str) -> Path:
        if not path.strip():
            raise DeploymentError("a path in the settings is empty. Name a file, or remove it.")
        try:
            return (base_directory / Path(check_local_path(path)).expanduser()).resolve()
        except (RuntimeError, ValueError) as error:
            raise DeploymentError(f"the path {path!r} cannot be resolved: {error}") from None

    def resolve_parent(path: str) -> str:
        """The name of a symbolic link can show a format that the name of its target lacks."""
        resolved, link = resolve_path(path), base_directory / Path(path).expanduser()
        return str(link.parent.resolve() / link.name if os.path.islink(link) else resolved)

    def resolve_source(source: Any) -> Any:
        match source:
            case str():
                return {"path": resolve_parent(source)}
            case {"path": str(path)}:
                return {**source, "path": resolve_parent(path)}
        return source

    match settings:
        case {"data": {"sources": list(sources)}}:
            settings["data"]["sources"] = [resolve_source(source) for source in sources]
        case {"data": {"sources": str(source)}}:
            settings["data"]["sources"] = [resolve_source(source)]
    match settings:
        case {"model": {"checkpoint": str(checkpoint)}} if resolve_path(checkpoint).is_dir():
            settings["model"]["checkpoint"] = str(resolve_path(checkpoint))
    match settings:
        case {"cluster": dict(cluster)}:
            for key, value in cluster.items():
                if key.endswith("_file") and isinstance(value, str):
                    cluster[key] = str(resolve_path(value))
    return settings


def _select_sequence_length(model: ModelConfig) -> int:
    from stagewise.model.huggingface import load_checkpoint_config

    try:
        settings = load_checkpoint_config(str(model.checkpoint))
    except CheckpointError as error:
        raise SettingError("model.checkpoint", model.checkpoint, str(error)) from error
    limits = (getattr(settings, key, None) for key in ("max_position_embeddings", "sliding_window"))
    return min(filter(None, (MAX_DEFAULT_SEQUENCE_LENGTH, *limits)))


def _apply_checkpoint_shape(
    model: ModelConfig, explicit_keys: set[str], known_model: ModelConfig | None
) -> ModelConfig:
    """Fill in the shape. An explicit key that contradicts a new checkpoint is refused."""
    from stagewise.model.huggingface import CONFIG_KEYS, check_checkpoint, read_model_config

    implicit_keys = CONFIG_KEYS.keys() - explicit_keys
    if known_model is not None:
        shape = {key: getattr(known_model, key) for key in implicit_keys}
        return msgspec.structs.replace(model, **shape)
    try:
        shape = read_model_config(str(model.checkpoint))
        model = msgspec.structs.replace(model, **{key: shape[key] for key in implicit_keys})
        check_checkpoint(model)
    except CheckpointError as error:
        raise SettingError("model.checkpoint", model.checkpoint, str(error)) from error
    return model
