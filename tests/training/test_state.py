import os
import subprocess
import sys

import numpy as np
import pytest
import torch

from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.config import (
    CompressionConfig,
    ModelConfig,
    OptimizerConfig,
    RunConfig,
    TrainingConfig,
)
from stagewise.model.layout import create_layout
from stagewise.numerics import parallel
from stagewise.protocol.parts import MIN_SHARED_BYTES
from stagewise.training.snapshot import (
    StateBuilder,
    encode_snapshot,
    rebuild_state,
)
from stagewise.training.state import StateError, apply_gradient, create_initial_state

LAYOUT = create_layout(ModelConfig(), 0)
COMPRESSIONS = [
    CompressionConfig(),
    CompressionConfig(weights="int2"),
    CompressionConfig(weight_gradient="float32", weights="float32"),
]
OVERLAP = TrainingConfig(max_steps_in_flight=3, overlap_ramp_steps=0)
CONFIGS = [
    RunConfig(training=OVERLAP, optimizer=OptimizerConfig(name=name), compression=compression)
    for compression in COMPRESSIONS
    for name in ("muon", "adamw")
]
REPLAY_SCRIPT = """
import pathlib, sys
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.protocol.parts import MIN_SHARED_BYTES
from stagewise.training.snapshot import encode_snapshot, rebuild_state
snapshot, *logs = [path.read_bytes() for path in sorted(pathlib.Path(sys.argv[1]).iterdir())]
state = rebuild_state(create_layout(ModelConfig(), 0), snapshot, logs)
sys.stdout.buffer.writelines(encode_snapshot(lambda: state))
"""


def serialize_state(state):
    return b"".join(encode_snapshot(lambda: state))


def run_steps(config, step_count=4):
    """Return the initial state and the updates of heavy-tailed, partly zero gradients."""
    initial_state = state = create_initial_state(LAYOUT, config)
    generator, updates = torch.Generator().manual_seed(0), []
    for _ in range(step_count):
        gradient = torch.randn(LAYOUT.parameter_count, generator=generator) ** 9 * 1e-5
        gradient[:640] = 0
        updates.append(apply_gradient(state, LAYOUT, config, gradient, float(gradient.norm())))
        state = updates[-1].state
    return initial_state, updates


@pytest.mark.parametrize("config", CONFIGS)
def test_snapshot_and_logs_rebuild_the_exact_state(config):
    initial_state, updates = run_steps(config)
    for state in (initial_state, updates[1].state):
        logs = [update.log for update in updates[state.version :]]
        rebuilt = rebuild_state(LAYOUT, serialize_state(state), logs)
        assert rebuilt.version == 4
        assert serialize_state(rebuilt) == serialize_state(updates[-1].state)


def test_replay_is_exact_without_vector_instructions(tmp_path):
    initial_state, updates = run_steps(CONFIGS[0])
    for index, data in enumerate([serialize_state(initial_state), *(u.log for u in updates)]):
        (tmp_path / str(index)).write_bytes(data)
    optional_features = np.show_config("dicts")["SIMD Extensions"].get("found", [])
    environment = os.environ | {
        "ATEN_CPU_CAPABILITY": "default",
        "NUMBA_CPU_NAME": "generic",
        "NUMBA_CACHE_DIR": str(tmp_path.with_name("generic_kernels")),
        "NPY_DISABLE_CPU_FEATURES": " ".join(optional_features),
    }
    output = subprocess.check_output(
        [sys.executable, "-c", REPLAY_SCRIPT, tmp_path], env=environment
    )
    assert output == serialize_state(updates[-1].state)


def test_parallel_optimizer_gives_the_same_bits(monkeypatch):
    expected = run_steps(CONFIGS[0])[1][-1].state
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(torch, "get_num_threads", lambda: 3)
    assert serialize_state(run_steps(CONFIGS[0])[1][-1].state) == serialize_state(expected)


@pytest.mark.parametrize("config", CONFIGS)
def test_worker_reaches_the_replica_hash_from_deltas(config):
    initial_state, updates = run_steps(config)
    codec = ReplicaCodec(LAYOUT, config.compression.weights)
    replica = codec.decode_full(codec.encode_full(initial_state.replica))
    for update in updates:
        replica = codec.apply_delta(replica, update.replica_delta)
        assert hash_weights(replica) == update.state.replica_hash


@pytest.mark.parametrize("config", CONFIGS)
def test_update_does_not_modify_the_state(config):
    state = run_steps(config, 1)[1][0].state
    snapshot, gradient = serialize_state(state), torch.ones(LAYOUT.parameter_count)
    apply_gradient(state, LAYOUT, config, gradient, 100.0)
    assert serialize_state(state) == snapshot


@pytest.mark.parametrize("config", CONFIGS[:2])
def test_default_log_takes_little_more_than_one_byte_per_parameter(config):
    assert len(run_steps(config, 1)[1][0].log) < 1.25 * LAYOUT.parameter_count


@pytest.mark.parametrize("config", CONFIGS)
def test_replica_follows_the_weights_advanced_by_two_updates(config):
    previous, state = (update.state for update in run_steps(config, 2)[1])
    predicted = state.weights + 2 * (state.weights - previous.weights)
    codec = ReplicaCodec(LAYOUT, config.compression.weights)
    expected = codec.apply_delta(previous.replica, codec.encode_delta(predicted, previous.replica))
    assert torch.equal(state.replica, expected)
    assert state.replica_hash == hash_weights(expected)


