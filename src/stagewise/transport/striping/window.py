"""The congestion window that all stripes of a connection share."""

import math
from collections import deque

WINDOW_GAIN = 1.5
"""Relative to the bandwidth-delay product. The excess lets the rate grow, and bounds the queue."""
PACING_GAIN = 1.25
"""Relative to the delivery rate. Bursts of a whole window would overflow a shallow queue."""
STARTUP_GAIN = 2.0
"""Replaces both gains until there are `RATE_SAMPLE_COUNT` samples."""
ACK_DELAY_SECONDS = 0.01
"""Allows for the event loops of both nodes."""
RATE_SAMPLE_COUNT = 128
MAX_BYTES_PER_STRIPE = 48_000
"""For each round trip. A single connection's first windows exceed its 56 KB at 0.1% loss."""


class SharedWindow:
    """Follows the delivery rate and the shortest round trip, as BBR's window does.

    So the stripes together keep about half a round trip queued at a router, whatever their number.
    """

    def __init__(self, single_rate: float) -> None:
        """`single_rate` is the bytes per second of one connection."""
        self.size = 0
        self.bytes_per_round_trip = 0.0
        self.full_stripe_count = 0
        """How many stripes the present rate fills. A new connection is faster than it stays."""
        self.pacing_bytes_per_second = math.inf
        self._single_rate = single_rate
        self._round_trip_seconds = math.inf
        self._rates = deque[float](maxlen=RATE_SAMPLE_COUNT)

    def estimate_capacity(self) -> float | None:
        """Return bytes per second, or None with too few samples. The maximum is often too high."""
        is_full = len(self._rates) == RATE_SAMPLE_COUNT
        return sorted(self._rates)[RATE_SAMPLE_COUNT * 9 // 10] if is_full else None

    def add_sample(self, byte_count: int, seconds: float, had_backlog: bool) -> None:
        """`byte_count` bytes were acknowledged in the `seconds` that one segment was in flight.

        Unless the sender had enough bytes to fill a round trip, the sample is only a lower bound.
        """
        sample, rate = byte_count / seconds, max(self._rates, default=0.0)
        if had_backlog or sample > rate:
            self._rates.append(sample)
        self._round_trip_seconds = min(self._round_trip_seconds, seconds)
        min_gain = STARTUP_GAIN if len(self._rates) < RATE_SAMPLE_COUNT else 0.0
        window_seconds = max(min_gain, WINDOW_GAIN) * self._round_trip_seconds + ACK_DELAY_SECONDS
        rate = max(sample, rate, self._single_rate)
        self.bytes_per_round_trip = rate * self._round_trip_seconds
        stripe_rate = min(self._single_rate / 2, MAX_BYTES_PER_STRIPE / self._round_trip_seconds)
        self.full_stripe_count = int(rate / stripe_rate)
        self.size = int(window_seconds * rate)
        self.pacing_bytes_per_second = max(min_gain, PACING_GAIN) * rate
