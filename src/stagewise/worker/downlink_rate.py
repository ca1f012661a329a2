"""Tells the verifier when the rate of the worker's downlink has changed.

The verifier sees only replies, whose times also depend on the device and the uplink. It measures
the first rate itself, by a download, which also includes any queue on its own link.
"""

import asyncio
import math

from stagewise.protocol.rate import MAX_BYTES_PER_SECOND
from stagewise.protocol.worker import DownlinkRate
from stagewise.transport.connection import Connection

TOLERANCE = 0.1
MIN_INTERVAL_SECONDS = 0.2


class DownlinkRateReporter:
    """Sends the `DownlinkRate` notifications of one connection."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._declared_rate = 0.0
        self._next_report_time = -math.inf

    def report_change(self) -> None:
        """Frames that have all arrived at once show no rate."""
        rate = self._connection.receive_bytes_per_second
        if rate is None or math.isclose(rate, MAX_BYTES_PER_SECOND):
            return
        self._declared_rate = self._declared_rate or rate
        if math.isclose(rate, self._declared_rate, rel_tol=TOLERANCE):
            return
        if (now := asyncio.get_running_loop().time()) >= self._next_report_time:
            self._declared_rate, self._next_report_time = rate, now + MIN_INTERVAL_SECONDS
            self._connection.notify(DownlinkRate(rate))
