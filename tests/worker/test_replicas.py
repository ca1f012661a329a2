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
    AddGradient,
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
from stagewise.worker.memory import count_min_device_sums

LAYOUT = create_layout(ModelConfig(sequence_length=8, intermediate_size=401), 1)
CODEC = ReplicaCodec(LAYOUT, CompressionConfig().weights)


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
        LAYOUT,
        CompressionConfig(),
        StageExecutor(LAYOUT),
        2,
        measure_spare_bytes=lambda: spare_bytes,
    )
    engine.execute_batch([StrikeNotice(strike_count, "")])
    hand_off = torch.randn(1, 8, 64, generator=torch.Generator().manual_seed(0))
    payloads = engine.codecs.encode_outputs(hand_off)
    for number, version in enumerate(versions):
        attempts = [AttemptId(1, index, index) for index in range(max(0, number - 3), number + 1)]
        audit = Audit(attempts[0], version.replica_hash, Operands(payloads, [b""], payloads), 0)
        upload_format = UploadFormat("float32", number)
        for request in (
            version,
            Forward(attempts[-1], version.replica_hash, [0, 1], 2 * payloads, [b"", b""]),
            Backward(attempts[-1], [0], payloads),
            audit,
            Backward(attempts[-1], [1], payloads),
            *(AddGradient(attempt, [0], False) for attempt in reversed(attempts)),
            Upload(attempts[0], [0, 1], upload_format, 0),
            replace(audit, summed_count=1, upload_format=upload_format),
        ):
            yield engine.execute_batch([request])


@pytest.mark.parametrize("strike_count", [0, 1])
@pytest.mark.parametrize(
    ("has_device_memory", "spare_count"), [(False, 0), (True, 0), (True, 1), (True, 30)]
)
def test_large_stage_gives_the_same_results_within_its_memory(
    monkeypatch, has_device_memory, spare_count, strike_count
):
    versions = create_versions(10)
    expected = list(run_overlapping_attempts(versions))
    prepared, executors = weakref.WeakSet(), weakref.WeakSet()
    preparations, rebuilt_sizes, device_counts, offloaded_counts = [], [], [], []
    allocate, prepare = replica_module.allocate_on_device, StageExecutor.prepare_weights

    def allocate_tracked(count, device):
        rebuilt_sizes.append(count)
        return allocate(count, device)

    def prepare_tracked(executor, flat):
        weights = prepare(executor, flat)
        if executor.layout == LAYOUT:
            prepared.add(weights)
            preparations.append(flat)
        return weights

    def track_method(name):
        method = getattr(StageExecutor, name)

        def run_tracked(executor, *arguments):
            result = method(executor, *arguments)
            if executor.layout == LAYOUT:
                executors.add(executor)
                sum_count = sum(item.has_sum_on_device() for item in executors)
                device_counts.append(sum_count + len(prepared))
                offloaded_counts.append(sum(item.has_offloaded_sum() for item in executors))
            return result

        monkeypatch.setattr(StageExecutor, name, run_tracked)

    for name in ("run_backward", "add_weight_gradient", "offload_partial_sum"):
        track_method(name)
    monkeypatch.setattr(replica_module, "allocate_on_device", allocate_tracked)
    monkeypatch.setattr(StageExecutor, "prepare_weights", prepare_tracked)
    monkeypatch.setattr(replicas, "MIN_LARGE_REPLICA_BYTES", 0)
    monkeypatch.setattr(replicas, "RANGE_SIZE", 20_000)
    monkeypatch.setattr("stagewise.worker.engine.has_device_memory", lambda _: has_device_memory)
    monkeypatch.setattr("stagewise.model.executor.MAX_SAVED_BYTES", 0)
    spare_bytes = spare_count * CODEC.full_size
    assert list(run_overlapping_attempts(versions, spare_bytes, strike_count)) == expected
    assert max(rebuilt_sizes) < 0.6 * LAYOUT.parameter_count
    if spare_count > 1:
        assert len(preparations) == len(versions) * (1 + strike_count)
        assert max(offloaded_counts) == 0
    else:
        assert max(device_counts) == 1 + count_min_device_sums(has_device_memory) + spare_count
        assert max(offloaded_counts) == has_device_memory


@pytest.mark.parametrize("name", ["int0.5", "int1", "int2"])
@pytest.mark.parametrize("stage_index", [0, 1])
def test_weights_prepared_by_range_equal_the_whole(monkeypatch, name, stage_index):
    monkeypatch.setattr(replicas, "MIN_LARGE_REPLICA_BYTES", 0)
    model = ModelConfig(stage_count=2, layer_count=2, hidden_size=24, vocabulary_size=4500)
    layout = create_layout(model, stage_index)
    codec, replica = ReplicaCodec(layout, name), create_initial_weights(layout, 0)
    store = replicas.ReplicaStore(codec, torch.device("cpu"), PassCounter())
    store.append_chunk(WeightsChunk(hash_weights(replica), 0, bytes(codec.encode_full(replica))))
    executor = StageExecutor(layout, uses_reference_backend=True)
    for seed in range(1, 5):
        delta = codec.encode_delta(create_initial_weights(layout, seed), replica)
        base_hash, replica = hash_weights(replica), codec.apply_delta(replica, delta)
        store.apply_delta(WeightsDelta(base_hash, hash_weights(replica), delta, 3))
    actual = store.prepare_weights(hash_weights(replica), executor, is_second=True)
    expected = executor.prepare_weights(replica)
    torch.testing.assert_close(actual.values, expected.values, rtol=0, atol=0)
    assert store.export_newest() == (hash_weights(replica), codec.encode_full(replica))


def test_two_successors_of_a_dropped_large_version_stay_correct(monkeypatch):
    monkeypatch.setattr(replicas, "MIN_LARGE_REPLICA_BYTES", 0)
    (download, first), replica = create_versions(2), create_initial_weights(LAYOUT, 0)
    delta, store = CODEC.encode_delta(-replica, replica), create_store()
    second_hash = hash_weights(CODEC.apply_delta(replica, delta))
    store.append_chunk(download)
    store.apply_delta(first)
    store.apply_delta(WeightsDelta(download.replica_hash, second_hash, delta, 2))
    executor = mock.Mock(layout=LAYOUT, prepare_weights=hash_weights)
    for replica_hash in (first.replica_hash, second_hash):
        assert store.prepare_weights(replica_hash, executor, is_second=False) == replica_hash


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
    codec.apply_with_torch(actual, *codec.import_delta(delta, actual.device), actual)
    assert hash_weights(actual) == hash_weights(expected)
