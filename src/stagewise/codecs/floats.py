"""Little-endian float32 and bfloat16 encodings of tensors, and the bit patterns of float32.

The bit patterns of non-negative floats order as integers, with NaN above infinity. The codecs
compare magnitudes in that form, which no floating-point mode affects.
"""

import numpy as np
import torch
from torch import Tensor

from stagewise.protocol.parts import Buffer

FLOAT_TYPES = {"float32": torch.float32, "bfloat16": torch.bfloat16}
FLOAT_RELATIVE_ERRORS = {"float32": 0.0, "bfloat16": 0.0017}
"""RMS of the rounding error divided by RMS of the signal."""
MANTISSA_BITS = 23
MAGNITUDE_MASK, INFINITY_BITS, QUIET_NAN_BITS = 0x7FFFFFFF, 0x7F800000, 0x7FC00000
MIN_NORMAL_BITS = 1 << MANTISSA_BITS
OVERFLOW_BITS = {"float32": INFINITY_BITS, "bfloat16": 0x7F7F8000}
"""The smallest magnitude that the type cannot represent finitely."""
CPU_DEVICE = torch.device("cpu")


def view_bytes(values: Tensor) -> memoryview:
    """Return the bytes of a tensor. A contiguous CPU tensor is not copied."""
    if values.dtype == torch.bfloat16:
        values = values.view(torch.uint16)
    # Each torch operation takes microseconds, which shows on small hand-offs.
    array = values.numpy(force=values.requires_grad or not values.is_cpu)
    return array.ravel().view(np.uint8).data


def decode_floats(payload: Buffer, name: str) -> Tensor:
    """Return the values of the type `name` in `payload` as a one-dimensional float32 tensor."""
    # The copy makes a read-only, possibly unaligned `payload` usable as a tensor.
    data = np.frombuffer(payload, np.uint8).copy()
    return torch.from_numpy(data).view(FLOAT_TYPES[name]).float()


def widen_bfloat16(data: Tensor) -> Tensor:
    """Return the float32 bit patterns, as int32, of the bfloat16 values in the bytes `data`."""
    return data.view(torch.int16).int() << 16
