"""The checksum: do a worker's hand-offs and its weight gradient belong together?

Symmetries of the stage give linear identities that every true gradient satisfies, for any input.
The check needs no baseline, no peer and no forward pass. The tolerances come from a model of the
three honest sources of error: the gradient codec, the hand-off codec and bfloat16 arithmetic.
docs/weight-gradient-checks.md derives the identities.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.gradient import RELATIVE_ERRORS, GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.model.layout import FINAL_NORM_NAME, StageLayout
from stagewise.verification.checksum_gradients import (
    MAX_ENERGY,
    MIN_ENERGY,
    GradientSketch,
    GradientSketcher,
)
from stagewise.verification.checksum_hand_offs import (
    MAX_PROBE_COUNT,
    BackwardSketch,
    LossBounds,
    Probes,
)
from stagewise.verification.checksum_scales import ScaleIdentities

ARITHMETIC_ERROR = 0.02
"""The relative error allowed in a weight gradient: about five times that of bfloat16."""
INNER_PRODUCT_ERROR = 0.1
"""The same for inner products with the weights, in which rounding errors are correlated."""
MIN_HAND_OFF_ERROR = 0.005
"""Above the error of bfloat16, which is concentrated in the largest values."""
MAX_STANDARD_SCORE = 7.0
MAX_ENERGY_RATIO = 8.0
"""The residual's squared norm over its expectation. Safe even if one block dominates the noise."""
ERASED_UPDATE_FACTOR = 3.0
"""An update smaller than the codec's step rounds back to the input, which is a coherent error."""
MAX_WHITENED_ENERGY_RATIO = 2.2
WHITENING_NOISE_FRACTION = 0.05
"""The residual is whitened if the noise has more than this fraction of the signal's energy."""
SUBSAMPLING_VARIANCE_FACTOR = 3.0
"""Below 1 bit, all blocks drop the same rotated coordinates, so their errors are correlated."""
SLOPE_TOLERANCE = 0.02
MAX_SLOPE_DEVIATION = 0.7
"""Applies down to 1 bit and with `MAX_PROBE_COUNT` probes. It grows with the noise beyond that."""
ONE_BIT_ERROR = RELATIVE_ERRORS["int1"]
LOSS_TOLERANCE = 0.25
"""In nats per microbatch."""


class Slope(NamedTuple):
    """The regression of the upload's side of the rotation identity on the hand-offs' side."""

    deviation: float
    """The slope minus 1, moved toward 0 by as much as rounded hand-offs can explain."""
    standard_error: float
    is_confirmed: bool
    """Whether `deviation` is within a fixed limit. The standard error grows with the upload's
    norm, which the worker chooses; this limit does not."""


class Comparison(NamedTuple):
    """A measured value that must not exceed its limit."""

    description: str
    value: float
    limit: float


class ChecksumResult(NamedTuple):
    """The outcome for one upload."""

    comparisons: list[Comparison]
    slope: Slope
    scale_scores: np.ndarray
    squared_norms: np.ndarray
    """[blocks]: the energy of the gradient before the codec's noise."""

    def find_violation(self) -> str | None:
        """Describe the first value that exceeds its limit or is NaN."""
        for description, value, limit in self.comparisons:
            if not value <= limit:
                return f"{description} is {value:.3g}, above the limit of {limit:.3g}"
        return None


