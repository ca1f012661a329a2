"""The rotation identity: regressions of its residual, weighted by the predicted noise.

The codec's seed is independent of the gradient, so for an honest worker the residual is zero-mean
noise along any direction that was fixed before. Each direction tests one way of being wrong.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
import torch

from stagewise.verification.checksum_gradients import MIN_ENERGY, NEGLIGIBLE_ENERGY
from stagewise.verification.checksum_hand_offs import BackwardSketch

ERASED_UPDATE_FACTOR = 3.0
"""An update smaller than the codec's step rounds back to the input, which is a coherent error."""
MAX_HAND_OFF_NOISE_FRACTION = 0.25
"""With this much predicted noise, the hand-offs' side can be all coherent rounding, of slope 0."""
MAX_COMMON_NOISE_FRACTION = 0.3
"""Limits the shortfall that the tokens' common rounding error excuses, since it is only a bound."""
WHITENING_NOISE_FRACTION = 0.01
"""The residual is whitened if the codec's noise has more than this fraction of the signal."""
SUBSAMPLING_VARIANCE = 32.0
"""Below 1 bit, all blocks drop the same rotated coordinates, which gives each channel a common gain
error. A slope's variance grows by this number divided by the block size."""
SLOPE_TOLERANCE = 0.02
MIN_STANDARD_ERROR = 0.01


class Slope(NamedTuple):
    """The coefficient of the residual along one direction."""

    deviation: float
    """Moved toward 0 by as much as rounded hand-offs can explain."""
    standard_error: float

    @property
    def score(self) -> float:
        return self.deviation / self.standard_error


class CodecNoise(NamedTuple):
    """The gradient codec's error in a rotation sum."""

    variance: float
    """Relative to the gradient's energy."""
    block_size: int
    compute_covariance: Callable[[], np.ndarray]
    """Of a column of the rotation sum, for noise as large as the upload."""


