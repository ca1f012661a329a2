import pytest
import torch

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
    SHARE_RECOVERY_ATTEMPT_COUNT,
    DeviceHealth,
)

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
    for _ in range(3):
        for _ in range(SHARE_RECOVERY_ATTEMPT_COUNT):
            health.record_attempt()
        limits.append(health.max_share_size)
    assert limits == [24, 32, 40, 40]
