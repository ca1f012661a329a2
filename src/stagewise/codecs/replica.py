"""The workers' replica of a stage's weights, and the deltas by which it follows the master.

A delta quantizes `weights - replica`, so whatever one delta omits is part of the next. Its payload
is one bfloat16 scale for each block, then the packed codes. Applying it computes
`replica + scale * level`. The product of a bfloat16 and a small integer is exact in float32, so the
result has one IEEE 754 rounding and is identical on every device, with or without fused
multiply-add. A scale of 0 keeps a subnormal weight, also where arithmetic would flush it.
`int0.5` sends half of such a delta, or up to `MAX_PASS_COUNT` whole ones that apply in sequence.
"""

import copy
import dataclasses
import functools
import math
from collections.abc import Callable, Iterable, Sequence

import blake3
import numpy as np
import torch
from numba import types
from torch import Tensor

from stagewise.codecs.blocks import (
    CHUNK_BLOCK_COUNT,
    GROUP_SIZE,
    BlockPacking,
    compute_alignment,
    pack_codes,
    select_block_size,
    unpack_codes,
)
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.floats import MAGNITUDE_MASK, decode_floats, view_bytes, widen_bfloat16
from stagewise.codecs.sparse_delta import SparseDeltaCodec
from stagewise.config import ModelConfig
from stagewise.exact.selection import supports_triton
from stagewise.jit import compile_kernel, create_input_type
from stagewise.model.layout import StageLayout, create_layout
from stagewise.numerics.buffers import allocate_floats, concatenate_buffers
from stagewise.numerics.devices import allocate_on_device, copy_to_host
from stagewise.numerics.parallel import get_thread_count
from stagewise.protocol.parts import Buffer

BIT_COUNTS = {"int0.5": 1, "int1": 1, "int2": 2}
MAX_BLOCK_SIZE = 256
MAX_PASS_COUNT = 2
SIGN_GAIN = 1.35
"""The scale of a 1-bit delta over the block's mean magnitude. Any value below 2 reduces the error.
The value 1 is best for one step, but lags a moving master. See journal/replica-delta.md."""
MIN_SCALE = 1e-30
"""Smaller scales become 0, so that a product is never subnormal."""
MIN_APPLIED_SCALE = 2.0**-100
"""Below `MIN_SCALE`. A smaller scale counts as 0, and a larger one absorbs any subnormal."""
PARALLEL_HASH_MIN_BYTES = 1 << 26
TILE_BLOCK_COUNT = 16
ACCELERATOR_CHUNK_BLOCK_COUNT = 32 * CHUNK_BLOCK_COUNT


def hash_weights(flat: Tensor) -> str:
    """Return the hexadecimal BLAKE3 hash of the float32 bytes of `flat`."""
    data = view_bytes(flat)
    thread_count = get_thread_count() if len(data) >= PARALLEL_HASH_MIN_BYTES else 1
    return blake3.blake3(data, max_threads=thread_count).hexdigest()


def hash_weight_parts(parts: Iterable[Tensor], value_count: int, device: torch.device) -> str:
    """Return `hash_weights` of their concatenation. All but the last are multiples of 1 KiB."""
    is_large = 4 * value_count >= PARALLEL_HASH_MIN_BYTES
    if is_large and (hash_on_device := select_hash_kernel(device)):
        return hash_on_device(parts, value_count, device)
    hasher = blake3.blake3(max_threads=get_thread_count() if is_large else 1)
    for part in parts:
        hasher.update(view_bytes(copy_to_host(part)))
    return hasher.hexdigest()


@functools.cache
def select_hash_kernel(device: torch.device) -> Callable[..., str] | None:
    if not supports_triton(device):
        return None
    from stagewise.codecs.hash_cuda import hash_on_device

    values = torch.arange(70_001).sin()
    is_correct = hash_on_device([values.to(device)], len(values), device) == hash_weights(values)
    return hash_on_device if is_correct else None


