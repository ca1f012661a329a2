"""The encoding of activations and activation gradients, one payload for each microbatch.

`int8` stores the largest 1/256 of a microbatch's values exactly, with their indices, and
rounds the others to the nearest level, with a bfloat16 scale for each block of up to 64 channels.
Pretrained models have a few activations that are thousands of times the median. Inside a block,
one of them would round all its neighbours to zero. See journal/hand-off-codec.md.
`int7` and `int6` omit the low bits of each level: see `codecs.narrowing`.
"""

from collections.abc import Sequence

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs import hand_off_definition as definition
from stagewise.codecs import hand_off_kernels as kernels
from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.errors import check_payload_size
from stagewise.codecs.float_encoder import (
    download_payloads,
    encode_floats_with_kernel,
    encode_floats_with_torch,
)
from stagewise.codecs.floats import CPU_DEVICE, FLOAT_RELATIVE_ERRORS, FLOAT_TYPES, widen_bfloat16
from stagewise.codecs.hand_off_format import RecordFormat
from stagewise.codecs.hand_off_kernels import MAX_BLOCK_SIZE, EncodedHandOffs

HandOffs = Tensor | EncodedHandOffs
"""A batch, decoded or not. Token IDs and losses are always tensors."""

ELEMENTS_PER_OUTLIER = 256
MAX_LEVEL_MAGNITUDE = 128
BIT_COUNTS = {"int8": 8, "int7": 7, "int6": 6}
RELATIVE_ERRORS = {**FLOAT_RELATIVE_ERRORS, "int8": 0.74 / 127, "int7": 0.0117, "int6": 0.0237}


