"""The ledger keeps a pinned step through the retention, rollbacks and restores."""

import random

import msgspec
import pytest

from stagewise.config import RunConfig
from stagewise.coordinator.capacity import find_pin_shortage
from stagewise.protocol.records import CheckpointPin, Restore, Rollback, Settings
from stagewise.protocol.settings import get_shared_settings
from stagewise.protocol.trusted import Capacity
from stagewise.storage.errors import RecordError
from stagewise.storage.footprint import count_final_checkpoints, estimate_current_footprints
from stagewise.storage.ledger_state import LedgerState
from tests.storage.records import GENESIS, create_commit, create_first_records, create_state

VALUES = get_shared_settings(RunConfig(model=GENESIS.model)) | {
    "storage.checkpoint_interval_steps": 4,
    "storage.checkpoint_count": 2,
    "training.step_count": 1000,
}


def create_run(step_count):
    state = create_state([*create_first_records(), Settings(VALUES)])
    for _ in range(step_count):
        state.apply(create_commit(state))
    return state


@pytest.mark.parametrize("seed", range(5))
def test_pinned_step_keeps_its_first_state_under_random_records(seed):
    generator, state, expected = random.Random(seed), create_run(1), {}
    for _ in range(400):
        count, choice = state.committed_step_count, generator.random()
        earlier = [step for step in state.checkpoints if step < count]
        if choice < 0.1:
            step = generator.choice([*earlier, count, count + 3])
            if step not in state.discarded_checkpoints:
                state.apply(CheckpointPin(step, True))
                if step in earlier:
                    expected.setdefault(step, state.checkpoints[step])
        elif choice < 0.15 and state.pinned_steps:
            state.apply(CheckpointPin(step := generator.choice(sorted(state.pinned_steps)), False))
            expected.pop(step, None)
        elif choice < 0.22 and earlier:
            state.apply(Rollback(generator.choice(earlier), 0.0))
        elif choice < 0.24:
            state.apply(Restore(0.0))
        else:
            state.apply(create_commit(state, snapshot_interval=3))
        state = msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState)
        if state.committed_step_count in state.pinned_steps:
            expected.setdefault(state.committed_step_count, state.stages)
        retained, live = state.get_retained_stages(), state.get_live_blobs()
        assert {step: retained[step] for step in state.get_pinned_blobs()} == expected
        assert all(map(live.issuperset, state.get_pinned_blobs().values()))
        assert len(retained.keys() - state.pinned_steps) <= 2
        assert list(state.checkpoints) == sorted(state.checkpoints)


def test_pins_do_not_displace_the_retained_checkpoints():
    state = create_run(5)
    state.apply(CheckpointPin(5, True))
    for _ in range(15):
        state.apply(create_commit(state))
    assert list(state.checkpoints) == [5, *create_run(20).checkpoints]


@pytest.mark.parametrize(("step", "is_pinned"), [(3, True), (0, True), (1001, True), (4, False)])
def test_step_that_is_deleted_or_beyond_the_run_is_refused(step, is_pinned):
    with pytest.raises(RecordError, match=f"step {step} is"):
        create_run(5).apply(CheckpointPin(step, is_pinned))


def test_pin_needs_disk_space_until_the_last_step():
    state = create_run(5)
    config = state.resolve_config(RunConfig())
    required = sum(item.disk_bytes for item in estimate_current_footprints(config, state, 3))
    capacities = {"verifier-0": Capacity(0, required, {})}
    assert find_pin_shortage(config, state, capacities) is None
    state.apply(CheckpointPin(900, True))
    assert count_final_checkpoints(config, state) == 3
    assert "verifier-0 needs" in find_pin_shortage(config, state, capacities)
