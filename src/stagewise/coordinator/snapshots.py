"""Builds the records that free disk space without a commit. Pure. No attempt may be open."""

import contextlib
from collections.abc import Callable, Iterable, Sequence

from stagewise.protocol.records import SnapshotAdoption, SnapshotRelease
from stagewise.protocol.trusted import StageReport, VerifierReport
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.record_rules import validate_record


def find_due_adoption(
    state: LedgerState, stages: Sequence[StageReport | None], is_stalled: Callable[[], bool]
) -> SnapshotAdoption | None:
    """A commit adopts the snapshots, so this is for a stall or a lowered interval."""
    for stored, report in zip(state.stages, stages, strict=True):
        if stored and report and (record := report.adoption):
            step_count = record.snapshot_version - stored.snapshot_version
            if step_count > state.storage.snapshot_interval_steps or is_stalled():
                with contextlib.suppress(RecordError):
                    validate_record(state, record)
                    return record
    return None


def create_release(
    state: LedgerState, stages: Sequence[StageReport | None], verifiers: Iterable[VerifierReport]
) -> SnapshotRelease | None:
    """Release the snapshots that a restart, a move or a reload of their stage has abandoned."""
    stored = {
        key for item in verifiers if item.capacity for key in item.capacity.unadopted_snapshots
    }
    for report in filter(None, stages):
        stored.difference_update([report.last_snapshot, report.download])
    if not stored or not all(state.stages):
        return None
    abandoned = sorted(filter(state.is_pending_snapshot, stored - state.get_live_blobs()))
    return SnapshotRelease(tuple(abandoned)) if abandoned else None