class HandOffCodec:
    """Encodes [batch, token_count, hidden_size] tensors. Instances are immutable and thread-safe.

    `relative_error` is the RMS of the noise divided by the RMS of a Gaussian signal.
    """

    def __init__(self, name: str, token_count: int, hidden_size: int) -> None:
        self.name = name
        self._shape = (token_count, hidden_size)
        self._element_count = token_count * hidden_size
        if name not in RELATIVE_ERRORS:
            raise ValueError(f"unknown hand-off codec {name!r}")
        self.relative_error = RELATIVE_ERRORS[name]
        self.level_step = 256 >> BIT_COUNTS.get(name, 8)
        """Above 1 if the codec dithers."""
        if name in FLOAT_TYPES:
            self.payload_size = self._element_count * FLOAT_TYPES[name].itemsize
            return
        block_size = select_block_size(hidden_size, MAX_BLOCK_SIZE)
        self._block_shape = (self._element_count // block_size, block_size)
        self._outlier_count = max(self._element_count // ELEMENTS_PER_OUTLIER, 1)
        self.format = RecordFormat(self._block_shape, self._outlier_count, BIT_COUNTS[name])
        self.record_type = self.format.payload_type
        """The fields of a payload."""
        self.payload_size = self.record_type.itemsize

    def encode(self, tensors: Tensor) -> list[bytes]:
        """Return one payload of `payload_size` bytes for each microbatch in `tensors`.

        It is empty if a value of the microbatch is not finite, or too large for the codec.
        """
        batch_size, *shape = tensors.shape
        if tuple(shape) != self._shape:
            raise ValueError(f"tensors have shape {tuple(tensors.shape)}, expected {self._shape}")
        if not batch_size:
            return []
        if not tensors.is_cpu or tensors.dtype != torch.float32:
            return self.encode_with_torch(tensors)
        values = np.ascontiguousarray(tensors.numpy(force=tensors.requires_grad))
        if self.name in FLOAT_TYPES:
            return encode_floats_with_kernel(values.reshape(batch_size, -1), self.name)
        record, max_level = np.empty(1, self.format.record_type), self.format.max_level
        fields = [record[name][0] for name in record.dtype.names or ()]
        return [
            self.format.narrow_record(record.view(np.uint8))
            if kernels.encode_record(blocks, max_level, *fields)
            else b""
            for blocks in values.reshape(-1, *self._block_shape)
        ]

    def encode_with_torch(self, tensors: Tensor) -> list[bytes]:
        """The definition of `encode`, for a batch on any device that is not empty."""
        rows = tensors.detach().float().contiguous().flatten(1)
        if self.name in FLOAT_TYPES:
            return encode_floats_with_torch(rows, self.name)
        return download_payloads(*definition.encode_rows(rows, self.format))

    def view_payloads(self, payloads: Sequence[bytes]) -> EncodedHandOffs:
        """Accept any payloads of `payload_size` bytes. A single one is usually not copied."""
        data = self._stack_payloads(payloads)
        if self.name in FLOAT_TYPES:
            return EncodedHandOffs(
                _make_read_only(data), *self._shape, FLOAT_TYPES[self.name].itemsize
            )
        data = self._sort_outliers(self.format.widen_payloads(data))
        block_size = self._block_shape[1]
        return EncodedHandOffs(
            _make_read_only(data), *self._shape, 1, block_size, self._outlier_count
        )

    def decode(self, payloads: Sequence[bytes], device: torch.device = CPU_DEVICE) -> Tensor:
        """Decode any payloads of `payload_size` bytes on `device`. The result can be non-finite."""
        if device.type != "cpu":
            return self.decode_with_torch(payloads, device)
        if self.name == "float32":
            self._check_sizes(payloads)
            shape = (len(payloads), *self._shape)
            return torch.from_numpy(np.ndarray(shape, np.float32, bytearray().join(payloads)))
        return torch.from_numpy(decode_hand_offs(self.view_payloads(payloads)))

    def decode_with_torch(self, payloads: Sequence[bytes], device: torch.device) -> Tensor:
        """The definition of `decode`, for any device."""
        if not payloads:
            return torch.empty(0, *self._shape, device=device)
        data = torch.tensor(stacked := self._stack_payloads(payloads), device=device)
        if self.name in BIT_COUNTS:
            fields = self._sort_outliers(stacked[:, : 8 * self._outlier_count].copy())
            outliers = torch.from_numpy(fields.view(np.int32)).unflatten(1, (2, -1)).to(device)
            data = definition.decode_rows(data, outliers, self.format)
        elif self.name == "bfloat16":
            data = widen_bfloat16(data)
        return data.view(torch.float32).view(-1, *self._shape)

    def measure_magnitude(self, payload: bytes) -> float:
        """Return the largest magnitude that `payload` decodes to, or NaN.

        A payload of `encode` is not decoded for that, because its largest value is an outlier.
        """
        data = np.frombuffer(payload, np.uint8)
        if self.name in FLOAT_TYPES:
            size = len(data) if self.name == "float32" else 0
            return kernels.find_max_magnitude(data[:size], data[size:], 1)
        outlier_values = data[4 * self._outlier_count : 8 * self._outlier_count]
        scales = data[8 * self._outlier_count : self.format.header_size]
        largest_outlier = kernels.find_max_magnitude(outlier_values, data[:0], 1)
        indices = data[: 4 * self._outlier_count].view("<u4")
        if (
            kernels.find_max_magnitude(data[:0], scales, MAX_LEVEL_MAGNITUDE) <= largest_outlier
            and indices[-1] < self._element_count
            and (indices[:-1] < indices[1:]).all()
        ):
            return largest_outlier
        return float(np.abs(self.decode([payload]).numpy()).max())

    def measure_dither(self, payloads: Sequence[bytes], channels: slice) -> np.ndarray:
        """Return the RMS over `channels` of the noise that dithering added to each token.

        It is independent of the values. The rest of the noise is that of `int8`.
        """
        self._check_sizes(payloads)
        codes = np.array([np.frombuffer(item, self.record_type)["scales"] for item in payloads])
        blocks, counts = np.unique_counts(
            np.arange(self._shape[1])[channels] // self._block_shape[1]
        )
        patterns = codes.reshape(len(payloads) * self._shape[0], -1)[:, blocks].astype("u4") << 16
        energies = np.square(patterns.view(np.float32), dtype=np.float64) @ (counts / counts.sum())
        return np.sqrt(energies * ((self.level_step**2 - 1) / 12)).astype(np.float32)

    def _check_sizes(self, payloads: Sequence[bytes]) -> None:
        for size in set(map(len, payloads)):
            check_payload_size(f"the {self.name} hand-off", size, self.payload_size)

    def _stack_payloads(self, payloads: Sequence[bytes]) -> np.ndarray:
        self._check_sizes(payloads)
        data = np.frombuffer(payloads[0] if len(payloads) == 1 else b"".join(payloads), np.uint8)
        return data.reshape(-1, self.payload_size)

    def _sort_outliers(self, data: np.ndarray) -> np.ndarray:
        """Return `data`, or a copy if its rows' outliers must be sorted. Indices wrap around.

        All duplicates get the value of the last one, so the order of their stores does not matter.
        """
        if kernels.are_outliers_ordered(data, self._outlier_count, self._element_count):
            return data
        for row in (data := data.copy()):
            indices, values = row[: 8 * self._outlier_count].view("<u4").reshape(2, -1)
            indices %= self._element_count
            order = indices.argsort(kind="stable")
            indices[:] = indices[order]
            values[:] = values[order[indices.searchsorted(indices, "right") - 1]]
        return data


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
