"""Lossless compression of an integer hand-off, for a receiver that has the stage's input.

A stage adds a small update to its input, so the input, rounded as the output was, predicts the
output's levels, and the difference has a short Huffman code. The same holds for the two gradients.
The prediction has the same bits on every processor. See journal/residual-coding.md.
"""

import functools
from collections.abc import Sequence

import numpy as np
import zstandard

from stagewise.codecs.errors import CodecError, check_payload_size
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.codecs.hand_off_kernels import EncodedHandOffs, add_predicted_levels

COMPRESSION_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7, write_checksum=1
)
"""Matches in residuals are accidents that cost time and bytes, so these find as few as possible.
Without the checksum, one flipped bit of a frame could decode to a gross result."""
MAX_STREAM_OVERHEAD_BYTES = 64


class ResidualCodec:
    """Converts the results of one stage. Instances are immutable and thread-safe.

    A reference is the hand-off of the result's task. The first stage has token IDs instead, and the
    last has none backward, so zeros predict their results. Its forward results are losses, which
    stay as they are.
    """

    def __init__(self, codec: HandOffCodec, is_first: bool = False, is_last: bool = False) -> None:
        self._codec, self._format, self._header_size = codec, codec.format, codec.format.header_size
        self._has_operands, self._has_losses = not (is_first or is_last), is_last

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
        if self._has_losses and reference:
            return payload
        check_payload_size("the hand-off", len(payload), self._codec.payload_size)
        [record] = self._format.widen_payloads(np.frombuffer(payload, np.uint8)[None])
        record = self._add_prediction(record, reference, -1)
        context = zstandard.ZstdCompressor(compression_params=COMPRESSION_PARAMETERS)
        compressor = context.compressobj(len(record))
        return b"".join(
            (
                compressor.compress(record[: self._header_size].data),
                compressor.flush(zstandard.COMPRESSOBJ_FLUSH_BLOCK),  # For another Huffman table.
                compressor.compress(record[self._header_size :].data),
                compressor.flush(),
            )
        )

    def _decompress_payload(self, data: bytes, reference: bytes) -> bytes:
        if self._has_losses and reference:
            return data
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

    def _add_prediction(self, record: np.ndarray, reference: bytes, sign: int) -> np.ndarray:
        operand = self._codec.view_payloads([reference]) if self._has_operands else self._zeros
        fields = self._format.view_fields(result := record.copy())
        add_predicted_levels(operand, sign, *fields)
        return result

    @functools.cached_property
    def _zeros(self) -> EncodedHandOffs:
        return self._codec.view_payloads([bytes(self._codec.payload_size)])
