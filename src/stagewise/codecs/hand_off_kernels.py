"""The CPU kernels of the hand-off codec. They return the bits of `codecs.hand_off_definition`."""

from typing import NamedTuple

import numpy as np
from numba import float32, int8, int32, types, uint16, uint32
from numba.cpython.unsafe.numbers import trailing_zeros

from stagewise.codecs.floats import INFINITY_BITS, MAGNITUDE_MASK, MIN_NORMAL_BITS, QUIET_NAN_BITS
from stagewise.codecs.hand_off_definition import (
    FRACTION_BITS,
    MIN_MAGNITUDE_BITS,
    OVERFLOW_BITS,
)
from stagewise.jit import compile_kernel, create_input_type
from stagewise.numerics.vectors import LANE_COUNT, load_vector, prefetch_vector, store_vector

MAX_BLOCK_SIZE = 64
PREFETCH_BLOCK_COUNT = 8
PREFETCH_VALUE_COUNT = 8192
"""A pass loads its next tile from memory while it computes on the current one."""
ENCODED_TILE_BLOCK_COUNT = 64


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
    """Of `int8`, whose outlier indices must be sorted and in range."""


Payload, Payloads = create_input_type(types.uint8), create_input_type(types.uint8, 2)
Encoded = types.NamedTuple([Payloads, *[types.intp] * 5], EncodedHandOffs)


@compile_kernel(int32(create_input_type(int32)))
def _find_max_magnitude(codes: np.ndarray) -> np.int32:
    maximum = np.int32(0)
    for index in range(len(codes)):
        maximum = max(maximum, np.int32(codes[index] & MAGNITUDE_MASK))
    return maximum


@compile_kernel(float32[::1](create_input_type(float32, 2)))
def find_block_maxima(blocks: np.ndarray) -> np.ndarray:
    """Return the largest magnitude in each row of `blocks`, or NaN if the row has one."""
    codes, maxima = blocks.view(np.int32), np.empty(len(blocks), np.int32)
    for block in range(len(blocks)):
        maxima[block] = _find_max_magnitude(codes[block])
    return maxima.view(np.float32)


@compile_kernel(int32(int32))
def _flush_magnitude(code: np.int32) -> np.int32:
    magnitude = np.int32(code & MAGNITUDE_MASK)
    return magnitude if magnitude >= MIN_MAGNITUDE_BITS else np.int32(0)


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
    bound = _flush_magnitude(_select_magnitude(maxima, outlier_count))
    capacity = (outlier_count + 1) * (block_size + 1)
    candidates, magnitudes = np.empty(capacity, np.int32), np.empty(capacity, np.int32)
    count = tie_count = 0
    blocks, block_count = np.zeros(len(codes) + PREFETCH_BLOCK_COUNT, np.int32), 0
    for block in range(len(codes)):  # Without a branch, which would be unpredictable.
        blocks[block_count] = block
        block_count += maxima[block] >= bound
    for position in range(block_count):
        for column in range(0, block_size + LANE_COUNT, LANE_COUNT):
            prefetch_vector(codes, blocks[position + PREFETCH_BLOCK_COUNT], column)
        block, limit = blocks[position], np.int32(bound - (tie_count < outlier_count))
        if maxima[block] <= limit:
            continue
        mask = 0  # A block has at most 64 columns.
        for column in range(block_size):
            mask |= int(_flush_magnitude(codes[block, column]) > limit) << column
        while mask:
            column = trailing_zeros(mask)  # type: ignore[call-arg]
            candidates[count] = block * block_size + column
            magnitudes[count] = _flush_magnitude(codes[block, column])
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


