"""Little-endian float32 and bfloat16 encodings of tensors."""

import numpy as np
import torch
from torch import Tensor

from stagewise.protocol.parts import Buffer

FLOAT_TYPES = {"float32": torch.float32, "bfloat16": torch.bfloat16}
FLOAT_RELATIVE_ERRORS = {"float32": 0.0, "bfloat16": 0.0017}
"""RMS of the rounding error divided by RMS of the signal."""


def view_bytes(values: Tensor) -> memoryview:
    """Return the bytes of a tensor. A contiguous CPU tensor is not copied."""
    if values.dtype == torch.bfloat16:
        values = values.view(torch.uint16)
    # Each torch operation takes microseconds, which shows on small hand-offs.
    array = values.numpy(force=values.requires_grad or not values.is_cpu)
    return array.ravel().view(np.uint8).data


def encode_floats(values: Tensor, name: str) -> bytes:
    """Round `values` to the nearest even value of the type `name` and serialize them."""
    return bytes(view_bytes(values.to(FLOAT_TYPES[name])))


def decode_floats(payload: Buffer, name: str) -> Tensor:
    """Return the one-dimensional float32 tensor that `encode_floats` serialized."""
    # The copy makes a read-only, possibly unaligned `payload` usable as a tensor.
    data = np.frombuffer(payload, np.uint8).copy()
    return torch.from_numpy(data).view(FLOAT_TYPES[name]).float()


def compute_bfloat16_radii(centers: np.ndarray) -> np.ndarray:
    """Return half the spacing of bfloat16 at each of the float32 `centers`."""
    powers = np.maximum(centers.view(np.int32) & 0x7F800000, 0x00800000).view(np.float32)
    return powers * np.float32(2**-8)
