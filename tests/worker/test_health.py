import errno
import itertools
from unittest import mock

import pytest
import torch

from stagewise.codecs.blocks import BlockPacking
from stagewise.codecs.rotation import BlockRotation
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.cpu_operations import CpuOperations
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout
from stagewise.protocol.base import Done
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Backward, SelfTest
from stagewise.worker.engine import Engine
from stagewise.worker.errors import WorkerError
from stagewise.worker.health import (
    MAX_FAILED_ATTEMPT_COUNT,
    MIN_RECOVERY_ATTEMPT_COUNT,
    SHARE_RECOVERY_ATTEMPT_COUNT,
    DeviceHealth,
)
from stagewise.worker.self_test import run_self_test

LAYOUT = create_layout(ModelConfig(), 1)


def create_request(attempt_number):
    return Backward(AttemptId(1, attempt_number, attempt_number), [0], [b""])


def test_self_test_request_stops_a_device_with_a_small_error(monkeypatch):
    engine = Engine(LAYOUT, CompressionConfig(), StageExecutor(LAYOUT))
    assert engine.execute_batch([SelfTest("a wrong loss")]) == [Done()]
    run_swiglu = CpuOperations.run_swiglu_forward
    monkeypatch.setattr(
        CpuOperations, "run_swiglu_forward", lambda *args: 1.0002 * run_swiglu(*args)
    )
    with pytest.raises(WorkerError, match=r"self-test of cpu failed.*update the driver"):
        engine.execute_batch([SelfTest("a wrong loss")])


@pytest.mark.parametrize(
    ("error", "remedy"),
    [(RuntimeError("launch failure"), "update the driver"), (MemoryError(), "Close other")],
)
def test_only_an_error_in_consecutive_attempts_stops_the_worker(error, remedy):
    health = DeviceHealth(StageExecutor(LAYOUT), 1)
    requests = [create_request(number) for number in range(MAX_FAILED_ATTEMPT_COUNT)]
    health.record_error(create_request(99), error, 1)
    health.record_success(requests[0])
    for request in 2 * requests[:-1]:
        health.record_error(request, error, 1)
    with pytest.raises(WorkerError, match=remedy):
        health.record_error(requests[-1], error, 1)


def test_share_limit_decreases_once_in_an_attempt_and_recovers():
    health = DeviceHealth(StageExecutor(LAYOUT), 40)
    for _ in range(3):
        health.record_error(create_request(0), torch.OutOfMemoryError(), 32)
    limits = [health.max_share_size]
    steps = itertools.count()
    for _ in range(3):
        for _ in range(MIN_RECOVERY_ATTEMPT_COUNT):
            health.record_attempt(next(steps))
        limits.append(health.max_share_size)
    assert limits == [24, 32, 40, 40]


def test_permanent_shortage_is_probed_rarely_unless_the_run_stalls():
    health, error_count = DeviceHealth(StageExecutor(LAYOUT), 32), 0
    for step in range(2 * SHARE_RECOVERY_ATTEMPT_COUNT):
        health.record_attempt(step)
        if health.max_share_size > 24:
            health.record_error(create_request(step), MemoryError(), health.max_share_size)
            error_count += 1
    assert (error_count, health.max_share_size) == (5, 24)
    for _ in range(2 * MIN_RECOVERY_ATTEMPT_COUNT):
        health.record_attempt(step)
    assert health.max_share_size == 32


@pytest.mark.parametrize(
    "error",
    [
        RuntimeError("could not create a primitive"),
        RuntimeError("CUDA error: CUBLAS_STATUS_ALLOC_FAILED when calling `cublasCreate(handle)`"),
        OSError(errno.ENOMEM, "Cannot allocate memory"),
    ],
)
def test_failed_allocation_of_a_library_lowers_the_share(error):
    health = DeviceHealth(StageExecutor(LAYOUT), 32)
    health.record_error(create_request(0), error, 32)
    assert health.max_share_size == 24


@pytest.mark.parametrize(
    ("owner", "name", "corrupt"),
    [
        (BlockPacking, "pack_tensor", lambda packed: packed ^ 1),
        (BlockRotation, "rotate_chunks", lambda chunks: (chunk.flip(1) for chunk in chunks)),
    ],
)
def test_self_test_covers_the_codecs(monkeypatch, owner, name, corrupt):
    function = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: corrupt(function(*arguments)))
    with pytest.raises(WorkerError, match="does not encode"):
        DeviceHealth(StageExecutor(LAYOUT), 1).test_device()


def test_self_test_covers_the_selected_blocks_of_a_gradient():
    class FaultyExecutor(StageExecutor):
        def compute_group_gradients(self, groups):
            return (1.001 * item for item in super().compute_group_gradients(groups))

    with pytest.raises(WorkerError, match="differ from the reference"):
        run_self_test(FaultyExecutor(LAYOUT))


def test_one_failed_self_test_does_not_stop_the_worker(monkeypatch):
    self_test = mock.Mock(side_effect=[WorkerError("a transient fault"), None])
    monkeypatch.setattr("stagewise.worker.health.run_short_self_test", self_test)
    DeviceHealth(StageExecutor(LAYOUT), 1).test_device()
    assert self_test.call_count == 2
