"""Every result is a pure function of its request and its replica, and an audit repeats it."""

import random
from unittest import mock

import pytest
from msgspec.structs import replace

from stagewise.codecs.gradient import INTEGER_CODECS
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.model.passes import StagePasses
from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import (
    EMPTY_DIGEST,
    AddGradient,
    FetchUpload,
    ResultFormat,
    StrikeNotice,
    compute_digest,
)
from stagewise.testing.requests import RequestSource, execute_requests, list_digests
from stagewise.worker.engine import Engine

MODEL = ModelConfig(stage_count=3, layer_count=3, sequence_length=8)


def create_engine(stage_index=1, max_saved_count=100, uses_reference_backend=False):
    layout = create_layout(MODEL, stage_index)
    source = RequestSource(layout, CompressionConfig())
    executor = StageExecutor(layout, "cpu", uses_reference_backend)
    executor.max_saved_count = max_saved_count
    engine = Engine(layout, CompressionConfig(), executor)
    engine.execute_batch([source.create_download()])
    return engine, source


def fail_request(engine, request):
    """The error follows the first backward pass, or else the first forward pass."""
    name = "run_forward" if hasattr(request, "inputs") else "run_backward"
    run_pass = getattr(StagePasses, name)

    def run_and_fail(*arguments, **options):
        run_pass(*arguments, **options)
        raise MemoryError

    with mock.patch.object(StagePasses, name, run_and_fail), pytest.raises(MemoryError):
        engine.execute_batch([request])


