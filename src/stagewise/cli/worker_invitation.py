"""Selects the invitation and the state directory of `stagewise worker`."""

import contextlib
import select
import sys
from pathlib import Path

import click
import filelock

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.nodes.volunteer import (
    INVITATION_FILE_NAME,
    find_last_state_directory,
    get_default_state_directory,
    read_invitation,
)
from stagewise.transport.invitation import Invitation

PROMPT_ARGUMENT = "-"
SELECTION_LOCK_FILE_NAME = "selection.lock"
"""Distinct from the identity lock, because the base directory can be a worker's `--state-dir`."""
PIPE_TIMEOUT_SECONDS = 5.0
"""Under `ssh` or `docker run -i`, standard input is a pipe to which nothing writes."""


def _get_base_directory() -> Path:
    return Path(click.get_app_dir("stagewise"))


def select_invitation(
    argument: str | None, directory: Path | None, selection: contextlib.ExitStack
) -> tuple[Invitation, Path]:
    """Prefer `argument`, then a piped line, then the saved invitation, and else ask for one.

    Other commands select no saved invitation until `selection` closes. Lock the directory first.
    """
    last_directory, base_directory = directory, _get_base_directory()
    if not (argument or directory) and base_directory.exists():
        selection.enter_context(filelock.FileLock(base_directory / SELECTION_LOCK_FILE_NAME))
        last_directory = find_last_state_directory(base_directory)
    if not argument and last_directory and (last_directory / INVITATION_FILE_NAME).exists():
        argument = _read_piped_line()
        if not argument:
            return read_invitation(str(last_directory / INVITATION_FILE_NAME)), last_directory
    selection.close()
    is_given = argument and argument != PROMPT_ARGUMENT
    invitation = read_invitation(str(argument) if is_given else _prompt_for_invitation())
    return invitation, directory or get_default_state_directory(base_directory, invitation)


def _read_piped_line() -> str:
    if sys.stdin is None or sys.stdin.isatty():
        return ""
    with contextlib.suppress(OSError):  # `nohup` leaves an unreadable descriptor.
        if sys.platform == "win32" or select.select([sys.stdin], [], [], PIPE_TIMEOUT_SECONDS)[0]:
            return sys.stdin.readline().strip()
    return ""


def _prompt_for_invitation() -> str:
    """Without `readline`, a terminal truncates a line at 1,024 or 4,096 characters."""
    if sys.stdin is None:
        raise DeploymentError(
            "no invitation is saved. Start `stagewise worker` in a terminal once."
        )
    with contextlib.suppress(ImportError):
        import readline  # noqa: F401
    return click.prompt("Paste your invitation")
