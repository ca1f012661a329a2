"""The initial weights, the settings and the lineage of a run from `init --from-run`."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from stagewise.config import ClusterConfig, DataConfig, ModelConfig, OptimizerConfig, RunConfig
from stagewise.deployment.configuration.constraints import check_relations
from stagewise.deployment.configuration.launch_settings import WORKER_COUNT_KEY, restore_quorum
from stagewise.deployment.configuration.run_file import convert_settings, load_config
from stagewise.deployment.configuration.run_update import replace_history
from stagewise.deployment.configuration.settings import SettingError, format_value
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import read_current_state
from stagewise.deployment.phases.derivation import PARTIAL_PREFIX, get_weights_path, read_derivation
from stagewise.deployment.phases.lineage import Lineage, store_lineage
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import create_temporary_directory, rename_tree
from stagewise.protocol.settings import (
    STORED_RUN_DEFAULTS,
    SettingValues,
    flatten_config,
    group_sections,
)
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import select_members

CHANGEABLE_KEY_PREFIXES = ("model.vocabulary_size", "model.rotary_")
"""The keys of a checkpoint's shape that the export can change."""


class DerivedRun(NamedTuple):
    """The defaults of the new run."""

    config: RunConfig
    overrides: list[str]
    """They outrank a run file."""
    lineage: Lineage
    replaced_values: SettingValues
    """The source's values of the keys that have this release's default in `config`."""

    def describe_changes(self, config: RunConfig) -> Iterator[str]:
        """Yield a line for each replaced value whose default is still in the final `config`."""
        values, defaults = flatten_config(config), flatten_config(self.config)
        for key, value in self.replaced_values.items():
            if values[key] == defaults[key]:
                old, new = format_value(value), format_value(values[key])
                yield f"Changed {key}: {old} -> {new}. To keep it, pass --set {key}={old}."


class Provenance(msgspec.Struct, frozen=True):
    """The fields of an export's `stagewise.json` that identify its weights."""

    step: int
    stage_hashes: list[str]


def export_initial_weights(
    source: RunDirectory,
    step: int | None,
    checkpoint: Path,
    requested: SettingValues,
    tokenizer_name: str | None,
    allows_outdated: bool,
    cluster: ClusterConfig | None = None,
) -> DerivedRun:
    """`requested` has the operator's values for the new run. `cluster` replaces the source's."""
    from stagewise.data.tokenizer import load_tokenizer
    from stagewise.deployment.committed_model import open_committed_model
    from stagewise.deployment.run_data import extend_lineage

    tokenizer = load_tokenizer(tokenizer_name) if tokenizer_name else None
    with open_committed_model(source, step, allows_outdated) as model:
        changes = _select_shape_changes(model.config, requested)
        model.export(checkpoint, tokenizer=tokenizer, shape_changes=changes)
    state = read_current_state(source, allows_outdated)
    config = state.resolve_config(source.read_config())
    if (
        state.data
        and config.data.revision < state.data.revision
        and "data.sources" not in requested
    ):
        raise DeploymentError(
            f"{source.run_file} has data.revision = {config.data.revision}, but the run has "
            f"changed to the data of revision {state.data.revision}. Copy the current run file "
            "and data to this machine, or name the new run's data with --set data.sources."
        )
    config = replace(config, cluster=cluster or select_members(config.cluster, state.verifiers))
    config = replace_history(restore_quorum(source, config), ())
    # Another `model.sequence_length` would otherwise cut the same text into other segments.
    split_length = config.data.split_length or config.model.sequence_length + 1
    config = replace(config, data=replace(config.data, split_length=split_length))
    # With the same seed, the new run would repeat the samples of the first steps.
    overrides = list_required_overrides(str(checkpoint), config.training.seed + 1)
    kept = (
        f"optimizer.learning_rate={config.optimizer.learning_rate}",
        f"model.sequence_length={config.model.sequence_length}",
    )
    values, defaults = flatten_config(config), dict(_list_changed_defaults(config))
    replaced = {key: values[key] for key in defaults}
    updated = (f"{key}={value}" for key, value in defaults.items())
    # `local` replaces this setting with its own number of workers.
    reverted = [f"{WORKER_COUNT_KEY}=auto"] if source.is_local_run() else []
    config = load_config(overrides=[*overrides, *kept, *updated, *reverted], base=config)
    # `state` can follow a rollback or an unpinning that has removed the exported step's periods.
    return DerivedRun(config, overrides, extend_lineage(source, model.state, step), replaced)


