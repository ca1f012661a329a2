"""Decides what a failed request means: nothing, a smaller share, or the end of the worker."""

import logging
import math
from collections import defaultdict

import torch

from stagewise.model.executor import StageExecutor
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.records import AttemptId
from stagewise.worker.errors import DEVICE_REMEDY, MEMORY_REMEDY, WorkerError
from stagewise.worker.self_test import run_short_self_test

logger = logging.getLogger(__name__)

MAX_FAILED_ATTEMPT_COUNT = 5
"""An error is persistent if one type of request fails in this many attempts and never succeeds."""
SHARE_DECREASE_FACTOR = 0.75
SHARE_RECOVERY_ATTEMPT_COUNT = 1000
"""One decrease is undone after this many attempts: the shortage may have ended."""
OUT_OF_MEMORY_PHRASES = ("out of memory", "can't allocate memory", "not enough memory")
"""PyTorch's allocators for the CPU and for Apple's GPUs raise a plain `RuntimeError`."""


def is_out_of_memory(error: Exception) -> bool:
    has_phrase = any(phrase in str(error) for phrase in OUT_OF_MEMORY_PHRASES)
    return has_phrase or isinstance(error, MemoryError | torch.OutOfMemoryError)


class DeviceHealth:
    """`max_share_size` is the number of microbatches that the worker accepts in one attempt."""

    def __init__(self, executor: StageExecutor, max_share_size: int) -> None:
        self.max_share_size = self._initial_share_size = max_share_size
        self._executor = executor
        self._failed_attempts: dict[type, list[AttemptId | None]] = defaultdict(list)
        self._decrease_attempt: AttemptId | None = None
        self._attempt_count = 0
        """Since `max_share_size` last changed."""

    def test_device(self) -> None:
        """Raise `WorkerError` unless the device computes correctly."""
        try:
            run_short_self_test(self._executor)
        except RuntimeError as error:
            if not is_out_of_memory(error):
                raise self._create_failure(error, DEVICE_REMEDY) from error

    def record_attempt(self) -> None:
        self._attempt_count += 1
        if self._attempt_count >= SHARE_RECOVERY_ATTEMPT_COUNT:
            size = math.ceil(self.max_share_size / SHARE_DECREASE_FACTOR)
            self.max_share_size, self._attempt_count = min(size, self._initial_share_size), 0

    def record_success(self, request: Message) -> None:
        self._failed_attempts.pop(type(request), None)

    def record_error(self, request: Message, error: Exception, share_size: int) -> None:
        """Raise `WorkerError` if `error` is persistent. `share_size` is the largest open share."""
        attempt = getattr(request, "attempt", None)
        if not is_out_of_memory(error):
            is_wrong_result = isinstance(error, RequestError) and error.code == "hash_mismatch"
            if is_wrong_result or isinstance(error, RuntimeError):
                self.test_device()
                self._count_failure(request, attempt, error, DEVICE_REMEDY)
        elif min(share_size, self.max_share_size) <= 1:
            self._count_failure(request, attempt, error, MEMORY_REMEDY)
        elif attempt is None or attempt != self._decrease_attempt:
            self.max_share_size = int(min(share_size, self.max_share_size) * SHARE_DECREASE_FACTOR)
            self._decrease_attempt, self._attempt_count = attempt, 0
            logger.warning("Out of memory: accepting %d microbatches a step.", self.max_share_size)

    def _count_failure(
        self, request: Message, attempt: AttemptId | None, error: Exception, remedy: str
    ) -> None:
        attempts = self._failed_attempts[type(request)]
        if attempt is None or attempt not in attempts:
            attempts.append(attempt)
        if len(attempts) >= MAX_FAILED_ATTEMPT_COUNT:
            raise self._create_failure(error, remedy) from error

    def _create_failure(self, error: Exception, remedy: str) -> WorkerError:
        cause = str(error).partition("\n")[0].partition(". ")[0] or type(error).__name__
        return WorkerError(f"The device {self._executor.device} keeps failing: {cause}. {remedy}")
