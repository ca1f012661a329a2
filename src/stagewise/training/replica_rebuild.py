"""Rebuilds only the replica of a stored state, from a quarter of its snapshot and its logs' deltas.

The hash of a blob covers all of it, so these parts are checked by the replica's own hash.
"""

import asyncio
import struct
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass

import numpy as np
from torch import Tensor

from stagewise.codecs.replica import MAX_BLOCK_SIZE, ReplicaCodec, hash_weights
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats, fill_with_zeros
from stagewise.protocol.parts import Buffer
from stagewise.training.replay import StateTensors, decode_update_log
from stagewise.training.snapshot import FORMAT_VERSION, RANGE_HEADER, find_replay_stop
from stagewise.training.state import LOG_MARGIN_BYTES, StateError

RANGE_BATCH_COUNT = 16
"""The ranges of a snapshot that are requested together, assuming that they omit the same parts."""
TAIL_CHUNK_BYTES = 4 << 20
_REPLICA_INDEX = StateTensors._fields.index("replica")
_GRADIENT_KEY = b"\xa8gradient"
_BINARY_HEADERS = {0xC4: ">BB", 0xC5: ">BH", 0xC6: ">BI"}
"""By the first byte of a MessagePack byte string, the format of that byte and the length."""

RangeReader = Callable[[int, int], Awaitable[Buffer]]
"""Returns the bytes of one blob for an offset and a size, or fewer at its end."""


@dataclass(frozen=True, eq=False)
class ReplicaState:
    """The part of a `StageState` that an attempt needs before the optimizer step."""

    version: int
    replica: Tensor
    weights_hash: str
    replica_hash: str


class ReplicaBuilder:
    """Raises `StateError` for damaged blobs, and for formats that need a whole replay."""

    def __init__(self, layout: StageLayout) -> None:
        self._layout = layout
        self._replica = fill_with_zeros(allocate_floats(layout.parameter_count))
        self._range_starts: dict[int, int] = {}
        self.verified_logs: list[Buffer] = []
        """The last logs, whose `replica_hash` is checked. So is the delta of all but the first."""

    async def read_snapshot(self, read_range: RangeReader) -> None:
        """The replica is the last part of a range, so one read also gets the next header."""
        data = await read_range(0, offset := 1 + RANGE_HEADER.size)
        if len(data) != offset or data[0] not in (2, FORMAT_VERSION):
            raise StateError("the snapshot has no ranges")
        values, start, header = self._replica.numpy(), 0, data[1:]
        while start < len(values):
            _, size, zero_mask = self._decode_header(header, start)
            sizes = [
                0 if zero_mask >> index & 1 else 4 * size for index in range(_REPLICA_INDEX + 1)
            ]
            read_size, stride = sizes[-1] + RANGE_HEADER.size, sum(sizes) + RANGE_HEADER.size
            count = min(RANGE_BATCH_COUNT, (len(values) - start) // size)
            offsets = (offset + index * stride + sum(sizes[:-1]) for index in range(count))
            for data in await asyncio.gather(*(read_range(item, read_size) for item in offsets)):
                version, *shape = self._decode_header(header, start)
                if shape != [size, zero_mask]:
                    break
                if len(data) < sizes[-1]:
                    raise StateError("the snapshot is truncated")
                self._range_starts.setdefault(version, start)
                part = np.frombuffer(data[: sizes[-1]], np.float32)
                values[start : start + len(part)] = part
                start, offset, header = start + size, offset + stride, data[sizes[-1] :]

    def apply_logs(
        self, logs: Sequence[Buffer], replica_hash: str, max_verified_count: int = 1
    ) -> Tensor:
        """Return the replica after `logs`, which are the results of `read_log_without_gradient`."""
        first_version, actual_hash = min(self._range_starts) + 1, None
        min_verified_version = max(
            first_version + len(logs) - max_verified_count, *self._range_starts
        )
        for version, log in enumerate(logs, first_version):
            update = decode_update_log(log, version)
            if not update.replica_delta:
                raise StateError(f"the log of version {version} has no delta")
            stop = find_replay_stop(self._range_starts, version, self._layout)
            remainder = self._replica[stop : stop + MAX_BLOCK_SIZE].clone()  # Of a whole block.
            try:
                codec = ReplicaCodec(self._layout, update.replica_codec)
                codec.apply_delta_in_place(self._replica, update.replica_delta, stop)
            except ValueError as error:
                raise StateError(f"the delta of version {version} is invalid: {error}") from error
            self._replica[stop : stop + MAX_BLOCK_SIZE] = remainder
            if version >= min_verified_version:
                if (actual_hash := hash_weights(self._replica)) != update.replica_hash:
                    raise StateError(f"the log of version {version} has another replica hash")
                self.verified_logs.append(log)
        if (actual_hash := actual_hash or hash_weights(self._replica)) != replica_hash:
            raise StateError(f"the replica has the hash {actual_hash}, expected {replica_hash}")
        return self._replica

    def _decode_header(self, header: Buffer, start: int) -> tuple[int, int, int]:
        if len(header) != RANGE_HEADER.size:
            raise StateError("the snapshot is truncated")
        version, size, zero_mask = RANGE_HEADER.unpack(header)
        if not 0 < size <= self._layout.parameter_count - start:
            raise StateError(f"the range at index {start} has {size} parameters")
        return version, size, zero_mask


async def read_log_without_gradient(read_range: RangeReader) -> bytes:
    """Return an encoded `UpdateLog` whose `gradient` is empty."""
    head, key, rest = bytes(await read_range(0, LOG_MARGIN_BYTES)).partition(_GRADIENT_KEY)
    try:
        _, size = struct.unpack_from(header_format := _BINARY_HEADERS[rest[0]], rest)
    except (LookupError, struct.error) as error:
        raise StateError("the update log has no gradient") from error
    offset = len(head) + len(key) + struct.calcsize(header_format) + size
    parts: list[Buffer] = [head, key, b"\xc4\x00", await read_range(offset, TAIL_CHUNK_BYTES)]
    while len(parts[-1]) == TAIL_CHUNK_BYTES:
        offset += TAIL_CHUNK_BYTES
        parts.append(await read_range(offset, TAIL_CHUNK_BYTES))
    return b"".join(parts)
