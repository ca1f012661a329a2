"""Keeps what the operator of a local run asked for apart from what `local` and `configure` set."""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.deployment.run_directory import RunDirectory
from stagewise.detection.membership import compute_quorum
from stagewise.files import write_json
from stagewise.protocol.settings import (
    REVISION_KEY,
    SettingValues,
    apply_stored_settings,
    describe_changes,
    get_shared_settings,
)


class LaunchSettings(msgspec.Struct, frozen=True):
    """The content of `launcher/settings.json`."""

    max_worker_count: int = 0
    lowered_quorum: int | None = None
    """The `min_live_workers` that the last launch derived from its number of workers."""
    requested_quorum: int | Literal["auto"] = "auto"
    launched: SettingValues = {}
    superseded: SettingValues = {}
    """The values of earlier launches that `configure` has replaced."""
    format_version: Literal[1] = 1


def read_launch_settings(run_directory: RunDirectory) -> LaunchSettings:
    if (path := _get_path(run_directory)).exists():
        return msgspec.json.decode(path.read_bytes(), type=LaunchSettings)
    if not (run_directory.launcher_directory.exists() and run_directory.has_ledger()):
        return LaunchSettings()
    worker_count = run_directory.read_config().local.workers_per_stage
    return LaunchSettings(worker_count, 1 if worker_count == 1 else None)


def write_launch_settings(run_directory: RunDirectory, settings: LaunchSettings) -> None:
    write_json(_get_path(run_directory), settings)


def restore_quorum(run_directory: RunDirectory, config: RunConfig) -> RunConfig:
    """Return `config` with the `min_live_workers` that the operator chose."""
    settings = read_launch_settings(run_directory)
    if config.verification.min_live_workers != settings.lowered_quorum:
        return config
    return _replace_quorum(config, settings.requested_quorum)


def lower_quorum(settings: LaunchSettings, config: RunConfig) -> tuple[LaunchSettings, RunConfig]:
    """Let the workers of this launch commit. The operator trusts them, however few they are."""
    worker_count, verification = config.local.workers_per_stage, config.verification
    # The workers that no longer start remain members of their stages.
    member_count = max(worker_count, settings.max_worker_count)
    previous, current = (
        compute_quorum(count, count, verification).required_count
        for count in (member_count, worker_count)
    )
    lowered = min(current, worker_count)
    is_needed = lowered < previous and worker_count < 2 * previous - 1
    settings = replace(
        settings,
        max_worker_count=member_count,
        lowered_quorum=lowered if is_needed else None,
        requested_quorum=verification.min_live_workers,
    )
    return settings, _replace_quorum(config, lowered) if is_needed else config


def find_superseded_values(settings: LaunchSettings, recorded: SettingValues) -> SettingValues:
    changed = {key: old for key, old in settings.launched.items() if recorded.get(key, old) != old}
    if recorded.get(REVISION_KEY, 0) <= changed.pop(REVISION_KEY, recorded.get(REVISION_KEY, 0)):
        return settings.superseded
    return changed | settings.superseded


def keep_configured_values(
    run_directory: RunDirectory, recorded: SettingValues, config: RunConfig
) -> tuple[RunConfig, list[str]]:
    """Let a repeated command undo no `configure`. Also return the changes that stay."""
    superseded = find_superseded_values(read_launch_settings(run_directory), recorded)
    requested = get_shared_settings(config)
    stored = get_shared_settings(run_directory.read_config())
    is_file_current = stored[REVISION_KEY] == recorded.get(REVISION_KEY)
    kept = {
        key: recorded[key]
        for key, old in superseded.items()
        if requested[key] == old and not (is_file_current and stored[key] == old)
    }
    return apply_stored_settings(config, requested | kept), describe_changes(requested, kept)


def _replace_quorum(config: RunConfig, value: int | Literal["auto"]) -> RunConfig:
    return replace(config, verification=replace(config.verification, min_live_workers=value))


def _get_path(run_directory: RunDirectory) -> Path:
    return run_directory.launcher_directory / "settings.json"
