"""Hands the workers of a run to its next phase, which is another run.

The first run ends with a `Succession` record before its workers are read, so that no eviction can
follow. `stagewise start` puts them into the first record of the next phase.
"""

import asyncio
import contextlib
import logging
import tempfile
import time
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from stagewise.config import REMOVED_ADDRESS, ClusterConfig, RunConfig
from stagewise.deployment.access.exclusions import repeat_exclusions, store_exclusions
from stagewise.deployment.access.invitations import copy_invitation_batches, list_rotated_ids
from stagewise.deployment.access.provisioning import provision_bundles
from stagewise.deployment.control import (
    REQUEST_TIMEOUT_SECONDS,
    START_RETRY_SECONDS,
    STATUS_TIMEOUT_SECONDS,
    NoLeaderError,
    call_leader,
    detect_start,
    request_change,
    request_leader_state,
)
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.phases.inherited_bans import add_missing_bans
from stagewise.deployment.phases.predecessor import Predecessor, read_predecessor, store_predecessor
from stagewise.deployment.phases.successor import (
    Successor,
    find_successor,
    has_start_marker,
    read_source_identity,
    read_successor,
    store_successor,
)
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.deployment.transfers.blob_transfer import suspend_verifier_collection, transfer_blobs
from stagewise.protocol.inheritance import MAX_INHERITANCE_BYTES, encode_inheritance
from stagewise.protocol.records import Succession
from stagewise.protocol.status import Applied, EndRun, GetStatus, RunStatus
from stagewise.storage.files import read_blob
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.authority import save_credentials
from stagewise.transport.peers import select_members

logger = logging.getLogger(__name__)


class Abandonment(NamedTuple):
    """The operator's request to take the workers from a phase that has never started."""

    run_id: str
    """Empty without such a request."""
    allows_copy: bool
    """The operator has deleted that phase's directories, so its `start` need not see this."""


def begin_succession(
    source: RunDirectory, run_directory: RunDirectory, abandonment: Abandonment
) -> ClusterConfig:
    """Check that `source` can hand over its workers, and note it in `run_directory`.

    Return its nodes, whose addresses the workers know.
    """
    source.load_authority()
    state = _request_state(source)
    _check_successor(source, state, "", abandonment)
    _check_inheritance_size(source)
    predecessor = Predecessor(
        str(source.path.resolve()),
        len(state.stages),
        source_verifiers=_get_verifiers(source, state),
        source_settings_hash=state.settings_hash,
        source_copy_id=source.read_copy_id(),
        source_identity=read_source_identity(source),
    )
    store_predecessor(run_directory, predecessor)
    # Each step that commits after the export costs a second one.
    deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
    while state.is_paused and time.monotonic() < deadline:
        if call_leader(source, GetStatus(), RunStatus).state in ("paused", "finished"):
            break
        time.sleep(START_RETRY_SECONDS)
    return select_members(state.resolve_config(source.read_config()).cluster, state.verifiers)


def check_stage_count(predecessor: Predecessor, config: RunConfig) -> None:
    if config.model.stage_count != predecessor.stage_count:
        raise DeploymentError(
            f"model.stage_count = {config.model.stage_count}, but the workers are enrolled at "
            f"{predecessor.stage_count} stages. Keep that number, or omit --keep-workers."
        )


def keep_verifier_names(predecessor: Predecessor, verifiers: tuple[str, ...]) -> tuple[str, ...]:
    """Return `verifiers` with each address of the predecessor at its previous index.

    Offline workers and unused invitations accept only the previous name at an address.
    """
    indices = {
        address: index
        for index, address in enumerate(predecessor.source_verifiers)
        if address in verifiers and address != REMOVED_ADDRESS
    }
    if all(verifiers.index(address) == index for address, index in indices.items()):
        return verifiers
    kept = {index: address for address, index in indices.items()}
    others = (item for item in verifiers if item not in (*indices, REMOVED_ADDRESS))
    first = [kept.get(index) or next(others, REMOVED_ADDRESS) for index in range(max(kept) + 1)]
    return (*first, *others)


