"""The `Operations` of an executor whose keys are token chunks of longer sequences.

Attention is causal, so a chunk's output needs only earlier chunks, and its input gradient only
later ones. Every other operation treats each token separately.
"""

from collections.abc import Iterator, Sequence
from typing import Any

from msgspec.structs import replace

from stagewise.model.layout import StageLayout, create_layout
from stagewise.model.operations import Operations
from stagewise.model.tensor_store import Array

_Buffers = dict[tuple[int, int], Array]
"""The rows of a whole sequence, by microbatch and layer."""


def create_chunk_layout(layout: StageLayout, chunk_count: int) -> StageLayout:
    token_count, remainder = divmod(layout.model.sequence_length, chunk_count)
    if remainder:
        raise ValueError(f"chunk_count {chunk_count} does not divide model.sequence_length")
    return create_layout(replace(layout.model, sequence_length=token_count), layout.stage_index)


def list_chunk_keys(microbatches: Sequence[int], chunk_count: int) -> list[int]:
    return [index * chunk_count + chunk for index in microbatches for chunk in range(chunk_count)]


class ChunkOperations:
    """Needs the chunks of a sequence in ascending order forward, and in descending order backward.

    Attention runs on the whole sequence for each chunk. The causal mask hides the missing rows.
    """

    def __init__(
        self, sequence: Operations[Array], chunk: Operations[Array], chunk_count: int
    ) -> None:
        self._sequence = sequence
        self.run_norm_backward = chunk.run_norm_backward
        self.chunk_count = chunk_count
        self._keys: Sequence[int] = ()
        self._layer_index = 0
        self._projections: _Buffers = {}
        self._gradients: _Buffers = {}
        self._saved: dict[tuple[int, int], list[Array]] = {}

    def __getattr__(self, name: str) -> Any:
        value = getattr(self._sequence, name)
        setattr(self, name, value)
        return value

    def begin_pass(self, keys: Sequence[int], first_layer_index: int) -> None:
        self._keys, self._layer_index = keys, first_layer_index

    def clear(self) -> None:
        self._projections, self._gradients, self._saved = {}, {}, {}

    def run_attention_forward(self, projected: Array, saved: list[Array]) -> Array:
        results = {}
        for index, rows in self._store_chunks(self._projections, projected).items():
            tensors = self._saved[index, self._layer_index] = list[Array]()
            copy = self._sequence.concatenate_rows([rows])  # Attention may overwrite its argument.
            results[index] = self._sequence.run_attention_forward(copy, tensors)
        self._layer_index += 1
        return self._select_chunks(results)

    def run_attention_backward(self, gradient: Array, saved: Iterator[Array]) -> Array:
        results = {
            index: self._sequence.run_attention_backward(
                rows, reversed(self._saved[index, self._layer_index])
            )
            for index, rows in self._store_chunks(self._gradients, gradient).items()
        }
        self._layer_index -= 1
        return self._select_chunks(results)

    def _store_chunks(self, buffers: _Buffers, rows: Array) -> dict[int, Array]:
        """Copy `rows` into `buffers`, and return the buffer of each microbatch in this pass."""
        size, updated = len(rows) // len(self._keys), {}
        for position, key in enumerate(self._keys):
            index, chunk = divmod(key, self.chunk_count)
            part, buffer_key = rows[position * size :][:size], (index, self._layer_index)
            if buffer_key not in buffers:
                buffers[buffer_key] = self._sequence.concatenate_rows([part] * self.chunk_count)
            updated[index] = buffers[buffer_key]
            updated[index][chunk * size : (chunk + 1) * size] = part
        return updated

    def _select_chunks(self, results: dict[int, Array]) -> Array:
        parts = []
        for key in self._keys:
            index, chunk = divmod(key, self.chunk_count)
            size = len(results[index]) // self.chunk_count
            parts.append(results[index][chunk * size : (chunk + 1) * size])
        return self._sequence.concatenate_rows(parts)
