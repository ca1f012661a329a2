"""Decides between the settings in the ledger and those in a coordinator's run file.

A run file wins only if it has a higher `training.settings_revision`, and descends from the ledger's
settings. So a coordinator with an outdated file cannot undo a change when it takes the lead.
"""

import msgspec
from msgspec.structs import replace

from stagewise.config import ModelConfig, RunConfig
from stagewise.protocol.settings import (
    FIXED_KEY_PREFIXES,
    REVISION_KEY,
    SettingValues,
    apply_stored_settings,
    describe_changes,
    flatten_sections,
    get_history_suffix,
    get_shared_settings,
    hash_config,
    migrate_settings,
)
from stagewise.storage.errors import RecordError, SettingsConflictError


def select_latest_config(recorded: SettingValues, file_config: RunConfig) -> RunConfig:
    """Return the configuration with which a coordinator leads."""
    if not recorded:
        return file_config
    is_newer = file_config.training.settings_revision > recorded[REVISION_KEY]
    if is_newer and is_based_on(file_config, recorded):
        return file_config
    return apply_stored_settings(file_config, recorded)


def identify_settings(values: SettingValues) -> str:
    """Return an item of `training.settings_history`, whichever release stored `values`."""
    settings_hash = hash_config(apply_stored_settings(RunConfig(), values))
    return f"{values[REVISION_KEY]}:{settings_hash}{get_history_suffix()}"


def is_based_on(file_config: RunConfig, recorded: SettingValues) -> bool:
    """Return whether the author of `file_config` knew `recorded`.

    A revision that differs from that of the history was entered by the operator, who says so.
    Only a restored ledger has a revision from before the history.
    """
    history, revision = (
        file_config.training.settings_history,
        file_config.training.settings_revision,
    )
    if history and history[-1].startswith(f"{revision}:"):
        first_revision, _, _ = history[0].partition(":")
        is_restored = first_revision.isdecimal() and recorded[REVISION_KEY] < int(first_revision)
        return is_restored or identify_settings(recorded) in history
    return revision >= recorded[REVISION_KEY]


def is_change_ignored(file_config: RunConfig, recorded: SettingValues) -> bool:
    """Return whether `init` wrote `file_config` without knowing a change that `recorded` has."""
    history = file_config.training.settings_history
    return bool(
        recorded
        and history
        and file_config.training.settings_revision >= recorded[REVISION_KEY]
        and history[-1] == identify_settings(get_shared_settings(file_config))
        and not is_based_on(file_config, recorded)
    )


def validate_settings(model: ModelConfig, recorded: SettingValues, new: SettingValues) -> None:
    """Raise `RecordError` unless `new` may follow `recorded` in a run of `model`."""
    try:
        apply_stored_settings(RunConfig(), new)
    except msgspec.ValidationError as error:
        raise RecordError(f"the settings are invalid: {error}") from None
    previous = flatten_sections({"model": msgspec.json.decode(msgspec.json.encode(model))})
    if recorded:
        previous |= migrate_settings(recorded)
    changes = describe_changes(previous, new)
    if fixed_changes := [change for change in changes if change.startswith(FIXED_KEY_PREFIXES)]:
        raise RecordError(f"a run that has started cannot change {'; '.join(fixed_changes)}")
    revision = recorded.get(REVISION_KEY, 0)
    if new.get(REVISION_KEY, -1) < revision + bool(changes):
        raise RecordError(
            f"the run has {REVISION_KEY} = {revision}, and a change needs a higher one "
            f"({'; '.join(changes)})"
        )


def check_file_settings(
    model: ModelConfig, recorded: SettingValues, file_config: RunConfig
) -> None:
    """Raise `SettingsConflictError` unless `file_config` is older, equal or a valid successor."""
    if file_config.training.settings_revision < recorded.get(REVISION_KEY, 0):
        return
    if is_change_ignored(file_config, recorded):
        return
    try:
        validate_settings(model, recorded, get_shared_settings(file_config))
    except RecordError as error:
        raise SettingsConflictError(
            f"the run file differs from the ledger: {error}. Restore the file, and change "
            "settings with `stagewise configure` or `stagewise init`."
        ) from None


def assign_revision(config: RunConfig, *predecessors: SettingValues) -> RunConfig:
    """Return `config` with a revision above that of each predecessor from which it differs."""
    values, revision = get_shared_settings(config), config.training.settings_revision
    for previous in filter(None, predecessors):
        has_changes = bool(describe_changes(migrate_settings(previous), values))
        revision = max(revision, previous[REVISION_KEY] + has_changes)
    return replace(config, training=replace(config.training, settings_revision=revision))
