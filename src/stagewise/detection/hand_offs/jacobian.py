"""Distinguishes a first stage whose update has changed from one whose whole output is scaled.

Its Jacobian is the identity plus that of its update, whose mean diagonal was near 0 in
measurements. On a random output gradient, the embedding gradient's slope is therefore near 1.
An activation that is scaled together with the upload satisfies the checksum, but scales that slope.
See journal/honest-change-of-gain.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from stagewise.codecs.gradient_decoder import GradientDecoder

MAX_SLOPE_DEVIATION = math.sqrt(2) - 1
MAX_STANDARD_ERROR = 0.1
"""A doubled slope is about six times this far beyond `MAX_SLOPE_DEVIATION`."""


def collect_embedding_gradients(
    token_ids: np.ndarray, output_gradient: np.ndarray, decoder: GradientDecoder
) -> tuple[np.ndarray, np.ndarray]:
    """Return the first stage's output gradient and input gradient, summed by distinct token."""
    distinct_ids, rows = np.unique(token_ids, return_inverse=True)
    sums, gradients = np.zeros((2, len(distinct_ids), output_gradient.shape[1]), np.float32)
    np.add.at(sums, rows, output_gradient)
    for token_id, gradient in zip(distinct_ids.tolist(), gradients, strict=True):
        decoder.decode_range(token_id * len(gradient), gradient)
    return sums, gradients


@np.errstate(all="ignore")
def measure_token_slopes(output_gradient: np.ndarray, input_gradient: np.ndarray) -> np.ndarray:
    """Return each token's slope and its variance as [2, tokens]. Arguments are [tokens, hidden]."""
    energies = np.vecdot(output_gradient, output_gradient).astype(np.float64)
    slopes = np.vecdot(output_gradient, input_gradient) / energies
    residuals = input_gradient - slopes[:, None] * output_gradient
    return np.array([slopes, np.square(residuals).mean(1) / energies])


@np.errstate(all="ignore")
def has_unit_slope(measurements: Sequence[np.ndarray]) -> bool | None:
    """Judge results of `measure_token_slopes`. Return None if they are too noisy so far."""
    slopes, variances = np.concatenate(measurements, axis=1)
    if variances.mean() / len(variances) > MAX_STANDARD_ERROR**2:
        return None
    # The second term exposes factors that differ between tokens, but have the mean 1.
    squared_deviations = (slopes.mean() - 1) ** 2, (np.square(slopes - 1) - variances).mean()
    return bool(np.max(squared_deviations) < MAX_SLOPE_DEVIATION**2)
