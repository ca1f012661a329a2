"""Which evictions and settings lower the member count of a stage."""

import pytest

from stagewise.config import VerificationConfig
from stagewise.detection.membership import compute_quorum
from stagewise.detection.state import DetectorState, decode_state, encode_state
from stagewise.protocol.records import Eviction, EvictionDecision, Evidence, Rebalance, WorkerMove
from stagewise.verifier.members import StageMembers
from tests.coordinator.test_rebalancing import Run


class Stage:
    """Workers 0 to 29 are the members, and 30 to 59 are newcomers."""

    def __init__(self):
        self.ledger = Run(2, 60).state
        self.state = DetectorState(members=dict.fromkeys(range(30), 0))

    def commit_step(self, live_ids, min_live_workers="auto"):
        self.ledger.committed_step_count += 1000
        config = VerificationConfig(min_live_workers=min_live_workers)
        StageMembers(self.state, self.ledger, 0).update_state({*live_ids}, {*live_ids}, config)
        self.state = decode_state(encode_state(self.state))

    def move_workers(self, worker_ids):
        self.ledger.apply(Rebalance(tuple(WorkerMove(key, 1, b"") for key in worker_ids)))

    def evict_workers(self, worker_ids, check):
        evidence = Evidence(check, 0, 0, 0.0, 0.0, "")
        self.ledger.apply(Eviction(tuple(EvictionDecision(key, evidence) for key in worker_ids)))

    def count_members(self):
        return StageMembers(self.state, self.ledger, 0).member_count


@pytest.mark.parametrize("check", ["operator", "audit"])
def test_eviction_at_another_stage_removes_no_member(check):
    stage = Stage()
    stage.move_workers(range(20, 30))
    stage.evict_workers(range(20, 30), check)
    assert stage.count_members() == 30
    stage.commit_step(range(20))
    assert stage.count_members() == 30


@pytest.mark.parametrize(
    ("check", "has_moved"), [("operator", False), ("audit", False), ("audit", True)]
)
def test_eviction_of_a_newcomer_restores_the_replaced_member(check, has_moved):
    stage = Stage()
    stage.move_workers(range(20, 30) if has_moved else ())
    for newcomer_id in range(30, 60):
        stage.commit_step([*range(20), newcomer_id])
        stage.evict_workers([newcomer_id], check)
        assert stage.count_members() == 30


def test_eviction_of_all_absent_workers_lowers_the_count_after_turnover_and_moves():
    stage = Stage()
    stage.move_workers(range(15))
    stage.commit_step(range(30, 60))
    stage.evict_workers(range(15, 55), "operator")
    assert stage.count_members() == 5


@pytest.mark.parametrize(
    ("min_live_workers", "expected_count"), [(12, 30), (11, 30), (8, 21), (2, 12)]
)
def test_quorum_does_not_fall_below_min_live_workers(min_live_workers, expected_count):
    stage = Stage()
    stage.commit_step(range(12), min_live_workers)
    assert stage.count_members() == expected_count


def test_eviction_of_moved_workers_counts_if_all_remaining_ones_are_no_quorum():
    stage = Stage()
    stage.move_workers(range(15))
    stage.evict_workers([*range(25), *range(30, 60)], "operator")
    assert stage.count_members() == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="moved workers stay members")
def test_donor_that_has_shrunk_to_three_workers_can_spare_one():
    run = Run(3, 6)
    run.remove_workers(range(6, 18))
    state = DetectorState(members=dict.fromkeys(range(6), 0))
    assert len(run.advance_time(100)) >= 3
    member_count = StageMembers(state, run.state, 0).member_count
    assert compute_quorum(member_count, 3, VerificationConfig()).required_count == 2
