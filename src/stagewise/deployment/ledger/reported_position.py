"""The last ledger position that a command has seen, which is the operator's receipt.

Only the directory of `init` stores it. Any other shares the disk of a node. Its bundles get the
position of the highest restored history, which a restore into a new copy of one must outrank.
"""

import contextlib
from pathlib import Path
from typing import Literal

import msgspec

from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import write_json
from stagewise.protocol.storage import LedgerPosition

POSITION_FILE_NAME = "ledger-position.json"
HISTORY_FILE_NAME = "last-history.json"


class _StoredPosition(msgspec.Struct, frozen=True):
    run_id: str
    position: LedgerPosition
    format_version: Literal[1] = 1


def read_position_file(path: Path, run_id: str) -> LedgerPosition | None:
    """Return None if `path` is missing, damaged or of another run. The next command replaces it."""
    try:
        stored = msgspec.json.decode(path.read_bytes(), type=_StoredPosition)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError):
        return None
    return stored.position if stored.run_id == run_id else None


def read_reported_position(run_directory: RunDirectory) -> LedgerPosition | None:
    run_id = run_directory.load_any_credentials().run_id
    return read_position_file(run_directory.path / POSITION_FILE_NAME, run_id)


def store_reported_position(run_directory: RunDirectory, position: LedgerPosition) -> None:
    """The ledger of `position` must have been checked against the stored one."""
    stored = read_reported_position(run_directory)
    if stored:
        seen_ids = {*stored.earlier_history_ids, stored.history_id} - {position.history_id}
        position = msgspec.structs.replace(position, earlier_history_ids=tuple(sorted(seen_ids)))
        if stored.history_id == position.history_id and stored >= position:
            return
    if run_directory.bundles_directory.exists() and position.epoch:
        run_id = run_directory.load_any_credentials().run_id
        with contextlib.suppress(OSError):  # The directory may be a read-only archive.
            write_json(run_directory.path / POSITION_FILE_NAME, _StoredPosition(run_id, position))
            _store_last_history(run_directory, _StoredPosition(run_id, position))


def _store_last_history(run_directory: RunDirectory, stored: _StoredPosition) -> None:
    if not stored.position.history_id:
        return
    for run_file in run_directory.bundles_directory.glob("verifier-*/run.toml"):
        previous = read_position_file(path := run_file.with_name(HISTORY_FILE_NAME), stored.run_id)
        if previous is None or previous.history_id < stored.position.history_id:
            write_json(path, stored)
