"""The replica of a stored state, from parts of its snapshot and its logs."""

import asyncio
import contextlib

import pytest
import torch

from stagewise.config import RunConfig, TrainingConfig
from stagewise.training import replica_rebuild
from stagewise.training.replica_rebuild import ReplicaBuilder, read_log_without_gradient
from stagewise.training.snapshot import encode_snapshot
from stagewise.training.state import StateError
from tests.training.test_state import CONFIGS, LAYOUT, run_steps, serialize_state

RAMP = RunConfig(training=TrainingConfig(overlap_ramp_steps=3))


def rebuild_replica(snapshot, logs, replica_hash, builder=None):
    """Return the replica and the number of bytes that were read."""
    sizes = []

    def create_reader(blob):
        async def read_range(offset, size):
            sizes.append(len(data := memoryview(blob)[offset : offset + size]))
            return data

        return read_range

    async def read_blobs():
        await builder.read_snapshot(create_reader(snapshot))
        return [await read_log_without_gradient(create_reader(log)) for log in logs]

    builder = builder or ReplicaBuilder(LAYOUT)
    return builder.apply_logs(asyncio.run(read_blobs()), replica_hash, 3), sum(sizes)


@pytest.mark.parametrize("config", [*CONFIGS[:4], RAMP])
@pytest.mark.parametrize("versions", [[0, 0, 0, 0], [0, 1, 2, 3], [1, 1, 4, 4], [4, 4, 4, 4]])
@pytest.mark.parametrize("range_count", [4, 40])
def test_replica_is_exact_if_steps_commit_during_the_snapshot(
    config, versions, range_count, monkeypatch
):
    range_size = LAYOUT.parameter_count // range_count + 1
    monkeypatch.setattr("stagewise.training.snapshot.RANGE_SIZE", range_size)
    monkeypatch.setattr(replica_rebuild, "TAIL_CHUNK_BYTES", 1000)
    initial_state, updates = run_steps(config)
    states, parts = [initial_state, *(update.state for update in updates)], []
    for part in encode_snapshot(lambda: states[versions[4 * len(parts) // range_count]]):
        parts.append(bytes(part))
    logs = [update.log for update in updates[versions[0] :]]
    builder = ReplicaBuilder(LAYOUT)
    replica, _ = rebuild_replica(b"".join(parts), logs, states[-1].replica_hash, builder)
    assert torch.equal(replica, states[-1].replica)
    assert len(builder.verified_logs) == min(3, len(logs), len(states) - versions[-1])


def test_damaged_hash_in_an_earlier_log_is_refused():
    initial_state, updates = run_steps(CONFIGS[0], 3)
    logs = [bytes(update.log) for update in updates]
    replica_hash = updates[1].state.replica_hash.encode()
    logs[1] = logs[1].replace(replica_hash, replica_hash[::-1])
    with pytest.raises(StateError, match="version 2 has another replica hash"):
        rebuild_replica(serialize_state(initial_state), logs, updates[-1].state.replica_hash)


def test_replica_needs_under_a_quarter_of_the_stored_bytes():
    updates = run_steps(CONFIGS[0], 9)[1]
    snapshot, logs = serialize_state(updates[0].state), [update.log for update in updates[1:]]
    _, size = rebuild_replica(snapshot, logs, updates[-1].state.replica_hash)
    assert size < (len(snapshot) + sum(map(len, logs))) / 4


def test_logs_without_a_delta_are_refused():
    initial_state, [update] = run_steps(CONFIGS[-1], 1)
    with pytest.raises(StateError, match="has no delta"):
        rebuild_replica(serialize_state(initial_state), [update.log], update.state.replica_hash)


@pytest.mark.parametrize("blob_index", [0, 1])
def test_damaged_blob_gives_the_exact_replica_or_a_state_error(blob_index):
    initial_state, [update] = run_steps(CONFIGS[0], 1)
    blobs = [serialize_state(initial_state), bytes(update.log)]
    blob, delta_offset = blobs[blob_index], len(blobs[1]) - len(update.replica_delta)
    offsets = [*range(0, 600, 1 + 2 * blob_index), *range(delta_offset - 40, delta_offset + 9), -2]
    for offset in offsets:
        for damaged in (blob[:offset], blob[:offset] + b"\xff" + blob[offset + 1 :]):
            blobs[blob_index] = damaged
            with contextlib.suppress(StateError):
                replica, _ = rebuild_replica(blobs[0], blobs[1:], update.state.replica_hash)
                assert torch.equal(replica, update.state.replica)