@compile_kernel("f4(f4[::1], f4[::1], i8, f4, u1[::1])", fastmath={"reassoc", "nsz"})
def _quantize_difference(
    weights: np.ndarray, replica: np.ndarray, bit_count: int, sign_gain: float, codes: np.ndarray
) -> np.floating:
    """Write the codes of one block of `weights - replica`, and return its scale."""
    total, size = np.float32(0), len(weights)
    if bit_count == 1:
        for index in range(size):
            total += abs(weights[index] - replica[index])
            codes[index] = weights[index] >= replica[index]
        return sign_gain * total / size
    for index in range(size):
        total += (weights[index] - replica[index]) ** 2
    step = np.float32(math.sqrt(total / size))
    for index in range(size):
        difference = weights[index] - replica[index]
        codes[index] = (difference >= -step) + (difference >= 0) + (difference >= step)
    return step / 2


@compile_kernel("void(f4[:, ::1], f4[:, ::1], i8, f4, u1[::1], f4[::1], i8, i8)")
def _encode_range(
    weights: np.ndarray,
    replica: np.ndarray,
    bit_count: int,
    sign_gain: float,
    packed: np.ndarray,
    scales: np.ndarray,
    start: int,
    stop: int,
) -> None:
    size = weights.shape[1]
    codes = np.empty(CHUNK_BLOCK_COUNT * size, np.uint8)
    for first in range(start, stop, CHUNK_BLOCK_COUNT):
        last = min(first + CHUNK_BLOCK_COUNT, stop)
        for block in range(first, last):
            scale = _quantize_difference(
                weights[block],
                replica[block],
                bit_count,
                sign_gain,
                codes[(block - first) * size :],
            )
            scales[block] = 0 if scale <= MIN_SCALE else scale
        pack_codes(codes, first * size, last * size, bit_count, packed)


@compile_kernel(
    types.void(
        create_input_type(types.uint8),
        *(types.float32[::1], types.int64, *[types.float32[:, ::1]] * 2, types.int64, types.int64),
    )
)
def _apply_range(
    packed: np.ndarray,
    scales: np.ndarray,
    bit_count: int,
    replica: np.ndarray,
    output: np.ndarray,
    start: int,
    stop: int,
) -> None:
    size, max_code = replica.shape[1], np.float32((1 << bit_count) - 1)
    half_range = np.uint8(1 << bit_count - 1)
    source_patterns, output_patterns = replica.view(np.int32), output.view(np.int32)
    buffer = np.empty(TILE_BLOCK_COUNT * size + 2 * GROUP_SIZE, np.uint8)
    for first in range(start, stop, TILE_BLOCK_COUNT):
        last = min(first + TILE_BLOCK_COUNT, stop)
        tile = unpack_codes(packed, first * size, last * size, bit_count, buffer)
        for block in range(first, last):
            codes, scale = tile[(block - first) * size :], scales[block]
            if abs(scale) < MIN_APPLIED_SCALE:
                for index in range(size):
                    pattern = source_patterns[block, index]
                    is_kept = (np.int32(pattern & MAGNITUDE_MASK) != 0) | (
                        codes[index] < half_range
                    )
                    output_patterns[block, index] = pattern if is_kept else 0  # -0.0 + 0.0 is 0.0.
                continue
            for index in range(size):
                level = np.float32(2) * np.float32(codes[index]) - max_code
                output[block, index] = replica[block, index] + scale * level


