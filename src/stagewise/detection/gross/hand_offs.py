"""Tests whether an activation, a loss or an input gradient is gross."""

import math
from collections.abc import Sequence

import numpy as np

from stagewise.codecs.stage import StageCodecs
from stagewise.codecs.tokens import decode_tokens
from stagewise.detection.channels import copy_weight_channels, decode_channels
from stagewise.detection.gross.limits import Feature, find_excesses, find_unusual_results
from stagewise.model.checked_channels import count_hand_off_channels
from stagewise.model.labels import get_token_ids, mark_counted
from stagewise.model.parameters import EMBEDDING_NAME, FINAL_NORM_NAME, HEAD_NAME
from stagewise.model.passes import FlatWeights
from stagewise.protocol.worker import Operands

MIN_ENERGY = 1e-60
MIN_RELATIVE_ENERGY = 1e-12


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

    def is_gross_throughout(
        self, operands: Operands, result: bytes, limits: bytes | None, tolerance: float
    ) -> bool:
        """Return whether one result is gross, in its even tokens and in its odd ones too.

        A bit that flips after the worker's test changes one token.
        """
        if not self.find_gross_results(operands, [result], limits, tolerance):
            return False
        if not result:
            return True
        codec = self._codecs.output if operands.output_gradients is None else self._codecs.hand_off
        [values] = codec.decode([result]).numpy()

        def is_part_gross(tokens: slice) -> bool:
            if not (values[tokens].any() and np.isfinite(values[tokens]).all()):
                return bool(values[tokens].size)
            if not limits:
                return False
            features = self.measure_features(operands, [result], tokens)
            return bool(find_unusual_results(features, limits, tolerance)[0])

        return all(is_part_gross(slice(start, None, 2)) for start in range(2))

    @np.errstate(all="ignore")
    def measure_features(
        self, operands: Operands, results: Sequence[bytes], tokens: slice = slice(None)
    ) -> np.ndarray:
        """Return [batch, Feature]. No result may be empty."""
        layout, features = self._layout, np.zeros((len(results), len(Feature)))
        if layout.is_first:
            token_ids = decode_tokens(operands.inputs)
            inputs = self._tables[EMBEDDING_NAME][token_ids].astype(np.float64)
        else:
            inputs = self._decode_channels(operands.inputs)
            features[:, Feature.INPUT_SIZE] = _compute_median_log_norms(_compute_energies(inputs))
        is_loss = layout.is_last and operands.output_gradients is None
        if layout.is_last:
            token_ids = get_token_ids(decode_tokens(operands.labels))
            references = -self._tables[HEAD_NAME][token_ids].astype(np.float64)
        elif operands.output_gradients is None:
            references = inputs
        else:
            references = self._decode_channels(operands.output_gradients)
        if is_loss:
            negated_logits = np.vecdot(references, inputs) / np.sqrt(_compute_energies(inputs))
            references = negated_logits[..., None]
            outputs = self._codecs.decode_outputs(results).double().numpy()[:, tokens, None]
            features[:, Feature.SIZE] = np.log(np.abs(outputs).mean((1, 2)) + MIN_ENERGY)
        else:
            outputs = self._decode_channels(results)[:, tokens]
        references = references[:, tokens]
        features[:, Feature.VARIATION] = _measure_variations(outputs)
        # A faulty device can alter the tables too, so no exemption and no size depends on them.
        if has_tables := layout.is_first or layout.is_last:
            change_fractions = (token_ids != np.roll(token_ids, 1, 1)).mean(1)
            features[:, Feature.REFERENCE_VARIATION] = np.log(
                change_fractions + MIN_RELATIVE_ENERGY
            )
        else:
            features[:, Feature.REFERENCE_VARIATION] = _measure_variations(references)
        if not is_loss:
            energies, reference_energies = map(_compute_energies, (outputs, references))
            ratios = energies if has_tables else energies / reference_energies
            features[:, Feature.SIZE] = _compute_median_log_norms(ratios)
            # No token weighs more than another, even if it has a massive activation.
            scales = (energies + reference_energies)[..., None] ** -0.5
            references, outputs = references * scales, outputs * scales
        references, outputs = map(_center_tokens, (references, outputs))
        product = np.vecdot(references, outputs)
        reference_energy, energy = map(_compute_energies, (references, outputs))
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

    def _decode_channels(self, payloads: Sequence[bytes]) -> np.ndarray:
        return decode_channels(self._codecs.hand_off, payloads, self._channels).astype(np.float64)


def _compute_energies(rows: np.ndarray) -> np.ndarray:
    energies: np.ndarray = np.vecdot(rows, rows) + MIN_ENERGY
    return energies


def _compute_median_log_norms(energies: np.ndarray) -> np.ndarray:
    middle = energies.shape[1] // 2
    log_norms: np.ndarray = 0.5 * np.log(np.partition(energies, middle)[:, middle])
    return log_norms


def _center_tokens(rows: np.ndarray) -> np.ndarray:
    """Return [batch, tokens * channels]."""
    centered: np.ndarray = rows - rows.sum(1, keepdims=True) / rows.shape[1]
    return centered.reshape(len(rows), -1)


def _measure_variations(rows: np.ndarray) -> np.ndarray:
    centered, flat = _center_tokens(rows), rows.reshape(len(rows), -1)
    fractions = np.vecdot(centered, centered) / _compute_energies(flat)
    variations: np.ndarray = 0.5 * np.log(fractions + MIN_RELATIVE_ENERGY)
    return variations
