"""A worker without a strike sends a gross result only if the reference back end reproduces it."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from stagewise.config import CompressionConfig
from stagewise.detection.gross.hand_offs import HandOffTest
from stagewise.detection.gross.limits import OPERAND_COLUMNS, Feature, FeatureSamples, encode_limits
from stagewise.detection.gross.uploads import UploadTest
from stagewise.model.checked_channels import HAND_OFF_CHANNEL_COUNT
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import (
    FetchUpload,
    Operands,
    UploadFormat,
    WeightGradient,
    compute_digest,
    compute_operand_digest,
)
from stagewise.testing.fault_trials import MODEL, FaultTrials
from stagewise.testing.requests import RequestSource, execute_requests, list_digests
from stagewise.testing.shares import CORRUPTIONS
from stagewise.worker.engine import Engine
from stagewise.worker.errors import DeviceFaultError
from stagewise.worker.results import compute_input_gradients, compute_outputs, compute_upload
from stagewise.worker.uploads import AuditedUploads
from tests.adversaries.workers import Worker
from tests.worker.test_strikes import create_faulty_worker


def create_unreachable_limits():
    lower, upper = np.full((2, len(Feature)), 100.0)
    lower[OPERAND_COLUMNS] = -100
    return encode_limits(lower, upper)


@pytest.mark.parametrize(
    "fault", ["zeros", "non_finite", "stale", "noise,target=weight_gradient", "scale,factor=2"]
)
def test_p9_fault_at_any_time_sends_no_gross_result(fault):
    all_trials = [FaultTrials(seed) for seed in range(3)] * 5
    results = [trials.run_trial(fault, has_strike=False) for trials in all_trials]
    assert any(item.is_detected for item in results)
    assert not any(item.is_evicted for item in results)


def test_p9_fault_on_both_back_ends_sends_no_gross_result():
    all_trials = [FaultTrials(seed) for seed in (7, 10, 25)] * 10
    results = [item.run_trial("data_fault,fraction=0.1", has_strike=False) for item in all_trials]
    assert not any(item.is_evicted for item in results)


@pytest.mark.parametrize("stage_index", range(3))
def test_unusual_result_is_sent_after_its_repetition(stage_index):
    worker, pass_counts, replies = Worker(stage_index), [], []
    for limits in (b"", create_unreachable_limits()):
        worker.engine.begin_connection()
        forward, backward, upload = worker.load_share(0).create_tasks()
        tasks = replace(forward, limits=limits), replace(backward, limits=limits), upload
        worker.engine.counter.pass_count = 0
        replies.append(execute_requests(worker.engine, tasks))
        pass_counts.append(worker.engine.counter.pass_count)
    assert replies[0] == replies[1] and pass_counts[0] < pass_counts[1]


@pytest.mark.parametrize("changed_part", [None, "weights", "results", "seed"])
def test_upload_is_withheld_unless_the_verifier_tests_the_same_bytes(changed_part):
    layout = create_layout(MODEL, 0)
    source = RequestSource(layout, CompressionConfig())
    engine, share = (
        Engine(layout, CompressionConfig(), StageExecutor(layout)),
        source.create_share(1),
    )
    *passes, upload = share.create_tasks()
    digests = list_digests(execute_requests(engine, [source.create_download(), *passes]))
    hand_offs = *share.operands.inputs, *share.operands.output_gradients
    digests.insert(0, compute_operand_digest(b"", *map(compute_digest, hand_offs)))
    if changed_part == "results":
        digests[1] = compute_digest(b"another output")
    test = UploadTest(source.codecs, source.get_weights() + (changed_part == "weights"))
    upload_format = upload.upload_format
    upload_format = replace(upload_format, seed=upload_format.seed ^ (changed_part == "seed"))
    test_digest = test.compute_test_digest(digests, upload_format)
    [reply] = engine.execute_batch([replace(upload, test_digest=test_digest)])
    assert bool(reply.payload) == (changed_part is None)


@pytest.mark.parametrize(("factor", "is_gross"), [(1, False), (1e4, True)])
def test_p7_upload_is_withheld_if_crafted_operands_make_its_fit_imprecise(factor, is_gross):
    """With large inputs the slope is still near 1, but its standard error exceeds 1,000."""
    layout, generator = create_layout(MODEL, 1), torch.Generator().manual_seed(0)
    source = RequestSource(layout, CompressionConfig(hand_off="float32"))
    codecs, executor = source.codecs, StageExecutor(layout)
    executor.load_weights(weights := source.get_weights())
    values = torch.randn(2, 1, MODEL.sequence_length, MODEL.hidden_size, generator=generator)
    inputs, gradients = map(codecs.hand_off.encode, (factor * values[0], values[1]))
    results = (
        compute_outputs(executor, codecs, [0], inputs, [b""]),
        compute_input_gradients(executor, codecs, [0], gradients),
    )
    upload = compute_upload(executor, codecs, [0], upload_format := UploadFormat("float32", 0))
    arguments = Operands(inputs, [b""], gradients), results, upload, upload_format
    assert UploadTest(codecs, weights).is_gross(*arguments) == is_gross


def test_p9_unusual_result_of_a_wrong_kernel_is_withheld():
    worker = create_faulty_worker("data_fault,fraction=1,spares_reference_backend=true")
    forward = worker.load_share(0).create_forward([0])
    with pytest.raises(DeviceFaultError, match="two computations"):
        worker.engine.execute_batch([replace(forward, limits=create_unreachable_limits())])


@pytest.mark.parametrize("task_index", [1, 2], ids=["backward", "upload"])
def test_p9_result_is_withheld_if_the_stored_input_has_changed(task_index):
    worker = Worker(1)
    forward, backward, upload = worker.load_share(0).create_tasks()
    columns = zip(forward.labels, forward.inputs, backward.output_gradients, strict=True)
    digests = [compute_operand_digest(key, *map(compute_digest, items)) for key, *items in columns]
    inputs = list(map(bytearray, forward.inputs))
    tasks = replace(forward, inputs=inputs), replace(backward, operand_digests=digests), upload
    execute_requests(worker.engine, tasks[:task_index])
    inputs[0][0] ^= 1
    with pytest.raises(DeviceFaultError, match="operands of microbatch 0"):
        worker.engine.execute_batch([tasks[task_index]])


def test_audited_upload_is_kept_from_its_first_part_to_its_last():
    uploads, attempt = AuditedUploads(max_size=4), AttemptId(1, 0, 0)

    def add_and_fetch(seed, offset):
        uploads.add_upload(attempt, seed, WeightGradient(memoryview(b"abcd")))
        return bytes(uploads.fetch_upload(FetchUpload(attempt, 0, offset, 2, True), False).payload)

    assert [add_and_fetch(0, 0), add_and_fetch(1, 2), add_and_fetch(2, 0)] == [b"ab", b"cd", b""]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the tables have 128 channels")
def test_p4_noise_in_the_later_channels_of_the_first_stage_is_gross():
    layout = create_layout(replace(MODEL, hidden_size=2 * HAND_OFF_CHANNEL_COUNT), 0)
    source, executor = RequestSource(layout, CompressionConfig()), StageExecutor(layout)
    codecs, share, samples = source.codecs, source.create_share(16), FeatureSamples()
    executor.load_weights(source.get_weights())
    operands = replace(share.operands, output_gradients=None)
    outputs = compute_outputs(executor, codecs, share.keys, operands.inputs, operands.labels)
    test = HandOffTest(codecs, source.get_weights())
    samples.add_samples(test.measure_features(operands, outputs), 0)
    values = codecs.decode_outputs(outputs)
    values[..., HAND_OFF_CHANNEL_COUNT:] = CORRUPTIONS["noise"](
        values[..., HAND_OFF_CHANNEL_COUNT:]
    )
    forged = codecs.encode_outputs(values)
    assert test.find_gross_results(operands, forged, samples.compute_limits(0)) == share.keys
