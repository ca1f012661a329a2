"""Estimates a sender's rate from the arrival times of its frames."""

from collections import deque

# Smaller frames arrive in too few packets to show a rate.
MIN_TIMED_FRAME_BYTES = 4096
TLS_RECORD_BYTES = 16384
"""TLS releases a record only when it is complete, so on a real link its bytes arrive at once."""
MAX_BYTES_PER_SECOND = 1e10
_RATE_SAMPLE_COUNT = 16
_LONG_SAMPLE_COUNT = 5
# If this many frames in a row are slower than the estimate by this ratio, the link has changed.
_DECLINE_SAMPLE_COUNT, _DECLINE_RATIO = 3, 1.5
_LONG_FRAME_BYTES = 96 * 1024


class RateEstimator:
    """The recent frames of one connection."""

    def __init__(self) -> None:
        self._rate_samples: deque[tuple[int, float]] = deque(maxlen=_RATE_SAMPLE_COUNT)
        self._record_samples: deque[tuple[int, float]] = deque(maxlen=_RATE_SAMPLE_COUNT)
        """The samples that cover at least one whole TLS record."""
        self._long_samples: deque[tuple[int, float]] = deque(maxlen=_LONG_SAMPLE_COUNT)
        self._bytes_per_second: float | None = None
        """The estimate from the current samples, if it has been computed."""

    def add_sample(self, byte_count: int, seconds: float) -> None:
        self._bytes_per_second = None
        self._rate_samples.append((byte_count, seconds))
        if byte_count >= TLS_RECORD_BYTES:
            self._record_samples.append((byte_count, seconds))
        if byte_count >= _LONG_FRAME_BYTES:
            self._long_samples.append((byte_count, seconds))

    def estimate_bytes_per_second(self) -> float | None:
        """Estimate the sender's rate from the first-to-last-byte times of recent large frames.

        A busy receiver shortens some samples, down to zero, and lengthens others by as much. A
        ratio of sums cancels these errors, and trimming both tails removes process pauses.
        A frame within one TLS record takes no time at any rate, and a burst of short frames can
        arrive in one read, so longer frames take precedence.
        """
        if self._bytes_per_second is not None or not self._rate_samples:
            return self._bytes_per_second
        samples = sorted(
            self._long_samples or self._record_samples or self._rate_samples,
            key=lambda sample: sample[1] / sample[0],
        )
        trimmed_count = (len(samples) + 5) // 8
        samples = samples[trimmed_count : len(samples) - trimmed_count]
        byte_count = sum(size for size, _ in samples)
        seconds = sum(duration for _, duration in samples)
        estimate = byte_count / max(seconds, byte_count / MAX_BYTES_PER_SECOND)
        recent = list(self._rate_samples)[-_DECLINE_SAMPLE_COUNT:]
        if all(size * _DECLINE_RATIO < estimate * duration for size, duration in recent):
            estimate = max(size / duration for size, duration in recent)
        self._bytes_per_second = estimate
        return estimate
