"""Orders the downloads of a stage's weights while they compete for the verifier's link.

With equal parts of that link they would end together, although a step needs only a quorum. A
download therefore waits while the older ones use the link about as well as they did together with
it. If they slow down, by choice or because of their own links, it continues.
See journal/downloads-ended-together.md.
"""

import asyncio
import contextlib
import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

MIN_SLOT_COUNT, SLOT_FRACTION = 8, 0.4
"""The oldest downloads never wait. The fraction is a quorum, even if a tenth of them is hostile."""
SAMPLE_FRACTION = 1 / 8
"""Of each download. It is sent at once, and measures the rate of all downloads together."""
MIN_RATE_FRACTION = 0.9
POLL_SECONDS = 0.1


@dataclass(eq=False)
class Download:
    """`total_*_size` and `peak_rate` cover this download and the older ones, from `start_time`."""

    size: int
    start_time: float
    total_sent_size: int
    total_confirmed_size: int = 0
    peak_rate: float = 0.0
    """The highest mean since `start_time`, in bytes per second."""
    sent_size: int = 0
    confirmed_size: int = 0
    confirmation_time: float = 0.0
    max_wait_time: float | None = None
    """When it would have ended at the rate of its sample. No other download delays it further."""
    idle_seconds: float = 0.0
    """The time for which it has waited without a chunk in transit."""

    def is_due(self, now: float) -> bool:
        if self.max_wait_time is None:
            return False
        min_size = MIN_RATE_FRACTION * self.peak_rate * (now - self.start_time)
        return self.total_sent_size < min_size or now >= self.max_wait_time


class DownloadQueue:
    """The downloads in progress, oldest first."""

    def __init__(self) -> None:
        self._downloads: list[Download] = []
        self._peak_count = 0
        """Since the queue was last empty."""

    @contextlib.contextmanager
    def open_download(self, size: int) -> Iterator[Download]:
        pending_size = sum(item.sent_size - item.confirmed_size for item in self._downloads)
        self._downloads.append(download := Download(size, _get_time(), pending_size))
        count = len(self._downloads)
        self._peak_count = max(self._peak_count, count) if count > 1 else count
        try:
            yield download
        finally:
            self._downloads.remove(download)

    async def wait_for_turn(self, download: Download) -> None:
        """Return when `download` may send its next chunk."""
        start_time = _get_time()
        while not (
            download.sent_size < SAMPLE_FRACTION * download.size
            or self._has_slot(download)
            or download.is_due(_get_time())
        ):
            await asyncio.sleep(POLL_SECONDS)
        if download.confirmed_size == download.sent_size:
            download.idle_seconds += _get_time() - max(start_time, download.confirmation_time)

    def add_chunk(self, download: Download, size: int, reply: asyncio.Future[Any]) -> None:
        download.sent_size += size
        for item in self._list_downloads_from(download):
            item.total_sent_size += size
        reply.add_done_callback(lambda _: self._confirm_chunk(download, size))

    def _has_slot(self, download: Download) -> bool:
        slot_count = max(MIN_SLOT_COUNT, math.ceil(SLOT_FRACTION * self._peak_count))
        return download in self._downloads[:slot_count]

    def _confirm_chunk(self, download: Download, size: int) -> None:
        """A failed chunk counts too, so that its download continues and notices the failure."""
        now = download.confirmation_time = _get_time()
        download.confirmed_size += size
        fraction = download.confirmed_size / download.size
        if download.max_wait_time is None and fraction >= SAMPLE_FRACTION:
            download.max_wait_time = download.start_time + (now - download.start_time) / fraction
        for item in self._list_downloads_from(download):
            item.total_confirmed_size += size
            # Earlier, the chunks that were in transit at its start would inflate the mean.
            if item.max_wait_time is not None and now > item.start_time:
                rate = item.total_confirmed_size / (now - item.start_time)
                item.peak_rate = max(item.peak_rate, rate)

    def _list_downloads_from(self, download: Download) -> list[Download]:
        downloads = self._downloads
        return downloads[downloads.index(download) :] if download in downloads else []


def _get_time() -> float:
    return asyncio.get_running_loop().time()
