"""The features of the token losses that the last stage reports.

A token's loss is the log-sum-exp of its logits minus the label's logit. The verifier computes only
the *alignment*: the product of the stage's input with the label's row of the head. It approximates
the label's logit, so honest losses correlate with it and vary about as much as it does.
"""

import math
from enum import IntEnum

import numpy as np

from stagewise.config import ModelConfig
from stagewise.detection.hand_offs.baseline import Statistics
from stagewise.detection.hand_offs.features import ENERGY_EPSILON
from stagewise.detection.hand_offs.untrained import compute_min_input_fraction

ROUNDING_VARIANCE = 1e-4
LOSS_MARGIN = 0.1
"""In nats, around the bounds of the gate."""
MIN_LABEL_COUNT = 7
"""The losses of a sample with fewer distinct labels can all be equal."""
MIN_BASELINE_CORRELATION = 0.3
"""Below this, the alignments say too little about the losses for the baseline rule."""
MIN_BASELINE_LOSS = math.log(2)
"""Below this, the softmax saturates, and a loss is no longer linear in the label's logit."""
MAX_SHAPE_WIDENING = 3.0
"""A doubled loss at step 0 stays beyond the threshold."""


class LossFeature(IntEnum):
    """The columns of a feature row. The last four do not depend on the worker."""

    CORRELATION = 0
    """Of the losses with the negated alignments."""
    NORMALIZER = 1
    """The mean loss plus the mean alignment, which estimates the mean log-sum-exp."""
    MEAN_ALIGNMENT = 2
    ALIGNMENT_DEVIATION = 3
    """The log standard deviation of the alignments."""
    LABEL_COUNT = 4
    """The number of distinct labels."""
    INPUT_SIZE = 5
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
    is_out_of_range = (minima < -LOSS_MARGIN) | (maxima > 1.1 * max_loss + LOSS_MARGIN)
    is_constant = (minima == maxima) & (minima > LOSS_MARGIN)
    is_constant &= features[:, LossFeature.LABEL_COUNT] >= MIN_LABEL_COUNT
    return is_out_of_range | (is_constant & (np.ptp(alignments, axis=1) > 0.1))


def compute_loss_widenings(features: np.ndarray, baseline: Statistics) -> np.ndarray:
    """Return how repetitive or unlike the `baseline` each input and its labels are."""
    centers = baseline.centers
    mean_loss = centers[LossFeature.NORMALIZER] - centers[LossFeature.MEAN_ALIGNMENT]
    if centers[LossFeature.CORRELATION] < MIN_BASELINE_CORRELATION or mean_loss < MIN_BASELINE_LOSS:
        return np.full(len(features), np.inf)
    shifts = baseline.measure_shifts(features)
    distances = (
        shifts[:, LossFeature.MEAN_ALIGNMENT] / np.exp(centers[LossFeature.ALIGNMENT_DEVIATION])
        + shifts[:, LossFeature.ALIGNMENT_DEVIATION]
        + shifts[:, LossFeature.INPUT_SIZE]
    )
    # Large logits turn a small shift of the input into a large change of the losses.
    logit_deviations = np.exp(np.maximum(features, centers)[:, LossFeature.ALIGNMENT_DEVIATION])
    label_counts = np.minimum(features, centers)[:, LossFeature.LABEL_COUNT]
    return (1.5 + 3 * logit_deviations) * distances**2 + (10 / label_counts) ** 2


def adapt_to_shape(model: ModelConfig, baseline: Statistics) -> tuple[Statistics, float]:
    """Return the baseline and a further widening, if the last stage can add more than its input.

    The alignments then miss most of each logit. One step can change that part by nats, and the
    correlation from 0.7 to -0.5.
    """
    centers = baseline.centers.copy()
    input_fraction = compute_min_input_fraction(model, centers[LossFeature.INPUT_SIZE])
    if input_fraction < MIN_BASELINE_CORRELATION:
        centers[LossFeature.CORRELATION] = math.nan
    widening = MAX_SHAPE_WIDENING * max(0.0, 1 - 2 * input_fraction**2)
    return Statistics(centers, baseline.spreads), widening


def predict_untrained_loss_centers(medians: np.ndarray, model: ModelConfig) -> np.ndarray:
    """Replace the `medians` that random weights determine: their logits are Gaussian."""
    centers = medians.copy()
    variance = np.exp(2 * medians[LossFeature.ALIGNMENT_DEVIATION])
    centers[LossFeature.NORMALIZER] = math.log(model.vocabulary_size) + variance / 2
    correlation = compute_min_input_fraction(model, medians[LossFeature.INPUT_SIZE])
    # Constant alignments, as of zero inputs, correlate with nothing.
    correlation *= 1 - ROUNDING_VARIANCE / variance
    # A center of NaN flags no correlation, and leaves the rule for the normalizer on.
    is_informative = correlation >= MIN_BASELINE_CORRELATION
    centers[LossFeature.CORRELATION] = correlation if is_informative else math.nan
    return centers
