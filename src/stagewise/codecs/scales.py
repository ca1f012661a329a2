"""The encoding of the scale of each quantized block.

Scales are stored as a 4-byte offset and one code for each block. A code is the float32 bit pattern
of the scale, stochastically rounded to a short mantissa, minus the offset. The codes span 32
octaves below the largest scale, and code 0 is the scale 0, so a block of zeros decodes to zeros.
"""

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.rotation import draw_bytes
from stagewise.jit import compile_kernel
from stagewise.protocol.parts import Buffer

OFFSET_SIZE = 4
SCALE_RANGE_BITS = 28
"""The low bits of a float32 that a code spans: 23 of mantissa and 5 of exponent."""
MAX_SCALE = 2.0**100
"""Up to this scale, every block decodes to finite values."""
DITHER_STRIDE = 0x9E3779B9
"""The dither is a Weyl sequence modulo 2**32, with a seeded start."""

_MAX_SCALE_BITS = int(np.float32(MAX_SCALE).view(np.int32))


@compile_kernel("void(i4[::1], i8, i8, u1[::1])")
def _encode_patterns(
    patterns: np.ndarray, dither_start: int, code_size: int, payload: np.ndarray
) -> None:
    shift, largest = SCALE_RANGE_BITS - 8 * code_size, np.int32(0)
    for block in range(len(patterns)):
        dither = (block * DITHER_STRIDE + dither_start & 0xFFFFFFFF) >> 32 - shift
        patterns[block] = patterns[block] + dither >> shift
        largest = max(largest, patterns[block])
    offset = max(int(largest) - (1 << 8 * code_size) + 1, 0)
    for index in range(OFFSET_SIZE):
        payload[index] = offset >> 8 * index
    for index in range(code_size):
        for block in range(len(patterns)):
            code = max(patterns[block] - offset, 0)
            payload[OFFSET_SIZE + block * code_size + index] = code >> 8 * index


class ScaleCodec:
    """Encodes `block_count` scales with `code_size` bytes each. The rounding is unbiased."""

    def __init__(self, block_count: int, code_size: int) -> None:
        self.payload_size = OFFSET_SIZE + block_count * code_size
        self._code_size = code_size
        self._max_code = (1 << 8 * code_size) - 1
        self._shift = SCALE_RANGE_BITS - 8 * code_size

    def encode_with_torch(self, scales: Tensor, seed: int) -> Tensor:
        """Return the bytes of `scales`, which are non-negative and may be infinite."""
        blocks = torch.arange(len(scales), device=scales.device)
        dither = (blocks * DITHER_STRIDE + _draw_dither_start(seed)) & 0xFFFFFFFF
        codes = (scales.view(torch.int32) + (dither >> 32 - self._shift)).int() >> self._shift
        offset = (codes.amax(0, keepdim=True) - self._max_code).clamp_(min=0)
        data = (codes - offset).clamp_(min=0).view(torch.uint8).view(len(codes), -1)
        return torch.cat((offset.view(torch.uint8), data[:, : self._code_size].flatten()))

    def encode_with_kernel(self, scales: np.ndarray, seed: int, payload: np.ndarray) -> None:
        """Write the same bytes to the start of `payload`. `scales` is overwritten."""
        _encode_patterns(scales.view(np.int32), _draw_dither_start(seed), self._code_size, payload)

    def is_finite(self, payload: Buffer) -> bool:
        """Return whether the offset at the start of `payload` keeps scales within `MAX_SCALE`."""
        return _read_offset(payload) + self._max_code << self._shift <= _MAX_SCALE_BITS

    def decode(self, payload: memoryview) -> np.ndarray:
        """Return the scales at the start of `payload`. All are NaN unless `is_finite`."""
        codes = np.frombuffer(payload[OFFSET_SIZE : self.payload_size], f"<u{self._code_size}")
        if not self.is_finite(payload):
            return np.full(len(codes), np.nan, np.float32)
        patterns = codes + np.uint32(_read_offset(payload))
        patterns <<= self._shift
        patterns *= codes != 0
        return patterns.view(np.float32)


def _draw_dither_start(seed: int) -> int:
    return int.from_bytes(draw_bytes(f"dither {seed}", 4), "little")


def _read_offset(payload: Buffer) -> int:
    return int.from_bytes(payload[:OFFSET_SIZE], "little")
