"""The loops of the hand-off codec. Their results are bit-exact on every CPU.

The bit patterns of non-negative floats order as integers, with NaN above infinity. Magnitudes are
compared in that form, which vectorizes and propagates NaN.
"""

from typing import NamedTuple

import numpy as np
from numba import float32, int8, int32, types, uint16, uint32

from stagewise.jit import compile_kernel, create_input_type

MAX_LEVEL = 127

_MAGNITUDE_MASK = 0x7FFFFFFF


class EncodedHandOffs(NamedTuple):
    """A batch of payloads, from which a kernel decodes a few tokens at a time into the cache."""

    payloads: np.ndarray
    """[batch, payload size]: read-only bytes."""
    token_count: int
    hidden_size: int
    value_size: int
    """In bytes: 4 for `float32`, 2 for `bfloat16` and 1 for `int8`."""
    block_size: int = 0
    outlier_count: int = 0
    """Of `int8`, whose outlier indices must be ascending and in range."""


Payload, Payloads = create_input_type(types.uint8), create_input_type(types.uint8, 2)
Encoded = types.NamedTuple([Payloads, *[types.intp] * 5], EncodedHandOffs)


@compile_kernel(int32(create_input_type(int32)))
def _find_max_magnitude(codes: np.ndarray) -> np.int32:
    maximum = np.int32(0)
    for index in range(len(codes)):
        maximum = max(maximum, np.int32(codes[index] & _MAGNITUDE_MASK))
    return maximum


@compile_kernel(float32[::1](create_input_type(float32, 2)))
def find_block_maxima(blocks: np.ndarray) -> np.ndarray:
    """Return the largest magnitude in each row of `blocks`, or NaN if the row has one."""
    codes, maxima = blocks.view(np.int32), np.empty(len(blocks), np.int32)
    for block in range(len(blocks)):
        maxima[block] = _find_max_magnitude(codes[block])
    return maxima.view(np.float32)


@compile_kernel(int32(create_input_type(int32), types.intp, int32))
def _select_magnitude(magnitudes: np.ndarray, rank: int, minimum: np.int32) -> np.int32:
    """Return the `rank`-th largest of `magnitudes`, but at least `minimum`. Bisects on the bits."""
    threshold = 0
    for bit in range(30, -1, -1):
        candidate, count = np.int32(threshold | 1 << bit), np.int32(0)
        for index in range(len(magnitudes)):
            count = np.int32(count + (magnitudes[index] >= candidate))
        if count >= rank:
            threshold = int(candidate)
    return max(np.int32(threshold), minimum)


@compile_kernel(types.void(create_input_type(int32, 2), create_input_type(int32), uint32[::1]))
def _find_outliers(codes: np.ndarray, maxima: np.ndarray, indices: np.ndarray) -> None:
    """Fill `indices` with those of the largest magnitudes, ascending. Earlier values win ties."""
    outlier_count, block_size = len(indices), codes.shape[1]
    # No outlier is below this bound, and fewer than `outlier_count` blocks exceed it.
    bound = _select_magnitude(maxima, outlier_count, np.int32(0))
    candidates, count = np.empty(outlier_count * block_size + 1, np.int32), 0
    for block in range(len(codes)):
        if maxima[block] > bound:
            for column in range(block_size):
                candidates[count] = magnitude = codes[block, column] & _MAGNITUDE_MASK
                count += magnitude > bound
    threshold = _select_magnitude(candidates[:count], outlier_count, bound)
    tie_count = outlier_count
    for index in range(count):
        tie_count -= candidates[index] > threshold
    count = 0
    for block in range(len(codes)):
        if maxima[block] > threshold or (maxima[block] == threshold and tie_count):
            for column in range(block_size):
                magnitude = codes[block, column] & _MAGNITUDE_MASK
                if magnitude > threshold or (magnitude == threshold and tie_count):
                    tie_count -= magnitude == threshold
                    indices[count] = block * block_size + column
                    count += 1


@compile_kernel(uint16(create_input_type(float32), int32, int8[::1]))
def _quantize_block(values: np.ndarray, max_magnitude: np.int32, levels: np.ndarray) -> np.uint16:
    """Fill `levels` and return the code of their scale."""
    scale = np.float32(np.int32(max_magnitude).view(np.float32) / np.float32(MAX_LEVEL))
    # Rounding a scale up to bfloat16 keeps every level within [-MAX_LEVEL, MAX_LEVEL].
    code = np.uint16((scale.view(np.uint32) + 0xFFFF) >> 16)
    scale = np.uint32(max(code, np.uint16(1)) << 16).view(np.float32)
    for column in range(len(values)):
        level = np.rint(values[column] / scale)
        levels[column] = np.int32(level if abs(level) <= MAX_LEVEL else np.float32(0))
    return code


