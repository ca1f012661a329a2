"""The records that adopt and release snapshots without a commit."""

import pytest

from stagewise.protocol.records import Placement, SnapshotAdoption, SnapshotRelease
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_contents import StoredStage
from stagewise.storage.ledger_state import LedgerState

PLACEMENT = Placement("verifier-0", "verifier-1")
ADOPTION, RELEASE = (
    SnapshotAdoption(0, "70-new", 2, PLACEMENT.holders),
    SnapshotRelease(("70-new",)),
)


def create_state():
    stage = StoredStage(3, "", "", "64-old", 0, ("0-update", "1-update", "2-update"))
    return LedgerState(length=9, epoch=1, attempt_count=3, stages=[stage], placements=(PLACEMENT,))


def test_released_snapshot_cannot_be_adopted():
    state = create_state()
    state.apply(RELEASE)
    with pytest.raises(RecordError, match="released"):
        state.apply(ADOPTION)


@pytest.mark.parametrize("record", [ADOPTION, RELEASE])
def test_record_of_an_outdated_leader_gives_no_receipt(record):
    state = create_state()
    state.apply(record)
    assert state.receipt_head == create_state().receipt_head
