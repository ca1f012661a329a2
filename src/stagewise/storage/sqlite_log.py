"""The local log: one SQLite file in WAL mode, synced on every durable write.

The table `entries` has one row for each record. The table `metadata` holds the confirmed length,
the epoch promise and a recent `LedgerState`. `storage.entry` defines the encoding of both.
"""

import asyncio
import os
import sqlite3
import sys
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TypeVar

from stagewise.files import create_directory
from stagewise.storage.errors import LogDamagedError

LEDGER_FILE_NAME = "ledger.sqlite"
DAMAGED_FILE_NAME = f"{LEDGER_FILE_NAME}.damaged"

# SQLITE_ERROR is the code for a missing table or column.
_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR)
_WRITE_VERSION_OFFSET = 18
_MAX_WRITE_VERSION = 2
_SCHEMA = """
PRAGMA journal_mode = WAL;
PRAGMA journal_size_limit = 8388608;
PRAGMA fullfsync = ON;
BEGIN IMMEDIATE;
CREATE TABLE IF NOT EXISTS entries (entry_index INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS metadata (key TEXT PRIMARY KEY, value BLOB NOT NULL);
COMMIT;
"""
# The checkpoint blocks appends while it waits for readers, so its timeout is short.
_FLUSH_SCRIPT = """
PRAGMA busy_timeout = 250;
PRAGMA wal_checkpoint(TRUNCATE);
PRAGMA busy_timeout = 5000;
PRAGMA shrink_memory;
"""

Result = TypeVar("Result")


