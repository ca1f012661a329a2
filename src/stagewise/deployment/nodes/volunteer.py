"""A volunteer's invitation and the state directory that holds the worker's identity."""

import contextlib
import hashlib
import json
import logging
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import filelock
import msgspec

from stagewise.deployment.errors import DeploymentError
from stagewise.files import create_directory, write_json, write_private_file
from stagewise.protocol.worker import MAX_RECEIPT_BYTES
from stagewise.transport.identity import CredentialsError, WorkerKey
from stagewise.transport.invitation import (
    MAX_INVITATION_LENGTH,
    Invitation,
    InvitationError,
    format_invitation,
    parse_invitation,
)

KEY_FILE_NAME = "worker.key"
VERIFIERS_FILE_NAME = "verifiers.json"
AUTHORITY_FILE_NAME = "authority.json"
RECEIPT_FILE_NAME = "receipt"
RESERVATION_FILE_NAME = "reservation.json"
REFUSAL_FILE_NAME = "refused"
INVITATION_FILE_NAME = "invitation"
LOCK_FILE_NAME = "lock"

logger = logging.getLogger(__name__)


class _KnownVerifiers(msgspec.Struct, frozen=True):
    run_id: str
    addresses: dict[str, str]
    format_version: Literal[1] = 1


class _KnownAuthority(msgspec.Struct, frozen=True):
    invitation_certificate: bytes
    certificate: bytes
    format_version: Literal[1] = 1


class _SavedReservation(msgspec.Struct, frozen=True):
    ticket_hash: str
    content: bytes
    format_version: Literal[1] = 1


def read_invitation(argument: str) -> Invitation:
    """Parse an invitation, or the file that `argument` names."""
    cause = "INVITATION is neither an existing file nor an invitation"
    try:
        # Unlike `Path.is_file`, this accepts an argument that is too long for a file name.
        if os.path.isfile(argument):
            cause = f"{argument} must be a text file with one invitation and nothing else"
            with open(argument, "rb") as file:
                content = file.read(4 * (MAX_INVITATION_LENGTH + 2))
            argument = content.decode(json.detect_encoding(content))  # PowerShell writes UTF-16.
        return parse_invitation(argument)
    except (InvitationError, UnicodeDecodeError) as error:
        raise DeploymentError(f"{cause}: {error}") from error


def get_default_state_directory(base_directory: Path, invitation: Invitation) -> Path:
    """Each invitation has its own directory, so one machine can run a worker for each GPU."""
    return base_directory / invitation.run_id / _hash_ticket(invitation)


def save_invitation(state_directory: Path, invitation: Invitation) -> None:
    """Store it with the time of this use. A full disk does not stop the worker."""
    path, content = state_directory / INVITATION_FILE_NAME, format_invitation(invitation).encode()
    try:
        if not path.exists() or path.read_bytes() != content:
            write_private_file(path, content)
        path.touch()
        (state_directory / REFUSAL_FILE_NAME).unlink(missing_ok=True)
    except OSError as error:
        logger.warning("Cannot save the invitation: %s", error)


def discard_unused_invitation(state_directory: Path) -> None:
    """A refused invitation must not take precedence over that of an earlier worker."""
    if not (state_directory / VERIFIERS_FILE_NAME).exists():
        (state_directory / INVITATION_FILE_NAME).unlink(missing_ok=True)


def record_refusal(state_directory: Path) -> None:
    """Rank the directory last in `find_last_state_directory`, until its next admission."""
    with contextlib.suppress(OSError):
        (state_directory / REFUSAL_FILE_NAME).touch()


def find_last_state_directory(base_directory: Path) -> Path | None:
    """Return the latest one of the latest run that has an invitation and no running worker.

    One whose key the run has evicted or refused is returned only if there is no other.
    """
    paths = sorted(base_directory.glob(f"*/*/{INVITATION_FILE_NAME}"), key=os.path.getmtime)
    paths.reverse()
    for path in sorted(paths, key=lambda item: item.with_name(REFUSAL_FILE_NAME).exists()):
        lock = filelock.FileLock(path.with_name(LOCK_FILE_NAME), blocking=False)
        if path.parents[1] == paths[0].parents[1]:
            with contextlib.suppress(filelock.Timeout), lock:
                return path.parent
    return None


