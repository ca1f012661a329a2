"""Runs one stage on a worker in float32, with the backward pass split in two.

`run_backward` computes only the input gradient, which the previous stage is waiting for.
`compute_weight_gradient` runs once the admitted microbatches are known, as matrix products
over exactly their rows.

Intermediate tensors are saved up to `MAX_SAVED_BYTES`. Of further microbatches only the arguments
are kept, on the CPU, which makes the device's memory independent of the share. Their backward pass
repeats the forward pass, and adds their weight gradient to a partial sum. Only if that sum includes
a dropped microbatch are both passes repeated once more.
"""

import contextlib
import copy
import itertools
from collections.abc import Iterator, Sequence
from typing import Self, TypeVar

import torch
from torch import Tensor

from stagewise.model.cpu_operations import CpuOperations, is_model_small
from stagewise.model.layout import StageLayout
from stagewise.model.memory import MAX_SAVED_BYTES, estimate_saved_bytes
from stagewise.model.operations import BlockSelection, Operations, TorchOperations
from stagewise.model.passes import StageArrays, StagePasses, import_stage
from stagewise.model.tensor_store import Array, TensorStore
from stagewise.numerics.devices import allocate_on_device, copy_to_host
from stagewise.protocol.base import Message

Reply = TypeVar("Reply", bound=Message)

CHUNK_ROWS_PER_CHANNEL = 8
"""The weight gradient is summed over chunks of this many rows for each hidden channel. The rows of
a narrow model then stay in the cache, and a wide model makes few passes over its gradient."""