class ReplicaCodec:
    """Encodes the replica of one stage. Instances are immutable and thread-safe.

    With the name `float32`, the replica equals the master and a delta is the complete weights.
    """

    def __init__(self, layout: StageLayout, name: str) -> None:
        self.name = name
        self._parameter_count = layout.parameter_count
        self.full_size = self.delta_size = 4 * self._parameter_count
        self._sparse: SparseDeltaCodec | None = None
        if name == "float32":
            return
        if name not in BIT_COUNTS:
            raise ValueError(f"unknown replica codec {name!r}")
        block_size = select_block_size(compute_alignment(layout), MAX_BLOCK_SIZE)
        block_count = self._parameter_count // block_size
        self.packing = BlockPacking(block_count, block_size, BIT_COUNTS[name])
        self._scales_size = 2 * block_count
        self.delta_size = self._pass_size = self._scales_size + self.packing.packed_size
        if name == "int0.5":
            self._sparse = SparseDeltaCodec(layout, self.packing)
            self.delta_size = self._sparse.payload_size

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

    def get_delta_size(self, pass_count: int) -> int:
        """Return the size of the result of `encode_delta`."""
        return pass_count * self._pass_size if self._sparse and pass_count else self.delta_size

    def encode_delta(self, weights: Tensor, replica: Tensor, pass_count: int = 0) -> memoryview:
        """Return a delta that moves `replica` towards `weights`.

        With a positive `pass_count`, `int0.5` sends that many whole deltas in place of half of one.
        """
        if self.name == "float32":
            return self.encode_full(weights)
        if self._sparse and not pass_count:
            return self._sparse.select_segments(*self._encode_pass(weights, replica, SIGN_GAIN))
        parts: list[Buffer] = []
        for _ in range(pass_count - 1 if self._sparse else 0):
            parts.append(concatenate_buffers(self._encode_pass(weights, replica, 1.0)))
            replica = self.apply_delta(replica, parts[-1])
        return concatenate_buffers([*parts, *self._encode_pass(weights, replica, SIGN_GAIN)])

    def apply_delta(self, replica: Tensor, delta: Buffer) -> Tensor:
        """Return the next replica as a new tensor."""
        passes = self._expand_delta(delta)
        if self.name == "float32":
            return decode_floats(delta, "float32")
        output = allocate_floats(self._parameter_count)
        for payload in passes:
            replica = self._apply_on_cpu(replica, payload, output)
        return output

    def apply_delta_in_place(self, replica: Tensor, delta: Buffer, stop: int) -> None:
        """Apply an integer delta to the blocks of `replica` that begin before index `stop`."""
        for payload in self._expand_delta(delta):
            self._apply_on_cpu(replica, payload, replica, stop)

    def import_delta(self, delta: Buffer, device: torch.device) -> list[Tensor]:
        """Return a copy of each pass of `delta` on `device`, for `apply_deltas`."""
        arrays = (np.frombuffer(payload, np.uint8) for payload in self._expand_delta(delta))
        return [torch.tensor(array, device=device) for array in arrays]

    def apply_deltas(
        self, replica: Tensor, deltas: Sequence[Tensor], is_in_place: bool = False
    ) -> Tensor:
        """Like `apply_delta` for one or more imported deltas, on the device of `replica`."""
        if self.name == "float32":
            return deltas[-1].view(torch.float32)
        output = replica if is_in_place else allocate_on_device(len(replica), replica.device)
        for delta in deltas:
            if replica.is_cpu:
                replica = self._apply_on_cpu(replica, view_bytes(delta), output)
            elif apply_kernel := _select_delta_kernel(self.name, replica.device):
                replica = apply_kernel(self.packing, replica, delta, output)
            else:
                replica = self.apply_with_torch(replica, delta, output)
        return output

    def rebuild_range(
        self, replica: Tensor, deltas: Sequence[Tensor], start: int, stop: int
    ) -> Tensor:
        """Return `apply_deltas(replica, deltas)[start:stop]`, without the other values."""
        size, bit_count = self.packing.block_size, self.packing.bit_count
        alignment = math.lcm(size, GROUP_SIZE)
        first = start - start % alignment
        source, codec = replica[first : stop + -stop % alignment], copy.copy(self)
        codec.packing = dataclasses.replace(self.packing, block_count=len(source) // size)
        codec._scales_size = 2 * codec.packing.block_count
        scales = slice(2 * first // size, 2 * first // size + codec._scales_size)
        offset = self._scales_size + first * bit_count // 8
        codes = slice(offset, offset + codec.packing.packed_size)
        parts = [torch.cat([delta[scales], delta[codes]]) for delta in deltas]
        return codec.apply_deltas(source, parts)[start - first : stop - first]

    def apply_with_torch(self, replica: Tensor, delta: Tensor, output: Tensor) -> Tensor:
        """Write the next replica to `output`, on any device, with the bits of the CPU's kernel."""
        bit_count, size = self.packing.bit_count, self.packing.block_size
        max_code, block_count = (1 << bit_count) - 1, ACCELERATOR_CHUNK_BLOCK_COUNT
        shifts = torch.arange(0, 8, bit_count, dtype=torch.uint8, device=delta.device)[:, None]
        all_scales = widen_bfloat16(delta[: self._scales_size]).view(torch.float32)[:, None]
        all_scales.masked_fill_(all_scales.abs() < MIN_APPLIED_SCALE, 0)
        for sources, targets, scales, packed in zip(
            replica.view(-1, size).split(block_count),
            output.view(-1, size).split(block_count),
            all_scales.split(block_count),
            delta[self._scales_size :].split(block_count * size * bit_count // 8),
            strict=True,
        ):
            planes = packed.view(-1, 1, GROUP_SIZE * bit_count // 8) >> shifts
            codes = planes.bitwise_and_(max_code).view(torch.int8).view(-1)[: sources.numel()]
            levels = codes.mul_(2).sub_(max_code).float().view_as(sources)
            patterns, sums = sources.view(torch.int32), torch.addcmul(sources, levels, scales)
            is_kept = (patterns & MAGNITUDE_MASK).bool() & (scales == 0)
            torch.where(is_kept, patterns, sums.view(torch.int32), out=targets.view(torch.int32))
        return output

    def _encode_pass(
        self, weights: Tensor, replica: Tensor, sign_gain: float
    ) -> tuple[Buffer, Buffer]:
        """Return the scales and the codes of one whole delta."""
        packed = np.empty(self.packing.packed_size, np.uint8)
        scales = torch.empty(self.packing.block_count)
        blocks = (self._view_blocks(weights), self._view_blocks(replica))
        operands = (*blocks, self.packing.bit_count, sign_gain, packed, scales.numpy())
        self.packing.process_blocks(functools.partial(_encode_range, *operands))
        return view_bytes(scales.bfloat16()), packed.data

    def _expand_delta(self, delta: Buffer) -> list[Buffer]:
        """Return the payload of each pass. The size of `delta` identifies its format."""
        if self._sparse and len(delta) in map(self.get_delta_size, range(1, MAX_PASS_COUNT + 1)):
            starts = range(0, len(delta), self._pass_size)
            return [memoryview(delta)[start : start + self._pass_size] for start in starts]
        check_payload_size(f"the {self.name} replica delta", len(delta), self.delta_size)
        return [self._sparse.expand_payload(delta) if self._sparse else delta]

    def _apply_on_cpu(
        self, replica: Tensor, delta: Buffer, output: Tensor, stop: int | None = None
    ) -> Tensor:
        scales = decode_floats(memoryview(delta)[: self._scales_size], "bfloat16").numpy()
        packed = np.frombuffer(delta, np.uint8, offset=self._scales_size)
        blocks = (self._view_blocks(replica), self._view_blocks(output))
        operands = (packed, scales, self.packing.bit_count, *blocks)
        packing = self.packing
        if stop is not None:
            packing = dataclasses.replace(packing, block_count=-(-stop // packing.block_size))
        packing.process_blocks(functools.partial(_apply_range, *operands))
        return output

    def _view_blocks(self, flat: Tensor) -> np.ndarray:
        return flat.numpy().reshape(self.packing.block_count, self.packing.block_size)


@functools.cache
def _select_delta_kernel(name: str, device: torch.device) -> Callable[..., Tensor] | None:
    """A worker applies deltas on its device with any back end, so the kernel has its own test."""
    if not supports_triton(device):
        return None
    from stagewise.codecs.replica_cuda import apply_fused_delta

    layout = create_layout(ModelConfig(), 1)
    codec, replica = ReplicaCodec(layout, name), torch.arange(layout.parameter_count).sin()
    delta = codec.encode_delta(1.01 * replica, replica)
    values = replica.to(device, copy=True)
    apply_fused_delta(codec.packing, values, codec.import_delta(delta, device)[0], values)
    return apply_fused_delta if values.cpu().equal(codec.apply_delta(replica, delta)) else None
