"""Keeps the arguments of `init` and `local` from undoing a `configure` or an edit of run.toml.

A key is *configured* if its value is not the one that arguments last gave it. Only a new `--set`,
or a file with the current `training.settings_revision`, changes such a key.
"""

from collections.abc import Sequence
from itertools import islice
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from stagewise.config import RunConfig
from stagewise.deployment.configuration.constraints import check_relations
from stagewise.deployment.configuration.launch_settings import list_recorded_settings
from stagewise.deployment.configuration.run_file import list_explicit_keys
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.files import write_json
from stagewise.protocol.records import Settings
from stagewise.protocol.settings import (
    HISTORY_KEY,
    REVISION_KEY,
    SettingValues,
    apply_stored_settings,
    describe_changes,
    flatten_config,
    migrate_settings,
)

FILE_NAME = "arguments.json"


class ArgumentHistory(msgspec.Struct, frozen=True):
    """The content of `FILE_NAME`."""

    values: SettingValues
    """The first settings, with the changes that arguments have made."""
    overrides: list[tuple[str, Any]] = []
    """The key and the value of every `--set` so far."""
    added_verifiers: set[str] = set()
    """The address of every `--add-verifier` so far."""
    format_version: Literal[1] = 1


class ResolvedArguments(NamedTuple):
    """The effect of one command's arguments."""

    config: RunConfig
    messages: list[str]
    history: ArgumentHistory | None

    def repeat_addition(self, first_index: int, addresses: Sequence[str]) -> list[str]:
        """Return the verifiers with `addresses`, except earlier ones that an edit has replaced.

        `first_index` is the number of addresses of `--verifier`.
        """
        verifiers = self.config.cluster.verifiers
        if self.history and not self.history.added_verifiers.issuperset(verifiers[first_index:]):
            addresses = [item for item in addresses if item not in self.history.added_verifiers]
        return [*verifiers, *(item for item in dict.fromkeys(addresses) if item not in verifiers)]

    def record_added_verifiers(self, addresses: Sequence[str]) -> None:
        if self.history is not None:
            self.history.added_verifiers.update(addresses)

    def store_history(self, run_directory: RunDirectory) -> None:
        if self.history is not None:
            write_json(run_directory.path / FILE_NAME, self.history)


def resolve_arguments(
    run_directory: RunDirectory,
    base: RunConfig | None,
    config: RunConfig,
    run_file: Path | None,
    overrides: Sequence[str],
    forced_keys: Sequence[str] = (),
) -> ResolvedArguments:
    """`config` is `base` with all arguments applied. `base` is None for a new directory."""
    requested = _get_values(config)
    override_keys = list_explicit_keys(None, overrides)
    pairs = [item for item in requested.items() if item[0] in override_keys]
    if base is None:
        return ResolvedArguments(config, [], ArgumentHistory(requested, pairs))
    current = _get_values(base)
    history = _read_stored_history(run_directory) or _infer_history(run_directory, current)
    if history is None:
        if changes := describe_changes(current, requested):
            raise DeploymentError(
                "no verifier answers to tell whether these arguments undo a later change "
                f"({'; '.join(changes)}). Omit them, and use `stagewise configure` later."
            )
        return ResolvedArguments(config, [], None)
    kept = {key: value for key, value in current.items() if history.values.get(key, value) != value}
    if REVISION_KEY in list_explicit_keys(run_file, overrides):
        if requested[REVISION_KEY] < current[REVISION_KEY]:
            kept |= {
                REVISION_KEY: current[REVISION_KEY],
                HISTORY_KEY: base.training.settings_history,
            }
        else:
            kept = {key: value for key, value in kept.items() if key in override_keys}
    new_keys = {key for key, value in pairs if (key, value) not in history.overrides}
    kept = {key: value for key, value in kept.items() if key not in (*new_keys, *forced_keys)}
    if (requested | kept)["model.checkpoint"] != current["model.checkpoint"]:  # It sets the shape.
        kept = {key: value for key, value in kept.items() if not key.startswith("model.")}
    values = requested | kept
    messages = [f"Changed {change}." for change in describe_changes(current, values)] + [
        f"Kept from a later change: {change}. To undo it, edit run.toml."
        for change in describe_changes(requested, kept)
    ]
    changed = {key: values[key] for key in current if values[key] != current[key]}
    history = _extend_history(history, current | history.values | changed, pairs)
    check_relations(config := apply_stored_settings(config, values))
    return ResolvedArguments(config, messages, history)


def has_argument_history(run_directory: RunDirectory) -> bool:
    return _read_stored_history(run_directory) is not None


def withdraws_added_verifiers(
    run_directory: RunDirectory, base: RunConfig, config: RunConfig
) -> bool:
    """Return whether `config` lacks only trailing verifiers of `base` that no edit has added."""
    count = len(config.cluster.verifiers)
    if config.cluster.verifiers != base.cluster.verifiers[:count]:
        return False
    history = _read_stored_history(run_directory)
    return history is None or history.added_verifiers.issuperset(base.cluster.verifiers[count:])


def _get_values(config: RunConfig) -> SettingValues:
    return {key: value for key, value in flatten_config(config).items() if key != HISTORY_KEY}


def _extend_history(
    history: ArgumentHistory, values: SettingValues, overrides: list[tuple[str, Any]]
) -> ArgumentHistory:
    added = [item for item in overrides if item not in history.overrides]
    return ArgumentHistory(
        history.values | values, history.overrides + added, history.added_verifiers
    )


def _read_stored_history(run_directory: RunDirectory) -> ArgumentHistory | None:
    """A damaged file counts as a missing one, which the ledger replaces."""
    try:
        content = (run_directory.path / FILE_NAME).read_bytes()
        return msgspec.json.decode(content, type=ArgumentHistory)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return None


def _infer_history(run_directory: RunDirectory, current: SettingValues) -> ArgumentHistory | None:
    """Take each key that has changed as configured, and each recorded value as a `--set`."""
    if not current[REVISION_KEY]:
        recorded = [current]
    elif run_directory.has_ledger():
        recorded = list_recorded_settings(run_directory)
    else:
        with open_ledger(run_directory) as ledger:  # The whole ledger is too large to download.
            records = (entry.decode_record() for entry in ledger.iterate_entries())
            recorded = [*islice((item.values for item in records if isinstance(item, Settings)), 1)]
    if not recorded:
        return None
    if (bundle := run_directory.get_bundle(FIRST_COORDINATOR_NAME)).run_file.exists():
        written = _get_values(bundle.read_config())  # The ledger lacks the keys of the nodes.
        recorded[0] = written | recorded[0] if current[REVISION_KEY] else written
    history = ArgumentHistory(migrate_settings(recorded[0]))
    for values in recorded:
        history = _extend_history(history, {}, list(values.items()))
    return history
