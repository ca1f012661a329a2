"""Runs one stage on a worker, with the backward pass split in two.

`run_backward` computes only the input gradient, which the previous stage is waiting for.
`compute_weight_gradient` runs once the admitted microbatches are known, and adds their gradients in
the order of its keys. No result depends on the back end, the batches or the order of the calls.

Intermediate tensors are saved up to `MAX_SAVED_BYTES`. Of further microbatches only the arguments
are kept, on the CPU, which makes the device's memory independent of the share. Their backward pass
repeats the forward pass, and extends a partial sum of the weight gradient. Both passes are repeated
once more only for the final keys that are not a prefix of that sum.
"""

import copy
import functools
import itertools
import weakref
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple, Self

import numpy as np
import torch
from torch import Tensor

from stagewise.exact.selection import select_backend
from stagewise.model.labels import TOKEN_ID_MASK
from stagewise.model.layout import StageLayout
from stagewise.model.memory import MAX_SAVED_BYTES, estimate_saved_bytes
from stagewise.model.offloaded_sum import OffloadedSum
from stagewise.model.passes import FlatWeights, PreparedWeights, StagePasses, prepare_weights
from stagewise.model.tensor_store import TensorStore
from stagewise.numerics.devices import allocate_on_device, copy_to_host

CHUNK_ROWS_PER_CHANNEL = 8
"""The weight gradient is summed over chunks of this many rows for each hidden channel. The rows of
a narrow model then stay in the cache, and a wide model makes few passes over its gradient."""


class _PartialSum(NamedTuple):
    keys: list[int]
    flat: Tensor | OffloadedSum


