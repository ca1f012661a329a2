"""Estimates the uplink of a worker that sends on several connections."""

import asyncio
import math
from collections.abc import Iterable

from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES, RateEstimator
from stagewise.verifier.scheduling.link import Request

MAX_SHARING_RATIO = 2
"""A worker's results go to one relay, and its uploads to the verifier."""


class SharedRateEstimator(RateEstimator):
    """A frame that may have shared the uplink counts only if it contradicts the estimate."""

    def __init__(self, pending: Iterable[Request]) -> None:
        super().__init__()
        self._pending = pending
        self._last_sharing_time = -math.inf

    def add_sample(self, byte_count: int, seconds: float) -> None:
        now, estimate = asyncio.get_running_loop().time(), self.bytes_per_second
        long = (item for item in self._pending if item.cost.reply_size >= MIN_TIMED_FRAME_BYTES)
        if len({item.is_relayed for item in long}) > 1:
            self._last_sharing_time = now
        if estimate is None or self._last_sharing_time < now - seconds:
            super().add_sample(byte_count, seconds)
        elif MAX_SHARING_RATIO * byte_count < estimate * seconds:
            super().add_sample(byte_count, seconds / MAX_SHARING_RATIO)
