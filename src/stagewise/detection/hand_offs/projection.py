"""Multiplies hand-offs by a dense matrix with orthonormal columns, without decoding them in full.

The matrix is the product of a matrix of small integers and a square factor. The levels of a
hand-off are multiplied by the integers, which is exact, and faster than a float32 product. For
`int6`, the integers are rotated like its blocks. See journal/inspection-kernels.md.
"""

from typing import NamedTuple

import numpy as np
from numba import float32, int8, int16, types

from stagewise.codecs.blocks import select_block_size
from stagewise.codecs.hadamard import rotate_values, select_group_size
from stagewise.codecs.hand_off_kernels import (
    MAX_BLOCK_SIZE,
    Encoded,
    EncodedHandOffs,
    view_int8_tokens,
)
from stagewise.detection.hand_offs.linear_algebra import VECTOR_MATH, accumulate_product
from stagewise.jit import compile_kernel
from stagewise.numerics.float_matmul import (
    PANEL_WIDTH,
    allocate_padded,
    copy_columns,
    multiply_panel,
)
from stagewise.numerics.integer_matmul import ROW_MULTIPLE, multiply_rows, pack_matrix
from stagewise.numerics.vectors import LANE_COUNT, load_vector, store_vector

WIDTH = 64
"""A multiple of `PANEL_WIDTH` and of `integer_matmul.COLUMN_MULTIPLE`."""
LEVEL_TILE_TOKEN_COUNT = 8 * ROW_MULTIPLE
ROW_PADDING = 32
"""In values. Rows whose distance is a power of two would compete for the same cache sets."""
FLOAT_TILE_TOKEN_COUNT = 48
"""A multiple of the row count of a register tile, with and without AVX-512."""
FLOAT_TILE_DEPTH = 256
"""This many rows of one panel stay in the L1 cache."""


class Projection(NamedTuple):
    """The matrix `(2 * entries + 1) @ factor`, of shape [hidden, WIDTH]."""

    entries: np.ndarray
    factor: np.ndarray
    integer_blocks: np.ndarray
    """`pack_matrix` of `2 * entries + 1`, for the channels of each block of the `int8` codec."""
    rotated_blocks: np.ndarray
    """The same for `int6`."""
    panels: np.ndarray
    """[WIDTH / PANEL_WIDTH, hidden, PANEL_WIDTH]: the whole matrix in float32."""


_ProjectionType = types.NamedTuple(
    [int8[:, ::1], float32[:, ::1], *[int16[:, :, :, ::1]] * 2, float32[:, :, ::1]], Projection
)


def _pack_blocks(integers: np.ndarray, block_size: int) -> np.ndarray:
    padded = np.pad(integers.reshape(-1, block_size, WIDTH), ((0, 0), (0, block_size % 2), (0, 0)))
    return pack_matrix(padded.reshape(-1, WIDTH)).reshape(len(padded), -1, WIDTH, 2)


