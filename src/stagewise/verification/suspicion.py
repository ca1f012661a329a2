"""Selects the workers whose results get a second opinion. Nothing here is evidence.

A worker is *suspected* when its ranks stay on one side of the cohort, by a limit that honest
workers also reach now and then. At the last stage, where the fences are weakest, a share is
*doubted* unless its own features make a gross error implausible.
"""

import heapq
import math
from collections.abc import Iterable
from itertools import compress
from typing import NamedTuple

import numpy as np

from stagewise.verification.features import Feature
from stagewise.verification.fences import Statistics, compute_votes
from stagewise.verification.losses import LossFeature, find_comparable_inputs
from stagewise.verification.ranks import Cohort

SUSPICION_THRESHOLD = 4.0
LAST_STAGE_SUSPICION_THRESHOLD = 2.0
"""The features are weakest there, and second opinions end long before the backward pass does."""
SUSPICION_ALLOWANCE = 0.4
"""Subtracted from each standard score, so that an honest worker's sum returns to zero."""
MAX_SUSPECT_COUNT = 2
MIN_RANK_DEVIATION = 0.01

MAX_SLOPE_RATIO = 1.25
MIN_CORRELATION_SCORE = 5.5
"""In standard errors. Unrelated losses reach it with a probability below 1e-7."""
MIN_PLAUSIBLE_SCORE = 4.0
"""Enough if nobody can give a second opinion. Unrelated losses reach it once in 1,000 shares."""
MAX_CORRELATION_SHORTFALL = 1.5
"""In standard errors below the cohort, for a share of one. A larger share has more outliers."""
MAX_LOSS_SHIFT = 0.25
"""Of the log deviation of a share's losses, from the typical one."""
MAX_BASELINE_SHORTFALL = 2.5
"""In standard errors of one sample."""
ORDINARY_SPREAD = 0.15
"""Of the correlation, on natural text."""
FIRST_CORRELATION = 0.95
"""Stands in for the baseline. It is typical of random initial weights."""


class Doubts(NamedTuple):
    """The shares of one cohort that need a second opinion."""

    worker_ids: list[int]
    priorities: np.ndarray
    """For each row. Those of a doubted share with the highest values are repeated."""
    implausible_worker_ids: list[int]
    """The doubted workers whose share is dropped if nobody can give a second opinion."""


class SuspicionLog:
    """A CUSUM of each worker's mean rank in each rank test. It is not stored."""

    def __init__(self) -> None:
        self._scores: dict[int, np.ndarray] = {}

    def add_cohort(self, cohort: Cohort, higher_counts: np.ndarray) -> None:
        """`higher_counts` is [tests, workers, slots], as `count_higher_scores` returns it."""
        peer_counts = cohort.counts.sum() - cohort.counts
        set_sizes = peer_counts[:, None] + np.arange(1, cohort.rows.shape[1] + 1)
        ranks = np.minimum(higher_counts / set_sizes, 1)
        # The rounding tolerances compress the ranks, so their mean and deviation are measured.
        valid_ranks = ranks[:, cohort.is_valid]
        deviations = (valid_ranks.mean(1)[:, None, None] - ranks) * cohort.is_valid
        standard_scores = deviations.sum(2).T / np.sqrt(cohort.counts)[:, None]
        standard_scores /= valid_ranks.std(1) + MIN_RANK_DEVIATION
        for worker_id, scores in zip(cohort.worker_ids, standard_scores, strict=True):
            previous = self._scores.get(worker_id, 0)
            self._scores[worker_id] = np.maximum(previous + scores - SUSPICION_ALLOWANCE, 0)

    def take_suspects(self, worker_ids: Iterable[int], threshold: float) -> list[int]:
        """Return the most suspected of `worker_ids`, and reset their scores."""
        peaks = [
            (peak, worker_id)
            for worker_id in worker_ids
            if worker_id in self._scores and (peak := self._scores[worker_id].max()) > threshold
        ]
        suspect_ids = [worker_id for _, worker_id in heapq.nlargest(MAX_SUSPECT_COUNT, peaks)]
        for worker_id in suspect_ids:
            del self._scores[worker_id]
        return suspect_ids

    def forget_worker(self, worker_id: int) -> None:
        self._scores.pop(worker_id, None)


def find_doubted_gradients(features: np.ndarray, cohort: Cohort, _: Statistics | None) -> Doubts:
    """Doubt each share that may be scaled up, for its largest slopes."""
    slopes = compute_votes(features, cohort)[:, Feature.SLOPE]
    is_doubted = slopes > MAX_SLOPE_RATIO * _select_lower_median(slopes)
    return Doubts(list(compress(cohort.worker_ids, is_doubted)), features[:, Feature.SLOPE], [])


def find_doubted_losses(
    features: np.ndarray, cohort: Cohort, baseline: Statistics | None
) -> Doubts:
    """Doubt each share whose losses do not clearly correlate with the inputs."""
    correlations = _transform_correlations(features[:, LossFeature.CORRELATION])
    # The inverse standard error of a transformed correlation. Equal labels have similar losses.
    precisions = np.sqrt(np.maximum(features[:, LossFeature.LABEL_COUNT] - 3, 1))
    scores = correlations * precisions
    shortfalls = (np.median(correlations) - correlations) * np.maximum(precisions, 2)
    shortfalls[scores >= MIN_CORRELATION_SCORE] = 0
    deviations = compute_votes(features, cohort)[:, LossFeature.DEVIATION]
    shifts = np.abs(deviations - _select_lower_median(deviations)).tolist()
    # Another worker's share shows what is plausible, even if the inputs are unlike the baseline's.
    best_correlation = compute_votes(correlations[:, None], cohort).max()
    expected = np.maximum(_predict_correlations(features, baseline), best_correlation)
    expected_shortfalls = (expected - correlations) * precisions
    doubts = Doubts([], shortfalls, [])
    for worker_id, rows, shift in zip(cohort.worker_ids, cohort.groups, shifts, strict=True):
        score = np.median(scores[rows]) * math.sqrt(len(rows))
        has_outlier = shortfalls[rows].max() > MAX_CORRELATION_SHORTFALL + math.log(len(rows)) / 2
        if score < MIN_CORRELATION_SCORE or has_outlier or shift > MAX_LOSS_SHIFT:
            doubts.worker_ids.append(worker_id)
        if (
            score < MIN_PLAUSIBLE_SCORE
            and np.median(expected_shortfalls[rows]) > MAX_BASELINE_SHORTFALL
        ):
            doubts.implausible_worker_ids.append(worker_id)
    return doubts


def _predict_correlations(features: np.ndarray, baseline: Statistics | None) -> np.ndarray:
    """Return the transformed correlation that `baseline` expects of each row, or else -inf."""
    if baseline is None:
        return _transform_correlations(np.full(len(features), FIRST_CORRELATION))
    excess_spread = max(baseline.spreads[LossFeature.CORRELATION] - ORDINARY_SPREAD, 0)
    typical = _transform_correlations(baseline.centers[LossFeature.CORRELATION] - 3 * excess_spread)
    return np.where(find_comparable_inputs(features, baseline.centers), typical, -np.inf)


def _transform_correlations(correlations: np.ndarray) -> np.ndarray:
    """Apply Fisher's transformation, after which a correlation is about normally distributed."""
    return np.arctanh(np.clip(correlations, -0.99, 0.99))


def _select_lower_median(values: np.ndarray) -> float:
    return float(np.sort(values)[(len(values) - 1) // 2])
