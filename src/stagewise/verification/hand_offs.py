"""The fences for activations and input gradients.

The slope separates gross attacks from honest results: constant, random, stale and doubled tensors
are off by the whole slope. The other fences are wide, so that rare data passes. What stays inside
them is left to the checksum and the rank tests. journal/hand-off-features.md has the measurements.
"""

import math
from collections import Counter
from typing import NamedTuple

import numpy as np

from stagewise.verification.features import SCORED_COUNT, Feature
from stagewise.verification.fences import (
    Fences,
    Flag,
    Statistics,
    Tolerances,
    expand_share_flags,
)
from stagewise.verification.ranks import Cohort

SPREAD_MULTIPLE = 5.0
MAX_SKIPPED_UPDATE, MIN_VISIBLE_UPDATE = 0.16, 0.55
"""Log update sizes above the rounding level. Encoding the input again gives about 0.1."""
MIN_SHARE_SLOPE = 0.4
MIN_SHARE_FRACTION = 0.8
MIN_UPDATE_EXCESS = 1.0
MAX_GAIN_EXCESS = 5.0
"""A gain that is higher than its center by this logarithm is a violation."""
RANK_TOLERANCES = np.array([0.005, 0.008, 0.03, 0.04, 0.1, 0.05, 0.005], np.float32)
"""By `Feature`: about the 99th percentile of the difference between bfloat16 and float32."""
DIRECTION_TOLERANCE = 0.002
"""As a fraction of the update's norm. Rounding a matrix to bfloat16 changes it by 0.0017."""


class Limits(NamedTuple):
    """The fences for one kind of hand-off. Slope limits are multiples of `_compute_slope_units`."""

    is_residual: bool
    """False at the end stages, where the reference is only a table lookup."""
    outlier_slope: float
    violation_slope: float
    min_skipped_update: float
    """A skipped stage is a violation if the baseline's log update size is this far above rounding."""
    min_fences: tuple[float, ...]
    """For each scored `Feature` after the slope, in natural logarithms. Infinite: no fence."""


ACTIVATION_LIMITS = Limits(True, 0.8, 1.1, 1.2, (1.0, 2.0, 1.8, 2.6, 2.0, math.inf))
GRADIENT_LIMITS = Limits(True, 0.8, 1.1, math.inf, (1.2, 2.6, 2.6, 3.2, 3.0, math.inf))
END_STAGE_LIMITS = Limits(False, 1.35, 1.7, math.inf, (2.2, 2.2, 1.8, 2.6, 2.6, math.inf))


def _compute_slope_units(features: np.ndarray, slope: float, spread: float) -> np.ndarray:
    """Return, for each row, about the largest honest deviation from `slope`."""
    common = 0.4 * max(abs(slope), 0.3) + 3 * spread
    return common + 3 * features[:, Feature.SLOPE_ERROR] + 0.5 * features[:, Feature.INVERSE_RANK]


def _compute_widenings(features: np.ndarray, typical: Statistics) -> np.ndarray:
    """Return a logarithmic measure of how unusual or repetitive each input is."""
    novelties = np.abs(features[:, Feature.NOVELTY] - typical.centers[Feature.NOVELTY])
    rank_ratios = features[:, Feature.INVERSE_RANK] / typical.centers[Feature.INVERSE_RANK]
    return novelties + 0.5 * np.log(np.maximum(rank_ratios, 1))


def _describe_feature(features: np.ndarray, column: int, center: float, fence: float) -> str:
    return (
        f"the {HandOffFences.ranked_names[column]} relative to the input was "
        f"{features[column]:.2f}, expected {center:.2f} within {fence:.2f}"
    )


def _find_slope_flags(
    features: np.ndarray,
    slopes: tuple[float, float],
    spread: float,
    limit: float | np.ndarray,
    is_violation: bool,
) -> dict[int, Flag]:
    """Flag the rows that are `limit` units outside `slopes`: the baseline's and the cohort's."""
    fences = limit * _compute_slope_units(features, slopes[0], spread)
    values = features[:, Feature.SLOPE]
    is_outside = np.maximum(values - max(slopes), min(slopes) - values) > fences
    return {
        row: Flag(
            is_violation, _describe_feature(features[row], Feature.SLOPE, slopes[0], fences[row])
        )
        for row in np.flatnonzero(is_outside).tolist()
    }


