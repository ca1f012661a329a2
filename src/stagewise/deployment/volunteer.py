"""A volunteer's invitation and the state directory that holds the worker's identity."""

import contextlib
import hashlib
import os
from collections.abc import Iterator
from pathlib import Path

import filelock

from stagewise.deployment.errors import DeploymentError
from stagewise.transport.identity import CredentialsError, WorkerKey
from stagewise.transport.invitation import (
    MAX_INVITATION_LENGTH,
    Invitation,
    InvitationError,
    parse_invitation,
)

KEY_FILE_NAME = "worker.key"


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


@contextlib.contextmanager
def open_identity(state_directory: Path) -> Iterator[WorkerKey]:
    """Lock the directory and yield its key. A new key is durable before it is first used."""
    state_directory.mkdir(parents=True, exist_ok=True)
    key_file = state_directory / KEY_FILE_NAME
    try:
        with filelock.FileLock(state_directory / "lock", blocking=False):
            if not key_file.exists():
                WorkerKey.generate().save(key_file)
            yield WorkerKey.load(key_file)
    except filelock.Timeout:
        raise DeploymentError(
            f"another worker is using {state_directory}. Each worker needs its own invitation "
            "and state directory."
        ) from None
    except CredentialsError as error:
        raise DeploymentError(f"{error}. Restore the file, or ask for a new invitation.") from error
