"""Estimates a sender's rate from the arrival times of its frames, and the mean of several rates."""

import statistics
from collections import deque
from collections.abc import Collection, Iterable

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
# Long frames lose their precedence to `_RATE_SAMPLE_COUNT` later ones that are this much faster.
_RECOVERY_RATIO = 1.05
# A faster uplink stays partly idle, because a worker holds only the uploads that it has computed.
MAX_UPLINK_RATIO = 3


def limit_uplink(uplink: float, reference: float) -> float:
    return min(uplink, MAX_UPLINK_RATIO * reference)


def compute_mean_uplink(uplinks: Collection[float], min_reference: float = 0.0) -> float:
    """Return the mean of the rates that the uploads can use."""
    reference = max(min_reference, statistics.median_high(uplinks))
    return statistics.fmean(limit_uplink(uplink, reference) for uplink in uplinks)


class RateEstimator:
    """The recent frames of one connection."""

    def __init__(self) -> None:
        self._rate_samples: deque[tuple[int, float]] = deque(maxlen=_RATE_SAMPLE_COUNT)
        self._record_samples: deque[tuple[int, float]] = deque(maxlen=_RATE_SAMPLE_COUNT)
        """The samples that cover at least one whole TLS record."""
        self._long_samples: deque[tuple[int, float]] = deque(maxlen=_LONG_SAMPLE_COUNT)
        self._trimmed_rate = 0.0
        self.bytes_per_second: float | None = None
        """The sender's rate, or None before the first sample."""

    def add_sample(self, byte_count: int, seconds: float) -> None:
        """Update the estimate with the first-to-last-byte time of a large frame.

        A frame within one TLS record takes no time at any rate, and a burst of short frames can
        arrive in one read, so longer frames take precedence.
        """
        self._rate_samples.append(sample := (byte_count, seconds))
        if byte_count >= TLS_RECORD_BYTES:
            self._record_samples.append(sample)
        if byte_count >= _LONG_FRAME_BYTES:
            self._long_samples.append(sample)
        elif byte_count >= TLS_RECORD_BYTES and self._are_long_samples_outdated():
            self._long_samples.clear()
        self._discard_superseded_samples()
        samples = self._long_samples or self._record_samples or self._rate_samples
        if samples[-1] is sample:
            self._trimmed_rate = _compute_trimmed_rate(samples)
        estimate, recent = self._trimmed_rate, list(self._rate_samples)[-_DECLINE_SAMPLE_COUNT:]
        if all(size * _DECLINE_RATIO < estimate * duration for size, duration in recent):
            estimate = max(size / duration for size, duration in recent)
        self.bytes_per_second = estimate

    @property
    def is_lower_bound(self) -> bool:
        """Whether `bytes_per_second` lasts only until the next sample."""
        return self.bytes_per_second is not None and not self._rate_samples

    def add_uncertain_sample(self, byte_count: int, seconds: float, error_seconds: float) -> None:
        """Like `add_sample`, for a frame whose first or last byte was read up to so much later."""
        min_seconds, max_seconds = seconds - error_seconds, seconds + error_seconds
        if not error_seconds:
            self.add_sample(byte_count, seconds)
        elif self.bytes_per_second is None or self.is_lower_bound:
            self.bytes_per_second = max(self.bytes_per_second or 0.0, byte_count / max_seconds)
        elif not min_seconds <= (expected := byte_count / self.bytes_per_second) <= max_seconds:
            self.add_sample(byte_count, min(max(expected, min_seconds), max_seconds))

    def discard_samples(self) -> None:
        """Keep `bytes_per_second` only until the next sample."""
        for samples in (self._rate_samples, self._record_samples, self._long_samples):
            samples.clear()

    def _discard_superseded_samples(self) -> None:
        """Longer frames lose their precedence once all recent frames are shorter, and took time."""
        recent = self._rate_samples
        if all(seconds > 0 for _, seconds in recent):
            for samples in (self._long_samples, self._record_samples):
                if samples and samples[-1] not in recent:
                    samples.clear()

    def _are_long_samples_outdated(self) -> bool:
        """Requests are sized from the estimate, so a low one prevents the next long frame."""
        return (
            bool(self._long_samples)
            and all(size < _LONG_FRAME_BYTES for size, _ in self._record_samples)
            and _compute_trimmed_rate(self._record_samples) > _RECOVERY_RATIO * self._trimmed_rate
        )


def _compute_trimmed_rate(samples: Iterable[tuple[int, float]]) -> float:
    """A busy receiver shortens some samples, down to zero, and lengthens others by as much.

    A ratio of sums cancels these errors, and trimming both tails removes process pauses.
    """
    ordered = sorted(samples, key=lambda sample: sample[1] / sample[0])
    trimmed_count = (len(ordered) + 5) // 8
    sizes, durations = zip(*ordered[trimmed_count : len(ordered) - trimmed_count], strict=True)
    return sum(sizes) / max(sum(durations), sum(sizes) / MAX_BYTES_PER_SECOND)
