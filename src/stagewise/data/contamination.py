"""Decides which part of a held-out split the weights have certainly not been trained on. Pure.

The content split keeps an unchanged segment on its side in every revision. An edited segment gets a
new key, though, and a positional split or a lower fraction has trained on other segments. So each
source is compared with each mixture on which the weights have trained.
"""

import bisect
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from stagewise.data.released_passages import count_shared_passages
from stagewise.data.segments import KEY_COUNT, compute_key_limit
from stagewise.data.sources import Source
from stagewise.protocol.data_records import MixtureSummary, SourceSummary

MAX_SHARED_FRACTION = 0.1
"""Unrelated corpora share less than this fraction of their distinct passages."""
MIN_COMPARED_PASSAGE_COUNT = 16
"""A source has fewer in the range of another's sample if it is a few hundred times smaller."""


@dataclass
class CleanKeys:
    """The keys of one source that may count toward a held-out loss."""

    max_key: int = KEY_COUNT - 1
    listed_keys: frozenset[int] | None = None
    """If set, a key must also be one of these."""
    exclusion_cause: str | None = None
    """If set, no part of the source may count."""

    def select_segments(self, segments: np.ndarray) -> np.ndarray:
        segments = segments[segments["key"] <= self.max_key]
        if self.listed_keys is None:
            return segments
        return segments[np.isin(segments["key"], np.fromiter(self.listed_keys, np.uint64))]


def find_clean_keys(
    current: MixtureSummary, trained: Iterable[MixtureSummary], sources: Sequence[Source]
) -> list[CleanKeys]:
    """Returns an item for each of `sources`. Their summary, `current`, is taken as trained."""
    comparisons = list(map(_MixtureComparison, dict.fromkeys((*trained, current))))
    results = []
    for summary, source in zip(current, sources, strict=True):
        results.append(clean := CleanKeys())
        checked = (index for index, item in enumerate(comparisons) if item.has_checked(summary))
        for comparison in comparisons[next(checked, 0) :]:
            comparison.restrict_keys(summary, source, clean)
    return results


class _PassageIndex:
    """The passage samples of some sources."""

    def __init__(self, sources: Sequence[SourceSummary]) -> None:
        self._sources = sorted(sources, key=_get_max_hash)
        self._max_hashes = {
            passage_hash: _get_max_hash(source)
            for source in self._sources
            for passage_hash in source.passage_hashes
        }

    def has_overlap(self, source: SourceSummary) -> bool:
        """Returns whether `MAX_SHARED_FRACTION` of the passages of `source` are in the index."""
        compared_counts = [
            bisect.bisect_right(source.passage_hashes, self._max_hashes[passage_hash])
            for passage_hash in source.passage_hashes
            if passage_hash in self._max_hashes
        ]
        weights = (1 / count for count in compared_counts if count >= MIN_COMPARED_PASSAGE_COUNT)
        return sum(weights) >= MAX_SHARED_FRACTION

    def list_incomparable_sources(self, source: SourceSummary) -> list[SourceSummary]:
        """Returns the sources whose samples are too sparse to show whether they have `source`."""
        if len(source.passage_hashes) < MIN_COMPARED_PASSAGE_COUNT:
            return self._sources
        required_hash = source.passage_hashes[MIN_COMPARED_PASSAGE_COUNT - 1]
        return self._sources[: bisect.bisect_left(self._sources, required_hash, key=_get_max_hash)]


def _get_max_hash(source: SourceSummary) -> int:
    return source.passage_hashes[-1] if source.passage_hashes else -1


class _MixtureComparison:
    """Compares sources with one trained mixture."""

    def __init__(self, mixture: MixtureSummary) -> None:
        self._sources = {source.identity: source for source in mixture}
        self._by_content = _PassageIndex([item for item in mixture if item.split.is_by_content])
        self._by_position = _PassageIndex(
            [item for item in mixture if not item.split.is_by_content]
        )
        self._held_out_keys = frozenset(key for item in mixture for key in item.held_out_keys)
        self._released_sample = mixture[0].released_sample

    def has_checked(self, source: SourceSummary) -> bool:
        """Returns whether the mixtures before this one need no comparison with `source`."""
        earlier = source.find_same_tokens(self._sources)
        return bool(earlier and earlier.is_checked and earlier.split.includes(source.split))

    def restrict_keys(self, source: SourceSummary, tokens: Source, clean: CleanKeys) -> None:
        earlier = source.find_same_tokens(self._sources)
        is_member = bool(earlier and earlier.split.includes(source.split))
        for index, is_by_content in ((self._by_content, True), (self._by_position, False)):
            if is_member and is_by_content == source.split.is_by_content:
                continue
            has_overlap = index.has_overlap(source)
            incomparable = index.list_incomparable_sources(source)
            if self._released_sample and not all(item.content_hash for item in incomparable):
                shared_count, count = count_shared_passages(tokens, self._released_sample)
                if count >= MIN_COMPARED_PASSAGE_COUNT:
                    has_overlap |= shared_count >= MAX_SHARED_FRACTION * count
                    incomparable = [item for item in incomparable if item.content_hash]
            if has_overlap and not (is_by_content and source.split.is_by_content):
                clean.exclusion_cause = "its text has been trained on under another split"
            elif any(not item.content_hash for item in incomparable):
                clean.exclusion_cause = (
                    "the weights have trained on data of which an earlier release kept no record"
                )
            elif not all(item.split.has_segments_of(source.split) for item in incomparable):
                clean.exclusion_cause = "it may be part of a larger source that had another split"
            for item in incomparable:
                clean.max_key = min(clean.max_key, compute_key_limit(item.split.fraction) - 1)
            if has_overlap:
                listed = self._held_out_keys if clean.listed_keys is None else clean.listed_keys
                clean.listed_keys = listed & self._held_out_keys
