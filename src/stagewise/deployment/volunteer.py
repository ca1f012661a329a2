"""A volunteer's invitation and the state directory that holds the worker's identity."""

import contextlib
import hashlib
import logging
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Literal

import filelock
import msgspec

from stagewise.deployment.errors import DeploymentError
from stagewise.files import create_directory, write_json
from stagewise.protocol.worker import MAX_RECEIPT_BYTES
from stagewise.transport.identity import CredentialsError, WorkerKey
from stagewise.transport.invitation import (
    MAX_INVITATION_LENGTH,
    Invitation,
    InvitationError,
    parse_invitation,
)

KEY_FILE_NAME = "worker.key"
VERIFIERS_FILE_NAME = "verifiers.json"
RECEIPT_FILE_NAME = "receipt"

logger = logging.getLogger(__name__)


class _KnownVerifiers(msgspec.Struct, frozen=True):
    run_id: str
    addresses: dict[str, str]
    format_version: Literal[1] = 1


def read_invitation(argument: str) -> Invitation:
    """Parse an invitation, or the file that `argument` names."""
    try:
        # Unlike `Path.is_file`, this accepts an argument that is too long for a file name.
        if os.path.isfile(argument):
            with open(argument, encoding="utf-8-sig") as file:
                argument = file.read(MAX_INVITATION_LENGTH + 1)
        return parse_invitation(argument)
    except (InvitationError, UnicodeDecodeError) as error:
        raise DeploymentError(
            f"INVITATION is neither one invitation nor a UTF-8 file with one: {error}"
        ) from error


def get_default_state_directory(base_directory: Path, invitation: Invitation) -> Path:
    """Each invitation has its own directory, so one machine can run a worker for each GPU."""
    return base_directory / invitation.run_id / hashlib.sha256(invitation.ticket).hexdigest()[:12]


def read_known_verifiers(state_directory: Path, run_id: str) -> dict[str, str]:
    """Return the verifiers' addresses as of the worker's last admission to the run, if any."""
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


@contextlib.contextmanager
def open_identity(state_directory: Path) -> Iterator[WorkerKey]:
    """Lock the directory and yield its key. A new key is durable before it is first used."""
    create_directory(state_directory)
    key_file = state_directory / KEY_FILE_NAME
    try:
        with filelock.FileLock(state_directory / "lock", blocking=False):
            if not key_file.exists():
                # The file tells the verifiers that they have enrolled the key.
                (state_directory / VERIFIERS_FILE_NAME).unlink(missing_ok=True)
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
