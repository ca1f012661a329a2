"""The part of a source from which its held-out samples may come, as one array of tokens."""

import numpy as np

from stagewise.data.segments import PASSAGE_LENGTH, select_distinct_segments
from stagewise.data.sources import Source
from stagewise.model.labels import get_token_ids


class HeldOutText:
    """The distinct held-out segments with the lowest keys, until they have `token_count` tokens."""

    def __init__(self, source: Source, held_out: np.ndarray, token_count: int) -> None:
        self.source = source
        segments = select_distinct_segments(held_out)
        count = np.cumsum(segments["stop"] - segments["start"]).searchsorted(token_count) + 1
        self.segments = segments = segments[:count]
        self.max_key = int(segments["key"][-1]) if len(segments) else 0
        # The first passages of a part of a document begin in the preceding part.
        starts = np.maximum(0, segments["start"] - (PASSAGE_LENGTH - 1) * ~segments["is_whole"])
        lengths = segments["stop"] - starts
        self.segment_indices = np.repeat(np.arange(len(segments)), lengths)
        """For each of `tokens`."""
        self._offsets = np.arange(lengths.sum()) - (lengths.cumsum() - lengths).repeat(lengths)
        positions = starts.repeat(lengths) + self._offsets
        self._is_own = positions >= segments["start"].repeat(lengths)
        self.tokens = np.empty(len(positions), np.int32)
        """With their flags."""
        shard_indices = segments["shard_index"].repeat(lengths)
        order = np.argsort(shard_indices, kind="stable")
        bounds = shard_indices[order].searchsorted(np.arange(1, len(source.shards)))
        for shard, indices in zip(source.shards, np.split(order, bounds), strict=True):
            self.tokens[indices] = shard.tokens[positions[indices]]

    def find_passage_ends(self, length: int) -> np.ndarray:
        """Return the index in `tokens` of the last token of each passage of `length` tokens."""
        return np.flatnonzero(self._is_own & (self._offsets >= length - 1))

    def estimate_comparable_fraction(self, new_word_ids: list[int]) -> float:
        """Return the fraction of the source's passages that another copy of its text would have.

        One that spans two documents depends on their order, and one with a token of `new_word_ids`
        on the tokenizer.
        """
        ends = self.find_passage_ends(PASSAGE_LENGTH)
        counts = np.append(0, np.isin(get_token_ids(self.tokens), new_word_ids).cumsum())
        is_comparable = counts[ends + 1] == counts[ends + 1 - PASSAGE_LENGTH]
        return float(is_comparable.sum() / max(1, self._is_own.sum()))
