"""The snapshot of a stage's state, which is written and read without a second copy in memory.

It is a MessagePack map that ends in an array of float32 tensors, each with a 32-bit size.
"""

from collections.abc import Iterable, Iterator
from typing import Literal

import msgspec
import numpy as np
from torch import Tensor

from stagewise.codecs.floats import view_bytes
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.protocol.parts import Buffer, encode_parts
from stagewise.training.state import StageState, StateError, create_state, replay_update

_TENSOR_COUNT = 4
_TENSORS_KEY = msgspec.msgpack.encode("tensors")
_EMPTY_TENSOR = msgspec.msgpack.encode(b"")
_PREFIX_SIZE = 5
"""A type byte and a big-endian length precede the array, and each tensor."""


class _Snapshot(msgspec.Struct):
    format_version: Literal[1]
    version: int
    tensors: tuple[memoryview, memoryview, memoryview, memoryview]
    """The weights, the first moment, the second moment and the replica."""


def encode_snapshot(state: StageState) -> list[Buffer]:
    """Return the parts of the snapshot, which share the memory of `state`."""
    tensors = (
        view_bytes(state.weights),
        view_bytes(state.first_moment),
        view_bytes(state.second_moment),
        view_bytes(state.replica),
    )
    return encode_parts(_Snapshot(1, state.version, tensors))


class SnapshotDecoder:
    """Copies the chunks of a snapshot into its tensors. Only `get_state` raises `StateError`."""

    def __init__(self) -> None:
        self._header = b""
        self._tensors: list[Tensor] = []
        self._destinations: Iterator[np.ndarray] = iter(())
        self._destination: np.ndarray | None = None
        self._excess_size = 0

    def append_chunk(self, chunk: Buffer) -> None:
        """The first chunk must contain the header, which is shorter than 64 bytes."""
        data = np.frombuffer(chunk, np.uint8)
        if not self._header:
            header_size = bytes(chunk[:64]).find(_TENSORS_KEY) + len(_TENSORS_KEY) + _PREFIX_SIZE
            self._header, data = bytes(chunk[:header_size]), data[header_size:]
            self._destinations = _allocate_destinations(self._tensors)
            self._destination = next(self._destinations, None)
        while self._destination is not None and len(data):
            size = min(len(data), len(self._destination))
            self._destination[:size], data = data[:size], data[size:]
            rest = self._destination[size:]
            self._destination = rest if len(rest) else next(self._destinations, None)
        self._excess_size += len(data)

    def get_state(self) -> StageState:
        if self._destination is not None or self._excess_size:
            raise StateError("the snapshot is malformed: its size does not match its header")
        try:
            skeleton = self._header + _EMPTY_TENSOR * len(self._tensors)
            record = msgspec.msgpack.decode(skeleton, type=_Snapshot)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise StateError(f"the snapshot is malformed: {error}") from error
        return create_state(record.version, *self._tensors)


def decode_snapshot(snapshot: Buffer) -> StageState:
    decoder = SnapshotDecoder()
    decoder.append_chunk(snapshot)
    return decoder.get_state()


def rebuild_state(layout: StageLayout, snapshot: Buffer, logs: Iterable[Buffer]) -> StageState:
    """Return the state after replaying `logs`, in order, on `snapshot`."""
    state = decode_snapshot(snapshot)
    del snapshot
    for log in logs:
        state = replay_update(state, layout, log)
    return state


def _allocate_destinations(tensors: list[Tensor]) -> Iterator[np.ndarray]:
    """Yield the arrays that the bytes after the header fill, each once the last one is full."""
    for _ in range(_TENSOR_COUNT):
        yield (prefix := np.empty(_PREFIX_SIZE, np.uint8))
        tensors.append(allocate_floats(max(1, int.from_bytes(prefix[1:].tobytes(), "big") // 4)))
        yield tensors[-1].numpy().view(np.uint8)
