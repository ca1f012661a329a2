"""The fences for activations and input gradients.

The slope separates gross attacks from honest results: constant, random, stale and doubled tensors
are off by the whole slope. The other fences are wide, so that rare data passes. What stays inside
them is left to the checksum and the rank tests. Every fence widens for an unusual input, which may
be rare data or corruption that passed upstream. journal/hand-off-features.md has the measurements.
"""

import math
from collections import Counter
from typing import NamedTuple

import numpy as np

from stagewise.detection.hand_offs.baseline import Statistics
from stagewise.detection.hand_offs.cohort import Cohort
from stagewise.detection.hand_offs.features import SCORED_COUNT, Feature
from stagewise.detection.hand_offs.fences import Fences, expand_share_flags
from stagewise.detection.hand_offs.observation import Flag

FEATURE_NAMES = tuple(item.name.lower().replace("_", " ") for item in Feature)[:SCORED_COUNT]
SPREAD_MULTIPLE = 5.0
ABSOLUTE_SLOPE, ABSOLUTE_SHARE_SLOPE, ABSOLUTE_GAIN = 1.1, 0.8, 5.0
"""The limits around the baseline alone, in slope units and as a logarithm."""
END_STAGE_VIOLATION_SLOPE = 1.7
MAX_SMALL_COHORT_SIZE = 2
"""In workers. The center of such a cohort does not show that the stage has drifted."""
MIN_SHARE_SLOPE, MIN_SHARE_FRACTION = 0.4, 0.8
"""The narrowest slope limit for a share, and the fraction of the share that must be outside it."""
MAX_SKIPPED_UPDATE, MIN_VISIBLE_UPDATE = 0.16, 1.2
"""Log update sizes above the rounding level. Encoding the input again gives about 0.1."""
ORDINARY_SLOPE_ERROR, ORDINARY_INVERSE_RANK = 0.2, 0.5
"""Larger values indicate few distinct tokens. They widen the slope's fences and rank tolerances."""
ORDINARY_UPDATE_SPREAD = 0.1
"""Of the log update size. A larger spread lowers the update that is expected of one sample."""
MIN_RADIAL_FENCE, RADIAL_FRACTION = 0.02, 0.2
"""The fence of the radial component: a constant, and a fraction of the update's size."""
MIN_UPDATE_EXCESS = 1.0
"""A prediction error is flagged only if the log update size is this far above its center."""
MAX_GAIN_EXCESS = 3.0
"""A log gain that is this far beyond its upper fence is a violation."""


class Limits(NamedTuple):
    """The fences for one kind of hand-off. Slope limits are multiples of `_compute_slope_units`."""

    is_residual: bool
    """False at the end stages, where the reference is only a table lookup."""
    outlier_slope: float
    trusts_update_size: bool
    """Whether the baseline alone shows a skipped stage, even if the whole cohort skips it."""
    min_fences: tuple[float, ...]
    """For `Feature.GAIN` to `Feature.TOTAL_GAIN`, in natural logarithms."""
    small_cohort_slope: float = math.inf
    """At an end stage, the limit for a share around the baseline alone, if the cohort is small."""


ACTIVATION_LIMITS = Limits(True, 0.8, True, (1.0, 2.0, 1.8, 2.6, 2.0))
GRADIENT_LIMITS = Limits(True, 0.8, False, (2.0, 2.6, 2.6, 3.2, 3.0))
LAST_STAGE_LIMITS = Limits(False, 1.35, False, (2.2, 2.2, 1.8, 2.6, 2.6))
FIRST_STAGE_LIMITS = LAST_STAGE_LIMITS._replace(small_cohort_slope=0.9)
"""The median of an honest share has moved by 0.33 at the first stage, and by 0.79 at the last."""


class _SlopeBand(NamedTuple):
    """The expected slopes, and the unit of each row's distance from them."""

    baseline: float
    current: float
    units: np.ndarray
    max_lower_edge: float = math.inf


def _compute_input_shifts(features: np.ndarray, typical: Statistics) -> np.ndarray:
    return features[:, Feature.INPUT_SIZE] - typical.centers[Feature.INPUT_SIZE]


def _compute_novelties(features: np.ndarray, typical: Statistics) -> np.ndarray:
    """Return a logarithmic measure of how unusual or repetitive each reference is."""
    novelties = np.abs(features[:, Feature.NOVELTY] - typical.centers[Feature.NOVELTY])
    rank_ratios = features[:, Feature.INVERSE_RANK] / typical.centers[Feature.INVERSE_RANK]
    return novelties + 0.5 * np.log(np.maximum(rank_ratios, 1))


def _compute_gain_allowance(typical: Statistics) -> float:
    """Return the extra log gain to allow in a stage that gives a few tokens massive activations.

    In a padded or constant sample, every token can be one of those.
    """
    return 2 * max(typical.centers[Feature.TOTAL_GAIN] - typical.centers[Feature.GAIN], 0)