def end_predecessor(
    run_directory: RunDirectory,
    predecessor: Predecessor,
    config: RunConfig,
    abandonment: Abandonment,
) -> LedgerState | None:
    """Return its last state, or None if `complete_succession` has nothing left to do."""
    if predecessor.verifiers == config.cluster.verifiers:
        return None
    source, authority = RunDirectory(Path(predecessor.directory)), run_directory.load_authority()
    try:
        state = _request_state(source)
    except DeploymentError as error:
        if not predecessor.inheritance:
            raise
        logger.warning("Warning: the workers are not told of the new addresses (%s).", error)
        return None
    if state.run_id != authority.predecessor_id:
        raise DeploymentError(f"{source.path} no longer holds run {authority.predecessor_id}.")
    abandoned = _check_successor(source, state, authority.run_id, abandonment)
    exported = predecessor.source_verifiers, predecessor.source_settings_hash
    is_changed = any(exported) and exported != (_get_verifiers(source, state), state.settings_hash)
    if is_changed and state.succession is None:
        raise DeploymentError(
            f"the settings or the verifiers of {source.path} have changed since the export, and "
            f"{run_directory.path} has the earlier ones. The run continues. Use a new directory."
        )
    if not (predecessor.inheritance or authority.descends_from(source.load_authority())):
        # The source's credentials were rotated after an interrupted command had derived these.
        authority = replace(source.load_authority().create_next_phase(), run_id=authority.run_id)
        save_credentials(run_directory.get_credentials_directory(OPERATOR_NAME), authority)
        provision_bundles(run_directory, config)
    if state.succession is None:
        repeat_exclusions(source)
        _check_inheritance_size(source)
    if abandoned and (other := read_predecessor(abandoned)):
        inheritances = other.list_inheritances()
        merged = tuple(dict.fromkeys((*predecessor.abandoned_inheritances, *inheritances)))
        store_predecessor(run_directory, replace(predecessor, abandoned_inheritances=merged))
        other = replace(other, inheritance=b"", verifiers=(), abandoned_inheritances=inheritances)
        store_predecessor(abandoned, other)  # `start` refuses it from now on.
        copy_invitation_batches(abandoned, state, run_directory)
    count = 0
    if previous := find_successor(source, state):
        count = previous.replacement_count + (previous.run_id != authority.run_id)
    succession = Succession(authority.run_id, config.cluster.verifiers, count)
    replaced_id = state.succession.run_id if state.succession else ""
    request_change(source, EndRun(succession, replaced_id), Applied)
    path = str(run_directory.path.resolve())
    successor = Successor(
        authority.run_id, path, replacement_count=count, source_identity=predecessor.source_identity
    )
    store_successor(source, successor)
    return _request_state(source)


def complete_succession(run_directory: RunDirectory, config: RunConfig) -> LedgerState:
    """Store the workers of the ended predecessor, without which `start` refuses the phase.

    Return the state that they are from.
    """
    predecessor = read_predecessor(run_directory)  # `end_predecessor` can have changed it.
    assert predecessor is not None
    source = RunDirectory(Path(predecessor.directory))
    state, inheritance = _fetch_inheritance(source, predecessor)
    if not state.succession or state.succession.run_id != run_directory.load_authority().run_id:
        raise DeploymentError(f"another command has changed the successor of run {state.run_id}.")
    copy_invitation_batches(source, state, run_directory)
    with contextlib.suppress(OSError):  # The directory may be a read-only archive.
        store_exclusions(source, state)
    store_predecessor(
        run_directory,
        replace(
            predecessor,
            inheritance=inheritance,
            verifiers=config.cluster.verifiers,
            replacement_count=state.succession.replacement_count,
            abandoned_inheritances=(),
        ),
    )
    return state


def _request_state(source: RunDirectory) -> LedgerState:
    try:
        return request_leader_state(source)
    except NoLeaderError as error:
        raise DeploymentError(
            f"the run in {source.path} must be running to hand over its workers, but {error}. "
            "Start its trusted nodes, and repeat the command."
        ) from error


