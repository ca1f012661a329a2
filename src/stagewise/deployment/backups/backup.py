"""Copies one committed step of a run into a directory, and starts a run's nodes from such a copy.

backup.json            the `Manifest`
run.toml               the run file
credentials/operator/  only on request: the run's secret
detector-secrets.json  otherwise: the keys of the baselines' projections
ledger.sqlite          every record up to the step: data cursor, enrolments and evictions
blobs/                 the weights, optimizer state and detector state, and the pinned steps
invitations/           the IDs of the invitations
exclusions/            the bans of the whole ledger, if the step is not its last
checkpoint-metadata/   the configuration and the tokenizer of `model.checkpoint`
trained-data.json      the data of the runs from which `init --from-run` took the weights
launcher/              `local` only: the record of who attacks, and the workers' keys
"""

import asyncio
import logging
import secrets
import shutil
import socket
import tempfile
import time
from collections.abc import Collection, Iterable, Sequence
from contextlib import ExitStack, closing, suppress
from itertools import islice
from pathlib import Path
from typing import Literal, NamedTuple

import msgspec
from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.deployment.access.exclusions import (
    list_missing_evictions,
    split_invitation_ids,
    store_exclusions,
)
from stagewise.deployment.access.provisioning import update_run_files, write_node_credentials
from stagewise.deployment.backups.backup_credentials import create_copy_authority, store_backup_keys
from stagewise.deployment.backups.backup_files import list_neighbours, open_backup_files
from stagewise.deployment.backups.surviving_step import (
    LedgerPrefix,
    create_prefix,
    find_surviving_prefix,
)
from stagewise.deployment.backups.survivors import SurvivingExclusions
from stagewise.deployment.configuration.rendering import update_run_file
from stagewise.deployment.configuration.run_update import replace_history
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.exports.checkpoint_metadata import METADATA_DIRECTORY_NAME
from stagewise.deployment.ledger.quorum_read import OUTDATED_ALTERNATIVE, LedgerView, open_ledger
from stagewise.deployment.phases.lineage import TRAINED_DATA_FILE_NAME
from stagewise.deployment.run_directory import (
    FIRST_COORDINATOR_NAME,
    MANIFEST_FILE_NAME,
    OPERATOR_NAME,
    RunDirectory,
)
from stagewise.deployment.transfers.blob_lease import suspend_collection
from stagewise.deployment.transfers.blob_transfer import transfer_blobs
from stagewise.deployment.transfers.object_store import Location
from stagewise.deployment.transfers.staging import Staging, stage_output
from stagewise.files import (
    create_directory,
    has_contents,
    replace_file,
    sync_directory,
    write_json,
)
from stagewise.model.metadata import decode_checkpoint_metadata, write_checkpoint_metadata
from stagewise.protocol.records import (
    BlobId,
    CheckpointPin,
    Eviction,
    Pause,
    Record,
    Restore,
    Revocation,
)
from stagewise.protocol.settings import get_shared_settings
from stagewise.storage.blob_id import BLOB_DIRECTORY, get_blob_path
from stagewise.storage.chain import CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import Entry, create_entry, encode_checked
from stagewise.storage.errors import BlobUnavailableError, LogDamagedError
from stagewise.storage.files import iterate_entries, read_blob, read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_COUNT
from stagewise.storage.settings import identify_settings, select_latest_config
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME, LedgerFile
from stagewise.transport.authority import save_credentials
from stagewise.transport.peers import (
    Peers,
    get_node_addresses,
    get_verifier_addresses,
    get_verifier_index,
    list_removed_verifiers,
    merge_members,
    parse_address,
    remove_verifiers,
)
from stagewise.transport.system import create_host

COPY_ATTEMPT_COUNT = 5
COPY_RETRY_SECONDS = 2.0
LOST_BLOB_ADVICE = (
    "Start every verifier with its latest disk, or pass --allow-outdated to copy the last step "
    "that survives, with the pinned steps that survive."
)

logger = logging.getLogger(__name__)


class Manifest(msgspec.Struct, frozen=True):
    """Identifies the last record of a backup."""

    run_id: str
    committed_step_count: int
    record_count: int
    head_hash: str
    unix_time: float
    """The backup has every record that was reported before this time."""
    format_version: Literal[1] = 1
    source_directory: str | None = None
    """The run directory of `stagewise backup`, which may know of later evictions."""
    omitted_steps: tuple[int, ...] = ()
    """The pinned steps whose blobs were unavailable."""


class RestoreResult(NamedTuple):
    """What `restore_backup` added to the backup."""

    manifest: Manifest
    is_paused: bool
    eviction_count: int
    revocation_count: int
    warnings: list[str]


