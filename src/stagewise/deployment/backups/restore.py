"""Starts a run's nodes from a backup, with the facts of the lost history that must outlive it."""

import asyncio
import time
from collections.abc import Collection, Iterable, Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from stagewise.deployment.access.exclusions import (
    list_missing_evictions,
    split_invitation_ids,
)
from stagewise.deployment.backups.backup_files import list_neighbours, open_backup_files
from stagewise.deployment.backups.layout import (
    Manifest,
    is_empty,
    read_backup,
    write_ledger,
)
from stagewise.deployment.backups.local_copy import create_copy
from stagewise.deployment.backups.survivors import SurvivingExclusions
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.members import read_members
from stagewise.deployment.run_directory import (
    FIRST_COORDINATOR_NAME,
    RunDirectory,
)
from stagewise.deployment.transfers.blob_transfer import transfer_blobs
from stagewise.deployment.transfers.object_store import Location
from stagewise.files import (
    sync_directory,
)
from stagewise.protocol.records import (
    BlobId,
    CheckpointPin,
    Eviction,
    Pause,
    Record,
    Restore,
    Revocation,
)
from stagewise.storage.entry import Entry, create_entry
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.files import iterate_entries
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.machines import Membership
from stagewise.storage.membership import apply_member_changes
from stagewise.storage.sqlite_log import LedgerFile
from stagewise.transport.peers import (
    get_verifier_addresses,
    get_verifier_index,
    list_removed_verifiers,
    select_members,
)


class RestoreResult(NamedTuple):
    """What `restore_backup` added to the backup."""

    manifest: Manifest
    is_paused: bool
    eviction_count: int
    revocation_count: int
    verifier_names: list[str]
    warnings: list[str]


def restore_backup(
    source: Location, run_directory: RunDirectory, is_paused: bool, survivors: Sequence[Path] = ()
) -> RestoreResult:
    """Fill the verifiers of `run_directory`, from which the other nodes copy what they need.

    `survivors` are further directories that may have later evictions and revocations.
    """
    with open_backup_files(source) as backup:
        return _restore_files(source, backup, run_directory, is_paused, survivors)


def _restore_files(
    source: Location,
    backup: Path,
    run_directory: RunDirectory,
    is_paused: bool,
    survivors: Sequence[Path],
) -> RestoreResult:
    """`backup` has the files of `source`, except perhaps the blobs."""
    manifest, state = read_backup(source, backup)
    if is_empty(run_directory.path):
        create_copy(RunDirectory(backup), state.verifiers, run_directory.path.resolve())
    verifier_names = _check_destination(run_directory, manifest)
    exclusions = _collect_exclusions(source, backup, manifest, state, run_directory, survivors)
    recorded = state.verifiers or RunDirectory(backup).read_config().cluster.verifiers
    members = _select_members(recorded, exclusions.latest_state, run_directory, verifier_names)
    holder_names = [name for name in verifier_names if name not in list_removed_verifiers(members)]
    cluster, sources = run_directory.read_config().cluster, [source]
    for name, blob_ids in _assign_blobs(state, holder_names, manifest.omitted_steps).items():
        try:
            directory = run_directory.get_node_directory(name)
            asyncio.run(transfer_blobs(run_directory, blob_ids, sources, directory))
            sources.insert(0, directory)
        except BlobUnavailableError as error:
            raise DeploymentError(f"{source} has a damaged or missing blob, and {error}") from error
    # Monitoring outputs would skip the new records, whose indices they have already seen.
    for name in run_directory.list_credential_names():
        if (directory := run_directory.get_monitoring_directory(name)).exists():
            directory.rename(f"{directory}.before-restore-{time.time():.0f}")
            sync_directory(directory.parent)
    # No source shows that it is complete. Only a local run's workers are all the operator's own.
    is_paused |= FIRST_COORDINATOR_NAME not in run_directory.list_credential_names()
    is_paused |= bool(exclusions.list_warnings())
    decisions = list_missing_evictions(state, exclusions.invitations, exclusions.evicted_keys)
    unused_ids = sorted(exclusions.invitations.keys() - state.used_invitation_ids)
    verifiers = () if members == recorded else select_members(cluster, members).verifiers
    restore = Restore(manifest.unix_time, run_directory.read_copy_id())
    records = [
        # `Restore` keeps exactly the checkpoints that are pinned at that point.
        *(CheckpointPin(step, is_pinned=False) for step in manifest.omitted_steps),
        restore,
        *([Pause(True)] if is_paused else []),
        *(Eviction((decision,)) for decision in decisions),
        *map(Revocation, split_invitation_ids(unused_ids)),
    ]
    if keys := exclusions.evicted_keys.difference(state.workers_by_key, state.revoked_keys):
        records.append(Revocation((), tuple(sorted(keys))))
    # It comes last, so that the ledger of a verifier with fewer sources is a prefix of this one.
    if verifiers or exclusions.last_history_id > state.history_id:
        records.append(
            Restore(manifest.unix_time, restore.copy_id, verifiers, exclusions.last_history_id)
        )
    for name in verifier_names:
        write_ledger(run_directory.get_node_directory(name), _extend_ledger(backup, state, records))
    counts = len(decisions), len(unused_ids)
    names = list(get_verifier_addresses(select_members(cluster, members)))
    return RestoreResult(
        manifest, is_paused or state.is_paused, *counts, names, exclusions.list_warnings()
    )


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
    exclusions = SurvivingExclusions(state, run_directory.read_copy_id())
    exclusions.read_etcd(run_directory.read_config().cluster, run_directory.read_external_id())
    exclusions.read_directory(RunDirectory(backup).exclusions_directory)
    exclusions.read_directory(run_directory.path)
    if manifest.source_directory is not None:
        exclusions.read_directory(Path(manifest.source_directory))

    def is_later_backup(path: Path) -> bool:
        with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            other = msgspec.json.decode(path.read_bytes(), type=Manifest)
            return other.run_id == manifest.run_id and other.unix_time > manifest.unix_time
        return False

    with exclusions.report_error(f"a backup beside {source}"):
        for neighbour in list_neighbours(source, is_later_backup):
            with exclusions.report_error(neighbour), open_backup_files(neighbour) as directory:
                exclusions.read_directory(directory)
    for directory in survivors:
        exclusions.read_directory(directory, accepts_copies=True)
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


def _assign_blobs(
    state: LedgerState, verifier_names: list[str], omitted_steps: Collection[int]
) -> dict[str, list[BlobId]]:
    """Give each stage to its holders among `verifier_names`, or else to the first of these."""
    assigned: dict[str, list[BlobId]] = {name: [] for name in verifier_names}
    for stage_index, holders in enumerate(state.holders):
        for name in assigned.keys() & holders or verifier_names[:1]:
            assigned[name] += state.get_current_blobs(stage_index)
            for step, stages in state.get_retained_stages().items():
                if step in state.pinned_steps and step not in omitted_steps:
                    assigned[name] += stages[stage_index].blob_ids
    return {name: list(dict.fromkeys(blob_ids)) for name, blob_ids in assigned.items()}


def _extend_ledger(backup: Path, state: LedgerState, records: Sequence[Record]) -> Iterable[Entry]:
    with closing(LedgerFile(backup, is_read_only=True)) as file:
        yield from iterate_entries(file, 0, state.length)
    previous_hash = state.head_hash
    for index, record in enumerate(records, state.length):
        yield (entry := create_entry(index, state.epoch, previous_hash, record))
        previous_hash = entry.hash
