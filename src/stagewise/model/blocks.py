"""The blocks of which an architecture is composed, with their derivatives written out.

A block describes parameters and calls a back end's operations. It holds no tensors, so a layout
does not import PyTorch.
"""

from __future__ import annotations

import abc
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING

from stagewise.model.parameters import Parameter

if TYPE_CHECKING:
    from stagewise.exact.backend import Array, AttentionPlan, Backend, PreparedMatrix

HEAD_CHUNK_SIZE = 4096
"""The rows of the head in one product. A change needs a new `KERNEL_VERSION`."""
SMALL_PROBABILITY = 2.0**-6
"""Smaller probabilities get their own product with the head. Beside the large ones, most would be
rounded to zero, which biases the gradient. See journal/exact-arithmetic.md."""
MAX_SAVED_LOGIT_COUNT = 2**24
"""For each microbatch. The backward pass recomputes the others, one chunk at a time."""


@dataclass
class PassContext:
    """The state of one pass over a batch of microbatches."""

    backend: Backend
    attention_plan: AttentionPlan
    weights: Mapping[str, Array | PreparedMatrix]
    """By `Weight.key`, as are `totals`."""
    sequence_count: int
    saved: list[Array]
    """The forward pass appends what the backward pass pops."""
    labels: Array | None = None
    counted_labels: Array | None = None
    """`labels`, with -1 for each token that the loss omits."""
    totals: Mapping[str, Array] | None = None
    """The weight gradient, to which the backward pass adds."""
    deferred: list[tuple[Weight, Sequence[Array]]] | None = None
    """If set, the backward pass lists the weight gradient's operands here instead."""

    def add_gradient(self, weight: Weight, *operands: Array) -> None:
        if self.deferred is not None:
            self.deferred.append((weight, operands))
        elif self.totals is not None:
            weight.add_gradient(
                self.backend, self.totals[weight.key], operands, self.sequence_count
            )


class Block(abc.ABC):
    """A differentiable function of rows, one for each token."""

    def iterate_weights(self) -> Iterator[Weight]:
        """Yield the weights in the order of the flat vector."""
        return iter(())

    @abc.abstractmethod
    def run_forward(self, context: PassContext, inputs: Array) -> Array: ...

    @abc.abstractmethod
    def run_backward(self, context: PassContext, gradient: Array) -> Array: ...


class Weight(Block):
    """A block with one tensor: `rows` of the concatenation of the adjacent `parameters`."""

    def __init__(self, *parameters: Parameter, rows: range | None = None) -> None:
        self.parameters = parameters
        self.rows = rows or range(sum(parameter.shape[0] for parameter in parameters))
        self.shape = (len(self.rows), *parameters[0].shape[1:])
        self.key = f"{parameters[0].name}[{self.rows.start}:]"

    def iterate_weights(self) -> Iterator[Weight]:
        yield self

    def prepare_values(self, backend: Backend, values: Array) -> Array | PreparedMatrix:
        """Return the entry of `PassContext.weights`, which keeps no reference to `values`."""
        return backend.concatenate_rows([values])

    @abc.abstractmethod
    def add_gradient(
        self, backend: Backend, total: Array, operands: Sequence[Array], sequence_count: int
    ) -> None:
        """`operands` are those that `run_backward` gave to `PassContext.add_gradient`."""


class Embedding(Weight):
    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        context.saved.append(inputs)
        return context.backend.select_embeddings(context.weights[self.key], inputs)

    def run_backward(self, context: PassContext, gradient: Array) -> None:
        context.add_gradient(self, gradient, context.saved.pop())

    def add_gradient(
        self, backend: Backend, total: Array, operands: Sequence[Array], sequence_count: int
    ) -> None:
        gradient, token_ids = operands
        backend.add_embedding_gradient(total, gradient, token_ids, sequence_count)


class Linear(Weight):
    def prepare_values(self, backend: Backend, values: Array) -> PreparedMatrix:
        return backend.prepare_matrix(values)

    def run_forward(
        self, context: PassContext, inputs: Array, residual: Array | None = None
    ) -> Array:
        context.saved.append(inputs)
        return context.backend.run_linear_forward(inputs, context.weights[self.key], residual)

    def run_backward(self, context: PassContext, gradient: Array) -> Array:
        context.add_gradient(self, gradient, context.saved.pop())
        return context.backend.run_linear_backward(gradient, context.weights[self.key])

    def add_gradient(
        self, backend: Backend, total: Array, operands: Sequence[Array], sequence_count: int
    ) -> None:
        gradient, inputs = operands
        backend.add_matrix_gradient(total, gradient, inputs, sequence_count)


class BiasedLinear(Weight):
    """`linear` plus the bias `parameters`, which is computed as an embedding with one row."""

    def __init__(self, linear: Linear, *parameters: Parameter) -> None:
        super().__init__(*parameters)
        self._linear = linear

    def iterate_weights(self) -> Iterator[Weight]:
        yield from (self._linear, self)

    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        backend, table = context.backend, context.weights[self.key].reshape(1, -1)
        biases = backend.select_embeddings(table, _create_zero_ids(backend, len(inputs)))
        return self._linear.run_forward(context, inputs, residual=biases)

    def run_backward(self, context: PassContext, gradient: Array) -> Array:
        context.add_gradient(self, gradient)
        return self._linear.run_backward(context, gradient)

    def add_gradient(
        self, backend: Backend, total: Array, operands: Sequence[Array], sequence_count: int
    ) -> None:
        [gradient] = operands
        token_ids = _create_zero_ids(backend, len(gradient))
        backend.add_embedding_gradient(total.reshape(1, -1), gradient, token_ids, sequence_count)


def _create_zero_ids(backend: Backend, count: int) -> Array:
    import torch

    return backend.import_tensor(torch.zeros(count, dtype=torch.int64, device=backend.device))


