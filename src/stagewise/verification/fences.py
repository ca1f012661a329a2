"""Adaptive fences: which results of a sealed cohort are flagged.

Every statistic gives one vote to each worker, so a fast worker cannot own it. A fence surrounds
both the baseline's center and the cohort's. The first protects an honest minority from hostile
peers, and the second absorbs drift, so that a baseline which lags cannot stop the run.
"""

import math
from abc import ABC, abstractmethod
from typing import ClassVar, NamedTuple

import msgspec
import numpy as np

from stagewise.verification.features import SCORED_COUNT, Feature
from stagewise.verification.ranks import Cohort

DECAY = 0.5

SLOPE_FRACTION = 0.4
"""With its error terms, this fraction of the baseline's slope is the unit of the slope's fences.
Constant, random, stale and doubled tensors are all off by the whole slope."""
MIN_FENCES = np.array([np.inf, 0.8, 1.7, 1.6, 2.0, 2.0], np.float32)
"""By `Feature`, in natural logarithms. The slope has its own rule."""
SPREAD_MULTIPLE = 5.0
MAX_GAIN_EXCESS = 5.0
"""A gain that is higher than its center by this logarithm is a violation."""
RANK_TOLERANCES = np.array([0.005, 0.008, 0.03, 0.04, 0.1, 0.05], np.float32)
"""By `Feature`: about the 99th percentile of the difference between bfloat16 and float32."""
DIRECTION_TOLERANCE = 0.002
"""As a fraction of the update's norm. Rounding a matrix to bfloat16 changes it by 0.0017."""


class Statistics(msgspec.Struct, array_like=True):
    """The center and the mean absolute deviation of each feature."""

    centers: np.ndarray
    spreads: np.ndarray


class Flag(NamedTuple):
    """Why a result is dropped."""

    is_violation: bool
    """Whether it contradicts the structure of the model. Otherwise it is an outlier."""
    detail: str


class Tolerances(NamedTuple):
    """How much two honest devices can differ on the same task."""

    features: np.ndarray
    """In each ranked feature."""
    direction: float = 0.0
    """In the mean prediction error, along a unit vector."""


