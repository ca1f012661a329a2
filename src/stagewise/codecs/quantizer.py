"""An unbiased block quantizer: random rotation, uniform levels and a correcting scale.

A rotated block is close to Gaussian whatever its original distribution, so fixed levels are close
to optimal and the noise level is known in advance. The scale `|y|^2 / <y, levels>` makes the error
orthogonal to the block, and the random rotation makes its expectation zero. No random number is
drawn per element. If a block has fewer codes than values, only that many rotated coordinates are
kept, and the same scale keeps the estimate unbiased. See journal/gradient-codec.md.

The rotation runs in int16, on tiles of blocks that stay in the L1 cache. Its rounding adds an error
of 0.02%, against the 0.9% of the finest levels.
"""

import functools
import math

import numpy as np

from stagewise.codecs.blocks import CHUNK_BLOCK_COUNT, BlockPacking, pack_codes
from stagewise.codecs.rotation import create_rotation, create_signs
from stagewise.jit import compile_kernel
from stagewise.numerics.integer_matmul import multiply_rows, pack_matrix

GAUSSIAN_STEPS = {1: 1.0, 2: 0.9957, 4: 0.3352, 8: 0.0308}
"""The level spacing with the least mean squared error on a unit Gaussian, by bit count."""
TILE_BLOCK_COUNT = 32
BLOCK_NORM = 2.0**14
ROTATION_NORM = 2.0**15 - 1
"""The norms of a block and of a row of the rotation as int16. Their product fits in int32."""

_SUM_IN_ANY_ORDER = {"reassoc", "nsz", "contract"}


@functools.lru_cache(maxsize=8)
def _create_sign_table(count: int) -> np.ndarray:
    return create_signs("blocks", count).numpy().astype(np.int8)


def create_block_signs(value_count: int, seed: int) -> np.ndarray:
    """Return signs that decorrelate the errors of parallel rows of a low-rank gradient.

    They depend on `seed`. With fixed signs, the errors of all uploads share a direction, which the
    optimizer accumulates in the weights, and the scale identities then exceed their noise model.
    """
    count = CHUNK_BLOCK_COUNT * value_count
    return _create_sign_table(2 * count)[seed % count :][:count].reshape(-1, value_count)


@compile_kernel("f4(f4[::1])", fastmath=_SUM_IN_ANY_ORDER)
def _compute_norm(values: np.ndarray) -> float:
    energy = np.float32(0)
    for index in range(len(values)):
        energy += values[index] * values[index]
    return math.sqrt(energy)


@compile_kernel("f4(f4[::1], i1[::1], i2[::1])")
def _normalize_block(values: np.ndarray, signs: np.ndarray, output: np.ndarray) -> float:
    """Write `values * signs` to `output` with the norm `BLOCK_NORM`. Return the original norm."""
    norm = _compute_norm(values[: len(signs)])
    if 0 < norm < math.inf:
        factor = np.float32(BLOCK_NORM) / norm
        for index in range(len(signs)):
            value = values[index] * np.float32(signs[index]) * factor
            output[index] = np.int32(np.floor(value + np.float32(0.5)))
    return norm


@compile_kernel("f4(i4[::1], i8, i8, f4, u1[::1])", fastmath=_SUM_IN_ANY_ORDER)
def _quantize_rotated(
    rotated: np.ndarray, code_count: int, bit_count: int, inverse_step: float, codes: np.ndarray
) -> np.floating:
    """Write the codes of a rotated block. Return the block's inner product with their levels."""
    half_range, product = np.float32(1 << bit_count - 1), np.float32(0)
    for index in range(code_count):
        value = np.float32(rotated[index])
        level = min(max(np.floor(value * inverse_step), -half_range), half_range - np.float32(1))
        codes[index] = np.int32(level + half_range)
        product += value * (level + level + np.float32(1))
    return product


@compile_kernel("void(f4[::1], i1[:, ::1], i2[:, :, ::1], i8, i8, f4, u1[::1], f4[::1], i8, i8)")
def _quantize_range(
    values: np.ndarray,
    signs: np.ndarray,
    rotation: np.ndarray,
    code_count: int,
    bit_count: int,
    inverse_step: float,
    packed: np.ndarray,
    scales: np.ndarray,
    start: int,
    stop: int,
) -> None:
    value_count = signs.shape[1]
    tile = np.empty(TILE_BLOCK_COUNT * value_count + 1, np.int16)
    rotated = np.empty((TILE_BLOCK_COUNT, rotation.shape[1]), np.int32)
    codes = np.empty(CHUNK_BLOCK_COUNT * code_count, np.uint8)
    for first in range(start, stop, TILE_BLOCK_COUNT):
        row_count, first_row = min(TILE_BLOCK_COUNT, stop - first), first % CHUNK_BLOCK_COUNT
        for row in range(row_count):
            block = values[(first + row) * value_count :]
            row_signs, output = signs[first_row + row], tile[row * value_count :]
            scales[first + row] = _normalize_block(block, row_signs, output)
        multiply_rows(tile, value_count, rotation, rotated)
        for row in range(row_count):
            output = codes[(first_row + row) * code_count :]
            # A block of zeros or of non-finite values keeps its norm as its scale.
            if 0 < scales[first + row] < math.inf:
                product = _quantize_rotated(
                    rotated[row], code_count, bit_count, inverse_step, output
                )
                scales[first + row] *= BLOCK_NORM * ROTATION_NORM / product
            else:
                for index in range(code_count):
                    output[index] = 0
        if first_row + row_count == CHUNK_BLOCK_COUNT or first + row_count == stop:
            code_range = ((first - first_row) * code_count, (first + row_count) * code_count)
            pack_codes(codes, *code_range, bit_count, packed)


def quantize_blocks(
    values: np.ndarray, packing: BlockPacking, seed: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return the packed codes and the float32 scale of each block of the flat `values`."""
    value_count = len(values) // packing.block_count
    projection = create_rotation(value_count, seed).numpy()[: packing.block_size]
    rotation = pack_matrix(np.rint(projection * ROTATION_NORM).T)
    step = BLOCK_NORM * ROTATION_NORM * GAUSSIAN_STEPS[packing.bit_count] / math.sqrt(value_count)
    packed = np.empty(packing.packed_size, np.uint8)
    scales = np.empty(packing.block_count, np.float32)
    signs, sizes = create_block_signs(value_count, seed), (packing.block_size, packing.bit_count)
    operands = (values, signs, rotation, *sizes, 1 / step, packed, scales)
    packing.process_blocks(functools.partial(_quantize_range, *operands))
    return packed, scales
