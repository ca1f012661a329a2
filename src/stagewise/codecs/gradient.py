"""The encoding of a worker's weight gradient. All codecs are stateless and unbiased.

An integer payload is the scales of `codecs.scales`, then the packed codes of `codecs.quantizer` or
`codecs.trellis`, then the terms of `codecs.components`. The codes are those of the gradient minus
these terms, padded with zeros to whole tiles.
"""

import functools
import math
from collections.abc import Callable

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import compute_alignment
from stagewise.codecs.codebooks import CodeFormat, create_code_format
from stagewise.codecs.component_kernels import (
    Components,
    decode_components,
    measure_components,
    write_components,
)
from stagewise.codecs.components import find_components, list_spans, subtract_components
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.float_encoder import encode_floats_with_kernel, encode_floats_with_torch
from stagewise.codecs.floats import FLOAT_RELATIVE_ERRORS, FLOAT_TYPES, decode_floats, view_bytes
from stagewise.codecs.gradient_decoder import (
    GradientDecoder,
    create_float_decoder,
    create_integer_decoder,
)
from stagewise.codecs.quantizer import (
    CODE_BITS,
    GAUSSIAN_STEP,
    MAX_CODE,
    pack_tiles,
    quantize_blocks,
)
from stagewise.codecs.quantizer_kernels import quantize_range
from stagewise.codecs.rotation import (
    MAX_BLOCK_SIZE,
    RADIX,
    SIGN_TILE_COUNT,
    TILE_BLOCK_COUNT,
    Rotation,
    create_rotation,
    expand_block_signs,
)
from stagewise.codecs.scales import MAX_SCALE, ScaleCodec
from stagewise.codecs.trellis import requantize_levels
from stagewise.exact.selection import supports_triton
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_bytes, allocate_floats
from stagewise.numerics.devices import copy_to_host
from stagewise.numerics.parallel import map_index_ranges
from stagewise.protocol.parts import Buffer

RELATIVE_ERRORS = {
    "int0.5": 1.13,
    "int0.75": 0.849,
    "int1": 0.663,
    "int1.25": 0.535,
    "int1.5": 0.446,
    "int2": 0.309,
    "int2.5": 0.221,
    "int3": 0.16,
    "int4": 0.0794,
    "int8": 0.0092,
}
INTEGER_CODECS = tuple(RELATIVE_ERRORS)
"""In order of size. The number is the bits for each value, without the scales."""
UNALIGNED_BLOCK_SIZE = 16
CPU_CHUNK_BLOCK_COUNT = 2 * SIGN_TILE_COUNT * TILE_BLOCK_COUNT
ACCELERATOR_CHUNK_BLOCK_COUNT = 64 * CPU_CHUNK_BLOCK_COUNT
"""A CPU's chunk fits its cache. An accelerator's chunk amortizes the kernel launches."""
_BlockFunction = Callable[[Tensor, Tensor], tuple[Tensor, Tensor]]


def select_gradient_block_size(layout: StageLayout) -> int:
    """Return the largest size that keeps parameters and embedding rows apart, if there is one."""
    alignment, sizes = compute_alignment(layout), range(MAX_BLOCK_SIZE, 0, -RADIX)
    return next((size for size in sizes if alignment % size == 0), UNALIGNED_BLOCK_SIZE)


def create_block_quantizer(
    code_format: CodeFormat, rotation: Rotation, device: torch.device, is_fused: bool
) -> _BlockFunction:
    """Return the function from blocks and their signs to their codes and scales."""
    quantize: _BlockFunction
    if is_fused:
        from stagewise.codecs.quantizer_cuda import create_fused_quantizer
        from stagewise.codecs.trellis_cuda import requantize_with_kernel as requantize

        quantize = create_fused_quantizer(rotation, code_format.max_level, device)
    else:
        pass_signs, angles = (torch.from_numpy(array).to(device) for array in rotation[1:])
        quantize = functools.partial(
            quantize_blocks, pass_signs=pass_signs, angles=angles, max_level=code_format.max_level
        )
        requantize = requantize_levels
    codebook = torch.from_numpy(code_format.codebook).to(device)

    def encode_blocks(blocks: Tensor, signs: Tensor) -> tuple[Tensor, Tensor]:
        levels, scales = quantize(blocks, signs)
        if code_format.bit_count == CODE_BITS:
            return (levels + MAX_CODE >> 1).to(torch.uint8), scales
        return requantize(codebook, levels, scales)

    return encode_blocks


