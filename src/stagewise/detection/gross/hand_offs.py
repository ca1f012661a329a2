"""Tests whether an activation, a loss or an input gradient is gross."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import decode_tokens
from stagewise.detection.channels import CHUNK_VALUE_COUNT, copy_weight_channels
from stagewise.detection.gross.limits import Feature, find_excesses
from stagewise.model.checked_channels import count_hand_off_channels
from stagewise.model.labels import get_token_ids, mark_counted
from stagewise.model.parameters import EMBEDDING_NAME, FINAL_NORM_NAME, HEAD_NAME
from stagewise.model.passes import FlatWeights
from stagewise.protocol.worker import Operands

MIN_ENERGY = 1e-60
MIN_RELATIVE_ENERGY = 1e-5
"""A smaller variation between tokens is lost in the rounding of float32 sums."""


class _Rows(NamedTuple):
    values: np.ndarray
    """[batch, tokens, channels]"""
    energies: np.ndarray
    """[batch, tokens]"""


def has_gradient(codecs: StageCodecs, labels: bytes, output_gradient: bytes) -> bool:
    """Return whether the operands of a backward pass can give anything but zeros."""
    if codecs.layout.is_last:
        return bool(mark_counted(decode_tokens([labels])).any())
    return bool(codecs.hand_off.measure_magnitude(output_gradient) != 0)


class HandOffTest:
    """Tests results on one version of the weights. Instances are immutable and thread-safe.

    Its methods take input gradients if `operands` has output gradients, and otherwise outputs.
    """

    def __init__(self, codecs: StageCodecs, weights: FlatWeights | None) -> None:
        """An end stage needs `weights`, unless its tasks have no limits."""
        self._codecs, self._layout = codecs, codecs.layout
        self._channels = slice(0, count_hand_off_channels(self._layout))
        if weights is None:
            return
        names = EMBEDDING_NAME, HEAD_NAME, FINAL_NORM_NAME
        self._tables = tables = copy_weight_channels(self._layout, weights, self._channels, names)
        if self._layout.is_last:
            tables[HEAD_NAME] -= tables[HEAD_NAME].mean(0, np.float64)
            tables[HEAD_NAME] *= tables[FINAL_NORM_NAME]

    def find_gross_results(
        self,
        operands: Operands,
        results: Sequence[bytes],
        limits: bytes | None,
        tolerance: float = 0.0,
    ) -> list[int]:
        """Return their indices. `limits` are those of the task."""
        if limits is None or (operands.output_gradients is not None and self._layout.is_first):
            return []
        indices = range(len(results))
        is_gross = np.array([self._is_degenerate(operands, key, results[key]) for key in indices])
        if limits and not is_gross.all():
            substitute = results[int(is_gross.argmin())]  # An empty result cannot be decoded.
            features = self.measure_features(operands, [item or substitute for item in results])
            is_gross |= find_excesses(features, limits, tolerance)
        return np.flatnonzero(is_gross).tolist()

    def measure_features(self, operands: Operands, results: Sequence[bytes]) -> np.ndarray:
        """Return [batch, Feature]. No result may be empty."""
        size, chunks = math.ceil(CHUNK_VALUE_COUNT / self._codecs.hand_off_size), []
        for rows in (slice(start, start + size) for start in range(0, len(results), size)):
            gradients = operands.output_gradients and operands.output_gradients[rows]
            chunk = Operands(operands.inputs[rows], operands.labels[rows], gradients)
            chunks.append(self._measure_chunk(chunk, results[rows]))
        return np.concatenate(chunks)

    @np.errstate(all="ignore")
    def _measure_chunk(self, operands: Operands, results: Sequence[bytes]) -> np.ndarray:
        layout, features = self._layout, np.zeros((len(results), len(Feature)))
        if layout.is_first:
            token_ids = decode_tokens(operands.inputs)
            inputs = _create_rows(self._tables[EMBEDDING_NAME][token_ids])
        else:
            inputs = self._decode_rows(operands.inputs)
            features[:, Feature.INPUT_SIZE] = _compute_log_quartiles(inputs.energies)[0]
        is_loss = layout.is_last and operands.output_gradients is None
        if layout.is_last:
            token_ids = get_token_ids(decode_tokens(operands.labels))
            references = _create_rows(-self._tables[HEAD_NAME][token_ids])
        elif operands.output_gradients is None:
            references = inputs
        else:
            references = self._decode_rows(operands.output_gradients)
        if is_loss:
            inputs = self._select_channels(inputs)
            negated_logits = np.vecdot(references.values, inputs.values) / np.sqrt(inputs.energies)
            references = _create_rows(negated_logits[..., None])
            outputs = _create_rows(self._codecs.decode_outputs(results).double().numpy()[..., None])
            features[:, Feature.SIZE] = np.log(np.abs(outputs.values).mean((1, 2)) + MIN_ENERGY)
        else:
            outputs = self._decode_rows(results)
        features[:, Feature.VARIATION] = _measure_variations(outputs)
        # A faulty device can alter the tables too, so no exemption and no size depends on them.
        if has_tables := layout.is_first or layout.is_last:
            change_fractions = (token_ids != np.roll(token_ids, 1, 1)).mean(1)
            features[:, Feature.REFERENCE_VARIATION] = np.log(
                change_fractions + MIN_RELATIVE_ENERGY
            )
        else:
            features[:, Feature.REFERENCE_VARIATION] = _measure_variations(references)
        weights = np.ones_like(outputs.energies)
        if not is_loss:
            ratios = outputs.energies if has_tables else outputs.energies / references.energies
            features[:, [Feature.SIZE, Feature.UPPER_SIZE]] = _compute_log_quartiles(ratios).T
            outputs = self._select_channels(outputs) if has_tables else outputs
            # No token weighs more than another, even if it has a massive activation.
            weights /= outputs.energies + references.energies
        product, reference_energy, energy = _sum_centered_products(references, outputs, weights)
        features[:, Feature.CORRELATION] = product / np.sqrt(reference_energy * energy)
        if not layout.is_last:
            features[:, Feature.SLOPE] = product / reference_energy
        return features

    def _is_degenerate(self, operands: Operands, index: int, result: bytes) -> bool:
        """Return whether `result` is not finite, or is zero although its operand is not."""
        codecs, gradients = self._codecs, operands.output_gradients
        codec = codecs.output if gradients is None else codecs.hand_off
        if magnitude := codec.measure_magnitude(result) if result else math.inf:
            return not math.isfinite(magnitude)
        if gradients is not None:
            return has_gradient(codecs, operands.labels[index], gradients[index])
        is_end = self._layout.is_first or self._layout.is_last
        return is_end or codecs.hand_off.measure_magnitude(operands.inputs[index]) != 0

    def _decode_rows(self, payloads: Sequence[bytes]) -> _Rows:
        return _create_rows(self._codecs.hand_off.decode(payloads).numpy())

    def _select_channels(self, rows: _Rows) -> _Rows:
        """Return those that the tables have."""
        return _create_rows(rows.values[..., self._channels])


def _create_rows(values: np.ndarray) -> _Rows:
    return _Rows(values, np.vecdot(values, values).astype(np.float64) + MIN_ENERGY)


def _compute_log_quartiles(energies: np.ndarray) -> np.ndarray:
    """Return [2, batch]: the median and the upper quartile of the tokens' log norms."""
    indices = [energies.shape[1] // 2, 3 * energies.shape[1] // 4]
    return np.asarray(0.5 * np.log(np.sort(energies)[:, indices].T))


def _sum_tokens(rows: _Rows, weights: np.ndarray) -> np.ndarray:
    """Return [batch, channels]. Its squared norm is the energy of the scaled tokens' mean."""
    scales = np.sqrt(weights / weights.shape[1]).astype(rows.values.dtype)
    return np.asarray((scales[:, None] @ rows.values)[:, 0], np.float64)


def _center_energies(rows: _Rows, weights: np.ndarray, sums: np.ndarray) -> np.ndarray:
    energies = np.vecdot(rows.energies, weights)
    centered = np.maximum(energies - np.vecdot(sums, sums), 0)
    return np.asarray(centered + MIN_RELATIVE_ENERGY * energies)


def _sum_centered_products(left: _Rows, right: _Rows, weights: np.ndarray) -> list[np.ndarray]:
    """Return the product and both energies, without the mean token. No operand is copied."""
    left_sums, right_sums = _sum_tokens(left, weights), _sum_tokens(right, weights)
    products = np.vecdot(np.vecdot(left.values, right.values), weights)
    return [
        products - np.vecdot(left_sums, right_sums),
        _center_energies(left, weights, left_sums),
        _center_energies(right, weights, right_sums),
    ]


def _measure_variations(rows: _Rows) -> np.ndarray:
    weights = np.ones_like(rows.energies)
    energies = _center_energies(rows, weights, _sum_tokens(rows, weights))
    return np.asarray(0.5 * np.log(energies / rows.energies.sum(1)))