def _compute_slope_units(features: np.ndarray, typical: Statistics, spread: float) -> np.ndarray:
    """Return, for each row, about the largest honest deviation from the typical slope."""
    slope = typical.centers[Feature.SLOPE]
    # The slope's distance from 1 is inversely proportional to the input's norm.
    input_factors = np.expm1(np.abs(_compute_input_shifts(features, typical)))
    # Copies of one sample have no spread, however uncertain their slope is.
    spread += max(typical.centers[Feature.SLOPE_ERROR] - ORDINARY_SLOPE_ERROR, 0)
    return (
        (0.4 * max(abs(slope), 0.3) + 3 * spread)
        + 3 * features[:, Feature.SLOPE_ERROR]
        + 0.5 * features[:, Feature.INVERSE_RANK]
        + (0.5 * abs(1 - slope) + 0.05) * input_factors
    )


def _describe_feature(column: int, value: float, center: float, fence: float) -> str:
    return (
        f"the {FEATURE_NAMES[column]} relative to the input was {value:.2f}, "
        f"expected {center:.2f} within {fence:.2f}"
    )


def _find_slope_flags(
    slopes: np.ndarray, band: _SlopeBand, limits: float | np.ndarray, is_violation: bool
) -> dict[int, Flag]:
    """Flag the rows that are `limits` units outside the band."""
    fences = limits * band.units
    lower = min(band.baseline, band.current, band.max_lower_edge)
    upper = max(band.baseline, band.current)
    return {
        row: Flag(
            is_violation, _describe_feature(Feature.SLOPE, slopes[row], band.baseline, fences[row])
        )
        for row in np.flatnonzero(np.maximum(slopes - upper, lower - slopes) > fences).tolist()
    }


def _find_share_flags(
    slopes: np.ndarray, band: _SlopeBand, limits: np.ndarray, is_violation: bool, cohort: Cohort
) -> dict[int, Flag]:
    """Flag each share in which nearly all slopes are outside the worker's entry of `limits`."""
    workers, rows = np.nonzero(cohort.is_valid)[0], cohort.rows[cohort.is_valid]
    band = band._replace(units=band.units[rows])
    flags = _find_slope_flags(slopes[rows], band, limits[workers], is_violation)
    flag_counts = Counter(workers[sample] for sample in flags)
    share_flags = {
        workers[sample]: flag
        for sample, flag in flags.items()
        if flag_counts[workers[sample]] >= MIN_SHARE_FRACTION * cohort.counts[workers[sample]]
    }
    return expand_share_flags(share_flags, cohort)


def _find_share_violations(
    slopes: np.ndarray, band: _SlopeBand, limit: float, cohort: Cohort
) -> dict[int, Flag]:
    """Apply `limit` to each share around the baseline alone, whatever the cohort's center."""
    limits = np.full(len(cohort.counts), limit)
    return _find_share_flags(slopes, band._replace(current=band.baseline), limits, True, cohort)


