"""The fields of an integer hand-off: outliers' indices and values, block scales and levels."""

import numpy as np

from stagewise.codecs.hadamard import select_group_size
from stagewise.codecs.narrowing import STORED_PLANE_COUNT, narrow_levels, widen_levels


class RecordFormat:
    """Converts between a hand-off's payload and its record, which has one byte for each level.

    The dither's seed is the bytes of the outliers' values, which any update changes.
    """

    def __init__(self, block_shape: tuple[int, int], outlier_count: int, is_narrow: bool) -> None:
        """`is_narrow` selects `int6`, which is rotated and dithered, and otherwise `int8`."""
        self.block_shape, self.outlier_count, self.is_narrow = block_shape, outlier_count, is_narrow
        self.level_count = block_shape[0] * block_shape[1]
        self.rotation_size = select_group_size(block_shape[1]) if is_narrow else 0
        """The size of a rotated group, or 0 without a rotation."""
        header = [
            ("outlier_indices", "<u4", (outlier_count,)),
            ("outlier_values", "<f4", (outlier_count,)),
            ("scales", "<u2", block_shape[:1]),
        ]
        self.header_size, levels = np.dtype(header).itemsize, ("levels", "i1", block_shape)
        self.payload_type = self.record_type = np.dtype([*header, levels])
        if is_narrow:
            packed_size = -(-self.level_count // 4) * STORED_PLANE_COUNT
            self.payload_type = np.dtype([*header, ("packed_levels", "u1", (packed_size,))])
            padding = "padding", "u1", (-self.level_count % 4,)
            self.record_type = np.dtype([*header, levels, padding])

    def view_fields(self, record: np.ndarray) -> list[np.ndarray]:
        """Return the outlier indices and values, scales and levels in the bytes of a `record`."""
        fields = record.view(self.record_type)[0]
        return [fields[index] for index in range(4)]

    def narrow_record(self, record: np.ndarray) -> bytes:
        """Return the payload of the bytes of a `record`, whose padding is overwritten."""
        if not self.is_narrow:
            return record.tobytes()
        payload = np.empty(self.payload_type.itemsize, np.uint8)
        record[self.header_size + self.level_count :] = 0
        narrow_levels(record, self.header_size, payload)
        return payload.tobytes()

    def widen_payloads(self, payloads: np.ndarray) -> np.ndarray:
        """Return the bytes of the record of each row of `payloads`. With 8 bits, that is itself."""
        if not self.is_narrow:
            return payloads
        records = np.empty((len(payloads), self.record_type.itemsize), np.uint8)
        seed_range = 4 * self.outlier_count, 8 * self.outlier_count
        widen_levels(payloads, *seed_range, self.header_size, records)
        return records
