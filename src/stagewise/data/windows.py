"""Numbers the samples of some ranges of tokens."""

import copy
import functools
from array import array
from collections.abc import Sequence
from typing import Self

import numpy as np

from stagewise.data.sources import Shard


class Windows:
    """A run is a concatenation of consecutive ranges. No window spans two runs.

    A window of conversations begins at one, unless it continues one that exceeds a window. The
    conversation that its end cuts does not count there, and begins the next window.
    """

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
        self._packed: np.ndarray | None = None
        """The offset and the counted range of each window."""
        if any(shard.packs_documents for shard in shards):
            self._packed = self._pack_documents(stops, self._run_offsets + run_lengths)

    @classmethod
    def from_runs(
        cls, shards: Sequence[Shard], runs: Sequence[list[list[range]]], sequence_length: int
    ) -> Self:
        """`runs` has, for each shard, the ranges of each run."""
        rows = [
            (shard_index, part.start, part.stop, index == 0)
            for shard_index, shard_runs in enumerate(runs)
            for run in shard_runs
            for index, part in enumerate(filter(None, run))
        ]
        shard_indices, starts, stops, begins_run = np.array(rows, np.int64).reshape(-1, 4).T
        return cls(shards, shard_indices, starts, stops, begins_run == 1, sequence_length)

    def __len__(self) -> int:
        return int(self._first_windows[-1]) if self._packed is None else len(self._packed)

    def select_windows(self, window_indices: Sequence[int]) -> Self:
        selected = copy.copy(self)
        selected._packed = np.array(
            [(self._get_offset(index), *self.get_counted_range(index)) for index in window_indices]
        )
        return selected

    def get_counted_range(self, window_index: int) -> tuple[int, int]:
        """Returns the positions in the window of the tokens that may count in the loss."""
        if self._packed is None:
            return 0, self._stride + 1
        return self._packed.item(window_index, 1), self._packed.item(window_index, 2)

    def locate_window(self, window_index: int) -> list[tuple[Shard, slice]]:
        """Returns the parts whose concatenation is the window's `sequence_length + 1` tokens."""
        offset = self._get_offset(window_index)
        end, parts = offset + self._stride + 1, []
        while offset < end:
            index = self._range_offsets.searchsorted(offset, "right") - 1
            start = self._starts.item(index) + offset - self._range_offsets.item(index)
            length = min(end, self._range_offsets.item(index + 1)) - offset
            parts.append((self._shards[self._shard_indices[index]], slice(start, start + length)))
            offset += length
        return parts

    def _get_offset(self, window_index: int) -> int:
        if self._packed is not None:
            return self._packed.item(window_index, 0)
        run_index = self._first_windows.searchsorted(window_index, "right") - 1
        index_in_run = window_index - self._first_windows.item(run_index)
        return self._run_offsets.item(run_index) + index_in_run * self._stride

    def _pack_documents(self, stops: np.ndarray, run_ends: np.ndarray) -> np.ndarray:
        @functools.cache
        def find_boundaries(shard_index: int) -> np.ndarray:
            shard = self._shards[shard_index]
            return shard.find_document_boundaries(0, len(shard.tokens))

        parts = [self._range_offsets]
        for index, (start, stop) in enumerate(zip(self._starts, stops, strict=True)):
            offsets = find_boundaries(self._shard_indices.item(index))
            inner = offsets[slice(*offsets.searchsorted([start, stop]))]
            parts.append(inner - start + self._range_offsets[index])
        boundaries, length = np.unique(np.concatenate(parts)), self._stride + 1
        extents = array("q")
        for run_start, run_end in zip(self._run_offsets.tolist(), run_ends.tolist(), strict=True):
            offset = run_start
            while (end := offset + length) <= run_end:
                boundary = boundaries.item(boundaries.searchsorted(end, "right") - 1)
                extents.extend((offset, 0, boundary - offset if boundary > offset else length))
                offset = boundary if boundary > offset else end - 1
            if run_start < offset < run_end - 1:  # Earlier tokens fill the last window.
                extents.extend((run_end - length, offset + 1 - (run_end - length), length))
        return np.array(extents, np.int64).reshape(-1, 3)