class HandOffFences(Fences):
    """The rules for activations and input gradients."""

    feature_count = len(Feature)
    ranked_names = tuple(item.name.lower().replace("_", " ") for item in Feature)[:SCORED_COUNT]

    def __init__(self, limits: Limits, rounding_energy: float) -> None:
        self._rounding_size = 0.5 * math.log(rounding_energy)
        self._limits = limits
        self._min_fences = np.array([np.inf, *limits.min_fences], np.float32)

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
        limits, reference = self._limits, baseline or current
        slopes = float(reference.centers[Feature.SLOPE]), float(current.centers[Feature.SLOPE])
        spread = float(max(reference.spreads[Feature.SLOPE], current.spreads[Feature.SLOPE]))
        flags = self._find_share_flags(features, cohort, slopes, spread)
        flags |= _find_slope_flags(features, slopes, spread, limits.outlier_slope, False)
        flags |= self._find_outliers(features, current, reference)
        typical_update = min(
            current.centers[Feature.UPDATE_SIZE], reference.centers[Feature.UPDATE_SIZE]
        )
        if limits.is_residual and typical_update > self._rounding_size + MIN_VISIBLE_UPDATE:
            flags |= self._find_skips(features, current, False)
        if baseline is not None:
            flags |= self._find_skip_violations(features, baseline)
        if is_untrained:
            # Random weights are uncorrelated with the identity, so the expected slope is 1.
            slopes, spread = (1.0, 1.0), 0.0
        elif baseline is None:
            return flags
        elif limits.is_residual:
            # This rule ignores the cohort's center: it holds even if all workers agree.
            slopes = slopes[0], slopes[0]
        return flags | _find_slope_flags(features, slopes, spread, limits.violation_slope, True)

    def find_shadow_flags(self, features: np.ndarray, baseline: Statistics) -> dict[int, Flag]:
        if not self._limits.is_residual:
            return {}
        slope, spread = baseline.centers[Feature.SLOPE], baseline.spreads[Feature.SLOPE]
        return self._find_skip_violations(features, baseline) | _find_slope_flags(
            features, (slope, slope), spread, self._limits.violation_slope, True
        )

    def _find_skip_violations(self, features: np.ndarray, baseline: Statistics) -> dict[int, Flag]:
        update = baseline.centers[Feature.UPDATE_SIZE] - self._rounding_size
        is_visible = update > self._limits.min_skipped_update
        return self._find_skips(features, baseline, True) if is_visible else {}

    def _find_skips(
        self, features: np.ndarray, typical: Statistics, is_violation: bool
    ) -> dict[int, Flag]:
        """Flag the results that equal an ordinary input, up to encoding it again."""
        is_skipped = features[:, Feature.UPDATE_SIZE] < self._rounding_size + MAX_SKIPPED_UPDATE
        if not is_skipped.any():
            return {}
        is_skipped &= _compute_widenings(features, typical) < 0.5
        size = math.exp(typical.centers[Feature.UPDATE_SIZE])
        detail = f"the result equals its input, expected a relative difference of {size:.2f}"
        return dict.fromkeys(np.flatnonzero(is_skipped).tolist(), Flag(is_violation, detail))

    def _find_share_flags(
        self, features: np.ndarray, cohort: Cohort, slopes: tuple[float, float], spread: float
    ) -> dict[int, Flag]:
        """Flag a whole share if nearly all of its slopes are outside a narrower fence."""
        limits = np.maximum(
            self._limits.outlier_slope / np.sqrt(cohort.counts + 1), MIN_SHARE_SLOPE
        )
        workers = np.nonzero(cohort.is_valid)[0]
        samples = features[cohort.rows[cohort.is_valid]]
        flags = _find_slope_flags(samples, slopes, spread, limits[workers], False)
        counts = Counter(workers[sample] for sample in flags)
        share_flags = {
            workers[sample]: flag
            for sample, flag in flags.items()
            if counts[workers[sample]] >= MIN_SHARE_FRACTION * cohort.counts[workers[sample]]
        }
        return expand_share_flags(share_flags, cohort)

    def _find_outliers(
        self, features: np.ndarray, current: Statistics, reference: Statistics
    ) -> dict[int, Flag]:
        """Apply the fences after the slope's. They widen for an unusual or repetitive input."""
        widenings = _compute_widenings(features, current)
        spreads = np.maximum(current.spreads, reference.spreads)[:SCORED_COUNT]
        fences = self._min_fences + SPREAD_MULTIPLE * spreads + widenings[:, None]
        excesses = features - np.maximum(current.centers, reference.centers)
        deficits = np.minimum(current.centers, reference.centers) - features
        ratios = np.maximum(excesses, deficits)[:, :SCORED_COUNT] / fences
        if self._limits.is_residual:
            # The prediction also fails on rare data, but then the update has its usual size.
            has_usual_size = excesses[:, Feature.UPDATE_SIZE] < MIN_UPDATE_EXCESS
            ratios[has_usual_size, Feature.ERROR : Feature.WORST_ERROR + 1] = 0
        is_violation = (
            excesses[:, Feature.GAIN] > MAX_GAIN_EXCESS + SPREAD_MULTIPLE * spreads[Feature.GAIN]
        )
        flags = {}
        for row in np.flatnonzero((ratios.max(1) > 1) | is_violation).tolist():
            column = Feature.GAIN if is_violation[row] else int(ratios[row].argmax())
            center, fence = current.centers[column], fences[row, column]
            detail = _describe_feature(features[row], column, center, fence)
            flags[row] = Flag(bool(is_violation[row]), detail)
        return flags
