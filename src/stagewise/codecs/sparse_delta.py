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
from stagewise.numerics.buffers import concatenate_buffers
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
        segments = np.empty(self._segment_count, self._segment_type)
        for name, content in (("scales", scales), ("codes", codes)):
            padding = (0, segments[name].size - len(content))
            segments[name] = np.pad(np.frombuffer(content, "u1"), padding).reshape(
                len(segments), -1
            )
        values = decode_floats(segments["scales"].tobytes(), "bfloat16").double()
        factors = torch.from_numpy(self._parameter_factors.repeat(self._block_counts))
        values[: len(factors)] *= factors
        order = values.view(len(segments), -1).norm(dim=1).argsort(stable=True)
        mask = np.zeros(len(segments), bool)
        mask[order[-self._selected_count :].numpy()] = True
        return concatenate_buffers((np.packbits(mask).data, segments[mask].view("u1").data))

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
