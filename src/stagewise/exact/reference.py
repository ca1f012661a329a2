"""The back end that defines every result, in plain PyTorch for any device."""

from collections.abc import Sequence
from typing import NamedTuple

import torch
from torch import Tensor

from stagewise.exact import reference_attention
from stagewise.exact.backend import AttentionPlan
from stagewise.exact.primitives import (
    ENERGY_BITS,
    LOG2_E,
    MIN_MAGNITUDE,
    SEGMENT_SIZE,
    Quantized,
    compute_exp2,
    compute_log,
    compute_reciprocal,
    compute_rsqrt,
    create_power_of_two,
    flush_small,
    multiply_quantized,
    quantize_rows,
    quantize_summands,
    sum_rows,
)

MIN_UNIT_ENERGY = 1e-5
"""Below this mean square of a normalized token, a layer's norm passes proportionally less gradient.

Each norm would otherwise multiply the gradient of a zero token by `norm_epsilon ** -0.5`, until it
overflows. See journal/zero-embeddings.md."""
BAND_SIZE = 1024
"""The rows or columns of a weight matrix in one product. It bounds memory and changes no result."""


class QuantizedMatrix(NamedTuple):
    """One copy of the levels serves both passes: the backward pass scales the gradient instead."""

    levels: Tensor
    """int16 [outputs, inputs]."""
    steps: Tensor
    """[outputs, 1]."""
    max_step: Tensor
    relative_steps: Tensor
    """[1, outputs]: `steps / max_step`."""
    gradient_energy_bits: int
    """What the columns of `levels` leave to the gradient, so that a segment's sum fits int32."""