@pytest.mark.parametrize("seed", range(36))
def test_results_do_not_depend_on_earlier_requests(seed):
    generator = random.Random(seed)
    engine, source = create_engine(seed % 3, (0, 2, 100)[seed // 3 % 3])
    engine.execute_batch([StrikeNotice(seed // 9 % 2, "")])
    share = source.create_share(5, generator.choice([*INTEGER_CODECS, "float32", "bfloat16"]))
    other, peer = source.create_share(5), source.create_share(2)
    other.attempt, upload_keys = share.attempt, generator.sample(share.keys, 4)
    auditor, _ = create_engine(seed % 3, uses_reference_backend=True)
    expected = list_digests(execute_requests(auditor, share.create_audits()))
    finished_keys = []
    while pending_keys := sorted(set(share.keys) - set(finished_keys)):
        keys = generator.sample(pending_keys, generator.randint(1, len(pending_keys)))
        keys += generator.sample(finished_keys, min(len(finished_keys), generator.randrange(2)))
        disturbances = [other.create_takeover(keys), peer.create_audits([0], [1])[0]]
        execute_requests(engine, generator.sample(disturbances, generator.randrange(3)))
        if generator.random() < 0.3:
            fail_request(engine, other.create_takeover(keys))
        if generator.random() < 0.3:
            engine.execute_batch([share.create_takeover(keys)])
        else:
            replies = engine.execute_batch([share.create_forward([key]) for key in keys])
            assert list_digests(replies) == [expected[key] for key in keys]
            generator.shuffle(keys)
            replies = engine.execute_batch([share.create_backward(keys)])
            assert list_digests(replies) == [expected[5 + key] for key in keys]
        finished_keys = list(dict.fromkeys(finished_keys + keys))
        some_keys = generator.sample(finished_keys, generator.randint(1, len(finished_keys)))
        sums = [AddGradient(share.attempt, some_keys, is_first) for is_first in (False, True)]
        sums.append(share.create_upload(some_keys))
        execute_requests(engine, generator.sample(sums, generator.randrange(2)))
    [upload] = engine.execute_batch([request := share.create_upload(upload_keys)])
    if not upload.payload:  # Random operands can make it gross.
        fetch = FetchUpload(share.attempt, share.upload_format.seed, 0, request.max_size)
        [upload] = engine.execute_batch([fetch])
    for worker in (auditor, engine):
        audits = share.create_audits(upload_keys[:1], upload_keys[1:], [])
        assert list_digests(execute_requests(worker, audits))[-1] == compute_digest(upload.payload)


def test_failed_forward_leaves_no_result_of_earlier_operands():
    engine, source = create_engine()
    share = source.create_share(2)
    execute_requests(engine, share.create_tasks())
    with pytest.raises(ValueError, match="bytes"):
        engine.execute_batch([replace(share.create_forward([0]), inputs=[b"truncated"])])
    for request in (share.create_upload([0, 1]), share.create_backward([0])):
        with pytest.raises(KeyError):
            engine.execute_batch([request])


def test_each_result_format_carries_the_same_result():
    engine, source = create_engine()
    task = source.create_share(2).create_forward([0, 1])
    payloads, residuals, digests = (
        engine.execute_batch([replace(task, result_format=result_format)])[0].payloads
        for result_format in ResultFormat
    )
    assert engine.codecs.residual.decompress(residuals, task.inputs) == payloads
    assert digests == list(map(compute_digest, payloads))


@pytest.mark.parametrize("strike_count", [0, 1])
@pytest.mark.parametrize("stage_index", [0, 1])
def test_non_finite_result_is_empty_for_the_contributor_and_the_auditor(stage_index, strike_count):
    engine, source = create_engine(stage_index)
    share = source.create_share(2, "int2")
    share.operands.output_gradients[1] = b"\xff" * engine.codecs.hand_off_size
    _, *replies = execute_requests(engine, [StrikeNotice(strike_count, ""), *share.create_tasks()])
    digests = list_digests(replies)
    assert digests[-2:] == [EMPTY_DIGEST] * 2 and len(replies[-1].payload) == 0
    assert list_digests(execute_requests(engine, share.create_audits())) == digests


@pytest.mark.parametrize("max_saved_count", [0, 100])
def test_audit_runs_each_pass_once_and_keeps_no_operand(max_saved_count):
    engine, source = create_engine(max_saved_count=max_saved_count)
    first, last = source.create_share(3).create_audits([0, 1], [2])
    for name in ("run_forward", "run_backward"):
        original = getattr(StagePasses, name)
        with mock.patch.object(StagePasses, name, autospec=True, side_effect=original) as spy:
            execute_requests(engine, [first, last])
        assert [key for call in spy.call_args_list for key in call.args[2]] == [0, 1, 2]
    engine.execute_batch([first])
    [repetition] = engine._audit_sum.repetitions
    with pytest.raises(KeyError, match="key 1 has no"):
        repetition.executor.compute_weight_gradient([1])


def test_audited_sum_continues_only_with_its_next_request():
    engine, source = create_engine()
    first, second, last = source.create_share(3).create_audits([0], [1], [2])
    foreign = source.create_share(2).create_audits([0], [1])[1]
    expected = execute_requests(engine, [first, second, last])[-1]
    unsummed = replace(foreign, summed_count=None, upload_format=None)
    assert execute_requests(engine, [first, unsummed, second, last])[-1] == expected
    for requests in ([last], [first, last], [first, foreign], [first, StrikeNotice(1, ""), second]):
        with pytest.raises(RequestError, match="no audited sum"):
            execute_requests(engine, requests)
    engine.execute_batch([first])
    fail_request(engine, second)
    with pytest.raises(RequestError, match="no audited sum"):
        engine.execute_batch([second])


@pytest.mark.parametrize(
    ("strike_count", "expected"),
    [
        (0, [1 + 3, 9, 5, 6 + 5, 9 + 5, 5]),
        (1, [1 + 3 + 0.1 + 6 + 3, 9 + 0.1 + 6, 5 + 0.1 + 14, 11 + 0.1 + 11, 14 + 0.1 + 14, 5]),
    ],
)
def test_emulated_device_is_charged_for_every_pass(strike_count, expected):
    engine, source = create_engine()
    engine.execute_batch([StrikeNotice(strike_count, "")])
    share, counts = source.create_share(3), []
    after_drop = share.create_upload([0, 2])
    for item in (*share.create_tasks(), after_drop, *share.create_audits(), source.create_delta()):
        engine.counter.pass_count = 0
        engine.execute_batch([item])
        counts.append(engine.counter.pass_count)
    assert counts == pytest.approx(expected)
