"""Maps sample IDs to token sequences, as a pure function of the data's history and the ID.

The ledger's data cursor is therefore one integer, and a requeued sample, a standby coordinator and
a single-process reference run all read the same tokens.

A sample is a window of `sequence_length + 1` tokens: the inputs and, shifted by one, the labels.
Consecutive windows share one token, so each token is a label once in a pass. A
`validation_fraction` of every shard is held out, and no training window touches it.
"""

import bisect
import itertools
from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np

from stagewise.config import RunConfig
from stagewise.data.documents import EmulatedRelease
from stagewise.data.errors import DataError
from stagewise.data.fingerprint import compute_data_version
from stagewise.data.held_out import split_shards
from stagewise.data.mixture import Mixture
from stagewise.data.passages import sample_passages
from stagewise.data.periods import MixtureHistory
from stagewise.data.permutation import permute_indices
from stagewise.data.sources import Shard, open_sources
from stagewise.protocol.records import DataPeriod, DataVersion

STARTUP_CHECK_TOKEN_COUNT = 1 << 16
"""Checked in each shard on construction. This detects a wrong tokenizer without a full scan."""
MAX_UNUSED_FRACTION = 0.1


class Sampler:
    """The training and held-out samples of a run. Raises `DataError` for unusable data."""

    def __init__(self, config: RunConfig, emulated_release: EmulatedRelease = None) -> None:
        self._config = config
        self.sources = open_sources(config, emulated_release)
        self._splits: dict[tuple[int, float], _SourceSplit] = {}
        fraction = config.data.validation_fraction
        splits = [self._split_source(index, fraction) for index in range(len(self.sources))]
        self._training = [split.training for split in splits]
        self._validation = [split.validation for split in splits]
        self.version = compute_data_version(config, self.sources)
        self.version = self.compute_version(config.model.sequence_length)
        self._history = self._initial_history = MixtureHistory(
            [DataPeriod(0, self.version.sources, validation_fraction=fraction)]
        )

    def compute_version(self, sequence_length: int) -> DataVersion:
        """Returns `version` with passages as long as those of a run with `sequence_length`."""
        trained, held_out = sample_passages(
            (shard for split in self._training for shard in split.shards),
            (split.shards for split in self._validation),
            sequence_length,
        )
        return msgspec.structs.replace(
            self.version, trained_passages=trained, held_out_passages=held_out
        )

    def follow_periods(self, periods: list[DataPeriod]) -> None:
        """Adopts the ledger's changes of the mixture, of which the last must be to this data."""
        if periods and periods != self._history.periods:
            self._history = MixtureHistory(periods)

    def get_samples(self, sample_ids: Sequence[int]) -> np.ndarray:
        """Returns int64 tokens of shape `[len(sample_ids), sequence_length + 1]`."""
        return self._read_mixture(self._history, sample_ids, is_held_out=False)

    def get_validation_samples(self, count: int) -> np.ndarray:
        """Returns `count` held-out samples, independent of `training.seed`.

        Samples of a source repeat only after all its held-out windows have been returned.
        """
        if self._config.data.validation_fraction == 0:
            raise DataError("there is no held-out data, because data.validation_fraction = 0")
        return self._read_mixture(self._initial_history, range(count), is_held_out=True)

    def count_validation_samples(self, count: int) -> int:
        """Returns how many of the first `count` held-out samples are not repetitions."""
        counts = Mixture([source.weight for source in self.sources]).count_samples(count)
        return sum(map(min, counts, (split.window_count for split in self._validation)))

    def compute_pass_counts(self, sample_count: int) -> list[float]:
        """Returns how often each source is read in the first `sample_count` training samples."""
        total_weight = sum(source.weight for source in self.sources)
        return [
            sample_count * source.weight / total_weight / split.window_count
            for source, split in zip(self.sources, self._training, strict=True)
        ]

    def check_short_files(self) -> None:
        """Raises `DataError` if much of a source is in files that give no sample."""
        length = self._config.model.sequence_length
        for source in self.sources:
            counts = [len(shard.tokens) for shard in source.shards]
            unused_fraction = sum(count for count in counts if count <= length) / sum(counts)
            if unused_fraction > MAX_UNUSED_FRACTION:
                raise DataError(
                    f"{unused_fraction:.0%} of the tokens of {source.name} are in files that are "
                    f"too short for a sample at model.sequence_length = {length}. Concatenate them."
                )

    def _split_source(self, source_index: int, fraction: float) -> "_SourceSplit":
        if cached := self._splits.get((source_index, fraction)):
            return cached
        name, shards = self.sources[source_index].name, self.sources[source_index].shards
        model = self._config.model
        window_length = model.sequence_length + 1
        training, validation = [], []
        for shard, split in zip(shards, split_shards(shards, fraction, self._config), strict=True):
            _check_shard(shard, model.vocabulary_size)
            training += [replace(shard, tokens=tokens) for tokens in split.training]
            validation += [replace(shard, tokens=tokens) for tokens in split.held_out]
        seed = self._config.training.seed
        result = self._splits[source_index, fraction] = _SourceSplit(
            _Split(training, self._config, f"training/{seed}"),
            _Split(validation, self._config, "validation"),
        )
        if not result.training.window_count or (
            fraction > 0 and not result.validation.window_count
        ):
            raise DataError(
                f"{name} is too short: its {sum(len(shard.tokens) for shard in shards)} tokens "
                f"must give at least one training and one held-out sample of {window_length} "
                f"tokens at data.validation_fraction = {fraction}. Add data, or reduce "
                "model.sequence_length or data.validation_fraction."
            )
        return result

    def _read_mixture(
        self, history: MixtureHistory, sample_ids: Sequence[int], is_held_out: bool
    ) -> np.ndarray:
        def get_split(source_index: int, fraction: float) -> _Split:
            split = self._split_source(source_index, fraction)
            return split.validation if is_held_out else split.training

        def count_windows(source_index: int, fraction: float) -> int:
            return get_split(source_index, fraction).window_count

        model = self._config.model
        selected, indices, keys = [], [], []
        for source_index, position in map(history.locate_sample, sample_ids):
            fraction, pass_index, index = history.locate_pass(source_index, position, count_windows)
            selected.append(split := get_split(source_index, fraction))
            indices.append(index)
            keys.append(f"{split.shuffle_key}/{history.shuffle_indices[source_index]}/{pass_index}")
        sizes = [split.window_count for split in selected]
        window_indices = permute_indices(np.array(indices), sizes, keys).tolist()
        windows = list(map(_Split.locate_window, selected, window_indices))
        for file in dict.fromkeys(shard.file for shard, _ in windows if shard.file):
            file.check_unmodified()
        samples = np.empty((len(windows), model.sequence_length + 1), np.int64)
        for sample, (shard, offset) in zip(samples, windows, strict=True):
            sample[:] = shard.tokens[offset : offset + len(sample)]
        for row in np.flatnonzero(((samples < 0) | (samples >= model.vocabulary_size)).any(1)):
            check_token_range(samples[row], windows[row][0].name, model.vocabulary_size)
        return samples


