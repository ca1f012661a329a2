"""Adaptive fences: which results of a sealed cohort are flagged.

Every statistic gives one vote to each worker, so a fast worker cannot own it. A fence surrounds
both the baseline's center and the cohort's. The first protects an honest minority from hostile
peers, and the second absorbs drift, so that a baseline which lags cannot stop the run.
"""

from abc import ABC, abstractmethod
from typing import ClassVar

import numpy as np

from stagewise.detection.hand_offs.baseline import Statistics
from stagewise.detection.hand_offs.cohort import Cohort
from stagewise.detection.hand_offs.observation import Flag

DECAY = 0.5
MIN_SHARE_SIZE = 3


def update_average(average: np.ndarray | None, values: np.ndarray) -> np.ndarray:
    return values if average is None else DECAY * average + (1 - DECAY) * values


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
        compute_votes(features, cohort), None if tie_breakers is None else tie_breakers.centers
    )
    deviations = np.abs(features[cohort.rows] - centers) * cohort.is_valid[..., None]
    mean_deviations = deviations.sum(1) / cohort.counts[:, None].astype(np.float32)
    return Statistics(
        centers,
        _select_medians(mean_deviations, None if tie_breakers is None else tie_breakers.spreads),
    )


def expand_share_flags(share_flags: dict[int, Flag], cohort: Cohort) -> dict[int, Flag]:
    """Turn flags on votes into flags on all rows of those workers whose share is large enough."""
    return {
        row: flag
        for worker, flag in share_flags.items()
        if cohort.counts[worker] >= MIN_SHARE_SIZE
        for row in cohort.groups[worker]
    }


def extend_violations(flags: dict[int, Flag], cohort: Cohort) -> dict[int, Flag]:
    """Flag the rest of each share that is at least half violations.

    Some inputs vary too little to expose an attack, and passing those would also hide its rate.
    """
    extended: dict[int, Flag] = {}
    for rows in cohort.groups if flags else ():
        violations = [flags[row] for row in rows if row in flags and flags[row].is_violation]
        if len(violations) >= max(MIN_SHARE_SIZE, len(rows) / 2):
            extended |= dict.fromkeys(rows, violations[0])
    return extended


class Fences(ABC):
    """The rules for one kind of result. A feature row starts with `feature_count` numbers."""

    has_absolute_rules = False
    """Whether violations follow from the model's structure. Otherwise they are far outliers."""
    max_weight_change: ClassVar[float]
    """The baseline is ignored while the stage's weights differ from its by this fraction."""
    feature_count: ClassVar[int]
    ranked_names: ClassVar[tuple[str, ...]]
    """The names of the leading features, on which workers are ranked."""

    @abstractmethod
    def get_tie_breakers(self, baseline: Statistics | None) -> Statistics | None:
        """Return what decides between two equal halves of a cohort."""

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

    def get_max_weight_change(self, baseline: Statistics | None) -> float:
        return self.max_weight_change

    def update_baseline(
        self, baseline: Statistics | None, features: np.ndarray, cohort: Cohort
    ) -> Statistics:
        current = compute_statistics(features, cohort, self.get_tie_breakers(baseline))
        if baseline is None:
            return current
        return Statistics(
            update_average(baseline.centers, current.centers),
            update_average(baseline.spreads, current.spreads),
        )