class HandOffFences(Fences):
    """The rules for activations and input gradients."""

    max_weight_change = 1.0
    feature_count = len(Feature)
    ranked_names = FEATURE_NAMES

    def __init__(self, limits: Limits, rounding_energy: float) -> None:
        self.has_absolute_rules = limits.is_residual
        self._limits = limits
        self._rounding_size = 0.5 * math.log(rounding_energy)
        self._min_fences = np.array([np.inf, *limits.min_fences, np.inf], np.float32)

    def get_tie_breakers(self, baseline: Statistics | None) -> Statistics | None:
        return baseline

    def find_flags(
        self,
        features: np.ndarray,
        cohort: Cohort,
        current: Statistics,
        baseline: Statistics | None,
        is_untrained: bool,
    ) -> dict[int, Flag]:
        limits, reference = self._limits, baseline or current
        slopes = features[:, Feature.SLOPE]
        spread = max(reference.spreads[Feature.SLOPE], current.spreads[Feature.SLOPE])
        units = _compute_slope_units(features, reference, spread)
        band = _SlopeBand(reference.centers[Feature.SLOPE], current.centers[Feature.SLOPE], units)
        if limits.is_residual:  # A hostile majority can raise both centers.
            band = band._replace(max_lower_edge=1.0)
        share_limits = np.maximum(
            limits.outlier_slope / np.sqrt(cohort.counts + 1), MIN_SHARE_SLOPE
        )
        flags = _find_share_flags(slopes, band, share_limits, False, cohort)
        flags |= _find_slope_flags(slopes, band, limits.outlier_slope, False)
        flags |= self._find_outliers(features, current, reference)
        if limits.is_residual:
            typical = min(current, reference, key=lambda item: item.centers[Feature.UPDATE_SIZE])
            flags |= self._find_skips(features, typical)
        if is_untrained:
            # Random weights are uncorrelated with the identity, so the expected slope is 1.
            centers = current.centers.copy()
            centers[[Feature.SLOPE, Feature.GAIN, Feature.TOTAL_GAIN]] = 1, 0, 0
            untrained = Statistics(centers, current.spreads)
            return flags | self._find_absolute_flags(features, untrained, 0)
        if baseline is None:
            return flags
        if limits.is_residual:
            flags |= self._find_absolute_flags(features, baseline, spread)
            return flags | _find_share_violations(slopes, band, ABSOLUTE_SHARE_SLOPE, cohort)
        flags |= _find_slope_flags(slopes, band, END_STAGE_VIOLATION_SLOPE, True)
        if len(cohort.counts) <= MAX_SMALL_COHORT_SIZE:
            flags |= _find_share_violations(slopes, band, limits.small_cohort_slope, cohort)
        return flags

    def _find_absolute_flags(
        self, features: np.ndarray, baseline: Statistics, spread: float
    ) -> dict[int, Flag]:
        """Apply the rules that ignore the cohort's center, and so hold if all workers agree."""
        slope, gain = baseline.centers[[Feature.SLOPE, Feature.GAIN]]
        band = _SlopeBand(slope, slope, _compute_slope_units(features, baseline, spread))
        flags = self._find_skips(features, baseline) if self._limits.trusts_update_size else {}
        flags |= _find_slope_flags(features[:, Feature.SLOPE], band, ABSOLUTE_SLOPE, True)
        if self._limits.is_residual:
            # An output this large leaves too little of its input for a slope to be measured.
            fences = np.abs(_compute_input_shifts(features, baseline))
            fences += ABSOLUTE_GAIN + _compute_gain_allowance(baseline)
            for row in np.flatnonzero(features[:, Feature.GAIN] > gain + fences).tolist():
                values = features[row, Feature.GAIN], gain, fences[row]
                flags[row] = Flag(True, _describe_feature(Feature.GAIN, *values))
        return flags

    def _find_skips(self, features: np.ndarray, typical: Statistics) -> dict[int, Flag]:
        """Flag the results that equal their input, if a visible update is expected.

        They are only outliers, because nothing in the model keeps an update from vanishing.
        """
        is_skipped = features[:, Feature.UPDATE_SIZE] < self._rounding_size + MAX_SKIPPED_UPDATE
        if not is_skipped.any():
            return {}
        update = typical.centers[Feature.UPDATE_SIZE]
        expected_updates = update - np.maximum(_compute_input_shifts(features, typical), 0)
        expected_updates -= SPREAD_MULTIPLE * max(
            typical.spreads[Feature.UPDATE_SIZE] - ORDINARY_UPDATE_SPREAD, 0
        )
        # The baseline says less about the update of a novel input.
        expected_updates -= 3 * np.maximum(_compute_novelties(features, typical) - 0.4, 0)
        is_skipped &= expected_updates > self._rounding_size + MIN_VISIBLE_UPDATE
        detail = f"the result equals its input, expected a difference of {math.exp(update):.1%}"
        return dict.fromkeys(np.flatnonzero(is_skipped).tolist(), Flag(False, detail))

    def _compute_fences(
        self, features: np.ndarray, current: Statistics, reference: Statistics
    ) -> np.ndarray:
        """Return the fences [rows, SCORED_COUNT] of the features after the slope."""
        spreads = np.maximum(current.spreads, reference.spreads)[:SCORED_COUNT]
        novelties = _compute_novelties(features, current)
        widenings = novelties + np.abs(_compute_input_shifts(features, current))
        fences = self._min_fences + SPREAD_MULTIPLE * spreads + widenings[:, None]
        # A large output shrinks the normalized reference, which must not excuse its own gain.
        fences[:, Feature.GAIN] -= np.maximum(novelties - 1, 0)
        fences[:, Feature.GAIN] += max(map(_compute_gain_allowance, (current, reference)))
        if self._limits.is_residual:
            update_sizes = np.exp(features[:, Feature.UPDATE_SIZE] + widenings)
            radial_fence = MIN_RADIAL_FENCE + 8 * spreads[Feature.RADIAL]
            fences[:, Feature.RADIAL] = radial_fence + RADIAL_FRACTION * update_sizes
        return fences

    def _find_outliers(
        self, features: np.ndarray, current: Statistics, reference: Statistics
    ) -> dict[int, Flag]:
        fences = self._compute_fences(features, current, reference)
        excesses = features - np.maximum(current.centers, reference.centers)
        deficits = np.minimum(current.centers, reference.centers) - features
        ratios = np.maximum(excesses, deficits)[:, :SCORED_COUNT] / fences
        if self._limits.is_residual:
            # The prediction also fails on rare data, but then the update has its usual size.
            has_usual_size = excesses[:, Feature.UPDATE_SIZE] < MIN_UPDATE_EXCESS
            ratios[has_usual_size, Feature.ERROR : Feature.WORST_ERROR + 1] = 0
        flags = {}
        for row in np.flatnonzero(ratios.max(1) > 1).tolist():
            is_violation = excesses[row, Feature.GAIN] > fences[row, Feature.GAIN] + MAX_GAIN_EXCESS
            column = Feature.GAIN if is_violation else int(ratios[row].argmax())
            values = features[row, column], current.centers[column], fences[row, column]
            flags[row] = Flag(bool(is_violation), _describe_feature(column, *values))
        return flags