@compile_kernel(types.void(create_input_type(float32, 2), types.intp, uint16[::1], int8[:, ::1]))
def _quantize_blocks(
    blocks: np.ndarray, max_level: int, scales: np.ndarray, levels: np.ndarray
) -> None:
    maxima = find_block_maxima(blocks)
    inverse_level, shift = np.float32(1 / max_level), FRACTION_BITS * (max_level < 127)
    patterns, factors = maxima.view(np.int32), np.empty_like(maxima)
    for block in range(len(blocks)):
        code = np.int32(np.float32(maxima[block] * inverse_level).view(np.int32) + 0xFFFF >> 16)
        factor = np.float32(1) / np.int32(code << 16).view(np.float32)
        is_zero = patterns[block] < MIN_MAGNITUDE_BITS
        scales[block] = 0 if is_zero else code
        factors[block] = np.float32(0) if is_zero else factor
    for block in range(len(blocks)):
        factor, unit = factors[block], np.float32(1 << shift)
        for column in range(blocks.shape[1]):
            quotient = np.int32(np.rint(blocks[block, column] * factor * unit))
            levels[block, column] = quotient >> FRACTION_BITS if shift else quotient


@compile_kernel(
    types.boolean(
        create_input_type(float32, 2),
        types.intp,
        uint32[::1],
        float32[::1],
        uint16[::1],
        int8[:, ::1],
    )
)
def encode_record(
    blocks: np.ndarray,
    max_level: int,
    outlier_indices: np.ndarray,
    outlier_values: np.ndarray,
    scales: np.ndarray,
    levels: np.ndarray,
) -> bool:
    """Fill one record from `blocks` [block count, block size], and return whether it is finite.

    If `max_level` is below 127, the levels are rounded down, for `narrow_record`.
    """
    (block_count, block_size), maxima = blocks.shape, find_block_maxima(blocks).view(np.int32)
    if _find_max_magnitude(maxima) >= OVERFLOW_BITS:
        return False
    _find_outliers(blocks.view(np.int32), maxima, outlier_indices)
    buffer = np.empty((min(ENCODED_TILE_BLOCK_COUNT, block_count), block_size), np.float32)
    outlier = 0
    for first in range(0, block_count, len(buffer)):
        tile, start = buffer[: block_count - first], first * block_size
        values, source = tile.reshape(-1), blocks[first:].reshape(-1).view(np.int32)
        patterns = values.view(np.int32)
        for offset in range(len(values)):
            patterns[offset] = source[offset] if _flush_magnitude(source[offset]) else 0
        while outlier < len(outlier_indices) and outlier_indices[outlier] < start + len(values):
            offset = outlier_indices[outlier] - start
            outlier_values[outlier], values[offset] = values[offset], 0
            outlier += 1
        _quantize_blocks(tile, max_level, scales[first:], levels[first:])
    return True


@compile_kernel(types.boolean(Payloads, types.intp, types.intp))
def are_outliers_ordered(payloads: np.ndarray, outlier_count: int, element_count: int) -> bool:
    """Return whether the outlier indices of each `int8` payload are ascending and in range."""
    is_ordered = True
    for index in range(len(payloads)):
        indices = payloads[index, : 4 * outlier_count].view(np.uint32)
        is_ordered &= indices[-1] < element_count
        for outlier in range(outlier_count - 1):
            is_ordered &= indices[outlier] < indices[outlier + 1]
    return is_ordered


@compile_kernel(types.intp(create_input_type(uint32), types.intp))
def _count_below(ascending: np.ndarray, limit: int) -> int:
    count, upper = 0, len(ascending)
    while count < upper:
        middle = (count + upper) // 2
        count, upper = (middle + 1, upper) if ascending[middle] < limit else (count, middle)
    return count