def _get_verifiers(source: RunDirectory, state: LedgerState) -> tuple[str, ...]:
    return select_members(source.read_config().cluster, state.verifiers).verifiers


def _check_successor(
    source: RunDirectory, state: LedgerState, run_id: str, abandonment: Abandonment
) -> RunDirectory | None:
    """Refuse a second successor. Return the directory of the abandoned one, if that is known."""
    if (latest := find_successor(source, state)) is None:
        return None
    other_id, directory, is_started = latest.run_id, None, False
    if (stored := read_successor(source)) and stored.run_id != run_id:
        candidate = RunDirectory(Path(stored.directory))
        if candidate.list_credential_names() and candidate.load_authority().run_id == stored.run_id:
            is_started = detect_start(candidate) or _has_genesis(candidate)
            if is_started or stored.run_id == other_id:  # A started phase outranks every record.
                other_id, directory = stored.run_id, candidate
    if other_id == run_id:
        return None
    is_started = is_started or has_start_marker(source, other_id)
    if is_started or other_id != abandonment.run_id:
        alternative = "" if is_started else f" If it never started, add --abandon-phase {other_id}."
        raise DeploymentError(
            f"run {state.run_id} has handed its workers to run {other_id}, which may have evicted "
            f"some. Pass {directory.path if directory else 'the directory of that phase'} as "
            f"--workers-from.{alternative}"
        )
    handover = stored and (stored.run_id, stored.source_identity)
    if handover != (other_id, read_source_identity(source)) and not abandonment.allows_copy:
        raise DeploymentError(
            f"{source.path} may not be the directory that handed the workers to run {other_id}, so "
            "`stagewise start` could still start that phase. Use the original directory, or delete "
            "every directory of that phase and add --abandon-from-copy."
        )
    return directory


def _has_genesis(run_directory: RunDirectory) -> bool:
    """A `start` that was killed, or that lost its reply, has left no marker."""
    with contextlib.suppress(NoLeaderError):
        status = call_leader(run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS)
        return status.ledger_length > 0
    return False


def _check_inheritance_size(source: RunDirectory) -> None:
    state, inheritance = _fetch_inheritance(source)
    if len(inheritance) > MAX_INHERITANCE_BYTES:
        raise DeploymentError(
            f"the {len(state.workers):,} enrolments and {len(state.revoked_invitation_ids):,} "
            f"revoked invitations of {source.path} need {len(inheritance):,} bytes, and the limit "
            f"is {MAX_INHERITANCE_BYTES:,}. Omit --keep-workers, or first run `stagewise "
            "rotate-credentials`, after which revoked invitations need none."
        )


def _fetch_inheritance(
    source: RunDirectory, predecessor: Predecessor | None = None
) -> tuple[LedgerState, bytes]:
    """The detector imports PyTorch, which an `init` without a predecessor does not need."""
    from stagewise.deployment.phases.inheritance import create_inheritance
    from stagewise.detection.state import decode_state

    lease_id = suspend_verifier_collection(source)  # Each commit replaces the detector states.
    with open_ledger(source) as ledger:
        state = _request_state(source)
    blob_ids = {index: blob_id for index, blob_id in enumerate(state.detectors) if blob_id}
    with tempfile.TemporaryDirectory() as name:
        directories = source.list_node_directories("verifier"), Path(name)
        verifiers = ledger.running_names, state.verifiers
        asyncio.run(
            transfer_blobs(source, [*blob_ids.values()], *directories, *verifiers, lease_id)
        )
        detectors = {
            index: decode_state(read_blob(Path(name), blob_id) or b"")
            for index, blob_id in blob_ids.items()
        }
    if predecessor:
        add_missing_bans(state, source, predecessor)
    inheritance = create_inheritance(state, detectors, list_rotated_ids(source, state))
    return state, encode_inheritance(inheritance)
