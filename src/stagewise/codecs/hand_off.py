"""The encoding of activations and activation gradients, one payload for each microbatch.

An integer codec stores the largest values of a microbatch in float32, with their indices, and
rounds the others with a bfloat16 scale for each block of up to 64 channels. Pretrained models have
a few activations that are thousands of times the median. Inside a block, one of them would round
all its neighbours to zero. See journal/hand-off-codec.md.

`int8` rounds to the nearest level. `int6` rotates each block, dithers, and widens the step of a
block whose update is large, which bounds the size of a compressed result.
See journal/update-relative-steps.md.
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
from stagewise.codecs.narrowing import NOISE_VARIANCE

HandOffs = Tensor | EncodedHandOffs
"""A batch, decoded or not. Token IDs and losses are always tensors."""

ELEMENTS_PER_OUTLIER = {"int8": 256, "int6": 512}
INTEGER_CODECS = tuple(ELEMENTS_PER_OUTLIER)
MAX_LEVEL_MAGNITUDE = 128
RELATIVE_ERRORS = {**FLOAT_RELATIVE_ERRORS, "int8": 0.74 / 127, "int6": 0.0245}
_NO_OPERAND = np.empty(0, np.float32)


class HandOffCodec:
    """Encodes [batch, token_count, hidden_size] tensors. Instances are immutable and thread-safe.

    `relative_error` is the RMS of the noise divided by the RMS of a Gaussian signal, at the
    finest step.
    """

    def __init__(self, name: str, token_count: int, hidden_size: int) -> None:
        self.name = name
        self._shape = (token_count, hidden_size)
        self._element_count = token_count * hidden_size
        if name not in RELATIVE_ERRORS:
            raise ValueError(f"unknown hand-off codec {name!r}")
        self.relative_error, self.has_dither = RELATIVE_ERRORS[name], name == "int6"
        if name in FLOAT_TYPES:
            self.payload_size = self._element_count * FLOAT_TYPES[name].itemsize
            return
        block_size = select_block_size(hidden_size, MAX_BLOCK_SIZE)
        self._block_shape = (self._element_count // block_size, block_size)
        self._outlier_count = max(self._element_count // ELEMENTS_PER_OUTLIER[name], 1)
        self.format = RecordFormat(self._block_shape, self._outlier_count, self.has_dither)
        self.record_type = self.format.payload_type
        """The fields of a payload."""
        self.payload_size = self.record_type.itemsize

    def encode(
        self, tensors: Tensor, operands: Tensor | None = None, update_factor: int = 1
    ) -> list[bytes]:
        """Return one payload of `payload_size` bytes for each microbatch in `tensors`.

        It is empty if a value of the microbatch is not finite, or too large for the codec.
        The levels of an `int6` block span at least `update_factor` times its update: the smaller of
        the block and its difference from `operands`. The decoder does not need `operands`.
        """
        if operands is not None and operands.shape != tensors.shape:
            raise ValueError(f"operands have shape {operands.shape}, expected {tensors.shape}")
        batch_size, *shape = tensors.shape
        if tuple(shape) != self._shape:
            raise ValueError(f"tensors have shape {tuple(tensors.shape)}, expected {self._shape}")
        if not batch_size:
            return []
        if not tensors.is_cpu or tensors.dtype != torch.float32:
            return self.encode_with_torch(tensors, operands, update_factor)
        rows = _view_rows(tensors)
        if self.name in FLOAT_TYPES:
            return encode_floats_with_kernel(rows, self.name)
        record = np.empty(self.format.record_type.itemsize, np.uint8)
        arguments = update_factor, self.format.rotation_size, *self.format.view_fields(record)
        operand_rows = [_NO_OPERAND] * batch_size if operands is None else _view_rows(operands)
        return [
            self.format.narrow_record(record) if kernels.encode_record(*pair, *arguments) else b""
            for pair in zip(rows, operand_rows, strict=True)
        ]

    def encode_with_torch(
        self, tensors: Tensor, operands: Tensor | None = None, update_factor: int = 1
    ) -> list[bytes]:
        """The definition of `encode`, for a batch on any device that is not empty."""
        rows = tensors.detach().float().contiguous().flatten(1)
        if self.name in FLOAT_TYPES:
            return encode_floats_with_torch(rows, self.name)
        if operands is not None:
            operands = operands.detach().to(rows).flatten(1)
        fields = definition.encode_rows(rows, operands, update_factor, self.format)
        return download_payloads(*fields)

    def view_payloads(self, payloads: Sequence[bytes]) -> EncodedHandOffs:
        """Accept any payloads of `payload_size` bytes. A single one is usually not copied."""
        data = self._stack_payloads(payloads)
        if self.name in FLOAT_TYPES:
            return EncodedHandOffs(
                _make_read_only(data), *self._shape, FLOAT_TYPES[self.name].itemsize
            )
        data = self._sort_outliers(self.format.widen_payloads(data))
        sizes = self._block_shape[1], self._outlier_count, self.format.rotation_size
        return EncodedHandOffs(_make_read_only(data), *self._shape, 1, *sizes)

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
        if self.name in INTEGER_CODECS:
            fields = self._sort_outliers(stacked[:, : 8 * self._outlier_count].copy())
            outliers = torch.from_numpy(fields.view(np.int32)).unflatten(1, (2, -1)).to(device)
            data = definition.decode_rows(data, outliers, self.format)
        elif self.name == "bfloat16":
            data = widen_bfloat16(data)
        return data.view(torch.float32).view(-1, *self._shape)

    def measure_magnitude(self, payload: bytes) -> float:
        """Return the largest magnitude that `payload` decodes to, or NaN.

        A payload of `encode` is not decoded for that, because its largest value is an outlier.
        For `int6` the result is an upper bound, which follows from the outliers and the scales.
        """
        data = np.frombuffer(payload, np.uint8)
        if self.name in FLOAT_TYPES:
            size = len(data) if self.name == "float32" else 0
            return kernels.find_max_magnitude(data[:size], data[size:], 1)
        outlier_values = data[4 * self._outlier_count : 8 * self._outlier_count]
        scales = data[8 * self._outlier_count : self.format.header_size]
        largest_outlier = kernels.find_max_magnitude(outlier_values, data[:0], 1)
        max_sum = MAX_LEVEL_MAGNITUDE * (self.format.rotation_size or 1)
        largest_level = kernels.find_max_magnitude(data[:0], scales, max_sum)
        if self.format.is_narrow:
            return float(largest_outlier + largest_level)
        indices = data[: 4 * self._outlier_count].view("<u4")
        if (
            largest_level <= largest_outlier
            and indices[-1] < self._element_count
            and (indices[:-1] < indices[1:]).all()
        ):
            return largest_outlier
        return float(np.abs(self.decode([payload]).numpy()).max())

    def measure_dither(self, payloads: Sequence[bytes], channels: slice) -> np.ndarray:
        """Return the RMS over `channels` of each token's noise in `int6` payloads.

        Its mean is zero, and it is uncorrelated except between equal payloads. Their variance is
        multiplied by their number, so that a sum over all tokens has the right variance.
        """
        self._check_sizes(payloads)
        headers = [bytes(item[: self.format.header_size]) for item in payloads]
        copy_counts = np.repeat(list(map(headers.count, headers)), self._shape[0])
        codes = np.array([np.frombuffer(item, self.record_type)["scales"] for item in payloads])
        blocks, counts = np.unique_counts(
            np.arange(self._shape[1])[channels] // self._block_shape[1]
        )
        patterns = codes.reshape(len(payloads) * self._shape[0], -1)[:, blocks].astype("u4") << 16
        energies = np.square(patterns.view(np.float32), dtype=np.float64) @ (counts / counts.sum())
        energies *= copy_counts * (NOISE_VARIANCE * self.format.rotation_size)
        return np.sqrt(energies).astype(np.float32)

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


def _view_rows(tensors: Tensor) -> np.ndarray:
    values = np.ascontiguousarray(tensors.numpy(force=tensors.requires_grad))
    return values.reshape(len(values), -1)


def _make_read_only(data: np.ndarray) -> np.ndarray:
    """The kernels are compiled only for read-only payloads."""
    data.setflags(write=False)
    return data
