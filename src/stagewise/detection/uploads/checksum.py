"""Tests whether an upload is the weight gradient that belongs to its share's hand-offs.

Rotating the residual stream leaves a pre-norm stage unchanged. So for any input, the antisymmetric
part of `yᵀ·gy - xᵀ·gx` equals that of `Σ W_inᵀ·dW_in + Σ W_out·dW_outᵀ`. Both sides are evaluated
on a secret range of channels, and the upload's side is regressed on the hand-offs' side. The slope
is 1 for the true gradient, 2 for a doubled one, and 0 for zeros or noise. Another gradient can
have a slope of 1 by chance, but leaves a residual.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from stagewise.codecs import hand_off
from stagewise.codecs.gradient import (
    INTEGER_CODECS,
    RELATIVE_ERRORS,
    select_gradient_block_size,
)
from stagewise.codecs.gradient_decoder import GradientDecoder
from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import decode_tokens
from stagewise.detection.channels import copy_weight_channels, decode_channels
from stagewise.detection.hand_offs.observation import Flag
from stagewise.model.checked_channels import count_checksum_channels
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import EMBEDDING_NAME, Role
from stagewise.model.passes import FlatWeights
from stagewise.model.reference import MIN_UNIT_ENERGY

MIN_RELATIVE_GAIN = 0.25
"""The identity divides by the norms' gains. A channel with a smaller one is mostly codec noise."""
UNDERFLOW_VARIANCE = 1e-20
"""The gradient codec encodes tiny blocks as zeros, so it can omit smaller terms."""
ARITHMETIC_VARIANCE = 1e-6
"""The relative noise energy of an upload even without a codec."""
OUTLIER_DEVIATION, VIOLATION_DEVIATION, ERROR_MULTIPLE = 0.02, 0.1, 5.0
"""The thresholds of the slope's distance from 1. Each is widened by this multiple of its error."""
DAMPED_DEVIATION = 0.4
"""Replaces `VIOLATION_DEVIATION` if a tiny token's gradient is damped. Honest slopes reach 1.3."""
MAX_RELATIVE_RESIDUAL = 0.25
"""A larger `SlopeFit.relative_residual` is a violation, unless a gradient is damped."""
HONEST_NOISE_RATIO = 16.0
"""The part of a residual that the noise may explain. Honest uploads have reached 9."""
SIGNIFICANT_ERROR_MULTIPLE = 2.0
"""Replaces `ERROR_MULTIPLE` for `Flag.is_significant`."""
MAX_CONFIRMED_ERROR, MAX_NOISE_RATIO = 0.2, 4.0
"""A worker can raise the error by adding noise, so a confirmation also has fixed limits."""
MAX_USUAL_NOISE_RATIO, USUAL_ERROR_MULTIPLE = 1.2, 3.0
"""Beyond these, a confirmed upload gets an advisory flag. A stale gradient usually exceeds one."""
MAX_ERROR_PER_CHANNEL, LAST_STAGE_NOISE_FACTOR = 0.024, 4
"""Of a gradient codec. At the last stage, the head's and the layers' terms cancel, but their noise
adds."""


class SlopeFit(NamedTuple):
    """The regression of the upload's side of the identity on the hand-offs' side."""

    slope: float
    standard_error: float
    rounding_bias: float
    """The fraction of the hand-offs' side that is rounding noise, which lowers the slope."""
    noise_ratio: float
    """The energy of the residual over that of both codecs' noise."""
    relative_residual: float
    """The norm of the residual beyond `HONEST_NOISE_RATIO`, over that of the hand-offs' side."""


class _Side(NamedTuple):
    """The hand-offs' side of the identity, as matrices [channels, channels]."""

    product: np.ndarray
    covariance: np.ndarray
    """Of the noise in a column of `product`."""


class _Noise(NamedTuple):
    """Independent columns of noise in the upload's side, from the matrices behind one norm."""

    covariance: np.ndarray
    """[channels, channels]: that of a column whose factor is 1."""
    column_factors: np.ndarray
    """[channels]: the identity divides each column by the norm's gain, and its noise too."""


def list_checkable_codecs(layout: StageLayout) -> tuple[str, ...]:
    """Return the integer codecs whose noise does not hide a doubled gradient, smallest first."""
    noise_factor = LAST_STAGE_NOISE_FACTOR if layout.is_last else 1
    max_error = MAX_ERROR_PER_CHANNEL * count_checksum_channels(layout) / noise_factor
    return tuple(name for name in INTEGER_CODECS if RELATIVE_ERRORS[name] <= max_error)


