"""Numbers the samples of some ranges of tokens."""

import copy
import functools
from array import array
from collections.abc import Sequence
from dataclasses import replace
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
        """The offset and the counted length of each window."""
        if any(shard.packs_documents for shard in shards):
            self._packed = self._pack_documents(stops, self._run_offsets + run_lengths)

    @classmethod
    def from_arrays(cls, arrays: Sequence[tuple[Shard, np.ndarray]], sequence_length: int) -> Self:
        """Each array has tokens of its shard, and is one run."""
        shards = [replace(shard, tokens=tokens, index=None) for shard, tokens in arrays]
        stops = np.array([len(shard.tokens) for shard in shards], np.int64)
        starts, begins_run = np.zeros_like(stops), np.ones(len(stops), bool)
        return cls(shards, np.arange(len(stops)), starts, stops, begins_run, sequence_length)

    def __len__(self) -> int:
        return int(self._first_windows[-1]) if self._packed is None else len(self._packed)

    def select_windows(self, window_indices: Sequence[int]) -> Self:
        selected = copy.copy(self)
        selected._packed = np.array(list(map(self._get_extent, window_indices)), np.int64)
        return selected

    def get_counted_length(self, window_index: int) -> int:
        """Returns the number of leading tokens that may count in the loss."""
        return self._stride + 1 if self._packed is None else self._packed.item(window_index, 1)

    def locate_window(self, window_index: int) -> list[tuple[Shard, slice]]:
        """Returns the parts whose concatenation is the window's `sequence_length + 1` tokens."""
        offset = self._get_extent(window_index)[0]
        end, parts = offset + self._stride + 1, []
        while offset < end:
            index = self._range_offsets.searchsorted(offset, "right") - 1
            start = self._starts.item(index) + offset - self._range_offsets.item(index)
            length = min(end, self._range_offsets.item(index + 1)) - offset
            parts.append((self._shards[self._shard_indices[index]], slice(start, start + length)))
            offset += length
        return parts

    def _get_extent(self, window_index: int) -> tuple[int, int]:
        if self._packed is not None:
            return self._packed.item(window_index, 0), self._packed.item(window_index, 1)
        run_index = self._first_windows.searchsorted(window_index, "right") - 1
        index_in_run = window_index - self._first_windows.item(run_index)
        return self._run_offsets.item(run_index) + index_in_run * self._stride, self._stride + 1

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
        boundaries, extents = np.unique(np.concatenate(parts)), array("q")
        for offset, run_end in zip(self._run_offsets.tolist(), run_ends.tolist(), strict=True):
            while (end := offset + self._stride + 1) <= run_end:
                boundary = boundaries.item(boundaries.searchsorted(end, "right") - 1)
                extents.extend((offset, (boundary if boundary > offset else end) - offset))
                offset = boundary if boundary > offset else end - 1
        return np.array(extents, np.int64).reshape(-1, 2)
