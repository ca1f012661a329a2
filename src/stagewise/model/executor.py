"""Runs one stage on a worker, with the backward pass split in two.

`run_backward` computes only the input gradient, which the previous stage is waiting for.
`compute_weight_gradient` runs once the admitted microbatches are known, as matrix products
over exactly their rows. A dropped microbatch therefore never touches a sum.

The derivatives are written out, without autograd. Saved tensors are plain rows, so the three
passes can batch their keys differently. Matrix products and attention run in `dtype`. The
residual stream, the norms and the softmax of the loss are float32.
"""

from collections.abc import Iterator, Sequence

import torch
from torch import Tensor
from torch.nn import functional

from stagewise.model.attention import Attention
from stagewise.model.layout import LayerTensors, StageLayout, StageTensors
from stagewise.model.matmul import multiply_any_shape, multiply_matrices
from stagewise.model.tensor_store import TensorStore

CHUNK_ROWS_PER_CHANNEL = 6
"""The weight gradient is summed over chunks of this many rows for each hidden channel. The rows of
a narrow model then stay in the cache, and a wide model makes few passes over its gradient."""

_run_silu_backward = torch.ops.aten.silu_backward.grad_input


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
        self._weights: StageTensors | None = None
        self._attention = Attention(layout, layout.model.sequence_length, self.device, dtype)
        self._epsilon = torch.tensor(layout.model.norm_epsilon, device=self.device)
        # Both passes append to their lists in execution order. Forward lists are stored reversed,
        # so that every reader iterates from the stage's output to its input.
        self._activations = TensorStore("forward")
        self._matrix_inputs = TensorStore("forward")
        self._gradients = TensorStore("backward")

    def load_weights(self, flat: Tensor) -> None:
        """Use `flat` for later passes. A float32 CPU executor does not copy it."""
        self._weights = self.layout.split_fused(flat.detach().to(self.device, self.dtype))

    def begin_attempt(self, step: int, attempt_number: int) -> None:
        self.step = step
        self.attempt_number = attempt_number
        self.clear()

    def clear(self) -> None:
        """Release the saved tensors of all keys."""
        self._activations.clear()
        self._matrix_inputs.clear()
        self._gradients.clear()

    def run_forward(self, keys: Sequence[int], inputs: Tensor, labels: Tensor | None) -> Tensor:
        """Return activations [batch, tokens, hidden], or losses [batch, tokens] at the last stage.

        `inputs` are activations, or token ids [batch, tokens] at the first stage.
        """
        weights = self._get_weights()
        batch_shape = (len(keys), self.layout.model.sequence_length)
        activations: list[Tensor] = []
        matrix_inputs: list[Tensor] = []
        if weights.embedding is not None:
            token_ids = self._import_rows("inputs", inputs, batch_shape)
            matrix_inputs.append(token_ids)
            hidden = weights.embedding.index_select(0, token_ids).float()
        else:
            hidden = self._import_rows("inputs", inputs, self._get_hidden_shape(keys))
        for layer in weights.layers:
            hidden = self._run_layer_forward(layer, hidden, activations, matrix_inputs)
        if weights.head is not None and weights.final_norm is not None:
            label_rows = self._import_rows("labels", labels, batch_shape)
            normalized = self._run_norm_forward(hidden, weights.final_norm, activations)
            matrix_inputs.append(normalized)
            logits = multiply_matrices(normalized, weights.head.t())
            outputs = self._run_loss_forward(logits, label_rows, activations).view(batch_shape)
        else:
            outputs = hidden.view(*batch_shape, -1)
        self._activations.save_tensors(keys, activations[::-1])
        self._matrix_inputs.save_tensors(keys, matrix_inputs[::-1])
        self._gradients.discard_keys(keys)
        return outputs.cpu()

    def run_backward(self, keys: Sequence[int], output_gradients: Tensor | None) -> Tensor | None:
        """Return the input gradients of `keys`, or None at the first stage.

        The last stage takes no `output_gradients`: it differentiates each microbatch's mean loss.
        """
        weights = self._get_weights()
        hidden_shape = self._get_hidden_shape(keys)
        activations = self._activations.gather_tensors(keys)
        gradients: list[Tensor] = []
        if weights.head is not None and weights.final_norm is not None:
            gradient = self._run_projection_backward(
                next(activations), weights.head, weights.final_norm, None, activations, gradients
            )
        else:
            gradient = self._import_rows("output_gradients", output_gradients, hidden_shape)
        for layer in reversed(weights.layers):
            gradient = self._run_layer_backward(layer, gradient, activations, gradients)
        if self.layout.is_first:
            gradients.append(gradient)
        self._gradients.save_tensors(keys, gradients)
        return None if self.layout.is_first else gradient.view(hidden_shape).cpu()

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        """Return the flat gradient summed over `keys`, which must have had a backward pass."""
        flat = torch.zeros(self.layout.parameter_count, device=self.device)
        targets = self.layout.split_fused(flat)
        model = self.layout.model
        chunk_size = -(-CHUNK_ROWS_PER_CHANNEL * model.hidden_size // model.sequence_length)
        for start in range(0, len(keys), chunk_size):
            self._add_weight_gradient(keys[start : start + chunk_size], targets)
        return flat.cpu()

    def _add_weight_gradient(self, keys: Sequence[int], totals: StageTensors) -> None:
        gradients = self._gradients.gather_tensors(keys)
        matrix_inputs = self._matrix_inputs.gather_tensors(keys)
        embedding, layers, final_norm, head = totals
        targets = [tensor for layer in layers for tensor in layer]
        if head is not None and final_norm is not None:
            targets += (final_norm, head)
        # These products avoid multiply_matrices, which would cache a kernel for each share size.
        for target in reversed(targets):
            if target.ndim == 1:
                target.add_(next(gradients).sum(0))
            elif self.dtype == torch.float32:
                target.addmm_(next(gradients).t(), next(matrix_inputs))
            else:
                target.add_(multiply_any_shape(next(gradients).t(), next(matrix_inputs)))
        if embedding is not None:
            embedding.index_add_(0, next(matrix_inputs), next(gradients))

    def _run_layer_forward(
        self,
        layer: LayerTensors,
        hidden: Tensor,
        activations: list[Tensor],
        matrix_inputs: list[Tensor],
    ) -> Tensor:
        attention_input = self._run_norm_forward(hidden, layer.attention_norm, activations)
        projected = multiply_matrices(attention_input, layer.query_key_value.t())
        attended = self._attention.run_forward(projected, activations)
        hidden = multiply_matrices(attended, layer.attention_output.t()).float().add_(hidden)

        mlp_input = self._run_norm_forward(hidden, layer.mlp_norm, activations)
        gate_up = multiply_matrices(mlp_input, layer.gate_up.t())
        gate, up = gate_up.chunk(2, 1)
        gated = functional.silu(gate).mul_(up)
        activations.append(gate_up)
        matrix_inputs += (attention_input, attended, mlp_input, gated)
        return multiply_matrices(gated, layer.down.t()).float().add_(hidden)

    def _run_layer_backward(
        self,
        layer: LayerTensors,
        gradient: Tensor,
        activations: Iterator[Tensor],
        gradients: list[Tensor],
    ) -> Tensor:
        gradients.append(gradient.to(self.dtype))
        gated_gradient = multiply_matrices(gradients[-1], layer.down)
        gate_up = next(activations)
        gate, up = gate_up.chunk(2, 1)
        gate_up_gradient = torch.empty_like(gate_up)
        gate_gradient, up_gradient = gate_up_gradient.chunk(2, 1)
        torch.mul(functional.silu(gate), gated_gradient, out=up_gradient)
        _run_silu_backward(gated_gradient.mul_(up), gate, grad_input=gate_gradient)
        gradient = self._run_projection_backward(
            gate_up_gradient, layer.gate_up, layer.mlp_norm, gradient, activations, gradients
        )

        gradients.append(gradient.to(self.dtype))
        attended_gradient = multiply_matrices(gradients[-1], layer.attention_output)
        projected_gradient = self._attention.run_backward(attended_gradient, activations)
        return self._run_projection_backward(
            projected_gradient,
            layer.query_key_value,
            layer.attention_norm,
            gradient,
            activations,
            gradients,
        )

    def _run_norm_forward(self, hidden: Tensor, gain: Tensor, activations: list[Tensor]) -> Tensor:
        norms = torch.linalg.vector_norm(hidden, dim=1, keepdim=True)
        inverse_rms = torch.addcmul(self._epsilon, norms, norms, value=1 / hidden.shape[1]).rsqrt_()
        unit = hidden * inverse_rms
        activations += (inverse_rms, unit)
        return (unit * gain).to(self.dtype)

    def _run_projection_backward(
        self,
        output_gradient: Tensor,
        matrix: Tensor,
        gain: Tensor,
        residual_gradient: Tensor | None,
        activations: Iterator[Tensor],
        gradients: list[Tensor],
    ) -> Tensor:
        """Differentiate a norm followed by `matrix`, and add the residual branch's gradient."""
        unit, inverse_rms = next(activations), next(activations)
        gradient = multiply_matrices(output_gradient, matrix).float()
        sequences = (gradient * unit).view(-1, self.layout.model.sequence_length, unit.shape[1])
        gradients += (output_gradient, sequences.sum(1))
        radial_components = torch.linalg.vecdot(gradient.mul_(gain), unit).unsqueeze_(1)
        gradient.addcmul_(unit, radial_components, value=-1 / unit.shape[1]).mul_(inverse_rms)
        return gradient if residual_gradient is None else gradient.add_(residual_gradient)

    def _run_loss_forward(
        self, logits: Tensor, labels: Tensor, activations: list[Tensor]
    ) -> Tensor:
        """Return the token losses, and save the gradient of `logits`."""
        log_probabilities = torch.log_softmax(logits, 1, dtype=torch.float32)
        label_column = labels.unsqueeze(1)
        label_log_probabilities = log_probabilities.gather(1, label_column)
        gradient = log_probabilities.exp_()
        gradient.scatter_(1, label_column, label_log_probabilities.expm1())
        activations.append(gradient.div_(self.layout.model.sequence_length).to(self.dtype))
        return label_log_probabilities.neg_()

    def _get_weights(self) -> StageTensors:
        if self._weights is None:
            raise RuntimeError("load_weights must be called before the first pass")
        return self._weights

    def _get_hidden_shape(self, keys: Sequence[int]) -> tuple[int, int, int]:
        return len(keys), self.layout.model.sequence_length, self.layout.model.hidden_size

    def _import_rows(self, name: str, tensor: Tensor | None, shape: tuple[int, ...]) -> Tensor:
        """Check the shape of an argument, and return it on the device with one row per token."""
        if tensor is None or tensor.shape != shape:
            actual = None if tensor is None else tuple(tensor.shape)
            raise ValueError(f"{name} must have shape {shape}, got {actual}")
        return tensor.detach().to(self.device).flatten(0, 1)
