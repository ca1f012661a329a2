"""The `Operations` of a small model on the CPU: NumPy arrays and one fused kernel for each.

At these sizes a PyTorch operation costs more in dispatch and temporaries than in arithmetic. See
journal/cpu-kernels.md.
"""

from collections.abc import Iterator, Sequence

import numpy as np
import torch
from torch import Tensor

from stagewise.config import ModelConfig
from stagewise.model.cpu_attention import run_attention
from stagewise.model.cpu_rows import (
    add_norm_gradient,
    compute_cross_entropy,
    normalize_rows,
    run_swiglu,
)
from stagewise.model.layout import StageLayout
from stagewise.model.reference import MIN_UNIT_ENERGY, compute_rotary_angles
from stagewise.numerics.float_matmul import add_product_blocks, multiply_into

# Beyond these sizes the scratch matrices leave the L2 cache, and threads pay.
MAX_MATRIX_SIZE = 2**19
MAX_SEQUENCE_LENGTH = 256


def is_model_small(model: ModelConfig) -> bool:
    width = max(model.hidden_size, model.intermediate_size, model.vocabulary_size)
    return model.hidden_size * width <= MAX_MATRIX_SIZE and (
        model.sequence_length <= MAX_SEQUENCE_LENGTH
    )


class CpuOperations:
    """See `Operations` for the contract of each method."""

    def __init__(self, layout: StageLayout) -> None:
        self._model = layout.model
        angles = compute_rotary_angles(layout, layout.model.sequence_length)
        self._attention_arguments = (
            angles.cos().numpy(),
            angles.sin().numpy(),
            layout.model.head_count,
        )

    def import_tensor(self, tensor: Tensor) -> np.ndarray:
        return np.ascontiguousarray(tensor.numpy(force=tensor.requires_grad))

    def export_tensor(self, array: np.ndarray) -> Tensor:
        return torch.from_numpy(array)

    def concatenate_rows(self, parts: Sequence[np.ndarray]) -> np.ndarray:
        return np.concatenate(parts)

    def select_embeddings(self, embedding: np.ndarray, token_ids: np.ndarray) -> np.ndarray:
        return embedding[token_ids]

    def run_linear_forward(
        self, inputs: np.ndarray, matrix: np.ndarray, residual: np.ndarray | None = None
    ) -> np.ndarray:
        shape = (len(inputs), len(matrix))
        output = np.empty(shape, np.float32) if residual is None else residual.copy()
        multiply_into(
            output,
            inputs,
            matrix,
            is_left_transposed=False,
            is_right_transposed=True,
            accumulates=residual is not None,
        )
        return output

    def run_linear_backward(self, gradient: np.ndarray, matrix: np.ndarray) -> np.ndarray:
        output = np.empty((len(gradient), matrix.shape[1]), np.float32)
        multiply_into(
            output,
            gradient,
            matrix,
            is_left_transposed=False,
            is_right_transposed=False,
            accumulates=False,
        )
        return output

    def add_matrix_blocks(
        self, totals: np.ndarray, gradient: np.ndarray, inputs: np.ndarray, starts: np.ndarray
    ) -> None:
        add_product_blocks(totals, gradient, inputs, starts)

    def add_matrix_gradient(
        self, total: np.ndarray, gradient: np.ndarray, inputs: np.ndarray
    ) -> None:
        multiply_into(
            total,
            gradient,
            inputs,
            is_left_transposed=True,
            is_right_transposed=False,
            accumulates=True,
        )

    def run_norm_forward(
        self, hidden: np.ndarray, gain: np.ndarray, saved: list[np.ndarray]
    ) -> np.ndarray:
        normalized = np.empty(hidden.shape, np.float32)
        saved += (normalize_rows(normalized, hidden, gain[None], self._model.norm_epsilon), hidden)
        return normalized

    def run_norm_backward(
        self,
        gradient: np.ndarray,
        gain: np.ndarray,
        residual_gradient: np.ndarray | None,
        saved: Iterator[np.ndarray],
    ) -> tuple[np.ndarray, np.ndarray]:
        hidden, inverse_rms = next(saved), next(saved)
        total = np.zeros_like(hidden) if residual_gradient is None else residual_gradient.copy()
        sequence_count = len(hidden) // self._model.sequence_length
        gain_gradients = np.zeros((sequence_count, len(gain)), np.float32)
        min_unit_energy = 0.0 if residual_gradient is None else MIN_UNIT_ENERGY
        add_norm_gradient(
            total, gain_gradients, gradient, hidden, inverse_rms, gain[None], min_unit_energy
        )
        return total, gain_gradients

    def run_attention_forward(self, projected: np.ndarray, saved: list[np.ndarray]) -> np.ndarray:
        attended = np.empty((len(projected), self._model.hidden_size), np.float32)
        run_attention(attended, projected, None, *self._attention_arguments)
        saved.append(projected)
        return attended

    def run_attention_backward(
        self, gradient: np.ndarray, saved: Iterator[np.ndarray]
    ) -> np.ndarray:
        projected = next(saved)
        output = np.empty_like(projected)
        run_attention(output, projected, gradient, *self._attention_arguments)
        return output

    def run_swiglu_forward(self, gate_up: np.ndarray) -> np.ndarray:
        gated = np.empty((len(gate_up), self._model.intermediate_size), np.float32)
        run_swiglu(gated, gate_up, None)
        return gated

    def run_swiglu_backward(self, gradient: np.ndarray, gate_up: np.ndarray) -> np.ndarray:
        output = np.empty_like(gate_up)
        run_swiglu(output, gate_up, gradient)
        return output

    def compute_losses(
        self, logits: np.ndarray, labels: np.ndarray
    ) -> tuple[np.ndarray, np.ndarray]:
        return compute_cross_entropy(logits, labels, 1 / self._model.sequence_length), logits
