import pytest
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.coordinator.status import create_run_status, estimate_max_attempt_seconds
from stagewise.dashboard.metrics import render_metrics
from stagewise.protocol.records import (
    Eviction,
    EvictionDecision,
    Pause,
    Rebalance,
    Rollback,
    Unpinning,
    WorkerMove,
)
from tests.dashboard.statuses import EVIDENCE
from tests.storage.records import create_commit, create_first_records, create_state


@pytest.mark.parametrize(
    ("step_seconds", "expected_seconds"),
    [([], 0), ([50], 100), ([10, 900, 10], 20)],
    ids=["first step", "second step", "after an outage"],
)
def test_attempt_is_overdue_after_twice_the_median_step_time(step_seconds, expected_seconds):
    state = create_state(create_first_records())
    for seconds in step_seconds:
        state.apply(create_commit(state, phase_seconds={"flow": 1.0, "prepare": seconds - 1.0}))
    assert estimate_max_attempt_seconds(state.recent_steps) == expected_seconds


def test_pause_does_not_lower_the_goodput_of_later_steps():
    state = create_state(create_first_records())
    for unix_time in (0, 1, 2, 100, 101, 102):
        if unix_time == 100:
            state.apply(Pause(False))
        state.apply(create_commit(state, unix_time=unix_time))
    assert create_run_status(state, RunConfig(), "training", 102).goodput == 256


def test_counts_after_a_move_and_a_rollback():
    state = create_state(create_first_records(checkpoint_interval_steps=1))
    for _ in range(3):
        commit = create_commit(state)
        first = replace(
            commit.stages[0], accepted_counts=(5, 5), auditors=(0,), audited_counts=(7,)
        )
        state.apply(replace(commit, stages=(first, commit.stages[1])))
    for record in (Unpinning((0,)), Rebalance((WorkerMove(0, 1, b""),)), Rollback(1, 0.0)):
        state.apply(record)
    status = create_run_status(state, RunConfig(), "paused", 0)
    assert [stage.audit_count for stage in status.stages] == [7, 0]
    assert [stage.discarded_audit_count for stage in status.stages] == [14, 0]
    assert b'stagewise_audits_total{stage="0"} 21.0' in render_metrics(status, {})
    worker = status.workers[0]
    assert (worker.accepted_microbatch_count, worker.audited_microbatch_count) == (5, 7)


def test_status_after_a_long_rollback_describes_the_surviving_steps():
    state = create_state(create_first_records(checkpoint_interval_steps=100))
    for step in range(350):
        state.apply(create_commit(state, unix_time=2 * step, loss=float(step)))
    state.apply(Eviction((EvictionDecision(0, EVIDENCE),)))
    state.apply(Rollback(100, 700))
    state.apply(Eviction((EvictionDecision(1, EVIDENCE),)))
    status = create_run_status(state, RunConfig(), "paused", 700)
    assert (status.recent_steps[-1].loss, status.remaining_seconds) == (99, 2 * 900)
    assert [worker.is_evicted_step_discarded for worker in status.workers[:2]] == [True, False]
    assert create_run_status(state, RunConfig(), "stalled", 700).remaining_seconds is None


def test_step_time_omits_the_steps_of_a_short_rollback():
    state = create_state(create_first_records(checkpoint_interval_steps=2))
    for unix_time in (0, 10, 20, 30):
        if unix_time == 30:
            state.apply(Rollback(2, 20))
        state.apply(create_commit(state, unix_time=unix_time))
    assert create_run_status(state, RunConfig(), "training", 30).step_seconds == 10
