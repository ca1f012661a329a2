"""The running average of clean traffic, and the linear predictor that is fitted to it."""

from dataclasses import dataclass
from functools import partial

import numpy as np

DECAY = 0.6
RELATIVE_RIDGE = 0.02


@dataclass(frozen=True)
class Predictor:
    """Matrices that act on normalized rows `[reference, output]`, fixed for one attempt."""

    update_whitener: np.ndarray
    """[sketch, sketch]: whitens `output - reference`."""
    reference_whitener: np.ndarray
    """[sketch, sketch]: whitens the reference, mean included."""
    residual_matrix: np.ndarray
    """[2 * sketch, sketch]: maps a row to the output minus its linear prediction."""
    error_matrix: np.ndarray
    """[2 * sketch, sketch]: `residual_matrix`, followed by whitening."""
    error_offset: np.ndarray
    """[sketch]: the mean of `row @ error_matrix`."""
    rounding_energy: float
    """The energy of rounding noise, as a fraction of a token's."""
    error_floor: float
    """The energy of rounding noise after whitening."""
    token_floor: float
    """This fraction of the reference's mean token energy is added to each token's energy."""


def _add_ridge(covariance: np.ndarray, noise_energy: float) -> np.ndarray:
    size = len(covariance)
    ridge = (RELATIVE_RIDGE * abs(covariance.trace()) + noise_energy) / size
    return covariance + ridge * np.eye(size)


def solve_ridge(covariance: np.ndarray, noise_energy: float, columns: np.ndarray) -> np.ndarray:
    """Multiply `columns` by the inverse of `covariance` plus isotropic noise."""
    return np.linalg.solve(_add_ridge(covariance, noise_energy), columns).astype(np.float32)


def _compute_whitener(covariance: np.ndarray, noise_energy: float) -> np.ndarray:
    """Return W such that `rows @ W` has about unit covariance, with a floor at the noise."""
    return np.linalg.inv(np.linalg.cholesky(_add_ridge(covariance, noise_energy))).T


def update_moments(moments: np.ndarray | None, rows: np.ndarray) -> np.ndarray:
    """Return the running mean of the outer product of `[reference, update, 1]`."""
    size = rows.shape[1] // 2
    extended = np.ones((len(rows), 2 * size + 1), np.float32)
    extended[:, :-1] = rows
    extended[:, size:-1] -= rows[:, :size]
    current = extended.T @ extended / np.float32(len(rows))
    if moments is None:
        return current
    # Few rows give a noisy estimate, and get less weight.
    weight = (1 - DECAY) * len(rows) / (len(rows) + 2 * size)
    return moments + np.float32(weight) * (current - moments)


def fit_predictor(
    moments: np.ndarray | None, size: int, token_floor: float, rounding_energy: float
) -> Predictor:
    """Fit the update to the reference by ridge regression. Without moments, predict no update."""
    if moments is None:
        moments = np.diag([1 / size] * 2 * size + [1.0])
    moments = moments.astype(np.float64)
    means = moments[-1, :-1]
    covariance = moments[:-1, :-1] - np.outer(means, means)
    whiten = partial(_compute_whitener, noise_energy=rounding_energy)
    coefficients = solve_ridge(covariance[:size, :size], rounding_energy, covariance[:size, size:])
    identity = np.eye(size)
    update_to_residual = np.concatenate((-coefficients, identity))
    error_whitener = whiten(update_to_residual.T @ covariance @ update_to_residual)
    residual_matrix = np.concatenate((-coefficients - identity, identity))
    return Predictor(
        update_whitener=whiten(covariance[size:, size:]).astype(np.float32),
        reference_whitener=whiten(moments[:size, :size]).astype(np.float32),
        residual_matrix=residual_matrix.astype(np.float32),
        error_matrix=(residual_matrix @ error_whitener).astype(np.float32),
        error_offset=(means @ update_to_residual @ error_whitener).astype(np.float32),
        error_floor=float(rounding_energy * np.square(error_whitener).sum() / size),
        token_floor=token_floor,
        rounding_energy=rounding_energy,
    )
