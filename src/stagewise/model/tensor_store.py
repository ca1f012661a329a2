"""Saved tensors, written by batch and read back for any sequence of microbatch keys."""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from stagewise.exact.backend import Array


class _Batch(NamedTuple):
    key_count: int
    tensors: Sequence[Array]


class _Range(NamedTuple):
    """Adjacent microbatches of one batch."""

    batch: _Batch
    start: int
    stop: int

    def select_rows(self, tensor_index: int) -> Array:
        tensor = self.batch.tensors[tensor_index]
        if self.stop - self.start == self.batch.key_count:
            return tensor
        rows_per_key = tensor.shape[0] // self.batch.key_count
        return tensor[self.start * rows_per_key : self.stop * rows_per_key]


class TensorStore:
    """Holds lists of tensors whose first dimension is divided equally among a batch's keys."""

    def __init__(self, pass_name: str, concatenate: Callable[[list[Array]], Array]) -> None:
        self._concatenate = concatenate
        self._pass_name = pass_name
        self._positions: dict[int, tuple[_Batch, int]] = {}

    def save_tensors(self, keys: Sequence[int], tensors: Sequence[Array]) -> None:
        """Store `tensors` by reference, replacing earlier entries of `keys`."""
        batch = _Batch(len(keys), tensors)
        for index, key in enumerate(keys):
            self._positions[key] = (batch, index)

    def gather_tensors(self, keys: Sequence[int]) -> Iterator[Array]:
        """Iterate over the saved tensors, each with exactly the rows of `keys`, in that order.

        Keys that are adjacent in one batch need no copy. Other selections are concatenated one
        tensor at a time, so that the copy is still in the cache when the caller reads it.
        """
        ranges = self._find_ranges(keys)
        batch = ranges[0].batch
        tensor_indices = range(len(batch.tensors))
        if len(ranges) > 1:
            return (
                self._concatenate([part.select_rows(i) for part in ranges]) for i in tensor_indices
            )
        if len(keys) == batch.key_count:
            return iter(batch.tensors)
        return map(ranges[0].select_rows, tensor_indices)

    def discard_keys(self, keys: Sequence[int]) -> None:
        for key in keys:
            self._positions.pop(key, None)

    def _find_ranges(self, keys: Sequence[int]) -> list[_Range]:
        if len(keys) == 0:
            raise ValueError("keys must not be empty")
        ranges: list[_Range] = []
        for key in keys:
            if key not in self._positions:
                raise KeyError(f"key {key} has no {self._pass_name} pass")
            batch, index = self._positions[key]
            if ranges and ranges[-1].batch is batch and ranges[-1].stop == index:
                ranges[-1] = _Range(batch, ranges[-1].start, index + 1)
            else:
                ranges.append(_Range(batch, index, index + 1))
        return ranges
