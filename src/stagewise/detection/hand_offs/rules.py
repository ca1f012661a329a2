"""The two rules that flag results: one compares them with their cohort, one with the baseline.

The cohort rule is narrow, because an outlier is only repeated by peers. The baseline rule holds
even if all workers agree, so its errors would stall the run. It is wide, and widens with all that
makes the baseline less relevant. journal/statistical-checks.md has the measurements.
"""

from collections import Counter
from collections.abc import Mapping, Sequence
from enum import IntEnum
from math import inf
from typing import NamedTuple

import numpy as np

from stagewise.detection.hand_offs.baseline import Statistics
from stagewise.detection.hand_offs.cohort import compute_statistics
from stagewise.detection.hand_offs.features import Feature
from stagewise.detection.hand_offs.losses import LossFeature
from stagewise.detection.hand_offs.observation import Flag
from stagewise.model.layout import StageLayout

SPREAD_MULTIPLE = 6.0
MIN_SHARE_FLAG_COUNT = 3
"""Fewer deviating results of one worker may all be rare data."""


class Thresholds(NamedTuple):
    """The narrowest thresholds for one kind of result, as distances from a center."""

    cohort: Mapping[IntEnum, float]
    baseline: Mapping[IntEnum, tuple[float, float]]
    """Below and above the center."""
    invariant: Feature | None = None
    """The model's structure fixes this feature, so a single deviating result is a violation."""


ACTIVATION_THRESHOLDS = Thresholds(
    cohort={
        Feature.SLOPE: 0.1,
        Feature.GAIN: 0.2,
        Feature.UPDATE_SIZE: 0.6,
        Feature.WORST_ERROR: 0.8,
    },
    baseline={Feature.SLOPE: (0.32, 0.32), Feature.UPDATE_SIZE: (1.3, inf)},
    invariant=Feature.SLOPE,
)
GRADIENT_THRESHOLDS = ACTIVATION_THRESHOLDS._replace(baseline={Feature.SLOPE: (0.32, 0.32)})
LAST_STAGE_THRESHOLDS = Thresholds(ACTIVATION_THRESHOLDS.cohort, {Feature.SLOPE: (0.42, 0.42)})
FIRST_STAGE_THRESHOLDS = GRADIENT_THRESHOLDS._replace(invariant=None)
LOSS_THRESHOLDS = Thresholds(
    cohort={LossFeature.CORRELATION: 0.2, LossFeature.NORMALIZER: 0.3},
    baseline={LossFeature.CORRELATION: (0.24, inf), LossFeature.NORMALIZER: (0.7, 0.7)},
)


def select_thresholds(layout: StageLayout, is_forward: bool) -> Thresholds:
    """At an end stage, no residual connection joins the result to its reference."""
    if layout.is_last:
        return LOSS_THRESHOLDS if is_forward else LAST_STAGE_THRESHOLDS
    if layout.is_first:
        return FIRST_STAGE_THRESHOLDS
    return ACTIVATION_THRESHOLDS if is_forward else GRADIENT_THRESHOLDS


def find_cohort_outliers(
    features: np.ndarray, worker_ids: Sequence[int], thresholds: Thresholds
) -> dict[int, Flag]:
    """Return flags by row. If two equal halves of the cohort differ, both are outliers."""
    lower_medians, upper_medians, spreads = compute_statistics(features, worker_ids)
    flags: dict[int, Flag] = {}
    for feature, min_threshold in thresholds.cohort.items():
        threshold = min_threshold + SPREAD_MULTIPLE * spreads[feature]
        limits = upper_medians[feature] - threshold, lower_medians[feature] + threshold
        flags = _flag_rows(features, feature, *limits, is_violation=False) | flags
    return flags


def can_flag_doubled_losses(centers: np.ndarray, spreads: np.ndarray) -> bool:
    """Return whether doubling a loss moves it well beyond the cohort rule's threshold."""
    feature = LossFeature.NORMALIZER
    mean_loss = centers[feature] - centers[LossFeature.MEAN_ALIGNMENT]
    return bool(
        mean_loss > LOSS_THRESHOLDS.cohort[feature] + 1.5 * SPREAD_MULTIPLE * spreads[feature]
    )


def find_baseline_flags(
    features: np.ndarray,
    worker_ids: Sequence[int],
    baseline: Statistics,
    widenings: np.ndarray,
    thresholds: Thresholds,
) -> dict[int, Flag]:
    """Return flags by row. `widenings` holds the fraction to add to each row's thresholds.

    Rare data does not explain deviations in most of a share or of the cohort. Those are violations.
    """
    flags: dict[int, Flag] = {}
    for feature, (below, above) in thresholds.baseline.items():
        center = baseline.centers[feature]
        factors = 1 + widenings + SPREAD_MULTIPLE * baseline.spreads[feature]
        limits = center - below * factors, center + above * factors
        flags = _flag_rows(features, feature, *limits, feature is thresholds.invariant) | flags
    share_sizes, flag_counts = Counter(worker_ids), Counter(worker_ids[row] for row in flags)
    for row, flag in flags.items():
        min_count = max(MIN_SHARE_FLAG_COUNT, share_sizes[worker_ids[row]] // 2 + 1)
        if 2 * len(flags) > len(features) or flag_counts[worker_ids[row]] >= min_count:
            flags[row] = Flag(True, flag.detail)
    return flags


def _flag_rows(
    features: np.ndarray, feature: IntEnum, lower: np.ndarray, upper: np.ndarray, is_violation: bool
) -> dict[int, Flag]:
    """Flag the rows in which `feature` is below `lower` or above `upper`."""
    values, name = features[:, feature], feature.name.lower().replace("_", " ")
    is_low = values < lower
    limits = np.where(is_low, lower, upper)
    return {
        row: Flag(
            is_violation,
            f"the {name} relative to the input is {values[row]:.2f}, "
            f"expected at {'least' if is_low[row] else 'most'} {limits[row]:.2f}",
        )
        for row in np.flatnonzero(is_low | (values > upper)).tolist()
    }
