"""The operator's list of invitations. It holds their IDs, with which nobody can join."""

import os
import re
import secrets
import time
from pathlib import Path
from typing import Literal

import msgspec

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.files import write_json
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.invitation import (
    INVITATION_PREFIX,
    Invitation,
    InvitationError,
    create_invitation,
    open_ticket,
    parse_invitation,
)


class _Batch(msgspec.Struct, frozen=True):
    """The invitations of one `stagewise invite`, in the order of its lines."""

    unix_time: float
    label: str
    invitation_ids: list[str]
    format_version: Literal[1] = 1


class InvitationStatus(msgspec.Struct):
    """One invitation. Only the run directory that created it knows the last three fields."""

    invitation_id: str
    state: Literal["unused", "used", "trusted", "revoked"] = "unused"
    worker_id: int | None = None
    unix_time: float | None = None
    line_number: int | None = None
    label: str = ""


def issue_invitations(
    run_directory: RunDirectory,
    count: int,
    stage_index: int | None,
    label: str,
    is_trusted: bool = False,
) -> list[Invitation]:
    """Create invitations, and store their IDs before anyone can receive them."""
    credentials = run_directory.load_credentials(OPERATOR_NAME)
    cluster = run_directory.read_config().cluster
    invitation_ids = [secrets.token_hex(12) for _ in range(count)]
    path = run_directory.invitations_directory / f"{invitation_ids[0]}.json"
    write_json(path, _Batch(time.time(), label, invitation_ids))
    trust_time = int(time.time()) if is_trusted else 0
    return [
        create_invitation(credentials, cluster, stage_index, item, trust_time)
        for item in invitation_ids
    ]


def list_invitations(run_directory: RunDirectory, ledger: LedgerState) -> list[InvitationStatus]:
    """Return the invitations that `run_directory` created, then the others that `ledger` names."""
    batches = map(_read_batch, run_directory.invitations_directory.glob("*.json"))
    statuses = {
        item: InvitationStatus(item, "unused", None, batch.unix_time, line_number, batch.label)
        for batch in sorted(batches, key=lambda batch: batch.unix_time)
        for line_number, item in enumerate(batch.invitation_ids, 1)
    }
    worker_ids = ledger.get_invitation_workers()
    for invitation_id in sorted(ledger.used_invitation_ids):
        status = statuses.setdefault(invitation_id, InvitationStatus(invitation_id))
        status.worker_id = worker_ids.get(invitation_id)
        status.state = "revoked" if status.worker_id is None else "used"
        if invitation_id in ledger.trusted_invitations and status.worker_id not in ledger.evictions:
            status.state = "trusted"
    return list(statuses.values())


def resolve_invitation_ids(
    run_directory: RunDirectory, ledger: LedgerState, argument: str
) -> list[str]:
    """`argument` is an invitation's ID, its text, or a file of several IDs or several texts."""
    # Unlike `Path.is_file`, this accepts an argument that is too long for a file name.
    if os.path.isfile(argument):
        argument = Path(argument).read_text("utf-8-sig", errors="replace")
    leading_text, *texts = re.split(f"(?={INVITATION_PREFIX})", argument)
    invitation_ids = leading_text.lower().split()
    known_ids = {status.invitation_id for status in list_invitations(run_directory, ledger)}
    if not known_ids.issuperset(invitation_ids) or not (invitation_ids or texts):
        unknown = min(set(invitation_ids) - known_ids, default="")
        raise DeploymentError(
            f"{unknown[:80]!r} is neither an invitation, a file, nor an ID that "
            "`stagewise invitations` lists."
        )
    run_secret = run_directory.load_credentials(OPERATOR_NAME).run_secret
    for number, text in enumerate(texts, 1):
        try:
            ticket = open_ticket(run_secret, parse_invitation(text).ticket)
        except InvitationError as error:
            raise DeploymentError(f"invitation {number}: {error}") from error
        if ticket is None:
            raise DeploymentError(f"invitation {number} belongs to another run.")
        invitation_ids.append(ticket.invitation_id)
    return list(dict.fromkeys(invitation_ids))


def _read_batch(path: Path) -> _Batch:
    try:
        return msgspec.json.decode(path.read_bytes(), type=_Batch)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(f"cannot read {path}: {error}") from error
