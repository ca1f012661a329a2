"""The checksum: do a worker's hand-offs and its weight gradient belong together?

Symmetries of the stage give linear identities that every true gradient satisfies, for any input.
The check needs no baseline, no peer and no forward pass. The tolerances come from a model of the
three honest sources of error: the gradient codec, the hand-off codec and bfloat16 arithmetic.
docs/weight-gradient-checks.md derives the identities.
"""

import functools
import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np
from torch import Tensor

from stagewise.codecs.gradient import INTEGER_CODECS, RELATIVE_ERRORS, GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.model.layout import FINAL_NORM_NAME, StageLayout
from stagewise.verification.checksum_gradients import (
    MAX_ENERGY,
    MIN_ENERGY,
    GradientSketch,
    GradientSketcher,
    ValueReader,
)
from stagewise.verification.checksum_hand_offs import (
    PROBE_COUNT,
    BackwardSketch,
    LossBounds,
    Probes,
    get_probe_count,
)
from stagewise.verification.checksum_rotation import CodecNoise, RotationResidual, Slope
from stagewise.verification.checksum_scales import ScaleResiduals, create_scale_identities

ARITHMETIC_ERROR = 0.02
"""The relative error allowed in a weight gradient: about five times that of bfloat16."""
INNER_PRODUCT_ERROR = 0.1
"""The same for inner products with the weights, in which rounding errors are correlated."""
MIN_COHERENCE = 0.05
MAX_DUPLICATE_COUNT = 32
"""Near an optimum, the tokens' terms cancel. Their rounding errors do not, and those of duplicate
samples add. The allowed rounding noise grows once the sum has less than `MIN_COHERENCE` of the
terms' energy for each microbatch, up to this many."""
MIN_ERROR_PROBABILITY, MEMORIZED_FACTOR = 1e-5, 100.0
"""If the labels' probabilities are this near to 1, the logit gradients are mostly rounding."""
GAIN_ERROR = 0.1
"""Of a whole row or column, from the rounded scale codes."""
SUBSAMPLING_GAIN_VARIANCE = 4.0
"""Divided by the block size: twice the variance of a channel's gain below 1 bit."""
MIN_HAND_OFF_ERROR = 0.005
"""Above the error of bfloat16, which is concentrated in the largest values."""
MAX_STANDARD_SCORE = 7.0
MAX_ENERGY_RATIO = 8.0
"""The residual's squared norm over its expectation. Safe even if one block dominates the noise."""
GROSS_SLOPE_DEVIATION, GROSS_RELATIVE_ERROR, GROSS_ENERGY_RATIO = 0.6, 0.5, 16.0
"""Honest uploads have exceeded the ordinary limits on degenerate data and in diverged runs."""
MAX_WHITENED_EXCESS = 1.2
"""Of the whitened residual's mean square over 1. It is higher below `PROBE_COUNT` probes."""
SCALE_ENERGY_TOLERANCE, ROTATION_ENERGY_TOLERANCE = 1.1, 1.4
"""The factors by which honest noise may exceed its predicted energy. With massive activations, the
noise of the rotation sum differs between its columns, and the measured factor is up to 1.3."""
MAX_SLOPE_DEVIATION = 0.7
"""Applies down to 1 bit and with `PROBE_COUNT` probes. It grows with the noise beyond that."""
MAX_ERROR_PER_PROBE = 0.024
"""A codec's relative error over the probe count. The slope's standard error is 1 to 3 times it."""
LAST_STAGE_NOISE_FACTOR = 4.0
"""The terms of the head and of the layers cancel in the rotation sum, but their noise adds."""
LOSS_TOLERANCE = 0.25
"""In nats per microbatch."""
SIZE_DESCRIPTION = "the relative difference in size between the gradient and the hand-offs"


def list_checkable_codecs(layout: StageLayout) -> tuple[str, ...]:
    """Return the integer codecs whose noise does not hide a doubled gradient, smallest first."""
    noise_factor = LAST_STAGE_NOISE_FACTOR if layout.is_last else 1
    max_error = MAX_ERROR_PER_PROBE * get_probe_count(layout) / noise_factor
    return tuple(name for name in INTEGER_CODECS if RELATIVE_ERRORS[name] <= max_error)


class Comparison(NamedTuple):
    """A measured value that must not exceed its limit."""

    description: str
    value: float
    limit: float


