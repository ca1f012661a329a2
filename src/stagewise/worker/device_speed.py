"""Measures the worker's device, and tells the verifier when its speed has changed."""

import math
import statistics
from collections import deque

from stagewise.protocol.worker import DeviceSpeed
from stagewise.transport.connection import Connection

SAMPLE_COUNT = 32
TOLERANCE = 0.1
MIN_INTERVAL_SECONDS = 1.0


class DeviceSpeedReporter:
    """Sends the `DeviceSpeed` notifications of one connection."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._samples = deque[float](maxlen=SAMPLE_COUNT)
        self._declared_seconds = 0.0
        self._next_check_time = -math.inf

    def record_passes(self, pass_count: float, start_time: float, end_time: float) -> None:
        if not pass_count:
            return
        self._samples.append((end_time - start_time) / pass_count)
        if end_time >= self._next_check_time:
            self._next_check_time = end_time + MIN_INTERVAL_SECONDS
            seconds = statistics.median_low(self._samples)
            if not math.isclose(seconds, self._declared_seconds, rel_tol=TOLERANCE):
                self._declared_seconds = seconds
                self._connection.notify(DeviceSpeed(seconds))
