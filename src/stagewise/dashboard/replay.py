"""Gives an output every event of the ledger exactly once, across crashes and dropped events.

An output stores the position of its last event with its data. When a later event does not follow
that position, the records in between are read from the ledger file, on the output's own thread.
"""

import time
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from stagewise.dashboard.events import Event, WriteEvent, describe_record
from stagewise.storage.files import iterate_entries
from stagewise.storage.sqlite_log import LedgerFile

Position = tuple[int, int]
"""The `record_index` and `event_index` of an event."""

START_POSITION: Position = (0, -1)
"""Precedes every event."""


def get_position(event: Event) -> Position:
    return event["record_index"], event["event_index"]


def fill_gaps(
    write_event: WriteEvent, last_position: Position, ledger_directory: Path
) -> WriteEvent:
    """Wraps `write_event`, whose output already has the events up to `last_position`."""
    # A crash may have interrupted the events of the last record.
    may_be_incomplete = True

    def write_events(event: Event) -> None:
        nonlocal last_position, may_be_incomplete
        if "record_index" not in event:
            write_event(event)
            return
        events = iter([event])
        if may_be_incomplete or not _is_next_event(event, last_position):
            events = _read_events(ledger_directory, last_position[0], event["record_index"] + 1)
        for candidate in events:
            if get_position(candidate) > last_position:
                write_event(candidate)
                last_position = get_position(candidate)
        may_be_incomplete = False

    return write_events


def _is_next_event(event: Event, position: Position) -> bool:
    """Also true for an event that was already written."""
    (record_index, event_index), actual = position, get_position(event)
    return actual <= (record_index, event_index + 1) or actual == (record_index + 1, 0)


def _read_events(ledger_directory: Path, start: int, stop: int) -> Iterator[Event]:
    with closing(LedgerFile(ledger_directory, is_read_only=True)) as file:
        for entry in iterate_entries(file, start, stop):
            yield from describe_record(entry.index, entry.decode_record(), time.time())