def test_log_of_another_state_is_refused():
    initial_state, updates = run_steps(CONFIGS[0], 2)
    with pytest.raises(StateError, match="version 2, expected 1"):
        rebuild_state(LAYOUT, serialize_state(initial_state), [updates[1].log])
    other_state = run_steps(RunConfig(optimizer=OptimizerConfig(learning_rate=0.5)), 1)[1][0].state
    with pytest.raises(StateError, match="does not match"):
        rebuild_state(LAYOUT, serialize_state(other_state), [updates[1].log])


def test_truncated_records_are_refused():
    initial_state, updates = run_steps(CONFIGS[0], 1)
    with pytest.raises(StateError, match="update log is malformed"):
        rebuild_state(LAYOUT, serialize_state(initial_state), [updates[0].log[:-1]])
    with pytest.raises(StateError, match="snapshot is malformed"):
        rebuild_state(LAYOUT, serialize_state(initial_state)[:-1], [])


@pytest.mark.parametrize("chunk_size", [64, 1001, 2**22])
def test_snapshot_is_decoded_from_chunks_of_any_size(chunk_size):
    snapshot, decoder = serialize_state(run_steps(CONFIGS[0], 1)[1][0].state), StateBuilder(LAYOUT)
    for offset in range(0, len(snapshot), chunk_size):
        decoder.append_chunk(snapshot[offset : offset + chunk_size])
    assert serialize_state(decoder.get_state()) == snapshot
    decoder.append_chunk(b"\0")
    with pytest.raises(StateError, match="snapshot is malformed"):
        decoder.get_state()


@pytest.mark.parametrize("config", CONFIGS)
@pytest.mark.parametrize("versions", [[0, 1, 2, 3], [1, 1, 4, 4], [2, 2, 2, 3]])
def test_steps_may_commit_while_a_snapshot_is_written(config, versions, monkeypatch):
    monkeypatch.setattr("stagewise.training.snapshot.RANGE_SIZE", LAYOUT.parameter_count // 4 + 1)
    initial_state, updates = run_steps(config)
    states, parts = [initial_state, *(update.state for update in updates)], []
    for part in encode_snapshot(lambda: states[versions[len(parts)]]):
        parts.append(bytes(part))
    snapshot, logs = b"".join(parts), [update.log for update in updates]
    for version in range(versions[-1], len(states)):
        rebuilt = rebuild_state(LAYOUT, snapshot, logs[versions[0] : version])
        assert serialize_state(rebuilt) == serialize_state(states[version])
        assert rebuilt.weights_hash == states[version].weights_hash
    with pytest.raises(StateError, match="needs the update logs"):
        rebuild_state(LAYOUT, snapshot, logs[versions[0] : versions[-1] - 1])


def test_damaged_header_raises_nothing_before_the_hash_of_the_blob_is_known():
    snapshot = serialize_state(create_initial_state(LAYOUT, RunConfig()))
    for index in range(64):
        StateBuilder(LAYOUT).append_chunk(snapshot[:index] + b"\xff" + snapshot[index + 1 :])
    with pytest.raises(StateError, match="snapshot is malformed"):
        rebuild_state(LAYOUT, b"\x09" + snapshot[1:], [])


def test_non_finite_norm_is_refused():
    state = create_initial_state(LAYOUT, RunConfig())
    with pytest.raises(StateError, match="global_norm is nan"):
        apply_gradient(state, LAYOUT, RunConfig(), state.weights, float("nan"))


def test_snapshot_omits_the_moments_of_step_0():
    state = create_initial_state(LAYOUT, RunConfig())
    snapshot = serialize_state(state)
    assert len(snapshot) < 8.1 * LAYOUT.parameter_count
    rebuilt = rebuild_state(LAYOUT, snapshot, [])
    assert rebuilt.weights_hash == state.weights_hash
    assert not any(moment.any() for moment in rebuilt.moments.compute_tensors())


@pytest.mark.parametrize("weights", ["float32", "int0.5"])
def test_long_log_is_assembled_around_its_gradient(weights):
    model = ModelConfig(stage_count=1, layer_count=1, hidden_size=512, head_count=4)
    layout = create_layout(model, 0)
    config = RunConfig(model=model, compression=CompressionConfig(weights=weights))
    state = create_initial_state(layout, config)
    update = apply_gradient(state, layout, config, torch.ones(layout.parameter_count), 1.0)
    assert len(update.log) > MIN_SHARED_BYTES
    rebuilt = rebuild_state(layout, b"".join(encode_snapshot(lambda: state)), [update.log])
    assert rebuilt.replica_hash == update.state.replica_hash


@pytest.mark.parametrize("config", CONFIGS)
def test_moments_are_equal_before_and_after_they_are_computed(config, monkeypatch):
    monkeypatch.setattr("stagewise.training.snapshot.RANGE_SIZE", 1001)
    state = run_steps(config, 2)[1][-1].state
    snapshot = serialize_state(state)
    assert all(moment.any() for moment in state.moments.compute_tensors())
    assert serialize_state(state) == snapshot


def test_deltas_are_whole_during_the_ramp_and_their_logs_replay():
    initial_state, updates = run_steps(RunConfig(training=TrainingConfig(overlap_ramp_steps=3)))
    sizes = map(ReplicaCodec(LAYOUT, "int0.5").get_delta_size, (2, 1, 1, 0))
    assert [len(update.replica_delta) for update in updates] == list(sizes)
    logs = [update.log for update in updates]
    state = rebuild_state(LAYOUT, serialize_state(initial_state), logs)
    assert torch.equal(state.replica, updates[-1].state.replica)
