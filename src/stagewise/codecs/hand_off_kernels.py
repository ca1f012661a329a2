"""The CPU kernels of the hand-off codec. They return the bits of `codecs.hand_off_definition`."""

from typing import NamedTuple

import numpy as np
from numba import float32, int8, int32, types, uint16, uint32
from numba.cpython.unsafe.numbers import trailing_zeros

from stagewise.codecs.floats import INFINITY_BITS, MAGNITUDE_MASK, MIN_NORMAL_BITS, QUIET_NAN_BITS
from stagewise.codecs.hadamard import rotate_values, unrotate_values
from stagewise.codecs.hand_off_definition import (
    INVALID_SCALE_BITS,
    MAX_QUOTIENTS,
    MIN_MAGNITUDE_BITS,
    OVERFLOW_BITS,
)
from stagewise.codecs.narrowing import compute_dither_offset, dither_quotients
from stagewise.jit import compile_helper, compile_kernel, create_input_type
from stagewise.numerics.vectors import LANE_COUNT, load_vector, prefetch_vector, store_vector

MAX_BLOCK_SIZE = 64
PREFETCH_BLOCK_COUNT = 8
PREFETCH_VALUE_COUNT = 8192
"""A pass loads its next tile from memory while it computes on the current one."""
TILE_BLOCK_COUNT = 32
"""The passes over a tile find it in the L1 cache."""
MAX_INVERTIBLE_BITS = INFINITY_BITS - 2 * MIN_NORMAL_BITS
"""The reciprocal of a larger scale is subnormal."""
MAX_PREDICTED_QUOTIENT = np.float32(512)


class EncodedHandOffs(NamedTuple):
    """A batch of payloads, from which a kernel decodes a few tokens at a time into the cache."""

    payloads: np.ndarray
    """[batch, record size]: read-only bytes."""
    token_count: int
    hidden_size: int
    value_size: int
    """In bytes: 4 for `float32`, 2 for `bfloat16` and 1 for the integer codecs."""
    block_size: int = 0
    outlier_count: int = 0
    """Of an integer codec, whose outlier indices must be sorted and in range."""
    rotation_size: int = 0


Payload, Payloads = create_input_type(types.uint8), create_input_type(types.uint8, 2)
Encoded = types.NamedTuple([Payloads, *[types.intp] * 6], EncodedHandOffs)
_RECORD_FIELDS = (uint32[::1], float32[::1], uint16[::1], int8[:, ::1])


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


@compile_kernel(int32(int32, int32))
def _flush_magnitude(code: np.int32, min_bits: np.int32) -> np.int32:
    magnitude = np.int32(code & MAGNITUDE_MASK)
    return magnitude if magnitude >= min_bits else np.int32(0)


@compile_kernel(float32(float32, int32))
def _flush_value(value: np.float32, min_bits: np.int32) -> np.float32:
    return value if _flush_magnitude(np.float32(value).view(np.int32), min_bits) else np.float32(0)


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


@compile_kernel(
    types.void(create_input_type(int32, 2), create_input_type(int32), int32, uint32[::1])
)
def _find_outliers(
    codes: np.ndarray, maxima: np.ndarray, min_bits: np.int32, indices: np.ndarray
) -> None:
    """Fill `indices` with those of the largest magnitudes, ascending. Earlier values win ties."""
    outlier_count, block_size = len(indices), codes.shape[1]
    # No outlier is below this bound, and fewer than `outlier_count` blocks exceed it.
    bound = _flush_magnitude(_select_magnitude(maxima, outlier_count), min_bits)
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
            mask |= int(_flush_magnitude(codes[block, column], min_bits) > limit) << column
        while mask:
            column = trailing_zeros(mask)  # type: ignore[call-arg]
            candidates[count] = block * block_size + column
            magnitudes[count] = _flush_magnitude(codes[block, column], min_bits)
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


@compile_helper
def _create_blocks(
    tile: np.ndarray,
    source: np.ndarray,
    start: int,
    outlier_indices: np.ndarray,
    rotation_size: int,
) -> None:
    """Fill `tile` with `source`, which begins at `start`: flushed, without outliers, rotated."""
    min_bits = MIN_MAGNITUDE_BITS[int(rotation_size > 0)]
    for offset in range(len(tile)):
        tile[offset] = _flush_value(source[offset], min_bits)
    for index in outlier_indices:
        if start <= index < start + len(tile):
            tile[index - start] = 0
    rotate_values(tile, rotation_size)


@compile_helper
def _count_leading(indices: np.ndarray, limit: int) -> int:
    count = 0
    while count < len(indices) and indices[count] < limit:
        count += 1
    return count


