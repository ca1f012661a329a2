"""Maps sample IDs to token sequences, as a pure function of the data's history and the ID.

The ledger's data cursor is therefore one integer, and a requeued sample, a standby coordinator and
a single-process reference run all read the same tokens.

A sample is a window of `sequence_length + 1` tokens: the inputs and, shifted by one, the labels.
Consecutive windows share one token or begin at a conversation, so each token counts at most once
in a pass. No training window touches the held-out part.
"""

import itertools
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.data.contamination import find_clean_keys
from stagewise.data.errors import NoHeldOutDataError
from stagewise.data.fingerprint import compute_data_version
from stagewise.data.history import extend_periods, list_trained_mixtures
from stagewise.data.mixture import Mixture, spread_samples
from stagewise.data.periods import MixtureHistory
from stagewise.data.permutation import permute_indices
from stagewise.data.source_splitter import create_splitters
from stagewise.data.sources import TextTokenFiles, open_sources
from stagewise.data.windows import Windows
from stagewise.model.labels import DOCUMENT_START_FLAG, UNCOUNTED_FLAG, mark_counted
from stagewise.protocol.data_records import DataPeriod, MixtureSummary


class Sampler:
    """The training and held-out samples of a run. Raises `DataError` for unusable data.

    Until `follow_periods` is called, they are those of a run that starts with `config`.
    """

    def __init__(
        self,
        config: RunConfig,
        text_token_files: TextTokenFiles | None = None,
        inherited_mixtures: Sequence[MixtureSummary] = (),
    ) -> None:
        self._config = config
        self.text_token_files = text_token_files or {}
        self.sources = open_sources(config, self.text_token_files)
        self._splitters = create_splitters(self.sources, config)
        self.version = replace(
            compute_data_version(config, self._splitters),
            inherited_mixtures=tuple(inherited_mixtures),
        )
        self._periods: list[DataPeriod] = []
        self.follow_periods(extend_periods([], self.version, 0, 0, config.model.sequence_length))

    def follow_periods(self, periods: list[DataPeriod]) -> None:
        """Adopts the ledger's revisions, of which the last must have this data."""
        if not periods or periods == self._periods:
            return
        self._history, current = MixtureHistory(periods), periods[-1].summaries
        trained = list_trained_mixtures(periods, periods[-1].first_step)
        held_out, causes = {}, {}
        pairs = list(zip(self._splitters, (item.split for item in current), strict=True))
        trained_keys = np.concatenate([item.list_trained_keys(split) for item, split in pairs])
        texts = [splitter.held_out_text for splitter in self._splitters]
        for index, clean in enumerate(find_clean_keys(current, trained, texts)):
            splitter, split = pairs[index]
            try:
                windows = splitter.get_held_out_windows(split, clean, trained_keys)
                has_flags = any(shard.has_flags for shard in splitter.source.shards)
                held_out[index] = self._select_counted_windows(windows) if has_flags else windows
            except NoHeldOutDataError as error:
                causes[self.sources[index].name] = str(error)
        self._periods, self._held_out, self._omission_causes = list(periods), held_out, causes

    @property
    def has_held_out_samples(self) -> bool:
        return bool(self._held_out)

    @property
    def held_out_sample_count(self) -> int:
        return sum(map(len, self._held_out.values()))

    def list_warnings(self) -> list[str]:
        """Names the sources that the held-out loss omits, with one item for each cause."""
        if self._config.data.validation_fraction == 0:
            return []
        names_by_cause: dict[str, list[str]] = {}
        for name, cause in self._omission_causes.items():
            names_by_cause.setdefault(cause, []).append(name)
        prefix = "the held-out loss omits" if self._held_out else "there is no held-out loss for"
        return [
            f"{prefix} {first}{f' (and {len(others)} more)' if others else ''}, because {cause}"
            for cause, (first, *others) in names_by_cause.items()
        ]

    def estimate_duplicated_fractions(self) -> dict[str, float]:
        """Returns, by source name, the fraction of its segments that have a near-duplicate."""
        return {
            item.source.name: len(item.duplicate_keys) / max(1, len(item.held_out_text.segments))
            for item in self._splitters
        }

    def get_samples(self, sample_ids: Sequence[int]) -> np.ndarray:
        """Returns int64 `[len(sample_ids), sequence_length + 1]`, with `model.labels`' flags."""

        def count_windows(source_index: int, fraction: float) -> int:
            return len(self._get_training_windows(source_index, fraction))

        history, seed, requests = self._history, self._config.training.seed, []
        for source_index, position in map(history.locate_sample, sample_ids):
            fraction, pass_index, index = history.locate_pass(source_index, position, count_windows)
            key = f"training/{seed}/{history.shuffle_indices[source_index]}/{pass_index}"
            requests.append((self._get_training_windows(source_index, fraction), index, key))
        return self._read_windows(requests)

    def get_validation_samples(self, count: int) -> np.ndarray:
        """Returns `count` held-out samples, independent of `training.seed`.

        Samples of a source repeat only after all its held-out windows have been returned.
        """
        if not self._held_out:
            default = "there is no held-out data, because data.validation_fraction = 0"
            raise NoHeldOutDataError("; ".join(self.list_warnings()) or default)
        sources, requests = list(self._held_out.items()), []
        positions = [itertools.count() for _ in sources]
        for number in self._spread_held_out_samples(count).tolist():
            source_index, windows = sources[number]
            pass_index, index = divmod(next(positions[number]), len(windows))
            requests.append((windows, index, f"validation/{source_index}/{pass_index}"))
        return self._read_windows(requests)

    def weigh_validation_samples(self, count: int) -> np.ndarray:
        """Returns a weight for each of `get_validation_samples(count)`, which is 0 for repetitions.

        The samples of a source have equal weights, whose sum is its part of `count`.
        """
        numbers, weights = self._spread_held_out_samples(count), np.zeros(count)
        for number, windows in enumerate(self._held_out.values()):
            indices = np.flatnonzero(numbers == number)
            weights[indices[: len(windows)]] = max(1, len(indices) / len(windows))
        return weights

    def count_validation_samples(self, count: int) -> int:
        """Returns how many of the first `count` held-out samples are not repetitions."""
        return int(np.count_nonzero(self.weigh_validation_samples(count))) if self._held_out else 0

    def count_training_samples(self) -> list[int]:
        """Returns the number of samples in one pass over each source."""
        return [
            len(self._get_training_windows(index, summary.split.fraction))
            for index, summary in enumerate(self._periods[-1].summaries)
        ]

    def compute_pass_counts(self, sample_count: int) -> list[float]:
        """Returns how often each source is read in the first `sample_count` training samples."""
        total_weight = sum(source.weight for source in self.sources)
        return [
            sample_count * source.weight / total_weight / count
            for source, count in zip(self.sources, self.count_training_samples(), strict=True)
        ]

    def _spread_held_out_samples(self, count: int) -> np.ndarray:
        weights = [self.sources[index].weight for index in self._held_out]
        summaries = self._periods[-1].summaries
        if len(weights) == 1 or any(summaries[i].split.is_by_content for i in self._held_out):
            return spread_samples(weights, count)
        # The curve of a mixture from release 0.5.0 or earlier continues on the same samples.
        return np.array([index for index, _ in map(Mixture(weights).locate_sample, range(count))])

    def _get_training_windows(self, source_index: int, fraction: float) -> Windows:
        split = replace(self._periods[-1].summaries[source_index].split, fraction=fraction)
        return self._splitters[source_index].get_training_windows(split)

    def _select_counted_windows(self, windows: Windows) -> Windows:
        indices = [
            index
            for index in range(len(windows))
            if mark_counted(self._read_indices([windows], [index])[0, 1:]).any()
        ]
        if not indices:
            raise NoHeldOutDataError("no reply is in its held-out samples, so no token would count")
        return windows.select_windows(indices)

    def _read_windows(self, requests: list[tuple[Windows, int, str]]) -> np.ndarray:
        """Each request has the position in a pass, and the key of that pass's permutation."""
        if not requests:
            return self._read_indices([], [])
        selected, positions, keys = zip(*requests, strict=True)
        indices = permute_indices(np.array(positions), list(map(len, selected)), keys).tolist()
        return self._read_indices(selected, indices)

    def _read_indices(self, selected: Sequence[Windows], indices: list[int]) -> np.ndarray:
        model = self._config.model
        samples = np.empty((len(indices), model.sequence_length + 1), np.int64)
        windows = list(map(Windows.locate_window, selected, indices))
        for file in dict.fromkeys(shard.file for parts in windows for shard, _ in parts):
            if file is not None:
                file.check_unmodified()
        for sample, parts in zip(samples, windows, strict=True):
            arrays = [shard.tokens[part] for shard, part in parts]
            np.concatenate(arrays, out=sample, casting="unsafe")
        for row in np.flatnonzero(((samples < 0) | (samples >= model.vocabulary_size)).any(1)):
            for shard, part in windows[row]:
                shard.check_range(part, model.vocabulary_size)
        ranges = map(Windows.get_counted_range, selected, indices)
        for sample, (start, stop) in zip(samples, ranges, strict=True):
            sample[:start] |= UNCOUNTED_FLAG
            sample[stop:] |= UNCOUNTED_FLAG
        if self.version.masks_documents:
            for sample, parts in zip(samples, windows, strict=True):
                is_start = np.concatenate(
                    [shard.mark_document_starts(part) for shard, part in parts]
                )
                sample[is_start] |= DOCUMENT_START_FLAG | UNCOUNTED_FLAG
        return samples
