"""The logged values of one step: the gradient, and Muon's direction.

A step applies the decoded values, so a replay needs neither the uploads nor Muon's matrix products,
whose bits depend on the processor. An `int8` payload has two bfloat16 bounds for each block, and
then one byte for each parameter: 8 bits of gradient under AdamW, or 4 bits of gradient and 4 bits
of direction under Muon. See journal/update-log.md.
"""

from typing import Literal, NamedTuple

import numpy as np
from numba import types

from stagewise.codecs.floats import FLOAT_TYPES, decode_floats
from stagewise.jit import compile_kernel, create_input_type

ValueType = Literal["float32", "bfloat16", "int8"]
"""Only logs of format version 1 have `bfloat16`."""
GRADIENT_FIELD, DIRECTION_FIELD = 0, 1
MAX_BLOCK_SIZE = 64
BOUND_BYTES_PER_BLOCK = 4
_MIN_BOUND_PATTERN = 0x0D000000
"""About 4e-31. The spacing of the levels is then neither 0 nor subnormal."""
_HASH_MULTIPLIER = 0x9E3779B1


@compile_kernel("void(i8, b1[::1], f4[:, ::1], u2[:, ::1], u1[:, ::1])")
def encode_range(
    field: int, muon_mask: np.ndarray, values: np.ndarray, bounds: np.ndarray, codes: np.ndarray
) -> None:
    """The gradient must be encoded before the direction."""
    indices = range(values.shape[1])
    for block in range(len(values)):
        if field == DIRECTION_FIELD and not muon_mask[block]:
            continue
        max_pattern = np.int32(_MIN_BOUND_PATTERN)
        for index in indices:
            pattern = np.float32(values[block, index]).view(np.int32)
            max_pattern = max(max_pattern, np.int32(pattern & 0x7FFFFFFF))
        bounds[block, field] = bounds[block, DIRECTION_FIELD] = (max_pattern + 0xFFFF) >> 16
        max_level = np.float32(7 if muon_mask[block] else 127)
        gain = max_level / np.uint32(bounds[block, field] << 16).view(np.float32)
        if field == DIRECTION_FIELD:
            for index in indices:
                level = np.rint(values[block, index] * gain)
                codes[block, index] |= np.int32(level + max_level) << 4
            continue
        # Stochastic rounding keeps the mean of small values beside a large one.
        for index in indices:
            value = np.float32(values[block, index])
            random_bits = np.int32(np.uint32(value.view(np.uint32) * _HASH_MULTIPLIER) >> 16)
            level = np.floor(value * gain + np.float32(random_bits) * np.float32(2**-16))
            codes[block, index] = np.int32(min(max(level, -max_level), max_level) + max_level)


@compile_kernel(
    types.void(
        *(types.int64, types.boolean[::1], types.float32[:, ::1], types.uint16[:, ::1]),
        create_input_type(types.uint8, 2),
    )
)
def decode_range(
    field: int, muon_mask: np.ndarray, values: np.ndarray, bounds: np.ndarray, codes: np.ndarray
) -> None:
    for block in range(len(values)):
        if field == DIRECTION_FIELD and not muon_mask[block]:
            continue
        max_level = 7 if muon_mask[block] else 127
        spacing = np.uint32(bounds[block, field] << 16).view(np.float32) / np.float32(max_level)
        for index in range(values.shape[1]):
            code = codes[block, index] >> 4 if field == DIRECTION_FIELD else codes[block, index]
            level = np.int32((code & 2 * max_level + 1) - max_level)
            values[block, index] = np.float32(level) * spacing


class LoggedFields(NamedTuple):
    """By block. Either `bounds` and `codes`, or `gradient` and `direction`, have no columns."""

    muon_mask: np.ndarray
    bounds: np.ndarray
    codes: np.ndarray
    gradient: np.ndarray
    direction: np.ndarray


class UpdateCodec:
    """The arrangement of the fields in a payload."""

    def __init__(self, value_type: ValueType, muon_mask: np.ndarray, value_count: int) -> None:
        self.value_type = value_type
        self._muon_mask = muon_mask
        self._field_count = 2 if muon_mask.any() else 1
        if value_type == "int8":
            self.payload_size = BOUND_BYTES_PER_BLOCK * len(muon_mask) + value_count
        else:
            self.payload_size = self._field_count * FLOAT_TYPES[value_type].itemsize * value_count

    def view_fields(self, payload: np.ndarray) -> LoggedFields:
        """`payload` is an aligned uint8 array, of the type `int8` or `float32`."""
        if self.value_type != "int8":
            return self._split_floats(payload.view(np.float32))
        mask = self._muon_mask
        bounds, codes = np.split(payload, [BOUND_BYTES_PER_BLOCK * len(mask)])
        fields = bounds.view(np.uint16).reshape(-1, 2), codes.reshape(len(mask), -1)
        return LoggedFields(mask, *fields, *[np.empty((len(mask), 0), np.float32)] * 2)

    def read_fields(self, payload: memoryview) -> LoggedFields:
        """Like `view_fields`, for a payload in a log, which may be unaligned."""
        if self.value_type != "int8":
            return self._split_floats(decode_floats(payload, self.value_type).numpy())
        fields = self.view_fields(np.frombuffer(payload, np.uint8))
        return fields._replace(bounds=fields.bounds.copy())

    def _split_floats(self, values: np.ndarray) -> LoggedFields:
        shape = len(self._muon_mask), 0
        bounds, codes, absent = (
            np.empty(shape, item) for item in (np.uint16, np.uint8, np.float32)
        )
        gradient, *rest = values.reshape(self._field_count, shape[0], -1)
        return LoggedFields(self._muon_mask, bounds, codes, gradient, rest[0] if rest else absent)
