"""Runs one stage on a worker, with the backward pass split in two.

`run_backward` computes only the input gradient, which the previous stage is waiting for.
`compute_weight_gradient` runs once the admitted microbatches are known, as matrix products
over exactly their rows.

The derivatives are written out, without autograd. Saved tensors are plain rows, so the three
passes can batch their keys differently. Matrix products and attention run in `dtype`. The
residual stream, the norms and the softmax of the loss are float32.
"""

import copy
from collections.abc import Iterator, Sequence
from typing import NamedTuple, Self

import torch
from torch import Tensor

from stagewise.model.cpu_operations import CpuOperations, is_model_small
from stagewise.model.layout import LayerTensors, StageLayout
from stagewise.model.operations import Operations, TorchOperations
from stagewise.model.tensor_store import Array, TensorStore
from stagewise.numerics.buffers import allocate_floats

CHUNK_ROWS_PER_CHANNEL = 8
"""The weight gradient is summed over chunks of this many rows for each hidden channel. The rows of
a narrow model then stay in the cache, and a wide model makes few passes over its gradient."""


class _StageArrays(NamedTuple):
    """`StageTensors` after `Operations.import_tensor`."""

    embedding: Array
    layers: list[LayerTensors]
    final_norm: Array
    head: Array


def select_operations(
    layout: StageLayout, device: torch.device, dtype: torch.dtype
) -> Operations[Array]:
    if device.type == "cpu" and is_model_small(layout.model):
        return CpuOperations(layout, dtype)
    return TorchOperations(layout, device, dtype)


