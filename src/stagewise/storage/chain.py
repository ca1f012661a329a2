"""A node's copy of the ledger: a local log, and the fold of its confirmed prefix.

`state` never moves backward. If the log is damaged while the node runs, the log is refilled from
index 0 and must arrive at the same head hash. The state is saved every `CHECKPOINT_INTERVAL`
records, so a restart replays a bounded number of entries. A background scrub checks the others.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Sequence
from itertools import pairwise

import msgspec

from stagewise.protocol.records import AnyRecord, Epoch
from stagewise.storage.entry import Entry, check_link, decode_checked, encode_checked, parse_entries
from stagewise.storage.errors import LedgerConflictError, LogDamagedError, RecordError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_BYTES, MAX_BATCH_COUNT, LocalLog
from stagewise.storage.machines import Membership

CHECKPOINT_INTERVAL = 256
CHECKPOINT_KEY = "checkpoint-8"
"""Ends in the version of `LedgerState`. A node without this version replays its log."""
CONFIRMED_LENGTH_KEY = "confirmed_length"
SCRUB_BATCH_SECONDS = 0.25
SCRUB_PASS_SECONDS = 600.0
"""The minimum pauses of the scrub: after a batch, and after the last batch of the log."""

logger = logging.getLogger(__name__)


class Chain:
    """The caller serializes all writes."""

    def __init__(self, log: LocalLog, on_record: Callable[[AnyRecord], None]) -> None:
        self.log = log
        self.state = LedgerState()
        self._on_record = on_record
        self._head: Entry | None = None
        self._unconfirmed: deque[Entry] = deque()
        self._checkpoint_length = 0
        self._saved_length = 0
        self._scrubbed_entry: Entry | None = None
        self._next_scrub_time: float | None = None

    @property
    def length(self) -> int:
        return self._head.index + 1 if self._head else 0

    @property
    def last_epoch(self) -> int:
        return self._head.epoch if self._head else 0

    @property
    def head_hash(self) -> str:
        return self._head.hash if self._head else ""

    @property
    def confirmed_length(self) -> int:
        """The confirmed entries in the log. Less than `state.length` only during a refill."""
        return min(self.length, self.state.length)

    def list_unconfirmed_records(self) -> list[AnyRecord]:
        return [entry.decode_record() for entry in self._unconfirmed]

    def list_memberships(self) -> list[Membership]:
        """Return the membership of the last confirmed `Epoch`, and of each later one."""
        records = self.list_unconfirmed_records()
        memberships = [
            Membership(self.state.verifiers, self.state.topology),
            *(Membership(r.verifiers, r.topology) for r in records if isinstance(r, Epoch)),
        ]
        # The first `Epoch` that names verifiers adds none.
        return [item for item in memberships if item.verifiers] or [Membership()]

    async def load(self) -> None:
        """Read the log, at start or after a write of unknown outcome. Reports no records."""
        state = self.state if self.state.length else await self._read_checkpoint()
        length = await self.log.get_length()
        data = await self.log.read_metadata(CONFIRMED_LENGTH_KEY)
        confirmed_length = decode_checked(data, int, "the confirmed length") if data else 1
        if length < max(self._checkpoint_length, confirmed_length if data else 0):
            raise LogDamagedError(f"the log ends after {length} entries, before its confirmed head")
        head, unconfirmed = None, deque[Entry]()
        start = max(min(length, state.length) - 1, 0)
        while start < length:
            for entry in await self._read_batch(start, length):
                if head is not None:
                    check_link(head.hash, entry)
                if entry.index == state.length - 1 and entry.hash != state.head_hash:
                    raise LogDamagedError(f"entry {entry.index} differs from the confirmed head")
                if entry.index >= max(confirmed_length, state.length):
                    unconfirmed.append(entry)
                elif entry.index >= state.length:
                    _apply_entry(state, entry)
                head, start = entry, entry.index + 1
        self.state, self._head, self._unconfirmed = state, head, unconfirmed

    async def discard(self, cause: LogDamagedError) -> None:
        """Set the damaged log aside, and continue with an empty one."""
        logger.error("The local ledger is set aside and will be refilled: %s", cause)
        await self.log.quarantine_file()
        self._head = self._scrubbed_entry = None
        self._unconfirmed.clear()
        self._checkpoint_length = self._saved_length = 0

    async def read(self, start: int) -> list[Entry]:
        """Return one batch of checked entries from index `start`."""
        if self._head is not None and start == self._head.index:
            return [self._head]
        return await self._read_batch(start, self.length) if start < self.length else []

    async def read_entry(self, index: int) -> Entry:
        """Return the entry at `index`, which is less than `length`."""
        if self._head is not None and index == self._head.index:
            return self._head
        return (await self._read_batch(index, index + 1))[0]

    async def has_prefix(self, length: int, last_hash: str) -> bool:
        """Return whether the log starts with the chain of `length` entries that ends in
        `last_hash`. Raise `LedgerConflictError` if that chain contradicts a confirmed entry."""
        if length == 0:
            return True
        if length > self.length:
            return False
        is_state_head = length == self.state.length
        own_hash = (
            self.state.head_hash if is_state_head else (await self.read_entry(length - 1)).hash
        )
        if own_hash != last_hash and length <= self.state.length:
            raise _create_conflict_error(length - 1)
        return own_hash == last_hash

    async def extend(self, entries: Sequence[Entry]) -> None:
        """Durably store `entries`, whose predecessor is in the log.

        Entries that the log already has are skipped. An unconfirmed suffix that differs is
        replaced.
        """
        for entry in entries:
            if entry.index == self.state.length - 1 and entry.hash != self.state.head_hash:
                raise _create_conflict_error(entry.index)
        new_entries = deque(entries)
        while new_entries and await self.has_prefix(new_entries[0].index + 1, new_entries[0].hash):
            new_entries.popleft()
        if not new_entries:
            return
        start = new_entries[0].index
        if start < self.length:
            await self._truncate_log(start)
        if not await self.log.append(start, [entry.data for entry in new_entries]):
            raise LogDamagedError(f"index {start} of the local log is not the first free index")
        self._head = new_entries[-1]
        self._unconfirmed.extend(entry for entry in new_entries if entry.index >= self.state.length)
        self.confirm(self._infer_confirmed_length())

    def confirm(self, length: int) -> None:
        """Apply the stored entries before index `length` to `state`."""
        while self._unconfirmed and self._unconfirmed[0].index < length:
            record = _apply_entry(self.state, self._unconfirmed[0])
            self._unconfirmed.popleft()
            self._on_record(record)

    async def confirm_durably(self, length: int) -> None:
        """Like `confirm`, but first store `length`, so that the tools that read a stopped run
        see every record that was reported, also after a power loss."""
        await self.log.write_metadata(CONFIRMED_LENGTH_KEY, encode_checked(length), True)
        self._saved_length = length
        self.confirm(length)

    async def save_confirmation(self) -> None:
        """Save the confirmed length, and the state if due. No fsync: peers restore both."""
        length = self.confirmed_length
        if length > self._saved_length:
            await self.log.write_metadata(CONFIRMED_LENGTH_KEY, encode_checked(length), False)
            self._saved_length = length
        if length == self.state.length and length >= self._checkpoint_length + CHECKPOINT_INTERVAL:
            await self.log.write_metadata(CHECKPOINT_KEY, encode_checked(self.state), False)
            self._checkpoint_length = length

    async def scrub_when_due(self) -> None:
        """Check the next batch of confirmed entries, so that damage is found before a refill
        depends on this copy. It may run beside a write."""
        now, previous = asyncio.get_running_loop().time(), self._scrubbed_entry
        start, stop = previous.index + 1 if previous else 0, self.confirmed_length
        if start >= stop or (self._next_scrub_time is not None and now < self._next_scrub_time):
            return
        if start == 0:
            await self._scrub_head()
        entries = await self._read_batch(start, stop)
        check_link(previous.hash if previous else "", entries[0])
        is_finished = start + len(entries) == stop
        self._scrubbed_entry = None if is_finished else entries[-1]
        self._next_scrub_time = now + (SCRUB_PASS_SECONDS if is_finished else SCRUB_BATCH_SECONDS)

    async def _scrub_head(self) -> None:
        """Check the metadata and the last entry as a restart would find them on the disk."""
        head = self._head
        for key, data in (await self.log.reload_from_disk()).items():
            if data:
                decode_checked(data, msgspec.Raw, f"the metadata {key!r}")
        if head is not None and await self.log.read(head.index, 1) != [head.data]:
            raise LogDamagedError(f"entry {head.index} is missing or differs from what was written")

    def _infer_confirmed_length(self) -> int:
        """`Genesis` needs no confirmation, and a leader appends only after a confirmation."""
        pairs = pairwise(self._unconfirmed)
        return max((new.index for old, new in pairs if new.epoch == old.epoch), default=1)

    async def _truncate_log(self, length: int) -> None:
        new_head = await self.read_entry(length - 1)
        await self.log.truncate(length, (await self.read_entry(length)).data)
        self._head = new_head
        self._unconfirmed = deque(entry for entry in self._unconfirmed if entry.index < length)

    async def _read_checkpoint(self) -> LedgerState:
        data = await self.log.read_metadata(CHECKPOINT_KEY)
        state = decode_checked(data, LedgerState, "the state checkpoint") if data else LedgerState()
        self._checkpoint_length = state.length
        return state

    async def _read_batch(self, start: int, stop: int) -> list[Entry]:
        encoded_entries = await self.log.read(start, min(MAX_BATCH_COUNT, stop - start))
        if not encoded_entries:
            raise LogDamagedError(f"entry {start} is missing")
        byte_count = sum(map(len, encoded_entries))
        while byte_count > MAX_BATCH_BYTES and len(encoded_entries) > 1:
            byte_count -= len(encoded_entries.pop())
        return parse_entries(start, encoded_entries)


def _apply_entry(state: LedgerState, entry: Entry) -> AnyRecord:
    record = entry.decode_record()
    try:
        state.apply(record, entry.hash)
    except RecordError as error:
        raise LogDamagedError(f"entry {entry.index} is invalid: {error}") from None
    return record


def _create_conflict_error(index: int) -> LedgerConflictError:
    return LedgerConflictError(
        f"two copies of the ledger differ at or before confirmed entry {index}; "
        "run `stagewise audit` and delete the copy that is wrong"
    )
