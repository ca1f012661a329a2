"""Stores int8 levels in fewer bits. A seed determines the omitted low bits of each level.

Rounding to the nearest level with those bits is subtractive dithering. Without it, a stage's input
and output would have almost the same cells, and rounding would undo an update below half a step.
See journal/narrow-hand-offs.md.

The levels are padded with zeros and split into 8 equal planes. Each of the first `bit_count` planes
keeps its high bits. Low bit `j` of plane `p` holds bit `7 - p` of plane `bit_count + j`.
"""

import functools

import numpy as np
import torch
from numba import intp, types, uint8
from torch import Tensor
from torch.nn import functional

from stagewise.codecs.rotation import draw_bytes
from stagewise.jit import compile_kernel, create_input_type

DITHER_PERIOD = 4093
"""A prime, so that a channel's dither differs between tokens."""
_DITHER = np.frombuffer(2 * draw_bytes("hand-off dither", DITHER_PERIOD), np.uint8)
_Bytes = create_input_type(uint8)


@functools.cache
def _create_dither_rows(device: torch.device) -> Tensor:
    return torch.tensor(_DITHER, device=device).unfold(0, DITHER_PERIOD, 1)


def _expand_dither(seeds: Tensor, level_count: int, step: int) -> Tensor:
    periods = _create_dither_rows(seeds.device)[seeds.sum(1) % DITHER_PERIOD] & step - 1
    return periods.repeat(1, -(-level_count // DITHER_PERIOD))[:, :level_count]


def narrow_with_torch(floors: Tensor, seeds: Tensor, bit_count: int) -> Tensor:
    """Return the packed levels nearest to the values whose integer parts are `floors`.

    All tensors are uint8, modulo 256, with one row for each microbatch.
    """
    step = 256 >> bit_count
    levels = floors + step // 2 - _expand_dither(seeds, floors.shape[1], step)
    planes = functional.pad(levels, (0, -levels.shape[1] % 8)).unflatten(1, (8, -1))
    shifts = torch.arange(7, 7 - bit_count, -1, device=floors.device).byte()[:, None]
    packed = planes[:, :bit_count] & 256 - step
    for bit in range(8 - bit_count):
        packed |= (planes[:, bit_count + bit, None] >> shifts & 1) << bit
    return packed.flatten(1)


def widen_with_torch(packed: Tensor, seeds: Tensor, bit_count: int, level_count: int) -> Tensor:
    """Return the levels that `narrow_with_torch` packed."""
    step, stored = 256 >> bit_count, packed.unflatten(1, (bit_count, -1))
    shifts = torch.arange(7, 7 - bit_count, -1, device=packed.device).byte()[:, None]
    planes = [stored & 256 - step]
    for bit in range(8 - bit_count):
        planes.append(((stored >> bit & 1) << shifts).sum(1, keepdim=True, dtype=torch.uint8))
    levels = torch.cat(planes, 1).flatten(1)[:, :level_count]
    return levels | _expand_dither(seeds, level_count, step)


@compile_kernel(types.void(uint8[::1], _Bytes, intp, intp, intp))
def _add_dither(levels: np.ndarray, seed: np.ndarray, step: int, sign: int, offset: int) -> None:
    dither = _DITHER[np.intp(seed.sum()) % DITHER_PERIOD :]
    terms = np.empty(min(DITHER_PERIOD, len(levels)), np.uint8)
    for index in range(len(terms)):
        terms[index] = sign * (dither[index] & step - 1) + offset
    for start in range(0, len(levels), DITHER_PERIOD):
        period = levels[start : start + DITHER_PERIOD]
        for index in range(len(period)):
            period[index] += terms[index]


@compile_kernel(types.void(uint8[::1], intp, _Bytes, intp))
def _copy_bit(target: np.ndarray, target_bit: int, source: np.ndarray, source_bit: int) -> None:
    source_mask, target_mask = np.uint8(1 << source_bit), np.uint8(1 << target_bit)
    for index in range(min(len(source), len(target))):
        target[index] |= target_mask if np.uint8(source[index] & source_mask) else np.uint8(0)


@compile_kernel(types.void(uint8[::1], _Bytes, intp))
def _copy_high_bits(target: np.ndarray, source: np.ndarray, step: int) -> None:
    for index in range(min(len(source), len(target))):
        target[index] = source[index] & -step
    target[len(source) :] = 0


@compile_kernel(types.void(uint8[::1], _Bytes, intp, uint8[::1]))
def narrow_levels(floors: np.ndarray, seed: np.ndarray, bit_count: int, packed: np.ndarray) -> None:
    """Write one row of `narrow_with_torch` to `packed`. `floors` is overwritten."""
    step, size = 256 >> bit_count, len(packed) // bit_count
    _add_dither(floors, seed, step, -1, step // 2)
    _copy_high_bits(packed, floors, step)
    for plane in range(bit_count):
        for bit in range(8 - bit_count):
            source = floors[(bit_count + bit) * size :][:size]
            _copy_bit(packed[plane * size :], bit, source, 7 - plane)


@compile_kernel(types.void(_Bytes, _Bytes, intp, uint8[::1]))
def widen_levels(packed: np.ndarray, seed: np.ndarray, bit_count: int, levels: np.ndarray) -> None:
    """Write one row of `widen_with_torch` to `levels`."""
    step, size = 256 >> bit_count, len(packed) // bit_count
    _copy_high_bits(levels, packed, step)
    for bit in range(8 - bit_count):
        target = levels[(bit_count + bit) * size :][:size]
        for plane in range(bit_count):
            _copy_bit(target, 7 - plane, packed[plane * size :], bit)
    _add_dither(levels, seed, step, 1, 0)
