"""Converts between the payload of a sequence and the payloads of its token chunks."""

from collections.abc import Sequence

import numpy as np

from stagewise.codecs.hand_off import HandOffCodec
from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig
from stagewise.model.chunk_operations import create_chunk_layout
from stagewise.model.layout import StageLayout


class ChunkCodecs:
    """A joined payload decodes to the concatenation of what its chunks decode to."""

    def __init__(self, layout: StageLayout, compression: CompressionConfig) -> None:
        self.count = compression.chunk_count
        self.codecs = StageCodecs(create_chunk_layout(layout, self.count), compression)
        """The encodings of one chunk."""
        token_count, hidden_size = layout.model.sequence_length, layout.model.hidden_size
        self._sequence = HandOffCodec(compression.hand_off, token_count, hidden_size)
        self._chunk = HandOffCodec(compression.hand_off, token_count // self.count, hidden_size)
        self._element_count = token_count // self.count * hidden_size
        self._offsets = np.arange(self.count, dtype=np.uint32)[:, None] * self._element_count

    def join_chunks(self, chunks: Sequence[bytes]) -> bytes:
        data = b"".join(chunks)
        if not self._is_int8_hand_off(data):
            return data
        records = np.frombuffer(data, self._chunk.record_type)
        indices = records["outlier_indices"] % self._element_count + self._offsets
        fields = (indices, records["outlier_values"], records["scales"], records["levels"])
        return b"".join(field.tobytes() for field in fields)

    def split_payload(self, payload: bytes) -> list[bytes]:
        """The inverse of `join_chunks`."""
        if self._is_int8_hand_off(payload):
            record = np.frombuffer(payload, self._sequence.record_type)
            records = np.empty(self.count, self._chunk.record_type)
            for name in records.dtype.names or ():
                records[name] = record[name].reshape(records[name].shape)
            records["outlier_indices"] %= self._element_count
            payload = records.tobytes()
        size = len(payload) // self.count
        return [payload[index * size : (index + 1) * size] for index in range(self.count)]

    def _is_int8_hand_off(self, payload: bytes) -> bool:
        """Token IDs, losses and float hand-offs are plain rows."""
        return self._sequence.name == "int8" and len(payload) == self._sequence.payload_size
