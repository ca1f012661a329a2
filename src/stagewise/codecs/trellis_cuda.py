"""`trellis.requantize_levels` as one Triton kernel. See `exact.cuda` for the rules of kernels."""

import torch
import triton
import triton.language as tl
from torch import Tensor

from stagewise.codecs import trellis
from stagewise.exact.cuda.launch import Pointer, Scalar, Tile, divide_rounding_up, launch_kernel

STATE_COUNT = tl.constexpr(trellis.STATE_COUNT)
SUBSET_COUNT = tl.constexpr(trellis.SUBSET_COUNT)
LOW_BIT_MASK, HIGH_BIT_MASK = map(tl.constexpr, trellis.SUBSET_MASKS[1:3])
INDEX_BITS = tl.constexpr(trellis.INDEX_BITS)
INDEX_MASK = tl.constexpr(trellis.INDEX_MASK)
COST_MASK = tl.constexpr(~trellis.INDEX_MASK)
UNREACHABLE_KEY = tl.constexpr(trellis.UNREACHABLE_KEY)
WIDTH = tl.constexpr(256)
"""The blocks of one program. A thread keeps the keys of all of a block's states in registers."""


@triton.jit
def _load_levels(pointers: Pointer, stride: Scalar, mask: Tile, count: tl.constexpr) -> tl.tuple:
    levels: tl.tuple = ()
    for offset in tl.static_range(count):
        levels += (tl.load(pointers + offset * stride, mask, 0).to(tl.int32),)
    return levels


@triton.jit
def _find_subset_keys(
    codebook: Pointer, point_count: Scalar, levels: tl.tuple, subset: tl.constexpr
) -> Tile:
    best_keys = tl.full((WIDTH,), UNREACHABLE_KEY, tl.int32)
    for index in range(subset, point_count, SUBSET_COUNT):
        costs = tl.zeros_like(best_keys)
        for offset in tl.static_range(len(levels)):
            level = tl.load(codebook + index * len(levels) + offset)
            costs += level * (level - levels[offset])
        best_keys = tl.minimum(best_keys, (costs << INDEX_BITS) + index)
    return best_keys


@triton.jit
def _extend_paths(keys: tl.tuple, subset_keys: tl.tuple) -> tl.tuple:
    results: tl.tuple = ()
    for state in tl.static_range(STATE_COUNT):
        first = keys[LOW_BIT_MASK * (state // SUBSET_COUNT) ^ state << 1]
        second = keys[LOW_BIT_MASK * (state // SUBSET_COUNT) ^ state << 1 ^ HIGH_BIT_MASK]
        low, high = subset_keys[state // SUBSET_COUNT], subset_keys[state // SUBSET_COUNT + 2]
        results += (tl.minimum((first & COST_MASK) + low, (second & COST_MASK) + high),)
    return results


@triton.jit(do_not_specialize=["point_count", "group_count"])
def _requantize_kernel(
    codebook: Pointer,
    inputs: Pointer,
    scales: Pointer,
    choices: Pointer,
    codes: Pointer,
    new_scales: Pointer,
    block_count: Scalar,
    group_count: Scalar,
    point_count: Scalar,
    group_size: tl.constexpr,
) -> None:
    blocks = tl.program_id(0) * WIDTH + tl.arange(0, WIDTH)
    mask, zeros = blocks < block_count, tl.zeros_like(blocks)
    inputs, choices = inputs + blocks, choices + blocks
    keys: tl.tuple = (zeros,)
    for _ in tl.static_range(1, STATE_COUNT):
        keys += (zeros + UNREACHABLE_KEY,)
    for group in range(group_count):
        levels = _load_levels(
            inputs + group * group_size * block_count, block_count, mask, group_size
        )
        subset_keys: tl.tuple = ()
        for subset in tl.static_range(SUBSET_COUNT):
            subset_keys += (_find_subset_keys(codebook, point_count, levels, subset),)
        keys, words = _extend_paths(keys, subset_keys), zeros.to(tl.int64)
        for state in tl.static_range(STATE_COUNT):
            words |= (keys[state] & INDEX_MASK).to(tl.int64) << 8 * state
        tl.store(choices + group * block_count, words, mask)
    tl.debug_barrier()

    best_keys = zeros + UNREACHABLE_KEY
    for state in tl.static_range(STATE_COUNT):
        best_keys = tl.minimum(best_keys, keys[state] & COST_MASK | state)
    states, energies, products = best_keys & INDEX_MASK, zeros, zeros
    for group in range(group_count - 1, -1, -1):
        words = tl.load(choices + group * block_count, mask, 0)
        indices = (words >> 8 * states).to(tl.int32) & INDEX_MASK
        tl.store(codes + group * block_count + blocks, (indices >> 1).to(tl.uint8), mask)
        states = states << 1 ^ (indices & 1) * LOW_BIT_MASK ^ (indices >> 1 & 1) * HIGH_BIT_MASK
        levels = _load_levels(
            inputs + group * group_size * block_count, block_count, mask, group_size
        )
        for offset in tl.static_range(group_size):
            energies += levels[offset] * levels[offset]
            products += levels[offset] * tl.load(codebook + indices * group_size + offset)
    ratios = tl.div_rn(energies.to(tl.float32), tl.maximum(products, 1).to(tl.float32))
    tl.store(new_scales + blocks, ratios * tl.load(scales + blocks, mask, 0.0), mask)


def requantize_with_kernel(
    codebook: Tensor, levels: Tensor, scales: Tensor
) -> tuple[Tensor, Tensor]:
    """Return the results of `requantize_levels`."""
    group_count, block_count = len(levels) // codebook.shape[1], len(scales)
    choices = levels.new_empty(group_count, block_count, dtype=torch.int64)
    results = torch.empty_like(choices, dtype=torch.uint8), torch.empty_like(scales)
    grid, sizes = (divide_rounding_up(block_count, WIDTH.value),), (block_count, group_count)
    operands = codebook, levels, scales, choices
    launch_kernel(_requantize_kernel, grid, *operands, *results, *sizes, *codebook.shape)
    return results
