"""Starts a run's nodes from a backup, with the facts of the lost history that must outlive it."""

import asyncio
import time
from collections.abc import Collection, Iterable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

from stagewise.deployment.backups.backup_files import (
    list_neighbours,
    open_backup_files,
    read_later_manifest,
)
from stagewise.deployment.backups.carried_records import list_carried_records
from stagewise.deployment.backups.layout import (
    Manifest,
    read_backup,
    write_ledger,
)
from stagewise.deployment.backups.local_copy import create_copy, needs_copy
from stagewise.deployment.backups.survivors import SurvivingExclusions
from stagewise.deployment.configuration.launch_settings import revert_derived_settings
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.members import has_confirmed_members, read_members
from stagewise.deployment.run_directory import (
    FIRST_COORDINATOR_NAME,
    RunDirectory,
)
from stagewise.deployment.transfers.blob_transfer import transfer_blobs
from stagewise.deployment.transfers.object_store import Location
from stagewise.files import (
    replace_file,
    sync_directory,
)
from stagewise.protocol.records import (
    BlobId,
    CheckpointPin,
    Eviction,
    Record,
    Restore,
    Revocation,
)
from stagewise.storage.entry import Entry, create_entry
from stagewise.storage.errors import BlobUnavailableError, StorageError
from stagewise.storage.files import iterate_entries, read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.machines import Membership
from stagewise.storage.membership import apply_member_changes
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME, LedgerFile
from stagewise.transport.peers import (
    get_verifier_addresses,
    get_verifier_index,
    merge_members,
    select_members,
)

UNREADABLE_ADVICE = (
    "Nothing was restored, because evicted workers could return. Make these sources readable, or "
    "pass --allow-outdated to use what can be read, and repeat the other evictions and revocations "
    "before `stagewise resume`."
)


class RestoreResult(NamedTuple):
    """What `restore_backup` added to the backup."""

    manifest: Manifest
    is_paused: bool
    eviction_count: int
    revocation_count: int
    pin_count: int
    verifier_names: list[str]
    successor_id: str | None
    """Set if the run had ended. It then stays so."""
    warnings: list[str]


def restore_backup(
    source: Location,
    run_directory: RunDirectory,
    is_paused: bool,
    survivors: Sequence[Path] = (),
    allows_outdated: bool = False,
) -> RestoreResult:
    """Fill the verifiers of `run_directory`, from which the other nodes copy what they need.

    `survivors` are further directories that may have later evictions and revocations. Without
    `allows_outdated`, an unreadable source of those is an error, and so is a damaged pinned step.
    """
    with open_backup_files(source) as backup:
        manifest, state = read_backup(source, backup)
        if needs_copy(run_directory):
            create_copy(RunDirectory(backup), state.verifiers, run_directory.path.resolve())
        names = _check_destination(run_directory, manifest)
        exclusions = _collect_exclusions(source, backup, manifest, state, run_directory, survivors)
        if exclusions.errors and not allows_outdated:
            raise DeploymentError("\n".join([*exclusions.errors, UNREADABLE_ADVICE]))
        recorded = state.verifiers or RunDirectory(backup).read_config().cluster.verifiers
        members = _select_members(recorded, exclusions.latest_state, run_directory, names)
        cluster = select_members(run_directory.read_config().cluster, members)
        holder_names = [name for name in names if name in get_verifier_addresses(cluster)]
        damaged_steps = _copy_steps(
            source, run_directory, state, holder_names, manifest.omitted_steps, allows_outdated
        )
        omitted_steps = *manifest.omitted_steps, *damaged_steps
        _rename_monitoring_directories(run_directory)
        # No source shows that it is complete. Only a local run's workers are all the operator's.
        is_bundle = FIRST_COORDINATOR_NAME not in run_directory.list_credential_names()
        is_paused |= is_bundle or bool(exclusions.list_warnings())
        verifiers = () if members == recorded else cluster.verifiers
        copy_id, history_id = run_directory.read_copy_id(), exclusions.last_history_id
        restore = Restore(manifest.unix_time, copy_id, verifiers, history_id)
        succession = exclusions.find_succession(cluster.verifiers)
        settings = None
        if is_bundle:  # The backup may be of a trial.
            deployed = run_directory.read_config()
            settings = revert_derived_settings(RunDirectory(backup), state.settings, deployed)
        records = list_carried_records(
            state, restore, omitted_steps, exclusions, succession, is_paused, settings
        )
        for name in names:
            directory = run_directory.get_node_directory(name)
            # SQLite would apply the WAL of an earlier ledger, here or in a copy of `directory`.
            replace_file(directory / f"{LEDGER_FILE_NAME}-wal", b"")
            write_ledger(directory, _extend_ledger(backup, state, records))
    return RestoreResult(
        manifest,
        is_paused or state.is_paused,
        sum(isinstance(record, Eviction) for record in records),
        sum(len(record.invitation_ids) for record in records if isinstance(record, Revocation)),
        sum(record.is_pinned for record in records if isinstance(record, CheckpointPin)),
        list(get_verifier_addresses(cluster)),
        succession.run_id if succession else None,
        exclusions.list_warnings()
        + [f"the restore omits the damaged pinned step {step}." for step in damaged_steps],
    )


