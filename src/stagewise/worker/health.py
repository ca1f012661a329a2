"""Decides what a failed request means: nothing, a smaller share, or the end of the worker."""

import errno
import logging
import math
import re
from collections import defaultdict, deque

import torch

from stagewise.exact.selection import ConformanceError
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.records import AttemptId
from stagewise.worker.errors import DEVICE_REMEDY, MEMORY_REMEDY, DeviceFaultError, WorkerError

logger = logging.getLogger(__name__)

MAX_FAILED_ATTEMPT_COUNT = 5
"""An error is persistent if one type of request fails in this many attempts and never succeeds."""
MAX_FAULTY_ATTEMPT_COUNT = 25
"""The same for wrong values. One transient fault can affect every open attempt and audit."""
SHARE_DECREASE_FACTOR = 0.75
MIN_RECOVERY_ATTEMPT_COUNT, SHARE_RECOVERY_ATTEMPT_COUNT = 4, 1000
"""The range of the attempts after which one decrease is undone: the shortage may have ended."""
RECOVERY_BACKOFF_FACTOR = 16
"""Applies if an increase ends in another error, which costs the worker a backoff."""
OUT_OF_MEMORY_PATTERN = re.compile(
    r"out of memory|can't allocate memory|not enough memory|bad_alloc|ALLOC(ATION)?_FAILED"
    r"|^could not create a primitive$|Invalid buffer size|device not ready"
)
"""PyTorch's other allocators, oneDNN, cuBLAS, cuDNN, MPS and WSL raise a plain `RuntimeError`."""


def is_out_of_memory(error: Exception) -> bool:
    return (
        isinstance(error, MemoryError | torch.OutOfMemoryError)
        or (isinstance(error, OSError) and error.errno == errno.ENOMEM)
        or OUT_OF_MEMORY_PATTERN.search(str(error)) is not None
    )


class DeviceHealth:
    """`max_share_size` is the number of microbatches that the worker accepts in one attempt."""

    def __init__(self, device: torch.device, max_share_size: int) -> None:
        self.max_share_size = self._initial_share_size = max_share_size
        self._device = device
        self._failed_attempts: dict[type, list[AttemptId | None]] = defaultdict(list)
        self._decrease_attempt: AttemptId | None = None
        self._attempt_count = 0
        """Since `max_share_size` last changed."""
        self._recovery_attempt_count = MIN_RECOVERY_ATTEMPT_COUNT
        self._was_increased = False
        self._recent_steps = deque[int](maxlen=2 * MIN_RECOVERY_ATTEMPT_COUNT)

    def record_attempt(self, step: int) -> None:
        """While `step` does not advance, the limit may be the cause, and an error costs nothing."""
        self._attempt_count += 1
        steps = self._recent_steps
        is_stalled = len(steps) == steps.maxlen and step <= steps[0]
        steps.append(step)
        min_count = MIN_RECOVERY_ATTEMPT_COUNT if is_stalled else self._recovery_attempt_count
        if self._attempt_count >= min_count:
            size = math.ceil(self.max_share_size / SHARE_DECREASE_FACTOR)
            self.max_share_size, self._attempt_count = min(size, self._initial_share_size), 0
            self._recovery_attempt_count = max(MIN_RECOVERY_ATTEMPT_COUNT, min_count // 2)
            self._was_increased = True

    def record_success(self, request: Message) -> None:
        self._failed_attempts.pop(type(request), None)

    def record_error(self, request: Message, error: Exception, share_size: int) -> None:
        """Raise `WorkerError` if `error` is persistent. `share_size` is the largest open share."""
        attempt = getattr(request, "attempt", None)
        is_wrong_replica = isinstance(error, RequestError) and error.code == "hash_mismatch"
        if is_wrong_replica or isinstance(error, DeviceFaultError | ConformanceError):
            self._count_failure(request, attempt, error, DEVICE_REMEDY, MAX_FAULTY_ATTEMPT_COUNT)
        elif not is_out_of_memory(error):
            if isinstance(error, RuntimeError):
                self._count_failure(request, attempt, error, DEVICE_REMEDY)
        elif min(share_size, self.max_share_size) <= 1:
            self._count_failure(request, attempt, error, MEMORY_REMEDY)
        elif attempt is None or attempt != self._decrease_attempt:
            self.max_share_size = int(min(share_size, self.max_share_size) * SHARE_DECREASE_FACTOR)
            self._decrease_attempt, self._attempt_count = attempt, 0
            if self._was_increased:
                count = RECOVERY_BACKOFF_FACTOR * self._recovery_attempt_count
                self._recovery_attempt_count = min(count, SHARE_RECOVERY_ATTEMPT_COUNT)
            self._was_increased = False
            logger.warning("Out of memory: accepting %d microbatches a step.", self.max_share_size)

    def _count_failure(
        self,
        request: Message,
        attempt: AttemptId | None,
        error: Exception,
        remedy: str,
        max_count: int = MAX_FAILED_ATTEMPT_COUNT,
    ) -> None:
        attempts = self._failed_attempts[type(request)]
        if attempt is None or attempt not in attempts:
            attempts.append(attempt)
        if len(attempts) >= max_count:
            cause = str(error).partition("\n")[0].partition(". ")[0] or type(error).__name__
            message = f"The device {self._device} keeps failing: {cause}. {remedy}"
            raise WorkerError(message) from error
