"""Creation of a ledger, and blocking readers that are safe beside a running node."""

from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path

from stagewise.protocol.records import AnyRecord, BlobId, Genesis
from stagewise.storage.blob_id import get_blob_path, is_blob_intact
from stagewise.storage.chain import CHECKPOINT_KEY, CONFIRMED_LENGTH_KEY
from stagewise.storage.entry import Entry, check_link, create_entry, decode_checked, parse_entries
from stagewise.storage.errors import LogDamagedError, StorageError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_COUNT, LocalLog
from stagewise.storage.sqlite_log import LedgerFile, SqliteLog


def create_ledger(directory: Path, genesis: Genesis) -> None:
    """Create the ledger of a new run in the directory of one coordinator."""
    with closing(LedgerFile(directory)) as file:
        if not file.append(0, [create_entry(0, 0, "", genesis).data]):
            raise StorageError(f"{file.path} already holds the ledger of another run")


def open_local_log(directory: Path) -> LocalLog:
    """Return the log in a node's directory. A missing file is an empty log, not a new run."""
    return SqliteLog(directory)


def flush_ledger(directory: Path) -> None:
    """Move the write-ahead log of a killed node into its ledger file, if that is possible.

    SQLite treats a damaged write-ahead log as a shorter one, which the audit cannot tell from a
    node that is behind.
    """
    with suppress(LogDamagedError, OSError), closing(LedgerFile(directory)) as file:
        if file.path.exists():
            file.get_length()  # Closing the last connection runs the checkpoint.
            file.close_with_empty_wal()


def read_state(directory: Path) -> LedgerState:
    """Return the state that the node knows to be confirmed; `length` is 0 without a ledger."""
    with closing(LedgerFile(directory, is_read_only=True)) as file:
        state = read_checkpoint(file)
        for entry in iterate_entries(file, state.length, read_confirmed_length(file)):
            check_link(state.head_hash, entry)
            state.apply(entry.decode_record(), entry.hash)
    return state


def read_records(directory: Path, start: int = 0) -> Iterator[AnyRecord]:
    """Yield the confirmed records from index `start`."""
    with closing(LedgerFile(directory, is_read_only=True)) as file:
        for entry in iterate_entries(file, start, read_confirmed_length(file)):
            yield entry.decode_record()


def read_blob(directory: Path, blob_id: BlobId) -> bytes | None:
    """Return the blob in a node's directory, or None if it is missing or damaged."""
    try:
        data = (Path(directory) / get_blob_path(blob_id)).read_bytes()
    except FileNotFoundError:
        return None
    return data if is_blob_intact(blob_id, data) else None


def read_checkpoint(file: LedgerFile) -> LedgerState:
    """Return the state that the node saved last, or the empty state."""
    data = file.read_metadata(CHECKPOINT_KEY) if file.path.exists() else None
    return decode_checked(data, LedgerState, "the state checkpoint") if data else LedgerState()


def read_confirmed_length(file: LedgerFile) -> int:
    """Return the number of entries in `file` that its node knows to be confirmed."""
    if not file.path.exists():
        return 0
    data = file.read_metadata(CONFIRMED_LENGTH_KEY)
    return decode_checked(data, int, "the confirmed length") if data else min(file.get_length(), 1)


def iterate_entries(file: LedgerFile, start: int, stop: int) -> Iterator[Entry]:
    """Yield the entries from `start` up to `stop`, and check their hashes and links."""
    previous: Entry | None = None
    while start < stop:
        entries = parse_entries(start, file.read(start, min(MAX_BATCH_COUNT, stop - start)))
        if not entries:
            raise LogDamagedError(f"entry {start} is missing: expected {stop} entries")
        if previous is not None:
            check_link(previous.hash, entries[0])
        yield from entries
        previous, start = entries[-1], start + len(entries)
