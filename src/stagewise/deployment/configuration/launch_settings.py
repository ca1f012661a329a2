"""Keeps what the operator of a local run asked for apart from what `local` derives."""

from pathlib import Path
from typing import Literal

import msgspec
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.detection.quorum import compute_quorum
from stagewise.files import write_json
from stagewise.protocol.records import Settings
from stagewise.protocol.settings import (
    REVISION_KEY,
    SettingValues,
    apply_stored_settings,
    get_shared_settings,
)
from stagewise.storage.files import read_records
from stagewise.storage.settings import assign_revision

QUORUM_KEY = "verification.min_live_workers"
WORKER_COUNT_KEY = "scheduling.min_workers_per_stage"


class LaunchSettings(msgspec.Struct, frozen=True):
    """The content of `launcher/settings.json`."""

    max_worker_count: int = 0
    lowered_quorum: int | None = None
    """The `min_live_workers` that the last launch derived from its number of workers."""
    requested_quorum: int | Literal["auto"] = "auto"
    checkpoint: str | None = None
    """The `model.checkpoint` of the last launch."""
    format_version: Literal[1] = 1
    recorded_lowered_quorum: tuple[int, int] | None = None
    """The ledger's settings revision and `min_live_workers` at the last launch, if that value was
    derived. They stay in force if the launch ends before it records its own."""


def read_launch_settings(run_directory: RunDirectory) -> LaunchSettings:
    if (path := _get_path(run_directory)).exists():
        return msgspec.json.decode(path.read_bytes(), type=LaunchSettings)
    if not (run_directory.launcher_directory.exists() and run_directory.has_ledger()):
        return LaunchSettings()
    worker_count = run_directory.read_config().local.workers_per_stage
    history = list_recorded_settings(run_directory)
    state, member_count = read_longest_ledger(run_directory)[1], worker_count
    if state.copy_id:  # The volunteers of a backup are members, and cannot reach its trial.
        counts = *state.enrolment_counts.values(), *map(len, state.eligible_worker_ids)
        member_count = max(worker_count, *counts)
    settings = LaunchSettings(member_count, 1 if worker_count == 1 else None)
    # Release 0.4.0 lowered the value for a launch with one worker, or with fewer than before.
    previous: SettingValues = {QUORUM_KEY: "auto", WORKER_COUNT_KEY: 2}
    for values in history:
        if values[WORKER_COUNT_KEY] == "auto":  # `local` records a number.
            continue
        count, quorum = values[WORKER_COUNT_KEY], values[QUORUM_KEY]
        settings = replace(settings, max_worker_count=max(settings.max_worker_count, count))
        if (
            quorum != previous[QUORUM_KEY]
            and quorum != "auto"
            and count < previous[WORKER_COUNT_KEY]
        ):
            settings = replace(settings, lowered_quorum=quorum)
        previous = values
    return settings


def list_recorded_settings(run_directory: RunDirectory) -> list[SettingValues]:
    directory, _ = read_longest_ledger(run_directory)
    records = read_records(directory) if directory else ()
    return [item.values for item in records if isinstance(item, Settings)]


def write_launch_settings(run_directory: RunDirectory, settings: LaunchSettings) -> None:
    write_json(_get_path(run_directory), settings)


def restore_quorum(run_directory: RunDirectory, config: RunConfig) -> RunConfig:
    """Return `config` with the `min_live_workers` that the operator chose."""
    settings = read_launch_settings(run_directory)
    if not _is_derived(settings, get_shared_settings(config)):
        return config
    return _replace_quorum(config, settings.requested_quorum)


def revert_derived_settings(
    source: RunDirectory, recorded: SettingValues, deployed: RunConfig
) -> Settings | None:
    """Return the record that undoes what a local run in `source` has derived, if that is needed.

    `recorded` are the settings in its ledger, and `deployed` is a run file of the deployment.
    """
    if not (recorded and source.is_local_run()):
        return None
    config = restore_quorum(source, apply_stored_settings(deployed, recorded))
    worker_count = deployed.scheduling.min_workers_per_stage
    config = replace(
        config, scheduling=replace(config.scheduling, min_workers_per_stage=worker_count)
    )
    values = get_shared_settings(assign_revision(config, recorded))
    return Settings(values) if values[REVISION_KEY] > recorded[REVISION_KEY] else None


def note_recorded_quorum(settings: LaunchSettings, recorded: SettingValues) -> LaunchSettings:
    """Call it before `lower_quorum` replaces the value that identifies `recorded` as derived."""
    is_derived = recorded and _is_derived(settings, recorded)
    pair = (recorded[REVISION_KEY], recorded[QUORUM_KEY]) if is_derived else None
    return replace(settings, recorded_lowered_quorum=pair)


def _is_derived(settings: LaunchSettings, values: SettingValues) -> bool:
    return (
        values[QUORUM_KEY] == settings.lowered_quorum
        or (values[REVISION_KEY], values[QUORUM_KEY]) == settings.recorded_lowered_quorum
    )


def list_quorum_overrides(run_file: Path | None) -> list[str]:
    """Return the override that removes a derived value, if `run_file` is that of a local run."""
    if run_file is None or not _get_path(source := RunDirectory(run_file.parent)).exists():
        return []
    config = source.read_config()
    if run_file != source.run_file or (restored := restore_quorum(source, config)) == config:
        return []
    return [f"{QUORUM_KEY}={restored.verification.min_live_workers}"]


def list_worker_count_overrides(run_file: Path | None) -> list[str]:
    """Return the override that removes the `min_workers_per_stage` of a local run's `run_file`."""
    if run_file is None:
        return []
    source = RunDirectory(run_file.parent)
    if run_file != source.run_file or not source.is_local_run():
        return []
    config = source.read_config()
    is_derived = config.scheduling.min_workers_per_stage == config.local.workers_per_stage
    return [f"{WORKER_COUNT_KEY}=auto"] if is_derived else []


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


def _replace_quorum(config: RunConfig, value: int | Literal["auto"]) -> RunConfig:
    return replace(config, verification=replace(config.verification, min_live_workers=value))


def _get_path(run_directory: RunDirectory) -> Path:
    return run_directory.launcher_directory / "settings.json"