@compile_helper
def _select_scales(
    peaks: np.ndarray, update_peaks: np.ndarray, factor: int, max_quotient: int, scales: np.ndarray
) -> None:
    patterns, update_patterns = peaks.view(np.int32), update_peaks.view(np.int32)
    for block in range(len(peaks)):
        update_peak = np.int32(min(patterns[block], update_patterns[block])).view(np.float32)
        scale = max(peaks[block], update_peak * np.float32(factor)) * np.float32(1 / max_quotient)
        scales[block] = np.float32(scale).view(np.int32) + 0xFFFF >> 16


@compile_kernel(types.void(float32[:, ::1], create_input_type(uint16), types.intp, int8[::1]))
def _quantize_blocks(
    blocks: np.ndarray, scales: np.ndarray, dither_offset: int, levels: np.ndarray
) -> None:
    """Overwrite `blocks`, and fill `levels`. A negative `dither_offset` rounds to the nearest.

    The result is defined for any values and scales, as `add_predicted_levels` needs.
    """
    factors, quotients = np.empty(len(blocks), np.float32), blocks.reshape(-1)
    for block in range(len(blocks)):
        pattern = np.int32(scales[block] << 16)
        is_valid = (pattern >= MIN_NORMAL_BITS) & (pattern < MAX_INVERTIBLE_BITS)
        factors[block] = np.float32(1) / pattern.view(np.float32) if is_valid else np.float32(0)
    size = blocks.shape[1]
    for block in range(len(blocks)):
        for column in range(0, size, LANE_COUNT):
            vector = load_vector(blocks, block, column, size - column)
            store_vector(blocks, block, column, size - column, vector * factors[block])
    for index in range(len(quotients)):
        quotient = quotients[index]
        quotients[index] = quotient if abs(quotient) < MAX_PREDICTED_QUOTIENT else np.float32(0)
    if dither_offset >= 0:
        dither_quotients(quotients, dither_offset, levels)
    else:
        for index in range(len(quotients)):
            levels[index] = np.int32(np.rint(quotients[index]))


@compile_kernel(
    types.boolean(*[create_input_type(float32)] * 2, *[types.intp] * 2, *_RECORD_FIELDS)
)
def encode_record(
    values: np.ndarray,
    operand: np.ndarray,
    update_factor: int,
    rotation_size: int,
    outlier_indices: np.ndarray,
    outlier_values: np.ndarray,
    scales: np.ndarray,
    levels: np.ndarray,
) -> bool:
    """Fill one record from `values`, and return whether it is finite. `operand` can be empty."""
    blocks, is_narrow = values.reshape(levels.shape), int(rotation_size > 0)
    maxima, min_bits = find_block_maxima(blocks).view(np.int32), MIN_MAGNITUDE_BITS[is_narrow]
    if _find_max_magnitude(maxima) >= OVERFLOW_BITS[is_narrow]:
        return False
    _find_outliers(blocks.view(np.int32), maxima, min_bits, outlier_indices)
    for outlier in range(len(outlier_indices)):
        outlier_values[outlier] = _flush_value(values[outlier_indices[outlier]], min_bits)
    dither_offset = compute_dither_offset(outlier_values.view(np.uint8))
    buffers = np.empty((3, TILE_BLOCK_COUNT * MAX_BLOCK_SIZE), np.float32)
    for first in range(0, len(blocks), TILE_BLOCK_COUNT):
        shape = min(TILE_BLOCK_COUNT, len(blocks) - first), levels.shape[1]
        start, size = first * shape[1], shape[0] * shape[1]
        tile, differences, updates = buffers[0, :size], buffers[1, :size], buffers[2, :size]
        count = _count_leading(outlier_indices, start + size)
        indices, outlier_indices = outlier_indices[:count], outlier_indices[count:]
        source, subtrahend = values[start:], operand[start:]
        _create_blocks(tile, source, start, indices, rotation_size)
        peaks = update_peaks = find_block_maxima(tile.reshape(shape))
        if is_narrow and len(operand):
            for offset in range(size):
                differences[offset] = _flush_value(source[offset], min_bits) - subtrahend[offset]
            _create_blocks(updates, differences, start, indices, rotation_size)
            update_peaks = find_block_maxima(updates.reshape(shape))
        factor = update_factor if is_narrow else 1
        _select_scales(peaks, update_peaks, factor, MAX_QUOTIENTS[is_narrow], scales[first:])
        offset = dither_offset + start if is_narrow else -1
        _quantize_blocks(tile.reshape(shape), scales[first:], offset, levels[first:].reshape(-1))
    return True


@compile_kernel(types.boolean(Payloads, types.intp, types.intp), nogil=False)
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
    scale_count = hand_offs.token_count * hand_offs.hidden_size // block_size
    levels = payload[8 * len(indices) + 2 * scale_count + start :][:size]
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


@compile_helper
def _decode_scale(code: np.uint16, invalid_bits: int) -> np.float32:
    magnitude = code << 16 & MAGNITUDE_MASK
    pattern = code << 16 if magnitude >= MIN_NORMAL_BITS else 0
    return np.uint32(pattern if magnitude < invalid_bits else QUIET_NAN_BITS).view(np.float32)


