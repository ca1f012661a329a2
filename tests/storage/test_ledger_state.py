"""The rules of the ledger."""

import copy

import pytest
from msgspec.structs import replace

from stagewise.protocol.records import (
    Assignment,
    AttemptId,
    Enrolment,
    Epoch,
    Placement,
    Refusal,
)
from stagewise.storage.entry import decode_checked, encode_checked
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import RECENT_STEP_COUNT, LedgerState
from tests.storage.records import (
    GENESIS,
    create_commit,
    create_eviction,
    create_first_records,
    create_state,
    create_worker,
    generate_history,
)

EXPIRED_BLOB_ID = "2-" + "0" * 64


@pytest.fixture
def state() -> LedgerState:
    """Three committed steps. Workers 0 and 2 are in stage 0, and worker 2 is evicted."""
    return create_state([*generate_history(create_first_records(), 3), create_eviction(2)])


def assert_rejected(state, record, message):
    expected = copy.deepcopy(state)
    with pytest.raises(RecordError, match=message):
        state.apply(record)
    assert state == expected


def create_changed_commit(state, **stage_fields):
    commit = create_commit(state)
    return replace(commit, stages=(replace(commit.stages[0], **stage_fields), commit.stages[1]))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"attempt": AttemptId(0, 3, 3)}, "stale or out of order"),
        ({"attempt": AttemptId(1, 2, 3)}, "stale or out of order"),
        ({"attempt": AttemptId(1, 3, 4)}, "stale or out of order"),
        ({"stages": ()}, "0 items for 2 stages"),
        ({"routes": EXPIRED_BLOB_ID}, "expired"),
        ({"routes": "../file"}, "not a blob ID"),
        ({"requeued": {0: 1}}, "sample 0 was not planned"),
        ({"requeued": {768: 1}, "dropped": (768,)}, "twice"),
        ({"planned_count": 1, "dropped": (768,)}, "admits no microbatch"),
    ],
)
def test_invalid_commit_is_rejected(state, fields, message):
    assert_rejected(state, create_commit(state, **fields), message)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"contributors": (0, 2)}, "step 3, stage 0: contributor 2 was evicted at step 3"),
        ({"contributors": (1,)}, "not enrolled in this stage"),
        ({"contributors": (99,)}, "not enrolled in this stage"),
        ({"contributors": (0, 0)}, "duplicates"),
        ({"contributors": ()}, "empty"),
        ({"holders": ("verifier-0",)}, "holders"),
        ({"holders": ("verifier-0", "verifier-2")}, "holders"),
        ({"update": None}, "no updates lead"),
        ({"update": EXPIRED_BLOB_ID}, "expired"),
        ({"detector": EXPIRED_BLOB_ID}, "expired"),
        ({"snapshot": EXPIRED_BLOB_ID}, "expired"),
        ({"snapshot": "3-new", "snapshot_version": 0}, "no updates lead"),
        ({"snapshot_version": 2}, "has version 1"),
    ],
)
def test_invalid_stage_is_rejected(state, fields, message):
    assert_rejected(state, create_changed_commit(state, **fields), message)


@pytest.mark.parametrize(
    ("record", "message"),
    [
        (GENESIS, "only the first"),
        (Epoch(1, "coordinator-1"), "stale"),
        (create_eviction(99), "not enrolled"),
        (Enrolment((create_worker(0),)), "worker ID 0"),
        (Enrolment((replace(create_worker(9), public_key=(2).to_bytes(32)),)), "key"),
        (Enrolment((replace(create_worker(9), invitation_id="invitation-2"),)), "already used"),
        (Enrolment((create_worker(8), replace(create_worker(8), worker_id=9))), "same public_key"),
        (Enrolment((create_worker(9, stage_index=2),)), "does not exist"),
        (Assignment((Placement("verifier-0", "verifier-0"),) * 2), "must differ"),
        (Refusal(AttemptId(1, 2, 3), "cause", None, (None, None), 0.0), "stale"),
    ],
)
def test_invalid_record_is_rejected(state, record, message):
    assert_rejected(state, record, message)


def test_refusal_ends_the_attempt_and_keeps_unnamed_detectors(state):
    previous_detector, samples = state.detectors[1], state.plan_samples(4)
    state.apply(Refusal(AttemptId(1, 3, 3), "cause", 0, ("3-new", None), 0.0))
    assert (state.attempt_count, state.committed_step_count) == (4, 3)
    assert state.detectors == ["3-new", previous_detector]
    assert state.plan_samples(4) == samples


def test_each_sample_is_committed_or_dropped_once():
    state = create_state(create_first_records())
    state.apply(create_commit(state, planned_count=5, requeued={3: 0, 1: 1, 4: 0}, dropped=(2,)))
    assert state.plan_samples(5) == [1, 3, 4, 5, 6]
    state.apply(create_commit(state, planned_count=2, requeued={1: 2}))
    assert state.plan_samples(3) == [4, 1, 5]
    assert state.retry_counts == {4: 0, 1: 2}


def test_late_snapshot_replaces_the_updates_that_it_includes(state):
    third_update = state.stages[0].updates[-1]
    commit = create_changed_commit(state, snapshot="60-new", snapshot_version=2)
    state.apply(commit)
    assert state.stages[0].updates == (third_update, commit.stages[0].update)


def test_state_is_bounded_and_survives_encoding():
    retention = {"checkpoint_interval_steps": 100, "checkpoint_count": 2, "route_step_count": 5}
    state = create_state(generate_history(create_first_records(**retention), 450))
    assert list(state.checkpoints) == [300, 400]
    assert list(state.routes) == list(range(445, 450))
    assert len(state.recent_steps) == RECENT_STEP_COUNT
    assert state.committed_step_counts == dict.fromkeys(range(4), 450)
    assert state.checkpoints[300][0].snapshot in state.get_stage_blobs(0)
    assert set(state.routes.values()) < set(state.get_stage_blobs(1))
    restored = decode_checked(encode_checked(state), LedgerState, "state")
    commit = create_commit(state)
    state.apply(commit)
    restored.apply(commit)
    assert restored == state
