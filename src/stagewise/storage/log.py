"""The interface of a store for ledger entries. SQLite, etcd and the simulator implement it.

A method raises `OSError` if the store is unreachable or full. A write that failed in this way may
still take effect, so every write is idempotent and the caller retries it with the same bytes.
"""

from collections.abc import Sequence
from typing import Protocol

MAX_BATCH_COUNT = 128
"""Entries in one read or append. etcd accepts 128 operations in a transaction by default."""
MAX_BATCH_BYTES = 1 << 20
"""Bytes in one append, and so in one entry. etcd accepts 1.5 MiB in a request by default."""


class Log(Protocol):
    """A durable sequence of byte strings without gaps."""

    async def get_length(self) -> int:
        """Return the number of entries."""

    async def read(self, start: int, count: int) -> list[bytes]:
        """Return the entries from index `start`; fewer than `count` at the end of the log."""

    async def append(self, index: int, entries: Sequence[bytes]) -> bool:
        """Atomically and durably store `entries` if `index` is the first free index.

        Return whether the log now holds exactly these entries at `index`.
        """

    async def truncate(self, index: int, entry: bytes) -> None:
        """Durably delete the suffix from `index`, provided that `index` holds `entry`."""

    async def close(self) -> None:
        """Release the store's connections."""


class LocalLog(Log, Protocol):
    """The log on a node's own disk. Any method may also raise `LogDamagedError`."""

    async def read_metadata(self, key: str) -> bytes | None:
        """Return the value of `key`, or None if there is none."""

    async def write_metadata(self, key: str, value: bytes, is_durable: bool) -> None:
        """Set `key`. Unless `is_durable`, a power loss may restore an earlier value."""

    async def reload_from_disk(self) -> dict[str, bytes]:
        """Make later reads return what a restart would find, and return all metadata by key."""

    async def quarantine_file(self) -> None:
        """Continue with no entries and no metadata, and keep the damaged data for inspection."""
