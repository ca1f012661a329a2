"""Stores int8 levels in 6 bits. A seed determines the two omitted low bits of each level.

Rounding to the nearest level with those bits is subtractive dithering. Without it, a stage's input
and output would have almost the same cells, and rounding would undo an update below half a step.
The other bits of a dither byte randomize the rounding, so that its error has a mean of zero for
every value. See journal/narrow-hand-offs.md.

The levels are padded with zeros and split into 4 equal planes. Each of the first three keeps its
high bits, and its low bits hold two bits of the last plane.
"""

import functools

import numpy as np
import torch
from numba import types, uint8
from torch import Tensor
from torch.nn import functional

from stagewise.codecs.rotation import draw_bytes
from stagewise.jit import compile_helper, compile_kernel, create_input_type

LOW_MASK, HIGH_MASK = 0x03, 0xFC
STORED_PLANE_COUNT = 3
FRACTION_BITS = 6
"""A quotient is rounded to fixed point first. Each fraction bit has one bit of the dither."""
ROUNDING_OFFSET = 96
"""With the mean of the dither's fraction, half a step in fixed point."""
NOISE_VARIANCE = (4**2 + 1) / 12
"""Of a level's error: one uniform term of a step, and one of a unit."""
DITHER_PERIOD = 65521
"""A prime, so that a channel's dither differs between tokens."""
_DITHER = np.frombuffer(2 * draw_bytes("hand-off dither", DITHER_PERIOD), np.uint8)
_Bytes = create_input_type(uint8)


@functools.cache
def _create_dither_rows(device: torch.device) -> Tensor:
    return torch.tensor(_DITHER, device=device).unfold(0, DITHER_PERIOD, 1)


def expand_dither(seeds: Tensor, level_count: int) -> Tensor:
    """Return uint8 [batch, `level_count`] for the bytes `seeds`, which are int32 words."""
    words = seeds.new_empty(seeds.shape).copy_(seeds).view(torch.int32)
    rows = _create_dither_rows(seeds.device)[:, :level_count]
    periods = rows[words.sum(1) % DITHER_PERIOD]
    return periods.repeat(1, -(-level_count // DITHER_PERIOD))[:, :level_count]


def dither_with_torch(quotients: Tensor, dither: Tensor) -> Tensor:
    """Return the uint8 levels, modulo 256, of `quotients`. Their low bits are those of `dither`."""
    low_bits, fixed = dither & LOW_MASK, quotients.mul_(1 << FRACTION_BITS).round_().int()
    floors = (fixed + (dither >> 2) + ROUNDING_OFFSET >> FRACTION_BITS).byte()
    return floors - low_bits & HIGH_MASK | low_bits


def narrow_with_torch(levels: Tensor) -> Tensor:
    """Pack the uint8 `levels`, with one row for each microbatch."""
    planes = functional.pad(levels, (0, -levels.shape[1] % 4)).unflatten(1, (4, -1))
    shifts = torch.arange(2, 8, 2, device=levels.device).byte()[:, None]
    return (planes[:, :-1] & HIGH_MASK | planes[:, -1:] >> shifts & LOW_MASK).flatten(1)


def widen_with_torch(packed: Tensor, dither: Tensor) -> Tensor:
    """Return the levels that `narrow_with_torch` packed."""
    stored = packed.unflatten(1, (STORED_PLANE_COUNT, -1))
    shifts = torch.arange(2, 8, 2, device=packed.device).byte()[:, None]
    last_plane = ((stored & LOW_MASK) << shifts).sum(1, dtype=torch.uint8)
    return torch.cat((packed, last_plane), 1)[:, : dither.shape[1]] & HIGH_MASK | dither & LOW_MASK


@compile_kernel(types.intp(_Bytes))
def compute_dither_offset(seed: np.ndarray) -> int:
    """Return the index in the dither's period at which a payload with the bytes `seed` starts."""
    return int(seed.view(np.int32).sum() % DITHER_PERIOD)


@compile_kernel(types.void(create_input_type(types.float32), types.intp, types.int8[::1]))
def dither_quotients(quotients: np.ndarray, dither_offset: int, levels: np.ndarray) -> None:
    """Write `dither_with_torch` of at most `DITHER_PERIOD` values to `levels`."""
    dither = _DITHER[dither_offset % DITHER_PERIOD :]
    for index in range(len(quotients)):
        low_bits = dither[index] & LOW_MASK
        fixed = np.int32(np.rint(quotients[index] * np.float32(1 << FRACTION_BITS)))
        floor = np.int32(fixed + (dither[index] >> 2) + ROUNDING_OFFSET) >> FRACTION_BITS
        levels[index] = floor - low_bits & HIGH_MASK | low_bits


@compile_helper
def _copy_bytes(source: np.ndarray, target: np.ndarray) -> None:
    for index in range(len(source)):
        target[index] = source[index]


@compile_kernel(types.void(_Bytes, types.intp, uint8[::1]))
def narrow_levels(record: np.ndarray, header_size: int, payload: np.ndarray) -> None:
    """Write the header, and `narrow_with_torch` of the padded levels that follow it."""
    _copy_bytes(record[:header_size], payload)
    levels, packed = record[header_size:], payload[header_size:]
    size = len(packed) // STORED_PLANE_COUNT
    last_plane = levels[len(packed) :]
    for plane in range(STORED_PLANE_COUNT):
        source, target, shift = levels[plane * size :], packed[plane * size :], 2 + 2 * plane
        for index in range(size):
            target[index] = source[index] & HIGH_MASK | last_plane[index] >> (shift & 7) & LOW_MASK


@compile_helper
def _widen_row(packed: np.ndarray, seed: np.ndarray, levels: np.ndarray) -> None:
    """Write one row of `widen_with_torch` to `levels`, which includes the padding."""
    size = len(packed) // STORED_PLANE_COUNT
    second, third, last_plane = packed[size:], packed[2 * size :], levels[len(packed) :]
    _copy_bytes(packed, levels)
    for index in range(size):
        low_bits = packed[index] & LOW_MASK | (second[index] & LOW_MASK) << 2
        last_plane[index] = low_bits << 2 | third[index] << 6
    dither = _DITHER[compute_dither_offset(seed) :]
    for start in range(0, len(levels), DITHER_PERIOD):
        period = levels[start : start + DITHER_PERIOD]
        for index in range(len(period)):
            period[index] = period[index] & HIGH_MASK | dither[index] & LOW_MASK


@compile_kernel(types.void(create_input_type(uint8, 2), *[types.intp] * 3, uint8[:, ::1]))
def widen_levels(
    payloads: np.ndarray, seed_start: int, seed_stop: int, header_size: int, records: np.ndarray
) -> None:
    """The inverse of `narrow_levels`, for each row. The header contains the dither's seed."""
    for index in range(len(payloads)):
        payload, record = payloads[index], records[index]
        _copy_bytes(payload[:header_size], record)
        _widen_row(payload[header_size:], payload[seed_start:seed_stop], record[header_size:])
