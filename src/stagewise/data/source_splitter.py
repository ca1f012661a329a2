"""Applies a `Split` to one source."""

import functools

import numpy as np

from stagewise.config import RunConfig
from stagewise.data.contamination import MIN_COMPARED_PASSAGE_COUNT, CleanKeys
from stagewise.data.content_split import ContentSplit
from stagewise.data.errors import DataError, NoHeldOutDataError
from stagewise.data.positional_split import split_by_position
from stagewise.data.sources import Source
from stagewise.data.windows import Windows
from stagewise.protocol.data_records import SourceSummary, Split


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

    def create_summary(self, source_id: str, hash_count: int) -> SourceSummary:
        """Keeps `hash_count` passage hashes, and as many held-out keys."""
        fraction = self.initial_split.fraction if self.initial_split.is_by_content else 0.0
        return SourceSummary(
            source_id,
            self.initial_split,
            self.source.content_hash,
            tuple(self._content.scan.passage_hashes[:hash_count].tolist()),
            tuple(np.unique(self._select_segments(fraction)["key"])[:hash_count].tolist()),
        )

    def estimate_duplicated_fraction(self) -> float:
        """Returns the fraction of the held-out passages that the training part has too."""
        scan = self._content.scan
        compared = np.intersect1d(scan.held_out_passages, scan.passage_hashes)
        if len(compared) < MIN_COMPARED_PASSAGE_COUNT:
            return 0.0
        return float(np.isin(compared, scan.training_passages).mean())

    def get_held_out_windows(self, split: Split, clean: CleanKeys) -> Windows:
        """Raises `NoHeldOutDataError` with the cause if there are none."""
        if clean.exclusion_cause:
            raise NoHeldOutDataError(clean.exclusion_cause)
        cause = "it has too little distinct text"
        if split.fraction == 0 and self.initial_split.fraction:
            cause = "it has been trained on with data.validation_fraction = 0"
        if split.is_by_content:
            held_out = self._select_segments(split.fraction)
            segments = clean.select_segments(held_out)
            windows = self._content.create_held_out_windows(segments)
            if len(segments) < len(held_out):
                cause = "its held-out text may have been training data in an earlier revision"
        else:
            windows = self._split_by_position(split)[1]
        if not windows:
            raise NoHeldOutDataError(cause)
        return windows

    def _create_training_windows(self, split: Split) -> Windows:
        if split.is_by_content:
            return self._content.create_training_windows(self._select_segments(split.fraction))
        return self._split_by_position(split)[0]
