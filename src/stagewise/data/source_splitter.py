"""Applies a `Split` to one source."""

import functools
from collections.abc import Sequence

import numpy as np

from stagewise.config import RunConfig
from stagewise.data.contamination import CleanKeys
from stagewise.data.content_split import ContentSplit
from stagewise.data.errors import DataError, NoHeldOutDataError
from stagewise.data.held_out_text import HeldOutText
from stagewise.data.near_duplicates import find_near_duplicates
from stagewise.data.positional_split import split_by_position
from stagewise.data.sources import Source
from stagewise.data.windows import Windows
from stagewise.protocol.data_records import SourceSummary, Split

MIXTURE_TOKEN_COUNT, MIXTURE_SAMPLE_COUNT, MIN_SOURCE_SAMPLE_COUNT = 1 << 21, 1024, 16
"""Only so much held-out text is checked for near-duplicates, and can count toward the loss."""


class SourceSplitter:
    """Computes the windows of each split once."""

    def __init__(self, source: Source, config: RunConfig) -> None:
        self.source = source
        sequence_length, fraction = config.model.sequence_length, config.data.validation_fraction
        length = config.data.split_length or sequence_length + 1
        self._content = ContentSplit(source.shards, length, sequence_length, fraction)
        self._select_segments = functools.cache(self._content.select_segments)
        self._split_by_position = functools.cache(
            functools.partial(split_by_position, source.shards, sequence_length)
        )
        self.get_training_windows = functools.cache(self._create_training_windows)
        # The default corpus is ordered by a hash, and the published losses are of its tail.
        self.initial_split = Split("content" if config.data.sources else "tail", fraction, length)
        """The split in a run that has not trained on this source."""
        if not self.get_training_windows(self.initial_split):
            self.initial_split = Split(self.initial_split.rule, 0.0, length)
        token_count = sum(len(shard.tokens) for shard in source.shards)
        if not self.get_training_windows(self.initial_split) or (
            fraction and token_count < 2 * (sequence_length + 1)
        ):
            raise DataError(
                f"{source.name} is too short: its {token_count} tokens must give at least one "
                f"training and one held-out sample of {sequence_length + 1} tokens. Add data, or "
                "reduce model.sequence_length."
            )
        weights = [item.weight for item in config.data.sources] or [source.weight]
        max_count = max(MIXTURE_TOKEN_COUNT, MIXTURE_SAMPLE_COUNT * (sequence_length + 1))
        max_count = round(max_count * source.weight / sum(weights))
        max_count = max(max_count, MIN_SOURCE_SAMPLE_COUNT * (sequence_length + 1))
        self._held_out = self._select_segments(_get_content_fraction(self.initial_split))
        self.held_out_text = HeldOutText(source, self._held_out, max_count)
        self.scan = self._content.scan
        self.duplicate_keys = np.empty(0, np.uint64)
        """Set by `create_splitters`."""

    def create_summary(self, source_id: str, hash_count: int) -> SourceSummary:
        """Keeps `hash_count` hashes of each kind."""
        listed_keys = self.duplicate_keys[:hash_count].tolist()
        is_complete = len(self.duplicate_keys) <= hash_count
        return SourceSummary(
            source_id,
            self.initial_split,
            self.source.content_hash,
            tuple(self.scan.passage_hashes[:hash_count].tolist()),
            tuple(np.unique(self._held_out["key"])[:hash_count].tolist()),
            duplicate_keys=tuple(listed_keys),
            max_checked_key=self.held_out_text.max_key if is_complete else listed_keys[-1],
            vocabulary_size=self.source.vocabulary_size,
            max_added_word_id=max(self.source.added_word_ids, default=-1),
        )

    def list_trained_keys(self, split: Split) -> np.ndarray:
        """Returns the keys of the scanned segments that `split` does not hold out."""
        held_out = self._select_segments(_get_content_fraction(split))
        keys = self.scan.segments["key"]
        return keys[keys > held_out["key"].max()] if len(held_out) else keys

    def get_held_out_windows(
        self, split: Split, clean: CleanKeys, trained_keys: np.ndarray
    ) -> Windows:
        """Raises `NoHeldOutDataError` with the cause if there are none.

        `trained_keys` is the result of `list_trained_keys` for all sources of the mixture.
        """
        if clean.exclusion_cause:
            raise NoHeldOutDataError(clean.exclusion_cause)
        cause = "it has too little distinct text"
        if split.fraction == 0 and self.initial_split.fraction:
            cause = "it has been trained on with data.validation_fraction = 0"
        if split.is_by_content:
            held_out = self._select_segments(split.fraction)
            held_out = held_out[held_out["key"] <= self.held_out_text.max_key]
            excluded_keys = np.append(self.duplicate_keys, trained_keys)
            distinct = held_out[~np.isin(held_out["key"], excluded_keys)]
            segments = clean.select_segments(distinct)
            windows = self._content.create_held_out_windows(segments)
            if len(segments) < len(distinct):
                cause = "its held-out text may have been training data in an earlier revision"
            elif len(distinct) < len(held_out):
                cause = "the training data has copies or near-duplicates of its held-out text"
        else:
            windows = self._split_by_position(split)[1]
        if not windows:
            raise NoHeldOutDataError(cause)
        return windows

    def _create_training_windows(self, split: Split) -> Windows:
        if split.is_by_content:
            return self._content.create_training_windows(self._select_segments(split.fraction))
        return self._split_by_position(split)[0]


def create_splitters(sources: Sequence[Source], config: RunConfig) -> list[SourceSplitter]:
    """Reads all tokens twice, unless the results are cached."""
    splitters = [SourceSplitter(source, config) for source in sources]
    texts, scans = [item.held_out_text for item in splitters], [item.scan for item in splitters]
    for splitter, keys in zip(splitters, find_near_duplicates(texts, scans), strict=True):
        splitter.duplicate_keys = keys
    return splitters


def _get_content_fraction(split: Split) -> float:
    return split.fraction if split.is_by_content else 0.0