class StageExecutor:
    """The forward pass, input gradient and weight gradient of one stage.

    Arguments may be on any device. Those on the CPU are kept by reference: the caller must not
    modify them afterwards. Results are on `device`, and belong to the caller. Calls must not
    overlap.

    If a pass of a microbatch is not finite, all its values are NaN, and so are those of its later
    passes. Any other weight gradient that is not finite differs between back ends.
    """

    def __init__(
        self,
        layout: StageLayout,
        device: str | torch.device = "cpu",
        uses_reference_backend: bool = False,
    ) -> None:
        self.layout = layout
        self.device = torch.device(device)
        self.uses_reference_backend = uses_reference_backend
        self.backend = select_backend(self.device, uses_reference_backend)
        self._weights: PreparedWeights | None = None
        self._latest_forward: dict[tuple[StagePasses, *tuple[int, ...]], StagePasses] = {}
        """The last unsaved forward pass of all siblings, in case its backward pass follows."""
        self._saved = StagePasses(layout, self.backend)
        self._siblings = weakref.WeakSet([self])
        """They share `max_saved_count`."""
        chunk_row_count = CHUNK_ROWS_PER_CHANNEL * layout.model.hidden_size
        self._chunk_size = -(-chunk_row_count // layout.model.sequence_length)
        self.max_saved_count = MAX_SAVED_BYTES // estimate_saved_bytes(layout)
        self.clear()

    def prepare_weights(self, flat: FlatWeights) -> PreparedWeights:
        """Quantize `flat` for this executor and its siblings. The result does not reference it."""
        return prepare_weights(self.layout, self.backend, flat)

    def load_weights(self, weights: Tensor | PreparedWeights) -> None:
        self._weights = None
        if isinstance(weights, Tensor):
            weights = self.prepare_weights(weights)
        if weights.backend is not self.backend or weights.layout != self.layout:
            raise ValueError("weights were prepared for another back end or stage")
        self._weights = weights

    def unload_weights(self) -> None:
        """Release the weights. The passes continue once the same values are loaded again."""
        self._weights = None

    def create_sibling(self) -> Self:
        """Return an executor on the same device, with no weights and no saved tensors."""
        sibling = copy.copy(self)
        sibling._saved = StagePasses(self.layout, self.backend)
        sibling.unload_weights()
        sibling.clear()
        self._siblings.add(sibling)
        return sibling

    def create_variant(self, layout: StageLayout, uses_reference_backend: bool) -> Self:
        """Like `create_sibling`, for another stage or back end."""
        variant = copy.copy(self)
        StageExecutor.__init__(variant, layout, self.device, uses_reference_backend)
        return variant

    def clear(self) -> None:
        """Forget all keys."""
        self.release_intermediates()
        self._forward_arguments = TensorStore("forward", torch.cat)
        self._backward_arguments = TensorStore("backward", torch.cat)
        self._non_finite_forward_keys, self._non_finite_backward_keys = set[int](), set[int]()
        self._has_flags = False
        self.sums_in_backward_pass = True
        """If false, `run_backward` needs no memory for a sum, and a later sum repeats it."""
        self.discard_partial_sum()

    def release_intermediates(self) -> None:
        """Keep only the arguments of each key, so that its next pass repeats the earlier ones."""
        if any(key[0] is self._saved for key in list(self._latest_forward)):
            self._latest_forward.clear()
        self._saved, self._saved_keys = StagePasses(self.layout, self.backend), set[int]()

    def release_arguments(self, keys: Sequence[int]) -> None:
        """No pass of `keys` can be repeated afterwards. They stay in the partial sum."""
        self._forward_arguments.discard_keys(keys)
        self._backward_arguments.discard_keys(keys)
        self._saved.discard_keys(keys)
        self._saved_keys.difference_update(keys)

    def has_sum_on_device(self) -> bool:
        return self._partial_sum is not None and isinstance(self._partial_sum.flat, Tensor)

    def has_offloaded_sum(self) -> bool:
        return self._partial_sum is not None and not self.has_sum_on_device()

    def discard_partial_sum(self) -> None:
        self._partial_sum: _PartialSum | None = None
        self._deferred_keys: dict[int, None] = {}
        """The saved keys that precede the next unsaved one, in the order of the backward passes."""

    def offload_partial_sum(self) -> None:
        """Keep the sum of `add_weight_gradient` on the CPU until it is extended."""
        if self._partial_sum is not None and isinstance(flat := self._partial_sum.flat, Tensor):
            self._partial_sum = self._partial_sum._replace(flat=OffloadedSum(self.layout, flat))

    def run_forward(self, keys: Sequence[int], inputs: Tensor, labels: Tensor | None) -> Tensor:
        """Return activations [batch, tokens, hidden], or losses [batch, tokens] at the last stage.

        `inputs` are activations, or token ids [batch, tokens] at the first stage. `labels` may have
        the flags of `model.labels`. Only the last stage requires them, and uses their IDs.
        """
        weights = self._get_weights()
        check_inputs = self._check_token_ids if self.layout.is_first else self._check_rows
        arguments = [check_inputs("inputs", inputs, keys)]
        if self.layout.is_last or labels is not None:
            arguments.append(self._check_token_ids("labels", labels, keys, TOKEN_ID_MASK))
            self._has_flags |= bool(arguments[1].numpy().max() & ~TOKEN_ID_MASK)
        else:  # A repeated pass may batch these keys with others that have labels.
            arguments.append(_create_empty_labels(len(keys), self.layout.model.sequence_length))
        self._outdate_partial_sum(keys)
        self._latest_forward.clear()
        self._forward_arguments.save_tensors(keys, arguments)
        self._backward_arguments.discard_keys(keys)
        self._saved.discard_keys(keys)
        self._saved_keys.difference_update(keys)
        saved_count = sum(len(sibling._saved_keys) for sibling in self._siblings)
        if saved_count + len(keys) <= self.max_saved_count:
            parts = [self._saved.run_forward(weights, keys, *arguments, has_flags=self._has_flags)]
            self._saved_keys.update(keys)
        else:
            ranges = self._partition_keys(keys, len(keys))
            parts = [self._run_unsaved_forward(keys[part]) for part in ranges]
        self._non_finite_forward_keys.difference_update(keys)
        return _merge_results(parts, keys, self._non_finite_forward_keys)

    def run_backward(self, keys: Sequence[int], output_gradients: Tensor | None) -> Tensor | None:
        """Return the input gradients of `keys`, or None at the first stage.

        The last stage takes no `output_gradients`: it differentiates each microbatch's mean loss.
        """
        arguments, parts = [], []
        if not self.layout.is_last:
            arguments.append(self._check_rows("output_gradients", output_gradients, keys))
        self._outdate_partial_sum(keys)
        for part in self._partition_keys(keys, len(keys)):
            gradient = self._run_backward_part(keys[part], [rows[part] for rows in arguments])
            if gradient is not None:
                parts.append(gradient)
        self._non_finite_backward_keys.difference_update(keys)
        self._non_finite_backward_keys.update(self._non_finite_forward_keys.intersection(keys))
        return _merge_results(parts, keys, self._non_finite_backward_keys) if parts else None

    def compute_weight_gradient(self, keys: Sequence[int]) -> Tensor:
        """Return the flat gradients of `keys`, added in that order, after their backward passes."""
        summed_keys = self._get_summed_keys()
        if summed_keys != list(keys[: len(summed_keys)]):
            self._partial_sum, summed_keys = None, []
        _, flat = self._take_extended_sum(keys[len(summed_keys) :])
        self._deferred_keys.clear()
        return flat if self._non_finite_backward_keys.isdisjoint(keys) else flat.fill_(torch.nan)

    def add_weight_gradient(self, keys: Sequence[int]) -> None:
        """Append those of `keys` to the partial sum that it does not hold."""
        self._partial_sum = _PartialSum(*self._take_extended_sum(self._select_unsummed_keys(keys)))

    def _get_summed_keys(self) -> list[int]:
        return [] if self._partial_sum is None else self._partial_sum.keys

    def _select_unsummed_keys(self, keys: Iterable[int]) -> list[int]:
        summed_keys = set(self._get_summed_keys())
        return [key for key in keys if key not in summed_keys]

    def _take_extended_sum(self, keys: Sequence[int]) -> tuple[list[int], Tensor]:
        """Take the stored sum, so that an error cannot leave a part of a microbatch in it."""
        partial_sum, self._partial_sum = self._partial_sum, None
        if partial_sum is None:
            zeros = allocate_on_device(self.layout.parameter_count, self.device).zero_()
            partial_sum = _PartialSum([], zeros)
        if isinstance(flat := partial_sum.flat, OffloadedSum):
            flat = flat.copy_to_device(self.device)
        for part in self._partition_keys(keys, self._chunk_size):
            if keys[part.start] in self._saved_keys:
                self._saved.add_weight_gradient(keys[part], flat)
            else:
                self._run_unsaved_backward(keys[part], flat)
        return [*partial_sum.keys, *keys], flat

    def _outdate_partial_sum(self, keys: Sequence[int]) -> None:
        if len(key_set := set(keys)) < len(keys):
            raise ValueError(f"keys must be distinct, got {list(keys)}")
        if not key_set.isdisjoint(self._get_summed_keys()):
            self._partial_sum = None
        for key in keys:
            self._deferred_keys.pop(key, None)

    def _partition_keys(self, keys: Sequence[int], max_size: int) -> Iterator[slice]:
        """Yield ranges of `keys` that are all saved, or that one repeated pass can hold."""
        stop = 0
        for is_repeated, group in itertools.groupby(key not in self._saved_keys for key in keys):
            start, stop = stop, stop + len(list(group))
            size = min(max_size, max(self.max_saved_count, 1)) if is_repeated else max_size
            yield from (slice(first, min(first + size, stop)) for first in range(start, stop, size))

    def _run_backward_part(self, keys: Sequence[int], arguments: list[Tensor]) -> Tensor | None:
        self._backward_arguments.save_tensors(keys, arguments)
        if keys[0] in self._saved_keys:
            gradient = self._saved.run_backward(self._get_weights(), keys, *arguments)
            self._deferred_keys.update(dict.fromkeys(keys))
            return gradient
        if not self.sums_in_backward_pass:
            return self._run_unsaved_backward(keys, None)
        deferred_keys = filter(self._saved_keys.__contains__, self._deferred_keys)
        summed_keys, flat = self._take_extended_sum(self._select_unsummed_keys(deferred_keys))
        gradient = self._run_unsaved_backward(keys, flat)
        self._partial_sum = _PartialSum([*summed_keys, *keys], flat)
        return gradient

    def _repeat_forward(self, keys: Sequence[int]) -> tuple[StagePasses, Tensor]:
        self._latest_forward.clear()
        passes = StagePasses(self.layout, self.backend)
        arguments = self._forward_arguments.gather_tensors(keys)
        weights = self._get_weights()
        return passes, passes.run_forward(weights, keys, *arguments, has_flags=self._has_flags)

    def _run_unsaved_forward(self, keys: Sequence[int]) -> Tensor:
        self._latest_forward[self._saved, *keys], outputs = self._repeat_forward(keys)
        return outputs

    def _run_unsaved_backward(
        self, keys: Sequence[int], flat_total: Tensor | None
    ) -> Tensor | None:
        arguments = self._backward_arguments.gather_tensors(keys)
        passes = self._latest_forward.pop((self._saved, *keys), None)
        passes = passes or self._repeat_forward(keys)[0]
        return passes.run_backward(
            self._get_weights(), keys, *arguments, flat_total=flat_total, is_final=True
        )

    def _get_weights(self) -> PreparedWeights:
        if self._weights is None:
            raise RuntimeError("load_weights must be called before the first pass")
        return self._weights

    def _check_rows(self, name: str, tensor: Tensor | None, keys: Sequence[int]) -> Tensor:
        model = self.layout.model
        shape = (len(keys), model.sequence_length, model.hidden_size)
        return copy_to_host(_check_shape(name, tensor, shape)).float()

    def _check_token_ids(
        self, name: str, tensor: Tensor | None, keys: Sequence[int], mask: int = -1
    ) -> Tensor:
        model = self.layout.model
        shape = (len(keys), model.sequence_length)
        token_ids = copy_to_host(_check_shape(name, tensor, shape)).long()
        if (token_ids.numpy() & mask).view(np.uint64).max() >= model.vocabulary_size:
            raise ValueError(f"{name} must be token ids in [0, {model.vocabulary_size})")
        return token_ids


@functools.lru_cache
def _create_empty_labels(*shape: int) -> Tensor:
    return torch.zeros(shape, dtype=torch.int64)


def _check_shape(name: str, tensor: Tensor | None, shape: tuple[int, ...]) -> Tensor:
    if tensor is None or tensor.shape != shape:
        actual = None if tensor is None else tuple(tensor.shape)
        raise ValueError(f"{name} must have shape {shape}, got {actual}")
    return tensor


def _merge_results(parts: list[Tensor], keys: Sequence[int], non_finite_keys: set[int]) -> Tensor:
    """Add each key with a non-finite value to `non_finite_keys`, and fill all those with NaN."""
    results = parts[0] if len(parts) == 1 else torch.cat(parts)
    is_value_finite = np.isfinite(results.numpy()) if results.is_cpu else results.isfinite()
    are_finite = is_value_finite.reshape(len(keys), -1).all(1).tolist()
    for index, (key, is_finite) in enumerate(zip(keys, are_finite, strict=True)):
        if not is_finite or key in non_finite_keys:
            non_finite_keys.add(key)
            results[index] = torch.nan
    return results