class GradientCodec:
    """Encodes the flat gradient of one stage. Instances are immutable and thread-safe.

    `relative_error` is the expected RMS of the noise divided by the RMS of the signal, in each of
    `block_count` blocks of `block_size` values. A leading component adds no noise. Different
    seeds give independent noise.
    """

    def __init__(self, layout: StageLayout, name: str) -> None:
        self.name, self._value_count = name, layout.parameter_count
        self.block_size = select_gradient_block_size(layout)
        self.block_count = -(-self._value_count // self.block_size)
        if name in FLOAT_TYPES:
            self.relative_error = FLOAT_RELATIVE_ERRORS[name]
            self.payload_size = self._value_count * FLOAT_TYPES[name].itemsize
            return
        if name not in INTEGER_CODECS:
            raise ValueError(f"unknown gradient codec {name!r}")
        self._padded_count = self.block_count + -self.block_count % TILE_BLOCK_COUNT
        if self.block_size == RADIX and RELATIVE_ERRORS[name] > RELATIVE_ERRORS["int1"]:
            name = "int1"  # A block's codes take a whole byte anyway.
        self._format = create_code_format(name, self.block_size)
        self._scales = ScaleCodec(self._padded_count, 2 if name in ("int4", "int8") else 1)
        self.relative_error = RELATIVE_ERRORS[name]
        self._spans, components_size = list_spans(layout)
        self._codes_stop = self._scales.payload_size + self._padded_count * self._format.packed_size
        self.payload_size = self._codes_stop + components_size

    def encode(self, flat: Tensor, seed: int) -> Buffer:
        """Encode a float32 gradient on its own device. The decoder needs the same `seed`.

        The payload is empty if a value is not finite, or too large for the codec.
        """
        if flat.shape != (self._value_count,):
            raise ValueError(f"flat has shape {tuple(flat.shape)}, expected ({self._value_count},)")
        if not flat.is_cpu:
            return self.encode_with_torch(flat, seed)
        values = np.ascontiguousarray(flat.numpy(force=flat.requires_grad), np.float32)
        if self.name in FLOAT_TYPES:
            return encode_floats_with_kernel(values[None], self.name)[0]
        payload = allocate_bytes(self.payload_size)
        scales = np.empty(self._padded_count, np.float32)
        output = payload[self._codes_stop :].view(np.int8)
        write = functools.partial(write_components, self._spans, values, output)
        if span_count := len(self._spans):
            map_index_ranges(write, span_count, len(values) // span_count)
        components = self._decode_components(payload.data)
        operands = (self._format[:], create_rotation(self.block_size, seed)[:], components, values)
        results = (scales, payload[self._scales.payload_size :])
        quantize = functools.partial(quantize_range, *operands, *results)
        map_index_ranges(quantize, self._padded_count, self.block_size, TILE_BLOCK_COUNT)
        self._scales.encode_with_kernel(scales, seed, payload)
        return payload.tobytes() if self._scales.is_finite(payload.data) else b""

    def encode_with_torch(self, flat: Tensor, seed: int) -> Buffer:
        """The definition of `encode`, for any device."""
        flat = flat.detach().float().contiguous()
        if self.name in FLOAT_TYPES:
            return encode_floats_with_torch(flat[None], self.name)[0]
        size, rotation = self.block_size, create_rotation(self.block_size, seed)
        chunk_block_count = CPU_CHUNK_BLOCK_COUNT if flat.is_cpu else ACCELERATOR_CHUNK_BLOCK_COUNT
        chunk_block_count = min(chunk_block_count, self._padded_count)
        block_signs = expand_block_signs(rotation, chunk_block_count, flat.device)
        quantize = create_block_quantizer(
            self._format, rotation, flat.device, supports_triton(flat.device)
        )
        data = flat.new_empty(self.payload_size, dtype=torch.uint8)
        offset, scale_parts = self._scales.payload_size, []
        data[self._codes_stop :] = (components := find_components(self._spans, flat)).view(
            torch.uint8
        )
        for index, chunk in enumerate(flat.split(stride := chunk_block_count * size)):
            chunk = subtract_components(self._spans, components, index * stride, chunk)
            if padding := -len(chunk) % (TILE_BLOCK_COUNT * size):
                chunk = torch.nn.functional.pad(chunk, (0, padding))
            blocks, signs = chunk.view(-1, size), block_signs[:, : len(chunk) // size]
            codes, scales = quantize(blocks, signs)
            packed = pack_tiles(codes, self._format.bit_count)
            data[offset : offset + len(packed)] = packed
            offset += len(packed)
            scale_parts.append(scales)
        header = self._scales.encode_with_torch(torch.cat(scale_parts), seed)
        data[: len(header)] = header
        payload = view_bytes(copy_to_host(data))
        return payload if self._scales.is_finite(payload) else b""

    def create_decoder(self, payload: Buffer, seed: int) -> GradientDecoder:
        """Accept any payload of `payload_size` bytes. The values can be non-finite."""
        data = self._view_payload(payload)
        if self.name in FLOAT_TYPES:
            return create_float_decoder(data, self._value_count)
        packed, scales = data[self._scales.payload_size :], self._scales.decode(data)
        operands = packed, scales, self._decode_components(data), self._format
        return create_integer_decoder(*operands, self._value_count, seed)

    def decode(self, payload: Buffer, seed: int) -> Tensor:
        """Decode a whole payload."""
        decoder = self.create_decoder(payload, seed)
        output = allocate_floats(self._value_count)
        values = output.numpy()
        map_index_ranges(
            lambda start, stop: decoder.decode_range(start, values[start:stop]),
            len(values),
            alignment=TILE_BLOCK_COUNT * self.block_size,
        )
        return output

    def measure_blocks(self, payload: Buffer) -> np.ndarray:
        """Return float32 [block_count]: an estimate of the RMS of each block's exact remainder.

        It is 0 for a block that decodes to zeros, and non-finite for one that can decode to
        non-finite values.
        """
        data = self._view_payload(payload)
        if self.name in FLOAT_TYPES:
            values = decode_floats(data, self.name)
            if padding := -len(values) % self.block_size:
                values = torch.nn.functional.pad(values, (0, padding))
            chunks = values.view(-1, self.block_size).split(CPU_CHUNK_BLOCK_COUNT)
            rms = torch.cat([chunk.double().square_().mean(1) for chunk in chunks]).sqrt_()
            return rms.masked_fill_(rms > MAX_SCALE, math.inf).float().numpy()
        level_step = GAUSSIAN_STEP / 2 if self._format.bit_count == CODE_BITS else GAUSSIAN_STEP
        scale_per_rms = level_step * (1 + self.relative_error**2)
        return self._scales.decode(data)[: self.block_count] / np.float32(scale_per_rms)

    def measure_norm(self, payload: Buffer, block_rms: np.ndarray) -> float:
        """Return an estimate of the exact gradient's norm, given the result of `measure_blocks`."""
        norm = math.sqrt(np.square(block_rms, dtype=np.float64).sum() * self.block_size)
        if self.name in FLOAT_TYPES:
            return norm
        return math.hypot(norm, measure_components(self._decode_components(memoryview(payload))))

    def _decode_components(self, data: memoryview) -> Components:
        levels = np.frombuffer(data[self._codes_stop :].toreadonly(), np.int8)
        return self._spans, decode_components(self._spans, levels)

    def _view_payload(self, payload: Buffer) -> memoryview:
        check_payload_size(f"the {self.name} gradient", len(payload), self.payload_size)
        return memoryview(payload)
