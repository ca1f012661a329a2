"""Continues each source at its own position after a change of the mixture. Pure."""

import bisect
import itertools
from collections import Counter
from collections.abc import Callable, Sequence

from stagewise.data.mixture import Mixture
from stagewise.protocol.data_records import DataPeriod


class MixtureHistory:
    """Maps a sample ID to a source of the last period."""

    def __init__(self, periods: Sequence[DataPeriod]) -> None:
        # Release 0.4.0 recorded no sources, so any one may have given all the earlier samples.
        periods = [period for period in periods if period.version.sources]
        self._source_ids = [[key for key, _ in period.version.sources] for period in periods]
        self._fractions = [
            {source.source_id: source.split.fraction for source in period.summaries}
            for period in periods
        ]
        self._first_ids = [period.first_sample_id for period in periods]
        self._mixtures = [
            Mixture([weight for _, weight in period.version.sources]) for period in periods
        ]
        self._indices = {key: index for index, key in enumerate(self._source_ids[-1])}
        self._offsets = [Counter(dict.fromkeys(self._source_ids[0], self._first_ids[0]))]
        for number, (start, end) in enumerate(itertools.pairwise(self._first_ids)):
            counts = self._mixtures[number].count_samples(end - start)
            used = dict(zip(self._source_ids[number], counts, strict=True))
            self._offsets.append(self._offsets[-1] + Counter(used))
        first_indices = {
            key: index for keys in self._source_ids[::-1] for index, key in enumerate(keys)
        }
        self.shuffle_indices = [first_indices[key] for key in self._indices]
        """The index at which each source first appeared, which selects its order."""

    def locate_sample(self, sample_id: int) -> tuple[int, int]:
        """Returns the index of the source, and the number of its samples with a lower ID."""
        number = bisect.bisect_right(self._first_ids, sample_id) - 1
        if number >= 0:
            offset = sample_id - self._first_ids[number]
            index, position = self._mixtures[number].locate_sample(offset)
            key = self._source_ids[number][index]
            if key in self._indices:
                return self._indices[key], self._offsets[number][key] + position
        # A requeued sample of a removed or unknown source. No other has a negative position.
        index, position = self._mixtures[-1].locate_sample(sample_id)
        return index, -1 - position

    def locate_pass(
        self, source_index: int, position: int, count_windows: Callable[[int, float], int]
    ) -> tuple[float, int, int]:
        """Returns the `validation_fraction` and the index of a pass, and the position in it.

        A pass keeps the fraction at which it began, because its order depends on its length.
        """
        key = self._source_ids[-1][source_index]
        (_, fraction), *changes = [
            (offsets[key], max(fractions[key], self._fractions[-1][key]))
            for fractions, offsets in zip(self._fractions, self._offsets, strict=True)
            if key in fractions
        ]
        start = pass_index = 0
        for offset, next_fraction in changes:
            size = count_windows(source_index, fraction)
            pass_count = len(range(start, offset, size))
            if position < start + pass_count * size:
                break
            start, pass_index = start + pass_count * size, pass_index + pass_count
            fraction = next_fraction
        pass_count, index = divmod(position - start, count_windows(source_index, fraction))
        return fraction, pass_index + pass_count, index
