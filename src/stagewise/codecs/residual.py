"""Lossless compression of an integer hand-off, for a receiver that has the stage's input.

A stage adds a small update to its input, so the input's levels predict the output's, and the
difference has a short Huffman code. The same holds for the two gradients. The prediction uses
integers only, so every processor restores the same bytes. See journal/residual-coding.md.
"""

from collections.abc import Sequence

import numpy as np
import zstandard
from numba import types

from stagewise.codecs.errors import CodecError, check_payload_size
from stagewise.codecs.hand_off_format import RecordFormat
from stagewise.jit import compile_kernel, create_input_type

RATIO_BITS = 8
MAX_RATIO_SHIFT = 14
MANTISSA_BITS = 7
COMPRESSION_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7
)
"""Matches in residuals are accidents that cost time and bytes, so these find as few as possible."""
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
    """Converts payloads of `record_format`. Instances are immutable and thread-safe."""

    def __init__(self, record_format: RecordFormat) -> None:
        self._format, self._header_size = record_format, record_format.header_size
        self._step = 256 >> record_format.bit_count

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
        record = self._add_prediction(self._widen_payload(payload), reference, -1)
        residuals = record[self._header_size :]
        if self._step > 1:  # Round to whole steps. The dither determines the remainder.
            residuals += self._step // 2 - 1
            residuals &= 256 - self._step
        context = zstandard.ZstdCompressor(compression_params=COMPRESSION_PARAMETERS)
        compressor = context.compressobj(len(record))
        return b"".join(
            (
                compressor.compress(record[: self._header_size].data),
                compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK),  # For another Huffman table.
                compressor.compress(residuals.data),
                compressor.flush(),
            )
        )

    def _decompress_payload(self, data: bytes, reference: bytes) -> bytes:
        size = self._format.record_type.itemsize
        # Empty blocks take time but produce no output, so the output limit does not bound them.
        if len(data) > (max_size := size + size // 8 + MAX_STREAM_OVERHEAD_BYTES):
            raise CodecError(f"the compressed hand-off has {len(data)} bytes, above {max_size}")
        try:
            if zstandard.frame_content_size(data) != size:
                raise CodecError(f"the compressed hand-off is not a frame of {size} bytes")
            content = zstandard.ZstdDecompressor().decompress(data, allow_extra_data=False)
        except zstandard.ZstdError as error:
            raise CodecError(f"the compressed hand-off is invalid: {error}") from None
        record = self._add_prediction(np.frombuffer(content, np.uint8), reference, 1)
        return self._format.narrow_record(record)

    def _widen_payload(self, payload: bytes) -> np.ndarray:
        check_payload_size("the hand-off", len(payload), self._format.payload_type.itemsize)
        return self._format.widen_payloads(np.frombuffer(payload, np.uint8)[None])[0]

    def _add_prediction(self, record: np.ndarray, reference: bytes, sign: int) -> np.ndarray:
        result, sizes = record.copy(), (self._header_size, self._format.block_shape[0])
        _add_predicted_levels(result, self._widen_payload(reference), *sizes, sign)
        return result
