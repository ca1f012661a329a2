"""The back end for GPUs. It inherits the operations that take a negligible part of a pass."""

import torch
from torch import Tensor

from stagewise.exact.backend import AttentionPlan, PreparedMatrix
from stagewise.exact.cuda import rows
from stagewise.exact.cuda.attention import MAX_HEAD_SIZE, Attention
from stagewise.exact.cuda.launch import divide_rounding_up, launch_kernel, round_up_to_power_of_two
from stagewise.exact.cuda.products import add_products, multiply_limbs
from stagewise.exact.cuda.quantization import (
    quantize_columns,
    quantize_matrix,
    quantize_rows,
    transpose_matrix,
)
from stagewise.exact.primitives import MIN_MAGNITUDE
from stagewise.exact.reference import ReferenceBackend

ELEMENTWISE_TILE_SIZE = 1024
COLUMN_SUM_TILE_SHAPE = (256, 16)


class CudaBackend(ReferenceBackend):
    """See `Backend` for the contract of each method."""

    name = "cuda"

    def prepare_matrix(self, matrix: Tensor) -> PreparedMatrix:
        return quantize_matrix(matrix)

    def run_linear_forward(
        self, inputs: Tensor, matrix: PreparedMatrix, residual: Tensor | None = None
    ) -> Tensor:
        return multiply_limbs(quantize_rows(inputs), matrix.rows, residual)

    def run_linear_backward(
        self, gradient: Tensor, matrix: PreparedMatrix, residual: Tensor | None = None
    ) -> Tensor:
        return multiply_limbs(quantize_rows(gradient, matrix), transpose_matrix(matrix), residual)

    def add_matrix_gradient(
        self, total: Tensor, gradient: Tensor, inputs: Tensor, sequence_count: int
    ) -> None:
        left = quantize_columns(gradient.view(sequence_count, -1, gradient.shape[1]))
        right = quantize_columns(inputs.view(sequence_count, -1, inputs.shape[1]))
        add_products(total, left, right, sequence_count)

    def run_norm_forward(
        self, hidden: Tensor, gain: Tensor, epsilon: float, saved: list[Tensor]
    ) -> Tensor:
        saved.append(hidden)
        result = torch.empty_like(hidden)
        constants = 1 / hidden.shape[1], max(epsilon, MIN_MAGNITUDE)
        _launch_on_rows(rows.run_norm_forward, hidden, gain, result, *constants)
        return result

    def run_norm_backward(
        self,
        gradient: Tensor,
        gain: Tensor,
        epsilon: float,
        residual: Tensor | None,
        sequence_count: int,
        saved: list[Tensor],
    ) -> tuple[Tensor, Tensor]:
        row_count, width = gradient.shape
        result, gain_terms = torch.empty_like(gradient), torch.empty_like(gradient)
        arrays = saved.pop(), gain, gradient, residual, result, gain_terms
        _launch_on_rows(rows.run_norm_backward, *arrays, 1 / width, max(epsilon, MIN_MAGNITUDE))
        gain_gradients = gradient.new_empty(sequence_count, width)
        grid = (sequence_count, divide_rounding_up(width, COLUMN_SUM_TILE_SHAPE[1]))
        sizes = (row_count // sequence_count, width, *COLUMN_SUM_TILE_SHAPE)
        launch_kernel(rows.sum_columns, grid, gain_terms, gain_gradients, *sizes)
        return result, gain_gradients

    def run_attention_forward(
        self, projected: Tensor, plan: AttentionPlan, saved: list[Tensor]
    ) -> Tensor:
        if plan.head_size > MAX_HEAD_SIZE:
            return super().run_attention_forward(projected, plan, saved)
        result, peaks, inverse_sums = Attention(projected, plan).run_forward()
        saved += (inverse_sums, peaks, projected)
        return result

    def run_attention_backward(
        self, gradient: Tensor, plan: AttentionPlan, saved: list[Tensor]
    ) -> Tensor:
        if plan.head_size > MAX_HEAD_SIZE:
            return super().run_attention_backward(gradient, plan, saved)
        return Attention(saved.pop(), plan).run_backward(gradient, saved.pop(), saved.pop())

    def run_swiglu_forward(self, gate_up: Tensor) -> Tensor:
        result = gate_up.new_empty(len(gate_up), gate_up.shape[1] // 2)
        _launch_on_elements(rows.run_swiglu_forward, result, gate_up)
        return result

    def run_swiglu_backward(self, gradient: Tensor, gate_up: Tensor) -> Tensor:
        result = torch.empty_like(gate_up)
        _launch_on_elements(rows.run_swiglu_backward, gradient, gate_up, result)
        return result

    def accumulate_softmax(
        self, logits: Tensor, labels: Tensor, first_label: int, statistics: Tensor | None
    ) -> Tensor:
        result = logits.new_empty(len(logits), 3)
        _launch_on_rows(rows.accumulate_softmax, logits, labels, first_label, statistics, result)
        return result

    def compute_logit_gradient(
        self, logits: Tensor, labels: Tensor, first_label: int, statistics: Tensor, scale: float
    ) -> Tensor:
        result = torch.empty_like(logits)
        arguments = (logits, labels, first_label, statistics, result, scale)
        _launch_on_elements(rows.compute_logit_gradient, *arguments)
        return result


def _launch_on_rows(kernel: object, first: Tensor, *arguments: object) -> None:
    """Run one program for each row of `first`."""
    row_count, width = first.shape
    size = round_up_to_power_of_two(width)
    warp_count = min(max(size // 512, 1), 16)
    launch_kernel(kernel, (row_count,), first, *arguments, width, size, num_warps=warp_count)


def _launch_on_elements(kernel: object, first: Tensor, *arguments: object) -> None:
    """Run one program for each `ELEMENTWISE_TILE_SIZE` columns of each row of `first`."""
    row_count, width = first.shape
    grid = (row_count, divide_rounding_up(width, ELEMENTWISE_TILE_SIZE))
    launch_kernel(kernel, grid, first, *arguments, width, ELEMENTWISE_TILE_SIZE)
