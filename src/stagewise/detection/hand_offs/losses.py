"""Features and fences for the token losses that the last stage reports.

A token's loss is the log-sum-exp of its logits minus the label's logit. The verifier computes only
the *alignment*: the product of the stage's input with the label's row of the head. It approximates
the label's logit, so honest losses correlate with it and vary about as much as it does.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from stagewise.config import ModelConfig
from stagewise.detection.hand_offs.baseline import Statistics
from stagewise.detection.hand_offs.cohort import Cohort
from stagewise.detection.hand_offs.features import ENERGY_EPSILON
from stagewise.detection.hand_offs.fences import (
    MIN_SHARE_SIZE,
    Fences,
    compute_votes,
    expand_share_flags,
)
from stagewise.detection.hand_offs.observation import Flag

ROUNDING_VARIANCE = 1e-4
LOSS_OFFSET = 0.1
"""Added to a mean loss before its logarithm is taken."""
MIN_RESOLVED_LOSS = 1e-3
MIN_TYPICAL_CORRELATION = 0.6
"""Below this the alignments say too little about the losses, as on memorized data."""
MIN_TYPICAL_LOSS = 0.8
"""In nats. A smaller loss can multiply through an ordinary update, or on a similar sample."""
ORDINARY_SPREAD = 0.3
"""A larger spread of the log mean loss indicates a mixture of easy and difficult data."""
MIN_LABEL_COUNT = 7
RELIABLE_LABEL_COUNT = 12
RANK_TOLERANCES = np.array([0.02, 0.08, 0.05, 0.05], np.float32)


class _Limits(NamedTuple):
    """The fences for one level of aggregation."""

    label_count: int
    """A sample with fewer distinct labels is too repetitive to be judged."""
    inflation: float
    """The upper limit of the log inflation, which is 0.69 for doubled losses."""
    correlation_fraction: float
    correlation_spreads: float
    """A correlation is too low below that fraction of the center, and this many spreads from it."""


SAMPLE_LIMITS = _Limits(RELIABLE_LABEL_COUNT, 0.4, 0.35, 9.0)
SHARE_LIMITS = _Limits(MIN_LABEL_COUNT, 0.3, 0.45, 6.0)
STAGE_LIMITS = _Limits(MIN_LABEL_COUNT, 0.45, 0.3, 7.0)
STRICT_LIMITS = _Limits(MIN_LABEL_COUNT, 0.15, 0.8, 0.0)


class LossFeature(IntEnum):
    """The columns of a feature row. The last four do not depend on the worker."""

    MEAN = 0
    """The log of the mean loss."""
    DEVIATION = 1
    """The log standard deviation of the losses over that of the alignments."""
    CORRELATION = 2
    """Of the losses with the negated alignments."""
    NORMALIZER = 3
    """The mean loss plus the mean alignment, which estimates the mean log-sum-exp."""
    MEAN_ALIGNMENT = 4
    ALIGNMENT_DEVIATION = 5
    """The log standard deviation of the alignments."""
    LABEL_COUNT = 6
    """The number of distinct labels."""
    INPUT_SIZE = 7
    """The mean log norm of the input's tokens."""


def measure_losses(
    inputs: np.ndarray, alignments: np.ndarray, losses: np.ndarray, labels: np.ndarray
) -> np.ndarray:
    """Return features [batch, LossFeature]. `inputs` are sketches, the others [batch, tokens]."""
    pairs = np.stack((losses, alignments), 1).astype(np.float64)
    means = pairs.mean(2)
    pairs -= means[..., None]
    covariances = pairs @ pairs.mT / losses.shape[1]
    loss_variances = covariances[:, 0, 0] + ROUNDING_VARIANCE
    alignment_variances = covariances[:, 1, 1] + ROUNDING_VARIANCE
    ordered_labels = np.sort(labels)
    columns = (
        np.log(means[:, 0] + LOSS_OFFSET),
        0.5 * np.log(loss_variances / alignment_variances),
        -covariances[:, 0, 1] / np.sqrt(loss_variances * alignment_variances),
        means[:, 0] + means[:, 1],
        means[:, 1],
        0.5 * np.log(alignment_variances),
        1 + (ordered_labels[:, 1:] != ordered_labels[:, :-1]).sum(1),
        0.5 * np.log(np.vecdot(inputs, inputs) + ENERGY_EPSILON).mean(1),
    )
    return np.array(columns, np.float32).T


