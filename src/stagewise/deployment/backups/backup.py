"""Copies one committed step of a run into a directory. `layout` lists its files."""

import asyncio
import logging
import time
from collections.abc import Iterable
from pathlib import Path

from msgspec.structs import replace

from stagewise.deployment.access.exclusions import (
    store_exclusions,
)
from stagewise.deployment.access.provisioning import update_run_files
from stagewise.deployment.backups.backup_credentials import check_backup_keys, store_backup_keys
from stagewise.deployment.backups.layout import (
    Manifest,
    copy_run_files,
    is_empty,
    read_portable_run_file,
    write_ledger,
)
from stagewise.deployment.backups.surviving_step import (
    LedgerPrefix,
    create_prefix,
    find_surviving_prefix,
)
from stagewise.deployment.configuration.run_update import replace_history
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.exports.checkpoint_metadata import METADATA_DIRECTORY_NAME
from stagewise.deployment.ledger.quorum_read import OUTDATED_ALTERNATIVE, LedgerView, open_ledger
from stagewise.deployment.run_directory import (
    MANIFEST_FILE_NAME,
    RunDirectory,
)
from stagewise.deployment.transfers.blob_transfer import suspend_verifier_collection, transfer_blobs
from stagewise.deployment.transfers.object_store import Location
from stagewise.deployment.transfers.staging import Staging, stage_output
from stagewise.files import (
    write_json,
)
from stagewise.model.metadata import decode_checkpoint_metadata, write_checkpoint_metadata
from stagewise.protocol.records import (
    BlobId,
)
from stagewise.protocol.settings import get_shared_settings
from stagewise.storage.blob_id import BLOB_DIRECTORY, get_blob_path
from stagewise.storage.entry import Entry
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.files import read_blob, read_state
from stagewise.storage.settings import identify_settings, select_latest_config
from stagewise.transport.peers import (
    select_members,
)

COPY_ATTEMPT_COUNT = 5
COPY_RETRY_SECONDS = 2.0
LOST_BLOB_ADVICE = (
    "Start every verifier with its latest disk, or pass --allow-outdated to copy the last step "
    "that survives, with the pinned steps that survive."
)

logger = logging.getLogger(__name__)


def create_backup(
    run_directory: RunDirectory,
    output_directory: Location,
    allows_outdated: bool = False,
    includes_secret: bool = False,
) -> Manifest:
    """Copy the last committed step. The manifest appears only once the backup is complete."""
    if isinstance(output_directory, Path) and not is_empty(output_directory):
        raise DeploymentError(f"{output_directory} is not empty. Use a new directory.")
    run_directory.refuse_backup()
    check_backup_keys(run_directory, includes_secret)  # Fail before the long copy.
    with stage_output(output_directory, MANIFEST_FILE_NAME, run_directory.path) as staging:
        lease_id = None
        for remaining_count in reversed(range(COPY_ATTEMPT_COUNT)):
            try:
                manifest, members = _copy_last_step(
                    run_directory, staging, allows_outdated, lease_id
                )
                break
            except BlobUnavailableError as error:
                if remaining_count == 0:
                    if not allows_outdated:
                        raise BlobUnavailableError(f"{error}. {LOST_BLOB_ADVICE}") from error
                    manifest, members = _copy_surviving_step(run_directory, staging, error)
                    break
            # A fast run deletes a step's blobs between the reading of the ledger and their lease.
            lease_id = suspend_verifier_collection(run_directory)
        copy_run_files(
            run_directory,
            RunDirectory(staging.path),
            read_portable_run_file(run_directory).encode(),
        )
        _update_run_file(RunDirectory(staging.path), members)
        store_backup_keys(run_directory, RunDirectory(staging.path), includes_secret)
        write_json(staging.path / MANIFEST_FILE_NAME, manifest)
    return manifest


def _copy_last_step(
    run_directory: RunDirectory, staging: Staging, allows_outdated: bool, lease_id: str | None
) -> tuple[Manifest, tuple[str, ...]]:
    """Return the manifest, and the verifiers of the whole ledger."""
    unix_time = time.time()
    with open_ledger(run_directory) as ledger:
        state = ledger.get_current_state(OUTDATED_ALTERNATIVE, allows_outdated)
    prefix = create_prefix(state, unix_time)
    manifest = _copy_prefix(run_directory, ledger, prefix, staging, allows_outdated, lease_id)
    return manifest, state.verifiers


