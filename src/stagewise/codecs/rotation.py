"""Pseudorandom orthogonal matrices and signs that both peers derive from a seed.

Random bits come from SHAKE-128, so they do not depend on a library version or a platform.
"""

import functools
import hashlib
import math

import numpy as np
import torch
from torch import Tensor

from stagewise.numerics.torch_matmul import multiply_matrices


def create_signs(label: str, count: int) -> Tensor:
    """Return `count` float32 values of +1 or -1 that are a function of `label`."""
    digest = hashlib.shake_128(label.encode()).digest(-(-count // 8))
    bits = np.unpackbits(np.frombuffer(digest, np.uint8), count=count)
    return torch.from_numpy(bits.astype(np.float32) * 2 - 1)


@functools.cache
def _create_hartley_matrix(size: int) -> Tensor:
    """Return the orthonormal discrete Hartley transform, which exists for every `size`."""
    indices = torch.arange(size, dtype=torch.float64)
    angles = torch.outer(indices, indices) * (2 * math.pi / size)
    return ((angles.cos() + angles.sin()) / math.sqrt(size)).float()


def create_rotation(size: int, seed: int) -> Tensor:
    """Return a [size, size] orthogonal matrix that approximates a uniformly random rotation.

    The matrix is three rounds of sign flips and a Hartley transform. One round does not randomize
    a sparse vector, and a QR decomposition costs more than encoding a small stage.
    """
    signs = create_signs(f"rotation {seed}", 3 * size).view(3, size, 1)
    first, second, third = signs * _create_hartley_matrix(size)
    return multiply_matrices(multiply_matrices(first, second), third)
