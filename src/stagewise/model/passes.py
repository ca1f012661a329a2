"""The three passes of a stage, and the tensors that each saves for the next.

Saved tensors are plain rows, so the passes can batch their keys differently.
"""

import functools
import itertools
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Protocol

import numpy as np
import torch
from torch import Tensor

from stagewise.exact.backend import Array, AttentionPlan, Backend, PreparedMatrix
from stagewise.exact.primitives import flush_small, sum_rows
from stagewise.model.blocks import PassContext, Weight
from stagewise.model.labels import (
    find_document_starts,
    get_token_ids,
    mark_counted,
)
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import Role
from stagewise.model.rotary import (
    compute_attention_factor,
    compute_rotary_angles,
    compute_rotary_tables,
)
from stagewise.model.tensor_store import TensorStore

CENTER_ROW_COUNT = 256


class FlatWeights(Protocol):
    """A stage's flat vector, or an object that computes ranges of it on demand."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    def __getitem__(self, positions: slice, /) -> Tensor: ...


@dataclass(frozen=True, eq=False)
class PreparedWeights:
    """A replica in the form in which `backend` uses it. Executors may share it."""

    layout: StageLayout
    backend: Backend
    values: dict[str, Array | PreparedMatrix]


def prepare_weights(layout: StageLayout, backend: Backend, flat: FlatWeights) -> PreparedWeights:
    """`flat` is read, and transferred from another device, one weight at a time."""
    values = {}
    head_center = _compute_center(layout, flat) if layout.is_last else None
    for weight, view in layout.split_weights(flat):
        tensor = view - head_center if weight.parameters[0].role is Role.HEAD else view
        values[weight.key] = weight.prepare_values(backend, backend.import_tensor(tensor))
        del view, tensor
    return PreparedWeights(layout, backend, values)


def _compute_center(layout: StageLayout, flat: FlatWeights) -> Tensor:
    """Return the mean of some rows of the head. Its subtraction changes no loss or gradient.

    The rows of a trained head share a large component, which would multiply the sum of the rounding
    errors of a token's logit gradients. See journal/exact-arithmetic.md.
    """
    stride = -(-layout.model.vocabulary_size // CENTER_ROW_COUNT)
    chunks = layout.split_weights(flat, Role.HEAD)
    sample = torch.cat([rows[-item.rows.start % stride :: stride].clone() for item, rows in chunks])
    sums = sum_rows(sample.detach().cpu().T)
    return flush_small(sums * (1 / len(sample))).T.to(sample.device)


@functools.lru_cache
def _create_attention_plan(layout: StageLayout, backend: Backend) -> AttentionPlan:
    model, token_count = layout.model, layout.model.sequence_length
    angles = compute_rotary_angles(model, layout.head_size, token_count)
    tables = compute_rotary_tables(angles, compute_attention_factor(model))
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
        self._flagged_labels: dict[int, np.ndarray] = {}

    def run_forward(
        self,
        weights: PreparedWeights,
        keys: Sequence[int],
        inputs: Tensor,
        labels: Tensor | None = None,
        *,
        has_flags: bool = False,
    ) -> Tensor:
        self.discard_keys(keys)
        context = PassContext(self._backend, self._attention_plan, weights.values, len(keys), [])
        if labels is not None and has_flags:
            self._apply_flags(context, keys, labels)
        elif labels is not None and self._layout.is_last:
            context.labels = context.counted_labels = self._import_rows(labels)
        outputs = self._layout.block.run_forward(context, self._import_rows(inputs))
        self._activations.save_tensors(keys, context.saved)
        return self._export_rows(outputs, len(keys))

    def run_backward(
        self,
        weights: PreparedWeights,
        keys: Sequence[int],
        output_gradients: Tensor | None = None,
        *,
        flat_total: Tensor | None = None,
        is_final: bool = False,
    ) -> Tensor | None:
        """If `is_final`, free the saved tensors. Any `flat_total` then gets the weight gradient."""
        saved = list(self._activations.gather_tensors(keys))
        context = PassContext(
            self._backend, self._select_plan(keys), weights.values, len(keys), saved
        )
        if flat_total is not None:
            context.totals = self._split_total(flat_total)
        if is_final:
            self.discard_keys(keys)
        else:
            context.deferred = []
        gradient = None if output_gradients is None else self._import_rows(output_gradients)
        gradient = self._layout.block.run_backward(context, gradient)
        if context.deferred is not None:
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
        for key in keys:
            self._flagged_labels.pop(key, None)

    def _apply_flags(self, context: PassContext, keys: Sequence[int], labels: Tensor) -> None:
        self._flagged_labels.update(zip(keys, labels.numpy(), strict=True))
        context.attention_plan = self._select_plan(keys)
        if self._layout.is_last:
            token_ids = get_token_ids(labels)
            context.labels = self._import_rows(token_ids)
            context.counted_labels = self._import_rows(token_ids.where(mark_counted(labels), -1))

    def _select_plan(self, keys: Sequence[int]) -> AttentionPlan:
        if not self._flagged_labels:
            return self._attention_plan
        no_flags = np.zeros(self._layout.model.sequence_length, np.int64)
        labels = np.stack([self._flagged_labels.get(key, no_flags) for key in keys])
        if (starts := find_document_starts(labels)) is None:
            return self._attention_plan
        array = self._backend.import_tensor(torch.from_numpy(starts))
        return replace(self._attention_plan, document_starts=array)

    def _split_total(self, flat_total: Tensor) -> dict[str, Array]:
        views = self._layout.split_weights(self._backend.import_tensor(flat_total))
        return {weight.key: view for weight, view in views}

    def _import_rows(self, tensor: Tensor) -> Array:
        """Return `tensor` on the device, with one row for each token."""
        return self._backend.import_tensor(tensor).reshape(-1, *tensor.shape[2:])

    def _export_rows(self, rows: Array, key_count: int) -> Tensor:
        return self._backend.export_tensor(rows.reshape(key_count, -1, *rows.shape[1:]))
