"""Holds out the segments with the lowest keys, and trains on all others."""

import numpy as np

from stagewise.data.segments import compute_key_limit, scan_shards, select_distinct_segments
from stagewise.data.sources import Shard
from stagewise.data.windows import Windows

RESCAN_FACTOR = 16


class ContentSplit:
    """The split of one source. The held-out part at a fraction includes that at any lower one."""

    def __init__(
        self, shards: list[Shard], min_length: int, sequence_length: int, fraction: float
    ) -> None:
        """A later call with more than `fraction` reads the source again."""
        self._shards, self._min_length, self._sequence_length = shards, min_length, sequence_length
        self._token_counts = np.array([len(shard.tokens) for shard in shards], np.int64)
        small_source_fraction = RESCAN_FACTOR * min_length / max(1, self._token_counts.sum())
        self._scan_source(max(fraction, float(small_source_fraction)))

    def select_segments(self, fraction: float) -> np.ndarray:
        """Returns the held-out segments: at least `min_length` distinct tokens, if any."""
        if fraction == 0:
            return self.scan.segments[:0]
        if fraction > self._scanned_fraction:
            self._scan_source(fraction)
        while True:
            distinct = select_distinct_segments(self.scan.segments)
            index = np.cumsum(distinct["stop"] - distinct["start"]).searchsorted(self._min_length)
            if index < len(distinct):
                max_key = max(compute_key_limit(fraction) - 1, int(distinct["key"][index]))
                return self.scan.segments[self.scan.segments["key"] <= max_key]
            if self._scanned_fraction >= 1:
                return self.scan.segments
            self._scan_source(RESCAN_FACTOR * self._scanned_fraction)

    def create_training_windows(self, held_out: np.ndarray) -> Windows:
        """A window continues across held-out documents, but not across a part of a document."""
        shard_indices = np.arange(len(self._shards))
        first, last = (
            held_out["shard_index"].searchsorted(shard_indices + shift) for shift in (0, 1)
        )
        # Between segments that are shorter than a window, too many partial windows would be lost.
        begins_run = ~held_out["is_whole"] & (self._min_length > self._sequence_length)
        return Windows(
            self._shards,
            np.insert(held_out["shard_index"], first, shard_indices),
            np.insert(held_out["stop"], first, 0),
            np.insert(held_out["start"], last, self._token_counts),
            np.insert(begins_run, first, True),
            self._sequence_length,
        )

    def create_held_out_windows(self, held_out: np.ndarray) -> Windows:
        """Packs documents in the order of their keys, so the order of the files has no effect."""
        segments = select_distinct_segments(held_out)
        has_window = segments["stop"] - segments["start"] > self._sequence_length
        begins_run = has_window & ~segments["is_whole"]
        order = np.argsort(begins_run, kind="stable")
        shard_indices, starts, stops = (
            segments[name][order] for name in ("shard_index", "start", "stop")
        )
        return Windows(
            self._shards, shard_indices, starts, stops, begins_run[order], self._sequence_length
        )

    def _scan_source(self, fraction: float) -> None:
        self._scanned_fraction = fraction
        key_limit, sample_length = compute_key_limit(fraction), self._sequence_length + 1
        self.scan = scan_shards(self._shards, self._min_length, key_limit, sample_length)