def _copy_surviving_step(
    run_directory: RunDirectory, staging: Staging, cause: BlobUnavailableError
) -> tuple[Manifest, tuple[str, ...]]:
    with open_ledger(run_directory) as ledger:
        store_exclusions(RunDirectory(staging.path), ledger.state)
    damaged_ids: set[BlobId] = set()
    while prefix := find_surviving_prefix(run_directory, damaged_ids):
        try:
            manifest = _copy_prefix(run_directory, ledger, prefix, staging, True, None)
        except BlobUnavailableError:  # The transfer ends at the first blob without an intact copy.
            names = staging.list_files()
            damaged_ids.add(next(key for key in prefix.blob_ids if get_blob_path(key) not in names))
        else:
            if prefix.length < ledger.state.length:
                logger.warning(
                    "Warning: the backup has %d of the ledger's %d committed steps, because %s.",
                    prefix.committed_step_count,
                    ledger.state.committed_step_count,
                    cause,
                )
            return manifest, ledger.state.verifiers
    raise BlobUnavailableError(f"{cause}, and no earlier committed step is complete") from cause


def _copy_prefix(
    run_directory: RunDirectory,
    ledger: LedgerView,
    prefix: LedgerPrefix,
    staging: Staging,
    allows_outdated: bool,
    lease_id: str | None,
) -> Manifest:
    sources = run_directory.list_node_directories("verifier")
    verifiers = (ledger.running_names, ledger.state.verifiers)
    expected_paths: set[str] = set()

    def release_blob(blob_id: BlobId) -> None:
        if blob_id != ledger.state.checkpoint_metadata:  # `_update_run_file` reads it.
            staging.release_file(get_blob_path(blob_id))

    def copy_blobs(blob_ids: list[BlobId], lease_id: str | None) -> None:
        keys = (key for key in blob_ids if get_blob_path(key) not in staging.released_sizes)
        arguments = list(dict.fromkeys(keys)), sources, staging.path, *verifiers
        asyncio.run(transfer_blobs(run_directory, *arguments, lease_id, release_blob))
        expected_paths.update(map(get_blob_path, blob_ids))

    copy_blobs(prefix.blob_ids, lease_id)
    omitted_steps = []
    for step, blob_ids in prefix.pinned_blobs.items():
        try:
            copy_blobs(blob_ids, None)
        except BlobUnavailableError as error:
            if not allows_outdated:
                raise BlobUnavailableError(
                    f"the pinned step {step} is incomplete: {error}"
                ) from error
            logger.warning("Warning: the backup omits the pinned step %d, because %s.", step, error)
            omitted_steps.append(step)
    for name in staging.list_files() - expected_paths:
        if name.startswith(f"{BLOB_DIRECTORY}/"):  # Of a failed attempt, or of an omitted step.
            staging.delete_file(name)
    _copy_ledger(run_directory, prefix, staging.path)
    return Manifest(
        ledger.state.run_id,
        *(prefix.committed_step_count, prefix.length, prefix.head_hash, prefix.unix_time),
        source_directory=str(run_directory.path.resolve()),
        omitted_steps=tuple(omitted_steps),
    )


def _copy_ledger(run_directory: RunDirectory, prefix: LedgerPrefix, staging: Path) -> None:
    """Copy the entries of `prefix` over new connections, since idle ones end after 30 s."""

    def iterate_prefix(entries: Iterable[Entry]) -> Iterable[Entry]:
        for entry in entries:
            yield entry
            if entry.hash == prefix.head_hash:
                return
        raise DeploymentError(f"no reachable node has the first {prefix.length:,} records")

    for remaining_count in reversed(range(COPY_ATTEMPT_COUNT)):
        try:
            with open_ledger(run_directory) as ledger:
                return write_ledger(staging, iterate_prefix(ledger.iterate_entries()))
        except (ConnectionError, DeploymentError):
            if remaining_count == 0:
                raise
            time.sleep(COPY_RETRY_SECONDS)


def _update_run_file(backup: RunDirectory, members: tuple[str, ...]) -> None:
    """A run file may lack what a later `configure` changed, or have what one has refused."""
    state = read_state(backup.path)
    if state.checkpoint_metadata and (data := read_blob(backup.path, state.checkpoint_metadata)):
        files = decode_checkpoint_metadata(data)
        write_checkpoint_metadata(backup.path / METADATA_DIRECTORY_NAME, files)
    config = select_latest_config(state.settings, backup.read_config())
    if identify_settings(get_shared_settings(config)) not in config.training.settings_history[-1:]:
        config = replace_history(config, ())  # `init` would take the new values for edits.
    update_run_files(backup, replace(config, cluster=select_members(config.cluster, members)))
