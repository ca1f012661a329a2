"""The loops of the hand-off codec. Their results are bit-exact on every CPU.

The bit patterns of non-negative floats order as integers, with NaN above infinity. Magnitudes are
compared in that form, which vectorizes and propagates NaN.
"""

from typing import NamedTuple

import numpy as np
from numba import float32, int8, int32, types, uint16, uint32
from numba.cpython.unsafe.numbers import trailing_zeros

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


@compile_kernel(int32(create_input_type(int32), types.intp))
def _select_magnitude(magnitudes: np.ndarray, rank: int) -> np.int32:
    """Return the `rank`-th largest of `magnitudes`, by bisection on its bits."""
    threshold = 0
    for bit in range(30, -1, -1):
        candidate, count = np.int32(threshold | 1 << bit), np.int32(0)
        for index in range(len(magnitudes)):
            count = np.int32(count + (magnitudes[index] >= candidate))
        if count >= rank:
            threshold = int(candidate)
    return np.int32(threshold)


@compile_kernel(types.void(create_input_type(int32, 2), create_input_type(int32), uint32[::1]))
def _find_outliers(codes: np.ndarray, maxima: np.ndarray, indices: np.ndarray) -> None:
    """Fill `indices` with those of the largest magnitudes, ascending. Earlier values win ties."""
    outlier_count, block_size = len(indices), codes.shape[1]
    # No outlier is below this bound, and fewer than `outlier_count` blocks exceed it.
    bound = _select_magnitude(maxima, outlier_count)
    capacity = (outlier_count + 1) * (block_size + 1)
    candidates, magnitudes = np.empty(capacity, np.int32), np.empty(capacity, np.int32)
    count = tie_count = 0
    for block in range(len(codes)):
        limit = np.int32(bound - (tie_count < outlier_count))
        if maxima[block] <= limit:
            continue
        mask = 0  # A block has at most 64 columns.
        for column in range(block_size):
            mask |= int(np.int32(codes[block, column] & _MAGNITUDE_MASK) > limit) << column
        while mask:
            column = trailing_zeros(mask)  # type: ignore[call-arg]
            candidates[count] = block * block_size + column
            magnitudes[count] = codes[block, column] & _MAGNITUDE_MASK
            tie_count += magnitudes[count] == bound
            mask, count = mask & (mask - 1), count + 1
    threshold = _select_magnitude(magnitudes[:count], outlier_count)
    free_count, outlier = outlier_count, 0
    for index in range(count):
        free_count -= magnitudes[index] > threshold
    for index in range(count):
        if magnitudes[index] > threshold or (magnitudes[index] == threshold and free_count):
            free_count -= magnitudes[index] == threshold
            indices[outlier] = candidates[index]
            outlier += 1


@compile_kernel(types.void(create_input_type(int32, 2), create_input_type(uint32), int32[::1]))
def _exclude_outliers(codes: np.ndarray, indices: np.ndarray, maxima: np.ndarray) -> None:
    """Recompute the `maxima` of the blocks that have one of the ascending `indices`."""
    block_size, outlier = codes.shape[1], 0
    while outlier < len(indices):
        block, mask = np.intp(indices[outlier] // np.uint32(block_size)), 0
        while outlier < len(indices) and indices[outlier] < (block + 1) * block_size:
            mask |= 1 << (indices[outlier] - block * block_size)
            outlier += 1
        maximum = np.int32(0)
        for column in range(block_size):
            magnitude = np.int32(codes[block, column] & _MAGNITUDE_MASK)
            maximum = max(maximum, np.int32(0) if mask >> column & 1 else magnitude)
        maxima[block] = maximum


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
    maxima = find_block_maxima(blocks)
    _find_outliers(blocks.view(np.int32), maxima.view(np.int32), outlier_indices)
    _exclude_outliers(blocks.view(np.int32), outlier_indices, maxima.view(np.int32))
    for block in range(len(blocks)):
        # Rounding a scale up to bfloat16 keeps every level within [-MAX_LEVEL, MAX_LEVEL].
        scale = np.float32(maxima[block] / np.float32(MAX_LEVEL))
        scales[block] = (scale.view(np.uint32) + 0xFFFF) >> 16
    for block in range(len(blocks)):
        scale = np.uint32(max(scales[block], np.uint16(1)) << 16).view(np.float32)
        for column in range(blocks.shape[1]):
            level = np.rint(blocks[block, column] / scale)
            levels[block, column] = np.int32(level if abs(level) <= MAX_LEVEL else np.float32(0))
    flat_values, flat_levels = blocks.reshape(-1), levels.reshape(-1)
    for outlier, index in enumerate(outlier_indices):
        outlier_values[outlier], flat_levels[index] = flat_values[index], 0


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