class Norm(Weight):
    def __init__(self, gain: Parameter, epsilon: float) -> None:
        super().__init__(gain)
        self._epsilon = epsilon

    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        gain = context.weights[self.key]
        return context.backend.run_norm_forward(inputs, gain, self._epsilon, context.saved)

    def run_backward(
        self, context: PassContext, gradient: Array, residual: Array | None = None
    ) -> Array:
        gain = context.weights[self.key]
        gradient, gain_gradients = context.backend.run_norm_backward(
            gradient, gain, self._epsilon, residual, context.sequence_count, context.saved
        )
        context.add_gradient(self, gain_gradients)
        return gradient

    def add_gradient(
        self, backend: Backend, total: Array, operands: Sequence[Array], sequence_count: int
    ) -> None:
        backend.add_vector_gradient(total, *operands)


class QueryKeyNorm(Block):
    """Normalizes each query head and each key head. `widths` are those of queries, keys, values."""

    def __init__(self, query_norm: Norm, key_norm: Norm, widths: Sequence[int]) -> None:
        self._norms, self._widths = (query_norm, key_norm), widths

    def iterate_weights(self) -> Iterator[Weight]:
        return iter(self._norms)

    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        return self._map_heads(context, inputs, Norm.run_forward, (0, 1))

    def run_backward(self, context: PassContext, gradient: Array) -> Array:
        return self._map_heads(context, gradient, Norm.run_backward, (1, 0))

    def _map_heads(
        self,
        context: PassContext,
        rows: Array,
        run_pass: Callable[[Norm, PassContext, Array], Array],
        order: Sequence[int],
    ) -> Array:
        parts = context.backend.split_columns(rows, self._widths)
        for index in order:
            heads = parts[index].reshape(-1, *self._norms[index].shape)
            parts[index] = run_pass(self._norms[index], context, heads).reshape(len(rows), -1)
        return context.backend.concatenate_columns(parts)


class Attention(Block):
    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        return context.backend.run_attention_forward(inputs, context.attention_plan, context.saved)

    def run_backward(self, context: PassContext, gradient: Array) -> Array:
        plan = context.attention_plan
        return context.backend.run_attention_backward(gradient, plan, context.saved)


class Swiglu(Block):
    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        context.saved.append(inputs)
        return context.backend.run_swiglu_forward(inputs)

    def run_backward(self, context: PassContext, gradient: Array) -> Array:
        return context.backend.run_swiglu_backward(gradient, context.saved.pop())


class Sequential(Block):
    def __init__(self, *blocks: Block) -> None:
        self._blocks = blocks

    def iterate_weights(self) -> Iterator[Weight]:
        for block in self._blocks:
            yield from block.iterate_weights()

    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        for block in self._blocks:
            inputs = block.run_forward(context, inputs)
        return inputs

    def run_backward(self, context: PassContext, gradient: Array) -> Array:
        for block in reversed(self._blocks):
            gradient = block.run_backward(context, gradient)
        return gradient


class ResidualBranch(Block):
    """`inputs + output(body(norm(inputs)))`."""

    def __init__(self, norm: Norm, body: Block, output: Linear) -> None:
        self._norm, self._body, self._output = norm, body, output

    def iterate_weights(self) -> Iterator[Weight]:
        yield from (self._norm, *self._body.iterate_weights(), self._output)

    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        hidden = self._body.run_forward(context, self._norm.run_forward(context, inputs))
        return self._output.run_forward(context, hidden, residual=inputs)

    def run_backward(self, context: PassContext, gradient: Array) -> Array:
        branch = self._body.run_backward(context, self._output.run_backward(context, gradient))
        return self._norm.run_backward(context, branch, residual=gradient)


class HeadLoss(Block):
    """The head and the losses of all tokens.

    The backward pass differentiates the sum of the counted ones, divided by `token_count`.
    """

    def __init__(self, head: Parameter, token_count: int) -> None:
        rows = range(head.shape[0])
        self._chunks = [
            Linear(head, rows=rows[start:][:HEAD_CHUNK_SIZE]) for start in rows[::HEAD_CHUNK_SIZE]
        ]
        self._token_count = token_count

    def iterate_weights(self) -> Iterator[Weight]:
        return iter(self._chunks)

    def run_forward(self, context: PassContext, inputs: Array) -> Array:
        backend, labels, statistics = context.backend, context.labels, None
        for chunk in self._chunks:
            logits = backend.run_linear_forward(inputs, context.weights[chunk.key])
            statistics = backend.accumulate_softmax(logits, labels, chunk.rows.start, statistics)
            if self._saves_logits(chunk):
                context.saved.append(logits)
        context.saved += (context.counted_labels, statistics, inputs)
        return backend.compute_losses(statistics)

    def run_backward(self, context: PassContext, gradient: None) -> Array:
        backend, saved, scale = context.backend, context.saved, 1 / self._token_count
        inputs, statistics, labels, total = saved.pop(), saved.pop(), saved.pop(), None
        for chunk in reversed(self._chunks):
            matrix, is_saved = context.weights[chunk.key], self._saves_logits(chunk)
            logits = saved.pop() if is_saved else backend.run_linear_forward(inputs, matrix)
            logit_gradient = backend.compute_logit_gradient(
                logits, labels, chunk.rows.start, statistics, scale
            )
            context.add_gradient(chunk, logit_gradient, inputs)
            for part in backend.split_magnitudes(logit_gradient, SMALL_PROBABILITY * scale):
                total = backend.run_linear_backward(part, matrix, total)
        return total

    def _saves_logits(self, chunk: Linear) -> bool:
        return chunk.rows.stop * self._token_count <= MAX_SAVED_LOGIT_COUNT