def _list_changed_defaults(config: RunConfig) -> Iterator[tuple[str, int | str]]:
    """Yield each key that has an outdated default of releases up to 0.6.0, and its new value."""
    from stagewise.data.checks import has_conversations

    optimizer, default = config.optimizer, OptimizerConfig()
    names = "warmup_steps", "decay_steps", "decay_start_step", "restart_steps"
    if all(getattr(optimizer, name) == getattr(default, name) for name in names):
        yield "optimizer.warmup_steps", "auto"
        yield "optimizer.decay_steps", "auto"
    if config.data.mask_documents is False and not has_conversations(config):
        yield "data.mask_documents", "auto"
    values, defaults = flatten_config(config), flatten_config(RunConfig())
    for key in (WORKER_COUNT_KEY, "verification.auditor_count"):
        if values[key] == STORED_RUN_DEFAULTS[key]:
            yield key, defaults[key]


def update_initial_weights(
    run_directory: RunDirectory, source: RunDirectory, ended: LedgerState, config: RunConfig
) -> bool:
    """Export again if `source` committed or discarded steps before it ended. Return whether so."""
    from stagewise.deployment.committed_model import PROVENANCE_FILE_NAME

    derivation, checkpoint = read_derivation(run_directory), get_weights_path(run_directory)
    hashes = [stage.weights_hash for stage in ended.stages if stage]
    expected = Provenance(ended.committed_step_count, hashes)
    if not (derivation and derivation.needs_final_weights and hashes):
        return False
    if read_provenance(checkpoint) == expected:
        return False
    step = None if ended.committed_step_count else 0  # A rollback can end the run at step 0.
    tokenizer_name = derivation.tokenizer_name and str(checkpoint)
    with create_temporary_directory(run_directory.path, PARTIAL_PREFIX) as directory:
        staging, requested = directory / checkpoint.name, flatten_config(config)
        derived = export_initial_weights(source, step, staging, requested, tokenizer_name, False)
        if read_provenance(staging) != expected:
            raise DeploymentError(f"{source.path} has changed since its end. Repeat the command.")
        store_lineage(run_directory, derived.lineage)
        # The run file names `checkpoint`, so that must always exist. The provenance comes last.
        for path in sorted(staging.iterdir(), key=lambda path: path.name == PROVENANCE_FILE_NAME):
            rename_tree(path, checkpoint / path.name)
    return True


def read_provenance(checkpoint: Path) -> Provenance | None:
    """Return None if the file is missing or damaged."""
    from stagewise.deployment.committed_model import PROVENANCE_FILE_NAME

    try:
        content = (checkpoint / PROVENANCE_FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=Provenance)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def list_required_overrides(checkpoint: str, seed: int) -> list[str]:
    return [f"model.checkpoint={format_value(checkpoint)}", f"training.seed={seed}"]


def select_reader(source: RunConfig, config: RunConfig) -> RunConfig:
    """Only a source on which the weights have trained needs the reader of an earlier release."""
    if {item.path for item in source.data.sources} & {item.path for item in config.data.sources}:
        return config
    return replace(config, data=replace(config.data, reader_version=DataConfig().reader_version))


def _select_shape_changes(config: RunConfig, requested: SettingValues) -> dict[str, Any]:
    values = {key: requested[key] for key in requested if key.startswith(CHANGEABLE_KEY_PREFIXES)}
    fields = group_sections(values).get("model", {})
    model: ModelConfig = convert_settings(
        {"model": msgspec.to_builtins(config.model) | fields}
    ).model
    check_relations(replace(config, model=model))
    if model.vocabulary_size < config.model.vocabulary_size:
        remedy = f"the weights have {config.model.vocabulary_size} tokens. Use at least as many."
        raise SettingError("model.vocabulary_size", model.vocabulary_size, remedy)
    return {name: getattr(model, name) for name in fields}