def find_violation(comparisons: Iterable[Comparison]) -> str | None:
    """Describe the first value that exceeds its limit or is NaN."""
    for description, value, limit in comparisons:
        if not value <= limit:
            return f"{description} is {value:.3g}, above the limit of {limit:.3g}"
    return None


class ChecksumResult(NamedTuple):
    """The outcome for one upload. The defaults are for one that is too large to measure."""

    comparisons: list[Comparison]
    sketch: GradientSketch
    squared_norms: np.ndarray
    """[blocks]: the energy of the gradient before the codec's noise."""
    rotation: RotationResidual | None = None
    slope: Slope = Slope(0.0, math.inf)
    is_confirmed: bool = False
    """Whether the slope is within a fixed limit. Its standard error grows with the upload's norm,
    which the worker chooses; this limit does not."""
    scale_scores: np.ndarray = np.zeros(1)
    """For each channel of the scale identities."""
    energy_scores: np.ndarray = np.zeros(4)
    """For each scale identity: whether the residual exceeds the predicted noise."""
    rotation_energy_score: float = 0.0
    has_gross_error: bool = True
    """Whether a comparison fails that no error of the noise model explains."""

    def find_violation(self) -> str | None:
        return find_violation(self.comparisons)


class Checksum:
    """Checks the uploads of one attempt. Immutable and thread-safe."""

    def __init__(
        self,
        layout: StageLayout,
        hand_off_codec: str,
        replica: Tensor,
        probes: Probes,
        block_factors: np.ndarray,
    ) -> None:
        self._layout = layout
        self._sketcher = GradientSketcher(layout, replica, probes, block_factors)
        self._grid = self._sketcher.grid
        self._hand_off_variance = compute_hand_off_variance(layout, hand_off_codec)
        self._scale_identities = create_scale_identities(layout)
        self._max_head_input_norm = 0.0
        if layout.is_last:
            max_gain = layout.split(replica)[FINAL_NORM_NAME].abs().max().item()
            self._max_head_input_norm = max_gain * math.sqrt(layout.model.hidden_size)

    @np.errstate(all="ignore")
    def check_upload(
        self,
        share: BackwardSketch,
        microbatch_count: int,
        reader: ValueReader,
        codec_name: str,
    ) -> ChecksumResult:
        """Compare a decoded gradient with the sum of its microbatches' sketches."""
        sketch = self._sketcher.sketch_gradient(reader)
        codec_error = GradientCodec(self._layout, codec_name).relative_error
        squared_norms = sketch.block_energies / np.float32(1 + codec_error**2)
        energy = sketch.rotation_energy + float(squared_norms.sum()) + share.get_squared_norm()
        energy += share.token_energy + share.rounding_energy
        if not energy <= MAX_ENERGY:
            description = "the squared norm of the gradient and the hand-offs"
            overflow = Comparison(description, energy, MAX_ENERGY)
            return ChecksumResult([overflow], sketch, squared_norms)
        cancellation = compute_cancellation(share, microbatch_count)
        variances = (cancellation * self._hand_off_variance, cancellation * ARITHMETIC_ERROR**2)
        covariance = functools.partial(self._sketcher.compute_noise_covariance, sketch)
        codec = CodecNoise(codec_error**2, self._grid.block_size, covariance)
        rotation_sum = self._sketcher.compute_rotation_sum(sketch)
        rotation = RotationResidual(rotation_sum, sketch.rotation_energy, share, *variances, codec)
        slope = rotation.fit_scale()
        noise_variance = codec_error**2 + cancellation * INNER_PRODUCT_ERROR**2
        noise_fraction = noise_variance / (1 + codec_error**2)
        gain_variance = self._compute_gain_variance(codec_error)
        scales = self._scale_identities.compute_residuals(sketch, noise_fraction, gain_variance)
        operands = list(self._compare_operands(share, sketch, noise_fraction, squared_norms))
        comparisons = [*_compare_residuals(rotation, slope, scales), *operands]
        if sketch.rotation_energy == 0:  # No gross error: a stage can saturate.
            description = "with a weight gradient of zero, the hand-offs' squared norm"
            comparisons.append(Comparison(description, share.token_energy, math.sqrt(MIN_ENERGY)))
        noise_scale = codec_error / RELATIVE_ERRORS["int1"] * PROBE_COUNT / len(rotation.expected)
        energy_scores = _standardize_mean_square(
            scales.mean_squares / SCALE_ENERGY_TOLERANCE, scales.channel_counts
        )
        rotation_energy_score = _standardize_mean_square(
            rotation.whitened_ratio / ROTATION_ENERGY_TOLERANCE, rotation.entry_count
        )
        return ChecksumResult(
            comparisons,
            sketch,
            squared_norms,
            rotation,
            slope,
            is_confirmed=abs(slope.deviation) <= MAX_SLOPE_DEVIATION * max(noise_scale, 1),
            scale_scores=scales.scores,
            energy_scores=energy_scores,
            rotation_energy_score=float(rotation_energy_score),
            has_gross_error=bool(find_violation(operands) or find_gross_error(rotation, slope)),
        )

    def _compute_gain_variance(self, codec_error: float) -> float:
        excess = SUBSAMPLING_GAIN_VARIANCE / self._grid.block_size if codec_error > 1 else 0.0
        return GAIN_ERROR**2 + excess

    def _compare_operands(
        self,
        share: BackwardSketch,
        sketch: GradientSketch,
        noise_fraction: float,
        squared_norms: np.ndarray,
    ) -> Iterator[Comparison]:
        if share.token_ids is not None:
            yield self._compare_embedding_rows(share.token_ids, squared_norms)
        if share.loss_bounds is not None:
            product, error = self._scale_identities.compute_head_product(sketch, noise_fraction)
            yield from self._compare_losses(share.loss_bounds, product, error, squared_norms)

    def _compare_embedding_rows(self, token_ids: np.ndarray, energies: np.ndarray) -> Comparison:
        vocabulary_size = self._layout.model.vocabulary_size
        row_energies = energies[: self._grid.tensor_starts[1]].reshape(vocabulary_size, -1).sum(1)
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
            math.sqrt(energies[self._grid.tensor_starts[-1] :].sum()),
            3 * error_probability * self._max_head_input_norm,
        )