def _copy_steps(
    source: Location,
    run_directory: RunDirectory,
    state: LedgerState,
    verifier_names: list[str],
    omitted_steps: Collection[int],
    allows_outdated: bool,
) -> list[int]:
    """Copy the last step and the pinned ones. Return the pinned steps that are damaged."""
    current = [state.get_current_blobs(index) for index in range(len(state.holders))]
    _copy_blobs(source, run_directory, _assign_blobs(state, verifier_names, current))
    damaged_steps = []
    for step, stages in state.get_retained_stages().items():
        if step not in state.pinned_steps or step in omitted_steps:
            continue
        remaining = [
            [blob_id for blob_id in stage.blob_ids if blob_id not in copied_ids]
            for stage, copied_ids in zip(stages, current, strict=True)
        ]
        try:
            _copy_blobs(source, run_directory, _assign_blobs(state, verifier_names, remaining))
        except DeploymentError as error:
            if not allows_outdated:
                raise DeploymentError(
                    f"{error}. To restore without the pinned step {step}, pass --allow-outdated."
                ) from error
            damaged_steps.append(step)
    return damaged_steps


def _copy_blobs(
    source: Location, run_directory: RunDirectory, assigned: dict[str, list[BlobId]]
) -> None:
    sources = [source]
    for name, blob_ids in assigned.items():
        try:
            directory = run_directory.get_node_directory(name)
            asyncio.run(transfer_blobs(run_directory, blob_ids, sources, directory))
            sources.insert(0, directory)
        except BlobUnavailableError as error:
            raise DeploymentError(f"{source} has a damaged or missing blob, and {error}") from error


def _rename_monitoring_directories(run_directory: RunDirectory) -> None:
    """Monitoring outputs would skip the new records, whose indices they have already seen."""
    for name in run_directory.list_credential_names():
        if (directory := run_directory.get_monitoring_directory(name)).exists():
            directory.rename(f"{directory}.before-restore-{time.time():.0f}")
            sync_directory(directory.parent)


def _select_members(
    recorded: tuple[str, ...],
    latest: LedgerState,
    run_directory: RunDirectory,
    verifier_names: list[str],
) -> tuple[str, ...]:
    """Return the verifiers that the lost history had accepted. `recorded` are the backup's."""
    cluster = run_directory.read_config().cluster
    # The restored verifier must be a member, because nothing else has the ledger.
    count = 1 + min(map(get_verifier_index, verifier_names))
    stored = read_members(run_directory)
    if has_confirmed_members(run_directory):
        recorded = merge_members(recorded, stored)
    stored = (*stored, *cluster.verifiers[len(stored) : count])
    members = apply_member_changes(
        cluster, Membership(latest.verifiers, latest.topology), recorded, stored
    )
    remaining = get_verifier_addresses(select_members(cluster, members))
    if remaining.keys().isdisjoint(verifier_names):
        raise DeploymentError(
            f"{verifier_names[0]} was removed from the run. Restore into {' or '.join(remaining)}."
        )
    return members


