"""Decides which part of a held-out split the weights have certainly not been trained on. Pure.

The content split keeps an unchanged segment on its side in every revision. An edited segment gets a
new key, though, and a positional split or a lower fraction has trained on other segments. So each
source is compared with each mixture on which the weights have trained.
"""

import bisect
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass

import numpy as np

from stagewise.data.held_out_text import HeldOutText
from stagewise.data.released_passages import count_shared_passages
from stagewise.data.segments import KEY_COUNT, compute_key_limit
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
    excluded_keys: frozenset[int] = frozenset()
    exclusion_cause: str | None = None
    """If set, no part of the source may count."""

    def select_segments(self, segments: np.ndarray) -> np.ndarray:
        segments = segments[segments["key"] <= self.max_key]
        segments = segments[~np.isin(segments["key"], np.fromiter(self.excluded_keys, np.uint64))]
        if self.listed_keys is None:
            return segments
        return segments[np.isin(segments["key"], np.fromiter(self.listed_keys, np.uint64))]


def find_clean_keys(
    current: MixtureSummary, trained: Iterable[MixtureSummary], texts: Sequence[HeldOutText]
) -> list[CleanKeys]:
    """Returns an item for each of `texts`. Their summary, `current`, is taken as trained."""
    comparisons = list(map(_MixtureComparison, dict.fromkeys((*trained, current))))
    identities, results = {summary.identity for summary in current}, []
    for summary, text in zip(current, texts, strict=True):
        results.append(clean := CleanKeys())
        checked = (index for index, item in enumerate(comparisons) if item.has_checked(summary))
        for comparison in comparisons[next(checked, 0) :]:
            comparison.restrict_keys(summary, text, clean)
            comparison.exclude_duplicates(summary, identities, clean)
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

    def __bool__(self) -> bool:
        return bool(self._sources)

    def has_overlap(self, source: SourceSummary, comparable_fraction: float) -> bool:
        """Returns whether `MAX_SHARED_FRACTION` of the text of `source` is in the index."""
        compared_counts = [
            bisect.bisect_right(source.passage_hashes, self._max_hashes[passage_hash])
            for passage_hash in source.passage_hashes
            if passage_hash in self._max_hashes
        ]
        weights = (
            1 / max(count * comparable_fraction, MIN_COMPARED_PASSAGE_COUNT)
            for count in compared_counts
            if count >= MIN_COMPARED_PASSAGE_COUNT
        )
        return sum(weights) >= MAX_SHARED_FRACTION

    def list_incomparable_sources(
        self, source: SourceSummary, comparable_fraction: float
    ) -> list[SourceSummary]:
        """Returns the sources whose samples are too sparse to show whether they have `source`."""
        if len(source.passage_hashes) * comparable_fraction < MIN_COMPARED_PASSAGE_COUNT:
            return self._sources
        required_count = math.floor(MIN_COMPARED_PASSAGE_COUNT / comparable_fraction)
        required_hash = source.passage_hashes[required_count - 1]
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
        self._held_out_keys = frozenset(
            key
            for item in mixture
            for key in item.held_out_keys
            if item.max_checked_key is None or key <= item.max_checked_key
        )
        self._released_sample = mixture[0].released_sample
        self._duplicate_keys = frozenset(key for item in mixture for key in item.duplicate_keys)
        self._vocabulary_size = min(item.vocabulary_size for item in mixture)
        self._max_added_word_id = max(item.max_added_word_id for item in mixture)

    def has_checked(self, source: SourceSummary) -> bool:
        """Returns whether the mixtures before this one need no comparison with `source`."""
        earlier = source.find_same_tokens(self._sources)
        return bool(earlier and earlier.is_checked and earlier.split.includes(source.split))

    def exclude_duplicates(
        self, source: SourceSummary, current_identities: set[str], clean: CleanKeys
    ) -> None:
        """A search of the current sources cannot find the near-duplicates in a removed one."""
        if not current_identities.issuperset(self._sources):
            clean.excluded_keys |= self._duplicate_keys
            earlier = source.find_same_tokens(self._sources)
            if earlier and earlier.max_checked_key is not None:
                clean.max_key = min(clean.max_key, earlier.max_checked_key)

    def restrict_keys(self, source: SourceSummary, text: HeldOutText, clean: CleanKeys) -> None:
        earlier = source.find_same_tokens(self._sources)
        is_member = bool(earlier and earlier.split.includes(source.split))
        for index, is_by_content in ((self._by_content, True), (self._by_position, False)):
            if not index or (is_member and is_by_content == source.split.is_by_content):
                continue
            new_word_ids = [i for i in text.source.added_word_ids if i >= self._vocabulary_size]
            # The mixture's sample does not say which of its passages have an added word.
            lacks_words = self._max_added_word_id >= text.source.vocabulary_size
            fraction = 0.0 if lacks_words else text.estimate_comparable_fraction(new_word_ids)
            has_overlap = index.has_overlap(source, fraction)
            incomparable = index.list_incomparable_sources(source, fraction)
            if self._released_sample and not all(item.content_hash for item in incomparable):
                shared_count, count = count_shared_passages(text.source, self._released_sample)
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
            elif incomparable and (new_word_ids or lacks_words):  # Equal text has other keys.
                clean.exclusion_cause = (
                    "its tokenizer has other added tokens than that of earlier training data, "
                    "which may contain the same text"
                )
            for item in incomparable:
                clean.max_key = min(clean.max_key, compute_key_limit(item.split.fraction) - 1)
            if has_overlap:
                listed = self._held_out_keys if clean.listed_keys is None else clean.listed_keys
                clean.listed_keys = listed & self._held_out_keys