def find_gross_error(rotation: RotationResidual, slope: Slope) -> str | None:
    """Describe a residual that is too large for an error of the noise model."""
    limit = max(GROSS_SLOPE_DEVIATION, MAX_STANDARD_SCORE * slope.standard_error)
    if slope.deviation < 0:
        limit = max(limit, rotation.max_rounding_deviation)
    comparisons = [Comparison(SIZE_DESCRIPTION, abs(slope.deviation), limit)]
    if rotation.min_energy_ratio > GROSS_ENERGY_RATIO:
        description = "the relative error of the rotation identity"
        comparisons.append(Comparison(description, rotation.relative_error, GROSS_RELATIVE_ERROR))
    return find_violation(comparisons)


def compute_hand_off_variance(layout: StageLayout, codec_name: str) -> float:
    codec = HandOffCodec(codec_name, layout.model.sequence_length, layout.model.hidden_size)
    return max(codec.relative_error, MIN_HAND_OFF_ERROR) ** 2


def compute_cancellation(share: BackwardSketch, microbatch_count: int) -> float:
    """Return the factor of the variances that are due to rounding in the worker."""
    min_energy = MIN_COHERENCE * min(microbatch_count, MAX_DUPLICATE_COUNT) * share.token_energy
    factor = max(min_energy / (share.get_squared_norm() + MIN_ENERGY), 1.0)
    bounds = share.loss_bounds
    if bounds and bounds.error_probability < MIN_ERROR_PROBABILITY * microbatch_count:
        return MEMORIZED_FACTOR * factor
    return factor


def _compare_residuals(
    rotation: RotationResidual, slope: Slope, scales: ScaleResiduals
) -> Iterator[Comparison]:
    yield Comparison(
        SIZE_DESCRIPTION, abs(slope.deviation), MAX_STANDARD_SCORE * slope.standard_error
    )
    yield Comparison("the rotation residual", rotation.energy_ratio, MAX_ENERGY_RATIO)
    limit = 1 + MAX_WHITENED_EXCESS * max(PROBE_COUNT / len(rotation.expected), 1)
    yield Comparison("the whitened rotation residual", rotation.whitened_ratio, limit)
    # A mean of n squared standard scores has the deviation sqrt(2 / n).
    limits = 1.25 + 10 * np.sqrt(2 / scales.channel_counts)
    yield Comparison("the scale residual", float((scales.mean_squares / limits).max()), 1)


def _standardize_mean_square(
    mean_square: np.ndarray | float, count: np.ndarray | int
) -> np.ndarray:
    """Return the standard score of a mean of `count` squared scores, after Wilson and Hilferty."""
    variance = 2 / (9 * count)
    return (np.cbrt(mean_square) - 1 + variance) / np.sqrt(variance)
