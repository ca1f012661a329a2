"""The samples of a harness run: the configured data plus the scenario's irregular samples.

As in the sampler, a sample is a pure function of its ID, so a requeued sample is unchanged.
"""

import enum
from collections.abc import Sequence

import numpy as np

from stagewise.config import RunConfig
from stagewise.data.sampler import Sampler
from stagewise.testing.harness.scenario import Scenario

PADDING_TOKEN = 0
DUPLICATE_POOL_SIZE = 3
SOURCE_COUNT = 4


class SampleKind(enum.IntEnum):
    """The origin of a sample."""

    PADDED = 0
    DUPLICATED = 1
    RARE = 2
    ORDINARY = 3


class Workload(Sampler):
    """The coordinator's sampler. Validation samples are unchanged."""

    def __init__(self, config: RunConfig, scenario: Scenario) -> None:
        super().__init__(config)
        self._seed = config.training.seed
        self._vocabulary_size = config.model.vocabulary_size
        self._samples_per_source = scenario.data_change_interval * config.training.microbatch_count
        self._kind_boundaries = np.cumsum(
            [scenario.padded_fraction, scenario.duplicated_fraction, scenario.rare_fraction]
        )
        self._duplicates = super().get_samples(range(DUPLICATE_POOL_SIZE))

    def get_kinds(self, sample_ids: Sequence[int]) -> np.ndarray:
        """Return the `SampleKind` values. The golden-ratio sequence spreads each kind evenly."""
        positions = (np.asarray(sample_ids) + self._seed) * 0.6180339887498949 % 1
        return np.searchsorted(self._kind_boundaries, positions, side="right")

    def get_samples(self, sample_ids: Sequence[int]) -> np.ndarray:
        samples = super().get_samples(sample_ids)
        if self._samples_per_source:
            self._change_source(samples, np.asarray(sample_ids))
        kinds = self.get_kinds(sample_ids)
        for row in np.flatnonzero(kinds != SampleKind.ORDINARY).tolist():
            generator = np.random.default_rng([self._seed, sample_ids[row]])
            if kinds[row] == SampleKind.PADDED:
                samples[row, generator.integers(samples.shape[1]) :] = PADDING_TOKEN
            elif kinds[row] == SampleKind.DUPLICATED:
                samples[row] = generator.choice(self._duplicates)
            else:
                samples[row] = self._vocabulary_size - 1 - samples[row] % 64
        return samples

    def _change_source(self, samples: np.ndarray, sample_ids: np.ndarray) -> None:
        """Cycle through the text, decimal digits, reversed text and text with shifted token IDs."""
        sources = sample_ids // self._samples_per_source % SOURCE_COUNT
        samples[sources == 1] = ord("0") + samples[sources == 1].cumsum(axis=1) % 10
        samples[sources == 2] = samples[sources == 2, ::-1]
        samples[sources == 3] += 37
        samples %= self._vocabulary_size
