"""Lossless compression of an `int8` hand-off, for a receiver that has the stage's input.

A stage adds a small update to its input, so the input's levels predict the output's, and the
difference has a short Huffman code. The same holds for the two gradients. The prediction uses
integers only, so every processor restores the same bytes. See journal/residual-coding.md.
"""

import zlib
from collections.abc import Sequence

import numpy as np
from numba import types

from stagewise.codecs.errors import CodecError, check_payload_size
from stagewise.jit import compile_kernel, create_input_type

RATIO_BITS = 8
MAX_RATIO_SHIFT = 14
MANTISSA_BITS = 7
RAW_DEFLATE = -15
MAX_STREAM_OVERHEAD_BYTES = 64


@compile_kernel(types.void(types.uint8[::1], create_input_type(types.uint8), *[types.intp] * 3))
def _add_predicted_levels(
    payload: np.ndarray, reference: np.ndarray, header_size: int, block_count: int, sign: int
) -> None:
    """Add `sign` times the levels of `reference`, converted to `payload`'s scales, modulo 256."""
    scales = payload[header_size - 2 * block_count : header_size].view(np.uint16)
    reference_scales = reference[header_size - 2 * block_count : header_size].view(np.uint16)
    levels = payload[header_size:].view(np.int8).reshape(block_count, -1)
    reference_levels = reference[header_size:].view(np.int8).reshape(levels.shape)
    one = 1 << MANTISSA_BITS
    for block in range(block_count):
        source, target = int(np.intp(reference_scales[block])), int(np.intp(scales[block]))
        shift = min(max(source // one - target // one + RATIO_BITS, 0), MAX_RATIO_SHIFT)
        dividend, divisor = (one + source % one) << shift, one + target % one
        # A product that overflows 16 bits changes the result only by a multiple of 256.
        ratio = np.int16((dividend + divisor // 2) // divisor)
        for column in range(levels.shape[1]):
            product = np.int16(reference_levels[block, column] * ratio + (1 << RATIO_BITS - 1))
            levels[block, column] += np.int8(sign * (product >> RATIO_BITS))


class ResidualCodec:
    """Converts payloads with the layout `record_type`. Instances are immutable and thread-safe."""

    def __init__(self, record_type: np.dtype) -> None:
        self._record_type = record_type
        self._header_size = record_type.itemsize - record_type["levels"].itemsize
        self._block_count = record_type["scales"].shape[0]

    def compress(self, payloads: Sequence[bytes], references: Sequence[bytes]) -> list[bytes]:
        """Return what `decompress` restores with the same references. An empty payload stays so."""
        pairs = zip(payloads, references, strict=True)
        return [item and self._compress_payload(item, reference) for item, reference in pairs]

    def decompress(self, payloads: Sequence[bytes], references: Sequence[bytes]) -> list[bytes]:
        """Restore one payload for each reference from any bytes, or raise `CodecError`."""
        if len(payloads) != len(references):
            raise CodecError(f"{len(payloads)} compressed hand-offs, expected {len(references)}")
        pairs = zip(payloads, references, strict=True)
        return [item and self._decompress_payload(item, reference) for item, reference in pairs]

    def _compress_payload(self, payload: bytes, reference: bytes) -> bytes:
        residuals = self._add_prediction(payload, reference, -1)[self._header_size :]
        compressor = zlib.compressobj(wbits=RAW_DEFLATE, strategy=zlib.Z_HUFFMAN_ONLY)
        return b"".join(
            (
                compressor.compress(payload[: self._header_size]),
                compressor.flush(zlib.Z_BLOCK),  # The header needs its own Huffman table.
                compressor.compress(residuals),
                compressor.flush(),
            )
        )

    def _decompress_payload(self, data: bytes, reference: bytes) -> bytes:
        size = self._record_type.itemsize
        # Empty blocks take time but produce no output, so the output limit does not bound them.
        if len(data) > (max_size := size + size // 8 + MAX_STREAM_OVERHEAD_BYTES):
            raise CodecError(f"the compressed hand-off has {len(data)} bytes, above {max_size}")
        decompressor = zlib.decompressobj(RAW_DEFLATE)
        try:
            content = decompressor.decompress(data, size + 1)
        except zlib.error as error:
            raise CodecError(f"the compressed hand-off is invalid: {error}") from None
        if len(content) != size or not decompressor.eof or decompressor.unused_data:
            raise CodecError(f"the compressed hand-off is not one stream of {size} bytes")
        return self._add_prediction(content, reference, 1).tobytes()

    def _add_prediction(self, payload: bytes, reference: bytes, sign: int) -> memoryview:
        for item in (payload, reference):
            check_payload_size("the int8 hand-off", len(item), self._record_type.itemsize)
        result = np.frombuffer(payload, np.uint8).copy()
        _add_predicted_levels(
            result, np.frombuffer(reference, np.uint8), self._header_size, self._block_count, sign
        )
        return result.data
