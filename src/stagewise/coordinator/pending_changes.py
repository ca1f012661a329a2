"""Describes the operator's changes that are unconfirmed, but can still take effect. Pure."""

from collections.abc import Iterable

from stagewise.protocol.records import Eviction, Pause, Record, Revocation, Rollback, Settings
from stagewise.protocol.settings import REVISION_KEY


def describe_pending_changes(records: Iterable[Record]) -> tuple[str, ...]:
    """Return `RunStatus.pending_changes`. Duplicates and other record types are omitted."""
    return tuple(dict.fromkeys(filter(None, map(_describe_change, records))))


def _describe_change(record: Record) -> str | None:
    match record:
        case Rollback():
            return f"a rollback to {record.step_count} committed steps"
        case Settings():
            return f"revision {record.values.get(REVISION_KEY, 0)} of the settings"
        case Pause():
            return "a pause" if record.is_paused else "the end of a pause"
        case Eviction():
            worker_ids = ", ".join(str(decision.worker_id) for decision in record.decisions)
            return f"the eviction of worker {worker_ids}"
        case Revocation():
            return "a revocation of invitations"
    return None
