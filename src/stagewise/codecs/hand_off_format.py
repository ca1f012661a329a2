"""The fields of an integer hand-off: outliers' indices and values, block scales and levels."""

import numpy as np

from stagewise.codecs.narrowing import narrow_levels, widen_levels


class RecordFormat:
    """Converts between a hand-off's payload and its record, which has one byte for each level.

    The seed is the bytes of the outliers' values, which any update changes.
    """

    def __init__(self, block_shape: tuple[int, int], outlier_count: int, bit_count: int) -> None:
        self.block_shape, self.outlier_count, self.bit_count = block_shape, outlier_count, bit_count
        self.level_count = block_shape[0] * block_shape[1]
        header = [
            ("outlier_indices", "<u4", (outlier_count,)),
            ("outlier_values", "<f4", (outlier_count,)),
            ("scales", "<u2", block_shape[:1]),
        ]
        self.header_size = np.dtype(header).itemsize
        self.payload_type = self.record_type = np.dtype([*header, ("levels", "i1", block_shape)])
        if bit_count < 8:
            packed_size = -(-self.level_count // 8) * bit_count
            self.payload_type = np.dtype([*header, ("packed_levels", "u1", (packed_size,))])
        self.max_level = 127 - (128 >> bit_count)
        """Of a block's largest magnitude over its scale. Dithering adds up to half a step."""
        self._seed = slice(4 * outlier_count, 8 * outlier_count)

    def narrow_record(self, record: np.ndarray) -> bytes:
        """Return the payload of the bytes of a `record` of floors, which is overwritten."""
        if self.bit_count == 8:
            return record.tobytes()
        payload, start = np.empty(self.payload_type.itemsize, np.uint8), self.header_size
        payload[:start] = record[:start]
        narrow_levels(record[start:], record[self._seed], self.bit_count, payload[start:])
        return payload.tobytes()

    def widen_payloads(self, payloads: np.ndarray) -> np.ndarray:
        """Return the bytes of the record of each row of `payloads`. With 8 bits, that is itself."""
        if self.bit_count == 8:
            return payloads
        records = np.empty((len(payloads), self.record_type.itemsize), np.uint8)
        start = self.header_size
        records[:, :start] = payloads[:, :start]
        for payload, record in zip(payloads, records, strict=True):
            widen_levels(payload[start:], payload[self._seed], self.bit_count, record[start:])
        return records
