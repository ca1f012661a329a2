"""The workers' replica of a stage's weights, and the deltas by which it follows the master.

A delta quantizes `weights - replica`, so whatever one delta omits is part of the next. Its payload
is one bfloat16 scale for each block, then the packed codes. Applying it computes
`replica + scale * level`. The product of a bfloat16 and a small integer is exact in float32, so the
result has one IEEE 754 rounding and is identical on every CPU, with or without fused multiply-add.
"""

import blake3
import torch
from torch import Tensor

from stagewise.codecs.blocks import BlockPacking, encode_signs, select_block_size
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.floats import (
    allocate_floats,
    concatenate_buffers,
    copy_to_tensor,
    decode_floats,
    view_bytes,
)
from stagewise.model.layout import StageLayout
from stagewise.model.parallel import get_thread_count
from stagewise.protocol.parts import Buffer

BIT_COUNTS = {"int1": 1, "int2": 2}
MAX_BLOCK_SIZE = 256
SIGN_GAIN = 1.35
"""The scale of a 1-bit delta over the block's mean magnitude. Any value below 2 reduces the error.
The value 1 is best for one step, but lags a moving master. See journal/replica-delta.md."""
MIN_SCALE = 1e-30
"""Smaller scales become 0, so that a product is never subnormal."""
PARALLEL_HASH_MIN_BYTES = 1 << 26


def hash_weights(flat: Tensor) -> str:
    """Return the hexadecimal BLAKE3 hash of the float32 bytes of `flat`."""
    data = view_bytes(flat)
    thread_count = get_thread_count() if len(data) >= PARALLEL_HASH_MIN_BYTES else 1
    return blake3.blake3(data, max_threads=thread_count).hexdigest()


def quantize_difference(
    difference: Tensor, bit_count: int, sign_gain: float = SIGN_GAIN
) -> tuple[Tensor, Tensor]:
    """Return the int8 codes and the scales of [blocks, block_size]. Overwrites `difference`."""
    if bit_count == 1:
        codes = encode_signs(difference)
        return codes, difference.abs_().mean(dim=1).mul_(sign_gain)
    steps = torch.linalg.vector_norm(difference, dim=1) / difference.shape[1] ** 0.5
    levels = difference.div_(steps[:, None].clamp_min(MIN_SCALE)).floor_().clamp_(-2, 1)
    return levels.to(torch.int8).add_(2), steps / 2


class ReplicaCodec:
    """Encodes the replica of one stage. Instances are immutable and thread-safe.

    With the name `float32`, the replica equals the master and a delta is the complete weights.
    """

    def __init__(self, layout: StageLayout, name: str) -> None:
        self.name = name
        self._parameter_count = layout.parameter_count
        self.full_size = self.delta_size = 4 * self._parameter_count
        if name == "float32":
            return
        if name not in BIT_COUNTS:
            raise ValueError(f"unknown replica codec {name!r}")
        block_size = select_block_size(layout.model.hidden_size, MAX_BLOCK_SIZE)
        block_count = self._parameter_count // block_size
        self.packing = BlockPacking(block_count, block_size, BIT_COUNTS[name])
        self._scales_size = 2 * block_count
        self.delta_size = self._scales_size + self.packing.packed_size

    def create_replica(self, weights: Tensor) -> Tensor:
        """Return the replica of version 0."""
        return allocate_floats(len(weights)).copy_(weights)

    def encode_full(self, replica: Tensor) -> memoryview:
        """Return a view of the replica's bytes, for a worker that has no recent version."""
        return view_bytes(replica)

    def decode_full(self, payload: Buffer) -> Tensor:
        """Return the replica that `encode_full` encoded."""
        check_payload_size("the full replica", len(payload), self.full_size)
        return decode_floats(payload, "float32")

    def encode_delta(self, weights: Tensor, replica: Tensor) -> memoryview:
        """Return a delta that moves `replica` towards `weights`."""
        if self.name == "float32":
            return self.encode_full(weights)
        packing = self.packing
        weights, replica = (flat.view(packing.block_count, -1) for flat in (weights, replica))
        packed = weights.new_empty(packing.packed_size, dtype=torch.uint8)
        scales = weights.new_empty(packing.block_count)

        def encode_chunk(blocks: slice) -> None:
            difference = weights[blocks] - replica[blocks]
            codes, scales[blocks] = quantize_difference(difference, packing.bit_count)
            packed[packing.get_byte_range(blocks)] = packing.pack_codes(codes)

        packing.process_chunks(encode_chunk)
        torch.threshold_(scales, MIN_SCALE, 0.0)
        return concatenate_buffers((view_bytes(scales.bfloat16()), view_bytes(packed)))

    def apply_delta(self, replica: Tensor, delta: Buffer) -> Tensor:
        """Return the next replica as a new tensor."""
        check_payload_size(f"the {self.name} replica delta", len(delta), self.delta_size)
        if self.name == "float32":
            return decode_floats(delta, "float32")
        packing = self.packing
        data = memoryview(delta)
        scales = decode_floats(data[: self._scales_size], "bfloat16")[:, None]
        packed = copy_to_tensor(data[self._scales_size :], torch.uint8)
        replica = replica.view(packing.block_count, -1)
        output = allocate_floats(self._parameter_count).view_as(replica)

        def apply_chunk(blocks: slice) -> None:
            chunk = output[blocks].copy_(packing.unpack_levels(packed, blocks))
            torch.addcmul(replica[blocks], chunk, scales[blocks], out=chunk)

        packing.process_chunks(apply_chunk)
        return output.view(-1)