class ReferenceBackend:
    """See `Backend` for the contract of each method."""

    name = "reference"

    def __init__(self, device: torch.device) -> None:
        self.device = device

    def import_tensor(self, tensor: Tensor) -> Tensor:
        return tensor.detach().to(self.device).contiguous()

    def export_tensor(self, array: Tensor) -> Tensor:
        return array

    def concatenate_rows(self, parts: list[Tensor]) -> Tensor:
        return torch.cat(parts)

    def concatenate_columns(self, parts: list[Tensor]) -> Tensor:
        return torch.cat(parts, 1)

    def split_columns(self, array: Tensor, widths: Sequence[int]) -> list[Tensor]:
        return [part.contiguous() for part in array.split_with_sizes(widths, 1)]

    def select_embeddings(self, embedding: Tensor, token_ids: Tensor) -> Tensor:
        return embedding.index_select(0, token_ids)

    def add_embedding_gradient(
        self, total: Tensor, gradient: Tensor, token_ids: Tensor, sequence_count: int
    ) -> None:
        host_ids = token_ids.cpu().view(sequence_count, -1)
        for rows, ids in zip(gradient.chunk(sequence_count), host_ids, strict=True):
            sorted_ids, order = ids.sort()
            unique_ids, counts = sorted_ids.unique_consecutive(return_counts=True)
            levels, steps = quantize_summands(rows[order].T)
            prefix_sums = levels.cumsum(1)[:, counts.cumsum(0) - 1]
            sums = prefix_sums.diff(prepend=prefix_sums.new_zeros(len(levels), 1))
            total[unique_ids] += (sums.float() * steps).T

    def prepare_matrix(self, matrix: Tensor) -> QuantizedMatrix:
        levels = torch.empty_like(matrix, dtype=torch.int16)
        steps = matrix.new_empty(len(matrix), 1)
        column_energies = []
        for start in range(0, len(matrix), SEGMENT_SIZE):
            rows = slice(start, start + SEGMENT_SIZE)
            levels[rows], steps[rows] = quantize_rows(matrix[rows])
            column_energies.append(levels[rows].int().square_().sum(0))
        column_energy_bits = int(torch.stack(column_energies).cpu().max()).bit_length()
        exponents = steps.view(torch.int32) >> 23
        return QuantizedMatrix(
            levels,
            steps,
            steps.amax(),
            create_power_of_two(exponents - exponents.amax()).T,
            min(ENERGY_BITS, 2 * ENERGY_BITS - column_energy_bits),
        )

    def run_linear_forward(
        self, inputs: Tensor, matrix: QuantizedMatrix, residual: Tensor | None = None
    ) -> Tensor:
        return _multiply_bands(quantize_rows(inputs), matrix.levels, matrix.steps, residual)

    def run_linear_backward(
        self, gradient: Tensor, matrix: QuantizedMatrix, residual: Tensor | None = None
    ) -> Tensor:
        left = quantize_rows(gradient * matrix.relative_steps, matrix.gradient_energy_bits)
        columns = matrix.levels.T
        return _multiply_bands(left, columns, matrix.max_step.expand(len(columns), 1), residual)

    def add_matrix_gradient(
        self, total: Tensor, gradient: Tensor, inputs: Tensor, sequence_count: int
    ) -> None:
        sequences = zip(gradient.chunk(sequence_count), inputs.chunk(sequence_count), strict=True)
        for gradient_rows, input_rows in sequences:
            right = quantize_rows(input_rows.T)
            bands = zip(total.split(BAND_SIZE), gradient_rows.T.split(BAND_SIZE), strict=True)
            for band, columns in bands:
                band += multiply_quantized(quantize_rows(columns), right)

    def add_vector_gradient(self, total: Tensor, gradients: Tensor) -> None:
        for gradient in gradients:
            total += gradient

    def run_norm_forward(
        self, hidden: Tensor, gain: Tensor, epsilon: float, saved: list[Tensor]
    ) -> Tensor:
        saved.append(hidden)
        return _normalize_rows(hidden, epsilon)[0] * flush_small(gain)

    def run_norm_backward(
        self,
        gradient: Tensor,
        gain: Tensor,
        epsilon: float,
        residual: Tensor | None,
        sequence_count: int,
        saved: list[Tensor],
    ) -> tuple[Tensor, Tensor]:
        unit, energies, inverse_rms = _normalize_rows(saved.pop(), epsilon)
        gradient = flush_small(gradient)
        gain_gradients = sum_rows((gradient * unit).unflatten(0, (sequence_count, -1)).mT)[..., 0]
        scaled = flush_small(gradient * flush_small(gain))
        centered = flush_small(scaled - unit * _average_rows(scaled * unit))
        if residual is None:
            return flush_small(centered * inverse_rms), gain_gradients
        damping = (energies * inverse_rms * inverse_rms * (1 / MIN_UNIT_ENERGY)).clamp_(max=1)
        factors = flush_small(inverse_rms * damping)
        return flush_small(centered * factors) + flush_small(residual), gain_gradients

    def run_attention_forward(
        self, projected: Tensor, plan: AttentionPlan, saved: list[Tensor]
    ) -> Tensor:
        saved.append(projected)
        return reference_attention.run_forward(projected, plan)

    def run_attention_backward(
        self, gradient: Tensor, plan: AttentionPlan, saved: list[Tensor]
    ) -> Tensor:
        return reference_attention.run_backward(gradient, saved.pop(), plan)

    def run_swiglu_forward(self, gate_up: Tensor) -> Tensor:
        gate, up = flush_small(gate_up).chunk(2, 1)
        return flush_small(gate * _compute_sigmoid(gate)) * up

    def run_swiglu_backward(self, gradient: Tensor, gate_up: Tensor) -> Tensor:
        gate, up = flush_small(gate_up).chunk(2, 1)
        gradient, sigmoid = flush_small(gradient), _compute_sigmoid(gate)
        silu = flush_small(gate * sigmoid)
        slopes = sigmoid + silu * (1.0 - sigmoid)
        return torch.cat([flush_small(gradient * up) * slopes, gradient * silu], 1)

    def accumulate_softmax(
        self, logits: Tensor, labels: Tensor, first_label: int, statistics: Tensor | None
    ) -> Tensor:
        """A row holds the peak, the sum of `exp(logit - peak)` without the label, and its logit."""
        peaks = logits.amax(1, keepdim=True)
        other_sums = label_logits = torch.zeros_like(peaks)
        if statistics is not None:
            previous_peaks, other_sums, label_logits = statistics.split(1, 1)
            peaks = torch.maximum(peaks, previous_peaks)
            other_sums = flush_small(other_sums * compute_exp2((previous_peaks - peaks) * LOG2_E))
        is_label = _mark_labels(logits, labels, first_label)
        exponentials = compute_exp2((logits - peaks) * LOG2_E).masked_fill_(is_label, 0.0)
        other_sums = flush_small(other_sums + sum_rows(exponentials))
        # At most one term is not zero.
        label_logits = label_logits + logits.masked_fill(~is_label, 0.0).sum(1, keepdim=True)
        return torch.cat([peaks, other_sums, label_logits], 1)

    def compute_losses(self, statistics: Tensor) -> Tensor:
        peaks, _, label_logits = statistics.unbind(1)
        return compute_log(_sum_exponentials(statistics)) + (peaks - label_logits)

    def compute_logit_gradient(
        self, logits: Tensor, labels: Tensor, first_label: int, statistics: Tensor, scale: float
    ) -> Tensor:
        """The label's probability minus 1 would be rounding noise on a memorized token."""
        peaks, other_sums, _ = statistics.split(1, 1)
        exponentials = compute_exp2((logits - peaks) * LOG2_E)
        is_label = _mark_labels(logits, labels, first_label)
        factors = compute_reciprocal(_sum_exponentials(statistics)) * scale
        factors.masked_fill_(labels < 0, 0.0)
        return torch.where(is_label, 0.0 - other_sums, exponentials) * factors[:, None]

    def split_magnitudes(self, values: Tensor, threshold: float) -> tuple[Tensor, Tensor]:
        is_small = values.abs() < threshold
        return values.where(is_small, 0.0), values.masked_fill(is_small, 0.0)


def _multiply_bands(
    left: Quantized, levels: Tensor, steps: Tensor, residual: Tensor | None
) -> Tensor:
    bands = map(Quantized, levels.split(BAND_SIZE), steps.split(BAND_SIZE))
    product = torch.cat([multiply_quantized(left, band) for band in bands], 1)
    return product if residual is None else product.add_(flush_small(residual))


def _average_rows(values: Tensor) -> Tensor:
    return flush_small(sum_rows(values) * (1 / values.shape[1]))


def _normalize_rows(hidden: Tensor, epsilon: float) -> tuple[Tensor, Tensor, Tensor]:
    """Return the normalized rows, and the mean square and the inverse RMS of each."""
    hidden = flush_small(hidden)
    energies = _average_rows(hidden * hidden)
    inverse_rms = compute_rsqrt(energies + max(epsilon, MIN_MAGNITUDE))
    return flush_small(hidden * inverse_rms), energies, inverse_rms


def _compute_sigmoid(values: Tensor) -> Tensor:
    exponentials = compute_exp2(values.abs() * -LOG2_E)
    return exponentials.masked_fill(values >= 0, 1.0) * compute_reciprocal(exponentials + 1.0)


def _mark_labels(logits: Tensor, labels: Tensor, first_label: int) -> Tensor:
    return torch.arange(logits.shape[1], device=logits.device) == labels[:, None] - first_label


def _sum_exponentials(statistics: Tensor) -> Tensor:
    peaks, other_sums, label_logits = statistics.unbind(1)
    return other_sums + compute_exp2((label_logits - peaks) * LOG2_E)
