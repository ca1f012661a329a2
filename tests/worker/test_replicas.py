import weakref
from unittest import mock

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from stagewise.codecs import replica as replica_module
from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.model.passes import StagePasses
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    Audit,
    Backward,
    Forward,
    GradientSample,
    Operands,
    Upload,
    WeightsChunk,
    WeightsDelta,
)
from stagewise.worker import replicas
from stagewise.worker.engine import Engine
from stagewise.worker.memory import MAX_MATERIALIZED_COUNT

LAYOUT = create_layout(ModelConfig(sequence_length=8, intermediate_size=401), 1)
CODEC = ReplicaCodec(LAYOUT, CompressionConfig().weights)


def create_versions(count):
    """Return a download, followed by deltas."""
    replica = create_initial_weights(LAYOUT, 0)
    requests = [WeightsChunk(hash_weights(replica), 0, bytes(CODEC.encode_full(replica)))]
    for seed in range(1, count):
        delta = CODEC.encode_delta(create_initial_weights(LAYOUT, seed), replica)
        replica = CODEC.apply_delta(replica, delta)
        requests.append(WeightsDelta(requests[-1].replica_hash, hash_weights(replica), delta, 5))
    return requests


def run_overlapping_attempts(versions, has_spare_memory=True):
    """Yield the replies of an engine that has four attempts open, each on its own version."""
    engine = Engine(
        LAYOUT, CompressionConfig(), StageExecutor(LAYOUT), has_spare_memory=has_spare_memory
    )
    hand_off = torch.randn(1, 8, 64, generator=torch.Generator().manual_seed(0))
    payloads = engine.codecs.encode_outputs(hand_off)
    for number, version in enumerate(versions):
        attempts = [AttemptId(1, index, index) for index in range(max(0, number - 3), number + 1)]
        for request in (
            version,
            Forward(attempts[-1], version.replica_hash, [0], payloads, [b""]),
            *(Backward(attempt, [0], payloads) for attempt in reversed(attempts)),
            Upload(attempts[0], [0], "float32", number),
        ):
            yield engine.execute_batch([request])


@pytest.mark.parametrize("has_spare_memory", [False, True])
def test_large_stage_gives_the_same_results_with_few_whole_replicas(monkeypatch, has_spare_memory):
    versions = create_versions(10)
    expected = list(run_overlapping_attempts(versions))
    tensors, allocate = weakref.WeakSet(), replica_module.allocate_on_device

    def allocate_tracked(*arguments):
        tensor = allocate(*arguments)
        tensors.add(tensor.untyped_storage())
        return tensor

    start_host_copy = replicas.start_host_copy
    monkeypatch.setattr(replicas, "start_host_copy", lambda values: start_host_copy(values.clone()))
    monkeypatch.setattr(replica_module, "allocate_on_device", allocate_tracked)
    monkeypatch.setattr(replicas, "MIN_LARGE_REPLICA_BYTES", 0)
    monkeypatch.setattr("stagewise.model.executor.MAX_SAVED_BYTES", 0)
    tensor_counts, actual = [], run_overlapping_attempts(versions, has_spare_memory)
    for replies, expected_replies in zip(actual, expected, strict=True):
        assert replies == expected_replies
        tensor_counts.append(len(tensors))
    assert max(tensor_counts[-20:]) == MAX_MATERIALIZED_COUNT - (not has_spare_memory)


def test_small_stage_stores_pinned_replicas_as_deltas():
    download, *deltas = create_versions(16)
    store = replicas.ReplicaStore(CODEC, torch.device("cpu"))
    store.append_chunk(download)
    for delta in deltas:
        store.apply_delta(replace(delta, retained_count=16, pinned_count=11))
    for version in (download, *deltas[::-1]):
        assert hash_weights(store.get_replica(version.replica_hash)) == version.replica_hash
        assert sum(item.values is not None for item in store._versions) == 6


@pytest.mark.parametrize("min_large_bytes", [0, 2**30])
def test_wrong_delta_discards_all_replicas(min_large_bytes, monkeypatch):
    monkeypatch.setattr(replicas, "MIN_LARGE_REPLICA_BYTES", min_large_bytes)
    download, first, second = create_versions(3)
    first.delta[-1] ^= 1
    store = replicas.ReplicaStore(CODEC, torch.device("cpu"))
    store.append_chunk(download)
    with pytest.raises(RequestError, match=f"not {first.replica_hash}"):
        for delta in (first, second):
            store.apply_delta(delta)
    assert store.declare_replicas(1).replica_hashes == [] and store.export_newest() is None


@pytest.mark.parametrize("device", ["cpu", *["cuda"] * torch.cuda.is_available()])
@pytest.mark.parametrize("name", ["int0.5", "int1", "int2"])
def test_accelerator_delta_has_the_bits_of_the_cpu_kernel(name, device, monkeypatch):
    monkeypatch.setattr(replica_module, "ACCELERATOR_CHUNK_BLOCK_COUNT", 1024)
    codec, replica = ReplicaCodec(LAYOUT, name), create_initial_weights(LAYOUT, 0)
    delta = codec.encode_delta(create_initial_weights(LAYOUT, 1), replica)
    expected, actual = codec.apply_delta(replica, delta), replica.to(device)
    codec.apply_with_torch(actual, codec.import_delta(delta, actual.device), actual)
    assert hash_weights(actual) == hash_weights(expected)


def test_audit_of_a_large_stage_repeats_no_pass(monkeypatch):
    [download], results = create_versions(1), []
    for max_saved_bytes in (2**30, 0):
        monkeypatch.setattr("stagewise.model.executor.MAX_SAVED_BYTES", max_saved_bytes)
        engine = Engine(LAYOUT, CompressionConfig(), StageExecutor(LAYOUT))
        engine.execute_batch([download])
        hand_offs = torch.randn(3, 8, 64, generator=torch.Generator().manual_seed(0))
        payloads = engine.codecs.encode_outputs(hand_offs)
        sample = GradientSample("int1", 0, np.arange(0, 90_000, 900, "<u4").tobytes(), bytes(100))
        operands = Operands(payloads, [b""] * 3, payloads[::-1])
        request = Audit(AttemptId(1, 0, 0), download.replica_hash, operands, 0, sample, b"key")
        original = StagePasses.run_forward
        with mock.patch.object(
            StagePasses, "run_forward", autospec=True, side_effect=original
        ) as spy:
            results.append(np.frombuffer(engine.execute_batch([request])[0].payload, "<f4"))
        assert [key for call in spy.call_args_list for key in call.args[2]] == [0, 1, 2]
    np.testing.assert_allclose(*results, atol=1e-5)


@pytest.mark.parametrize("is_large", [False, True])
def test_archived_replica_outlasts_the_recent_ones_until_it_is_released(is_large):
    store = replicas.ReplicaStore(CODEC, torch.device("cpu"))
    store.is_large = is_large
    download, *deltas, last_delta = create_versions(12)
    archived_hash = deltas[0].replica_hash
    store.append_chunk(download)
    for index, delta in enumerate(deltas):
        store.apply_delta(replace(delta, archived_hashes=[archived_hash] * (index >= 5)))
    assert hash_weights(store.get_replica(archived_hash)) == archived_hash
    assert not store.has_replica(deltas[1].replica_hash)
    store.apply_delta(last_delta)
    assert not store.has_replica(archived_hash)
