"""The definition of attention, on tiles of `BLOCK_SIZE` queries and `BLOCK_SIZE` keys.

A sum over tokens is one product for each block, with its own steps, and the products are added in
ascending order. The many small probabilities of a long sequence thus keep their precision, and a
fused kernel needs one tile at a time. Masked entries are zeros, which affect no result.

Tensors are [sequences, key heads, query heads for each key head, blocks, tokens, channels].
"""

import functools
import math
from collections.abc import Iterator

import torch
from torch import Tensor
from torch.nn import functional

from stagewise.exact.backend import AttentionPlan
from stagewise.exact.primitives import (
    LOG2_E,
    SUM_BITS,
    Quantized,
    compute_exp2,
    compute_reciprocal,
    flush_small,
    multiply_quantized,
    quantize_rows,
    sum_rows,
)

BLOCK_SIZE = 64
GROUP_AXIS, BLOCK_AXIS = 2, 3


def compute_score_factors(plan: AttentionPlan) -> tuple[float, float]:
    """Return the factor of the scores, and that factor for an argument of `compute_exp2`."""
    return 1 / math.sqrt(plan.head_size), LOG2_E / math.sqrt(plan.head_size)


def run_forward(projected: Tensor, plan: AttentionPlan) -> Tensor:
    queries, keys, values = _split_projection(projected, plan)
    value_columns = quantize_rows(values.mT)
    blocks = [
        flush_small(_multiply_tiles(exponentials, value_columns)) * inverse_sums
        for exponentials, inverse_sums in _iterate_softmax(queries, keys, plan)
    ]
    return _merge_blocks(torch.cat(blocks, BLOCK_AXIS), plan)


def run_backward(gradient: Tensor, projected: Tensor, plan: AttentionPlan) -> Tensor:
    queries, keys, values = _split_projection(projected, plan)
    gradient = _split_blocks(gradient, plan)
    key_columns, value_rows = quantize_rows(keys.mT), quantize_rows(values)
    query_gradient, key_gradient, value_gradient = queries.new_zeros(3, *queries.shape)
    for index, (exponentials, inverse_sums) in enumerate(_iterate_softmax(queries, keys, plan)):
        block = (..., slice(index, index + 1), slice(None), slice(None))
        visible = (..., slice(index + 1), slice(None), slice(None))
        probabilities = exponentials * inverse_sums
        probabilities[..., plan.token_count - index * BLOCK_SIZE :, :] = 0.0
        probability_gradient = multiply_quantized(
            quantize_rows(gradient[block]), _select_first_blocks(value_rows, index + 1)
        )
        means = _add_in_order(sum_rows(probabilities * probability_gradient), BLOCK_AXIS)
        score_gradient = probabilities * (probability_gradient - means)
        query_gradient[block] = _multiply_tiles(score_gradient, key_columns)
        key_gradient[visible] += _multiply_columns(score_gradient, queries[block])
        value_gradient[visible] += _multiply_columns(probabilities, gradient[block])
    key_gradient = _add_in_order(key_gradient, GROUP_AXIS)
    rotated = torch.cat([_merge_blocks(query_gradient, plan), _merge_blocks(key_gradient, plan)], 1)
    unrotated = _rotate_heads(rotated * compute_score_factors(plan)[0], plan.cosines, -plan.sines)
    return torch.cat([unrotated, _merge_blocks(_add_in_order(value_gradient, GROUP_AXIS), plan)], 1)


def _iterate_softmax(
    queries: Tensor, keys: Tensor, plan: AttentionPlan
) -> Iterator[tuple[Tensor, Tensor]]:
    """For each block of queries, yield its tiles of exponentials and their rows' inverse sums."""
    key_rows, size = quantize_rows(keys), keys.shape[-2]
    is_masked = torch.ones(size, size, dtype=torch.bool, device=keys.device).triu_(1)
    for index, block in enumerate(queries.split(1, BLOCK_AXIS)):
        scores = multiply_quantized(quantize_rows(block), _select_first_blocks(key_rows, index + 1))
        scores[..., index, :, :].masked_fill_(is_masked, -torch.inf)
        if plan.document_starts is not None:
            starts = plan.document_starts[:, index * size :][:, :size]
            starts = functional.pad(starts, (0, size - starts.shape[1])).view(-1, 1, 1, 1, size, 1)
            positions = torch.arange((index + 1) * size, device=keys.device).view(-1, 1, size)
            scores.masked_fill_(positions < starts, -torch.inf)
        scores -= scores.amax((BLOCK_AXIS, -1), keepdim=True)
        exponentials = compute_exp2(scores.mul_(compute_score_factors(plan)[1]))
        levels = (exponentials * 2.0**SUM_BITS).round_().int()
        sums = levels.sum((BLOCK_AXIS, -1), keepdim=True).float() * 2.0**-SUM_BITS
        yield exponentials, compute_reciprocal(sums)


def _select_first_blocks(blocks: Quantized, count: int) -> Quantized:
    return Quantized(*(tensor.narrow(BLOCK_AXIS, 0, count) for tensor in blocks))


def _add_in_order(values: Tensor, axis: int) -> Tensor:
    return functools.reduce(torch.add, values.split(1, axis))


def _multiply_tiles(tiles: Tensor, columns: Quantized) -> Tensor:
    visible_columns = _select_first_blocks(columns, tiles.shape[BLOCK_AXIS])
    return _add_in_order(multiply_quantized(quantize_rows(tiles), visible_columns), BLOCK_AXIS)


def _multiply_columns(left: Tensor, right: Tensor) -> Tensor:
    return multiply_quantized(quantize_rows(left.mT), quantize_rows(right.mT))


def _rotate_heads(rows: Tensor, cosines: Tensor, sines: Tensor) -> Tensor:
    token_count, half_size = cosines.shape
    shape = (len(rows) // token_count, token_count, -1, 2, half_size)
    first, second = flush_small(rows).reshape(shape).unbind(3)
    cosines, sines = cosines[:, None], sines[:, None]
    halves = [first * cosines - second * sines, second * cosines + first * sines]
    return torch.stack(halves, 3).reshape(rows.shape)


def _split_projection(projected: Tensor, plan: AttentionPlan) -> list[Tensor]:
    """Return the blocks of the rotated queries, the rotated keys and the values."""
    width = plan.key_value_head_count * plan.head_size
    rotated = _rotate_heads(projected[:, :-width], plan.cosines, plan.sines)
    parts = (rotated[:, :-width], rotated[:, -width:], projected[:, -width:])
    return [_split_blocks(rows, plan) for rows in parts]


def _split_blocks(rows: Tensor, plan: AttentionPlan) -> Tensor:
    size = min(BLOCK_SIZE, plan.token_count)
    sequences = rows.unflatten(0, (-1, plan.token_count))
    blocks = functional.pad(sequences, (0, 0, 0, -plan.token_count % size)).unflatten(1, (-1, size))
    heads = blocks.unflatten(-1, (plan.key_value_head_count, -1, plan.head_size))
    return heads.permute(0, 3, 4, 1, 2, 5).contiguous()


def _merge_blocks(blocks: Tensor, plan: AttentionPlan) -> Tensor:
    sequences = blocks.permute(0, 3, 4, 1, 2, 5).flatten(3).flatten(1, 2)
    return sequences[:, : plan.token_count].flatten(0, 1).contiguous()
