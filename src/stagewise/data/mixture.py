"""Interleaves sources in exact proportion to their weights, with random access.

The sources are the leaves of a binary tree. A subtree with the fraction `share` of its parent's
weight takes position `n` if `floor(n * share)` increments there, and that value is the position
within the subtree. The other positions are renumbered and passed to its sibling.
"""

import itertools
from collections.abc import Sequence
from fractions import Fraction

import numpy as np

MAX_CHAIN_LENGTH = 32
"""A range of at most this many sources splits off its first source, and a longer one is halved.
The shape of the tree defines the order of samples, so a change would reorder a resumed run."""
POINT_OFFSET = 0.6180339887
"""Keeps the points of `spread_samples` off the bounds that round weights give."""


class Mixture:
    """Maps a sample ID to its source, in a time that is logarithmic in the number of sources."""

    def __init__(self, weights: Sequence[float]) -> None:
        # Every denominator is a power of 2, so the largest is a multiple of all others.
        denominator = max(Fraction(weight).denominator for weight in weights)
        integer_weights = (int(Fraction(weight) * denominator) for weight in weights)
        self._weight_sums = [0, *itertools.accumulate(integer_weights)]

    def locate_sample(self, sample_id: int) -> tuple[int, int]:
        """Returns the index of the source, and the number of its samples with a lower ID."""
        sums = self._weight_sums
        start, stop, position = 0, len(sums) - 1, int(sample_id)
        while stop - start > 1:
            middle = _split_range(start, stop)
            left_weight, total_weight = sums[middle] - sums[start], sums[stop] - sums[start]
            left_count, remainder = divmod(position * left_weight, total_weight)
            if remainder + left_weight >= total_weight:
                stop, position = middle, left_count
            else:
                start, position = middle, position - left_count
        return start, position

    def count_samples(
        self, sample_count: int, start: int = 0, stop: int | None = None
    ) -> list[int]:
        """Returns how many of the first samples of the sources `start:stop` each one has."""
        sums = self._weight_sums
        stop = len(sums) - 1 if stop is None else stop
        if stop - start == 1:
            return [sample_count]
        middle = _split_range(start, stop)
        left_count = sample_count * (sums[middle] - sums[start]) // (sums[stop] - sums[start])
        left = self.count_samples(left_count, start, middle)
        return left + self.count_samples(sample_count - left_count, middle, stop)


def spread_samples(weights: Sequence[float], sample_count: int) -> np.ndarray:
    """Returns the source index of each of a few samples, whatever the order of `weights`.

    `Mixture` rounds down at each level, so its first samples favor the last sources. This is a
    systematic sample instead: evenly spaced points, over the sources in the order of their weights.
    The points of a van der Corput sequence are evenly spaced in each prefix of a power of 2.
    """
    order = np.argsort(weights, kind="stable")
    bounds = np.cumsum(np.take(weights, order))
    points, indices = np.full(sample_count, POINT_OFFSET), np.arange(sample_count)
    for bit_index in range(sample_count.bit_length()):
        points += (indices >> bit_index & 1) / (2 << bit_index)
    return order[bounds[:-1].searchsorted(points % 1 * bounds[-1])]


def _split_range(start: int, stop: int) -> int:
    return start + 1 if stop - start <= MAX_CHAIN_LENGTH else (start + stop) // 2
