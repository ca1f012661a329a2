import pytest
import torch
from msgspec.structs import replace

from stagewise import __version__
from stagewise.codecs.replica import hash_weights
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.initialization import create_initial_weights
from stagewise.model.layout import create_layout
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    AddGradient,
    Backward,
    DeltaPart,
    FetchUpload,
    Forward,
    Ready,
    Upload,
    UploadFormat,
    WeightsChunk,
    WeightsDelta,
    compute_digest,
)
from stagewise.worker import device
from stagewise.worker.engine import MAX_BATCH_SIZE, Engine, can_batch
from stagewise.worker.errors import WorkerError

LAYOUT = create_layout(ModelConfig(stage_count=3, layer_count=3, sequence_length=8), 1)
COMPRESSION = CompressionConfig(hand_off="float32", weight_gradient="float32", weights="float32")
WEIGHTS = create_initial_weights(LAYOUT, seed=0)
REPLICA_HASH = hash_weights(WEIGHTS)
ATTEMPT = AttemptId(1, 0, 0)


def create_engine():
    return Engine(LAYOUT, COMPRESSION, StageExecutor(LAYOUT))


def create_loaded_engine():
    engine = create_engine()
    engine.execute_batch(
        [WeightsChunk(REPLICA_HASH, 0, engine.codecs.replica.encode_full(WEIGHTS))]
    )
    return engine


def create_forward(engine, microbatches, inputs):
    payloads = engine.codecs.encode_outputs(inputs)
    return Forward(ATTEMPT, REPLICA_HASH, microbatches, payloads, [b""] * len(microbatches))


def test_interrupted_download_is_declared_and_resumes():
    engine = create_engine()
    content = engine.codecs.replica.encode_full(WEIGHTS)
    engine.execute_batch([WeightsChunk(REPLICA_HASH, 0, content[:1000])])
    assert engine.declare_weights() == Ready(
        [], REPLICA_HASH, 1000, version=__version__, device="CPU"
    )
    engine.execute_batch([WeightsChunk(REPLICA_HASH, 1000, content[1000:])])
    assert engine.declare_weights() == Ready(
        [REPLICA_HASH], None, 0, version=__version__, device="CPU"
    )


def test_weights_with_another_hash_are_not_used():
    engine = create_engine()
    content = engine.codecs.replica.encode_full(2 * WEIGHTS)
    with pytest.raises(RequestError, match="replica is"):
        engine.execute_batch([WeightsChunk(REPLICA_HASH, 0, content)])
    with pytest.raises(RequestError) as error:
        engine.execute_batch([create_forward(engine, [0], torch.ones(1, 8, 64))])
    assert error.value.code == "old_weights"


def apply_delta(engine, old_weights, new_weights):
    delta = engine.codecs.replica.encode_delta(new_weights, old_weights)
    hashes = hash_weights(old_weights), hash_weights(new_weights)
    engine.execute_batch([WeightsDelta(*hashes, delta, retained_count=2)])


def test_earlier_replica_is_usable_while_it_is_retained():
    engine = create_loaded_engine()
    task = create_forward(engine, [0], torch.ones(1, 8, 64))
    expected = engine.execute_batch([task])
    apply_delta(engine, WEIGHTS, 2 * WEIGHTS)
    assert engine.declare_weights().replica_hashes == [hash_weights(2 * WEIGHTS), REPLICA_HASH]
    assert engine.execute_batch([replace(task, attempt=AttemptId(1, 1, 1))]) == expected
    apply_delta(engine, 2 * WEIGHTS, 4 * WEIGHTS)
    with pytest.raises(RequestError) as error:
        engine.execute_batch([replace(task, attempt=AttemptId(1, 2, 2))])
    assert error.value.code == "old_weights"


def test_open_attempts_keep_their_own_weights_and_activations():
    engine, reference = create_loaded_engine(), create_loaded_engine()
    inputs = torch.randn(2, 8, 64, generator=torch.Generator().manual_seed(0))
    forward, other = (create_forward(engine, [0], rows) for rows in inputs.split(1))
    other = replace(other, attempt=AttemptId(1, 1, 1), replica_hash=hash_weights(2 * WEIGHTS))
    backward = Backward(ATTEMPT, [0], other.inputs)
    for item in (engine, reference):
        item.execute_batch([forward])
    apply_delta(engine, WEIGHTS, 2 * WEIGHTS)
    engine.execute_batch([other])
    assert engine.execute_batch([backward]) == reference.execute_batch([backward])
    engine.execute_batch([replace(other, attempt=AttemptId(1, 2, 2), oldest_attempt_number=1)])
    with pytest.raises(RequestError) as error:
        engine.execute_batch([backward])
    assert error.value.code == "unknown_attempt"


