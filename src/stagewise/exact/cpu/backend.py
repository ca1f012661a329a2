"""Checks shapes, allocates results and divides each operation among threads.

Arrays are NumPy's, which cost less to create than tensors.
"""

from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.exact.backend import AttentionPlan
from stagewise.exact.cpu import losses, products, quantization, rows
from stagewise.exact.cpu.attention import run_attention
from stagewise.exact.cpu.matrices import allocate_aligned, allocate_matrix
from stagewise.exact.cpu.quantization import get_panels_shape
from stagewise.exact.primitives import ENERGY_BITS
from stagewise.exact.reference_attention import compute_score_factors
from stagewise.numerics.parallel import PARALLEL_MIN_ELEMENTS, map_index_ranges, map_row_ranges
from stagewise.numerics.vectors import LANE_COUNT

# Kernels take these in place of None, which would compile each of them twice.
_NO_VECTOR, _NO_ROWS = np.empty(0, np.float32), np.empty((0, 0), np.float32)
_PRODUCTS_PER_ELEMENT = 32
"""This many multiplications take as long as an elementwise operation on one element."""
_MAX_SINGLE_CALL_PRODUCTS = _PRODUCTS_PER_ELEMENT * PARALLEL_MIN_ELEMENTS
"""A smaller product has one thread, so one call can both quantize and multiply."""


class _PackedMatrix(NamedTuple):
    """See `reference.QuantizedMatrix`."""

    shape: tuple[int, ...]
    row_panels: np.ndarray
    column_panels: np.ndarray
    relative_steps: np.ndarray
    gradient_energy_bits: int


