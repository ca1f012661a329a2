"""The snapshot of a stage's state, which is written and read without a second copy in memory.

Steps commit while a snapshot is written, and keeping the state of its start would add half to a
verifier's tensors. Each range of parameters is therefore copied from the state that is then
current, and records its version. A replay is element-wise, so it can apply each update only to
the ranges that lack it. A snapshot has the version of its first range.
"""

import struct
from collections.abc import Callable, Generator, Iterable, Iterator

import msgspec
import numpy as np

from stagewise.codecs.floats import view_bytes
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats, fill_with_zeros
from stagewise.protocol.parts import Buffer
from stagewise.training.moments import Moments
from stagewise.training.replay import StateTensors, decode_update_log, replay_update
from stagewise.training.state import StageState, StateError, create_state

RANGE_SIZE = 1 << 20
"""In parameters, of 16 bytes each."""
FORMAT_VERSION = 3
"""The first byte. Each range follows as a `RANGE_HEADER` and its part of the four tensors."""
RANGE_HEADER = struct.Struct("<QII")
"""The version, the number of parameters, and a bit for each tensor whose part is all zeros.

Such parts, like the moments of step 0, are omitted. Format 2 differs only in never setting a bit.
"""
_MESSAGEPACK_MAP_32 = 0xDF
"""The first byte of format 1, a map that ends in an array of the four tensors."""
_MESSAGEPACK_PREFIX_SIZE = 5

_Reader = Generator[np.ndarray, None, None]
"""Yields the arrays that the next bytes fill, each once the previous one is full."""


def encode_snapshot(get_state: Callable[[], StageState]) -> Iterator[Buffer]:
    """Yield one part for each range. The versions of `get_state` must not decrease."""
    for start in range(0, len(get_state().weights), RANGE_SIZE):
        yield _encode_range(get_state(), start)


class StateBuilder:
    """Rebuilds a state from the chunks of a snapshot, and then from the logs after its version."""

    def __init__(self, layout: StageLayout) -> None:
        self._layout = layout
        self._tensors = StateTensors(*(allocate_floats(layout.parameter_count) for _ in range(4)))
        self._range_starts: dict[int, int] = {}
        """By ascending version, the index of its first parameter."""
        self._version = 0
        self._error: str | None = None
        self._reader = self._read_snapshot()
        self._destination = next(self._reader, None)
        self._hashes: tuple[str, str] | None = None
        """Of the weights and the replica, according to the last log."""

    def append_chunk(self, chunk: Buffer) -> None:
        """Accept any bytes. The other methods raise `StateError` if these are no snapshot."""
        data = np.frombuffer(chunk, np.uint8)
        while self._destination is not None and len(data):
            size = min(len(data), len(self._destination))
            self._destination[:size], data = data[:size], data[size:]
            rest = self._destination[size:]
            self._destination = rest if len(rest) else next(self._reader, None)
        if len(data):
            self._error = self._error or "it has bytes after its last tensor"

    def replay_log(self, log: Buffer) -> None:
        self._check_snapshot()
        update = decode_update_log(log, self._version + 1)
        stop = find_replay_stop(self._range_starts, update.version, self._layout)
        replay_update(self._tensors, self._layout, update, stop)
        self._version, self._hashes = update.version, (update.weights_hash, update.replica_hash)

    def get_state(self) -> StageState:
        """Check the tensors against the last log. The result owns them, so no log may follow."""
        self._check_snapshot()
        if (last_version := max(self._range_starts)) > self._version:
            raise StateError(f"the snapshot needs the update logs up to version {last_version}")
        weights, first, second, replica = self._tensors
        state = create_state(version := self._version, weights, Moments(first, second), replica)
        if self._hashes not in (None, (state.weights_hash, state.replica_hash)):
            raise StateError(f"the replay of version {version} does not match the logged hashes")
        return state

    def _check_snapshot(self) -> None:
        if self._error or self._destination is not None:
            raise StateError(f"the snapshot is malformed: {self._error or 'it is truncated'}")

    def _read_snapshot(self) -> _Reader:
        (first_byte,) = yield from _read_bytes(1)
        for tensor in self._tensors:
            fill_with_zeros(tensor)  # Otherwise this thread would take all page faults.
        if first_byte in (2, FORMAT_VERSION):
            yield from self._read_ranges()
        elif first_byte == _MESSAGEPACK_MAP_32:
            yield from self._read_format_1()
        else:
            self._error = f"its format version is {first_byte}, expected at most {FORMAT_VERSION}"
        self._version = min(self._range_starts, default=0)

    def _read_ranges(self) -> _Reader:
        start, parameter_count = 0, self._layout.parameter_count
        while start < parameter_count:
            header = yield from _read_bytes(RANGE_HEADER.size)
            version, size, zero_mask = RANGE_HEADER.unpack(header)
            if not 0 < size <= parameter_count - start:
                self._error = f"the range at index {start} has {size} parameters"
                return
            self._range_starts.setdefault(version, start)
            for index, tensor in enumerate(self._tensors):
                part = tensor.numpy()[start : start + size].view(np.uint8)
                if zero_mask >> index & 1:
                    part.fill(0)
                else:
                    yield part
            start += size

    def _read_format_1(self) -> _Reader:
        header = bytes([_MESSAGEPACK_MAP_32])
        while not header.endswith(b"tensors") and len(header) < 64:
            header += yield from _read_bytes(1)
        try:
            version = msgspec.msgpack.decode(header + b"\0", type=dict[str, int])["version"]
        except (msgspec.DecodeError, UnicodeDecodeError, KeyError):
            self._error = "its header is invalid"
            return
        self._range_starts[version] = 0
        yield from _read_bytes(_MESSAGEPACK_PREFIX_SIZE)
        for tensor in self._tensors:
            yield from _read_bytes(_MESSAGEPACK_PREFIX_SIZE)
            yield tensor.numpy().view(np.uint8)


def rebuild_state(layout: StageLayout, snapshot: Buffer, logs: Iterable[Buffer]) -> StageState:
    """Return the state after replaying `logs`, in order, on `snapshot`."""
    builder = StateBuilder(layout)
    builder.append_chunk(snapshot)
    del snapshot
    for log in logs:
        builder.replay_log(log)
    return builder.get_state()


def find_replay_stop(range_starts: dict[int, int], version: int, layout: StageLayout) -> int:
    """Return the index of the first parameter that the snapshot has at `version` or later."""
    starts = (start for key, start in range_starts.items() if key >= version)
    return next(starts, layout.parameter_count)


def _encode_range(state: StageState, start: int) -> Buffer:
    stop = min(start + RANGE_SIZE, len(state.weights))
    moments = state.moments.compute_range(start, stop)
    parts = [state.weights[start:stop], *moments, state.replica[start:stop]]
    is_zero = [not (part[0] or part.numpy().view(np.uint32).any()) for part in parts]
    zero_mask = sum(value << index for index, value in enumerate(is_zero))
    header = RANGE_HEADER.pack(state.version, len(parts[0]), zero_mask)
    parts = [part for part, is_omitted in zip(parts, is_zero, strict=True) if not is_omitted]
    prefix = b"" if start else bytes([FORMAT_VERSION])
    buffers: list[Buffer] = [prefix + header, *map(view_bytes, parts)]
    return np.concatenate([np.frombuffer(buffer, np.uint8) for buffer in buffers]).data


def _read_bytes(count: int) -> Generator[np.ndarray, None, bytes]:
    yield (destination := np.empty(count, np.uint8))
    return destination.tobytes()
