"""The running average of clean traffic, and the linear predictor that is fitted to it."""

from dataclasses import dataclass
from functools import partial

import msgspec
import numpy as np
from torch import Tensor

DECAY = 0.5
"""The weight of the earlier steps in each running average."""
RELATIVE_RIDGE = 0.02
WEIGHT_SAMPLE_SIZE = 1024
"""Enough for a median within a few percent. The sample is stored with each detector state."""


class Moments(msgspec.Struct, frozen=True, array_like=True):
    """Of the normalized tokens `[reference, output - reference]`."""

    means: np.ndarray
    covariance: np.ndarray


class Statistics(msgspec.Struct, frozen=True, array_like=True):
    """By feature."""

    centers: np.ndarray
    spreads: np.ndarray
    """The mean absolute deviation, or the recent movement of the center if that is larger."""

    def measure_shifts(self, features: np.ndarray) -> np.ndarray:
        """Return the distances of `features` from the results that the centers average.

        After a jump, a center lies between unlike cohorts, and a row near it resembles neither.
        """
        return np.maximum(np.abs(features - self.centers), DECAY * self.spreads)


class Baseline(msgspec.Struct, frozen=True):
    """The running averages of one direction of a stage."""

    moments: Moments | None = None
    statistics: Statistics | None = None
    weight_sample: np.ndarray | None = None
    """Of the weights that `statistics` describes."""


@dataclass(frozen=True)
class Predictor:
    """Matrices that act on normalized rows `[reference, output]`, fixed for one attempt.

    `update_whitener` and the last `sketch` rows of `error_matrix` are upper triangular.
    """

    update_whitener: np.ndarray
    """[sketch, sketch]: whitens `output - reference`."""
    error_matrix: np.ndarray
    """[2 * sketch, sketch]: maps a row to the whitened error of the linear prediction."""
    error_offset: np.ndarray
    """[sketch]: the mean of `row @ error_matrix`."""
    error_floor: float
    """The energy of rounding noise after whitening."""
    token_floor: float
    """This fraction of the reference's mean token energy is added to each token's energy."""
    dither_energy: float = 0.0
    """What the codec adds to an update of zero, as a fraction of a token's energy."""


def _add_ridge(covariance: np.ndarray, noise_energy: float) -> np.ndarray:
    size = len(covariance)
    ridge = (RELATIVE_RIDGE * abs(covariance.trace()) + noise_energy) / size
    return covariance + ridge * np.eye(size)


def _compute_whitener(covariance: np.ndarray, noise_energy: float) -> np.ndarray:
    """Return W such that `rows @ W` has about unit covariance, with a floor at the noise."""
    return np.linalg.inv(np.linalg.cholesky(_add_ridge(covariance, noise_energy))).T


def update_average(average: np.ndarray | None, values: np.ndarray) -> np.ndarray:
    return values if average is None else DECAY * average + (1 - DECAY) * values


def update_statistics(statistics: Statistics | None, current: Statistics) -> Statistics:
    """The centers' movement counts as spread: after a jump, the next step can jump as far."""
    if statistics is None:
        return current
    movements = np.abs(current.centers - statistics.centers)
    return Statistics(
        update_average(statistics.centers, current.centers),
        np.maximum(update_average(statistics.spreads, current.spreads), movements),
    )


def widen_spreads(baseline: Baseline, features: np.ndarray) -> Baseline:
    """Return `baseline` with spreads that reach `features`. The centers stay."""
    assert baseline.statistics is not None
    centers, spreads = baseline.statistics.centers, baseline.statistics.spreads
    statistics = Statistics(centers, np.maximum(spreads, np.abs(features - centers)))
    return msgspec.structs.replace(baseline, statistics=statistics)


def update_moments(moments: Moments | None, rows: np.ndarray) -> Moments:
    """Return the running moments after `rows` [tokens, 2 * sketch] of `[reference, output]`."""
    size = rows.shape[1] // 2
    means = rows.mean(0)
    centered = rows - means
    centered[:, size:] -= centered[:, :size]
    means[size:] -= means[:size]
    covariance = centered.T @ centered / len(rows)
    if moments is None:
        return Moments(means, covariance)
    # Few rows give a noisy estimate, and get less weight.
    weight = (1 - DECAY) * len(rows) / (len(rows) + 2 * size)
    shifts = means - moments.means
    covariance += (1 - weight) * np.outer(shifts, shifts)
    return Moments(
        moments.means + weight * shifts, (1 - weight) * moments.covariance + weight * covariance
    )


def sample_weights(replica: Tensor) -> np.ndarray:
    """Return evenly spaced values of the flat weights."""
    return replica.numpy()[np.linspace(0, len(replica) - 1, WEIGHT_SAMPLE_SIZE).astype(int)]


def compute_weight_change(sample: np.ndarray, previous: np.ndarray, hidden_size: int) -> float:
    """Return the median change of a weight, relative to the median magnitude.

    The divisor is at most the magnitude in a matrix that preserves norms. In a diverged model, a
    change that is small relative to the weights still changes the stage's function completely.
    """
    magnitude = np.minimum(np.median(np.abs(previous)), hidden_size**-0.5)
    return float(np.median(np.abs(sample - previous)) / magnitude)


def fit_predictor(
    moments: Moments | None, size: int, token_floor: float, rounding_energy: float
) -> Predictor:
    """Fit the update to the reference by ridge regression. Without moments, predict no update."""
    if moments is None:
        moments = Moments(np.zeros(2 * size), np.eye(2 * size) / size)
    means, covariance = moments.means.astype(np.float64), moments.covariance.astype(np.float64)
    whiten = partial(_compute_whitener, noise_energy=rounding_energy)
    reference_covariance = _add_ridge(covariance[:size, :size], rounding_energy)
    coefficients = np.linalg.solve(reference_covariance, covariance[:size, size:])
    identity = np.eye(size)
    update_to_residual = np.concatenate((-coefficients, identity))
    error_whitener = whiten(update_to_residual.T @ covariance @ update_to_residual)
    residual_matrix = np.concatenate((-coefficients - identity, identity))
    return Predictor(
        update_whitener=whiten(covariance[size:, size:]).astype(np.float32, order="C"),
        error_matrix=(residual_matrix @ error_whitener).astype(np.float32),
        error_offset=(means @ update_to_residual @ error_whitener).astype(np.float32),
        error_floor=float(rounding_energy * np.square(error_whitener).sum() / size),
        token_floor=token_floor,
    )