def find_impossible_losses(
    alignments: np.ndarray, losses: np.ndarray, features: np.ndarray, max_loss: float
) -> np.ndarray:
    """Return whether each row is out of range, or a positive constant although its labels vary."""
    minima, maxima = losses.min(1), losses.max(1)
    is_out_of_range = (minima < -LOSS_OFFSET) | (maxima > 1.1 * max_loss + LOSS_OFFSET)
    is_constant = (minima == maxima) & (minima > LOSS_OFFSET)
    is_constant &= features[:, LossFeature.LABEL_COUNT] >= MIN_LABEL_COUNT
    return is_out_of_range | (is_constant & (np.ptp(alignments, axis=1) > 0.1))


def find_comparable_inputs(features: np.ndarray, centers: np.ndarray) -> np.ndarray:
    """Return whether the input and the labels of each row resemble the typical ones."""
    shifts = np.abs(features - centers)
    return (
        (shifts[:, LossFeature.MEAN_ALIGNMENT] < math.exp(centers[LossFeature.ALIGNMENT_DEVIATION]))
        & (shifts[:, LossFeature.ALIGNMENT_DEVIATION] < 0.5)
        & (shifts[:, LossFeature.INPUT_SIZE] < 0.5)
    )


def _compute_inflations(features: np.ndarray, centers: np.ndarray) -> np.ndarray:
    """Return the log factor by which both the mean and the deviation of the losses are too high.

    Difficult data raises them too, but it also lowers the alignment, which is allowed for.
    """
    typical_loss = math.exp(centers[LossFeature.MEAN])
    decreases = centers[LossFeature.MEAN_ALIGNMENT] - features[:, LossFeature.MEAN_ALIGNMENT]
    ratios = decreases / typical_loss
    allowances = np.where(ratios > 0, np.log1p(0.8 * np.abs(ratios)), 0.5 * ratios)
    return np.minimum(
        features[:, LossFeature.MEAN] - centers[LossFeature.MEAN] - allowances,
        features[:, LossFeature.DEVIATION] - centers[LossFeature.DEVIATION],
    )


def _find_row_flags(features: np.ndarray, typical: Statistics, limits: _Limits) -> dict[int, Flag]:
    """Compare the rows whose inputs resemble the typical one with `typical`."""
    centers = typical.centers
    correlation = centers[LossFeature.CORRELATION]
    typical_loss = math.exp(centers[LossFeature.MEAN]) - LOSS_OFFSET
    if correlation < MIN_TYPICAL_CORRELATION or typical_loss < MIN_TYPICAL_LOSS:
        return {}
    shifts = features - centers
    is_comparable = find_comparable_inputs(features, centers)
    is_comparable &= features[:, LossFeature.LABEL_COUNT] >= limits.label_count
    inflations = _compute_inflations(features, centers)
    max_inflation = limits.inflation + max(typical.spreads[LossFeature.MEAN] - ORDINARY_SPREAD, 0)
    # The losses of a memorized sample are nearly zero, and correlate with nothing.
    is_memorized = (features[:, LossFeature.MEAN] < math.log(3 * LOSS_OFFSET)) & (
        shifts[:, LossFeature.MEAN_ALIGNMENT] > 0.5 * math.exp(centers[LossFeature.MEAN])
    )
    is_uncorrelated = features[:, LossFeature.CORRELATION] < min(
        limits.correlation_fraction * correlation,
        correlation - limits.correlation_spreads * typical.spreads[LossFeature.CORRELATION],
    )
    flags = {}
    for row in np.flatnonzero(is_comparable & is_uncorrelated & ~is_memorized).tolist():
        value = features[row, LossFeature.CORRELATION]
        detail = f"their correlation with the input was {value:.2f}, expected {correlation:.2f}"
        flags[row] = Flag(False, detail)
    for row in np.flatnonzero(is_comparable & (inflations > max_inflation)).tolist():
        factor = math.exp(inflations[row])
        flags[row] = Flag(False, f"their mean and deviation were {factor:.2f} times the expected")
    return flags


def _is_continuous(centers: np.ndarray, baseline: Statistics) -> bool:
    """Return whether the inputs rule out a loss spike or a change of data since the baseline."""
    shifts = np.abs(centers - baseline.centers)
    label_count = min(centers[LossFeature.LABEL_COUNT], baseline.centers[LossFeature.LABEL_COUNT])
    deviation = math.exp(baseline.centers[LossFeature.ALIGNMENT_DEVIATION])
    return bool(
        label_count >= RELIABLE_LABEL_COUNT
        and shifts[LossFeature.MEAN_ALIGNMENT] < 0.5 * deviation
        and shifts[LossFeature.ALIGNMENT_DEVIATION] < 0.3
        and shifts[LossFeature.INPUT_SIZE] < 0.3
    )


