"""The encoding of a worker's weight gradient. All codecs are stateless and unbiased.

An integer payload is a 4-byte scale offset, one scale code for each block, and the packed codes of
`codecs.quantizer`. A scale code is the float32 bit pattern of the scale, stochastically rounded to
a short mantissa, minus the offset. The codes span 32 octaves below the largest scale, and code 0
is the scale 0, so a block of zeros decodes to exact zeros.
"""

import math

import numpy as np
from torch import Tensor

from stagewise.codecs.blocks import BlockPacking, select_block_size
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.floats import FLOAT_RELATIVE_ERRORS, FLOAT_TYPES, encode_floats
from stagewise.codecs.gradient_decoder import (
    GradientDecoder,
    create_float_decoder,
    create_integer_decoder,
)
from stagewise.codecs.quantizer import quantize_blocks
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import map_index_ranges
from stagewise.protocol.parts import Buffer

INTEGER_CODECS = ("int0.5", "int1", "int2", "int4", "int8")
"""In order of size. The number is the bits for each value, without the scales."""
RELATIVE_ERRORS = {"int0.5": 1.46, "int1": 0.755, "int2": 0.366, "int4": 0.106, "int8": 0.0092}
MAX_BLOCK_SIZE = 128
OFFSET_SIZE = 4
SCALE_RANGE_BITS = 28
"""The low bits of a float32 that a scale code spans: 23 of mantissa and 5 of exponent."""
QUIET_NAN_BITS = 0x7FC00000


def _encode_scales(scales: np.ndarray, code_type: np.dtype, seed: int) -> bytes:
    shift = SCALE_RANGE_BITS - 8 * code_type.itemsize
    patterns = np.minimum(scales.view(np.uint32), QUIET_NAN_BITS).view(np.int32)
    generator = np.random.default_rng(seed % (1 << 64))
    codes = (patterns + generator.integers(1 << shift, size=len(scales), dtype=np.int32)) >> shift
    offset = max(int(codes.max()) - np.iinfo(code_type).max, 0)
    relative_codes = np.maximum(codes - offset, 0).astype(code_type)
    return offset.to_bytes(OFFSET_SIZE, "little") + relative_codes.tobytes()


def _decode_scales(data: memoryview, code_type: np.dtype) -> np.ndarray:
    offset = np.uint32(int.from_bytes(data[:OFFSET_SIZE], "little"))
    codes = np.frombuffer(data[OFFSET_SIZE:], code_type)
    patterns = (codes + offset) << (SCALE_RANGE_BITS - 8 * code_type.itemsize)
    return (patterns * (codes != 0)).view(np.float32)


class GradientCodec:
    """Encodes the flat gradient of one stage. Instances are immutable and thread-safe.

    `relative_error` is the expected RMS of the noise divided by the RMS of the signal, in every
    block. Uploads with different seeds have independent noise.
    """

    def __init__(self, layout: StageLayout, name: str) -> None:
        self.name = name
        self._parameter_count = layout.parameter_count
        self._block_size = select_block_size(layout.model.hidden_size, MAX_BLOCK_SIZE)
        if name in FLOAT_TYPES:
            self.relative_error = FLOAT_RELATIVE_ERRORS[name]
            self.payload_size = self._parameter_count * FLOAT_TYPES[name].itemsize
            return
        if name not in INTEGER_CODECS:
            raise ValueError(f"unknown gradient codec {name!r}")
        bit_count = float(name.removeprefix("int"))
        self.packing = BlockPacking(
            block_count=self._parameter_count // self._block_size,
            block_size=math.ceil(self._block_size * min(bit_count, 1)),
            bit_count=math.ceil(bit_count),
        )
        self._scale_type = np.dtype("<u1" if bit_count <= 2 else "<u2")
        self._scales_size = OFFSET_SIZE + self.packing.block_count * self._scale_type.itemsize
        self.relative_error = RELATIVE_ERRORS[name]
        self.payload_size = self._scales_size + self.packing.packed_size

    def encode(self, flat: Tensor, seed: int) -> bytes:
        """Encode a float32 gradient. The decoder needs the same `seed`."""
        if self.name in FLOAT_TYPES:
            return encode_floats(flat, self.name)
        values = flat.detach().cpu().contiguous().numpy().reshape(self._parameter_count)
        packed, scales = quantize_blocks(values, self.packing, seed)
        return _encode_scales(scales, self._scale_type, seed) + packed.data

    def create_decoder(self, payload: Buffer, seed: int) -> GradientDecoder:
        """Accept any payload of `payload_size` bytes. The values can be non-finite."""
        check_payload_size(f"the {self.name} gradient", len(payload), self.payload_size)
        if self.name in FLOAT_TYPES:
            return create_float_decoder(payload, FLOAT_TYPES[self.name].itemsize)
        scales = _decode_scales(memoryview(payload)[: self._scales_size], self._scale_type)
        packed = memoryview(payload)[self._scales_size :]
        return create_integer_decoder(packed, scales, self.packing, self._block_size, seed)

    def decode(self, payload: Buffer, seed: int) -> Tensor:
        """Decode a whole payload."""
        decoder, size = self.create_decoder(payload, seed), self._block_size
        output = allocate_floats(self._parameter_count)
        values = output.numpy()
        map_index_ranges(
            lambda start, stop: decoder.decode_range(start, values[start:stop]),
            len(values),
            alignment=size,
        )
        return output