@compile_kernel(
    types.void(create_input_type(float32, 2), uint32[::1], float32[::1], uint16[::1], int8[:, ::1])
)
def encode_int8(
    blocks: np.ndarray,
    outlier_indices: np.ndarray,
    outlier_values: np.ndarray,
    scales: np.ndarray,
    levels: np.ndarray,
) -> None:
    """Fill the fields of one record from `blocks` [block count, block size]."""
    block_size = blocks.shape[1]
    maxima = find_block_maxima(blocks).view(np.int32)
    _find_outliers(blocks.view(np.int32), maxima, outlier_indices)
    inliers, outlier = np.empty(block_size, np.float32), 0
    for block in range(len(blocks)):
        start, stop = block * block_size, (block + 1) * block_size
        if outlier == len(outlier_indices) or outlier_indices[outlier] >= stop:
            scales[block] = _quantize_block(blocks[block], maxima[block], levels[block])
            continue
        for column in range(block_size):
            inliers[column] = blocks[block, column]
        while outlier < len(outlier_indices) and outlier_indices[outlier] < stop:
            column = outlier_indices[outlier] - start
            outlier_values[outlier], inliers[column] = inliers[column], 0
            outlier += 1
        maximum = _find_max_magnitude(inliers.view(np.int32))
        scales[block] = _quantize_block(inliers, maximum, levels[block])


@compile_kernel(types.boolean(Payloads, types.intp, types.intp))
def are_outliers_ordered(payloads: np.ndarray, outlier_count: int, element_count: int) -> bool:
    """Return whether the outlier indices of each `int8` payload are ascending and in range."""
    is_ordered = True
    for index in range(len(payloads)):
        indices = payloads[index, : 4 * outlier_count].view(np.uint32)
        is_ordered &= indices[-1] < element_count
        for outlier in range(outlier_count - 1):
            is_ordered &= indices[outlier] <= indices[outlier + 1]
    return is_ordered


@compile_kernel(types.void(Payload, types.intp, types.intp, types.intp, float32[::1]))
def _scatter_outliers(
    payload: np.ndarray, outlier_count: int, start: int, stop: int, values: np.ndarray
) -> None:
    """Write the outliers with an index in [`start`, `stop`) to `values`, which begin at `start`."""
    indices = payload[: 4 * outlier_count].view(np.uint32)
    outlier_values = payload[4 * outlier_count : 8 * outlier_count].view(np.float32)
    outlier, upper = 0, outlier_count
    while outlier < upper:
        middle = (outlier + upper) // 2
        outlier, upper = (middle + 1, upper) if indices[middle] < start else (outlier, middle)
    while outlier < outlier_count and indices[outlier] < stop:
        values[indices[outlier] - start] = outlier_values[outlier]
        outlier += 1


@compile_kernel(types.void(Encoded, types.intp, types.intp, float32[:, ::1]))
def decode_tile(hand_offs: EncodedHandOffs, index: int, first_token: int, tile: np.ndarray) -> None:
    """Fill `tile` [tokens, hidden] with the tokens of microbatch `index` from `first_token` on."""
    payloads, token_count, hidden_size, value_size, block_size, outlier_count = hand_offs
    payload, values = payloads[index], tile.reshape(-1)
    start, stop = first_token * hidden_size, first_token * hidden_size + len(values)
    data = payload[len(payload) - value_size * token_count * hidden_size :]
    data = data[value_size * start : value_size * stop]
    if value_size == 4:
        floats = data.view(np.float32)
        for offset in range(len(values)):
            values[offset] = floats[offset]
    elif value_size == 2:
        codes, float_codes = data.view(np.uint16), values.view(np.uint32)
        for offset in range(len(values)):
            float_codes[offset] = codes[offset] << 16
    else:
        levels, blocks = data.view(np.int8).reshape(-1, block_size), values.reshape(-1, block_size)
        scale_bytes = payload[8 * outlier_count + 2 * (start // block_size) :][: 2 * len(blocks)]
        scales = scale_bytes.view(np.uint16)
        for block in range(len(blocks)):
            scale = np.uint32(scales[block] << 16).view(np.float32)
            for column in range(block_size):
                blocks[block, column] = np.float32(levels[block, column]) * scale
        _scatter_outliers(payload, outlier_count, start, stop, values)


@compile_kernel(types.void(Encoded, types.intp, float32[:, :, ::1]))
def decode_batch(hand_offs: EncodedHandOffs, first_token: int, output: np.ndarray) -> None:
    for index in range(len(output)):
        decode_tile(hand_offs, index, first_token, output[index])


@compile_kernel(types.boolean(Payload))
def is_float32_finite(payload: np.ndarray) -> bool:
    return bool(_find_max_magnitude(payload.view(np.int32)) < 0x7F800000)


@compile_kernel(types.boolean(Payload))
def is_bfloat16_finite(payload: np.ndarray) -> bool:
    codes, maximum = payload.view(np.uint16), np.uint16(0)
    for index in range(len(codes)):
        maximum = max(maximum, np.uint16(codes[index] & 0x7FFF))
    return bool(maximum < 0x7F80)
