"""Reduces one hand-off to a few numbers, by comparing the output with its reference.

Each token's reference and output are divided by their common norm first. No token then weighs more
than another, whether it is a massive activation or was chosen by a hostile neighbour.
"""

import math
from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numba import float32, float64, types

from stagewise.detection.hand_offs.baseline import Predictor, Statistics
from stagewise.detection.hand_offs.linear_algebra import (
    VECTOR_MATH,
    Batch,
    Matrix,
    Vector,
    compute_product,
    compute_triangular_product,
    sum_squares,
)
from stagewise.jit import compile_kernel

RETAINED_TOKEN_COUNT = 64
ENERGY_EPSILON = np.float32(1e-36)
MIN_ROUNDING_ENERGY = 1e-4
"""A floor of the noise in every feature, as a fraction of a token's energy."""
SLOPE_PRIOR_FRACTION = 0.1
"""A reference that varies less than this fraction of the rounding noise has a slope near 1."""
SINGLE_TOKEN_SLOPE_ERROR = 2.0
MAX_BASELINE_GAIN = 2.0
"""At a larger log gain, the update hides the reference, and the slope varies with the data."""


class Feature(IntEnum):
    """The columns of a feature row. The last three only qualify the others."""

    SLOPE = 0
    """The regression coefficient of the output on the reference; near 1 in a residual stage."""
    GAIN = 1
    """The mean over tokens of the log ratio of the output's norm to the reference's."""
    UPDATE_SIZE = 2
    """The log RMS of the output minus the reference, without the codec's dither."""
    WORST_ERROR = 3
    """The log norm of the whitened error of the baseline's prediction, for the worst token."""
    SLOPE_ERROR = 4
    """The standard error of `SLOPE`."""
    INVERSE_RANK = 5
    """The reciprocal of the number of directions that the reference's tokens span."""
    INPUT_SIZE = 6
    """The mean log norm of the forward input's tokens. The relative update falls as it grows."""


class Measurements(NamedTuple):
    """The features of a batch of hand-offs."""

    features: np.ndarray
    """[batch, Feature]"""
    rows: np.ndarray
    """[batch, tokens, 2 * sketch]: normalized references and outputs of the retained tokens."""


def measure_hand_offs(
    references: np.ndarray,
    outputs: np.ndarray,
    predictor: Predictor,
) -> Measurements:
    """Measure sketches [batch, tokens, sketch]. A non-finite tensor gives non-finite features."""
    if references.shape != outputs.shape:
        raise ValueError(f"outputs have shape {outputs.shape}, expected {references.shape}")
    batch_size, token_count, size = outputs.shape
    features = np.zeros((batch_size, len(Feature)), np.float32)
    rows = np.empty((batch_size, token_count, 2 * size), np.float32)
    _measure_batch(
        references,
        outputs,
        predictor.token_floor,
        predictor.dither_energy,
        predictor.error_floor,
        predictor.error_matrix,
        predictor.error_offset,
        predictor.update_whitener,
        rows,
        features,
    )
    stride = math.ceil(token_count / RETAINED_TOKEN_COUNT)
    return Measurements(features, np.ascontiguousarray(rows[:, ::stride]))


def compute_min_slope_errors(gradient_references: np.ndarray) -> np.ndarray:
    """Return a lower bound of `SLOPE_ERROR`, from the effective number of tokens with a gradient.

    On memorized data, one or two tokens have nearly all of it, and attention copies it to the
    others. The slope is then the Jacobian's gain in one direction, instead of its mean gain.
    """
    energies = np.vecdot(gradient_references, gradient_references) + ENERGY_EPSILON
    fractions = energies / energies.sum(1, keepdims=True)
    return SINGLE_TOKEN_SLOPE_ERROR * np.vecdot(fractions, fractions) ** 2


def find_rescaling(features: np.ndarray, centers: np.ndarray) -> float | None:
    """Return a result's signed gain over the usual one, or None if it is within √2 of 1."""
    log_ratio, slope = features[Feature.GAIN] - centers[Feature.GAIN], features[Feature.SLOPE]
    if slope >= 0 and abs(log_ratio) <= math.log(2) / 2:
        return None
    return math.copysign(math.exp(log_ratio), slope)


def compute_widenings(features: np.ndarray, baseline: Statistics) -> np.ndarray:
    """Return how noisy, repetitive or unlike the `baseline` each result's input is."""
    centers = baseline.centers
    if centers[Feature.GAIN] > MAX_BASELINE_GAIN:
        return np.full(len(features), np.inf)
    maxima = np.maximum(features, centers)
    shifts = baseline.measure_shifts(features)[:, Feature.INPUT_SIZE]
    # The update hides the reference gradually, as the gain approaches its limit.
    excess_gain = max(0, centers[Feature.GAIN] - MAX_BASELINE_GAIN / 2)
    return (
        shifts + excess_gain + 6 * maxima[:, Feature.SLOPE_ERROR] + maxima[:, Feature.INVERSE_RANK]
    )


def predict_untrained_centers(medians: np.ndarray) -> np.ndarray:
    """Replace the `medians` that random weights determine: their update is uncorrelated noise."""
    centers = medians.copy()
    centers[[Feature.SLOPE, Feature.GAIN]] = 1, 0
    return centers


@compile_kernel(float32(Vector, Vector, float32, float32[::1]), fastmath=VECTOR_MATH)
def _scale_token(
    reference: np.ndarray, output: np.ndarray, scale: np.float32, row: np.ndarray
) -> np.float32:
    """Write `[reference, output] * scale` to `row`, and return the energy of their difference."""
    size, update_energy = len(output), np.float32(0)
    output_half = row[size:]
    for channel in range(size):
        scaled_reference, scaled_output = reference[channel] * scale, output[channel] * scale
        row[channel], output_half[channel] = scaled_reference, scaled_output
        update_energy += (scaled_output - scaled_reference) * (scaled_output - scaled_reference)
    return update_energy


