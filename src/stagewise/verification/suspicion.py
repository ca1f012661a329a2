"""Selects the workers whose results get a second opinion. Nothing here is evidence.

A worker is *suspected* when its ranks stay on one side of the cohort, by a limit that honest
workers also reach now and then. At the last stage, where the fences are weakest, a share is
*doubted* unless its own features make a gross error implausible.
"""

import heapq
import math
from collections.abc import Iterable

import numpy as np

from stagewise.verification.features import Feature
from stagewise.verification.fences import compute_votes
from stagewise.verification.losses import LossFeature
from stagewise.verification.ranks import Cohort

SUSPICION_THRESHOLD = 3.0
SUSPICION_ALLOWANCE = 0.4
"""Subtracted from each standard score, so that an honest worker's sum returns to zero."""
MAX_SUSPECT_COUNT = 2

MAX_SLOPE_RATIO = 1.25
MIN_CORRELATION_SCORE = 5.5
"""In standard errors. Unrelated losses reach it with a probability below 1e-7."""
MAX_CORRELATION_SHORTFALL = 1.5
"""In standard errors below the cohort, for a share of one. A larger share has more outliers."""
MAX_LOSS_SHIFT = 0.25
"""Of the log deviation of a share's losses, from the typical one."""


class SuspicionLog:
    """A CUSUM of each worker's mean rank in each rank test. It is not stored."""

    def __init__(self) -> None:
        self._scores: dict[int, np.ndarray] = {}

    def add_cohort(self, cohort: Cohort, higher_counts: np.ndarray) -> None:
        """`higher_counts` is [tests, workers, slots], as `count_higher_scores` returns it."""
        peer_counts = cohort.counts.sum() - cohort.counts
        set_sizes = peer_counts[:, None] + np.arange(1, cohort.rows.shape[1] + 1)
        deviations = (0.5 - np.minimum((higher_counts + 0.5) / set_sizes, 1)) * cohort.is_valid
        standard_scores = (deviations.sum(2) * np.sqrt(12 / cohort.counts)).T
        for worker_id, scores in zip(cohort.worker_ids, standard_scores, strict=True):
            previous = self._scores.get(worker_id, 0)
            self._scores[worker_id] = np.maximum(previous + scores - SUSPICION_ALLOWANCE, 0)

    def take_suspects(self, worker_ids: Iterable[int]) -> list[int]:
        """Return the most suspected of `worker_ids`, and reset their scores."""
        peaks = [
            (peak, worker_id)
            for worker_id in worker_ids
            if worker_id in self._scores
            and (peak := self._scores[worker_id].max()) > SUSPICION_THRESHOLD
        ]
        suspect_ids = [worker_id for _, worker_id in heapq.nlargest(MAX_SUSPECT_COUNT, peaks)]
        for worker_id in suspect_ids:
            del self._scores[worker_id]
        return suspect_ids

    def forget_worker(self, worker_id: int) -> None:
        self._scores.pop(worker_id, None)


def find_doubted_gradients(features: np.ndarray, cohort: Cohort) -> list[int]:
    """Return the row with the largest slope of each share that may be scaled up."""
    slopes = compute_votes(features, cohort)[:, Feature.SLOPE]
    workers = np.flatnonzero(slopes > MAX_SLOPE_RATIO * _select_lower_median(slopes)).tolist()
    return [
        max(cohort.groups[worker], key=lambda row: features[row, Feature.SLOPE])
        for worker in workers
    ]


def find_doubted_losses(features: np.ndarray, cohort: Cohort) -> list[int]:
    """Return the least correlated row of each share whose losses the inputs do not confirm."""
    correlations = np.arctanh(np.clip(features[:, LossFeature.CORRELATION], -0.99, 0.99))
    # The inverse standard error of a transformed correlation. Equal labels have similar losses.
    precisions = np.sqrt(np.maximum(features[:, LossFeature.LABEL_COUNT] - 3, 1))
    scores = correlations * precisions
    shortfalls = (np.median(correlations) - correlations) * np.maximum(precisions, 2)
    shortfalls[scores >= MIN_CORRELATION_SCORE] = 0
    deviations = compute_votes(features, cohort)[:, LossFeature.DEVIATION]
    shifts = np.abs(deviations - _select_lower_median(deviations)).tolist()
    return [
        min(rows, key=lambda row: correlations[row])
        for rows, shift in zip(cohort.groups, shifts, strict=True)
        if shift > MAX_LOSS_SHIFT
        or shortfalls[rows].max() > MAX_CORRELATION_SHORTFALL + 0.5 * math.log(len(rows))
        or np.median(scores[rows]) * math.sqrt(len(rows)) < MIN_CORRELATION_SCORE
    ]


def _select_lower_median(values: np.ndarray) -> float:
    return float(np.sort(values)[(len(values) - 1) // 2])
