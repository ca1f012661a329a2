"""The three passes of a stage, and the tensors that each saves for the next.

Saved tensors are plain rows, so the passes can batch their keys differently.
"""

import functools
import itertools
from collections.abc import Sequence
from dataclasses import dataclass

import torch
from torch import Tensor

from stagewise.exact.backend import Array, AttentionPlan, Backend, PreparedMatrix
from stagewise.exact.primitives import flush_small, sum_rows
from stagewise.model.blocks import PassContext, Weight
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import HEAD_NAME, Role
from stagewise.model.rotary import compute_rotary_angles, compute_rotary_tables
from stagewise.model.tensor_store import TensorStore

CENTER_ROW_COUNT = 256


@dataclass(frozen=True, eq=False)
class PreparedWeights:
    """A replica in the form in which `backend` uses it. Executors may share it."""

    layout: StageLayout
    backend: Backend
    values: dict[str, Array | PreparedMatrix]


def prepare_weights(layout: StageLayout, backend: Backend, flat: Tensor) -> PreparedWeights:
    """If `flat` is on another device, it is transferred one weight at a time."""
    values = {}
    head_center = _compute_center(layout.split(flat)[HEAD_NAME]) if layout.is_last else None
    for weight, view in layout.split_weights(flat):
        tensor = view - head_center if weight.parameters[0].role is Role.HEAD else view
        values[weight.key] = weight.prepare_values(backend, backend.import_tensor(tensor))
    return PreparedWeights(layout, backend, values)


def _compute_center(head: Tensor) -> Tensor:
    """Return the mean of a sample of the rows. Its subtraction changes no loss and no gradient.

    The rows of a trained head share a large component, which would multiply the sum of the rounding
    errors of a token's logit gradients. See journal/exact-arithmetic.md.
    """
    sample = head[:: -(-len(head) // CENTER_ROW_COUNT)].detach().cpu()
    return flush_small(sum_rows(sample.T) * (1 / len(sample))).T.to(head.device)


@functools.lru_cache
def _create_attention_plan(layout: StageLayout, backend: Backend) -> AttentionPlan:
    model, token_count = layout.model, layout.model.sequence_length
    tables = compute_rotary_tables(compute_rotary_angles(model, layout.head_size, token_count))
    cosines, sines = (backend.import_tensor(torch.from_numpy(table)) for table in tables)
    return AttentionPlan(
        token_count, model.head_count, layout.key_value_head_count, layout.head_size, cosines, sines
    )


class StagePasses:
    """See `StageExecutor` for the arguments. Results and saved tensors stay on the device."""

    def __init__(self, layout: StageLayout, backend: Backend) -> None:
        self._layout, self._backend = layout, backend
        self._attention_plan = _create_attention_plan(layout, backend)
        self._activations = TensorStore("forward", backend.concatenate_rows)
        self._gradient_operands = TensorStore("backward", backend.concatenate_rows)
        self._operand_counts: list[tuple[Weight, int]] = []

    def run_forward(
        self,
        weights: PreparedWeights,
        keys: Sequence[int],
        inputs: Tensor,
        labels: Tensor | None = None,
    ) -> Tensor:
        context = PassContext(self._backend, self._attention_plan, weights.values, len(keys), [])
        if labels is not None:
            context.labels = self._import_rows(labels)
        outputs = self._layout.block.run_forward(context, self._import_rows(inputs))
        self._activations.save_tensors(keys, context.saved)
        self._gradient_operands.discard_keys(keys)
        return self._export_rows(outputs, len(keys))

    def run_backward(
        self,
        weights: PreparedWeights,
        keys: Sequence[int],
        output_gradients: Tensor | None = None,
        *,
        flat_total: Tensor | None = None,
    ) -> Tensor | None:
        """With `flat_total`, add the weight gradient at once, and free the saved tensors."""
        saved = list(self._activations.gather_tensors(keys))
        context = PassContext(self._backend, self._attention_plan, weights.values, len(keys), saved)
        if flat_total is not None:
            context.totals = self._split_total(flat_total)
            self.discard_keys(keys)
        gradient = None if output_gradients is None else self._import_rows(output_gradients)
        gradient = self._layout.block.run_backward(context, gradient)
        if flat_total is None:
            self._operand_counts = [(weight, len(arrays)) for weight, arrays in context.deferred]
            operands = [array for _, arrays in context.deferred for array in arrays]
            self._gradient_operands.save_tensors(keys, operands)
        return None if gradient is None else self._export_rows(gradient, len(keys))

    def add_weight_gradient(self, keys: Sequence[int], flat_total: Tensor) -> None:
        arrays, totals = self._gradient_operands.gather_tensors(keys), self._split_total(flat_total)
        for weight, count in self._operand_counts:
            operands = list(itertools.islice(arrays, count))
            weight.add_gradient(self._backend, totals[weight.key], operands, len(keys))

    def discard_keys(self, keys: Sequence[int]) -> None:
        self._activations.discard_keys(keys)
        self._gradient_operands.discard_keys(keys)

    def _split_total(self, flat_total: Tensor) -> dict[str, Array]:
        views = self._layout.split_weights(self._backend.import_tensor(flat_total))
        return {weight.key: view for weight, view in views}

    def _import_rows(self, tensor: Tensor) -> Array:
        """Return `tensor` on the device, with one row for each token."""
        return self._backend.import_tensor(tensor).reshape(-1, *tensor.shape[2:])

    def _export_rows(self, rows: Array, key_count: int) -> Tensor:
        return self._backend.export_tensor(rows.reshape(key_count, -1, *rows.shape[1:]))