class RotationResidual:
    """The upload's side of the identity minus the hand-offs' side, which is `expected`."""

    def __init__(
        self,
        rotation_sum: np.ndarray,
        rotation_energy: float,
        share: BackwardSketch,
        hand_off_variance: float,
        arithmetic_variance: float,
        codec: CodecNoise | None = None,
    ) -> None:
        self.expected = _antisymmetrize(share.products[0] - share.products[1])
        residual = _antisymmetrize(rotation_sum) - self.expected
        signal = _multiply_entries(self.expected, self.expected) + MIN_ENERGY
        codec_fraction = codec.variance / (1 + codec.variance) if codec else 0.0
        codec_noise = 2 * codec_fraction * rotation_energy
        arithmetic_noise = 2 * arithmetic_variance * (1 - codec_fraction) * rotation_energy
        hand_off_noise = 2 * hand_off_variance * share.compute_rounding_noise() + NEGLIGIBLE_ENERGY
        noise = codec_noise + arithmetic_noise + ERASED_UPDATE_FACTOR * hand_off_noise
        residual_energy = _multiply_entries(residual, residual)
        self.relative_error = math.sqrt(residual_energy / signal)
        self.energy_ratio = residual_energy / noise
        """The residual's squared norm over its expectation."""
        self._hand_off_noise_fraction = hand_off_noise / signal
        # With few distinct tokens, all of them have about the same rounding error.
        common_energy = _multiply_entries(share.common_error_rows, share.common_error_rows)
        common_noise = 2 * hand_off_variance * common_energy
        self._common_noise_fraction = min(common_noise / signal, MAX_COMMON_NOISE_FRACTION)
        self.min_energy_ratio = residual_energy / (noise + ERASED_UPDATE_FACTOR * common_noise)
        """As `energy_ratio`, if the tokens' rounding errors were fully correlated."""
        self.max_rounding_deviation = math.sqrt((noise - codec_noise) / signal)
        """The slope's deviation if all rounding errors lay along `expected`."""
        excess = SUBSAMPLING_VARIANCE / codec.block_size if codec and codec.variance > 1 else 0.0
        self._variance = 2 * (1 + excess)

        # Noise of rank 1 occupies one row and one column, which bounds the variance of any entry.
        row_and_column_size = 2 * (len(residual) - 1)
        self._basis: np.ndarray | None = None
        variances: np.ndarray | float = codec_noise / row_and_column_size
        if codec and WHITENING_NOISE_FRACTION * signal < codec_noise:
            covariance = codec_fraction * codec.compute_covariance().astype(float)
            self._basis, variances = _diagonalize_noise(covariance)
        self._weights = (
            variances + (arithmetic_noise + hand_off_noise) / row_and_column_size
        ) ** -0.5
        self._whitened_expected = self._whiten(self.expected)
        self._residual = self._whiten(residual)
        self.entry_count = residual.size // 2
        self.whitened_ratio = _multiply_entries(self._residual, self._residual) / residual.size
        """The mean square of the whitened entries: at most 1 in expectation."""

    def fit_scale(self) -> Slope:
        """The deviation is 1 for a doubled gradient, and -1 for noise."""
        return self._fit_direction(self._whitened_expected)

    def fit_own_part(self, cohort_sum: np.ndarray) -> Slope:
        """Regress on the part of `expected` that is orthogonal to the other workers' sum.

        The deviation is -1 for the gradient of other samples, however alike the samples are.
        """
        common, expected = self._whiten(cohort_sum), self._whitened_expected
        energy = _multiply_entries(common, common) + MIN_ENERGY
        return self._fit_direction(expected - _multiply_entries(expected, common) / energy * common)

    def fit_change(self, earlier_expected: np.ndarray) -> Slope:
        """Regress on the change of `expected` since an earlier share.

        The deviation is -1 for a copy of that share's gradient, if the probes were the same.
        """
        return self._fit_direction(self._whiten(self.expected - earlier_expected))

    def _whiten(self, matrix: np.ndarray) -> np.ndarray:
        rotated = matrix if self._basis is None else self._basis.T @ matrix @ self._basis
        return rotated * self._weights

    def _fit_direction(self, direction: np.ndarray) -> Slope:
        expected = self._whitened_expected
        information = _multiply_entries(direction, direction) + MIN_ENERGY
        deviation = _multiply_entries(direction, self._residual) / information
        bias = SLOPE_TOLERANCE * abs(_multiply_entries(direction, expected)) / information
        amplification = (_multiply_entries(expected, expected) + MIN_ENERGY) / information
        # Rounding noise in the regressor lowers the slope. Only erased updates raise it.
        fraction = self._hand_off_noise_fraction
        bias += amplification * (1.5 * fraction if deviation < 0 else min(0.6 * fraction, 0.25))
        if deviation < 0:
            noise_ratio = fraction / MAX_HAND_OFF_NOISE_FRACTION
            bias += max(noise_ratio * noise_ratio, self._common_noise_fraction)
        return Slope(
            math.copysign(max(abs(deviation) - bias, 0.0), deviation),
            max(math.sqrt(self._variance / information), MIN_STANDARD_ERROR),
        )


def _diagonalize_noise(covariance: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return a basis in which the residual's entries are uncorrelated, and their variances."""
    matrix = torch.from_numpy(covariance).nan_to_num_()
    eigenvalues, basis = (tensor.numpy() for tensor in torch.linalg.eigh(matrix))
    # The floor covers the approximation that each row of the rotation sum has white noise.
    variances = eigenvalues + 0.01 * eigenvalues.mean()
    return basis, variances[:, None] + variances


def _multiply_entries(left: np.ndarray, right: np.ndarray) -> float:
    return float(np.vdot(left, right))


def _antisymmetrize(matrix: np.ndarray) -> np.ndarray:
    return (matrix - matrix.T).astype(np.float64)
