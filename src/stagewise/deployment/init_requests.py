"""Keeps a repeated argument of `init` from undoing a later change of its setting."""

from collections.abc import Set

import msgspec

from stagewise.config import RunConfig
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.protocol.records import Settings
from stagewise.protocol.settings import (
    SettingValues,
    apply_stored_settings,
    describe_changes,
    get_shared_settings,
)

FILE_NAME = "init-requests.json"


def ignore_repeated_requests(
    run_directory: RunDirectory, base: RunConfig, config: RunConfig
) -> tuple[RunConfig, list[str]]:
    """Take each value that an earlier `init` requested from `base`. Also return the differences."""
    previous = _read_requests(run_directory)
    current, requested = get_shared_settings(base), get_shared_settings(config)
    if previous is None:
        if changes := describe_changes(current, requested):
            raise DeploymentError(
                f"no verifier answers to tell whether these arguments undo a later change "
                f"({'; '.join(changes)}). Omit them, or edit {run_directory.run_file}."
            )
        return config, []
    kept = {
        key: current[key] for key in previous if key in current and previous[key] == requested[key]
    }
    return apply_stored_settings(config, requested | kept), describe_changes(requested, kept)


def store_requests(run_directory: RunDirectory, config: RunConfig, keys: Set[str]) -> None:
    requested = {key: value for key, value in get_shared_settings(config).items() if key in keys}
    if (previous := _read_requests(run_directory)) is not None:
        write_json(run_directory.path / FILE_NAME, previous | requested)


def _read_requests(run_directory: RunDirectory) -> SettingValues | None:
    """Release 0.4.0 stored none, so use the ledger's first settings. None means unknown."""
    if (path := run_directory.path / FILE_NAME).exists():
        return msgspec.json.decode(path.read_bytes(), type=SettingValues)
    is_changed = run_directory.read_config().training.settings_revision > 0
    if run_directory.new_run_marker.exists() or not is_changed:
        return {}
    with open_ledger(run_directory) as ledger:
        records = (entry.decode_record() for entry in ledger.iterate_entries())
        return next((record.values for record in records if isinstance(record, Settings)), None)