def test_delta_in_parts_replaces_the_parts_of_an_interrupted_one():
    engine, new_hash = create_loaded_engine(), hash_weights(2 * WEIGHTS)
    delta = memoryview(engine.codecs.replica.encode_delta(2 * WEIGHTS, WEIGHTS))
    for request in (
        DeltaPart(0, memoryview(bytes(5000))),
        DeltaPart(0, delta[:1000]),
        DeltaPart(1000, delta[1000:3000]),
        WeightsDelta(REPLICA_HASH, new_hash, delta[3000:], 2, offset=3000),
    ):
        engine.execute_batch([request])
    assert engine.declare_weights().replica_hashes[0] == new_hash


def test_upload_in_parts_equals_the_whole_upload_and_is_released():
    engine = create_loaded_engine()
    inputs = torch.randn(3, 8, 64, generator=torch.Generator().manual_seed(0))
    forward = create_forward(engine, [0, 1, 2], inputs)
    upload = Upload(ATTEMPT, [0, 1, 2], UploadFormat("float32", 1), max_size=10**9)
    fetch = FetchUpload(ATTEMPT, 1, offset=1000, size=10**9)
    requests = [
        *(forward, Backward(ATTEMPT, [0, 1, 2], forward.inputs), upload),
        *(AddGradient(ATTEMPT, [0, 1]), replace(upload, max_size=1000), fetch),
        replace(upload, max_size=0),
    ]
    *_, whole, _, first, rest, empty = (engine.execute_batch([item])[0] for item in requests)
    assert (len(first.payload), len(empty.payload)) == (1000, 0)
    assert b"".join((first.payload, rest.payload)) == whole.payload
    assert whole.digest == first.digest == empty.digest == compute_digest(whole.payload)
    engine.execute_batch([FetchUpload(ATTEMPT, 1, offset=len(whole.payload), size=0)])
    with pytest.raises(KeyError):
        engine.execute_batch([fetch])


def test_batched_requests_get_the_results_of_separate_ones():
    engine = create_loaded_engine()
    inputs = torch.randn(3, 8, 64, generator=torch.Generator().manual_seed(0))
    tasks = [create_forward(engine, [0, 1], inputs[:2]), create_forward(engine, [2], inputs[2:])]
    assert engine.execute_batch(tasks) == [engine.execute_batch([task])[0] for task in tasks]


def test_only_the_non_finite_microbatch_is_empty():
    engine = create_loaded_engine()
    task = create_forward(engine, [0, 1], torch.ones(2, 8, 64))
    task.inputs[0] = b"\xff" * len(task.inputs[0])
    [reply] = engine.execute_batch([task])
    assert [len(payload) for payload in reply.payloads] == [0, engine.codecs.output_size]


def test_batches_hold_one_kind_of_one_attempt():
    first = Backward(ATTEMPT, [0], [b""])
    assert can_batch([first], Backward(ATTEMPT, [1], [b""]))
    assert not can_batch([first], Backward(AttemptId(1, 1, 0), [1], [b""]))
    assert not can_batch([first], Forward(ATTEMPT, "", [1], [b""], [b""]))
    assert not can_batch([first], first)
    forward = Forward(ATTEMPT, "a", [0], [b""], [b""])
    assert not can_batch([forward], replace(forward, replica_hash="b", microbatches=[1]))


def test_steps_in_flight_raise_the_microbatch_limit_but_not_the_task_limit():
    *singles, single = (Backward(ATTEMPT, [key], [b""]) for key in range(MAX_BATCH_SIZE + 1))
    full, other = (
        Backward(ATTEMPT, list(range(start, start + MAX_BATCH_SIZE)), [b""] * MAX_BATCH_SIZE)
        for start in (100, 200)
    )
    assert can_batch(singles[1:], single)
    assert not can_batch([full], single)
    assert can_batch([full], other, depth=2)
    assert not can_batch([full, other], single, depth=2)
    assert not can_batch(singles, single, depth=2)


def test_stage_that_does_not_fit_is_refused_with_the_remedy():
    model = ModelConfig(
        layer_count=2**10, hidden_size=2**14, intermediate_size=2**15, head_count=2**7
    )
    with pytest.raises(WorkerError, match=r"Stage 1 needs .* GiB of system memory.*--device"):
        device.create_tested_executor(create_layout(model, 1), "cpu")


def test_repeated_attempt_id_computes_on_the_weights_of_the_request():
    engine, reference = create_loaded_engine(), create_loaded_engine()
    task = create_forward(engine, [0], torch.ones(1, 8, 64))
    engine.execute_batch([task])
    for item in (engine, reference):
        apply_delta(item, WEIGHTS, 2 * WEIGHTS)
    repeated = replace(task, replica_hash=hash_weights(2 * WEIGHTS), microbatches=[1])
    assert engine.execute_batch([repeated]) == reference.execute_batch([repeated])
