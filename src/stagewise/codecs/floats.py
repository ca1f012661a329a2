"""Little-endian float32 and bfloat16 encodings of tensors."""

from collections.abc import Iterable

import numpy as np
import torch
from torch import Tensor

from stagewise.model.buffers import allocate_bytes
from stagewise.model.parallel import map_row_ranges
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


def copy_to_tensor(payload: Buffer, dtype: torch.dtype) -> Tensor:
    """Copy a read-only, possibly unaligned buffer into a new one-dimensional tensor."""
    return torch.from_numpy(np.frombuffer(payload, np.uint8).copy()).view(dtype)


def concatenate_buffers(buffers: Iterable[Buffer]) -> memoryview:
    """Like `bytes.join`, but other threads run during the copy."""
    parts = [np.frombuffer(buffer, np.uint8) for buffer in buffers]
    result, offset = allocate_bytes(sum(map(len, parts))), 0
    for part in parts:
        map_row_ranges(np.copyto, result[offset : offset + len(part)], part)
        offset += len(part)
    return result.data


def encode_floats(values: Tensor, name: str) -> bytes:
    """Round `values` to the nearest even value of the type `name` and serialize them."""
    return bytes(view_bytes(values.to(FLOAT_TYPES[name])))


def decode_floats(payload: Buffer, name: str) -> Tensor:
    """Return the one-dimensional float32 tensor that `encode_floats` serialized."""
    return copy_to_tensor(payload, FLOAT_TYPES[name]).float()