@compile_kernel(
    types.void(Matrix, Matrix, float64, float64, float32[:, ::1], float32[::1]),
    fastmath=VECTOR_MATH,
)
def _normalize_tokens(
    references: np.ndarray,
    outputs: np.ndarray,
    token_floor: float,
    dither_energy: float,
    rows: np.ndarray,
    features: np.ndarray,
) -> None:
    """Fill `rows` and the features that compare norms."""
    token_count = len(outputs)
    reference_energies = np.empty(token_count, np.float32)
    reference_sum = log_reference_sum = log_output_sum = update_sum = 0.0
    for token in range(token_count):
        reference_energies[token] = sum_squares(references[token])
        reference_sum += reference_energies[token]
    floor = np.float32(token_floor * reference_sum / token_count + ENERGY_EPSILON)
    for token in range(token_count):
        reference_energy = reference_energies[token] + floor
        output_energy = sum_squares(outputs[token]) + floor
        scale = np.sqrt(np.float32(2) / (reference_energy + output_energy))
        update_sum += _scale_token(references[token], outputs[token], scale, rows[token])
        log_reference_sum += np.log(reference_energy)
        log_output_sum += np.log(output_energy)
    features[Feature.GAIN.value] = 0.5 * (log_output_sum - log_reference_sum) / token_count
    update_energy = max(update_sum / token_count - dither_energy, 0.0)
    features[Feature.UPDATE_SIZE.value] = 0.5 * np.log(update_energy + MIN_ROUNDING_ENERGY)
    features[Feature.INPUT_SIZE.value] = 0.5 * log_reference_sum / token_count


@compile_kernel(types.void(Matrix, Matrix, Vector, float64, float32[::1]), fastmath=VECTOR_MATH)
def _measure_worst_error(
    rows: np.ndarray,
    error_matrix: np.ndarray,
    error_offset: np.ndarray,
    error_floor: float,
    features: np.ndarray,
) -> None:
    """Fill `WORST_ERROR`."""
    token_count, size = len(rows), len(error_offset)
    errors = compute_triangular_product(rows, error_matrix)
    max_energy = 0.0
    for token in range(token_count):
        energy = np.float32(0)
        for channel in range(size):
            error = errors[token, channel] - error_offset[channel]
            energy += error * error
        max_energy = max(max_energy, float(energy))
    features[Feature.WORST_ERROR.value] = 0.5 * np.log(max_energy + error_floor)


@compile_kernel(float32[:, ::1](Matrix), fastmath=VECTOR_MATH)
def _center_rows(rows: np.ndarray) -> np.ndarray:
    """Return `rows` minus their mean."""
    token_count, width = rows.shape
    means, weight = np.zeros(width, np.float32), np.float32(1 / token_count)
    for token in range(token_count):
        for column in range(width):
            means[column] += weight * rows[token, column]
    centered = np.empty((token_count, width), np.float32)
    for token in range(token_count):
        for column in range(width):
            centered[token, column] = rows[token, column] - means[column]
    return centered


@compile_kernel(types.void(Matrix, Matrix, float64, float32[::1]), fastmath=VECTOR_MATH)
def _measure_slope(
    rows: np.ndarray,
    update_whitener: np.ndarray,
    error_floor: float,
    features: np.ndarray,
) -> None:
    """Fill the slope columns from `[X'X, X'Y]`.

    X and Y are whitened by the update's covariance. That weighs the directions that the stage
    changes least, where the slope is nearest to 1. The standard error is that of the trace of
    `X'(Y - slope X)` under a random rotation, which stays valid when tokens repeat.
    """
    token_count, width = rows.shape
    size, noise_energy = width // 2, error_floor * token_count
    centered = _center_rows(rows).reshape(-1, size)
    whitened = compute_triangular_product(centered, update_whitener).reshape(-1, width)
    products = compute_product(whitened[:, :size].T, whitened)
    energy = cross_energy = SLOPE_PRIOR_FRACTION * noise_energy
    for channel in range(size):
        energy += products[channel, channel]
        cross_energy += products[channel, size + channel]
    slope = np.float32(cross_energy / energy)
    gram_energy = deviation_energy = np.float32(0)
    for channel in range(size):
        gram, cross = products[channel], products[channel, size:]
        for column in range(size):
            deviation = cross[column] - slope * gram[column]
            deviation_energy += deviation * deviation
            gram_energy += gram[column] * gram[column]
    features[Feature.SLOPE.value] = slope
    features[Feature.SLOPE_ERROR.value] = np.sqrt(deviation_energy / size) / energy
    features[Feature.INVERSE_RANK.value] = (gram_energy / energy + noise_energy) / energy


@compile_kernel(
    types.void(
        *[Batch] * 2,
        *[float64] * 3,
        Matrix,
        Vector,
        Matrix,
        float32[:, :, ::1],
        float32[:, ::1],
    )
)
def _measure_batch(
    references: np.ndarray,
    outputs: np.ndarray,
    token_floor: float,
    dither_energy: float,
    error_floor: float,
    error_matrix: np.ndarray,
    error_offset: np.ndarray,
    update_whitener: np.ndarray,
    rows: np.ndarray,
    features: np.ndarray,
) -> None:
    """Finish each hand-off while its rows are in the cache."""
    for index in range(len(rows)):
        reference, output, row = references[index], outputs[index], features[index]
        _normalize_tokens(reference, output, token_floor, dither_energy, rows[index], row)
        _measure_worst_error(rows[index], error_matrix, error_offset, error_floor, row)
        _measure_slope(rows[index], update_whitener, error_floor, row)
