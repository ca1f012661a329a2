"""The file that marks the directory of an ended run, whose leader may be stopped or restored."""

import contextlib
from typing import Literal

import msgspec

from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.storage.errors import RunEndedError
from stagewise.storage.ledger_contents import LedgerContents

FILE_NAME = "successor.json"


class Successor(msgspec.Struct, frozen=True):
    """The content of `FILE_NAME`."""

    run_id: str
    directory: str
    format_version: Literal[1] = 1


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


def find_successor_id(run_directory: RunDirectory, state: LedgerContents | None) -> str | None:
    """The restore of a backup from before the end leaves a `state` without the successor."""
    successor = (state.succession if state else None) or read_successor(run_directory)
    return successor.run_id if successor else None


def refuse_ended_run(run_directory: RunDirectory, state: LedgerContents | None) -> None:
    if successor_id := find_successor_id(run_directory, state):
        raise RunEndedError(successor_id)
