"""Reduces one hand-off to a few numbers, by comparing the output with its reference.

Each token's reference and output are divided by their common norm first. No token then weighs more
than another, whether it is a massive activation or was chosen by a hostile neighbour.
"""

from enum import IntEnum
from typing import NamedTuple

import numpy as np
from numba import float32, float64, types

from stagewise.detection.hand_offs.baseline import Predictor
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
) -> Measurements:
    """Measure sketches [batch, tokens, sketch]. A non-finite tensor gives non-finite features."""
    if references.shape != outputs.shape:
        raise ValueError(f"outputs have shape {outputs.shape}, expected {references.shape}")
    batch_size, token_count, size = outputs.shape
    features = np.zeros((batch_size, FEATURE_COUNT), np.float32)
    rows = np.empty((batch_size, token_count, 2 * size), np.float32)
    scales = np.empty((batch_size, token_count), np.float32)
    _measure_batch(
        references,
        outputs,
        predictor.token_floor,
        predictor.rounding_energy,
        predictor.error_floor,
        predictor.error_matrix,
        predictor.error_offset,
        predictor.reference_whitener,
        predictor.update_whitener,
        predictor.residual_matrix,
        rows,
        scales,
        features,
    )
    return Measurements(features, select_retained_tokens(rows))


def select_retained_tokens(rows: np.ndarray) -> np.ndarray:
    """Return evenly spaced tokens of `rows` [batch, tokens, width], with no view of the rest."""
    return np.ascontiguousarray(rows[:, :: -(-rows.shape[1] // RETAINED_TOKEN_COUNT)])


@compile_kernel(types.void(Matrix, Matrix, float32[::1]), fastmath=VECTOR_MATH)
def measure_against_inputs(
    input_rows: np.ndarray, gradient_rows: np.ndarray, features: np.ndarray
) -> None:
    """Set `RADIAL` and `INPUT_SIZE` of one backward task, from the retained tokens."""
    token_count, size = input_rows.shape
    radial_sum = log_norm_sum = 0.0
    for token in range(token_count):
        inputs, reference, output = (
            input_rows[token],
            gradient_rows[token],
            gradient_rows[token, size:],
        )
        product = np.float32(0)
        for channel in range(size):
            product += inputs[channel] * (output[channel] - reference[channel])
        norm = np.sqrt(sum_squares(inputs) + ENERGY_EPSILON)
        radial_sum += product / norm
        log_norm_sum += np.log(norm)
    features[Feature.RADIAL.value] = radial_sum / token_count
    features[Feature.INPUT_SIZE.value] = log_norm_sum / token_count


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
    types.void(Matrix, Matrix, float64, float64, float32[:, ::1], float32[::1], float32[::1]),
    fastmath=VECTOR_MATH,
)
def _normalize_tokens(
    references: np.ndarray,
    outputs: np.ndarray,
    token_floor: float,
    rounding_energy: float,
    rows: np.ndarray,
    scales: np.ndarray,
    features: np.ndarray,
) -> None:
    """Fill `rows`, the `scales` of their tokens, and the features that compare norms."""
    token_count = len(outputs)
    reference_energies = np.empty(token_count, np.float32)
    reference_sum = output_sum = log_reference_sum = log_output_sum = update_sum = 0.0
    for token in range(token_count):
        reference_energies[token] = sum_squares(references[token])
        reference_sum += reference_energies[token]
    floor = np.float32(token_floor * reference_sum / token_count + ENERGY_EPSILON)
    reference_sum += floor * np.float64(token_count)
    for token in range(token_count):
        reference_energy = reference_energies[token] + floor
        output_energy = sum_squares(outputs[token]) + floor
        scale = np.sqrt(np.float32(2) / (reference_energy + output_energy))
        scales[token] = scale
        update_sum += _scale_token(references[token], outputs[token], scale, rows[token])
        output_sum += output_energy
        log_reference_sum += np.log(reference_energy)
        log_output_sum += np.log(output_energy)
    features[Feature.GAIN.value] = 0.5 * (log_output_sum - log_reference_sum) / token_count
    features[Feature.UPDATE_SIZE.value] = 0.5 * np.log(update_sum / token_count + rounding_energy)
    features[Feature.TOTAL_GAIN.value] = 0.5 * np.log(np.float32(output_sum / reference_sum))
    features[Feature.INPUT_SIZE.value] = 0.5 * log_reference_sum / token_count


@compile_kernel(
    types.void(Matrix, Matrix, Vector, Matrix, float64, float32[::1]), fastmath=VECTOR_MATH
)
def _measure_errors(
    rows: np.ndarray,
    error_matrix: np.ndarray,
    error_offset: np.ndarray,
    reference_whitener: np.ndarray,
    error_floor: float,
    features: np.ndarray,
) -> None:
    """Fill `ERROR`, `WORST_ERROR` and `NOVELTY`."""
    token_count, size = len(rows), len(error_offset)
    errors = compute_triangular_product(rows, error_matrix)
    energy_sum = max_energy = 0.0
    for token in range(token_count):
        energy = np.float32(0)
        for channel in range(size):
            error = errors[token, channel] - error_offset[channel]
            energy += error * error
        energy_sum += float(energy)
        max_energy = max(max_energy, float(energy))
    whitened = compute_triangular_product(rows[:, :size], reference_whitener)
    features[Feature.ERROR.value] = 0.5 * np.log(energy_sum / token_count + error_floor)
    features[Feature.WORST_ERROR.value] = 0.5 * np.log(max_energy + error_floor)
    features[Feature.NOVELTY.value] = 0.5 * np.log1p(sum_squares(whitened.reshape(-1)))


@compile_kernel(float32[:, ::1](Matrix, float32[::1]), fastmath=VECTOR_MATH)
def _center_rows(rows: np.ndarray, means: np.ndarray) -> np.ndarray:
    """Return `rows` minus their mean, which is added to the zeros in `means`."""
    token_count, width = rows.shape
    weight = np.float32(1 / token_count)
    for token in range(token_count):
        for column in range(width):
            means[column] += weight * rows[token, column]
    centered = np.empty((token_count, width), np.float32)
    for token in range(token_count):
        for column in range(width):
            centered[token, column] = rows[token, column] - means[column]
    return centered


@compile_kernel(
    types.void(Matrix, Matrix, float64, float32[::1], float32[::1]), fastmath=VECTOR_MATH
)
def _measure_slope(
    rows: np.ndarray,
    update_whitener: np.ndarray,
    error_floor: float,
    means: np.ndarray,
    features: np.ndarray,
) -> None:
    """Fill the slope columns from `[X'X, X'Y]`, and add the mean of `rows` to the zero `means`.

    X and Y are whitened by the update's covariance. That weighs the directions that the stage
    changes least, where the slope is nearest to 1. The standard error is that of the trace of
    `X'(Y - slope X)` under a random rotation, which stays valid when tokens repeat.
    """
    token_count, width = rows.shape
    size, noise_energy = width // 2, error_floor * token_count
    centered = _center_rows(rows, means).reshape(-1, size)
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
        *[Matrix] * 3,
        float32[:, :, ::1],
        *[float32[:, ::1]] * 2,
    )
)
def _measure_batch(
    references: np.ndarray,
    outputs: np.ndarray,
    token_floor: float,
    rounding_energy: float,
    error_floor: float,
    error_matrix: np.ndarray,
    error_offset: np.ndarray,
    reference_whitener: np.ndarray,
    update_whitener: np.ndarray,
    residual_matrix: np.ndarray,
    rows: np.ndarray,
    scales: np.ndarray,
    features: np.ndarray,
) -> None:
    """Finish each hand-off while its rows are in the cache."""
    means = np.zeros((len(rows), rows.shape[2]), np.float32)
    for index in range(len(rows)):
        reference, output, row = references[index], outputs[index], features[index]
        _normalize_tokens(
            reference, output, token_floor, rounding_energy, rows[index], scales[index], row
        )
        _measure_errors(
            rows[index], error_matrix, error_offset, reference_whitener, error_floor, row
        )
        _measure_slope(rows[index], update_whitener, error_floor, means[index], row)