class StageExecutor:
    """The forward pass, input gradient and weight gradient of one stage.

    Weights may be on any device, and weight gradients are on `device`. Other arguments and results
    are on the CPU. Arguments are kept by reference: the caller must not modify them afterwards.
    Results belong to the caller. Calls must not overlap.

    The CPU runs small models on `CpuOperations` and large ones on `TorchOperations`, or the reverse
    if `uses_alternate_kernels`.
    """

    checks_results = True
    """Whether the worker reports a task error in place of a non-finite result."""
    suspends_after_strike = True
    """Whether the worker gives up its work while one more fault would evict it."""

    def __init__(
        self,
        layout: StageLayout,
        device: str | torch.device = "cpu",
        uses_alternate_kernels: bool = False,
    ) -> None:
        self.layout = layout
        self.device = torch.device(device)
        self.step = 0
        self.attempt_number = 0
        self._weights: StageArrays | None = None
        self._blocks: BlockSelection | None = None
        is_cpu = self.device.type == "cpu"
        self.uses_torch = not is_cpu or is_model_small(layout.model) == uses_alternate_kernels
        self._operations: Operations[Array] = (
            TorchOperations(layout, self.device) if self.uses_torch else CpuOperations(layout)
        )
        chunk_row_count = CHUNK_ROWS_PER_CHANNEL * layout.model.hidden_size
        self.chunk_size = -(-chunk_row_count // layout.model.sequence_length)
        self.max_saved_count = MAX_SAVED_BYTES // estimate_saved_bytes(layout)
        self.clear()

    def load_weights(self, flat: Tensor) -> None:
        """Use `flat` for later passes. It is not copied if it is on the device."""
        self._weights = None
        self._weights = import_stage(self.layout, self._operations, flat.detach().to(self.device))

    def unload_weights(self) -> None:
        """Release the weights. The passes continue once the same values are loaded again."""
        self._weights = None

    def create_sibling(self) -> Self:
        """Return an executor on the same device, with no weights and no saved tensors."""
        sibling = copy.copy(self)
        sibling.unload_weights()
        sibling.clear()
        return sibling

    def create_reviewer(self) -> "StageExecutor":
        """Return the executor that repeats a peer's work."""
        return self.create_sibling()

    def finish_reply(self, request: Message, reply: Reply) -> Reply:
        """Return the input gradients, whole upload or claims to send in place of `reply`."""
        return reply

    def begin_attempt(self, step: int, attempt_number: int) -> None:
        self.step = step
        self.attempt_number = attempt_number
        self.clear()

    def clear(self) -> None:
        """Forget all keys."""
        self.release_intermediates()
        self._forward_arguments = TensorStore("forward", torch.cat)
        self._backward_arguments = TensorStore("backward", torch.cat)
        self._partial_sum: tuple[set[int], Tensor] | None = None

    def release_intermediates(self) -> None:
        """Keep only the arguments of each key, so that its next pass repeats the earlier ones."""
        self._saved, self._saved_keys = StagePasses(self.layout, self._operations), set[int]()

    def release_arguments(self, keys: Sequence[int]) -> None:
        """No pass of `keys` can be repeated afterwards. They stay in the partial sum."""
        self._forward_arguments.discard_keys(keys)
        self._backward_arguments.discard_keys(keys)

    def has_sum_on_device(self) -> bool:
        return (
            self._partial_sum is not None and self._partial_sum[1].device.type == self.device.type
        )

    def discard_partial_sum(self) -> None:
        self._partial_sum = None

    def offload_partial_sum(self) -> None:
        """Keep the sum of `add_weight_gradient` on the CPU until it is extended."""
        if self._partial_sum is not None:
            self._partial_sum = self._partial_sum[0], copy_to_host(self._partial_sum[1])

    def run_forward(self, keys: Sequence[int], inputs: Tensor, labels: Tensor | None) -> Tensor:
        """Return activations [batch, tokens, hidden], or losses [batch, tokens] at the last stage.

        `inputs` are activations, or token ids [batch, tokens] at the first stage.
        """
        weights = self._get_weights()
        arguments = [self._check_shape("inputs", inputs, keys, not self.layout.is_first)]
        if self.layout.is_last:
            arguments.append(self._check_shape("labels", labels, keys, has_channels=False))
        self._forward_arguments.save_tensors(keys, arguments)
        self._backward_arguments.discard_keys(keys)
        self._outdate_partial_sum(keys)
        if len(self._saved_keys) + len(keys) <= self.max_saved_count:
            self._saved_keys.update(keys)
            return copy_to_host(self._saved.run_forward(weights, keys, *arguments))
        self._saved_keys.difference_update(keys)
        parts = self._partition_keys(keys, len(keys))
        return _concatenate([copy_to_host(self._repeat_forward(keys[part])[1]) for part in parts])

    def run_backward(self, keys: Sequence[int], output_gradients: Tensor | None) -> Tensor | None:
        """Return the input gradients of `keys`, or None at the first stage.

        The last stage takes no `output_gradients`: it differentiates each microbatch's mean loss.
        """
        arguments, results = [], []
        self._outdate_partial_sum(keys)
        if not self.layout.is_last:
            arguments.append(self._check_shape("output_gradients", output_gradients, keys))
        for part in self._partition_keys(keys, len(keys)):
            part_keys, rows = keys[part], [argument[part] for argument in arguments]
            gradient = self._run_backward_part(part_keys, rows)
            if not self.layout.is_first:
                results.append(copy_to_host(gradient))
        return _concatenate(results) if results else None

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        """Return the flat gradient summed over `keys`, which must have had a backward pass."""
        if self._partial_sum is not None and not self._partial_sum[0].issubset(keys):
            self._partial_sum = None
        return self._extend_partial_sum(keys)[1]

    def add_weight_gradient(self, keys: Sequence[int]) -> None:
        """Do a part of the next `compute_weight_gradient`, in case it names all these keys."""
        self._partial_sum = self._extend_partial_sum(keys)

    def compute_group_gradients(self, groups: Sequence[Sequence[int]]) -> Iterator[Tensor]:
        """Yield the part of an uploaded weight gradient that is due to each group of keys."""
        for keys in groups:
            yield self._sum_weight_gradients(keys, None)

    @contextlib.contextmanager
    def select_blocks(self, blocks: BlockSelection | None) -> Iterator[None]:
        """Within this context, a weight gradient consists only of `blocks`, unless that is None."""
        self._blocks = blocks
        try:
            yield
        finally:
            self._blocks = None

    def _extend_partial_sum(self, keys: Sequence[int]) -> tuple[set[int], Tensor]:
        """Take the stored sum, so that an error cannot leave a part of a microbatch in it."""
        (summed, flat), self._partial_sum = self._partial_sum or (set(), None), None
        new_keys = [key for key in keys if key not in summed]
        return summed.union(keys), self._sum_weight_gradients(new_keys, flat)

    def _sum_weight_gradients(self, keys: Sequence[int], flat: Tensor | None) -> Tensor:
        if flat is None:
            blocks = self._blocks
            count = len(blocks.starts) * blocks.size if blocks else self.layout.parameter_count
            if blocks and blocks.row_signs is not None:
                count += self.layout.row_count * blocks.row_signs.shape[1]
            flat = allocate_on_device(count, self.device).zero_()
        flat = flat.to(self.device)
        for part in self._partition_keys(keys, self.chunk_size):
            self._add_gradient(self._restore_passes(keys[part]), keys[part], flat)
        return flat

    def _add_gradient(self, passes: StagePasses, keys: Sequence[int], flat: Tensor) -> None:
        if (blocks := self._blocks) is None:
            passes.add_weight_gradient(keys, import_stage(self.layout, self._operations, flat))
        else:
            weights, count = self._get_weights(), len(blocks.starts) * blocks.size
            passes.add_gradient_blocks(weights, keys, flat[:count].view(-1, blocks.size), blocks)
            if blocks.row_signs is not None:
                passes.add_row_products(weights, keys, flat[count:], blocks.row_signs)

    def _outdate_partial_sum(self, keys: Sequence[int]) -> None:
        if self._partial_sum is not None and not self._partial_sum[0].isdisjoint(keys):
            self._partial_sum = None

    def _partition_keys(self, keys: Sequence[int], max_size: int) -> Iterator[slice]:
        """Yield ranges of `keys` that are all saved, or that one repeated pass can hold."""
        stop = 0
        for is_repeated, group in itertools.groupby(key not in self._saved_keys for key in keys):
            start, stop = stop, stop + len(list(group))
            size = min(max_size, max(self.max_saved_count, 1)) if is_repeated else max_size
            yield from (slice(first, min(first + size, stop)) for first in range(start, stop, size))

    def _repeat_forward(self, keys: Sequence[int]) -> tuple[StagePasses, Tensor]:
        passes = StagePasses(self.layout, self._operations)
        arguments = self._forward_arguments.gather_tensors(keys)
        return passes, passes.run_forward(self._get_weights(), keys, *arguments)

    def _run_backward_part(self, keys: Sequence[int], arguments: list[Tensor]) -> Tensor:
        self._backward_arguments.save_tensors(keys, arguments)
        if keys[0] in self._saved_keys:
            return self._saved.run_backward(self._get_weights(), keys, *arguments)
        passes, _ = self._repeat_forward(keys)
        gradient = passes.run_backward(self._get_weights(), keys, *arguments)
        summed, flat = self._extend_partial_sum([])
        self._add_gradient(passes, keys, flat)
        self._partial_sum = summed.union(keys), flat
        return gradient

    def _restore_passes(self, keys: Sequence[int]) -> StagePasses:
        """Return the saved tensors of both passes of `keys`."""
        if keys[0] in self._saved_keys:
            return self._saved
        arguments = self._backward_arguments.gather_tensors(keys)
        passes, _ = self._repeat_forward(keys)
        passes.run_backward(self._get_weights(), keys, *arguments)
        return passes

    def _get_weights(self) -> StageArrays:
        if self._weights is None:
            raise RuntimeError("load_weights must be called before the first pass")
        return self._weights

    def _check_shape(
        self, name: str, tensor: Tensor | None, keys: Sequence[int], has_channels: bool = True
    ) -> Tensor:
        model = self.layout.model
        shape = (len(keys), model.sequence_length, model.hidden_size)[: 2 + has_channels]
        if tensor is None or tensor.shape != shape:
            actual = None if tensor is None else tuple(tensor.shape)
            raise ValueError(f"{name} must have shape {shape}, got {actual}")
        return tensor


def _concatenate(parts: list[Tensor]) -> Tensor:
    return parts[0] if len(parts) == 1 else torch.cat(parts)
