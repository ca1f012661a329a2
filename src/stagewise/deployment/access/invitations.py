"""Creates, lists and revokes invitations. Only their IDs are stored, with which nobody can join.

Creating one needs no running node. Its ID goes into the run directory first, and from there into
the ledger whenever a command finds that a leader lacks it.
"""

import contextlib
import logging
import re
import secrets
import time
from collections.abc import Iterable, Sequence
from typing import Literal, NamedTuple

import msgspec

from stagewise.deployment.access.current_run import check_current_run
from stagewise.deployment.access.exclusions import (
    MAX_RECORD_ID_COUNT,
    advise_repetition,
    split_invitation_ids,
    store_exclusions,
)
from stagewise.deployment.access.expiry import Expiry, resolve_expiry
from stagewise.deployment.control import (
    STATUS_TIMEOUT_SECONDS,
    NoLeaderError,
    call_leader,
    detect_start,
    request_leader_state,
)
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import (
    OUTDATED_ALTERNATIVE,
    open_ledger,
    read_current_state,
)
from stagewise.deployment.phases.successor import refuse_ended_run
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.protocol.base import Done
from stagewise.protocol.invitation_ids import ID_BYTES, iterate_id_chain
from stagewise.protocol.invitations import RecordInvitations
from stagewise.protocol.records import InvitationBatch
from stagewise.protocol.status import RevokeInvitations, RunStatus
from stagewise.storage.errors import RunEndedError
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.invitation import (
    INVITATION_PREFIX,
    InvitationError,
    create_invitation,
    format_invitation,
    open_ticket,
    parse_invitation,
)

MAX_INVITATION_COUNT = 100_000
MAX_LABEL_LENGTH = 1000

logger = logging.getLogger(__name__)


class _BatchFile(msgspec.Struct, frozen=True):
    """The invitations of one `stagewise invite`, in the order of its lines."""

    unix_time: float
    label: str
    invitation_ids: list[str]
    expiry_unix_time: int | None = None
    ticket_key: bytes = b""
    stage_index: int | None = None
    format_version: Literal[1] = 1


class IssuedInvitation(NamedTuple):
    """A new invitation. `text` admits a worker, and is stored nowhere."""

    invitation_id: str
    text: str


class InvitationStatus(msgspec.Struct):
    """One invitation. `unix_time` is None if only its use or revocation is known."""

    invitation_id: str
    state: Literal["unused", "expired", "used", "trusted", "revoked"] = "unused"
    worker_id: int | None = None
    unix_time: float | None = None
    line_number: int | None = None
    label: str = ""
    expiry_unix_time: int | None = None


class RevocationResult(NamedTuple):
    """The outcome for each invitation ID. The mappings give the ID of its worker."""

    revoked_ids: list[str]
    formerly_trusted: dict[str, int]
    already_used: dict[str, int]


def issue_invitations(
    run_directory: RunDirectory,
    count: int,
    stage_index: int | None,
    label: str,
    is_trusted: bool = False,
    expiry: Expiry | None = None,
) -> list[IssuedInvitation]:
    """Create invitations, and store their IDs before anyone can receive them."""
    config, unix_time = run_directory.read_config(), time.time()
    if not 1 <= count <= MAX_INVITATION_COUNT:
        raise DeploymentError(f"count is {count}, and must be from 1 to {MAX_INVITATION_COUNT:,}.")
    if stage_index is not None and stage_index not in range(config.model.stage_count):
        raise DeploymentError(
            f"stage {stage_index} does not exist: model.stage_count = {config.model.stage_count}."
        )
    if len(label) > MAX_LABEL_LENGTH:
        raise DeploymentError(f"the label has over {MAX_LABEL_LENGTH:,} characters.")
    expiry_time = None if expiry is None else resolve_expiry(expiry, unix_time)
    authority = run_directory.load_authority()
    invitation_ids = list(iterate_id_chain(secrets.token_hex(ID_BYTES), count))
    path = run_directory.invitations_directory / f"{invitation_ids[0]}.json"
    ticket_key = authority.ticket_keys.public_key
    content = _BatchFile(unix_time, label, invitation_ids, expiry_time, ticket_key, stage_index)
    write_json(path, content)
    try:
        _append_batches(run_directory, None)
    except (DeploymentError, RunEndedError) as error:
        try:
            check_current_run(run_directory, not isinstance(error, NoLeaderError))
        except (DeploymentError, RunEndedError):
            path.unlink()
            raise
        _log_unrecorded_batches(run_directory, error)
    trust_time = int(unix_time) if is_trusted else 0
    invitations = (
        create_invitation(authority, config.cluster, stage_index, item, trust_time, expiry_time)
        for item in invitation_ids
    )
    return list(map(IssuedInvitation, invitation_ids, map(format_invitation, invitations)))