class _Split:
    """The windows of one source's training or held-out tokens, reshuffled for every pass."""

    def __init__(self, shards: list[Shard], config: RunConfig, shuffle_key: str) -> None:
        self.shards = shards
        self._stride = config.model.sequence_length
        self.shuffle_key = shuffle_key
        counts = [max(0, len(shard.tokens) - 1) // self._stride for shard in shards]
        self._first_windows = [0, *itertools.accumulate(counts)]
        self.window_count = sum(counts)

    def locate_window(self, window_index: int) -> tuple[Shard, int]:
        """Returns the shard of a window, and the offset of its first token."""
        index = bisect.bisect_right(self._first_windows, window_index) - 1
        return self.shards[index], (window_index - self._first_windows[index]) * self._stride


class _SourceSplit(NamedTuple):
    training: _Split
    validation: _Split


def check_token_range(tokens: np.ndarray, shard_name: str, vocabulary_size: int) -> None:
    """Raises `DataError` unless every token ID is in `range(vocabulary_size)`."""
    for token_id in (int(tokens.max(initial=0)), int(tokens.min(initial=0))):
        if not 0 <= token_id < vocabulary_size:
            raise DataError(
                f"{shard_name} contains token ID {token_id}, but model.vocabulary_size = "
                f"{vocabulary_size}. Prepare the data with the model's tokenizer, or correct "
                "model.vocabulary_size."
            )


def _check_shard(shard: Shard, vocabulary_size: int) -> None:
    check_token_range(shard.tokens[:STARTUP_CHECK_TOKEN_COUNT], shard.name, vocabulary_size)
    if shard.metadata is None:
        return
    if shard.metadata.token_count != len(shard.tokens):
        raise DataError(
            f"{shard.name} has {len(shard.tokens)} tokens, but its .meta.json declares "
            f"{shard.metadata.token_count}. Copy the .bin, .idx and .meta.json files together."
        )
    check_token_range(np.array([shard.metadata.max_token_id]), shard.name, vocabulary_size)
