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

from stagewise.codecs import hand_off_kernels as kernels
from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.floats import FLOAT_RELATIVE_ERRORS, FLOAT_TYPES, view_bytes

MAX_BLOCK_SIZE = 64
ELEMENTS_PER_OUTLIER = 256
INT8_RELATIVE_ERROR = 0.74 / kernels.MAX_LEVEL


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
        self.record_type = np.dtype(
            [
                ("outlier_indices", "<u4", (self._outlier_count,)),
                ("outlier_values", "<f4", (self._outlier_count,)),
                ("scales", "<u2", (block_count,)),
                ("levels", "i1", self._block_shape),
            ]
        )
        self.relative_error = INT8_RELATIVE_ERROR
        self.payload_size = self.record_type.itemsize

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
        batch = tensors.detach().float().contiguous().numpy().reshape(-1, *self._block_shape)
        records = np.empty(len(batch), self.record_type)
        fields = [records[name] for name in self.record_type.names or ()]
        for blocks, *record in zip(batch, *fields, strict=True):
            kernels.encode_int8(blocks, *record)
        return [record.tobytes() for record in records.view(np.uint8).reshape(len(batch), -1)]

    def decode(self, payloads: Sequence[bytes]) -> Tensor:
        """Decode any payloads of `payload_size` bytes. The result can be non-finite."""
        batch = np.empty((len(payloads), self._element_count), np.float32)
        for payload, values in zip(payloads, batch, strict=True):
            check_payload_size(f"the {self.name} hand-off", len(payload), self.payload_size)
            data = np.frombuffer(payload, np.uint8)
            if self.name == "float32":
                values.view(np.uint8)[:] = data
            elif self.name == "bfloat16":
                kernels.decode_bfloat16(data, values.view(np.uint32))
            else:
                kernels.decode_int8(data, self._outlier_count, values.reshape(self._block_shape))
        return torch.from_numpy(batch.reshape(-1, *self._shape))

    def is_finite(self, payload: bytes) -> bool:
        """Return whether every float that `payload` stores is finite, without decoding it."""
        data = np.frombuffer(payload, np.uint8)
        if self.name == "float32":
            return kernels.is_float32_finite(data)
        if self.name == "bfloat16":
            return kernels.is_bfloat16_finite(data)
        outlier_values = data[4 * self._outlier_count : 8 * self._outlier_count]
        scales = data[8 * self._outlier_count : -self._element_count]
        return kernels.is_float32_finite(outlier_values) and kernels.is_bfloat16_finite(scales)
