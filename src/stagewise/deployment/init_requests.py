"""Keeps a repeated argument of `init` from undoing a later change of its setting."""

from collections.abc import Set

import msgspec

from stagewise.config import RunConfig
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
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
    kept = {
        key: current[key] for key in previous if key in current and previous[key] == requested[key]
    }
    return apply_stored_settings(config, requested | kept), describe_changes(requested, kept)


def store_requests(run_directory: RunDirectory, config: RunConfig, keys: Set[str]) -> None:
    requested = {key: value for key, value in get_shared_settings(config).items() if key in keys}
    write_json(run_directory.path / FILE_NAME, _read_requests(run_directory) | requested)


def _read_requests(run_directory: RunDirectory) -> SettingValues:
    path = run_directory.path / FILE_NAME
    return msgspec.json.decode(path.read_bytes(), type=SettingValues) if path.exists() else {}
