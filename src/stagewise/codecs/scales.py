"""The encoding of the scale and the quantization step of each block of a gradient.

Scales are stored as a 4-byte offset and one code for each block. A code is the float32 bit pattern
of the scale, stochastically rounded to a short mantissa, minus the offset. The codes span 32
octaves below the largest scale, and code 0 is the scale 0, so a block of zeros decodes to zeros.

A step has 3 bits of mantissa. Its code is one byte with those bits and the low 5 bits of its
exponent. The block's scale, which is close to half the step, determines the rest of the exponent.
"""

import numpy as np

OFFSET_SIZE = 4
SCALE_RANGE_BITS = 28
"""The low bits of a float32 that a code spans: 23 of mantissa and 5 of exponent."""
STEP_SHIFT = SCALE_RANGE_BITS - 8
QUIET_NAN_BITS = 0x7FC00000
MAX_SCALE = 2.0**100
"""Up to this scale, every block decodes to finite values."""


def _hash_indices(indices: np.ndarray, seed: int) -> np.ndarray:
    """Return the uint64 outputs at `indices` of the SplitMix64 generator with state `seed`."""
    state = (indices.astype(np.uint64) + 1) * 0x9E3779B97F4A7C15 + seed % (1 << 64)
    state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9
    state = (state ^ state >> 27) * 0x94D049BB133111EB
    return state ^ state >> 31


class ScaleCodec:
    """Encodes `block_count` scales with `code_size` bytes each."""

    def __init__(self, block_count: int, code_size: int) -> None:
        self.payload_size = OFFSET_SIZE + block_count * code_size
        self._code_type = np.dtype(f"<u{code_size}")
        self._max_code = (1 << 8 * code_size) - 1
        self._shift = SCALE_RANGE_BITS - 8 * code_size

    def bound_scales(self, scales: np.ndarray, blocks: np.ndarray, seed: int) -> np.ndarray:
        """Return the bounds [2, blocks] of the exact scales that are stored as `scales`."""
        lowest = scales.view(np.uint32) - self._draw_dither(blocks, seed)
        return np.array([lowest, lowest + (1 << self._shift)]).view(np.float32)

    def encode(self, scales: np.ndarray, seed: int) -> bytes:
        """The rounding is monotonic and unbiased."""
        dither = self._draw_dither(np.arange(len(scales)), seed)
        rounded: np.ndarray = np.minimum(scales.view(np.uint32), QUIET_NAN_BITS) + dither
        codes = rounded.view(np.int32) >> self._shift
        offset = max(int(codes.max()) - self._max_code, 0)
        relative_codes = np.maximum(codes - offset, 0).astype(self._code_type)
        return offset.to_bytes(OFFSET_SIZE, "little") + relative_codes.tobytes()

    def decode(self, payload: memoryview) -> np.ndarray:
        """Return scales in [0, MAX_SCALE], or only NaN if one is larger or the offset is invalid.

        An offset larger than the encoder's would flush small blocks to zero.
        """
        offset = int.from_bytes(payload[:OFFSET_SIZE], "little")
        codes = np.frombuffer(payload[OFFSET_SIZE:], self._code_type)
        max_code = int(codes.max())
        is_too_large = offset + max_code << self._shift > int(np.float32(MAX_SCALE).view(np.uint32))
        if is_too_large or (offset and max_code < self._max_code):
            return np.full(len(codes), np.nan, np.float32)
        patterns = codes + np.uint32(offset)
        patterns <<= self._shift
        patterns *= codes != 0
        return patterns.view(np.float32)

    def _draw_dither(self, blocks: np.ndarray, seed: int) -> np.ndarray:
        return (_hash_indices(blocks, seed) >> 64 - self._shift).astype(np.uint32)


def compute_underflow_limit(scales: np.ndarray) -> float:
    """Return an upper bound on a scale that was encoded as 0, given all the decoded `scales`."""
    return float(scales.max()) * 2.0**-31


def encode_steps(steps: np.ndarray) -> bytes:
    return (steps.view(np.int32) >> STEP_SHIFT).astype(np.uint8).tobytes()


def decode_steps(payload: memoryview, scales: np.ndarray) -> np.ndarray:
    """Return the step of each block. It is arbitrary where the scale is 0."""
    references = scales.view(np.int32) >> STEP_SHIFT
    differences = (np.frombuffer(payload, np.uint8) - references).astype(np.int8)
    return ((references + differences) << STEP_SHIFT).view(np.float32)
