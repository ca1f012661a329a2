"""The file that marks the directory of an ended run, whose leader may be stopped or restored."""

import contextlib
from collections.abc import Iterable
from typing import Literal, TypeVar

import msgspec

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.launch_identity import read_file_identity
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.files import replace_file, write_json
from stagewise.protocol.records import Succession
from stagewise.storage.errors import RunEndedError
from stagewise.storage.ledger_contents import LedgerContents

FILE_NAME = "successor.json"
START_MARKER_PREFIX = "started-"


class Successor(msgspec.Struct, frozen=True):
    """The content of `FILE_NAME`."""

    run_id: str
    directory: str
    format_version: Literal[1] = 1
    replacement_count: int = 0
    """See `Succession.replacement_count`."""
    source_identity: str = ""
    """The `read_source_identity` of the directory that has handed over the workers."""


Source = TypeVar("Source", bound=Succession | Successor)


def read_source_identity(run_directory: RunDirectory) -> str:
    """`start` and `--abandon-phase` exclude each other only if both use the same directory.

    No command changes the entries of `credentials/`, so its `st_ctime_ns` can serve as birth time.
    """
    return read_file_identity(run_directory.get_credentials_directory(OPERATOR_NAME).parent)


def store_successor(run_directory: RunDirectory, successor: Successor) -> None:
    with contextlib.suppress(OSError):  # The directory may be a read-only archive.
        write_json(run_directory.path / FILE_NAME, successor)


def read_successor(run_directory: RunDirectory) -> Successor | None:
    path = run_directory.path / FILE_NAME
    try:
        return msgspec.json.decode(path.read_bytes(), type=Successor)
    except FileNotFoundError:
        return None
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DeploymentError(f"{path} is damaged: {error}") from None


def store_start_marker(run_directory: RunDirectory, run_id: str) -> None:
    """Record that a coordinator of the next phase `run_id` has accepted `stagewise start`."""
    with contextlib.suppress(OSError):  # The directory may be a read-only archive.
        if run_directory.list_credential_names():
            replace_file(run_directory.path / f"{START_MARKER_PREFIX}{run_id}", b"")


def has_start_marker(run_directory: RunDirectory, run_id: str) -> bool:
    return (run_directory.path / f"{START_MARKER_PREFIX}{run_id}").exists()


def select_latest(sources: Iterable[Source | None]) -> Source | None:
    """Return the first of `sources` whose phase none of the others has replaced."""
    return max(filter(None, sources), key=lambda item: item.replacement_count, default=None)


def find_successor(
    run_directory: RunDirectory, state: LedgerContents | None
) -> Succession | Successor | None:
    """A restored `state` can be outdated, and so can a copy of `run_directory`."""
    sources = [state.succession if state else None, read_successor(run_directory)]
    return select_latest(sources)


def refuse_ended_run(run_directory: RunDirectory, state: LedgerContents | None) -> None:
    if successor := find_successor(run_directory, state):
        raise RunEndedError(successor.run_id)
