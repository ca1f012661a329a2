"""A seeded rotation of blocks of integers, after which any block is close to Gaussian.

It is `PASS_COUNT` passes of random signs, 8-point Hadamard transforms and a shuffle, so the block
size can be any multiple of 8. Hadamard transforms alone map a block with one dominant value to a
coarse lattice, which biases a quantizer. After the first pass, each pair of values is therefore
rotated by a random angle. Nothing is rounded: the result is the product with an integer matrix,
which is `GAIN` times an orthogonal one. See journal/exact-codecs.md.

Random bits come from SHAKE-128, so they do not depend on a library version or a platform.
"""

import functools
import hashlib
import math
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

RADIX = 8
PASS_COUNT = 6
MAX_BLOCK_SIZE = 128
INPUT_BITS = 13
"""If no input exceeds `2**INPUT_BITS` in magnitude, the result fits in int32."""
_COSINES = (43, 42, 38, 34, 27, 21, 11, 6)
_ANGLES = np.array(
    [(_COSINES[index], sign * _COSINES[~index]) for sign in (1, -1) for index in range(8)], np.int32
)
"""Integer vectors of equal length."""
GAIN = math.sqrt(RADIX**PASS_COUNT * (_COSINES[0] ** 2 + _COSINES[-1] ** 2))
TILE_BLOCK_COUNT = 16
"""A tile is this many consecutive blocks, transposed, so that each SIMD lane holds one block."""
SIGN_TILE_COUNT = 64


class Rotation(NamedTuple):
    """The random choices of one seed."""

    block_signs: np.ndarray
    """int8 [SIGN_TILE_COUNT, block size, TILE_BLOCK_COUNT], repeated over a tensor's tiles. Without
    them, parallel blocks would have equal errors. If all seeds shared them, the errors of all
    uploads would share a direction, which the optimizer accumulates."""
    pass_signs: np.ndarray
    """int32 [PASS_COUNT, block size]."""
    angles: np.ndarray
    """int32 [block size / 2, 2]."""


def draw_bytes(label: str, count: int) -> bytes:
    """Return `count` pseudorandom bytes that are a function of `label`."""
    return hashlib.shake_128(label.encode()).digest(count)


def _convert_to_signs(data: bytes) -> np.ndarray:
    return np.frombuffer(data, np.int8) >> 7 | 1


@functools.cache
def _create_sign_table(row_count: int) -> np.ndarray:
    data = draw_bytes("block signs", row_count * TILE_BLOCK_COUNT)
    return _convert_to_signs(data).reshape(row_count, -1)


@functools.lru_cache(maxsize=256)
def create_rotation(block_size: int, seed: int) -> Rotation:
    sign_count, row_count = PASS_COUNT * block_size, SIGN_TILE_COUNT * block_size
    data = draw_bytes(f"rotation {seed}", sign_count + block_size // 2 + 4)
    first_row = int.from_bytes(data[-4:], "little") % row_count
    block_signs = _create_sign_table(2 * row_count)[first_row : first_row + row_count]
    return Rotation(
        block_signs.reshape(SIGN_TILE_COUNT, block_size, -1),
        _convert_to_signs(data[:sign_count]).astype(np.int32).reshape(PASS_COUNT, -1),
        _ANGLES.take(np.frombuffer(data[sign_count:-4], np.uint8) % len(_ANGLES), 0),
    )


def expand_block_signs(rotation: Rotation, block_count: int, device: torch.device) -> Tensor:
    """Return int8 [block size, `block_count`]: the signs of the first blocks of a tensor."""
    signs = torch.from_numpy(rotation.block_signs).to(device).transpose(0, 1).flatten(1)
    return signs.repeat(1, -(-block_count // signs.shape[1]))[:, :block_count]


def rotate_columns(columns: Tensor, pass_signs: Tensor, angles: Tensor) -> Tensor:
    """Rotate each column of the int32 `columns` [block size, blocks]."""
    for index, signs in enumerate(pass_signs):
        columns = _apply_hadamard_pass(columns * signs[:, None])
        if index == 0:
            (first, second), (cosines, sines) = columns.chunk(2), angles.chunk(2, 1)
            pairs = first * cosines + second * sines, first * sines - second * cosines
            columns = torch.stack(pairs, 1).flatten(0, 1)
    return columns


def _apply_hadamard_pass(columns: Tensor) -> Tensor:
    """Transform the rows `i + j * len(columns) / RADIX` into the rows `i * RADIX + j`."""
    source, target = columns.contiguous(), columns.new_empty(columns.shape)
    for group_count in (1, 2, 4):
        first, second = source.view(group_count, 2, -1).unbind(1)
        sums, differences = target.view(group_count, 2, -1).unbind(1)
        torch.add(first, second, out=sums)
        torch.sub(first, second, out=differences)
        source, target = target, source
    return source.unflatten(0, (RADIX, -1)).transpose(0, 1).flatten(0, 1)
