"""Little-endian float32 and bfloat16 encodings of tensors."""

import numpy as np
import torch
from torch import Tensor

FLOAT_TYPES = {"float32": torch.float32, "bfloat16": torch.bfloat16}
FLOAT_RELATIVE_ERRORS = {"float32": 0.0, "bfloat16": 0.0017}
"""RMS of the rounding error divided by RMS of the signal."""


def view_bytes(values: Tensor) -> memoryview:
    """Return the bytes of a tensor. A contiguous CPU tensor is not copied."""
    return values.detach().cpu().contiguous().view(-1).view(torch.uint8).numpy().data


def copy_to_tensor(payload: bytes | memoryview, dtype: torch.dtype) -> Tensor:
    """Copy a read-only, possibly unaligned buffer into a new one-dimensional tensor."""
    return torch.from_numpy(np.frombuffer(payload, np.uint8).copy()).view(dtype)


def allocate_floats(count: int) -> Tensor:
    """Return an uninitialized float32 tensor. NumPy requests huge pages for large arrays."""
    return torch.from_numpy(np.empty(count, np.float32))


def encode_floats(values: Tensor, name: str) -> bytes:
    """Round `values` to the nearest even value of the type `name` and serialize them."""
    return bytes(view_bytes(values.to(FLOAT_TYPES[name])))


def decode_floats(payload: bytes | memoryview, name: str) -> Tensor:
    """Return the one-dimensional float32 tensor that `encode_floats` serialized."""
    return copy_to_tensor(payload, FLOAT_TYPES[name]).float()
