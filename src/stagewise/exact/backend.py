"""The operations of which the model is composed. `exact.reference` defines their results."""

from collections.abc import Hashable, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

import torch
from torch import Tensor

Array = Any
"""A back end's contiguous array. It has `shape` and `reshape`, and slices along its first axis."""
PreparedMatrix = Any
"""A back end's own form of a quantized weight matrix. Threads may share it."""


@dataclass(frozen=True, eq=False)
class AttentionPlan:
    """The constants of causal grouped-query attention with rotary positions."""

    token_count: int
    head_count: int
    key_value_head_count: int
    head_size: int
    cosines: Array
    """[token_count, head_size / 2], in multiples of 2**-24, as are `sines`."""
    sines: Array
    document_starts: Array | None = None
    """int32 [sequences, token_count]: the first position to which each token attends."""


class Backend(Hashable, Protocol):
    """Operations on float32 arrays with one row for each token of consecutive sequences.

    The result for a sequence depends on no other sequence. If the reference's result for it is
    finite, a back end returns the same bits. Otherwise it returns a non-finite value anywhere in
    that sequence's rows, or anywhere in `total`. A backward method may return anything for a
    sequence whose forward result was not finite.

    Only `total` and `saved` are modified, and results are new arrays. A forward method appends
    arrays of its choice to `saved`, operands included, and its backward method pops them. The
    sequences divide the first axis of each equally, because the caller regroups them.
    A back end keeps no state between calls, so threads may share it.
    """

    name: str
    device: torch.device

    def import_tensor(self, tensor: Tensor) -> Array:
        """Return `tensor` on the device. If it is there and contiguous, the memory is shared."""

    def export_tensor(self, array: Array) -> Tensor:
        """Return a tensor that shares the memory of `array`."""

    def concatenate_rows(self, parts: list[Array]) -> Array: ...

    def concatenate_columns(self, parts: list[Array]) -> Array: ...

    def split_columns(self, array: Array, widths: Sequence[int]) -> list[Array]: ...

    def select_embeddings(self, embedding: Array, token_ids: Array) -> Array:
        """`token_ids` are valid int64 row indices."""

    def add_embedding_gradient(
        self, total: Array, gradient: Array, token_ids: Array, sequence_count: int
    ) -> None:
        """Add each sequence's sum of the rows with equal ids to `total`, in sequence order.

        Here and below, `total` is zero or holds the results of earlier calls.
        """

    def prepare_matrix(self, matrix: Array) -> PreparedMatrix:
        """Quantize `matrix` [outputs, inputs]. The result keeps no reference to it."""

    def run_linear_forward(
        self, inputs: Array, matrix: PreparedMatrix, residual: Array | None = None
    ) -> Array:
        """Return `inputs @ matrix.T + residual`."""

    def run_linear_backward(
        self, gradient: Array, matrix: PreparedMatrix, residual: Array | None = None
    ) -> Array:
        """Return `gradient @ matrix + residual`."""

    def add_matrix_gradient(
        self, total: Array, gradient: Array, inputs: Array, sequence_count: int
    ) -> None:
        """Add each sequence's `gradient.T @ inputs` to `total`, in sequence order."""

    def add_vector_gradient(self, total: Array, gradients: Array) -> None:
        """Add the rows of `gradients` [sequences, width] to `total` [width], in order."""

    def run_norm_forward(
        self, hidden: Array, gain: Array, epsilon: float, saved: list[Array]
    ) -> Array: ...

    def run_norm_backward(
        self,
        gradient: Array,
        gain: Array,
        epsilon: float,
        residual: Array | None,
        sequence_count: int,
        saved: list[Array],
    ) -> tuple[Array, Array]:
        """Return the input gradient plus `residual`, and the gain's gradients [sequences, width].

        With a `residual`, the gradient of a tiny token is damped: see `MIN_UNIT_ENERGY`.
        """

    def run_attention_forward(
        self, projected: Array, plan: AttentionPlan, saved: list[Array]
    ) -> Array:
        """A row of `projected` has the query heads, the key heads and the value heads."""

    def run_attention_backward(
        self, gradient: Array, plan: AttentionPlan, saved: list[Array]
    ) -> Array: ...

    def run_swiglu_forward(self, gate_up: Array) -> Array: ...

    def run_swiglu_backward(self, gradient: Array, gate_up: Array) -> Array: ...

    def accumulate_softmax(
        self, logits: Array, labels: Array, first_label: int, statistics: Array | None
    ) -> Array:
        """Return `statistics` extended by the columns of the labels from `first_label` on.

        `logits` are a result of `run_linear_forward`. `statistics` is None for the first columns,
        and has one row for each token in a form of the back end's choice.
        """

    def compute_losses(self, statistics: Array) -> Array:
        """Return the loss of each token, from the `statistics` of all columns."""

    def compute_logit_gradient(
        self, logits: Array, labels: Array, first_label: int, statistics: Array, scale: float
    ) -> Array:
        """Return the gradient of `scale` times the sum of the losses, for these columns.

        The row of a negative label is zero.
        """

    def split_magnitudes(self, values: Array, threshold: float) -> tuple[Array, Array]:
        """Return the values whose magnitude is below `threshold`, and the others, among zeros."""