class Checksum:
    """Checks the uploads of one attempt. Immutable and thread-safe."""

    def __init__(self, layout: StageLayout, hand_off_codec: str, replica: Tensor, probes: Probes):
        self.probes = probes
        self._layout = layout
        self._sketcher = GradientSketcher(layout, replica, self.probes)
        self.grid = self._sketcher.grid
        model = layout.model
        codec = HandOffCodec(hand_off_codec, model.sequence_length, model.hidden_size)
        self._hand_off_error = max(codec.relative_error, MIN_HAND_OFF_ERROR)
        self._scale_identities = ScaleIdentities(layout, replica, self.grid)
        self._max_head_input_norm = 0.0
        if layout.is_last:
            max_gain = layout.split(replica)[FINAL_NORM_NAME].abs().max().item()
            self._max_head_input_norm = max_gain * math.sqrt(layout.model.hidden_size)

    @np.errstate(all="ignore")
    def check_upload(
        self, share: BackwardSketch, gradient: Tensor, codec_name: str
    ) -> ChecksumResult:
        """Compare a decoded `gradient` with the sum of its microbatches' sketches."""
        sketch = self._sketcher.sketch_gradient(gradient)
        codec_variance = GradientCodec(self._layout, codec_name).relative_error ** 2
        squared_norms = sketch.block_energies / np.float32(1 + codec_variance)
        energy = sketch.rotation_energy + float(squared_norms.sum()) + share.get_squared_norm()
        energy += share.token_energy + share.rounding_energy
        if not energy <= MAX_ENERGY:
            overflow = Comparison(
                "the squared norm of the gradient and the hand-offs", energy, MAX_ENERGY
            )
            return ChecksumResult(
                [overflow], Slope(0.0, math.inf, False), np.zeros(1), squared_norms
            )
        slope, comparisons = self._compare_rotation_sums(share, sketch, codec_variance)
        block_noise = squared_norms * (codec_variance + INNER_PRODUCT_ERROR**2)
        scale_scores = self._scale_identities.compute_scores(gradient, block_noise)
        scale_residual = self._scale_identities.compute_residual(scale_scores)
        comparisons.append(Comparison("the scale residual", scale_residual, 1))
        if sketch.rotation_energy == 0:
            description = "with a weight gradient of zero, the hand-offs' squared norm"
            comparisons.append(Comparison(description, share.token_energy, math.sqrt(MIN_ENERGY)))
        if share.token_ids is not None:
            comparisons.append(self._compare_embedding_rows(share.token_ids, squared_norms))
        if share.loss_bounds is not None:
            product, error = self._scale_identities.compute_head_product(gradient, block_noise)
            comparisons += self._compare_losses(share.loss_bounds, product, error, squared_norms)
        return ChecksumResult(comparisons, slope, scale_scores, squared_norms)

    def _compare_rotation_sums(
        self, share: BackwardSketch, sketch: GradientSketch, codec_variance: float
    ) -> tuple[Slope, list[Comparison]]:
        expected = _antisymmetrize(share.products[0] - share.products[1])
        residual = _antisymmetrize(sketch.rotation_sum) - expected
        signal = float(np.vdot(expected, expected)) + MIN_ENERGY
        noise_fraction = (codec_variance + ARITHMETIC_ERROR**2) / (1 + codec_variance)
        gradient_noise = 2 * noise_fraction * sketch.rotation_energy
        hand_off_noise = 2 * self._hand_off_error**2 * share.compute_rounding_noise() + MIN_ENERGY
        noise = gradient_noise + ERASED_UPDATE_FACTOR * hand_off_noise
        energy_ratio = float(np.vdot(residual, residual)) / noise
        comparisons = [Comparison("the rotation residual", energy_ratio, MAX_ENERGY_RATIO)]

        # Noise of rank 1 occupies one row and one column, which bounds the variance of any entry.
        row_and_column_size = 2 * (self.probes.count - 1)
        if WHITENING_NOISE_FRACTION * signal < gradient_noise:
            basis, variances = self._diagonalize_noise(sketch, noise_fraction)
            weights = (variances + hand_off_noise / row_and_column_size) ** -0.5
            expected = basis.T @ expected @ basis * weights
            residual = basis.T @ residual @ basis * weights
            information = float(np.vdot(expected, expected)) + MIN_ENERGY
            variance = 2 / information
            ratio = float(np.vdot(residual, residual)) / residual.size
            limit = 1 + (MAX_WHITENED_ENERGY_RATIO - 1) * math.sqrt(
                MAX_PROBE_COUNT**2 / residual.size
            )
            comparisons.append(Comparison("the whitened rotation residual", ratio, limit))
        else:
            information = signal
            variance = 2 * (gradient_noise + hand_off_noise) / row_and_column_size / signal
        if codec_variance > 1:
            variance *= SUBSAMPLING_VARIANCE_FACTOR
        deviation = float(np.vdot(expected, residual)) / information
        excess = max(abs(deviation) - _compute_max_bias(deviation, hand_off_noise / signal), 0.0)
        noise_scale = (
            math.sqrt(codec_variance) / ONE_BIT_ERROR * MAX_PROBE_COUNT / self.probes.count
        )
        is_confirmed = excess <= MAX_SLOPE_DEVIATION * max(noise_scale, 1)
        slope = Slope(math.copysign(excess, deviation), math.sqrt(variance), is_confirmed)
        description = "the relative difference in size between the gradient and the hand-offs"
        limit = MAX_STANDARD_SCORE * slope.standard_error
        return slope, [Comparison(description, excess, limit), *comparisons]

    def _diagonalize_noise(
        self, sketch: GradientSketch, noise_fraction: float
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return a basis in which the residual's entries are uncorrelated, and their variances."""
        covariance = self._sketcher.compute_noise_covariance(sketch).double().nan_to_num_()
        eigenvalues, basis = (tensor.numpy() for tensor in torch.linalg.eigh(covariance))
        # The floor covers the approximation that each row of the rotation sum has white noise.
        variances = noise_fraction * (eigenvalues + 0.01 * eigenvalues.mean())
        return basis, variances[:, None] + variances

    def _compare_embedding_rows(self, token_ids: np.ndarray, energies: np.ndarray) -> Comparison:
        vocabulary_size = self._layout.model.vocabulary_size
        row_energies = energies[: self.grid.tensor_starts[1]].reshape(vocabulary_size, -1).sum(1)
        row_energies[token_ids] = 0
        description = "the number of embedding rows with a gradient but no assigned token"
        return Comparison(description, int(np.count_nonzero(row_energies)), 0)

    def _compare_losses(
        self, bounds: LossBounds, inner_product: float, error: float, energies: np.ndarray
    ) -> Iterator[Comparison]:
        yield Comparison(
            "the distance between the reported loss and what the head's gradient allows",
            max(bounds.min_inner_product - inner_product, inner_product - bounds.max_inner_product),
            LOSS_TOLERANCE * bounds.microbatch_count + MAX_STANDARD_SCORE * error,
        )
        # A logit gradient has a norm of at most sqrt(2) * (1 - p). The rest is margin for noise.
        error_probability = bounds.error_probability + 1e-6 * bounds.microbatch_count
        yield Comparison(
            "for the reported losses, the norm of the head's gradient",
            math.sqrt(energies[self.grid.tensor_starts[-1] :].sum()),
            3 * error_probability * self._max_head_input_norm,
        )


def _compute_max_bias(deviation: float, hand_off_noise_fraction: float) -> float:
    """Return how far rounded hand-offs can move an honest slope in the direction of `deviation`.

    Their noise is in the regressor, which lowers the slope. Only erased updates raise it.
    """
    if deviation < 0:
        return SLOPE_TOLERANCE + 1.5 * hand_off_noise_fraction
    return SLOPE_TOLERANCE + min(0.6 * hand_off_noise_fraction, 0.25)


def _antisymmetrize(matrix: np.ndarray) -> np.ndarray:
    return (matrix - matrix.T).astype(np.float64)
