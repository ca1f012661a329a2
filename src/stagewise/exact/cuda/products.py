"""Exact products of 16-bit levels, as four int8 products that share their loads."""

import functools
from typing import NamedTuple

import torch
import triton
import triton.language as tl
from torch import Tensor

from stagewise.exact.cuda.launch import (
    LimbPointers,
    Pointer,
    Scalar,
    Tile,
    divide_rounding_up,
    launch_kernel,
)
from stagewise.exact.cuda.primitives import flush_small
from stagewise.exact.cuda.quantization import Limbs

BAND_TILE_COUNT = tl.constexpr(8)
"""Consecutive programs cover this many rows of tiles, so that they share operands in the cache."""


class Tiling(NamedTuple):
    """How a product is divided among programs. It changes no result."""

    height: int
    width: int
    depth: int
    warp_count: int
    stage_count: int


SMALL_TILING = Tiling(128, 64, 64, 8, 4)
"""Fits the 99 KiB of shared memory that a GeForce GPU gives a program."""
HOPPER_TILING = Tiling(128, 128, 128, 8, 3)
HOPPER_GRADIENT_TILING = Tiling(128, 64, 128, 8, 4)


@functools.cache
def _is_hopper(device: torch.device) -> bool:
    is_nvidia = device.type == "cuda" and torch.version.hip is None
    return is_nvidia and torch.cuda.get_device_capability(device)[0] == 9


@triton.jit
def _locate_tile(
    row_count: Scalar, column_count: Scalar, HEIGHT: tl.constexpr, WIDTH: tl.constexpr
) -> tuple[Tile, Tile]:
    """Return the row indices and the column indices of this program."""
    band_size = tl.cdiv(column_count, WIDTH) * BAND_TILE_COUNT
    first, index = tl.program_id(0) // band_size * BAND_TILE_COUNT, tl.program_id(0) % band_size
    band_height = tl.minimum(tl.cdiv(row_count, HEIGHT) - first, BAND_TILE_COUNT)
    rows = (first + index % band_height) * HEIGHT + tl.arange(0, HEIGHT)
    return rows, index // band_height * WIDTH + tl.arange(0, WIDTH)


@triton.jit
def _multiply_rows(
    left: LimbPointers,
    right: LimbPointers,
    left_rows: Tile,
    right_rows: Tile,
    length: Scalar,
    DEPTH: tl.constexpr,
) -> Tile:
    left_offsets = left_rows.to(tl.int64)[:, None] * length + tl.arange(0, DEPTH)[None, :]
    right_offsets = right_rows.to(tl.int64)[None, :] * length + tl.arange(0, DEPTH)[:, None]
    high = tl.zeros((left_rows.shape[0], right_rows.shape[0]), tl.int32)
    middle, low = high, high
    for start in range(0, length, DEPTH):
        left_high = tl.load(left[0] + start + left_offsets)
        left_low = tl.load(left[1] + start + left_offsets)
        right_high = tl.load(right[0] + start + right_offsets)
        right_low = tl.load(right[1] + start + right_offsets)
        middle = tl.dot(left_high, right_low, middle, out_dtype=tl.int32)
        high = tl.dot(left_high, right_high, high, out_dtype=tl.int32)
        low = tl.dot(left_low, right_low, low, out_dtype=tl.int32)
        middle = tl.dot(left_low, right_high, middle, out_dtype=tl.int32)
    # The sum has at most 38 bits. Both of its parts fit float32, so it is rounded only once.
    middle += low >> 8
    upper = (high + (middle >> 8)).to(tl.float32)
    lower = (((middle & 255) << 8) | (low & 255)).to(tl.float32)
    left_steps, right_steps = tl.load(left[2] + left_rows), tl.load(right[2] + right_rows)
    return (upper * 65536.0 + lower) * left_steps[:, None] * right_steps[None, :]


@triton.jit(do_not_specialize=["row_count"])
def _multiply_kernel(
    result: Pointer,
    residual: Pointer,
    left: LimbPointers,
    right: LimbPointers,
    row_count: Scalar,
    column_count: Scalar,
    length: Scalar,
    HEIGHT: tl.constexpr,
    WIDTH: tl.constexpr,
    DEPTH: tl.constexpr,
) -> None:
    rows, columns = _locate_tile(row_count, column_count, HEIGHT, WIDTH)
    left_rows, right_rows = tl.minimum(rows, row_count - 1), tl.minimum(columns, column_count - 1)
    values = _multiply_rows(left, right, left_rows, right_rows, length, DEPTH)
    offsets = rows.to(tl.int64)[:, None] * column_count + columns[None, :]
    mask = (rows < row_count)[:, None] & (columns < column_count)[None, :]
    if residual is not None:
        values += flush_small(tl.load(residual + offsets, mask))
    tl.store(result + offsets, values, mask)


@triton.jit(do_not_specialize=["group_count"])
def _add_products_kernel(
    total: Pointer,
    group_count: Scalar,
    left: LimbPointers,
    right: LimbPointers,
    row_count: Scalar,
    column_count: Scalar,
    length: Scalar,
    HEIGHT: tl.constexpr,
    WIDTH: tl.constexpr,
    DEPTH: tl.constexpr,
) -> None:
    rows, columns = _locate_tile(row_count, column_count, HEIGHT, WIDTH)
    offsets = rows.to(tl.int64)[:, None] * column_count + columns[None, :]
    mask = (rows < row_count)[:, None] & (columns < column_count)[None, :]
    values = tl.load(total + offsets, mask)
    for group in range(group_count):
        left_rows = group * row_count + tl.minimum(rows, row_count - 1)
        right_rows = group * column_count + tl.minimum(columns, column_count - 1)
        values += _multiply_rows(left, right, left_rows, right_rows, length, DEPTH)
    tl.store(total + offsets, values, mask)


def _launch_product(
    kernel: object, tiling: Tiling, result: Tensor, argument: object, left: Limbs, right: Limbs
) -> None:
    tile_counts = map(divide_rounding_up, result.shape, tiling)
    launch_kernel(
        kernel,
        (next(tile_counts) * next(tile_counts),),
        result,
        argument,
        tuple(left),
        tuple(right),
        *result.shape,
        left.high.shape[1],
        HEIGHT=tiling.height,
        WIDTH=tiling.width,
        DEPTH=tiling.depth,
        num_warps=tiling.warp_count,
        num_stages=tiling.stage_count,
    )


def multiply_limbs(left: Limbs, right: Limbs, residual: Tensor | None) -> Tensor:
    """Return `left @ right.T + flush_small(residual)`."""
    result = left.steps.new_empty(len(left.steps), len(right.steps))
    tiling = HOPPER_TILING if _is_hopper(result.device) else SMALL_TILING
    _launch_product(_multiply_kernel, tiling, result, residual, left, right)
    return result


def add_products(total: Tensor, left: Limbs, right: Limbs, group_count: int) -> None:
    """Add `left @ right.T` of each group of rows to `total`, in order."""
    tiling = HOPPER_GRADIENT_TILING if _is_hopper(total.device) else SMALL_TILING
    _launch_product(_add_products_kernel, tiling, total, group_count, left, right)