def orthonormalize_bytes(entries: np.ndarray) -> Projection:
    """Return an orthonormal basis of the columns of the uint8 `entries` minus 127.5."""
    integers = 2.0 * entries - 255
    # The Cholesky factor is unique, unlike the signs of a QR decomposition.
    lower = np.linalg.cholesky(integers.T @ integers)
    matrix = np.ascontiguousarray(np.linalg.solve(lower, integers.T).T, np.float32)
    panels = allocate_padded(matrix.size // PANEL_WIDTH, PANEL_WIDTH)[: matrix.size // PANEL_WIDTH]
    np.concatenate(np.hsplit(matrix, WIDTH // PANEL_WIDTH), out=panels)
    block_size = select_block_size(len(entries), MAX_BLOCK_SIZE)
    group_size = select_group_size(block_size)
    rotated = np.ascontiguousarray(group_size * integers.T, np.float32)
    rotate_values(rotated.reshape(-1), group_size)
    return Projection(
        (integers // 2).astype(np.int8),
        np.ascontiguousarray(np.linalg.inv(lower).T, np.float32),
        _pack_blocks(integers, block_size),
        _pack_blocks(rotated.T, block_size),
        panels.reshape(-1, len(matrix), PANEL_WIDTH),
    )


@compile_kernel()
def project_floats(values: np.ndarray, panels: np.ndarray, rows: np.ndarray) -> None:
    """Add the projection of float32 or bfloat16 `values` [tokens, hidden] to `rows`."""
    token_count, hidden_size = values.shape
    buffer = allocate_padded(FLOAT_TILE_TOKEN_COUNT, FLOAT_TILE_DEPTH + LANE_COUNT)
    for first_token in range(0, token_count, FLOAT_TILE_TOKEN_COUNT):
        tokens = slice(first_token, first_token + FLOAT_TILE_TOKEN_COUNT)
        output = rows[tokens]
        tile = buffer[: len(output)]
        for start in range(0, hidden_size, FLOAT_TILE_DEPTH):
            depth = min(FLOAT_TILE_DEPTH, hidden_size - start)
            copy_columns(tile, values[tokens], start)
            for panel in range(len(panels)):
                right, column = panels[panel, start:], panel * PANEL_WIDTH
                multiply_panel(output, tile, right, column, 0, 0, depth, accumulates=True)


@compile_kernel(
    types.void(Encoded, types.intp, types.intp, _ProjectionType, int16[:, ::1], float32[:, ::1]),
    fastmath=VECTOR_MATH,
)
def _project_levels(
    hand_offs: EncodedHandOffs,
    index: int,
    first_token: int,
    projection: Projection,
    tile: np.ndarray,
    rows: np.ndarray,
) -> None:
    """Add the projection of the integer tokens from `first_token` on to `rows`."""
    hidden_size, token_count, entries = hand_offs.hidden_size, len(rows), projection.entries
    indices, outliers, scales, blocks = view_int8_tokens(hand_offs, index, first_token, token_count)
    levels = blocks.reshape(token_count, hidden_size)
    for token in range(token_count):
        for column in range(hidden_size):
            tile[token, column] = levels[token, column]
    sums = allocate_padded(token_count, WIDTH)
    for outlier in range(len(indices)):
        # As in `decode_tile`, an outlier replaces an unrotated level, and duplicates count once.
        if outlier + 1 == len(indices) or indices[outlier + 1] != indices[outlier]:
            offset = np.uint32(indices[outlier] - first_token * hidden_size)
            row, channel = offset // np.uint32(hidden_size), offset % np.uint32(hidden_size)
            if not hand_offs.rotation_size:
                tile[row, channel] = 0
            for column in range(0, WIDTH, LANE_COUNT):
                integers = load_vector(entries, channel, column, LANE_COUNT) * 2.0 + 1.0
                total = load_vector(sums, row, column, LANE_COUNT) + integers * outliers[outlier]
                store_vector(sums, row, column, LANE_COUNT, total)
    products = np.empty((token_count + -token_count % ROW_MULTIPLE, WIDTH), np.int32)
    matrices = projection.rotated_blocks if hand_offs.rotation_size else projection.integer_blocks
    block_count = len(matrices)
    for block in range(block_count):
        left = tile.reshape(-1)[block * hand_offs.block_size :]
        multiply_rows(left, tile.shape[1], matrices[block], products)
        for token in range(token_count):
            scale = np.uint32(scales[token * block_count + block] << 16).view(np.float32)
            for column in range(WIDTH):
                sums[token, column] += scale * np.float32(products[token, column])
    accumulate_product(sums[:token_count], projection.factor, rows)


@compile_kernel(float32[:, :, ::1](Encoded, _ProjectionType))
def project_tokens(hand_offs: EncodedHandOffs, projection: Projection) -> np.ndarray:
    """Return the product [batch, tokens, WIDTH] of `hand_offs` and `projection`."""
    payloads, token_count, hidden_size, value_size = hand_offs[:4]
    rows = np.zeros((len(payloads), token_count, WIDTH), np.float32)
    for index in range(len(payloads)):
        if value_size == 4:
            floats = payloads[index].view(np.float32).reshape(token_count, hidden_size)
            project_floats(floats, projection.panels, rows[index])
        elif value_size == 2:
            codes = payloads[index].view(np.uint16).reshape(token_count, hidden_size)
            project_floats(codes, projection.panels, rows[index])
        else:
            tile = np.zeros((LEVEL_TILE_TOKEN_COUNT, hidden_size + ROW_PADDING), np.int16)
            for start in range(0, token_count, len(tile)):
                output = rows[index, start : start + len(tile)]
                _project_levels(hand_offs, index, start, projection, tile, output)
    return rows
