"""Lossless compression of an `int8` hand-off, for a receiver that has the stage's input.

A stage adds a small update to its input, so the input's levels predict the output's, and the
difference has a short Huffman code. The same holds for the two gradients. The prediction uses
integers only, so every processor restores the same bytes. See journal/residual-coding.md.
"""

import zlib
from collections.abc import Sequence

import numpy as np

from stagewise.codecs.errors import CodecError

RATIO_BITS = 8
MAX_RATIO_SHIFT = 14
MANTISSA_BITS = 7
RAW_DEFLATE = -15
MAX_STREAM_OVERHEAD_BYTES = 64


class ResidualCodec:
    """Converts payloads with the layout `record_type`. Instances are immutable and thread-safe."""

    def __init__(self, record_type: np.dtype) -> None:
        self._record_type = record_type
        self._header_size = record_type.itemsize - record_type["levels"].itemsize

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
        record = np.frombuffer(payload, self._record_type)
        residuals = record["levels"] - self._predict_levels(record["scales"], reference)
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
            content = bytearray(decompressor.decompress(data, size + 1))
        except zlib.error as error:
            raise CodecError(f"the compressed hand-off is invalid: {error}") from None
        if len(content) != size or not decompressor.eof or decompressor.unused_data:
            raise CodecError(f"the compressed hand-off is not one stream of {size} bytes")
        record = np.frombuffer(content, self._record_type)
        record["levels"] += self._predict_levels(record["scales"], reference)
        return bytes(content)

    def _predict_levels(self, scales: np.ndarray, reference: bytes) -> np.ndarray:
        """Return the levels of `reference`, converted to the bfloat16 `scales`, modulo 256."""
        record = np.frombuffer(reference, self._record_type)
        exponents, mantissas = np.divmod(
            np.concatenate([record["scales"], scales], dtype=np.int32), 1 << MANTISSA_BITS
        )
        mantissas += 1 << MANTISSA_BITS
        shifts = np.minimum(
            np.maximum(exponents[0] - exponents[1] + RATIO_BITS, 0), MAX_RATIO_SHIFT
        )
        ratios = ((mantissas[0] << shifts) + (mantissas[1] >> 1)) // mantissas[1]
        # A product that overflows 16 bits changes the result only by a multiple of 256.
        products = record["levels"][0] * ratios.astype(np.int16)[:, None]
        products += 1 << (RATIO_BITS - 1)
        products >>= RATIO_BITS
        return products.astype(np.int8)