class LedgerFile:
    """Blocking access to the ledger file of a node's directory. See `LocalLog`."""

    def __init__(
        self, directory: Path, is_read_only: bool = False, file_name: str = LEDGER_FILE_NAME
    ) -> None:
        self.path = Path(directory).absolute() / file_name
        self._is_read_only = is_read_only
        self._connection: sqlite3.Connection | None = None
        self._descriptors: dict[Path, int] = {}
        """Of the file and its WAL. Closing one before the connection would drop SQLite's locks."""
        self._needs_checkpoint = True

    def get_length(self) -> int:
        with self._use_connection() as connection:
            return _query_length(connection)

    def read(self, start: int, count: int) -> list[bytes]:
        with self._use_connection() as connection:
            return _query_entries(connection, start, count)

    def append(self, index: int, entries: Sequence[bytes]) -> bool:
        with self._begin_write(is_durable=True) as connection:
            if index != _query_length(connection):
                return _query_entries(connection, index, len(entries)) == list(entries)
            connection.executemany("INSERT INTO entries VALUES (?, ?)", enumerate(entries, index))
        return True

    def truncate(self, index: int, entry: bytes) -> None:
        with self._begin_write(is_durable=True) as connection:
            if _query_entries(connection, index, 1) == [entry]:
                connection.execute("DELETE FROM entries WHERE entry_index >= ?", (index,))

    def read_metadata(self, key: str) -> bytes | None:
        with self._use_connection() as connection:
            query = "SELECT CAST(value AS BLOB) FROM metadata WHERE key = ?"
            rows = connection.execute(query, (key,)).fetchall()
        return rows[0][0] if rows else None

    def write_metadata(self, key: str, value: bytes, is_durable: bool) -> None:
        with self._begin_write(is_durable) as connection:
            connection.execute("INSERT OR REPLACE INTO metadata VALUES (?, ?)", (key, value))

    def reload_from_disk(self) -> dict[str, bytes]:
        with self._use_connection() as connection:
            self._check_inodes()
            # SQLite checks WAL frames only in a recovery, which drops all after a damaged one.
            connection.executescript(_FLUSH_SCRIPT)
            if sys.platform == "linux":
                for descriptor in self._descriptors.values():
                    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            # Only a new connection parses the header and the schema again.
            with closing(sqlite3.connect(_create_read_only_uri(self.path), uri=True)) as reader:
                query = "SELECT key, CAST(value AS BLOB) FROM metadata ORDER BY key"
                return dict(reader.execute(query))

    def find_difference(self, reference_path: Path, length: int) -> int | None:
        """Return the first index below `length` at which this file differs from a complete one.

        It is one statement, so it runs without the interpreter lock.
        """
        query = (
            "SELECT entry_index FROM reference.entries AS expected"
            " LEFT JOIN main.entries AS actual USING (entry_index) WHERE entry_index < ?"
            " AND CAST(actual.data AS BLOB) IS NOT CAST(expected.data AS BLOB)"
            " ORDER BY entry_index LIMIT 1"
        )
        with self._use_connection() as connection:
            connection.execute("ATTACH ? AS reference", (_create_read_only_uri(reference_path),))
            rows = connection.execute(query, (length,)).fetchall()
            connection.execute("DETACH reference")
        return rows[0][0] if rows else None

    def quarantine_file(self) -> None:
        self.close()
        # The WAL goes first: SQLite would apply a leftover WAL to the new file.
        for suffix in ("-wal", "-shm", ""):
            path = Path(f"{self.path}{suffix}")
            if path.exists():
                path.replace(path.with_name(DAMAGED_FILE_NAME + suffix))

    def close(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection, self._needs_checkpoint = None, True
        while self._descriptors:
            os.close(self._descriptors.popitem()[1])

    def close_with_empty_wal(self) -> None:
        """Leave a WAL, so that a copy of the directory overwrites that of an earlier copy.

        SQLite would apply the earlier one to the later file.
        """
        self.close()
        with suppress(OSError):
            if self.path.exists():
                Path(f"{self.path.resolve()}-wal").touch()

    @contextmanager
    def _use_connection(self) -> Iterator[sqlite3.Connection]:
        try:
            if self._connection is None:
                self._connection = self._open_connection()
            yield self._connection
        except UnicodeDecodeError:
            raise LogDamagedError(f"{self.path} is damaged: its schema is not text") from None
        except sqlite3.Error as error:
            if getattr(error, "sqlite_errorcode", sqlite3.SQLITE_ERROR) & 0xFF in _DAMAGE_CODES:
                raise LogDamagedError(f"{self.path} is damaged: {error}") from None
            # SQLite opens an unwritable file read-only, so only a new connection sees a repair.
            self.close()
            if error.sqlite_errorcode == sqlite3.SQLITE_READONLY:
                self._check_write_version()
            raise OSError(f"{self.path}: {error}") from None

    def _check_write_version(self) -> None:
        """SQLite treats a file with an unknown write version in its header as read-only."""
        with self.path.open("rb") as file:
            file.seek(_WRITE_VERSION_OFFSET)
            version = int.from_bytes(file.read(1))
        if version > _MAX_WRITE_VERSION:
            raise LogDamagedError(f"{self.path} is damaged: its write version is {version}")

    def _open_connection(self) -> sqlite3.Connection:
        if self._is_read_only:
            return sqlite3.connect(_create_read_only_uri(self.path), uri=True)
        create_directory(self.path.parent)  # SQLite syncs only the directory of its own files.
        connection = sqlite3.connect(self.path)
        try:
            connection.executescript(_SCHEMA)
            for path in (self.path, Path(f"{self.path.resolve()}-wal")):
                self._descriptors[path] = os.open(path, os.O_RDONLY)
        except BaseException:
            connection.close()
            raise
        return connection

    def _check_inodes(self) -> None:
        """SQLite would continue to write to an unlinked file and report success."""
        for path, descriptor in self._descriptors.items():
            if not path.exists() or not os.path.samestat(path.stat(), os.fstat(descriptor)):
                raise LogDamagedError(f"{path} was deleted or replaced while it was open")

    @contextmanager
    def _begin_write(self, is_durable: bool) -> Iterator[sqlite3.Connection]:
        with self._use_connection() as connection:
            self._check_inodes()
            if is_durable and self._needs_checkpoint:
                # Linux marks the pages of a failed sync as clean, so only a rewrite stores them.
                connection.executescript(_FLUSH_SCRIPT)
                self._needs_checkpoint = False
            connection.execute(f"PRAGMA synchronous = {'FULL' if is_durable else 'NORMAL'}")
            with connection:
                connection.execute("BEGIN IMMEDIATE")
                yield connection


def _create_read_only_uri(path: Path) -> str:
    """Even a reader must create the WAL files, unless it declares that no writer exists."""
    wal_path = Path(f"{path}-wal")
    is_immutable = not os.access(path.parent, os.W_OK) and not (
        wal_path.exists() and (wal_path.stat().st_size or Path(f"{path}-shm").exists())
    )
    return f"{path.as_uri()}?mode=ro&immutable={is_immutable:d}"


def _query_length(connection: sqlite3.Connection) -> int:
    query = "SELECT coalesce(max(entry_index) + 1, 0) FROM entries"
    return connection.execute(query).fetchall()[0][0]


def _query_entries(connection: sqlite3.Connection, start: int, count: int) -> list[bytes]:
    query = (
        "SELECT CAST(data AS BLOB) FROM entries"
        " WHERE entry_index >= ? AND entry_index < ? ORDER BY entry_index"
    )
    return [data or b"" for (data,) in connection.execute(query, (start, start + count))]


class SqliteLog:
    """A `LocalLog` that runs the operations of a `LedgerFile` in order on its own thread."""

    def __init__(self, directory: Path) -> None:
        self._file = LedgerFile(directory)
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="ledger")

    async def get_length(self) -> int:
        return await self._run_in_thread(self._file.get_length)

    async def read(self, start: int, count: int) -> list[bytes]:
        return await self._run_in_thread(self._file.read, start, count)

    async def append(self, index: int, entries: Sequence[bytes]) -> bool:
        return await self._run_in_thread(self._file.append, index, entries)

    async def truncate(self, index: int, entry: bytes) -> None:
        await self._run_in_thread(self._file.truncate, index, entry)

    async def read_metadata(self, key: str) -> bytes | None:
        return await self._run_in_thread(self._file.read_metadata, key)

    async def write_metadata(self, key: str, value: bytes, is_durable: bool) -> None:
        await self._run_in_thread(self._file.write_metadata, key, value, is_durable)

    async def reload_from_disk(self) -> dict[str, bytes]:
        return await self._run_in_thread(self._file.reload_from_disk)

    async def quarantine_file(self) -> None:
        await self._run_in_thread(self._file.quarantine_file)

    async def close(self) -> None:
        await self._run_in_thread(self._file.close_with_empty_wal)
        self._executor.shutdown()

    async def _run_in_thread(self, function: Callable[..., Result], *args: object) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *args)
