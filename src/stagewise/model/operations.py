"""The operations of which the executor composes a stage, and their implementation in PyTorch."""

from collections.abc import Iterator, Sequence
from typing import NamedTuple, Protocol, TypeVar

import numpy as np
import torch
from torch import Tensor
from torch.nn import functional

from stagewise.model.attention import Attention
from stagewise.model.layout import StageLayout
from stagewise.model.reference import MIN_UNIT_ENERGY
from stagewise.numerics.torch_matmul import add_matrix_product, multiply_matrices

Array = TypeVar("Array")

BAND_ROWS_PER_BLOCK_VALUE = 32
"""Bounds the temporary rows from which blocks are selected. No block spans two bands."""

_run_silu_backward = torch.ops.aten.silu_backward.grad_input


class BlockSelection(NamedTuple):
    """The blocks of `size` values at the ascending flat indices `starts`."""

    starts: np.ndarray
    size: int
    row_signs: Tensor | None = None
    """[largest row width, count]. If set, the products of every row with them follow the blocks."""

    def select_range(self, start: int, stop: int) -> tuple[slice, np.ndarray]:
        """Return the range of the blocks in [start, stop), and their starts relative to `start`."""
        rows = slice(*self.starts.searchsorted([start, stop]).tolist())
        return rows, self.starts[rows] - start


