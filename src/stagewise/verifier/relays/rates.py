"""Estimates the uplink of a worker that sends on several connections."""

import asyncio
from collections.abc import Iterable

from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES, RateEstimator
from stagewise.verifier.scheduling.link import Request


class SharedRateEstimator(RateEstimator):
    """A frame that may have shared the uplink counts only if it contradicts the estimate.

    Uploads go to the verifier, and the results of each open attempt can go to another relay.
    """

    def __init__(self, pending: Iterable[Request]) -> None:
        super().__init__()
        self._pending = pending
        self._sharing_times: dict[int, float] = {}
        """By a number of connections, when that many last had a long reply pending."""

    def add_sample(self, byte_count: int, seconds: float) -> None:
        now, estimate = asyncio.get_running_loop().time(), self.bytes_per_second
        long = (item for item in self._pending if item.cost.reply_size >= MIN_TIMED_FRAME_BYTES)
        self._sharing_times[len({item.relay_name for item in long})] = now
        count = max(key for key, time in self._sharing_times.items() if time >= now - seconds)
        if estimate is None or count <= 1:
            super().add_sample(byte_count, seconds)
        elif count * byte_count < estimate * seconds:
            super().add_sample(byte_count, seconds / count)
