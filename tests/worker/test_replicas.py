import weakref
from unittest import mock

import pytest
import torch
from msgspec.structs import replace

from stagewise.codecs import replica as replica_module
from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    Audit,
    Backward,
    Forward,
    Operands,
    StrikeNotice,
    Upload,
    UploadFormat,
    WeightsChunk,
    WeightsDelta,
)
from stagewise.worker import replicas
from stagewise.worker.costs import PassCounter
from stagewise.worker.engine import Engine
from stagewise.worker.memory import estimate_cache_bytes, estimate_cpu_spare_bytes

LAYOUT = create_layout(ModelConfig(sequence_length=8, intermediate_size=401), 1)
CODEC = ReplicaCodec(LAYOUT, CompressionConfig().weights)
MIN_SPARE_BYTES = estimate_cpu_spare_bytes(LAYOUT, usable_bytes=0)


def create_store():
    return replicas.ReplicaStore(CODEC, torch.device("cpu"), PassCounter())


def create_versions(count):
    """Return a download, followed by deltas."""
    replica = create_initial_weights(LAYOUT, 0)
    requests = [WeightsChunk(hash_weights(replica), 0, bytes(CODEC.encode_full(replica)))]
    for seed in range(1, count):
        delta = CODEC.encode_delta(create_initial_weights(LAYOUT, seed), replica)
        replica = CODEC.apply_delta(replica, delta)
        requests.append(WeightsDelta(requests[-1].replica_hash, hash_weights(replica), delta, 5))
    return requests


def run_overlapping_attempts(versions, spare_bytes=0, strike_count=0):
    """Yield the replies of an engine that has four attempts open, each on its own version."""
    engine = Engine(
        LAYOUT, CompressionConfig(), StageExecutor(LAYOUT), measure_spare_bytes=lambda: spare_bytes
    )
    engine.execute_batch([StrikeNotice(strike_count, "")])
    hand_off = torch.randn(1, 8, 64, generator=torch.Generator().manual_seed(0))
    payloads = engine.codecs.encode_outputs(hand_off)
    for number, version in enumerate(versions):
        attempts = [AttemptId(1, index, index) for index in range(max(0, number - 3), number + 1)]
        for request in (
            version,
            Forward(attempts[-1], version.replica_hash, [0], payloads, [b""]),
            *(Backward(attempt, [0], payloads) for attempt in reversed(attempts)),
            Upload(attempts[0], [0], UploadFormat("float32", number), 0),
            Audit(attempts[0], version.replica_hash, Operands(payloads, [b""], payloads), 0),
        ):
            yield engine.execute_batch([request])


@pytest.mark.parametrize("strike_count", [0, 1])
@pytest.mark.parametrize("spare_bytes", [MIN_SPARE_BYTES, 2**30])
def test_large_stage_gives_the_same_results_within_its_memory(
    monkeypatch, spare_bytes, strike_count
):
    versions = create_versions(10)
    expected = list(run_overlapping_attempts(versions))
    tensors, prepared, offloaded = weakref.WeakSet(), weakref.WeakSet(), weakref.WeakSet()
    executors, preparations, used_bytes = weakref.WeakSet(), [], []
    allocate, prepare = replica_module.allocate_on_device, StageExecutor.prepare_weights
    has_sum, run_backward = StageExecutor.has_sum_on_device, StageExecutor.run_backward

    def allocate_tracked(*arguments):
        tensor = allocate(*arguments)
        tensors.add(tensor.untyped_storage())
        return tensor

    def prepare_tracked(executor, flat):
        weights = prepare(executor, flat)
        if executor.layout == LAYOUT:
            prepared.add(weights)
            preparations.append(hash_weights(flat))
        return weights

    def run_tracked_backward(executor, *arguments):
        result = run_backward(executor, *arguments)
        if executor.layout == LAYOUT:
            executors.add(executor)
            offloaded.discard(executor)
            flat_count = len(tensors) + sum(item.has_sum_on_device() for item in executors)
            used_bytes.append(4 * (flat_count + len(prepared)) * LAYOUT.parameter_count)
        return result

    start_host_copy = replicas.start_host_copy
    monkeypatch.setattr(replicas, "start_host_copy", lambda values: start_host_copy(values.clone()))
    monkeypatch.setattr(replica_module, "allocate_on_device", allocate_tracked)
    monkeypatch.setattr(StageExecutor, "prepare_weights", prepare_tracked)
    monkeypatch.setattr(StageExecutor, "run_backward", run_tracked_backward)
    monkeypatch.setattr(StageExecutor, "offload_partial_sum", lambda item: offloaded.add(item))
    monkeypatch.setattr(
        StageExecutor, "has_sum_on_device", lambda item: has_sum(item) and item not in offloaded
    )
    monkeypatch.setattr(replicas, "MIN_LARGE_REPLICA_BYTES", 0)
    monkeypatch.setattr("stagewise.model.executor.MAX_SAVED_BYTES", 0)
    assert list(run_overlapping_attempts(versions, spare_bytes, strike_count)) == expected
    if spare_bytes > MIN_SPARE_BYTES:
        assert len(preparations) == len(versions) * (1 + strike_count)
    else:
        cache_bytes = estimate_cache_bytes(LAYOUT, 0) + spare_bytes
        assert max(used_bytes) == 4 * LAYOUT.parameter_count + cache_bytes


def test_each_retained_replica_is_rebuilt_from_two_whole_tensors():
    download, *deltas = create_versions(16)
    store, executor = create_store(), mock.Mock(layout=LAYOUT, prepare_weights=hash_weights)
    store.append_chunk(download)
    for delta in deltas:
        store.apply_delta(replace(delta, retained_count=16))
    for replica_hash in (version.replica_hash for version in (download, *deltas[::-1])):
        assert store.prepare_weights(replica_hash, executor, is_second=False) == replica_hash
        assert sum(item.values is not None for item in store._versions) == 2


@pytest.mark.parametrize("min_large_bytes", [0, 2**30])
def test_wrong_delta_discards_all_replicas(min_large_bytes, monkeypatch):
    monkeypatch.setattr(replicas, "MIN_LARGE_REPLICA_BYTES", min_large_bytes)
    download, first, second = create_versions(3)
    first.delta[-1] ^= 1
    store = create_store()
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
