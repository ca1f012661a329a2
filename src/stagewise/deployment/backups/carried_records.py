"""The records by which a restore carries facts from the lost history to the restored one. Pure.

journal/facts-that-outlive-an-operation.md lists the facts.
"""

import copy
from collections.abc import Sequence
from contextlib import suppress

from stagewise.deployment.backups.survivors import SurvivingExclusions
from stagewise.protocol.records import (
    CheckpointPin,
    Pause,
    Record,
    Restore,
    Settings,
    Succession,
)
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState


def list_carried_records(
    backup_state: LedgerState,
    restore: Restore,
    omitted_steps: Sequence[int],
    survivors: SurvivingExclusions,
    succession: Succession | None,
    is_paused: bool,
    settings: Settings | None = None,
) -> list[Record]:
    """Return the valid records that follow `backup_state` in the restored ledger."""
    state, records = copy.deepcopy(backup_state), list[Record]()

    def append_record(record: Record) -> None:
        state.apply(record)
        records.append(record)

    if settings:
        append_record(settings)
    for step in omitted_steps:  # `Restore` keeps the checkpoints that are pinned at that point.
        append_record(CheckpointPin(step, is_pinned=False))
    append_record(Restore(restore.backup_unix_time, restore.copy_id))
    if is_paused:
        append_record(Pause(True))
    for record in survivors.list_missing_records(state):
        append_record(record)
    for step in sorted(survivors.latest_state.pinned_steps - backup_state.pinned_steps):
        with suppress(RecordError):  # The step precedes the backup's.
            append_record(CheckpointPin(step, is_pinned=True))
    # It comes late, so that the ledger of a verifier with fewer sources is a prefix of this one.
    if restore.verifiers or restore.last_history_id > state.history_id:
        append_record(restore)
    if succession:  # Its workers accept only the next phase, and that may have evicted some.
        append_record(succession)
    return records
