"""The kernels of `exact.reference_attention`. A program handles one block of one head.

Blocks are stored as [heads, sequences, blocks, BLOCK_SIZE, WIDTH], where `WIDTH` is the head size
padded with zeros. The heads are those of the queries, keys, values and output gradient.
Statistics are [sequences, query heads, blocks, BLOCK_SIZE]. `tables` are the cosines and sines,
and `softmax` is the peaks, the inverse sums and the factor of the scores.
"""

import triton
import triton.language as tl

from stagewise.exact import reference_attention
from stagewise.exact.cuda.launch import LimbPointers, Pointer, QuantizedTile, Scalar, Tile
from stagewise.exact.cuda.primitives import (
    SUM_SCALE,
    compute_exp2,
    compute_reciprocal,
    flush_small,
    multiply_tiles,
    quantize_tile,
    sum_rounded,
    sum_values,
)

BLOCK_SIZE = tl.constexpr(reference_attention.BLOCK_SIZE)


@triton.jit
def _get_position(token_count: Scalar) -> tuple[Scalar, Scalar, Scalar]:
    """Return this program's sequence, its block index, and the blocks in a sequence."""
    block_count = tl.cdiv(token_count, BLOCK_SIZE)
    return tl.program_id(0) // block_count, tl.program_id(0) % block_count, block_count


@triton.jit
def _locate_block(head: Scalar, WIDTH: tl.constexpr) -> Tile:
    """Return the offset of each row of this program's block of `head`."""
    block = head.to(tl.int64) * tl.num_programs(0) + tl.program_id(0)
    return (block * BLOCK_SIZE + tl.arange(0, BLOCK_SIZE)[:, None]) * WIDTH


@triton.jit
def _locate_tokens(
    token_count: Scalar, HEAD_SIZE: tl.constexpr, WIDTH: tl.constexpr
) -> tuple[Tile, Tile, Tile, Tile]:
    """Return the positions, the channels, their mask, and the row offsets in [tokens, heads]."""
    sequence, index, _ = _get_position(token_count)
    tokens = index * BLOCK_SIZE + tl.arange(0, BLOCK_SIZE)[:, None]
    channels = tl.arange(0, WIDTH)[None, :]
    rows = sequence.to(tl.int64) * token_count + tokens
    starts = (rows * tl.num_programs(1) + tl.program_id(1)) * HEAD_SIZE
    return tokens, channels, (tokens < token_count) & (channels < HEAD_SIZE), starts