def record_invitations(run_directory: RunDirectory, ledger: LedgerState | None = None) -> None:
    """Append the batches of `run_directory` that the ledger lacks, or log a warning."""
    if not run_directory.invitations_directory.exists():
        return
    try:
        with contextlib.suppress(RunEndedError):  # The next phase has copied them.
            _append_batches(run_directory, ledger)
    except DeploymentError as error:
        _log_unrecorded_batches(run_directory, error)


def record_awaited_invitations(run_directory: RunDirectory, status: RunStatus) -> None:
    """Call `record_invitations` if the first step waits, which a missing batch can cause."""
    if any("min_workers_per_stage" in stall.cause for stall in status.stalls):
        record_invitations(run_directory)


def copy_invitation_batches(
    source: RunDirectory, ledger: LedgerState, output: RunDirectory
) -> None:
    """Give the invitations of a run to its next phase, whose start records them."""
    for batch in (*ledger.invitation_batches.values(), *_read_unrecorded_batches(source, ledger)):
        content = _BatchFile(
            batch.unix_time,
            batch.label,
            list(batch.invitation_ids),
            batch.expiry_unix_time,
            batch.ticket_key,
            batch.stage_index,
        )
        write_json(output.invitations_directory / f"{batch.invitation_ids[0]}.json", content)


def get_invitations(run_directory: RunDirectory, allows_outdated: bool) -> list[InvitationStatus]:
    """Return `list_invitations` for the current ledger, and record those that it lacks."""
    with open_ledger(run_directory) as ledger:
        if detect_start(run_directory):
            ledger.get_current_state(OUTDATED_ALTERNATIVE, allows_outdated)
    if ledger.has_live_leader:
        record_invitations(run_directory, ledger.state)
    return list_invitations(run_directory, ledger.state)


def list_invitations(run_directory: RunDirectory, ledger: LedgerState) -> list[InvitationStatus]:
    """Return the invitations of `ledger` and `run_directory`, oldest first."""
    batches = *ledger.invitation_batches.values(), *_read_unrecorded_batches(run_directory, ledger)
    statuses, now, valid_keys = {}, time.time(), _read_valid_keys(run_directory)
    for batch in sorted(batches, key=lambda batch: (batch.unix_time, batch.first_line_number)):
        expiry = batch.expiry_unix_time
        for number, item in enumerate(batch.invitation_ids, batch.first_line_number):
            status = InvitationStatus(
                item, "unused", None, batch.unix_time, number, batch.label, expiry
            )
            if valid_keys and batch.ticket_key not in valid_keys:
                status.state = "revoked"
            elif expiry is not None and now >= expiry:
                status.state = "expired"
            statuses[item] = status
    worker_ids, trusted = ledger.get_invitation_workers(), ledger.get_trusted_workers()
    for invitation_id in sorted(ledger.used_invitation_ids):
        status = statuses.setdefault(invitation_id, InvitationStatus(invitation_id))
        status.worker_id = worker_ids.get(invitation_id)
        is_used = status.worker_id is not None or invitation_id in ledger.evicted_invitation_ids
        status.state = "used" if is_used else "revoked"
        if invitation_id in trusted and status.worker_id not in ledger.evictions:
            status.state = "trusted"
    return list(statuses.values())


def revoke_invitations(
    run_directory: RunDirectory, arguments: Sequence[str], label: str | None
) -> RevocationResult:
    """Revoke those with `label`, or else those of `arguments`; see `resolve_invitation_ids`."""
    state = read_current_state(run_directory)
    if label is None:
        invitation_ids = resolve_invitation_ids(run_directory, state, arguments)
    else:
        invitation_ids = _select_by_label(list_invitations(run_directory, state), label)
    trusted_workers = state.get_trusted_workers()
    trusted = {key: trusted_workers[key] for key in invitation_ids if key in trusted_workers}
    with advise_repetition(run_directory):
        for group in split_invitation_ids(invitation_ids):
            call_leader(run_directory, RevokeInvitations(group), Done)
        state = read_current_state(run_directory)
        store_exclusions(run_directory, state)
    record_invitations(run_directory, state)
    worker_ids = state.get_invitation_workers()
    return RevocationResult(
        [key for key in invitation_ids if key not in worker_ids],
        trusted,
        {
            key: worker_ids[key]
            for key in invitation_ids
            if key in worker_ids and key not in trusted
        },
    )