class UploadChecksum:
    """Checks the uploads of one attempt. Instances are immutable and thread-safe."""

    _float_type: type[np.floating] = np.float32
    """Of the sums over tokens and over rows."""

    def __init__(self, codecs: StageCodecs, replica: FlatWeights, seed: int) -> None:
        """`seed` selects the channels. A worker that knows it can forge the others."""
        self._codecs, self._layout = codecs, codecs.layout
        hidden_size, count = self._layout.model.hidden_size, count_checksum_channels(self._layout)
        start = int(np.random.default_rng(seed).integers(hidden_size - count + 1))
        self._channel_count, self._channels = count, slice(start, start + count)
        self._block_size = select_gradient_block_size(self._layout)
        names = self._layout.parameters
        self._weights = copy_weight_channels(self._layout, replica, self._channels, names)
        """Copies of the selected channels, so that an open attempt does not retain its replica."""

    def evaluate_upload(
        self,
        inputs: Sequence[bytes],
        outputs: Sequence[bytes],
        output_gradients: Sequence[bytes],
        input_gradients: Sequence[bytes],
        decoder: GradientDecoder,
        codec_error: float,
    ) -> Flag | None:
        """Return None if the statistics confirm the upload in `decoder`, and otherwise a flag.

        The lists hold the share's payloads. `codec_error` is the gradient codec's relative error.
        """
        fit = self.fit_slope(
            inputs, outputs, output_gradients, input_gradients, decoder, codec_error
        )
        deviation, error = abs(fit.slope - 1), math.hypot(fit.standard_error, fit.rounding_bias)
        excess = deviation - ERROR_MULTIPLE * error
        is_precise = max(deviation, error) < MAX_CONFIRMED_ERROR
        if is_precise and excess < OUTLIER_DEVIATION and fit.noise_ratio < MAX_NOISE_RATIO:
            is_usual = deviation - USUAL_ERROR_MULTIPLE * error < OUTLIER_DEVIATION
            # The noise model is less exact for a part of the channels: SmolLM2's ratio reaches 1.4.
            has_all_channels = self._channel_count == self._layout.model.hidden_size
            if is_usual and not (has_all_channels and fit.noise_ratio > MAX_USUAL_NOISE_RATIO):
                return None
            return Flag(False, "the upload deviates more than its codec explains", is_advisory=True)
        is_damped = self._has_damped_gradient(inputs)
        is_violation = excess > (DAMPED_DEVIATION if is_damped else VIOLATION_DEVIATION)
        if fit.relative_residual > MAX_RELATIVE_RESIDUAL and not (is_damped or is_violation):
            detail = (
                f"the upload's residual is {fit.relative_residual:.3g} times its hand-offs' side"
            )
            return Flag(True, f"{detail}, expected at most {MAX_RELATIVE_RESIDUAL}", True)
        return Flag(
            is_violation,
            f"the upload's slope on its hand-offs is {fit.slope:.3g} ± {error:.2g}, expected 1",
            deviation - SIGNIFICANT_ERROR_MULTIPLE * error > VIOLATION_DEVIATION,
        )

    @np.errstate(all="ignore")
    def fit_slope(
        self,
        inputs: Sequence[bytes],
        outputs: Sequence[bytes],
        output_gradients: Sequence[bytes],
        input_gradients: Sequence[bytes],
        decoder: GradientDecoder,
        codec_error: float,
    ) -> SlopeFit:
        """Return the whitened regression. Its slope is not finite if a side is not, or is noise."""
        hand_offs, dither = self._sum_hand_offs(inputs, outputs, output_gradients, input_gradients)
        upload, noises, is_usable = self._sum_upload(decoder)
        matrices = np.array([*hand_offs, dither, upload, *(item.covariance for item in noises)])
        matrices = matrices[:, is_usable][:, :, is_usable]
        if not (matrices.size and np.isfinite(matrices).all()):
            return SlopeFit(*[math.nan] * len(SlopeFit._fields))
        expected, rounding_covariance, dither_covariance, actual = matrices[:4]
        noise_fraction = codec_error**2 / (1 + codec_error**2) + ARITHMETIC_VARIANCE
        factors = [noise_fraction * item.column_factors[is_usable] for item in noises]
        basis, variances = _diagonalize_noise(
            np.array([rounding_covariance + dither_covariance, *matrices[4:]]),
            np.array([np.ones(len(expected)), *factors]),
        )
        variances += variances.sum(0) / self._channel_count**2
        weights = (variances + variances.T) ** -0.5
        expected, actual = (
            basis.T @ (product - product.T) @ basis * weights for product in (expected, actual)
        )
        rounding_energy, dither_energy = (
            2 * (np.vecdot(basis.T @ covariance, basis.T) @ np.square(weights)).sum()
            for covariance in (rounding_covariance, dither_covariance)
        )
        # The dither's energy is known, so it need not lower the slope. It still adds to the error.
        energy = np.maximum(np.vdot(expected, expected) - dither_energy, 0)
        slope = np.vdot(expected, actual) / energy
        # Near an `energy` of 0, the correction for the dither would make the residual unbounded.
        low, high = sorted([np.vdot(expected, actual) / np.vdot(expected, expected), 1])
        noise_ratio = np.square(actual - np.clip(slope, low, high) * expected).mean()
        return SlopeFit(
            float(slope),
            # If one block dominates the gradient, its noise changes the slope, not the residual.
            float(np.sqrt(2 * max(noise_ratio, 1) * (energy + 2 * dither_energy)) / energy),
            float(rounding_energy / energy),
            float(noise_ratio),
            float(np.sqrt(max(noise_ratio - HONEST_NOISE_RATIO, 0) / np.square(expected).mean())),
        )

    def _has_damped_gradient(self, inputs: Sequence[bytes]) -> bool:
        """Return whether `MIN_UNIT_ENERGY` may have removed a term from the identity.

        A sequence's first non-zero token must be tiny for that, since attention enlarges the rest.
        """
        if self._layout.is_first:
            tokens = self._weights[EMBEDDING_NAME][decode_tokens(inputs)]
        else:
            tokens = self._decode_hand_offs(inputs)
        energies = np.square(tokens, dtype=np.float64).sum(-1).reshape(len(inputs), -1).cumsum(1)
        max_energy = (
            MIN_UNIT_ENERGY * self._layout.model.norm_epsilon * self._layout.model.hidden_size
        )
        return bool(((energies > 0) & (energies < max_energy)).any())

    def _sum_hand_offs(
        self,
        inputs: Sequence[bytes],
        outputs: Sequence[bytes],
        output_gradients: Sequence[bytes],
        input_gradients: Sequence[bytes],
    ) -> tuple[_Side, np.ndarray]:
        """Return the hand-offs' side, and the further covariance from the results' dither."""
        covariance = UNDERFLOW_VARIANCE * np.eye(self._channel_count)
        product, dither = np.zeros((2, *covariance.shape))
        boundaries = [] if self._layout.is_first else [(-1, inputs, input_gradients)]
        boundaries += [] if self._layout.is_last else [(1, outputs, output_gradients)]
        for sign, activation_payloads, gradient_payloads in boundaries:
            activations = self._decode_hand_offs(activation_payloads)
            gradients = self._decode_hand_offs(gradient_payloads)
            product += sign * (activations.T @ gradients)
            covariance += _estimate_rounding_covariance(activations, gradients)
            covariance += _estimate_rounding_covariance(gradients, activations)
            if (codec := self._codecs.hand_off).has_dither:
                operands = gradients if sign > 0 else activations
                results = activation_payloads if sign > 0 else gradient_payloads
                terms = operands * codec.measure_dither(results, self._channels)[:, None]
                dither += terms.T @ terms
        return _Side(product, covariance), dither

    def _sum_upload(self, decoder: GradientDecoder) -> tuple[np.ndarray, list[_Noise], np.ndarray]:
        """Return the upload's side, its noise, and whether each channel's gains are large enough.

        The noise is as large as the upload. The codec spreads the noise of a massive value over
        its whole block, so each value has the mean energy of its block.
        """
        product = np.zeros((self._channel_count, self._channel_count))
        gains = unit_gains = np.ones(self._channel_count, np.float32)
        noises = [noise := _Noise(np.zeros_like(product), unit_gains)]
        is_usable, stop = unit_gains > 0, 0
        for name, role, shape in self._layout.parameters.values():
            start, stop = stop, stop + math.prod(shape)
            weights = self._weights[name]
            if role is Role.NORM_GAIN:
                gains = weights
                noises.append(noise := _Noise(np.zeros_like(product), 1 / np.square(gains)))
                is_usable &= np.abs(gains) > MIN_RELATIVE_GAIN * np.abs(gains).mean()
                continue
            if len(shape) == 1:  # Such as a query's bias, which the rotation leaves unchanged.
                continue
            if role is Role.OUTPUT_PROJECTION:
                rows, energies = self._decode_channel_rows(decoder, start, shape[1])
                gradient, energies, gains = rows.T, energies.mean(0), unit_gains
                noise = noises[0]
            else:
                gradient, energies = self._decode_channel_columns(decoder, start, shape)
            terms = weights * np.sqrt(energies)[:, None]
            product += weights.T @ gradient * (gains[:, None] / gains)
            noise.covariance[:] += terms.T @ terms * np.outer(gains, gains)
        return product, noises, is_usable

    def _decode_channel_columns(
        self, decoder: GradientDecoder, start: int, shape: tuple[int, ...]
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return the selected columns of the matrix at `start`, and each row's energy."""
        size, channels = self._block_size, self._channels
        first, stop = channels.start // size * size, -(-channels.stop // size) * size
        values = decoder.decode_columns(start, shape, slice(first, stop))
        values = values.astype(self._float_type, copy=False)
        if stop > shape[1]:
            values = np.pad(values, ((0, 0), (0, stop - shape[1])), "wrap")
        columns = np.arange(channels.start, channels.stop) - first
        fractions = (np.bincount(columns // size) / len(columns)).astype(np.float32)
        energies = self._measure_block_energies(values).reshape(len(values), -1) @ fractions
        return values[:, columns[0] : columns[-1] + 1], energies

    def _measure_block_energies(self, values: np.ndarray) -> np.ndarray:
        return np.square(_compute_row_rms(values.reshape(-1, self._block_size)))

    def _decode_channel_rows(
        self, decoder: GradientDecoder, start: int, width: int
    ) -> tuple[np.ndarray, ...]:
        """Return the selected rows of [hidden, `width`] at `start`, and their energies."""
        # The codec's blocks need not divide `width`.
        alignment, size = self._block_size, self._channel_count * width
        start += self._channels.start * width
        offset = start % alignment
        values = np.zeros(math.ceil((offset + size) / alignment) * alignment, np.float32)
        decoder.decode_range(start - offset, values[: decoder.value_count - start + offset])
        values = values.astype(self._float_type, copy=False)
        energies = self._measure_block_energies(values).repeat(self._block_size)
        return tuple(item[offset : offset + size].reshape(-1, width) for item in (values, energies))

    def _decode_hand_offs(self, payloads: Sequence[bytes]) -> np.ndarray:
        """Return the selected channels of all tokens, as [tokens, channels]."""
        values = decode_channels(self._codecs.hand_off, payloads, self._channels)
        return values.reshape(-1, self._channel_count).astype(self._float_type, copy=False)


def _diagonalize_noise(
    covariances: np.ndarray, column_factors: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return a basis that decorrelates a sum of `_Noise`, and the variance of each entry in it."""
    _, basis = np.linalg.eigh(np.tensordot(column_factors.mean(1), covariances, 1))
    row_variances = np.abs((covariances @ basis * basis).sum(1))
    return basis, row_variances.T @ (column_factors @ np.square(basis))


def _estimate_rounding_covariance(exact: np.ndarray, rounded: np.ndarray) -> np.ndarray:
    """Return a bound on the covariance of a column of `exact.T @ rounded` from rounding to int8."""
    errors = hand_off.RELATIVE_ERRORS["int8"] * _compute_row_rms(rounded)
    terms = exact * errors[:, None]
    # Tokens that are within one quantization step have equal errors. They also have equal phases,
    # so their terms add coherently. A step is sqrt(12) times the RMS error.
    phases = np.nan_to_num(rounded.sum(1) / (errors * math.sqrt(12 * rounded.shape[1])))
    coherent = np.array([np.cos(phases), np.sin(phases)]) @ terms
    return terms.T @ terms + coherent.T @ coherent


def _compute_row_rms(rows: np.ndarray) -> np.ndarray:
    return np.sqrt(np.einsum("ij,ij->i", rows, rows) / rows.shape[1])