@compile_helper
def _decode_blocks(
    levels: np.ndarray, scales: np.ndarray, rotation_size: int, blocks: np.ndarray
) -> None:
    block_size, invalid_bits = blocks.shape[1], INVALID_SCALE_BITS[int(rotation_size > 0)]
    for block in range(len(blocks)):
        prefetch_vector(levels, block, PREFETCH_VALUE_COUNT)
        scale = _decode_scale(scales[block], invalid_bits)
        for column in range(0, block_size, LANE_COUNT):
            vector = load_vector(levels, block, column, block_size - column)
            store_vector(blocks, block, column, block_size - column, vector * scale)
    if rotation_size:
        unrotate_values(blocks.reshape(-1), rotation_size)
        for block in range(len(blocks)):
            scale = _decode_scale(scales[block], invalid_bits)
            if np.isnan(scale):
                blocks[block].fill(scale)  # The rotation leaves the sign of a NaN undefined.


@compile_helper
def _add_outlier(value: np.float32, outlier: np.float32) -> np.float32:
    total = _flush_value(value + _flush_value(outlier, MIN_NORMAL_BITS), MIN_NORMAL_BITS)
    return np.int32(QUIET_NAN_BITS).view(np.float32) if np.isnan(total) else np.float32(total)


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
        blocks, rotation_size = values.reshape(levels.shape), hand_offs.rotation_size
        for first in range(0, len(blocks), TILE_BLOCK_COUNT):
            part = slice(first, first + TILE_BLOCK_COUNT)
            _decode_blocks(levels[part], scales[part], rotation_size, blocks[part])
            count = _count_leading(indices, start + part.stop * hand_offs.block_size)
            for outlier in range(count):
                offset = indices[outlier] - start
                if not rotation_size:
                    values[offset] = outliers[outlier]
                elif outlier == 0 or indices[outlier - 1] != indices[outlier]:
                    values[offset] = _add_outlier(values[offset], outliers[outlier])
            indices, outliers = indices[count:], outliers[count:]


@compile_kernel(types.void(Encoded, types.intp, *_RECORD_FIELDS))
def add_predicted_levels(
    operand: EncodedHandOffs,
    sign: int,
    outlier_indices: np.ndarray,
    outlier_values: np.ndarray,
    scales: np.ndarray,
    levels: np.ndarray,
) -> None:
    """Add `sign` times the levels that `operand` would have in this record, modulo 256.

    The record can hold any bytes.
    """
    dither_offset, block_size = (
        compute_dither_offset(outlier_values.view(np.uint8)),
        levels.shape[1],
    )
    token_count = max(1, TILE_BLOCK_COUNT * MAX_BLOCK_SIZE // operand.hidden_size)
    tokens = np.empty((token_count, operand.hidden_size), np.float32)
    buffer = np.empty(TILE_BLOCK_COUNT * block_size, np.float32)
    predicted, start = np.empty(len(buffer), np.int8), 0
    for first_token in range(0, operand.token_count, token_count):
        decoded = tokens[: operand.token_count - first_token]
        decode_tile(operand, 0, first_token, decoded)
        values = decoded.reshape(-1)
        while len(values):
            tile = buffer[: len(values)]
            count = _count_leading(outlier_indices, start + len(tile))
            _create_blocks(tile, values, start, outlier_indices[:count], operand.rotation_size)
            first, offset = (
                start // block_size,
                dither_offset + start if operand.rotation_size else -1,
            )
            _quantize_blocks(tile.reshape(-1, block_size), scales[first:], offset, predicted)
            target = levels[first:].reshape(-1)
            for index in range(len(tile)):
                target[index] += sign * predicted[index]
            values, outlier_indices = values[len(tile) :], outlier_indices[count:]
            start += len(tile)


@compile_kernel(types.void(Encoded, float32[:, :, ::1]))
def decode_batch(hand_offs: EncodedHandOffs, output: np.ndarray) -> None:
    for index in range(len(output)):
        decode_tile(hand_offs, index, 0, output[index])


@compile_kernel(float32(Payload, Payload, float32), nogil=False)
def find_max_magnitude(float32_data: np.ndarray, bfloat16_data: np.ndarray, factor: float) -> float:
    """Multiply the bfloat16 values by `factor` first. The result is NaN if any value is."""
    codes, maximum = bfloat16_data.view(np.uint16), np.uint16(0)
    for index in range(len(codes)):
        maximum = max(maximum, np.uint16(codes[index] & 0x7FFF))
    scaled = np.float32(np.uint32(maximum << 16).view(np.float32) * factor).view(np.int32)
    largest = max(scaled & MAGNITUDE_MASK, _find_max_magnitude(float32_data.view(np.int32)))
    return float(np.int32(largest).view(np.float32))