class CpuBackend:
    """See `Backend` for the contract of each method."""

    name = "cpu"

    def __init__(self, device: torch.device) -> None:
        self.device = device

    def import_tensor(self, tensor: Tensor) -> np.ndarray:
        return np.ascontiguousarray(tensor.numpy(force=tensor.requires_grad or not tensor.is_cpu))

    def export_tensor(self, array: np.ndarray) -> Tensor:
        return torch.from_numpy(array)

    def concatenate_rows(self, parts: list[np.ndarray]) -> np.ndarray:
        return np.concatenate(parts)

    def concatenate_columns(self, parts: list[np.ndarray]) -> np.ndarray:
        return np.concatenate(parts, 1)

    def split_columns(self, array: np.ndarray, widths: Sequence[int]) -> list[np.ndarray]:
        return list(map(np.ascontiguousarray, np.split(array, np.cumsum(widths[:-1]), 1)))

    def select_embeddings(self, embedding: np.ndarray, token_ids: np.ndarray) -> np.ndarray:
        return embedding.take(token_ids, 0)

    def add_embedding_gradient(
        self, total: np.ndarray, gradient: np.ndarray, token_ids: np.ndarray, sequence_count: int
    ) -> None:
        _check_shape("gradient", gradient, len(token_ids), total.shape[1])
        if token_ids.view(np.uint64).max() >= len(total):
            raise ValueError(f"token_ids must be in [0, {len(total)})")
        token_ids = token_ids.reshape(sequence_count, -1)
        rows.add_embedding_rows(total, gradient, token_ids, token_ids.argsort())

    def prepare_matrix(self, matrix: np.ndarray) -> _PackedMatrix:
        output_size, input_size = matrix.shape
        row_panels = _quantize_rows(matrix, _NO_VECTOR, ENERGY_BITS)
        column_panels = allocate_aligned(*get_panels_shape(1, input_size, output_size))
        energies = allocate_matrix(len(column_panels), LANE_COUNT)
        kernel = partial(
            quantization.transpose_levels, column_panels, energies, row_panels, output_size
        )
        map_index_ranges(kernel, len(column_panels), LANE_COUNT * output_size, 2)
        steps = row_panels[:, :LANE_COUNT].ravel()[:output_size]
        column_panels[:, :LANE_COUNT] = max_step = steps.max()
        column_energy_bits = int(energies.view(np.int32).max()).bit_length() + 16
        energy_bits = min(ENERGY_BITS, 2 * ENERGY_BITS - column_energy_bits)
        return _PackedMatrix(matrix.shape, row_panels, column_panels, steps / max_step, energy_bits)

    def run_linear_forward(
        self, inputs: np.ndarray, matrix: _PackedMatrix, residual: np.ndarray | None = None
    ) -> np.ndarray:
        output_size, input_size = matrix.shape
        _check_shape("inputs", inputs, len(inputs), input_size)
        return _multiply_rows(
            inputs, _NO_VECTOR, ENERGY_BITS, matrix.row_panels, output_size, residual
        )

    def run_linear_backward(
        self, gradient: np.ndarray, matrix: _PackedMatrix, residual: np.ndarray | None = None
    ) -> np.ndarray:
        output_size, input_size = matrix.shape
        _check_shape("gradient", gradient, len(gradient), output_size)
        quantizer = matrix.relative_steps, matrix.gradient_energy_bits
        return _multiply_rows(gradient, *quantizer, matrix.column_panels, input_size, residual)

    def add_matrix_gradient(
        self, total: np.ndarray, gradient: np.ndarray, inputs: np.ndarray, sequence_count: int
    ) -> None:
        token_count = len(inputs) // sequence_count
        _check_shape("gradient", gradient, sequence_count * token_count, len(total))
        _check_shape("inputs", inputs, len(gradient), total.shape[1])
        if total.size * len(inputs) < _MAX_SINGLE_CALL_PRODUCTS:
            products.add_column_products(total, _NO_ROWS, gradient, inputs, sequence_count)
            return
        left = _quantize_columns(gradient, sequence_count)
        right = _quantize_columns(inputs, sequence_count)
        _compute_products(total, _NO_ROWS, left, right, token_count, sequence_count, True)

    def add_vector_gradient(self, total: np.ndarray, gradients: np.ndarray) -> None:
        _check_shape("total", total, gradients.shape[1])
        rows.add_rows(total, gradients)

    def run_norm_forward(
        self, hidden: np.ndarray, gain: np.ndarray, epsilon: float, saved: list[np.ndarray]
    ) -> np.ndarray:
        _check_shape("gain", gain, hidden.shape[1])
        output = allocate_matrix(*hidden.shape)
        map_row_ranges(partial(rows.normalize_rows, gain, epsilon), output, hidden)
        saved.append(hidden)
        return output

    def run_norm_backward(
        self,
        gradient: np.ndarray,
        gain: np.ndarray,
        epsilon: float,
        residual: np.ndarray | None,
        sequence_count: int,
        saved: list[np.ndarray],
    ) -> tuple[np.ndarray, np.ndarray]:
        hidden = saved.pop()
        _check_shape("gain", gain, hidden.shape[1])
        _check_shape("gradient", gradient, *hidden.shape)
        residual = _check_residual(residual, hidden.shape)
        results = allocate_matrix(*hidden.shape), allocate_matrix(sequence_count, len(gain))
        kernel = partial(
            rows.differentiate_norm, *results, gradient, hidden, residual, gain, epsilon
        )
        map_index_ranges(kernel, sequence_count, hidden.size // sequence_count)
        return results

    def run_attention_forward(
        self, projected: np.ndarray, plan: AttentionPlan, saved: list[np.ndarray]
    ) -> np.ndarray:
        saved.append(projected)
        return _run_attention(projected, _NO_ROWS, plan, plan.head_count * plan.head_size)

    def run_attention_backward(
        self, gradient: np.ndarray, plan: AttentionPlan, saved: list[np.ndarray]
    ) -> np.ndarray:
        projected = saved.pop()
        _check_shape("gradient", gradient, len(projected), plan.head_count * plan.head_size)
        return _run_attention(projected, gradient, plan, projected.shape[1])

    def run_swiglu_forward(self, gate_up: np.ndarray) -> np.ndarray:
        output = allocate_matrix(len(gate_up), gate_up.shape[1] // 2)
        map_row_ranges(rows.run_swiglu, output, gate_up, _NO_ROWS)
        return output

    def run_swiglu_backward(self, gradient: np.ndarray, gate_up: np.ndarray) -> np.ndarray:
        _check_shape("gate_up", gate_up, len(gradient), 2 * gradient.shape[1])
        output = allocate_matrix(*gate_up.shape)
        map_row_ranges(rows.run_swiglu, output, gate_up, gradient)
        return output

    def accumulate_softmax(
        self,
        logits: np.ndarray,
        labels: np.ndarray,
        first_label: int,
        statistics: np.ndarray | None,
    ) -> np.ndarray:
        _check_shape("labels", labels, len(logits))
        result = allocate_matrix(len(logits), losses.INITIAL_STATISTICS.size)
        result[:] = losses.INITIAL_STATISTICS if statistics is None else statistics
        map_row_ranges(partial(losses.extend_statistics, first_label), logits, labels, result)
        return result

    def compute_losses(self, statistics: np.ndarray) -> np.ndarray:
        return statistics[:, losses.LOSS].copy()

    def compute_logit_gradient(
        self,
        logits: np.ndarray,
        labels: np.ndarray,
        first_label: int,
        statistics: np.ndarray,
        scale: float,
    ) -> np.ndarray:
        _check_shape("labels", labels, len(logits))
        _check_shape("statistics", statistics, len(logits), losses.INITIAL_STATISTICS.size)
        output = allocate_matrix(*logits.shape)
        kernel = partial(losses.differentiate_logits, first_label, scale)
        map_row_ranges(kernel, output, logits, labels, statistics)
        return output

    def split_magnitudes(
        self, values: np.ndarray, threshold: float
    ) -> tuple[np.ndarray, np.ndarray]:
        parts = allocate_matrix(*values.shape), allocate_matrix(*values.shape)
        map_row_ranges(partial(losses.split_magnitudes, threshold), *parts, values)
        return parts


def _check_shape(name: str, array: np.ndarray, *shape: int) -> None:
    """The kernels do not check their indices."""
    if array.shape != shape:
        raise ValueError(f"{name} must have shape {shape}, got {array.shape}")


def _check_residual(residual: np.ndarray | None, shape: tuple[int, ...]) -> np.ndarray:
    """Return the kernel's argument for `residual`."""
    if residual is None:
        return _NO_ROWS
    _check_shape("residual", residual, *shape)
    return residual


def _quantize_rows(values: np.ndarray, factors: np.ndarray, energy_bits: int) -> np.ndarray:
    row_count, width = values.shape
    panels = allocate_aligned(*get_panels_shape(1, row_count, width))
    kernel = partial(quantization.quantize_row_range, panels, values, factors, energy_bits)
    map_index_ranges(kernel, row_count, width, LANE_COUNT)
    return panels


def _quantize_columns(values: np.ndarray, sequence_count: int) -> np.ndarray:
    row_count, width = values.shape
    panels = allocate_aligned(*get_panels_shape(sequence_count, width, row_count // sequence_count))
    kernel = partial(quantization.quantize_column_range, panels, values, sequence_count)
    map_index_ranges(kernel, width, row_count, LANE_COUNT)
    return panels


def _compute_products(
    output: np.ndarray,
    residual: np.ndarray,
    left: np.ndarray,
    right: np.ndarray,
    term_count: int,
    operand_count: int,
    accumulates: bool,
) -> None:
    operands = (output, residual, left, right, term_count, operand_count, accumulates)
    kernel = partial(products.multiply_column_range, *operands)
    column_cost = len(output) * term_count * operand_count // _PRODUCTS_PER_ELEMENT
    map_index_ranges(kernel, output.shape[1], column_cost, products.BLOCK_WIDTH)


def _multiply_rows(
    values: np.ndarray,
    factors: np.ndarray,
    energy_bits: int,
    right: np.ndarray,
    column_count: int,
    residual: np.ndarray | None,
) -> np.ndarray:
    output = allocate_matrix(len(values), column_count)
    addend = _check_residual(residual, output.shape)
    if values.size * column_count < _MAX_SINGLE_CALL_PRODUCTS:
        products.multiply_rows(output, addend, values, factors, energy_bits, right)
    else:
        left = _quantize_rows(values, factors, energy_bits)
        _compute_products(output, addend, left, right, values.shape[1], 1, residual is not None)
    return output


def _run_attention(
    projected: np.ndarray, gradient: np.ndarray, plan: AttentionPlan, output_size: int
) -> np.ndarray:
    sequence_count = len(projected) // plan.token_count
    width = (plan.head_count + 2 * plan.key_value_head_count) * plan.head_size
    _check_shape("projected", projected, sequence_count * plan.token_count, width)
    output, count = (
        allocate_matrix(len(projected), output_size),
        sequence_count * plan.key_value_head_count,
    )
    starts = _NO_ROWS
    if plan.document_starts is not None:
        starts = plan.document_starts.astype(np.float32)
        _check_shape("document_starts", starts, sequence_count, plan.token_count)
    constants = (starts, plan.cosines, plan.sines, plan.head_count, plan.key_value_head_count)
    kernel = partial(
        run_attention, output, projected, gradient, *constants, *compute_score_factors(plan)
    )
    map_index_ranges(
        kernel, count, projected.size * plan.token_count // (count * _PRODUCTS_PER_ELEMENT)
    )
    return output