def create_backup(
    run_directory: RunDirectory,
    output_directory: Location,
    allows_outdated: bool = False,
    includes_secret: bool = False,
) -> Manifest:
    """Copy the last committed step. The manifest appears only once the backup is complete."""
    if isinstance(output_directory, Path) and not _is_empty(output_directory):
        raise DeploymentError(f"{output_directory} is not empty. Use a new directory.")
    if includes_secret:
        run_directory.load_authority()  # Fail before the long copy.
    with stage_output(output_directory, MANIFEST_FILE_NAME, run_directory.path) as staging:
        lease_id = None
        for remaining_count in reversed(range(COPY_ATTEMPT_COUNT)):
            try:
                manifest = _copy_last_step(run_directory, staging, allows_outdated, lease_id)
                break
            except BlobUnavailableError as error:
                if remaining_count == 0:
                    if not allows_outdated:
                        raise BlobUnavailableError(f"{error}. {LOST_BLOB_ADVICE}") from error
                    manifest = _copy_surviving_step(run_directory, staging, error)
                    break
            # A fast run deletes a step's blobs between the reading of the ledger and their lease.
            lease_id = _suspend_verifier_collection(run_directory)
        _copy_run_files(
            run_directory,
            RunDirectory(staging.path),
            _read_portable_run_file(run_directory).encode(),
        )
        _update_run_file(RunDirectory(staging.path))
        store_backup_keys(run_directory, RunDirectory(staging.path), includes_secret)
        write_json(staging.path / MANIFEST_FILE_NAME, manifest)
    return manifest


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
    manifest, state = _read_backup(source, backup)
    if _is_empty(run_directory.path):
        _create_copy(RunDirectory(backup), run_directory.path.resolve())
    verifier_names = _check_destination(run_directory, manifest)
    exclusions = _collect_exclusions(source, backup, manifest, state, run_directory, survivors)
    sources = [source]
    for name, blob_ids in _assign_blobs(state, verifier_names, manifest.omitted_steps).items():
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
    verifiers = _extend_members(backup, state, run_directory, verifier_names)
    restore = Restore(manifest.unix_time, run_directory.read_copy_id())
    records = [
        restore,
        *(CheckpointPin(step, is_pinned=False) for step in manifest.omitted_steps),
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
        _write_ledger(
            run_directory.get_node_directory(name), _extend_ledger(backup, state, records)
        )
    counts = len(decisions), len(unused_ids)
    return RestoreResult(
        manifest, is_paused or state.is_paused, *counts, exclusions.list_warnings()
    )


def _extend_members(
    backup: Path, state: LedgerState, run_directory: RunDirectory, verifier_names: list[str]
) -> tuple[str, ...]:
    """Return `Restore.verifiers`.

    The other nodes' run files may lack an added verifier, and the backup may have a removed one.
    """
    cluster = run_directory.read_config().cluster
    count = 1 + min(map(get_verifier_index, verifier_names))
    members = state.verifiers or RunDirectory(backup).read_config().cluster.verifiers
    verifiers = (
        merge_members(cluster.verifiers[:count], members) if count > len(members) else members
    )
    verifiers = remove_verifiers(verifiers, list_removed_verifiers(cluster.verifiers))
    if not (remaining := get_verifier_addresses(replace(cluster, verifiers=verifiers)).keys()) & {
        *verifier_names
    }:
        raise DeploymentError(
            f"{verifier_names[0]} was removed from the run. Restore into {' or '.join(remaining)}."
        )
    return () if verifiers == members else verifiers


def _create_copy(backup: RunDirectory, directory: Path) -> None:
    """Create a directory for `stagewise local` that names no node or etcd of the original."""
    config, authority = backup.read_config(), create_copy_authority(backup)
    create_directory(directory)
    output = RunDirectory(directory)
    count, verifiers = len(config.cluster.coordinators), config.cluster.verifiers
    addresses = _draw_other_addresses(
        get_node_addresses(config.cluster).values(), count + len(verifiers)
    )
    cluster = ClusterConfig(
        coordinators=addresses[:count],
        verifiers=remove_verifiers(addresses[count:], list_removed_verifiers(verifiers)),
        failover_seconds=config.cluster.failover_seconds,
    )
    text = _read_portable_run_file(backup)
    local = replace(config.local, verifier_count=len(cluster.verifiers))
    text = update_run_file(text, config, replace(config, cluster=cluster, local=local))
    replace_file(output.copy_id_file, secrets.token_hex(8).encode())
    output.store_launch_path()
    save_credentials(output.get_credentials_directory(OPERATOR_NAME), authority)
    for name in get_node_addresses(cluster):
        write_node_credentials(output, authority, name, config)
    _copy_run_files(backup, output, text.encode())


def _draw_other_addresses(addresses: Collection[str], count: int) -> tuple[str, ...]:
    """Return `count` free loopback addresses, with none of the ports of `addresses`."""
    used_ports = {parse_address(address)[1] for address in addresses}
    with ExitStack() as stack:
        ports = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
            for _ in range(count + len(addresses))
        ]
    return tuple(f"127.0.0.1:{port}" for port in ports if port not in used_ports)[:count]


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