def read_known_verifiers(state_directory: Path, run_id: str) -> dict[str, str]:
    """Return the verifiers' addresses that the run last sent to the worker, if any."""
    try:
        content = (state_directory / VERIFIERS_FILE_NAME).read_bytes()
        known = msgspec.json.decode(content, type=_KnownVerifiers)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return {}
    return known.addresses if known.run_id == run_id else {}


def save_known_verifiers(state_directory: Path, run_id: str, addresses: dict[str, str]) -> None:
    """Store `addresses` for the next start. A full disk does not stop the worker."""
    try:
        if addresses != read_known_verifiers(state_directory, run_id):
            write_json(state_directory / VERIFIERS_FILE_NAME, _KnownVerifiers(run_id, addresses))
    except OSError as error:
        logger.warning("Cannot save the verifiers' addresses: %s", error)


def read_authority(state_directory: Path, invitation: Invitation) -> bytes:
    """Return the latest known successor of the invitation's authority certificate."""
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        content = (state_directory / AUTHORITY_FILE_NAME).read_bytes()
        known = msgspec.json.decode(content, type=_KnownAuthority)
        if known.invitation_certificate == invitation.authority_certificate:
            return known.certificate
    return invitation.authority_certificate


def save_authority(state_directory: Path, invitation: Invitation, certificate: bytes) -> None:
    """Store `certificate` for the next start. A full disk does not stop the worker."""
    try:
        if certificate != read_authority(state_directory, invitation):
            known = _KnownAuthority(invitation.authority_certificate, certificate)
            write_json(state_directory / AUTHORITY_FILE_NAME, known)
    except OSError as error:
        logger.warning("Cannot save the run's certificate: %s", error)


def read_receipt(state_directory: Path) -> bytes:
    """Return the content of the last `LedgerReceipt`. Verifiers ignore a damaged one."""
    with contextlib.suppress(OSError, ValueError):
        return bytes.fromhex((state_directory / RECEIPT_FILE_NAME).read_text())[:MAX_RECEIPT_BYTES]
    return b""


def save_receipt(state_directory: Path, receipt: bytes) -> None:
    """Overwrite one disk sector without a sync, because a receipt arrives every second."""
    path = state_directory / RECEIPT_FILE_NAME
    with contextlib.suppress(OSError):
        path.touch()
        with path.open("r+") as file:
            file.write(receipt.hex().ljust(2 * MAX_RECEIPT_BYTES))


def read_reservation(state_directory: Path, invitation: Invitation) -> bytes:
    """Return the content of the `Reservation` of `invitation`, if the worker has one."""
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        content = (state_directory / RESERVATION_FILE_NAME).read_bytes()
        saved = msgspec.json.decode(content, type=_SavedReservation)
        if saved.ticket_hash == _hash_ticket(invitation):
            return saved.content
    return b""


def save_reservation(state_directory: Path, invitation: Invitation, content: bytes) -> None:
    saved = _SavedReservation(_hash_ticket(invitation), content)
    write_json(state_directory / RESERVATION_FILE_NAME, saved)


def _hash_ticket(invitation: Invitation) -> str:
    return hashlib.sha256(invitation.ticket).hexdigest()[:12]


@contextlib.contextmanager
def open_identity(state_directory: Path) -> Iterator[WorkerKey]:
    """Lock the directory and yield its key. A new key is durable before it is first used."""
    create_directory(state_directory)
    key_file = state_directory / KEY_FILE_NAME
    try:
        with filelock.FileLock(state_directory / LOCK_FILE_NAME, blocking=False):
            if not key_file.exists():
                # The files tell the verifiers that they have enrolled the key, or have seen it.
                for name in (VERIFIERS_FILE_NAME, RESERVATION_FILE_NAME):
                    (state_directory / name).unlink(missing_ok=True)
                WorkerKey.generate().save(key_file)
            yield WorkerKey.load(key_file)
    except filelock.Timeout:
        raise DeploymentError(
            f"another worker is using {state_directory}. Each worker needs its own invitation "
            "and state directory."
        ) from None
    except CredentialsError as error:
        raise DeploymentError(
            f"{error}. Restore the file, or delete it and ask for a new invitation."
        ) from error
