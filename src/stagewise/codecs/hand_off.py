"""The encoding of activations and activation gradients, one payload for each microbatch.

`int8` stores the largest 1/256 of a microbatch's values exactly, with their indices, and
rounds the others to the nearest level, with a bfloat16 scale for each block of up to 64 channels.
Pretrained models have a few activations that are thousands of times the median. Inside a block,
one of them would round all its neighbours to zero. See journal/hand-off-codec.md.
"""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.floats import (
    FLOAT_RELATIVE_ERRORS,
    FLOAT_TYPES,
    allocate_floats,
    are_floats_finite,
    view_bytes,
)

MAX_BLOCK_SIZE = 64
ELEMENTS_PER_OUTLIER = 256
MAX_LEVEL = 127
INT8_RELATIVE_ERROR = 0.74 / MAX_LEVEL


class HandOffCodec:
    """Encodes [batch, token_count, hidden_size] tensors. Instances are immutable and thread-safe.

    `relative_error` is the RMS of the noise divided by the RMS of a Gaussian signal.
    """

    def __init__(self, name: str, token_count: int, hidden_size: int) -> None:
        self.name = name
        self._shape = (token_count, hidden_size)
        self._element_count = token_count * hidden_size
        if name in FLOAT_TYPES:
            self.relative_error = FLOAT_RELATIVE_ERRORS[name]
            self.payload_size = self._element_count * FLOAT_TYPES[name].itemsize
            return
        if name != "int8":
            raise ValueError(f"unknown hand-off codec {name!r}")
        block_size = select_block_size(hidden_size, MAX_BLOCK_SIZE)
        block_count = self._element_count // block_size
        self._block_shape = (block_count, block_size)
        self._outlier_count = max(self._element_count // ELEMENTS_PER_OUTLIER, 1)
        self._record_type = np.dtype(
            [
                ("outlier_indices", "<u4", (self._outlier_count,)),
                ("outlier_values", "<f4", (self._outlier_count,)),
                ("scales", "<u2", (block_count,)),
                ("levels", "i1", self._block_shape),
            ]
        )
        self.relative_error = INT8_RELATIVE_ERROR
        self.payload_size = self._record_type.itemsize

    def encode(self, tensors: Tensor) -> list[bytes]:
        """Return one payload of `payload_size` bytes for each microbatch in `tensors`."""
        if tensors.shape[1:] != self._shape:
            raise ValueError(f"tensors have shape {tuple(tensors.shape)}, expected {self._shape}")
        if not len(tensors):
            return []
        if self.name in FLOAT_TYPES:
            data = view_bytes(tensors.to(FLOAT_TYPES[self.name]))
            starts = range(0, len(data), self.payload_size)
            return [bytes(data[start : start + self.payload_size]) for start in starts]
        rows = tensors.detach().float().contiguous().view(-1, self._element_count).numpy()
        with np.errstate(all="ignore"):
            return [record.tobytes() for record in self._create_records(rows)]

    def decode(self, payloads: Sequence[bytes]) -> Tensor:
        """Decode any payloads of `payload_size` bytes. The result can be non-finite."""
        for payload in payloads:
            check_payload_size(f"the {self.name} hand-off", len(payload), self.payload_size)
        if not payloads:
            return torch.empty(0, *self._shape)
        data = bytearray().join(payloads)
        if self.name in FLOAT_TYPES:
            floats = torch.frombuffer(data, dtype=FLOAT_TYPES[self.name])
            if floats.dtype != torch.float32:
                floats = allocate_floats(len(floats)).copy_(floats)
            return floats.view(-1, *self._shape)
        records = np.frombuffer(data, self._record_type)
        scales = (records["scales"].astype(np.uint32) << 16).view(np.float32)
        values = records["levels"].astype(np.float32)
        output = torch.from_numpy(values).mul_(torch.from_numpy(scales[:, :, None]))
        row_indices = np.arange(len(records))[:, None]
        outlier_indices = records["outlier_indices"] % self._element_count
        values.reshape(len(records), -1)[row_indices, outlier_indices] = records["outlier_values"]
        return output.view(-1, *self._shape)

    def is_finite(self, payload: bytes) -> bool:
        """Return whether every float that `payload` stores is finite, without decoding it."""
        if self.name in FLOAT_TYPES:
            return are_floats_finite(np.frombuffer(payload, f"<u{FLOAT_TYPES[self.name].itemsize}"))
        record = np.frombuffer(payload, self._record_type)
        outlier_codes = record["outlier_values"].view("<u4")
        return are_floats_finite(record["scales"]) and are_floats_finite(outlier_codes)

    def _create_records(self, rows: np.ndarray) -> np.ndarray:
        """Return one record for each row of [batch, elements]."""
        # The bit patterns of non-negative floats order as integers, with NaN above infinity.
        magnitudes = np.abs(rows).view(np.int32)
        indices = np.argpartition(magnitudes, -self._outlier_count)[:, -self._outlier_count :]
        outliers = (np.arange(len(rows))[:, None], indices)
        magnitudes[outliers] = 0
        blocks = torch.from_numpy(magnitudes.view(np.float32).reshape(-1, *self._block_shape))
        maxima = blocks.amax(dim=2).numpy()
        # Rounding a scale up to bfloat16 keeps every level within [-MAX_LEVEL, MAX_LEVEL].
        scale_codes = ((maxima / MAX_LEVEL).view(np.uint32) + 0xFFFF) >> 16
        scales = (np.maximum(scale_codes, 1) << 16).view(np.float32)
        levels = rows.reshape(blocks.shape) / scales[:, :, None]
        levels.reshape(rows.shape)[outliers] = 0
        records = np.empty(len(rows), self._record_type)
        records["outlier_indices"] = indices
        records["outlier_values"] = rows[outliers]
        records["scales"] = scale_codes
        records["levels"] = np.rint(levels, out=levels)
        return records
