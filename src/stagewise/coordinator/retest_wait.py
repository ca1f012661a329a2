"""Limits the time for which attempts wait for the retests of workers with a strike."""

from stagewise.coordinator.health import POLL_SECONDS

MAX_WAIT_ATTEMPT_COUNT = 4
"""One wait takes at most this many usual durations of an attempt, plus the task timeout."""
MAX_FULL_WAIT_COUNT = 4
"""The budget holds this many waits of the maximum length: one for each further strike."""
MAX_WAIT_TIME_FRACTION = 0.02
"""Of the run's time, once the budget is used up, however many workers have a strike."""


class RetestWait:
    """The budget of one term of a leader. Times are those of the event loop."""

    def __init__(self) -> None:
        self._used_seconds = self._update_time = 0.0
        self._end_time: float | None = None

    def is_waiting(self, now: float) -> bool:
        return self._end_time is not None and now < self._end_time

    def begin_wait(self, now: float, attempt_seconds: float, timeout_seconds: float) -> None:
        """Further calls before `end_wait` have no effect."""
        if self._end_time is not None:
            return
        regained_seconds = MAX_WAIT_TIME_FRACTION * (now - self._update_time)
        self._used_seconds, self._update_time = max(0.0, self._used_seconds - regained_seconds), now
        max_seconds = MAX_WAIT_ATTEMPT_COUNT * attempt_seconds + timeout_seconds
        remaining_seconds = max(0.0, MAX_FULL_WAIT_COUNT * max_seconds - self._used_seconds)
        self._end_time = now + min(max_seconds, remaining_seconds)

    def end_wait(self, now: float) -> None:
        """Call it whenever an attempt opens."""
        if self._end_time is not None:
            # The leader notices the end of a wait only at its next poll.
            self._used_seconds += min(now, self._end_time + POLL_SECONDS) - self._update_time
            self._end_time = None