class StageExecutor:
    """The forward pass, input gradient and weight gradient of one stage.

    Arguments and results are on the CPU, and are float32 except for token ids and labels.
    Arguments are kept by reference: the caller must not modify them afterwards. Results belong to
    the caller. Calls must not overlap.
    """

    checks_results = True
    """Whether the worker reports a task error in place of a non-finite result."""

    def __init__(
        self,
        layout: StageLayout,
        device: str | torch.device = "cpu",
        dtype: torch.dtype = torch.float32,
    ) -> None:
        if dtype not in (torch.float32, torch.bfloat16):
            raise ValueError(f"dtype must be torch.float32 or torch.bfloat16, got {dtype}")
        self.layout = layout
        self.device = torch.device(device)
        self.dtype = dtype
        self.step = 0
        self.attempt_number = 0
        self._weights: _StageArrays | None = None
        self._operations = select_operations(layout, self.device, dtype)
        chunk_row_count = CHUNK_ROWS_PER_CHANNEL * layout.model.hidden_size
        self._chunk_size = -(-chunk_row_count // layout.model.sequence_length)
        self.clear()

    def load_weights(self, flat: Tensor) -> None:
        """Use `flat` for later passes. A float32 CPU executor does not copy it."""
        self._weights, flat = None, flat.detach()
        if (flat.device, flat.dtype) != (self.device, self.dtype):
            flat = self._allocate_flat(self.dtype).copy_(flat)
        self._weights = self._import_stage(flat)

    def create_sibling(self) -> Self:
        """Return an executor on the same device, with no weights and no saved tensors."""
        sibling = copy.copy(self)
        sibling._weights = None
        sibling.clear()
        return sibling

    def create_reviewer(self) -> "StageExecutor":
        """Return the executor that repeats a peer's work."""
        return self.create_sibling()

    def begin_attempt(self, step: int, attempt_number: int) -> None:
        self.step = step
        self.attempt_number = attempt_number
        self.clear()

    def clear(self) -> None:
        """Release the saved tensors of all keys."""
        # Both passes append to their lists in execution order. Forward lists are stored reversed,
        # so that every reader iterates from the stage's output to its input.
        self._activations = TensorStore("forward", self._operations.concatenate_rows)
        self._matrix_inputs = TensorStore("forward", self._operations.concatenate_rows)
        self._gradients = TensorStore("backward", self._operations.concatenate_rows)

    def run_forward(self, keys: Sequence[int], inputs: Tensor, labels: Tensor | None) -> Tensor:
        """Return activations [batch, tokens, hidden], or losses [batch, tokens] at the last stage.

        `inputs` are activations, or token ids [batch, tokens] at the first stage.
        """
        operations, weights = self._operations, self._get_weights()
        batch_shape = (len(keys), self.layout.model.sequence_length)
        activations: list[Array] = []
        matrix_inputs: list[Array] = []
        if self.layout.is_first:
            token_ids = self._import_rows("inputs", inputs, batch_shape)
            matrix_inputs.append(token_ids)
            hidden = operations.select_embeddings(weights.embedding, token_ids)
        else:
            hidden = self._import_rows("inputs", inputs, self._get_hidden_shape(keys))
        for layer in weights.layers:
            hidden = self._run_layer_forward(layer, hidden, activations, matrix_inputs)
        if self.layout.is_last:
            label_rows = self._import_rows("labels", labels, batch_shape)
            normalized = operations.run_norm_forward(hidden, weights.final_norm, activations)
            matrix_inputs.append(normalized)
            logits = operations.run_linear_forward(normalized, weights.head)
            losses, logit_gradient = operations.compute_losses(logits, label_rows)
            activations.append(logit_gradient)
            outputs = losses.reshape(batch_shape)
        else:
            outputs = hidden.reshape(*batch_shape, -1)
        self._activations.save_tensors(keys, activations[::-1])
        self._matrix_inputs.save_tensors(keys, matrix_inputs[::-1])
        self._gradients.discard_keys(keys)
        return operations.export_tensor(outputs).cpu()

    def run_backward(self, keys: Sequence[int], output_gradients: Tensor | None) -> Tensor | None:
        """Return the input gradients of `keys`, or None at the first stage.

        The last stage takes no `output_gradients`: it differentiates each microbatch's mean loss.
        """
        weights = self._get_weights()
        hidden_shape = self._get_hidden_shape(keys)
        activations = self._activations.gather_tensors(keys)
        gradients: list[Array] = []
        if self.layout.is_last:
            gradient = self._run_projection_backward(
                next(activations), weights.head, weights.final_norm, None, activations, gradients
            )
        else:
            gradient = self._import_rows("output_gradients", output_gradients, hidden_shape)
        for layer in reversed(weights.layers):
            gradient = self._run_layer_backward(layer, gradient, activations, gradients)
        if self.layout.is_first:
            gradients.append(gradient)
        self._gradients.discard_keys(keys)
        self._gradients.save_tensors(keys, gradients)
        if self.layout.is_first:
            return None
        return self._operations.export_tensor(gradient.reshape(hidden_shape)).cpu()

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        """Return the flat gradient summed over `keys`, which must have had a backward pass."""
        flat = self._allocate_flat(torch.float32).zero_()
        totals = self._import_stage(flat)
        for start in range(0, len(keys), self._chunk_size):
            self._add_weight_gradient(keys[start : start + self._chunk_size], totals)
        return flat.cpu()

    def compute_group_gradients(self, groups: Sequence[Sequence[int]]) -> Iterator[Tensor]:
        """Yield the part of an uploaded weight gradient that is due to each group of keys."""
        for keys in groups:
            yield StageExecutor.compute_weight_gradient(self, keys)

    def _allocate_flat(self, dtype: torch.dtype) -> Tensor:
        if self.device.type == "cpu":
            return allocate_floats(self.layout.parameter_count, dtype)
        return torch.empty(self.layout.parameter_count, dtype=dtype, device=self.device)

    def _add_weight_gradient(self, keys: Sequence[int], totals: _StageArrays) -> None:
        operations = self._operations
        gradients = self._gradients.gather_tensors(keys)
        matrix_inputs = self._matrix_inputs.gather_tensors(keys)
        targets: list[Array] = [array for layer in totals.layers for array in layer]
        if self.layout.is_last:
            targets += (totals.final_norm, totals.head)
        for target in reversed(targets):
            if target.ndim == 1:
                target += next(gradients).sum(0)
            else:
                operations.add_matrix_gradient(target, next(gradients), next(matrix_inputs))
        if self.layout.is_first:
            operands = (totals.embedding, next(matrix_inputs), next(gradients))
            embedding, token_ids, gradient = map(operations.export_tensor, operands)
            embedding.index_add_(0, token_ids, gradient)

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
        gradients.append(operations.round_rows(gradient))
        gated_gradient = operations.run_linear_backward(gradients[-1], layer.down)
        gate_up_gradient = operations.run_swiglu_backward(gated_gradient, next(activations))
        gradient = self._run_projection_backward(
            gate_up_gradient, layer.gate_up, layer.mlp_norm, gradient, activations, gradients
        )

        gradients.append(operations.round_rows(gradient))
        attended_gradient = operations.run_linear_backward(gradients[-1], layer.attention_output)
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

    def _import_stage(self, flat: Tensor) -> _StageArrays:
        def import_view(view: Tensor | None) -> Array:
            return None if view is None else self._operations.import_tensor(view)

        embedding, layers, final_norm, head = self.layout.split_fused(flat)
        layers = [LayerTensors._make(map(import_view, layer)) for layer in layers]
        return _StageArrays(import_view(embedding), layers, *map(import_view, (final_norm, head)))

    def _get_weights(self) -> _StageArrays:
        if self._weights is None:
            raise RuntimeError("load_weights must be called before the first pass")
        return self._weights

    def _get_hidden_shape(self, keys: Sequence[int]) -> tuple[int, int, int]:
        return len(keys), self.layout.model.sequence_length, self.layout.model.hidden_size

    def _import_rows(self, name: str, tensor: Tensor | None, shape: tuple[int, ...]) -> Array:
        """Check the shape of an argument, and return it on the device with one row per token."""
        if tensor is None or tensor.shape != shape:
            actual = None if tensor is None else tuple(tensor.shape)
            raise ValueError(f"{name} must have shape {shape}, got {actual}")
        return self._operations.import_tensor(tensor).reshape(-1, *shape[2:])
