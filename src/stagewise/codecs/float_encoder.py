"""The canonical `float32` and `bfloat16` payloads of a worker's results.

Subnormals and -0.0 become 0.0, and bfloat16 rounds to the nearest even value.
"""

import numpy as np
import torch
from numba import int32, intp, types, uint8
from torch import Tensor

from stagewise.codecs.floats import FLOAT_TYPES, MAGNITUDE_MASK, MIN_NORMAL_BITS, OVERFLOW_BITS
from stagewise.jit import compile_kernel, create_input_type
from stagewise.numerics.devices import copy_to_host


@compile_kernel(types.boolean(create_input_type(int32), intp, uint8[::1]))
def _encode_row(patterns: np.ndarray, overflow_bits: int, payload: np.ndarray) -> bool:
    peak = np.int32(0)
    if len(payload) == 4 * len(patterns):
        words = payload.view(np.int32)
        for index in range(len(patterns)):
            magnitude = np.int32(patterns[index] & MAGNITUDE_MASK)
            words[index] = patterns[index] if magnitude >= MIN_NORMAL_BITS else 0
            peak = max(peak, magnitude)
    else:
        halves = payload.view(np.int16)
        for index in range(len(patterns)):
            magnitude = np.int32(patterns[index] & MAGNITUDE_MASK)
            rounded = patterns[index] + 0x7FFF + (patterns[index] >> 16 & 1) >> 16
            halves[index] = rounded if magnitude >= MIN_NORMAL_BITS else 0
            peak = max(peak, magnitude)
    return bool(peak < overflow_bits)


def encode_floats_with_kernel(rows: np.ndarray, name: str) -> list[bytes]:
    """Return the result of `encode_floats_with_torch`."""
    payload = np.empty(rows.shape[1] * FLOAT_TYPES[name].itemsize, np.uint8)
    return [
        payload.tobytes() if _encode_row(patterns, OVERFLOW_BITS[name], payload) else b""
        for patterns in rows.view(np.int32)
    ]


def encode_floats_with_torch(rows: Tensor, name: str) -> list[bytes]:
    """Return the payload of each of the float32 `rows`. It is empty unless it would be finite."""
    magnitudes = rows.view(torch.int32) & MAGNITUDE_MASK
    values = rows.masked_fill(magnitudes < MIN_NORMAL_BITS, 0).to(FLOAT_TYPES[name])
    return download_payloads([values], magnitudes.amax(1) < OVERFLOW_BITS[name])


def download_payloads(fields: list[Tensor], is_finite: Tensor) -> list[bytes]:
    """Return the bytes of each row of `fields`, or none unless it `is_finite`, in one transfer."""
    columns = [field.contiguous().view(torch.uint8) for field in (*fields, is_finite[:, None])]
    rows = copy_to_host(torch.cat(columns, 1)).numpy()
    return [row[:-1].tobytes() if row[-1] else b"" for row in rows]
