"""The encoding of activations and activation gradients, one payload for each microbatch.

`int8` stores the largest 1/256 of a microbatch's values exactly, with their indices, and
rounds the others to the nearest level, with a bfloat16 scale for each block of up to 64 channels.
Pretrained models have a few activations that are thousands of times the median. Inside a block,
one of them would round all its neighbours to zero. See journal/hand-off-codec.md.
"""

import math
from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs import hand_off_kernels as kernels
from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.floats import (
    FLOAT_RELATIVE_ERRORS,
    FLOAT_TYPES,
    compute_bfloat16_radii,
    view_bytes,
)
from stagewise.codecs.hand_off_kernels import MAX_BLOCK_SIZE, EncodedHandOffs

HandOffs = Tensor | EncodedHandOffs
"""A batch, decoded or not. Token IDs and losses are always tensors."""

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
        batch_size, *shape = tensors.shape
        if tuple(shape) != self._shape:
            raise ValueError(f"tensors have shape {tuple(tensors.shape)}, expected {self._shape}")
        if not batch_size:
            return []
        if self.name in FLOAT_TYPES:
            dtype = FLOAT_TYPES[self.name]
            data = view_bytes(tensors if tensors.dtype == dtype else tensors.to(dtype))
            starts = range(0, len(data), self.payload_size)
            return [data[start : start + self.payload_size].tobytes() for start in starts]
        batch = tensors.detach().float().contiguous().numpy().reshape(-1, *self._block_shape)
        records = np.empty(len(batch), self.record_type)
        fields = [records[name] for name in self.record_type.names or ()]
        for blocks, *record in zip(batch, *fields, strict=True):
            kernels.encode_int8(blocks, *record)
        return [record.tobytes() for record in records.view(np.uint8).reshape(len(batch), -1)]

    def view_payloads(self, payloads: Sequence[bytes]) -> EncodedHandOffs:
        """Accept any payloads of `payload_size` bytes. A single one is usually not copied."""
        self._check_sizes(payloads)
        data = np.frombuffer(payloads[0] if len(payloads) == 1 else b"".join(payloads), np.uint8)
        data = data.reshape(-1, self.payload_size)
        if self.name in FLOAT_TYPES:
            return EncodedHandOffs(
                _make_read_only(data), *self._shape, FLOAT_TYPES[self.name].itemsize
            )
        if not kernels.are_outliers_ordered(data, self._outlier_count, self._element_count):
            data = self._sort_outliers(data)
        block_size = self._block_shape[1]
        return EncodedHandOffs(
            _make_read_only(data), *self._shape, 1, block_size, self._outlier_count
        )

    def decode(self, payloads: Sequence[bytes]) -> Tensor:
        """Decode any payloads of `payload_size` bytes. The result can be non-finite."""
        if self.name == "float32":
            self._check_sizes(payloads)
            shape = (len(payloads), *self._shape)
            return torch.from_numpy(np.ndarray(shape, np.float32, bytearray().join(payloads)))
        return torch.from_numpy(decode_hand_offs(self.view_payloads(payloads)))

    def decode_cells(self, payloads: Sequence[bytes]) -> tuple[np.ndarray, np.ndarray]:
        """Return the centers and radii of the quantization cells: float32 [batch, tokens, hidden].

        Each value that `encode` saw is within its radius of its center. A sender cannot widen its
        cells with an inflated scale or with other outliers. The result can be non-finite.
        """
        if self.name in FLOAT_TYPES:
            centers = self.decode(payloads).numpy()
            is_exact = self.name == "float32"
            return centers, np.zeros_like(centers) if is_exact else compute_bfloat16_radii(centers)
        centers, radii = (np.empty((len(payloads), *self._shape), np.float32) for _ in range(2))
        kernels.decode_int8_cells(self.view_payloads(payloads), centers, radii)
        return centers, radii

    def is_finite(self, payload: bytes) -> bool:
        return math.isfinite(self.measure_magnitude(payload))

    def measure_magnitude(self, payload: bytes) -> float:
        """Return the largest magnitude that `payload` decodes to, or NaN.

        A payload of `encode` is not decoded for that, because its largest value is an outlier.
        """
        data = np.frombuffer(payload, np.uint8)
        if self.name in FLOAT_TYPES:
            size = len(data) if self.name == "float32" else 0
            return kernels.find_max_magnitude(data[:size], data[size:], 1)
        outlier_values = data[4 * self._outlier_count : 8 * self._outlier_count]
        scales = data[8 * self._outlier_count : -self._element_count]
        largest_outlier = kernels.find_max_magnitude(outlier_values, data[:0], 1)
        indices = data[: 4 * self._outlier_count].view("<u4")
        if (
            kernels.find_max_magnitude(data[:0], scales, kernels.MAX_LEVEL + 1) <= largest_outlier
            and indices[-1] < self._element_count
            and (indices[:-1] < indices[1:]).all()
        ):
            return largest_outlier
        return float(np.abs(self.decode([payload]).numpy()).max())

    def _check_sizes(self, payloads: Sequence[bytes]) -> None:
        for size in set(map(len, payloads)):
            check_payload_size(f"the {self.name} hand-off", size, self.payload_size)

    def _sort_outliers(self, data: np.ndarray) -> np.ndarray:
        """Return a copy with ordered outliers. Indices wrap around, and the last duplicate wins."""
        records = data.copy().view(self.record_type)
        indices = records["outlier_indices"] % self._element_count
        order = indices.argsort(kind="stable")
        records["outlier_indices"] = np.take_along_axis(indices, order, -1)
        records["outlier_values"] = np.take_along_axis(records["outlier_values"], order, -1)
        return records.view(np.uint8)


def view_hand_offs(hand_offs: HandOffs | np.ndarray) -> EncodedHandOffs:
    """Return an encoded batch as it is, and view [batch, tokens, hidden] as `float32` payloads."""
    if isinstance(hand_offs, EncodedHandOffs):
        return hand_offs
    values = np.ascontiguousarray(np.asarray(hand_offs), np.float32)
    batch_size, token_count, hidden_size = values.shape
    data = values.reshape(batch_size, token_count * hidden_size).view(np.uint8)
    return EncodedHandOffs(_make_read_only(data), token_count, hidden_size, values.itemsize)


def decode_hand_offs(hand_offs: EncodedHandOffs) -> np.ndarray:
    """Return [batch, tokens, hidden]. It is a read-only view if the payloads are `float32`."""
    shape = (len(hand_offs.payloads), hand_offs.token_count, hand_offs.hidden_size)
    if hand_offs.value_size == 4:
        return np.ndarray(shape, np.float32, hand_offs.payloads)
    output = np.empty(shape, np.float32)
    kernels.decode_batch(hand_offs, output)
    return output


def _make_read_only(data: np.ndarray) -> np.ndarray:
    """The kernels are compiled only for read-only payloads."""
    data.setflags(write=False)
    return data