def resolve_invitation_ids(
    run_directory: RunDirectory, ledger: LedgerState, arguments: Sequence[str]
) -> list[str]:
    """Each of `arguments` has the IDs or the texts of invitations, separated by white space."""
    parts = [re.split(f"(?={INVITATION_PREFIX})", argument) for argument in arguments]
    invitation_ids = [word for part in parts for word in part[0].lower().split()]
    texts = [text for part in parts for text in part[1:]]
    known_ids = {status.invitation_id for status in list_invitations(run_directory, ledger)}
    if not known_ids.issuperset(invitation_ids) or not (invitation_ids or texts):
        unknown = min(set(invitation_ids) - known_ids, default="")
        raise DeploymentError(
            f"{unknown[:80]!r} is neither an invitation, a file, nor an ID that "
            "`stagewise invitations` lists."
        )
    for number, text in enumerate(texts, 1):
        try:
            ticket = open_ticket(
                run_directory.load_authority().ticket_keys, parse_invitation(text).ticket
            )
        except InvitationError as error:
            raise DeploymentError(f"invitation {number}: {error}") from error
        if ticket is None:
            raise DeploymentError(
                f"invitation {number} belongs to another run, or precedes a rotation."
            )
        invitation_ids.append(ticket.invitation_id)
    return list(dict.fromkeys(invitation_ids))


def list_rotated_ids(run_directory: RunDirectory, ledger: LedgerState) -> list[str]:
    """Return the recorded invitations whose tickets a rotation has made invalid."""
    valid_keys, batches = _read_valid_keys(run_directory), ledger.invitation_batches.values()
    rotated = (batch for batch in batches if valid_keys and batch.ticket_key not in valid_keys)
    return [item for batch in rotated for item in batch.invitation_ids]


def _append_batches(run_directory: RunDirectory, ledger: LedgerState | None) -> None:
    ledger = ledger or request_leader_state(run_directory, STATUS_TIMEOUT_SECONDS)
    refuse_ended_run(run_directory, ledger)
    for batch in _read_unrecorded_batches(run_directory, ledger):
        call_leader(run_directory, RecordInvitations(batch), Done, STATUS_TIMEOUT_SECONDS)


def _log_unrecorded_batches(run_directory: RunDirectory, error: Exception) -> None:
    logger.warning(
        "Warning: the ledger may lack invitations of %s (%s). They are valid, and other "
        "operators see them after `stagewise start`, `resume` or `invitations` on it. Until "
        "then, the first step of the run may wait for more workers.",
        run_directory.path,
        error.details if isinstance(error, NoLeaderError) else error,
    )


def _read_valid_keys(run_directory: RunDirectory) -> set[bytes]:
    """Return the values of `ticket_key` that no rotation has replaced, if that is known."""
    try:
        keys = run_directory.load_authority().ticket_keys
    except DeploymentError:
        return set()
    return {keys.public_key, b""} if keys.hmac_key else {keys.public_key}


def _select_by_label(statuses: Iterable[InvitationStatus], label: str) -> list[str]:
    """An empty `label` is refused, because an unset shell variable would select many."""
    if not (key := label.strip().casefold()):
        raise DeploymentError("the label is empty.")
    matches = [item for item in statuses if item.label.strip().casefold() == key]
    if exact_ids := [item.invitation_id for item in matches if item.label == label]:
        return exact_ids
    advice = f"One has {matches[0].label!r}." if matches else "`stagewise invitations` lists them."
    raise DeploymentError(f"no invitation has the label {label!r}. {advice}")


def _read_unrecorded_batches(
    run_directory: RunDirectory, ledger: LedgerState
) -> list[InvitationBatch]:
    """A file's name is its first ID. That batch comes last, so its record completes the file."""
    batches = []
    for path in run_directory.invitations_directory.glob("*.json"):
        if path.stem in ledger.invitation_batches:
            continue
        try:
            stored = msgspec.json.decode(path.read_bytes(), type=_BatchFile)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise DeploymentError(f"cannot read {path}: {error}") from error
        batches += [
            InvitationBatch(
                stored.unix_time,
                stored.label,
                group,
                stored.expiry_unix_time,
                1 + index * MAX_RECORD_ID_COUNT,
                stored.ticket_key,
                stored.stage_index,
            )
            for index, group in enumerate(split_invitation_ids(stored.invitation_ids))
            if group[0] not in ledger.invitation_batches
        ]
    return batches[::-1]