@triton.jit
def _rotate_block(
    values: Tile,
    partners: Tile,
    tables: tl.tuple,
    token_count: Scalar,
    SIGN: tl.constexpr,
    HEAD_SIZE: tl.constexpr,
) -> Tile:
    """`partners` are `values` with the halves exchanged. `SIGN` is the rotation's direction."""
    tokens, channels, mask, _ = _locate_tokens(token_count, HEAD_SIZE, values.shape[1])
    offsets = tokens * (HEAD_SIZE // 2) + channels % (HEAD_SIZE // 2)
    cosine_terms = flush_small(values) * tl.load(tables[0] + offsets, mask, 0.0)
    sine_terms = flush_small(partners) * tl.load(tables[1] + offsets, mask, 0.0)
    return cosine_terms + sine_terms * tl.where(channels < HEAD_SIZE // 2, -SIGN, SIGN)


@triton.jit(do_not_specialize=["token_count", "rotated_head_count"])
def split_heads(
    source: Pointer,
    blocks: Pointer,
    tables: tl.tuple,
    token_count: Scalar,
    rotated_head_count: Scalar,
    HEAD_SIZE: tl.constexpr,
    WIDTH: tl.constexpr,
) -> None:
    _, channels, mask, starts = _locate_tokens(token_count, HEAD_SIZE, WIDTH)
    values = tl.load(source + starts + channels, mask, 0.0)
    if tl.program_id(1) < rotated_head_count:
        partners = tl.load(source + starts + (channels + HEAD_SIZE // 2) % HEAD_SIZE, mask, 0.0)
        values = _rotate_block(values, partners, tables, token_count, 1.0, HEAD_SIZE)
    tl.store(blocks + _locate_block(tl.program_id(1), WIDTH) + channels, values)


@triton.jit
def _add_heads(blocks: Pointer, first_head: Scalar, count: Scalar, channels: Tile) -> Tile:
    total = tl.zeros((BLOCK_SIZE, channels.shape[1]), tl.float32)
    for index in range(count):
        total += tl.load(blocks + _locate_block(first_head + index, channels.shape[1]) + channels)
    return total


@triton.jit(do_not_specialize=["token_count", "head_count", "group_size"])
def merge_gradients(
    blocks: Pointer,
    result: Pointer,
    tables: tl.tuple,
    score_factor: Scalar,
    token_count: Scalar,
    head_count: Scalar,
    group_size: Scalar,
    HEAD_SIZE: tl.constexpr,
    WIDTH: tl.constexpr,
) -> None:
    """`blocks` has the gradients of the queries, keys and values, each for every query head."""
    _, channels, mask, starts = _locate_tokens(token_count, HEAD_SIZE, WIDTH)
    head = tl.program_id(1)
    count = tl.where(head < head_count, 1, group_size)
    first_head = head_count + (head - head_count) * count
    values = _add_heads(blocks, first_head, count, channels)
    if first_head < 2 * head_count:
        partners = _add_heads(blocks, first_head, count, (channels + HEAD_SIZE // 2) % HEAD_SIZE)
        values = _rotate_block(
            values * score_factor, partners * score_factor, tables, token_count, -1.0, HEAD_SIZE
        )
    tl.store(result + starts + channels, values, mask)


@triton.jit
def _locate_heads(token_count: Scalar, group_size: Scalar) -> tuple[Scalar, Scalar, Scalar, Scalar]:
    """Return the first block of this sequence's queries, keys, values and output gradient."""
    sequence, _, block_count = _get_position(token_count)
    head, head_count = tl.program_id(1), tl.num_programs(1)
    stride, key_head_count = tl.num_programs(0).to(tl.int64), head_count // group_size
    queries = head * stride + sequence * block_count
    keys = (head_count + head // group_size) * stride + sequence * block_count
    gradient = queries + (head_count + 2 * key_head_count) * stride
    return queries, keys, keys + key_head_count * stride, gradient


@triton.jit
def _locate_statistics(token_count: Scalar, index: Scalar) -> Tile:
    sequence, _, block_count = _get_position(token_count)
    block = (sequence * tl.num_programs(1) + tl.program_id(1)) * block_count + index
    return block * BLOCK_SIZE + tl.arange(0, BLOCK_SIZE)


@triton.jit
def _load_block(
    limbs: LimbPointers, block: Scalar, HEIGHT: tl.constexpr, LENGTH: tl.constexpr
) -> QuantizedTile:
    rows = tl.arange(0, HEIGHT)
    offsets = rows[:, None] * LENGTH + tl.arange(0, LENGTH)[None, :]
    high = tl.load(limbs[0] + block * HEIGHT * LENGTH + offsets)
    low = tl.load(limbs[1] + block * HEIGHT * LENGTH + offsets)
    return high, low, tl.load(limbs[2] + block * HEIGHT + rows)


@triton.jit
def _mask_scores(
    scores: Tile,
    document_starts: Pointer,
    token_count: Scalar,
    query_index: Scalar,
    key_index: Scalar,
    KEY_AXIS: tl.constexpr,
) -> Tile:
    offsets = tl.arange(0, BLOCK_SIZE)
    if document_starts is not None:
        queries = offsets + query_index * BLOCK_SIZE
        pointers = document_starts + _get_position(token_count)[0] * token_count + queries
        starts = tl.expand_dims(tl.load(pointers, queries < token_count, 0), KEY_AXIS)
        keys = tl.expand_dims(offsets + key_index * BLOCK_SIZE, 1 - KEY_AXIS)
        scores = tl.where(keys < starts, float("-inf"), scores)
    distances = tl.expand_dims(offsets, 1 - KEY_AXIS) - tl.expand_dims(offsets, KEY_AXIS)
    return tl.where(distances > (query_index - key_index) * BLOCK_SIZE, float("-inf"), scores)


@triton.jit(do_not_specialize=["token_count", "group_size"])
def run_forward(
    result: Pointer,
    rows: LimbPointers,
    value_columns: LimbPointers,
    all_peaks: Pointer,
    all_inverse_sums: Pointer,
    exp2_factor: Scalar,
    document_starts: Pointer,
    token_count: Scalar,
    group_size: Scalar,
    HEAD_SIZE: tl.constexpr,
    WIDTH: tl.constexpr,
) -> None:
    index = _get_position(token_count)[1]
    first_query, first_key, _, _ = _locate_heads(token_count, group_size)
    first_value = first_key - tl.num_programs(0) * tl.num_programs(1)
    queries = _load_block(rows, first_query + index, BLOCK_SIZE, WIDTH)
    peaks = tl.full((BLOCK_SIZE,), float("-inf"), tl.float32)
    for key_index in range(index + 1):
        keys = _load_block(rows, first_key + key_index, BLOCK_SIZE, WIDTH)
        scores = _mask_scores(
            multiply_tiles(queries, keys), document_starts, token_count, index, key_index, 1
        )
        peaks = tl.maximum(peaks, tl.max(scores, 1))
    sums = tl.zeros((BLOCK_SIZE,), tl.int64)
    total = tl.zeros((BLOCK_SIZE, WIDTH), tl.float32)
    for key_index in range(index + 1):
        keys = _load_block(rows, first_key + key_index, BLOCK_SIZE, WIDTH)
        scores = _mask_scores(
            multiply_tiles(queries, keys), document_starts, token_count, index, key_index, 1
        )
        exponentials = compute_exp2((scores - peaks[:, None]) * exp2_factor)
        sums += sum_rounded(exponentials * SUM_SCALE, 1)
        values = _load_block(value_columns, first_value + key_index, WIDTH, BLOCK_SIZE)
        total += multiply_tiles(quantize_tile(exponentials), values)
    inverse_sums = compute_reciprocal(sums.to(tl.float32) * (1 / SUM_SCALE))
    tl.store(all_peaks + _locate_statistics(token_count, index), peaks)
    tl.store(all_inverse_sums + _locate_statistics(token_count, index), inverse_sums)
    _, channels, mask, starts = _locate_tokens(token_count, HEAD_SIZE, WIDTH)
    tl.store(result + starts + channels, flush_small(total) * inverse_sums[:, None], mask)


@triton.jit
def _compute_probabilities(
    scores: Tile,
    softmax: tl.tuple,
    document_starts: Pointer,
    token_count: Scalar,
    query_index: Scalar,
    key_index: Scalar,
    KEY_AXIS: tl.constexpr,
) -> Tile:
    all_peaks, all_inverse_sums, exp2_factor = softmax
    offsets = _locate_statistics(token_count, query_index)
    is_token = tl.arange(0, BLOCK_SIZE) + query_index * BLOCK_SIZE < token_count
    peaks = tl.expand_dims(tl.load(all_peaks + offsets), KEY_AXIS)
    inverse_sums = tl.expand_dims(tl.load(all_inverse_sums + offsets, is_token, 0.0), KEY_AXIS)
    scores = _mask_scores(scores, document_starts, token_count, query_index, key_index, KEY_AXIS)
    return compute_exp2((scores - peaks) * exp2_factor) * inverse_sums


@triton.jit(do_not_specialize=["token_count", "group_size"])
def compute_query_gradient(
    result: Pointer,
    rows: LimbPointers,
    columns: LimbPointers,
    softmax: tl.tuple,
    all_means: Pointer,
    document_starts: Pointer,
    token_count: Scalar,
    group_size: Scalar,
    WIDTH: tl.constexpr,
) -> None:
    """Also store each query's mean of the gradient of its probabilities in `all_means`."""
    index = _get_position(token_count)[1]
    first_query, first_key, first_value, first_gradient = _locate_heads(token_count, group_size)
    queries = _load_block(rows, first_query + index, BLOCK_SIZE, WIDTH)
    gradient = _load_block(rows, first_gradient + index, BLOCK_SIZE, WIDTH)
    means = tl.zeros((BLOCK_SIZE,), tl.float32)
    total = tl.zeros((BLOCK_SIZE, WIDTH), tl.float32)
    for pass_index in tl.static_range(2):
        for key_index in range(index + 1):
            keys = _load_block(rows, first_key + key_index, BLOCK_SIZE, WIDTH)
            probabilities = _compute_probabilities(
                multiply_tiles(queries, keys),
                softmax,
                document_starts,
                token_count,
                index,
                key_index,
                1,
            )
            values = _load_block(rows, first_value + key_index, BLOCK_SIZE, WIDTH)
            probability_gradient = multiply_tiles(gradient, values)
            if pass_index == 0:
                means += sum_values(probabilities * probability_gradient, 1)
            else:
                tile = quantize_tile(probabilities * (probability_gradient - means[:, None]))
                key_columns = _load_block(columns, first_key + key_index, WIDTH, BLOCK_SIZE)
                total += multiply_tiles(tile, key_columns)
    tl.store(all_means + _locate_statistics(token_count, index), means)
    tl.store(result + _locate_block(tl.program_id(1), WIDTH) + tl.arange(0, WIDTH)[None, :], total)


@triton.jit(do_not_specialize=["token_count", "group_size"])
def compute_key_or_value_gradient(
    result: Pointer,
    rows: LimbPointers,
    columns: LimbPointers,
    softmax: tl.tuple,
    all_means: Pointer,
    document_starts: Pointer,
    token_count: Scalar,
    group_size: Scalar,
    WIDTH: tl.constexpr,
) -> None:
    """Compute the values' gradient if `all_means` is None. Both would not fit the registers."""
    _, index, block_count = _get_position(token_count)
    first_query, first_key, first_value, first_gradient = _locate_heads(token_count, group_size)
    keys = _load_block(rows, first_key + index, BLOCK_SIZE, WIDTH)
    values = _load_block(rows, first_value + index, BLOCK_SIZE, WIDTH)
    first_factor = first_gradient if all_means is None else first_query
    total = tl.zeros((BLOCK_SIZE, WIDTH), tl.float32)
    for query_index in range(index, block_count):
        queries = _load_block(rows, first_query + query_index, BLOCK_SIZE, WIDTH)
        tile = _compute_probabilities(
            multiply_tiles(keys, queries),
            softmax,
            document_starts,
            token_count,
            query_index,
            index,
            0,
        )
        if all_means is not None:
            gradient = _load_block(rows, first_gradient + query_index, BLOCK_SIZE, WIDTH)
            means = tl.load(all_means + _locate_statistics(token_count, query_index))
            tile *= multiply_tiles(values, gradient) - means[None, :]
        factors = _load_block(columns, first_factor + query_index, WIDTH, BLOCK_SIZE)
        total += multiply_tiles(quantize_tile(tile), factors)
    tl.store(result + _locate_block(tl.program_id(1), WIDTH) + tl.arange(0, WIDTH)[None, :], total)