@compile_kernel()
def view_int8_tokens(
    hand_offs: EncodedHandOffs, index: int, first_token: int, token_count: int
) -> tuple[np.ndarray, np.ndarray, np.ndarray, np.ndarray]:
    """Return the outlier indices and values, scales and levels of tokens of microbatch `index`.

    The levels have one row for each block. The indices count from the start of the microbatch.
    """
    payload, block_size = hand_offs.payloads[index], hand_offs.block_size
    start, size = first_token * hand_offs.hidden_size, token_count * hand_offs.hidden_size
    indices = payload[: 4 * hand_offs.outlier_count].view(np.uint32)
    values = payload[4 * len(indices) : 8 * len(indices)].view(np.float32)
    first, last = _count_below(indices, start), _count_below(indices, start + size)
    scales = payload[8 * len(indices) + 2 * (start // block_size) :][: 2 * (size // block_size)]
    levels = payload[len(payload) - hand_offs.token_count * hand_offs.hidden_size + start :][:size]
    blocks = levels.view(np.int8).reshape(size // block_size, block_size)
    return indices[first:last], values[first:last], scales.view(np.uint16), blocks


@compile_kernel()
def _decode_floats(source: np.ndarray, tile: np.ndarray) -> None:
    """Fill `tile` with the first float32 or bfloat16 values of `source`."""
    values, size = tile.reshape(1, -1), tile.size
    source = source.reshape(1, -1)
    for offset in range(0, size, LANE_COUNT):
        prefetch_vector(source, 0, offset + PREFETCH_VALUE_COUNT)
        vector = load_vector(source, 0, offset, size - offset)
        store_vector(values, 0, offset, size - offset, vector)


@compile_kernel(float32(uint16))
def _decode_scale(code: np.uint16) -> np.float32:
    magnitude = code << 16 & MAGNITUDE_MASK
    pattern = code << 16 if magnitude >= MIN_NORMAL_BITS else 0
    return np.uint32(pattern if magnitude < INFINITY_BITS else QUIET_NAN_BITS).view(np.float32)


@compile_kernel(types.void(Encoded, types.intp, types.intp, float32[:, ::1]))
def decode_tile(hand_offs: EncodedHandOffs, index: int, first_token: int, tile: np.ndarray) -> None:
    """Fill `tile` [tokens, hidden] with the tokens of microbatch `index` from `first_token` on."""
    values, start = tile.reshape(-1), first_token * hand_offs.hidden_size
    if hand_offs.value_size == 4:
        _decode_floats(hand_offs.payloads[index, 4 * start :].view(np.float32), tile)
    elif hand_offs.value_size == 2:
        _decode_floats(hand_offs.payloads[index, 2 * start :].view(np.uint16), tile)
    else:
        indices, outliers, scales, levels = view_int8_tokens(
            hand_offs, index, first_token, len(tile)
        )
        blocks, block_size = values.reshape(levels.shape), hand_offs.block_size
        for block in range(len(blocks)):
            prefetch_vector(levels, block, PREFETCH_VALUE_COUNT)
            scale = _decode_scale(scales[block])
            for column in range(0, block_size, LANE_COUNT):
                vector = load_vector(levels, block, column, block_size - column)
                store_vector(blocks, block, column, block_size - column, vector * scale)
        for outlier in range(len(indices)):
            values[indices[outlier] - start] = outliers[outlier]


@compile_kernel(types.void(Encoded, float32[:, :, ::1]))
def decode_batch(hand_offs: EncodedHandOffs, output: np.ndarray) -> None:
    for index in range(len(output)):
        decode_tile(hand_offs, index, 0, output[index])


@compile_kernel(float32(Payload, Payload, float32))
def find_max_magnitude(float32_data: np.ndarray, bfloat16_data: np.ndarray, factor: float) -> float:
    """Multiply the bfloat16 values by `factor` first. The result is NaN if any value is."""
    codes, maximum = bfloat16_data.view(np.uint16), np.uint16(0)
    for index in range(len(codes)):
        maximum = max(maximum, np.uint16(codes[index] & 0x7FFF))
    scaled = np.float32(np.uint32(maximum << 16).view(np.float32) * factor).view(np.int32)
    largest = max(scaled & MAGNITUDE_MASK, _find_max_magnitude(float32_data.view(np.int32)))
    return float(np.int32(largest).view(np.float32))
