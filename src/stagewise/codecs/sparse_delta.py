"""Halves a one-bit replica delta: only the segments with the largest weighted scales are sent.

A segment is the shortest run of whole blocks that fills whole groups of codes. The payload is one
bit for each segment, then the scales and codes of each selected one. An omitted segment has scales
of 0, so its difference grows until a later delta selects it. See journal/replica-delta.md.
"""

import math

import numpy as np
import torch

from stagewise.codecs.blocks import GROUP_SIZE, BlockPacking
from stagewise.codecs.floats import decode_floats
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import Role
from stagewise.numerics.buffers import allocate_bytes, concatenate_buffers
from stagewise.protocol.parts import Buffer

OUTPUT_PROJECTION_FACTOR = 2.5
"""These weights and their updates are smaller than the others, and would rarely be selected."""


class SparseDeltaCodec:
    """Converts between a dense delta and its payload. Instances are immutable and thread-safe."""

    def __init__(self, layout: StageLayout, packing: BlockPacking) -> None:
        value_count = math.lcm(packing.block_size, GROUP_SIZE)
        block_count = value_count // packing.block_size
        self._segment_count = -(-packing.block_count // block_count)
        self._selected_count = -(-self._segment_count // 2)
        self._mask_size = -(-self._segment_count // 8)
        self._dense_sizes = {"scales": 2 * packing.block_count, "codes": packing.packed_size}
        self._segment_type = np.dtype(
            [("scales", "u1", (2 * block_count,)), ("codes", "u1", (value_count // 8,))]
        )
        factors = [
            OUTPUT_PROJECTION_FACTOR if parameter.role is Role.OUTPUT_PROJECTION else 1
            for parameter in layout.parameters.values()
        ]
        self._parameter_factors = np.array(factors, np.float64)
        self._block_counts = [size // packing.block_size for size in layout.sizes]
        self.payload_size = self._mask_size + self._selected_count * self._segment_type.itemsize

    def select_segments(self, scales: Buffer, codes: Buffer) -> memoryview:
        """Return the payload for the bfloat16 `scales` and packed `codes` of a dense delta."""
        fields = {"scales": self._view_segments(scales, "scales")}
        fields["codes"] = self._view_segments(codes, "codes")
        values = decode_floats(fields["scales"].reshape(-1).data, "bfloat16").double()
        factors = torch.from_numpy(self._parameter_factors.repeat(self._block_counts))
        values[: len(factors)] *= factors
        norms = values.view(self._segment_count, -1).norm(dim=1).nan_to_num_(math.inf).numpy()
        threshold = np.partition(norms, -self._selected_count)[-self._selected_count]
        mask = norms > threshold
        mask[np.flatnonzero(norms == threshold)[mask.sum() - self._selected_count :]] = True
        payload = allocate_bytes(self.payload_size)
        payload[: self._mask_size], indices = np.packbits(mask), np.flatnonzero(mask)
        selected = payload[self._mask_size :].view(self._segment_type)
        for name, rows in fields.items():
            selected[name] = rows.take(indices, 0)
        return payload.data

    def expand_payload(self, payload: Buffer) -> memoryview:
        """Return the dense delta of any `payload_size` bytes."""
        mask = np.unpackbits(np.frombuffer(payload, "u1", self._mask_size))[: self._segment_count]
        indices = np.flatnonzero(mask)[: self._selected_count]
        selected = np.frombuffer(payload, self._segment_type, len(indices), self._mask_size)
        parts = []
        for name, size in self._dense_sizes.items():
            rows = np.zeros((self._segment_count, selected[name].shape[1]), "u1")
            rows[indices] = selected[name]
            parts.append(rows.reshape(-1)[:size].data)
        return concatenate_buffers(parts)

    def _view_segments(self, content: Buffer, name: str) -> np.ndarray:
        """Return the bytes of the field `name` by segment, padded with zeros."""
        data = np.frombuffer(content, "u1")
        if padding := self._segment_count * self._segment_type[name].itemsize - len(data):
            data = np.pad(data, (0, padding))
        return data.reshape(self._segment_count, -1)
