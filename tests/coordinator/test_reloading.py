"""A reload explains only the stalls that it causes."""

import pytest

from stagewise.coordinator.reloading import REJOIN_SECONDS, AppliedChange
from stagewise.protocol.records import Rollback
from stagewise.protocol.status import LOADING_CAUSE, Stall
from stagewise.protocol.trusted import StageReport, WorkerReport

CHANGE = AppliedChange(Rollback(0, 0), attempt_count=5, monotonic_time=0)


def create_report(*states):
    workers = [WorkerReport(index, state, None) for index, state in enumerate(states)]
    return StageReport("too few workers", workers, is_loaded=True, required_worker_count=2)


@pytest.mark.parametrize(
    ("report", "seconds", "is_reloading"),
    [
        (StageReport(LOADING_CAUSE, []), 600, True),
        (create_report("active", "downloading"), 600, True),
        (create_report(), 1, True),
        (create_report(), REJOIN_SECONDS, False),
        (create_report("offline", "downloading"), 600, False),
        (StageReport("cannot load the stage's state", []), 1, False),
        (None, 1, False),
    ],
)
def test_stage_is_reloading_or_stalled(report, seconds, is_reloading):
    assert CHANGE.explains_stalls([Stall(0, "")], [report], 5, seconds) == is_reloading


def test_stall_of_the_ledger_or_after_a_later_attempt_is_no_reload():
    assert not CHANGE.explains_stalls([Stall(None, "")], [create_report()], 5, 1)
    assert not CHANGE.explains_stalls([Stall(0, "")], [create_report()], 6, 1)
