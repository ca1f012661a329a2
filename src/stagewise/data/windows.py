"""Numbers the samples of some ranges of tokens."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Self

import numpy as np

from stagewise.data.sources import Shard


class Windows:
    """A run is a concatenation of consecutive ranges. No window spans two runs."""

    def __init__(
        self,
        shards: Sequence[Shard],
        shard_indices: np.ndarray,
        starts: np.ndarray,
        stops: np.ndarray,
        begins_run: np.ndarray,
        sequence_length: int,
    ) -> None:
        """Each array has one item for each range."""
        self._shards, self._shard_indices, self._starts = shards, shard_indices, starts
        self._stride = sequence_length
        self._range_offsets = np.append(0, np.cumsum(stops - starts))
        self._run_offsets = np.append(0, self._range_offsets[:-1][begins_run])
        run_lengths = np.diff(self._run_offsets, append=self._range_offsets[-1])
        counts = np.maximum(run_lengths - 1, 0) // sequence_length
        self._first_windows = np.append(0, np.cumsum(counts))

    @classmethod
    def from_arrays(cls, arrays: Sequence[tuple[Shard, np.ndarray]], sequence_length: int) -> Self:
        """Each array has tokens of its shard, and is one run."""
        shards = [replace(shard, tokens=tokens, index=None) for shard, tokens in arrays]
        stops = np.array([len(shard.tokens) for shard in shards], np.int64)
        starts, begins_run = np.zeros_like(stops), np.ones(len(stops), bool)
        return cls(shards, np.arange(len(stops)), starts, stops, begins_run, sequence_length)

    def __len__(self) -> int:
        return int(self._first_windows[-1])

    def locate_window(self, window_index: int) -> list[tuple[Shard, slice]]:
        """Returns the parts whose concatenation is the window's `sequence_length + 1` tokens."""
        run_index = self._first_windows.searchsorted(window_index, "right") - 1
        index_in_run = window_index - self._first_windows.item(run_index)
        offset = self._run_offsets.item(run_index) + index_in_run * self._stride
        end, parts = offset + self._stride + 1, []
        while offset < end:
            index = self._range_offsets.searchsorted(offset, "right") - 1
            start = self._starts.item(index) + offset - self._range_offsets.item(index)
            length = min(end, self._range_offsets.item(index + 1)) - offset
            parts.append((self._shards[self._shard_indices[index]], slice(start, start + length)))
            offset += length
        return parts
