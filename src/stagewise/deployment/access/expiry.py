"""Reads the time at which invitations expire."""

import math
import re
from datetime import UTC, date, datetime, timedelta

from stagewise.deployment.errors import DeploymentError
from stagewise.protocol.eviction_text import format_time

Expiry = str | date | timedelta
DURATION_PATTERN = re.compile(
    r"(\d+(?:\.\d+)?) ?(s|seconds?|min|minutes?|h|hours?|d|days?|w|weeks?)"
)
"""`m` is absent, because it could mean minutes or months."""
UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86_400, "w": 604_800}


def resolve_expiry(expiry: Expiry, unix_time: float) -> int:
    """Return the Unix time of `expiry`, which must be after `unix_time`."""
    try:
        value = expiry if isinstance(expiry, datetime | timedelta) else _parse_expiry(str(expiry))
        if isinstance(value, timedelta):
            value += datetime.fromtimestamp(unix_time, UTC)
        text = format_time(value.timestamp())
    except (ValueError, OverflowError) as error:
        raise DeploymentError(
            f"the expiry {expiry!r} is neither a duration, such as 30min, 12h, 7d or 2w, nor a "
            "time before the year 10000, such as 2030-01-31 or 2030-01-31T18:00+01:00."
        ) from error
    if value.timestamp() <= unix_time + 1e-3:
        raise DeploymentError(f"the expiry, {text}, is not in the future.")
    return math.ceil(value.timestamp())


def _parse_expiry(text: str) -> datetime | timedelta:
    """A time without a zone is in UTC, in which `stagewise invitations` prints it."""
    if match := DURATION_PATTERN.fullmatch(text.strip().lower()):
        return timedelta(seconds=float(match[1]) * UNIT_SECONDS[match[2][0]])
    value = datetime.fromisoformat(text.upper().strip().removesuffix("UTC").rstrip())
    return value if value.tzinfo else value.replace(tzinfo=UTC)
