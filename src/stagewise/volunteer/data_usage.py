"""The bytes that a worker has transferred in each calendar month, across its restarts."""

import datetime
import logging
from pathlib import Path
from typing import Literal

import msgspec

from stagewise.files import write_json

USAGE_FILE_NAME = "data-usage.json"
PACKET_OVERHEAD_RATIO = 1.06
"""A provider also counts the headers of TLS, TCP and IP, and the acknowledgements."""

logger = logging.getLogger(__name__)


class _UsageFile(msgspec.Struct, frozen=True):
    bytes_by_month: dict[str, int]
    format_version: Literal[1] = 1


class DataUsage:
    """Keeps every month, so that a wrong clock does not reset the current one."""

    def __init__(self, state_directory: Path) -> None:
        self._path = state_directory / USAGE_FILE_NAME
        self._counts: dict[str, int] = {}
        try:
            stored = msgspec.json.decode(self._path.read_bytes(), type=_UsageFile)
            self._counts = stored.bytes_by_month
        except FileNotFoundError:
            pass
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            logger.warning("%s is damaged, so the count restarts at 0: %s", self._path, error)
        self._saved_counts = dict(self._counts)

    def get_used_bytes(self, now: datetime.datetime) -> int:
        return self._counts.get(f"{now:%Y-%m}", 0)

    def add_payload_bytes(self, byte_count: int, now: datetime.datetime) -> None:
        added_count = round(PACKET_OVERHEAD_RATIO * byte_count)
        self._counts[f"{now:%Y-%m}"] = self.get_used_bytes(now) + added_count

    def save_counts(self) -> None:
        """A full disk does not stop the worker."""
        try:
            if (counts := dict(self._counts)) != self._saved_counts:
                write_json(self._path, _UsageFile(counts))
                self._saved_counts = counts
        except OSError as error:
            logger.warning("Cannot save the data usage: %s", error)


def compute_next_month(now: datetime.datetime) -> datetime.datetime:
    return datetime.datetime(now.year + now.month // 12, now.month % 12 + 1, 1)