def _suspend_verifier_collection(run_directory: RunDirectory) -> str:
    """Return the ID of a lease on the blobs of every ledger state that is read from now on."""
    with open_ledger(run_directory) as ledger:
        host = create_host(run_directory.path, run_directory.load_any_credentials())

    async def send_lease() -> str:
        with closing(Peers(host, run_directory.read_config().cluster)) as peers:
            peers.add_verifiers(ledger.state.verifiers)
            return await suspend_collection(peers, ledger.running_names)

    return asyncio.run(send_lease())


def _copy_last_step(
    run_directory: RunDirectory, staging: Staging, allows_outdated: bool, lease_id: str | None
) -> Manifest:
    unix_time = time.time()
    with open_ledger(run_directory) as ledger:
        state = ledger.get_current_state(OUTDATED_ALTERNATIVE, allows_outdated)
    prefix = create_prefix(state, unix_time)
    return _copy_prefix(run_directory, ledger, prefix, staging, allows_outdated, lease_id)


def _copy_surviving_step(
    run_directory: RunDirectory, staging: Staging, cause: BlobUnavailableError
) -> Manifest:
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
            return manifest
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
                return _write_ledger(staging, iterate_prefix(ledger.iterate_entries()))
        except (ConnectionError, DeploymentError):
            if remaining_count == 0:
                raise
            time.sleep(COPY_RETRY_SECONDS)


def _copy_run_files(source: RunDirectory, output: RunDirectory, run_file_content: bytes) -> None:
    if (path := source.path / TRAINED_DATA_FILE_NAME).exists():
        replace_file(output.path / path.name, path.read_bytes())
    metadata_directory = source.path / METADATA_DIRECTORY_NAME
    directories = (source.invitations_directory, source.launcher_directory, metadata_directory)
    for directory in directories:
        for path in filter(Path.is_file, directory.rglob("*")):
            replace_file(output.path / path.relative_to(source.path), path.read_bytes())
        if directory.exists():
            create_directory(output.path / directory.name)
    replace_file(output.run_file, run_file_content)


def _read_portable_run_file(run_directory: RunDirectory) -> str:
    """Return the run file with absolute paths, so that it means the same in any directory."""
    with tempfile.TemporaryDirectory() as name:
        moved = RunDirectory(Path(name, *run_directory.path.resolve().parts[1:]))
        moved.path.mkdir(parents=True)
        shutil.copyfile(run_directory.run_file, moved.run_file)
        text = moved.run_file.read_text(encoding="utf-8-sig")
        return update_run_file(text, moved.read_config(), run_directory.read_config())


def _update_run_file(backup: RunDirectory) -> None:
    """A node's run file lacks the settings and verifiers of each later `configure`."""
    state = read_state(backup.path)
    if state.checkpoint_metadata and (data := read_blob(backup.path, state.checkpoint_metadata)):
        files = decode_checkpoint_metadata(data)
        write_checkpoint_metadata(backup.path / METADATA_DIRECTORY_NAME, files)
    config = select_latest_config(state.settings, backup.read_config())
    if identify_settings(get_shared_settings(config)) not in config.training.settings_history[-1:]:
        config = replace_history(config, ())  # `init` would take the new values for edits.
    cluster = replace(
        config.cluster, verifiers=merge_members(config.cluster.verifiers, state.verifiers)
    )
    update_run_files(backup, replace(config, cluster=cluster))


def _read_backup(source: Location, backup: Path) -> tuple[Manifest, LedgerState]:
    try:
        manifest = msgspec.json.decode((backup / MANIFEST_FILE_NAME).read_bytes(), type=Manifest)
        state = read_state(backup)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError, LogDamagedError) as error:
        raise DeploymentError(f"{source} is not an intact `stagewise backup`: {error}") from error
    if state.head_hash != manifest.head_hash:
        raise DeploymentError(f"the ledger in {source} does not match {MANIFEST_FILE_NAME}")
    return manifest, state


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


def _write_ledger(directory: Path, entries: Iterable[Entry]) -> None:
    """Create the ledger of `directory` atomically, with all of `entries` confirmed."""
    create_directory(directory)
    with tempfile.TemporaryDirectory(dir=directory) as staging:
        with closing(LedgerFile(Path(staging))) as file:
            iterator = iter(entries)
            while batch := list(islice(iterator, MAX_BATCH_COUNT)):
                file.append(batch[0].index, [entry.data for entry in batch])
            file.write_metadata(CONFIRMED_LENGTH_KEY, encode_checked(file.get_length()), True)
        file.path.replace(directory / LEDGER_FILE_NAME)
    sync_directory(directory)


def _is_empty(directory: Path) -> bool:
    return not directory.exists() or not has_contents(directory)
