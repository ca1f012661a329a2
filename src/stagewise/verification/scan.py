"""The inspection's passes over hand-offs at their full width.

Each pass decodes a few tokens at a time, so no decoded tensor leaves the cache.
"""

import numpy as np
from numba import float32, float64, types

from stagewise.codecs.hand_off_kernels import (
    Encoded,
    EncodedHandOffs,
    decode_tile,
    find_block_maxima,
)
from stagewise.jit import compile_kernel
from stagewise.numerics.float_matmul import allocate_padded
from stagewise.numerics.vectors import LANE_COUNT
from stagewise.verification.linear_algebra import (
    VECTOR_MATH,
    Matrix,
    Vector,
    fold_columns,
    sum_squares,
)

L1_TILE_SIZE = 8192


@compile_kernel(float32[:, ::1](Encoded, types.intp))
def _allocate_tile(hand_offs: EncodedHandOffs, size: int) -> np.ndarray:
    token_count = min(max(size // hand_offs.hidden_size, 1), hand_offs.token_count)
    size = token_count * hand_offs.hidden_size
    return (
        allocate_padded(-(-size // LANE_COUNT), LANE_COUNT)
        .reshape(-1)[:size]
        .reshape(token_count, hand_offs.hidden_size)
    )


@compile_kernel(
    types.Tuple((float32[:, :, ::1], float32[:, ::1]))(Encoded, Vector, types.intp, types.intp),
    fastmath=VECTOR_MATH,
)
def fold_tokens(
    hand_offs: EncodedHandOffs, multipliers: np.ndarray, width: int, block_size: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return the count sketch [batch, tokens, width], which has channel `c` in column `c % width`.

    Also return [batch, tokens]: the mean square of the largest magnitudes of a token's blocks, or
    zeros if `block_size` is 0.
    """
    batch_size, token_count = len(hand_offs.payloads), hand_offs.token_count
    rows = np.empty((batch_size, token_count, width), np.float32)
    peak_squares = np.zeros((batch_size, token_count), np.float32)
    buffer = _allocate_tile(hand_offs, L1_TILE_SIZE)
    for index in range(batch_size):
        for start in range(0, token_count, len(buffer)):
            tile = buffer[: token_count - start]
            decode_tile(hand_offs, index, start, tile)
            fold_columns(tile, multipliers.reshape(1, -1), rows[index, start:])
            if block_size:
                peaks = find_block_maxima(tile.reshape(-1, block_size)).reshape(len(tile), -1)
                for token in range(len(tile)):
                    peak_squares[index, start + token] = sum_squares(peaks[token]) / peaks.shape[1]
    return rows, peak_squares


@compile_kernel(float32[:, ::1](Encoded, Encoded, Matrix, float64), fastmath=VECTOR_MATH)
def compute_mean_updates(
    references: EncodedHandOffs, outputs: EncodedHandOffs, scales: np.ndarray, factor: float
) -> np.ndarray:
    """Return [batch, hidden]: the token mean of `factor * scales * (outputs - references)`."""
    batch_size, token_count = scales.shape
    means = np.zeros((batch_size, outputs.hidden_size), np.float32)
    reference_buffer = _allocate_tile(outputs, L1_TILE_SIZE)
    output_buffer = _allocate_tile(outputs, L1_TILE_SIZE)
    for index in range(batch_size):
        for start in range(0, token_count, len(output_buffer)):
            count = min(len(output_buffer), token_count - start)
            decode_tile(references, index, start, reference_buffer[:count])
            decode_tile(outputs, index, start, output_buffer[:count])
            for token in range(count):
                weight = np.float32(scales[index, start + token] * factor / token_count)
                for channel in range(outputs.hidden_size):
                    update = output_buffer[token, channel] - reference_buffer[token, channel]
                    means[index, channel] += weight * update
    return means
