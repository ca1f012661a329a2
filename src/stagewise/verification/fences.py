"""Adaptive fences: which hand-offs of a sealed cohort are outliers, and which are violations."""

from dataclasses import dataclass

import msgspec
import numpy as np

from stagewise.verification.features import SCORED_COUNT, Feature
from stagewise.verification.ranks import Cohort

DECAY = 0.5
SPREAD_MULTIPLE = 12.0
MIN_FENCES = np.array([0.3, 0.5, 1.5, 1.0, 1.5, 1.5], np.float32)


class Statistics(msgspec.Struct, array_like=True):
    """The center and the mean absolute deviation of each feature, with one vote per worker."""

    centers: np.ndarray
    spreads: np.ndarray


@dataclass(frozen=True)
class Verdicts:
    """How far each hand-off is outside its fences."""

    excesses: np.ndarray
    """[rows, SCORED_COUNT]: deviations divided by fences. Above 1 is an outlier."""
    is_violation: np.ndarray
    """[rows]: whether the slope contradicts the residual structure."""


def _select_median_votes(votes: np.ndarray, baseline: np.ndarray | None) -> np.ndarray:
    """Return the column medians. `baseline` breaks the tie between two middle votes."""
    ordered = np.sort(votes, 0)
    lower, upper = ordered[(len(votes) - 1) // 2], ordered[len(votes) // 2]
    return (lower + upper) / 2 if baseline is None else np.clip(baseline, lower, upper)


def compute_statistics(
    features: np.ndarray, cohort: Cohort, baseline: Statistics | None
) -> Statistics:
    samples = features[cohort.rows]
    is_valid = cohort.is_valid[..., None]
    ordered = np.sort(np.where(is_valid, samples, np.inf), 1)
    workers = np.arange(len(samples))
    votes = (ordered[workers, (cohort.counts - 1) // 2] + ordered[workers, cohort.counts // 2]) / 2
    centers = _select_median_votes(votes, baseline and baseline.centers)
    deviations = (np.abs(samples - centers) * is_valid).sum(1) / cohort.counts[:, None]
    spreads = _select_median_votes(deviations, baseline and baseline.spreads)
    return Statistics(centers, spreads.astype(np.float32))


def update_statistics(baseline: Statistics | None, current: Statistics) -> Statistics:
    if baseline is None:
        return current
    return Statistics(
        DECAY * baseline.centers + (1 - DECAY) * current.centers,
        DECAY * baseline.spreads + (1 - DECAY) * current.spreads,
    )


def judge_features(
    features: np.ndarray, current: Statistics, baseline: Statistics | None
) -> Verdicts:
    reference = baseline or current
    lower = np.minimum(current.centers, reference.centers)[:SCORED_COUNT]
    upper = np.maximum(current.centers, reference.centers)[:SCORED_COUNT]
    spreads = np.maximum(current.spreads, reference.spreads)[:SCORED_COUNT]
    novelties = np.maximum(features[:, Feature.NOVELTY] - current.centers[Feature.NOVELTY], 0)
    rank_ratios = features[:, Feature.INVERSE_RANK] / current.centers[Feature.INVERSE_RANK]
    widenings = np.exp(novelties) * np.maximum(rank_ratios, 1)
    scores = features[:, :SCORED_COUNT]
    fences = (MIN_FENCES + SPREAD_MULTIPLE * spreads) * widenings[:, None]
    excesses = np.maximum(lower - scores, scores - upper) / fences
    slope = 1 if baseline is None else baseline.centers[Feature.SLOPE]
    limits = (
        0.4 * abs(slope)
        + 8 * features[:, Feature.SLOPE_ERROR]
        + 2 * features[:, Feature.INVERSE_RANK]
        + 8 * spreads[Feature.SLOPE]
    )
    is_violation = (np.abs(features[:, Feature.SLOPE] - slope) > limits) & (baseline is not None)
    return Verdicts(excesses, is_violation)
