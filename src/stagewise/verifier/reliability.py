"""What a verifier remembers of a worker's reliability across connections. Pure.

Timeouts give no strikes, so withholding must cost something else: a worker that failed to
deliver gets no admitted work until it has delivered a shadow share, which no step waits for.
This state only affects speed, and is not stored.
"""

from dataclasses import dataclass

MAX_BACKOFF_ATTEMPTS = 256
# One failure is forgotten after this many attempts without another.
FAILURE_DECAY_ATTEMPTS = 16
# A worker that is too slow for admitted work is still checked this often.
SHADOW_INTERVAL_ATTEMPTS = 3
# With few microbatches, an active worker may draw none. After this many attempts it is checked too.
MAX_IDLE_ATTEMPTS = 5
# Only admitted work gets second opinions, so a worker returns to it after this many failed checks.
MAX_FAILED_SHADOW_COUNT = 2


@dataclass
class Reliability:
    """The reliability of one worker."""

    needs_shadow: bool = False
    next_shadow_attempt: int = 0
    failure_count: int = 0
    delivered_streak: int = 0
    idle_attempt_count: int = 0
    failed_shadow_count: int = 0
    unreported_accepted_count: int = 0

    @property
    def is_selectable(self) -> bool:
        """Whether the worker may get admitted work without a shadow share first."""
        return not self.needs_shadow and self.idle_attempt_count <= MAX_IDLE_ATTEMPTS

    def record_task(self) -> None:
        self.idle_attempt_count = 0

    def record_failure(self, attempt_number: int) -> None:
        """The worker's share was late or undelivered. Repeated failures back off exponentially."""
        if not self.needs_shadow:
            backoff = min(2**self.failure_count, MAX_BACKOFF_ATTEMPTS)
            self.needs_shadow, self.next_shadow_attempt = True, attempt_number + backoff
            self.failure_count += backoff < MAX_BACKOFF_ATTEMPTS
            self.delivered_streak = 0

    def record_suspicion(self) -> None:
        """A result was rejected or disputed. Shadow shares follow at once, to settle the case."""
        self.needs_shadow, self.next_shadow_attempt = True, 0

    def record_delivery(self) -> None:
        """An attempt ended in which the worker was active, with or without a task."""
        self.idle_attempt_count += 1
        self.delivered_streak += 1
        if self.delivered_streak % FAILURE_DECAY_ATTEMPTS == 0:
            self.failure_count = max(0, self.failure_count - 1)

    def record_shadow(self, attempt_number: int, has_passed: bool | None) -> None:
        """Record the shadow share of `attempt_number`. `has_passed` is None if undelivered."""
        self.record_task()
        self.failed_shadow_count += has_passed is False
        self.needs_shadow = not has_passed and self.failed_shadow_count < MAX_FAILED_SHADOW_COUNT
        if not self.needs_shadow:
            self.failed_shadow_count = 0
        self.next_shadow_attempt = attempt_number + (SHADOW_INTERVAL_ATTEMPTS if has_passed else 1)
