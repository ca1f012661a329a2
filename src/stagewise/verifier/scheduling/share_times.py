"""When one worker had its recent shares, and so which of them one transient fault can explain."""

from stagewise.config import MAX_STEPS_IN_FLIGHT

MAX_SHARE_COUNT = 2 * MAX_STEPS_IN_FLIGHT
MIN_GAP_STEP_COUNT = 1.25
"""Between two shares that a fault with the duration of one step cannot both affect."""


class ShareTimes:
    """By attempt number, the times of a share's first request and of its last reply."""

    def __init__(self) -> None:
        self._start_times: dict[int, float] = {}
        self._end_times: dict[int, float] = {}

    def record_message(self, attempt_number: int, time: float) -> None:
        self._start_times.setdefault(attempt_number, time)
        self._end_times[attempt_number] = time
        if len(self._start_times) > MAX_SHARE_COUNT:
            oldest_number = min(self._start_times)
            del self._start_times[oldest_number], self._end_times[oldest_number]

    def find_independent_attempt(self, attempt_number: int, min_step_seconds: float) -> int | None:
        """Return the first attempt from which all shares began well after that one had ended."""
        starts = self._start_times
        if attempt_number not in starts or attempt_number == (newest_number := max(starts)):
            return None
        mean_seconds = (starts[newest_number] - starts[min(starts)]) / (newest_number - min(starts))
        gap_seconds = MIN_GAP_STEP_COUNT * max(mean_seconds, min_step_seconds)
        min_time = self._end_times[attempt_number] + gap_seconds
        last_dependent_number = max(key for key, time in starts.items() if time <= min_time)
        return last_dependent_number + 1 if last_dependent_number + 1 in starts else None
