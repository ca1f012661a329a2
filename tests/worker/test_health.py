import errno
import itertools

import pytest
import torch

from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import Backward
from stagewise.worker.errors import DeviceFaultError, WorkerError
from stagewise.worker.health import (
    MAX_FAILED_ATTEMPT_COUNT,
    MAX_FAULTY_ATTEMPT_COUNT,
    MIN_RECOVERY_ATTEMPT_COUNT,
    SHARE_RECOVERY_ATTEMPT_COUNT,
    DeviceHealth,
)

CPU = torch.device("cpu")


def create_request(attempt_number):
    return Backward(AttemptId(1, attempt_number, attempt_number), [0], [b""])


@pytest.mark.parametrize(
    ("error", "attempt_count", "remedy"),
    [
        (RuntimeError("launch failure"), MAX_FAILED_ATTEMPT_COUNT, "update the driver"),
        (MemoryError(), MAX_FAILED_ATTEMPT_COUNT, "Close other"),
        (DeviceFaultError("two computations differ"), MAX_FAULTY_ATTEMPT_COUNT, "overclocking"),
    ],
)
def test_only_an_error_in_consecutive_attempts_stops_the_worker(error, attempt_count, remedy):
    health = DeviceHealth(CPU, 1)
    requests = [create_request(number) for number in range(attempt_count)]
    health.record_error(create_request(99), error, 1)
    health.record_success(requests[0])
    for request in 2 * requests[:-1]:
        health.record_error(request, error, 1)
    with pytest.raises(WorkerError, match=remedy):
        health.record_error(requests[-1], error, 1)


def test_share_limit_decreases_once_in_an_attempt_and_recovers():
    health = DeviceHealth(CPU, 40)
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
    health, error_count = DeviceHealth(CPU, 32), 0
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
    health = DeviceHealth(CPU, 32)
    health.record_error(create_request(0), error, 32)
    assert health.max_share_size == 24
