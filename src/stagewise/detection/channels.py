"""Copies a range of the residual stream's channels out of weights and hand-offs."""

import math
from collections.abc import Container, Sequence

import numpy as np

from stagewise.codecs.hand_off import HandOffCodec
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import Role
from stagewise.model.passes import FlatWeights

CHUNK_VALUE_COUNT = 1 << 18
"""Payloads are decoded in chunks of about this many values, which stay in the cache."""
RANGE_VALUE_COUNT = 1 << 23
"""A worker's device rebuilds at most this many weights at a time."""


def copy_weight_channels(
    layout: StageLayout, weights: FlatWeights, channels: slice, names: Container[str]
) -> dict[str, np.ndarray]:
    """Return [..., channels] for each parameter in `names`. `weights` may be on any device."""

    def read_rows(first: int, row_count: int, width: int, columns: slice) -> np.ndarray:
        rows = weights[first : first + row_count * width].view(row_count, width)
        return rows[:, columns].numpy(force=True).copy()

    copies, stop = {}, 0
    for name, role, shape in layout.parameters.values():
        start, stop, width = stop, stop + math.prod(shape), shape[-1]
        if name not in names:
            continue
        if role is Role.OUTPUT_PROJECTION and len(shape) > 1:
            first, row_count = start + channels.start * width, channels.stop - channels.start
            copies[name] = read_rows(first, row_count, width, slice(None)).T
            continue
        stride = max(1, RANGE_VALUE_COUNT // width) * width
        parts = [
            read_rows(first, min(stride, stop - first) // width, width, channels)
            for first in range(start, stop, stride)
        ]
        rows = np.concatenate(parts) if parts[1:] else parts[0]
        copies[name] = rows if len(shape) > 1 else rows[0]
    return copies


def decode_channels(codec: HandOffCodec, payloads: Sequence[bytes], channels: slice) -> np.ndarray:
    """Return [batch, tokens, channels]."""
    batch_size, chunks = math.ceil(CHUNK_VALUE_COUNT / codec.payload_size), []
    for start in range(0, len(payloads), batch_size):
        values = codec.decode(payloads[start : start + batch_size]).numpy()
        chunks.append(np.ascontiguousarray(values[..., channels]))
    return np.concatenate(chunks)
