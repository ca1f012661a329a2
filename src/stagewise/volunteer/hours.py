"""The times of day at which a worker may work."""

import ctypes
import datetime
import re
import sys
import time
from dataclasses import dataclass

MINUTES_PER_DAY = 24 * 60
_TIME_PATTERN = r"\s*([01]?\d|2[0-3]|24(?!:(?!00)))(?::([0-5]\d))?\s*"
_RANGE_PATTERN = re.compile(f"{_TIME_PATTERN}[-\N{EN DASH}]{_TIME_PATTERN}")


@dataclass(frozen=True)
class WorkingHours:
    minutes: frozenset[int]
    """The permitted minutes of a day, counted from local midnight."""

    def find_next_start(self, now: datetime.datetime) -> datetime.datetime | None:
        """Return None if the local time `now` is within the hours."""
        current = 60 * now.hour + now.minute
        delay = min((minute - current) % MINUTES_PER_DAY for minute in self.minutes)
        start = now.replace(second=0, microsecond=0) + datetime.timedelta(minutes=delay)
        return start if delay else None


def read_local_time() -> datetime.datetime:
    """Follow a change of the machine's time zone, which the C library would load only once."""
    if sys.platform == "win32":
        fields = (ctypes.c_uint16 * 8)()
        ctypes.windll.kernel32.GetLocalTime(fields)
        year, month, _, day, hour, minute, second, _ = fields
        return datetime.datetime(year, month, day, hour, minute, second)
    time.tzset()
    return datetime.datetime.now()


def parse_hours(text: str) -> WorkingHours:
    """Parse ranges such as `22:00-07:00,12-13`, or raise `ValueError`."""
    minutes: set[int] = set()
    for item in text.split(","):
        if (match := _RANGE_PATTERN.fullmatch(item)) is None:
            raise ValueError(f"{item!r} is not a range of 24-hour times, such as 22:00-07:00.")
        start, end = (60 * int(match[index]) + int(match[index + 1] or 0) for index in (1, 3))
        if (length := end - start + MINUTES_PER_DAY * (end < start)) == 0:
            raise ValueError(f"{item!r} is an empty range. The whole day is 00:00-24:00.")
        minutes.update(minute % MINUTES_PER_DAY for minute in range(start, start + length))
    return WorkingHours(frozenset(minutes))
