"""Predicts when a worker's downlink, device and uplink run out of work.

A bulk request leaves when the resources that it needs are about to be idle. Hand-offs never wait,
so they find at most one bulk request in each queue. Replies cannot serve as that clock: they are in
order, so one busy resource would idle the other two. See journal/paced-requests.md.
"""

import enum
from collections.abc import Iterable
from typing import NamedTuple


class Resource(enum.IntEnum):
    """An index into `Load`."""

    DOWNLINK = 0
    DEVICE = 1
    UPLINK = 2


class Load(NamedTuple):
    """The seconds for which requests occupy each resource of a worker."""

    downlink: float = 0.0
    device: float = 0.0
    uplink: float = 0.0


def sum_loads(loads: Iterable[Iterable[float]]) -> Load:
    return Load(*map(sum, zip(*loads, strict=True)))


class Pacer:
    """The time at which each resource of one worker has served all requests that were sent."""

    def __init__(self) -> None:
        self._idle_times = [0.0] * len(Resource)

    def add_load(self, load: Load, now: float) -> None:
        pairs = zip(self._idle_times, load, strict=True)
        self._idle_times = [max(idle_time, now) + seconds for idle_time, seconds in pairs]

    def get_idle_time(self, resources: Iterable[Resource], device_seconds: float = 0.0) -> float:
        """The device counts as idle while it has at most `device_seconds` of work."""
        times = self._idle_times.copy()
        times[Resource.DEVICE] -= device_seconds
        return max(map(times.__getitem__, resources))
