"""The three passes of a stage, and the tensors that each saves for the next.

The derivatives are written out, without autograd. Saved tensors are plain rows, so the passes can
batch their keys differently.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from torch import Tensor

from stagewise.model.layout import LayerTensors, StageLayout
from stagewise.model.operations import BlockSelection, Operations, add_blocks
from stagewise.model.tensor_store import Array, TensorStore


class StageArrays(NamedTuple):
    """`StageTensors` after `Operations.import_tensor`."""

    embedding: Array
    layers: list[LayerTensors]
    final_norm: Array
    head: Array

    def list_dense_arrays(self) -> list[Array]:
        """Return all but the embedding, in the order of the backward pass."""
        arrays = [*(array for layer in self.layers for array in layer), self.final_norm, self.head]
        return [array for array in reversed(arrays) if array is not None]


def import_stage(layout: StageLayout, operations: Operations[Array], flat: Tensor) -> StageArrays:
    """Return views of `flat`, which is on the device of `operations`."""

    def import_view(view: Tensor | None) -> Array:
        return None if view is None else operations.import_tensor(view)

    embedding, layers, final_norm, head = layout.split_fused(flat)
    layers = [LayerTensors._make(map(import_view, layer)) for layer in layers]
    return StageArrays(import_view(embedding), layers, *map(import_view, (final_norm, head)))


class StagePasses:
    """See `StageExecutor` for the arguments. Results and saved tensors stay on the device."""

    def __init__(self, layout: StageLayout, operations: Operations[Array]) -> None:
        self._layout, self._operations = layout, operations
        # Both passes append to their lists in execution order. Forward lists are stored reversed,
        # so that every reader iterates from the stage's output to its input.
        self._activations = TensorStore("forward", operations.concatenate_rows)
        self._matrix_inputs = TensorStore("forward", operations.concatenate_rows)
        self._gradients = TensorStore("backward", operations.concatenate_rows)

    def run_forward(
        self,
        weights: StageArrays,
        keys: Sequence[int],
        inputs: Tensor,
        labels: Tensor | None = None,
    ) -> Tensor:
        operations, hidden = self._operations, self._import_rows(inputs)
        activations: list[Array] = []
        matrix_inputs: list[Array] = []
        if self._layout.is_first:
            matrix_inputs.append(hidden)
            hidden = operations.select_embeddings(weights.embedding, hidden)
        for layer in weights.layers:
            hidden = self._run_layer_forward(layer, hidden, activations, matrix_inputs)
        if labels is not None:
            normalized = operations.run_norm_forward(hidden, weights.final_norm, activations)
            matrix_inputs.append(normalized)
            logits = operations.run_linear_forward(normalized, weights.head)
            losses, logit_gradient = operations.compute_losses(logits, self._import_rows(labels))
            activations.append(logit_gradient)
            outputs = losses.reshape(labels.shape)
        else:
            outputs = hidden.reshape(*inputs.shape[:2], -1)
        self._activations.save_tensors(keys, activations[::-1])
        self._matrix_inputs.save_tensors(keys, matrix_inputs[::-1])
        self._gradients.discard_keys(keys)
        return operations.export_tensor(outputs)

    def run_backward(
        self, weights: StageArrays, keys: Sequence[int], output_gradients: Tensor | None = None
    ) -> Tensor:
        """Return the gradient of the first layer's input."""
        activations = self._activations.gather_tensors(keys)
        gradients: list[Array] = []
        if output_gradients is None:
            gradient = self._run_projection_backward(
                next(activations), weights.head, weights.final_norm, None, activations, gradients
            )
        else:
            gradient = self._import_rows(output_gradients)
        for layer in reversed(weights.layers):
            gradient = self._run_layer_backward(layer, gradient, activations, gradients)
        if self._layout.is_first:
            gradients.append(gradient)
        self._gradients.save_tensors(keys, gradients)
        return self._operations.export_tensor(gradient.reshape(len(keys), -1, gradient.shape[1]))

    def add_weight_gradient(self, keys: Sequence[int], totals: StageArrays) -> None:
        operations = self._operations
        gradients = self._gradients.gather_tensors(keys)
        matrix_inputs = self._matrix_inputs.gather_tensors(keys)
        for target in totals.list_dense_arrays():
            if target.ndim == 1:
                target += next(gradients).sum(0)
            else:
                operations.add_matrix_gradient(target, next(gradients), next(matrix_inputs))
        if self._layout.is_first:
            operands = (totals.embedding, next(matrix_inputs), next(gradients))
            embedding, token_ids, gradient = map(operations.export_tensor, operands)
            embedding.index_add_(0, token_ids, gradient)

    def add_gradient_blocks(
        self, weights: StageArrays, keys: Sequence[int], totals: Tensor, blocks: BlockSelection
    ) -> None:
        """Add each of the weight gradient's `blocks` to one row of `totals`."""
        operations, start = self._operations, self._layout.parameter_count
        gradients = self._gradients.gather_tensors(keys)
        inputs = self._matrix_inputs.gather_tensors(keys)
        arrays = operations.import_tensor(totals)
        for weight in weights.list_dense_arrays():
            start, stop = start - math.prod(weight.shape), start
            rows, starts = blocks.select_range(start, stop)
            if weight.ndim == 1:
                add_blocks(totals[rows], operations.export_tensor(next(gradients).sum(0)), starts)
            else:
                operations.add_matrix_blocks(arrays[rows], next(gradients), next(inputs), starts)
        if self._layout.is_first:
            token_ids, gradient = map(operations.export_tensor, (next(inputs), next(gradients)))
            embedding = gradient.new_zeros(weights.embedding.shape)
            rows, starts = blocks.select_range(0, start)
            add_blocks(totals[rows], embedding.index_add_(0, token_ids, gradient), starts)

    def add_row_products(
        self, weights: StageArrays, keys: Sequence[int], totals: Tensor, signs: Tensor
    ) -> None:
        """Add the product of each row of the weight gradient with `signs`, without computing it."""
        gradients = map(self._operations.export_tensor, self._gradients.gather_tensors(keys))
        inputs = map(self._operations.export_tensor, self._matrix_inputs.gather_tensors(keys))
        signs, totals = signs.to(totals.device), totals.view(-1, signs.shape[1])
        stop = len(totals)
        for weight in weights.list_dense_arrays():
            gradient, row_signs = next(gradients), signs[: weight.shape[-1]]
            if weight.ndim == 1:
                products = gradient.sum(0, keepdim=True) @ row_signs
            else:
                products = gradient.T @ (next(inputs) @ row_signs)
            totals[stop - len(products) : stop] += products
            stop -= len(products)
        if self._layout.is_first:
            gradient = next(gradients)
            totals.index_add_(0, next(inputs), gradient @ signs[: gradient.shape[1]])

    def _run_layer_forward(
        self,
        layer: LayerTensors,
        hidden: Array,
        activations: list[Array],
        matrix_inputs: list[Array],
    ) -> Array:
        operations = self._operations
        attention_input = operations.run_norm_forward(hidden, layer.attention_norm, activations)
        projected = operations.run_linear_forward(attention_input, layer.query_key_value)
        attended = operations.run_attention_forward(projected, activations)
        hidden = operations.run_linear_forward(attended, layer.attention_output, hidden)

        mlp_input = operations.run_norm_forward(hidden, layer.mlp_norm, activations)
        gate_up = operations.run_linear_forward(mlp_input, layer.gate_up)
        gated = operations.run_swiglu_forward(gate_up)
        activations.append(gate_up)
        matrix_inputs += (attention_input, attended, mlp_input, gated)
        return operations.run_linear_forward(gated, layer.down, hidden)

    def _run_layer_backward(
        self,
        layer: LayerTensors,
        gradient: Array,
        activations: Iterator[Array],
        gradients: list[Array],
    ) -> Array:
        operations = self._operations
        gradients.append(gradient)
        gated_gradient = operations.run_linear_backward(gradient, layer.down)
        gate_up_gradient = operations.run_swiglu_backward(gated_gradient, next(activations))
        gradient = self._run_projection_backward(
            gate_up_gradient, layer.gate_up, layer.mlp_norm, gradient, activations, gradients
        )

        gradients.append(gradient)
        attended_gradient = operations.run_linear_backward(gradient, layer.attention_output)
        return self._run_projection_backward(
            operations.run_attention_backward(attended_gradient, activations),
            layer.query_key_value,
            layer.attention_norm,
            gradient,
            activations,
            gradients,
        )

    def _run_projection_backward(
        self,
        output_gradient: Array,
        matrix: Array,
        gain: Array,
        residual_gradient: Array | None,
        activations: Iterator[Array],
        gradients: list[Array],
    ) -> Array:
        """Differentiate a norm followed by `matrix`, and add the residual branch's gradient."""
        gradient = self._operations.run_linear_backward(output_gradient, matrix)
        gradient, gain_gradients = self._operations.run_norm_backward(
            gradient, gain, residual_gradient, activations
        )
        gradients += (output_gradient, gain_gradients)
        return gradient

    def _import_rows(self, tensor: Tensor) -> Array:
        """Return `tensor` on the device, with one row for each token."""
        return self._operations.import_tensor(tensor).reshape(-1, *tensor.shape[2:])
