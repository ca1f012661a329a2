"""Describes the operator's changes that are unconfirmed, but can still take effect. Pure."""

from collections.abc import Iterable

from stagewise.protocol.base import Message
from stagewise.protocol.records import (
    BaselineWaiver,
    CheckpointPin,
    Epoch,
    Eviction,
    Pause,
    Record,
    Revocation,
    Rollback,
    Settings,
    Succession,
)
from stagewise.protocol.settings import REVISION_KEY
from stagewise.protocol.status import (
    AddVerifiers,
    ChangeSettings,
    EndRun,
    EvictWorker,
    RemoveVerifiers,
    RequestRollback,
    RevokeInvitations,
    SetPaused,
    SetPinned,
    WaiveBaselines,
)
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import list_removed_verifiers


def describe_pending_changes(
    changes: Iterable[Record | Message], state: LedgerState
) -> tuple[str, ...]:
    """Return `RunStatus.pending_changes` for unconfirmed records and unanswered requests.

    Duplicates and other types are omitted. A request has the same description as its record.
    """
    descriptions = (_describe_change(change, state) for change in changes)
    return tuple(dict.fromkeys(filter(None, descriptions)))


def _describe_change(change: Record | Message, state: LedgerState) -> str | None:
    match change:
        case Rollback() | RequestRollback():
            return f"a rollback to {change.step_count} committed steps"
        case Settings() | ChangeSettings():
            return f"revision {change.values.get(REVISION_KEY, 0)} of the settings"
        case Pause() | SetPaused():
            return "a pause" if change.is_paused else "the end of a pause"
        case BaselineWaiver() | WaiveBaselines():
            return f"a waiver of baselines for step {change.step}"
        case CheckpointPin() | SetPinned():
            return (
                f"the {'pinning' if change.is_pinned else 'unpinning'} of step {change.step_count}"
            )
        case Eviction():
            worker_ids = ", ".join(str(decision.worker_id) for decision in change.decisions)
            return f"the eviction of worker {worker_ids}"
        case EvictWorker():
            return f"the eviction of worker {change.worker_id}"
        case Revocation() | RevokeInvitations():
            return "a revocation of invitations"
        case Epoch() | AddVerifiers() if 0 < len(state.verifiers) < len(change.verifiers):
            return "the addition of verifiers"
        case Succession() | EndRun():
            return "the hand-over of the workers to the next phase"
        case RemoveVerifiers():
            return f"the removal of {', '.join(change.names)}"
        case Epoch() if names := _list_new_removals(change, state):
            return f"the removal of {', '.join(names)}"
    return None


def _list_new_removals(epoch: Epoch, state: LedgerState) -> list[str]:
    removed = list_removed_verifiers(state.verifiers or epoch.verifiers)
    return [name for name in list_removed_verifiers(epoch.verifiers) if name not in removed]