def compute_votes(features: np.ndarray, cohort: Cohort) -> np.ndarray:
    """Return each worker's median features [workers, features]."""
    ordered = np.sort(np.where(cohort.is_valid[..., None], features[cohort.rows], np.inf), 1)
    workers = np.arange(len(ordered))
    return (ordered[workers, (cohort.counts - 1) // 2] + ordered[workers, cohort.counts // 2]) / 2


def _select_medians(votes: np.ndarray, tie_breakers: np.ndarray | None) -> np.ndarray:
    """Return the column medians: between two middle votes, the point nearest `tie_breakers`."""
    ordered = np.sort(votes, 0)
    lower, upper = ordered[(len(votes) - 1) // 2], ordered[len(votes) // 2]
    if tie_breakers is None:
        return (lower + upper) / 2
    return np.minimum(np.maximum(tie_breakers, lower), upper)


def compute_statistics(
    features: np.ndarray, cohort: Cohort, tie_breakers: Statistics | None
) -> Statistics:
    centers = _select_medians(
        compute_votes(features, cohort), tie_breakers and tie_breakers.centers
    )
    deviations = np.abs(features[cohort.rows] - centers) * cohort.is_valid[..., None]
    mean_deviations = deviations.sum(1) / cohort.counts[:, None].astype(np.float32)
    return Statistics(
        centers, _select_medians(mean_deviations, tie_breakers and tie_breakers.spreads)
    )


class Fences(ABC):
    """The rules for one kind of result. A feature row starts with `feature_count` numbers."""

    feature_count: ClassVar[int]
    ranked_names: ClassVar[tuple[str, ...]]
    """The names of the leading features, on which workers are ranked."""

    @abstractmethod
    def get_tie_breakers(self, baseline: Statistics | None) -> Statistics | None:
        """Return what decides between two equal halves of a cohort."""

    @abstractmethod
    def get_rank_tolerances(self, current: Statistics) -> Tolerances:
        """Return the differences that the rank tests ignore."""

    @abstractmethod
    def find_flags(
        self,
        features: np.ndarray,
        cohort: Cohort,
        current: Statistics,
        baseline: Statistics | None,
        is_untrained: bool,
    ) -> dict[int, Flag]:
        """Return the flags of a cohort by row. `is_untrained`: the weights are still random."""

    @abstractmethod
    def find_shadow_flags(self, features: np.ndarray, baseline: Statistics) -> dict[int, Flag]:
        """Return the flags by row of results that have no cohort, and may be for old weights."""

    def update_baseline(
        self, baseline: Statistics | None, features: np.ndarray, cohort: Cohort
    ) -> Statistics:
        current = compute_statistics(features, cohort, self.get_tie_breakers(baseline))
        if baseline is None:
            return current
        return Statistics(
            DECAY * baseline.centers + (1 - DECAY) * current.centers,
            DECAY * baseline.spreads + (1 - DECAY) * current.spreads,
        )


class HandOffFences(Fences):
    """The rules for activations and input gradients."""

    feature_count = len(Feature)
    ranked_names = tuple(item.name.lower().replace("_", " ") for item in Feature)[:SCORED_COUNT]

    def __init__(self, is_residual: bool) -> None:
        """`is_residual` is False at the end stages, where the reference is only a table lookup."""
        self._is_residual = is_residual
        self._outlier_distance, self._violation_distance = (
            (0.8, 1.1) if is_residual else (1.35, 1.7)
        )

    def get_tie_breakers(self, baseline: Statistics | None) -> Statistics | None:
        return baseline

    def get_rank_tolerances(self, current: Statistics) -> Tolerances:
        features = RANK_TOLERANCES.copy()
        features[Feature.SLOPE] += 0.3 * current.centers[Feature.SLOPE_ERROR]
        update_size = math.exp(current.centers[Feature.UPDATE_SIZE])
        return Tolerances(features, DIRECTION_TOLERANCE * update_size)

    def find_flags(
        self,
        features: np.ndarray,
        cohort: Cohort,
        current: Statistics,
        baseline: Statistics | None,
        is_untrained: bool,
    ) -> dict[int, Flag]:
        reference = baseline or current
        spreads = np.maximum(current.spreads, reference.spreads)
        upper = np.maximum(current.centers, reference.centers)
        lower = np.minimum(current.centers, reference.centers)
        deviations = np.maximum(features - upper, lower - features)
        slope_units = _compute_slope_units(features, reference.centers, spreads)
        excesses = deviations[:, :SCORED_COUNT] / _compute_fences(features, current, spreads)
        slope_distances = deviations[:, Feature.SLOPE] / slope_units
        excesses[:, Feature.SLOPE] = slope_distances / self._outlier_distance
        flags = {}
        for row in np.flatnonzero(excesses.max(1) > 1).tolist():
            column = int(excesses[row].argmax())
            is_violation = baseline is not None and (
                slope_distances[row] > self._violation_distance
                or features[row, Feature.GAIN] > upper[Feature.GAIN] + MAX_GAIN_EXCESS
            )
            detail = self._describe_feature(features[row], column, current.centers[column])
            flags[row] = Flag(
                bool(is_violation), f"{detail}, {excesses[row, column]:.1f} fences away"
            )
        if self._is_residual and baseline is not None:
            flags |= self._find_slope_violations(features, baseline.centers, spreads)
        elif is_untrained:
            # Random weights are uncorrelated with the identity, so the expected slope is 1.
            flags |= self._find_slope_violations(features, np.ones(1), np.zeros(1))
        return flags

    def find_shadow_flags(self, features: np.ndarray, baseline: Statistics) -> dict[int, Flag]:
        if not self._is_residual:
            return {}
        return self._find_slope_violations(features, baseline.centers, baseline.spreads)

    def _find_slope_violations(
        self, features: np.ndarray, centers: np.ndarray, spreads: np.ndarray
    ) -> dict[int, Flag]:
        """Apply the absolute rule, which holds even if all workers agree with each other."""
        slope = centers[Feature.SLOPE]
        limits = self._violation_distance * _compute_slope_units(features, centers, spreads)
        return {
            row: Flag(
                True,
                f"{self._describe_feature(features[row], Feature.SLOPE, slope)} "
                f"within {limits[row]:.2f}",
            )
            for row in np.flatnonzero(np.abs(features[:, Feature.SLOPE] - slope) > limits).tolist()
        }

    def _describe_feature(self, features: np.ndarray, column: int, center: float) -> str:
        name = self.ranked_names[column]
        return f"the {name} relative to the input was {features[column]:.2f}, expected {center:.2f}"


def _compute_slope_units(
    features: np.ndarray, centers: np.ndarray, spreads: np.ndarray
) -> np.ndarray:
    common = SLOPE_FRACTION * max(abs(centers[Feature.SLOPE]), 0.5) + 3 * spreads[Feature.SLOPE]
    return common + 3 * features[:, Feature.SLOPE_ERROR] + 0.5 * features[:, Feature.INVERSE_RANK]


def _compute_fences(features: np.ndarray, current: Statistics, spreads: np.ndarray) -> np.ndarray:
    """Return [rows, SCORED_COUNT]. Fences widen for an input that is unusual or repetitive."""
    novelties = np.abs(features[:, Feature.NOVELTY] - current.centers[Feature.NOVELTY])
    rank_ratios = features[:, Feature.INVERSE_RANK] / current.centers[Feature.INVERSE_RANK]
    widenings = novelties + 0.5 * np.log(np.maximum(rank_ratios, 1))
    return MIN_FENCES + SPREAD_MULTIPLE * spreads[:SCORED_COUNT] + widenings[:, None]
