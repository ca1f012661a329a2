"""Reduces one hand-off to a few numbers, by comparing the output with its reference.

Each token's reference and output are divided by their common norm first. No token then weighs more
than another, whether it is a massive activation or was chosen by a hostile neighbour.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np

from stagewise.verification.baseline import Predictor

RETAINED_TOKEN_COUNT = 64
TINY = np.float32(1e-36)
SLOPE_PRIOR_FRACTION = 0.1
"""A reference that varies less than this fraction of the rounding noise has a slope near 1."""


class Feature(IntEnum):
    """The columns of a feature row. The mean prediction error follows them."""

    SLOPE = 0
    """The regression coefficient of the output on the reference; near 1 in a residual stage."""
    GAIN = 1
    """The mean over tokens of the log ratio of the output's norm to the reference's."""
    UPDATE_SIZE = 2
    """The log RMS of the output minus the reference."""
    ERROR = 3
    """The log RMS of the whitened error of the baseline's linear prediction."""
    WORST_ERROR = 4
    """As `ERROR`, for the worst token."""
    TOTAL_GAIN = 5
    """The log ratio of the tensors' norms, without the division by each token's norm."""
    RADIAL = 6
    """Only backward: the update's component along the forward input. Norms keep it near 0."""
    SLOPE_ERROR = 7
    """The standard error of `SLOPE`."""
    INVERSE_RANK = 8
    """The reciprocal of the number of directions that the reference's tokens span."""
    NOVELTY = 9
    """The log RMS of the whitened reference."""
    INPUT_SIZE = 10
    """The mean log norm of the forward input's tokens. The relative update falls as it grows."""


SCORED_COUNT = Feature.SLOPE_ERROR.value
"""The columns before this index have fences and rank tests. The others qualify them."""
FEATURE_COUNT = len(Feature)


class Measurements(NamedTuple):
    """The features of a batch of hand-offs."""

    features: np.ndarray
    """[batch, FEATURE_COUNT + width of the mean prediction error]"""
    rows: np.ndarray
    """[batch, tokens, 2 * sketch]: normalized references and outputs of the retained tokens."""


def measure_hand_offs(
    references: np.ndarray,
    outputs: np.ndarray,
    predictor: Predictor,
    originals: tuple[np.ndarray, np.ndarray] | None = None,
) -> Measurements:
    """Measure sketches [batch, tokens, sketch]. A non-finite tensor gives non-finite features.

    `originals` are the two tensors before sketching. If they are wider, their mean difference
    replaces the mean prediction error: a drift is easier to find in more dimensions.
    """
    batch_size, token_count, size = outputs.shape
    token_weights = np.full(token_count, 1 / token_count, np.float32)
    rows = np.concatenate((references, outputs), 2)
    pairs = rows.reshape(batch_size, token_count, 2, size)
    energies = np.vecdot(pairs, pairs)
    energies += (predictor.token_floor * (energies[..., 0] @ token_weights) + TINY)[:, None, None]
    scales = np.sqrt(2 / (energies[..., 0] + energies[..., 1]))
    rows *= scales[..., None]
    mean_rows = token_weights @ rows
    if originals is None or originals[0].shape[2] == size:
        mean_errors = mean_rows @ predictor.residual_matrix
    else:
        scales = scales[:, None] * (math.sqrt(size / originals[0].shape[2]) / token_count)
        mean_errors = (scales @ originals[1] - scales @ originals[0])[:, 0]

    features = np.zeros((batch_size, FEATURE_COUNT + mean_errors.shape[1]), np.float32)
    features[:, FEATURE_COUNT:] = mean_errors
    _measure_sizes(rows, energies, token_weights, predictor, features)
    _measure_slopes(rows - mean_rows[:, None], predictor, features)
    return Measurements(features, select_retained_tokens(rows))


def select_retained_tokens(rows: np.ndarray) -> np.ndarray:
    """Return evenly spaced tokens of `rows` [batch, tokens, width], with no view of the rest."""
    return np.ascontiguousarray(rows[:, :: -(-rows.shape[1] // RETAINED_TOKEN_COUNT)])


def measure_against_inputs(
    input_rows: np.ndarray, gradient_rows: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return `RADIAL` and `INPUT_SIZE` of a backward task, from the retained tokens."""
    _, token_count, size = input_rows.shape
    norms = np.sqrt(np.vecdot(input_rows, input_rows) + TINY)
    products = np.vecdot(input_rows, gradient_rows[..., size:] - gradient_rows[..., :size])
    return (products / norms).sum(1) / token_count, np.log(norms).sum(1) / token_count


def _measure_sizes(
    rows: np.ndarray,
    energies: np.ndarray,
    token_weights: np.ndarray,
    predictor: Predictor,
    features: np.ndarray,
) -> None:
    """Fill the logarithmic columns. `energies` [batch, tokens, 2] precede the normalization."""
    size = rows.shape[2] // 2
    errors = rows @ predictor.error_matrix
    errors -= predictor.error_offset
    error_energies = np.vecdot(errors, errors) + predictor.error_floor
    total_energies = token_weights @ energies
    update_energies = _sum_squares(rows[..., size:] - rows[..., :size]) / len(token_weights)
    features[:, Feature.UPDATE_SIZE] = update_energies + predictor.rounding_energy
    features[:, Feature.ERROR] = error_energies @ token_weights
    features[:, Feature.WORST_ERROR] = error_energies.max(1)
    features[:, Feature.TOTAL_GAIN] = total_energies[:, 1] / total_energies[:, 0]
    logarithms = features[:, Feature.UPDATE_SIZE : Feature.TOTAL_GAIN + 1]
    logarithms[:] = 0.5 * np.log(logarithms)
    log_energies = token_weights @ np.log(energies)
    features[:, Feature.GAIN] = 0.5 * (log_energies[:, 1] - log_energies[:, 0])
    features[:, Feature.INPUT_SIZE] = 0.5 * log_energies[:, 0]
    whitened_references = rows[..., :size] @ predictor.reference_whitener
    features[:, Feature.NOVELTY] = 0.5 * np.log1p(_sum_squares(whitened_references))


def _sum_squares(matrices: np.ndarray) -> np.ndarray:
    flat = matrices.reshape(len(matrices), -1)
    return np.vecdot(flat, flat)


def _measure_slopes(centered: np.ndarray, predictor: Predictor, features: np.ndarray) -> None:
    """Fill the slope columns from `[X'X, X'Y]`, with X and Y whitened by the update's covariance.

    That whitening weighs the directions that the stage changes least, where the slope is nearest
    to 1. The standard error is that of the trace of `X'(Y - slope X)` under a random rotation,
    which stays valid when tokens repeat.
    """
    batch_size, token_count, _ = centered.shape
    size = len(predictor.update_whitener)
    noise_energy = predictor.error_floor * token_count
    whitened = centered.reshape(batch_size, -1, size) @ predictor.update_whitener
    whitened = whitened.reshape(centered.shape)
    products = whitened[..., :size].mT @ whitened
    gram, cross = products[..., :size], products[..., size:]
    prior_energy = SLOPE_PRIOR_FRACTION * noise_energy
    energies = gram.trace(0, 1, 2) + prior_energy
    slopes = (cross.trace(0, 1, 2) + prior_energy) / energies
    deviations = cross - slopes[:, None, None] * gram
    features[:, Feature.SLOPE] = slopes
    features[:, Feature.SLOPE_ERROR] = np.sqrt(_sum_squares(deviations) / size) / energies
    features[:, Feature.INVERSE_RANK] = (_sum_squares(gram) / energies + noise_energy) / energies
