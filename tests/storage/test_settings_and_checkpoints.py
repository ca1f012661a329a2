"""The ledger's rules for settings, retained checkpoints and rollbacks."""

from itertools import pairwise

import msgspec
import pytest

from stagewise.config import RunConfig, TrainingConfig
from stagewise.protocol.records import Enrolment, Rollback, Settings
from stagewise.protocol.settings import REVISION_KEY, get_shared_settings, hash_config
from stagewise.storage.checkpoints import select_retained_versions
from stagewise.storage.errors import RecordError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.settings import identify_settings, select_latest_config
from tests.storage.records import (
    GENESIS,
    create_commit,
    create_eviction,
    create_first_records,
    create_state,
    create_worker,
)

VALUES = get_shared_settings(RunConfig(model=GENESIS.model))


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"optimizer.learning_rate": 1.0}, "needs a higher one"),
        ({"training.seed": 1, REVISION_KEY: 1}, "cannot change training.seed"),
        ({"model.sequence_length": 8, REVISION_KEY: 1}, "cannot change model.sequence_length"),
        ({"optimizer.learning_rate": -1.0, REVISION_KEY: 1}, "invalid"),
    ],
)
def test_invalid_settings_are_refused(changes, cause):
    state = create_state([*create_first_records(), Settings(VALUES)])
    with pytest.raises(RecordError, match=cause):
        state.apply(Settings(VALUES | changes))


def test_any_run_file_resolves_to_the_recorded_settings():
    state = create_state([*create_first_records(), Settings(VALUES | {"optimizer.beta1": 0.5})])
    assert hash_config(state.resolve_config(RunConfig())) == state.settings_hash
    with pytest.raises(RecordError, match="settings_hash"):
        state.apply(create_commit(state, settings_hash=hash_config(RunConfig())))


@pytest.mark.parametrize("max_count", [0, 1, 2, 6])
def test_retained_versions_are_bounded_and_include_the_newest(max_count):
    retained = select_retained_versions(range(10, 101, 10), max_count)
    assert len(retained) == max_count and retained[-1:] == [100][:max_count]


def test_retained_versions_span_the_run():
    retained = []
    for version in range(1000, 50_001, 1000):
        retained = select_retained_versions([*retained, version], 6)
        assert max(b - a for a, b in pairwise([0, *retained])) <= max(1000, version / 2)


def test_rollback_restores_the_cursor_and_keeps_workers():
    settings = Settings(VALUES | {"storage.checkpoint_interval_steps": 2})
    state = create_state([*create_first_records(), settings])
    state.apply(create_commit(state))
    state.apply(create_commit(state, requeued={300: 1}))
    expected = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState)
    state.apply(Enrolment((create_worker(9),)))
    state.apply(create_eviction(0))
    for _ in range(2):
        for _ in range(3):
            state.apply(create_commit(state))
        state.apply(Rollback(2, 0.0))
        for name in ("stages", "checkpoints", "routes", "retry_counts", "next_sample_id"):
            assert getattr(state, name) == getattr(expected, name)
    assert state.committed_step_counts == expected.committed_step_counts | {9: 0}
    assert state.eligible_worker_ids[0] == {2, 9} and state.detectors != expected.detectors
    assert (state.attempt_count, state.discarded_step_count, state.refusal_count) == (8, 6, 0)
    for step_count in (1, 2, 4):
        with pytest.raises(RecordError, match="retained"):
            state.apply(Rollback(step_count, 0.0))


def test_run_file_applies_to_a_restored_ledger_from_before_its_history():
    history = tuple(identify_settings(VALUES | {REVISION_KEY: revision}) for revision in (2, 3))
    config = RunConfig(training=TrainingConfig(settings_revision=3, settings_history=history))
    assert select_latest_config(VALUES | {REVISION_KEY: 1}, config) == config


def test_first_step_after_a_finished_run_is_extended_has_no_step_time():
    state = create_state(create_first_records())
    for step_count, commit_count in ((2, 1), (3, 2), (5, 2)):
        changes = {"training.step_count": step_count, "training.settings_revision": step_count}
        state.apply(Settings(VALUES | changes))
        for _ in range(commit_count):
            state.apply(create_commit(state))
    assert [item.step for item in state.recent_steps if item.is_resumed] == [3]
