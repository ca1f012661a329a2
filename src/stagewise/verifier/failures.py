"""Detects a verifier that answers polls but fails in its own work. Pure."""

import math

from stagewise.protocol.base import RequestError
from stagewise.storage.errors import BlobUnavailableError
from stagewise.storage.ledger_state import LedgerState

MAX_FAILURE_COUNT = 3
RECURRENCE_SECONDS = 300.0
"""Longer than one try at a snapshot, during which steps can commit."""
REMOTE_ERRORS = (RequestError, ConnectionError, TimeoutError, BlobUnavailableError)
"""Another node or a link may have caused these."""


class FailureTracker:
    """Reports a fault for `fault_seconds` after repeated local failures without a commit.

    The fault ends by itself, because only further work can show whether it is repaired.
    """

    def __init__(self, fault_seconds: float) -> None:
        self._fault_seconds = fault_seconds
        self._fault, self._fault_end_time = "", -math.inf
        self._failure_count = self._step_count = 0
        self._failure_time = -math.inf
        self._attempt_count: int | None = None

    def record_failure(
        self, error: BaseException, ledger: LedgerState, now: float, is_fatal: bool = False
    ) -> None:
        """Count each failure that `is_fatal` to a stage, and one other failure in each attempt."""
        if isinstance(error, REMOTE_ERRORS):
            return
        is_recurring = is_fatal and now < self._failure_time + RECURRENCE_SECONDS
        if ledger.committed_step_count != self._step_count and not is_recurring:
            self._failure_count = 0
        self._failure_time, self._step_count = now, ledger.committed_step_count
        self._failure_count += is_fatal or ledger.attempt_count != self._attempt_count
        self._attempt_count = ledger.attempt_count
        if self._failure_count >= MAX_FAILURE_COUNT:
            self._fault, self._fault_end_time = describe_error(error), now + self._fault_seconds
            self._failure_count = 0

    def get_fault(self, now: float) -> str | None:
        return self._fault if now < self._fault_end_time else None


def describe_error(error: BaseException) -> str:
    return str(error) or type(error).__name__


def get_first_error(error: BaseException) -> BaseException:
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    return error