class LossFences(Fences):
    """The rules for token losses. A worker's median is tested too, because it is less noisy."""

    max_weight_change = 0.25
    """An ordinary step gives at most 0.15. A spike changes the losses even for equal inputs."""
    feature_count = len(LossFeature)
    ranked_names = ("mean", "deviation", "correlation", "normalizer")

    def __init__(self, model: ModelConfig) -> None:
        self._model = model

    def get_tie_breakers(self, baseline: Statistics | None) -> Statistics:
        """Prefer the vote that flags less: no checksum would stop a peer that drags the center."""
        centers = np.full(self.feature_count, np.inf, np.float32)
        centers[LossFeature.CORRELATION] = -np.inf
        return Statistics(centers, np.zeros_like(centers))

    def get_max_weight_change(self, baseline: Statistics | None) -> float:
        """In the first steps the weights are small, and an ordinary step gives up to 0.3."""
        is_early = baseline is not None and self._has_uniform_logits(baseline.centers, baseline)
        return (2 if is_early else 1) * self.max_weight_change

    def find_flags(
        self,
        features: np.ndarray,
        cohort: Cohort,
        current: Statistics,
        baseline: Statistics | None,
        is_untrained: bool,
    ) -> dict[int, Flag]:
        votes = compute_votes(features, cohort)
        is_uniform = is_untrained or self._has_uniform_logits(current.centers, baseline)
        expected = self._predict_uniform(current.centers, baseline) if is_uniform else baseline
        typical = current
        if expected and _find_row_flags(current.centers[None], expected, STAGE_LIMITS):
            # The cohort's center is rejected only if something shows that the stage is unchanged:
            # the inputs, or the other one of two workers.
            is_split = len(votes) == 2 and len(_find_row_flags(votes, expected, STRICT_LIMITS)) == 1
            if is_uniform or is_split or _is_continuous(current.centers, expected):
                typical = expected
        # A single result may be rare data, so it is judged only if its share has no median.
        flags = _find_row_flags(features, typical, SAMPLE_LIMITS)
        small_shares = [rows for rows in cohort.groups if len(rows) < MIN_SHARE_SIZE]
        flags = {row: flags[row] for rows in small_shares for row in rows if row in flags}
        return flags | expand_share_flags(_find_row_flags(votes, typical, SHARE_LIMITS), cohort)

    def update_baseline(
        self, baseline: Statistics | None, features: np.ndarray, cohort: Cohort
    ) -> Statistics:
        """Count the centers' movement as spread: after a jump, the next step can jump as far."""
        updated = super().update_baseline(baseline, features, cohort)
        if baseline is None:
            return updated
        movements = 2 * np.abs(updated.centers - baseline.centers)
        return Statistics(updated.centers, np.maximum(updated.spreads, movements))

    def _has_uniform_logits(self, current: np.ndarray, baseline: Statistics | None) -> bool:
        """Return whether the run is in its first steps, where the inputs change quickly."""
        if baseline is None:
            return False
        centers, deviation = baseline.centers, current[LossFeature.ALIGNMENT_DEVIATION]
        return bool(
            centers[LossFeature.CORRELATION] > 0.9
            and abs(centers[LossFeature.NORMALIZER] - math.log(self._model.vocabulary_size)) < 0.5
            and centers[LossFeature.ALIGNMENT_DEVIATION] - 0.2 < deviation < 0.5
            and abs(current[LossFeature.INPUT_SIZE] - centers[LossFeature.INPUT_SIZE]) < 1
        )

    def _predict_uniform(self, current: np.ndarray, baseline: Statistics | None) -> Statistics:
        """Nearly uniform logits have the variance of the alignments, which determines the loss."""
        centers = current.copy()
        variance = math.exp(2 * current[LossFeature.ALIGNMENT_DEVIATION])
        loss = math.log(self._model.vocabulary_size) + variance / 2
        loss -= min(current[LossFeature.MEAN_ALIGNMENT], loss / 2)
        centers[LossFeature.MEAN] = math.log(loss + LOSS_OFFSET)
        centers[LossFeature.DEVIATION] = 0
        # The input is this fraction of the final residual stream, if all stages add as much.
        centers[LossFeature.CORRELATION] = 1 - 1 / self._model.stage_count
        if baseline is not None:
            centers[LossFeature.CORRELATION] = baseline.centers[LossFeature.CORRELATION]
        return Statistics(centers, np.zeros_like(centers))