def _collect_exclusions(
    source: Location,
    backup: Path,
    manifest: Manifest,
    state: LedgerState,
    run_directory: RunDirectory,
    survivors: Sequence[Path],
) -> SurvivingExclusions:
    exclusions = SurvivingExclusions(
        state, run_directory.read_copy_id(), run_directory.load_any_credentials()
    )
    exclusions.read_etcd(run_directory.read_config().cluster, run_directory.read_external_id())
    exclusions.read_directory(RunDirectory(backup).exclusions_directory)
    exclusions.read_directory(run_directory.path)
    if manifest.source_directory is not None:
        exclusions.read_directory(Path(manifest.source_directory))
    for directory in survivors:
        exclusions.read_directory(directory, accepts_copies=True)
    later_backups = []
    with exclusions.report_error(f"a backup beside {source}"):
        for neighbour in list_neighbours(source):
            with exclusions.report_error(neighbour):
                if other := read_later_manifest(neighbour, manifest.unix_time):
                    later_backups.append((other, neighbour))
    # In this order, the backup of an ended phase names the run ID of the next one.
    for other, neighbour in sorted(later_backups, key=lambda item: item[0].unix_time):
        if other.run_id in exclusions.list_phase_ids():
            with exclusions.report_error(neighbour), open_backup_files(neighbour) as directory:
                exclusions.read_directory(directory)
    exclusions.add_later_phases()
    return exclusions


def _check_destination(run_directory: RunDirectory, manifest: Manifest) -> list[str]:
    """Return the verifiers of `run_directory`. Refuse to replace or contradict a ledger."""
    names = [name for name in run_directory.list_credential_names() if name.startswith("verifier")]
    if not names:
        raise DeploymentError(
            f"{run_directory.path} has no credentials of a verifier. Restore into a verifier's "
            "bundle on its machine, or into a new directory for `stagewise local`."
        )
    if (run_id := run_directory.load_any_credentials().run_id) != manifest.run_id:
        raise DeploymentError(
            f"the backup is of run {manifest.run_id}, but {run_directory.path} is of run {run_id}"
        )
    _quarantine_partial_restore(run_directory, names)
    if run_directory.has_ledger():
        raise DeploymentError(
            f"{run_directory.path} has a ledger, which may be newer than the backup. To discard "
            "it, stop the run and move nodes/ away."
        )
    with open_ledger(run_directory) as ledger:
        if ledger.state.epoch:
            raise DeploymentError(
                f"{ledger.running_names[0]} is running with a ledger of "
                f"{ledger.state.committed_step_count:,} steps, which an empty node copies by "
                "itself. To discard it, stop every trusted node and move its nodes/ away."
            )
    return names


def _quarantine_partial_restore(run_directory: RunDirectory, verifier_names: list[str]) -> None:
    """Undo a restore that was interrupted between two verifiers, unless the run has started."""
    paths = list(run_directory.path.glob(f"nodes/*/{LEDGER_FILE_NAME}"))
    if {path.parent.name for path in paths} < set(verifier_names):
        with suppress(StorageError):
            if all(read_state(path.parent).needs_unused_epoch for path in paths):
                for path in paths:
                    LedgerFile(path.parent).quarantine_file()


def _assign_blobs(
    state: LedgerState, verifier_names: list[str], stage_blobs: list[list[BlobId]]
) -> dict[str, list[BlobId]]:
    """Give each stage to its holders among `verifier_names`, or else to the first of these."""
    assigned: dict[str, list[BlobId]] = {name: [] for name in verifier_names}
    for stage_index, holders in enumerate(state.holders):
        for name in assigned.keys() & holders or verifier_names[:1]:
            assigned[name] += stage_blobs[stage_index]
    return {name: list(dict.fromkeys(blob_ids)) for name, blob_ids in assigned.items()}


def _extend_ledger(backup: Path, state: LedgerState, records: Sequence[Record]) -> Iterable[Entry]:
    with closing(LedgerFile(backup, is_read_only=True)) as file:
        yield from iterate_entries(file, 0, state.length)
    previous_hash = state.head_hash
    for index, record in enumerate(records, state.length):
        yield (entry := create_entry(index, state.epoch, previous_hash, record))
        previous_hash = entry.hash