def add_blocks(totals: Tensor, values: Tensor, starts: np.ndarray) -> None:
    """Add to each row of `totals` the block of `values` at that row's flat start."""
    indices = torch.from_numpy(starts // totals.shape[1]).to(values.device)
    totals.add_(values.view(-1, totals.shape[1]).index_select(0, indices))


class Operations(Protocol[Array]):
    """Operations on float32 matrices with one row for each token, on one device.

    A forward method appends to `saved` what its backward method reads from it in reverse order.
    """

    def import_tensor(self, tensor: Tensor) -> Array:
        """Return `tensor` on the device, without a copy if possible."""

    def export_tensor(self, array: Array) -> Tensor:
        """The inverse of `import_tensor`. The result stays on the device."""

    def concatenate_rows(self, parts: Sequence[Array]) -> Array: ...

    def select_embeddings(self, embedding: Array, token_ids: Array) -> Array: ...

    def run_linear_forward(
        self, inputs: Array, matrix: Array, residual: Array | None = None
    ) -> Array:
        """Return `inputs @ matrix.T`, plus `residual`."""

    def run_linear_backward(self, gradient: Array, matrix: Array) -> Array: ...

    def add_matrix_gradient(self, total: Array, gradient: Array, inputs: Array) -> None:
        """Add `gradient.T @ inputs` to `total`."""

    def add_matrix_blocks(
        self, totals: Array, gradient: Array, inputs: Array, starts: np.ndarray
    ) -> None:
        """Like `add_blocks`, with the values `gradient.T @ inputs`."""

    def run_norm_forward(self, hidden: Array, gain: Array, saved: list[Array]) -> Array:
        """May save `hidden` by reference."""

    def run_norm_backward(
        self, gradient: Array, gain: Array, residual_gradient: Array | None, saved: Iterator[Array]
    ) -> tuple[Array, Array]:
        """Return the input gradient plus `residual_gradient`, and each sequence's gain gradient.

        `MIN_UNIT_ENERGY` applies if there is a `residual_gradient`. May overwrite `gradient`.
        """

    def run_attention_forward(self, projected: Array, saved: list[Array]) -> Array:
        """May overwrite `projected`, the output of the fused query/key/value projection."""

    def run_attention_backward(self, gradient: Array, saved: Iterator[Array]) -> Array: ...

    def run_swiglu_forward(self, gate_up: Array) -> Array: ...

    def run_swiglu_backward(self, gradient: Array, gate_up: Array) -> Array:
        """May overwrite `gradient`."""

    def compute_losses(self, logits: Array, labels: Array) -> tuple[Array, Array]:
        """Return the token losses, and the logits' gradient for each sequence's mean loss.

        The label's gradient is minus the sum of the other probabilities. Its own probability
        minus 1 would be rounding noise on a memorized token. May overwrite `logits`.
        """


class TorchOperations:
    """The `Operations` of accelerators, and of large models on the CPU."""

    def __init__(self, layout: StageLayout, device: torch.device) -> None:
        self._token_count = layout.model.sequence_length
        self._device = device
        self._epsilon = torch.tensor(layout.model.norm_epsilon, device=device)
        self._attention = Attention(layout, self._token_count, device)

    def import_tensor(self, tensor: Tensor) -> Tensor:
        return tensor.detach().to(self._device)

    def export_tensor(self, array: Tensor) -> Tensor:
        return array

    def concatenate_rows(self, parts: Sequence[Tensor]) -> Tensor:
        return torch.cat(list(parts))

    def select_embeddings(self, embedding: Tensor, token_ids: Tensor) -> Tensor:
        return embedding.index_select(0, token_ids)

    def run_linear_forward(
        self, inputs: Tensor, matrix: Tensor, residual: Tensor | None = None
    ) -> Tensor:
        output = multiply_matrices(inputs, matrix.t())
        return output if residual is None else output.add_(residual)

    def run_linear_backward(self, gradient: Tensor, matrix: Tensor) -> Tensor:
        return multiply_matrices(gradient, matrix)

    def add_matrix_gradient(self, total: Tensor, gradient: Tensor, inputs: Tensor) -> None:
        # These products avoid multiply_matrices, which would cache a kernel for each share size.
        add_matrix_product(total, gradient.t(), inputs)

    def add_matrix_blocks(
        self, totals: Tensor, gradient: Tensor, inputs: Tensor, starts: np.ndarray
    ) -> None:
        blocks, start = BlockSelection(starts, totals.shape[1]), 0
        for columns in gradient.split(BAND_ROWS_PER_BLOCK_VALUE * blocks.size, 1):
            band = inputs.new_zeros(columns.shape[1], inputs.shape[1])
            self.add_matrix_gradient(band, columns, inputs)
            rows, band_starts = blocks.select_range(start, start + band.numel())
            add_blocks(totals[rows], band, band_starts)
            start += band.numel()

    def run_norm_forward(self, hidden: Tensor, gain: Tensor, saved: list[Tensor]) -> Tensor:
        norms = torch.linalg.vector_norm(hidden, dim=1, keepdim=True)
        inverse_rms = torch.addcmul(self._epsilon, norms, norms, value=1 / hidden.shape[1]).rsqrt_()
        unit = hidden * inverse_rms
        saved += (inverse_rms, unit)
        return unit * gain

    def run_norm_backward(
        self,
        gradient: Tensor,
        gain: Tensor,
        residual_gradient: Tensor | None,
        saved: Iterator[Tensor],
    ) -> tuple[Tensor, Tensor]:
        unit, inverse_rms = next(saved), next(saved)
        gain_gradients = (gradient * unit).view(-1, self._token_count, unit.shape[1]).sum(1)
        radial_components = torch.linalg.vecdot(gradient.mul_(gain), unit).unsqueeze_(1)
        gradient.addcmul_(unit, radial_components, value=-1 / unit.shape[1]).mul_(inverse_rms)
        if residual_gradient is not None:
            factors = torch.linalg.vector_norm(unit, dim=1, keepdim=True).square_()
            factors.div_(unit.shape[1] * MIN_UNIT_ENERGY).clamp_(max=1)
            gradient.mul_(factors).add_(residual_gradient)
        return gradient, gain_gradients

    def run_attention_forward(self, projected: Tensor, saved: list[Tensor]) -> Tensor:
        return self._attention.run_forward(projected, saved)

    def run_attention_backward(self, gradient: Tensor, saved: Iterator[Tensor]) -> Tensor:
        return self._attention.run_backward(gradient, saved)

    def run_swiglu_forward(self, gate_up: Tensor) -> Tensor:
        gate, up = gate_up.chunk(2, 1)
        return functional.silu(gate).mul_(up)

    def run_swiglu_backward(self, gradient: Tensor, gate_up: Tensor) -> Tensor:
        gate, up = gate_up.chunk(2, 1)
        gate_up_gradient = torch.empty_like(gate_up)
        gate_gradient, up_gradient = gate_up_gradient.chunk(2, 1)
        torch.mul(functional.silu(gate), gradient, out=up_gradient)
        _run_silu_backward(gradient.mul_(up), gate, grad_input=gate_gradient)
        return gate_up_gradient

    def compute_losses(self, logits: Tensor, labels: Tensor) -> tuple[Tensor, Tensor]:
        label_column = labels.unsqueeze(1)
        label_logits = logits.sub_(logits.amax(1, keepdim=True)).gather(1, label_column)
        gradient = logits.exp_().scatter_(1, label_column, 0.0)
        other_totals = gradient.sum(1, keepdim=True)
        excess = other_totals + label_logits.expm1()
        gradient.scatter_(1, label_column, -other_totals).div_((1 + excess) * self._token_count)
        return excess.log1p() - label_logits, gradient
