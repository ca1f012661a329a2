"""Node directories that the operator has copied into a run directory, to read a stopped run.

Nothing in such a copy shows whether the run has continued since. So each command that sees a
later state records it beside the copies.
"""

import contextlib
from pathlib import Path

import msgspec

from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME

LATEST_FILE_NAME = "latest-position.json"


def list_copied_nodes(run_directory: RunDirectory) -> list[str]:
    """Return the nodes that have a ledger in `run_directory`, and cannot run from it."""
    names = {path.parent.name for path in run_directory.path.glob(f"nodes/*/{LEDGER_FILE_NAME}")}
    return sorted(names.difference(run_directory.list_credential_names()))


def read_latest_position(run_directory: RunDirectory) -> tuple[int, int]:
    """Return the highest (epoch, ledger length) that a command has seen beside the copies."""
    try:
        return msgspec.json.decode(_get_path(run_directory).read_bytes(), type=tuple[int, int])
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return 0, 0


def record_position(run_directory: RunDirectory, epoch: int, length: int) -> None:
    """Record a confirmed position. A read-only directory does not fail the command."""
    if list_copied_nodes(run_directory) and (epoch, length) > read_latest_position(run_directory):
        with contextlib.suppress(OSError):
            write_json(_get_path(run_directory), (epoch, length))


def _get_path(run_directory: RunDirectory) -> Path:
    return run_directory.path / "nodes" / LATEST_FILE_NAME
