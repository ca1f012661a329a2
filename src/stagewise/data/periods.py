"""Continues each source at its own position after a change of the mixture. Pure."""

import bisect
from collections import Counter
from collections.abc import Callable, Sequence

from stagewise.data.mixture import Mixture
from stagewise.protocol.records import DataPeriod


class MixtureHistory:
    """Maps a sample ID to a source of the last period."""

    def __init__(self, periods: Sequence[DataPeriod]) -> None:
        self.periods = list(periods)
        self._first_ids = [period.first_sample_id for period in periods]
        self._mixtures = [Mixture([weight for _, weight in item.sources]) for item in periods]
        self._indices = {key: index for index, (key, _) in enumerate(periods[-1].sources)}
        # Release 0.4.0 recorded no sources, so any one may have given all the earlier samples.
        self._offsets = [Counter({key: self._first_ids[0] for key, _ in periods[0].sources})]
        for period, mixture, end in zip(periods, self._mixtures, self._first_ids[1:], strict=False):
            counts = mixture.count_samples(end - period.first_sample_id)
            used = {key: count for (key, _), count in zip(period.sources, counts, strict=True)}
            self._offsets.append(self._offsets[-1] + Counter(used))
        first_indices = {
            key: index for item in periods[::-1] for index, (key, _) in enumerate(item.sources)
        }
        self.shuffle_indices = [first_indices[key] for key in self._indices]
        """The index at which each source first appeared, which selects its order."""

    def locate_sample(self, sample_id: int) -> tuple[int, int]:
        """Returns the index of the source, and the number of its samples with a lower ID."""
        number = bisect.bisect_right(self._first_ids, sample_id) - 1
        if number >= 0:
            offset = sample_id - self._first_ids[number]
            index, position = self._mixtures[number].locate_sample(offset)
            key = self.periods[number].sources[index][0]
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
        last = self.periods[-1]
        key = last.sources[source_index][0]
        (_, fraction), *changes = [
            (offsets[key], max(period.validation_fraction, last.validation_fraction))
            for period, offsets in zip(self.periods, self._offsets, strict=True)
            if key in dict(period.sources)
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
