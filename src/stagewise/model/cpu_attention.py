"""Causal grouped-query attention with rotary positions, for short sequences on the CPU.

Each head is rotated into padded float32 scratch matrices that stay in the L1 cache. Scores are
[keys, queries], so the softmax runs down the lanes and needs no horizontal reduction. The backward
pass recomputes the probabilities. `cosines` and `sines` are [tokens, head_size / 2].
"""

import numpy as np

from stagewise.jit import compile_kernel
from stagewise.numerics.float_matmul import (
    TILE_ROW_COUNT,
    allocate_padded,
    copy_transposed,
    multiply_tile,
)
from stagewise.numerics.vectors import (
    LANE_COUNT,
    broadcast_scalar,
    compute_exp,
    get_lane_indices,
    load_vector,
    prefetch_vector,
    select_if_less,
    store_vector,
)

Position = tuple[int, int]
"""The row and the column at which one head of one sequence starts."""
_SCRATCH = (0, 0)


@compile_kernel()
def _rotate_head(
    target: np.ndarray,
    target_start: Position,
    source: np.ndarray,
    source_start: Position,
    cosines: np.ndarray,
    sines: np.ndarray,
    direction: float,
    scale: float,
) -> None:
    token_count, half_size = cosines.shape
    for column in range(0, half_size, LANE_COUNT):
        count = half_size - column
        for token in range(token_count):
            cosine = load_vector(cosines, token, column, count) * scale
            sine = load_vector(sines, token, column, count) * (scale * direction)
            row, start = source_start[0] + token, source_start[1] + column
            first = load_vector(source, row, start, count)
            second = load_vector(source, row, start + half_size, count)
            row, start = target_start[0] + token, target_start[1] + column
            store_vector(target, row, start, count, first * cosine - second * sine)
            store_vector(target, row, start + half_size, count, second * cosine + first * sine)


@compile_kernel()
def _copy_head(
    target: np.ndarray,
    target_start: Position,
    source: np.ndarray,
    source_start: Position,
    shape: tuple[int, int],
) -> None:
    for column in range(0, shape[1], LANE_COUNT):
        count = shape[1] - column
        for token in range(shape[0]):
            vector = load_vector(source, source_start[0] + token, source_start[1] + column, count)
            store_vector(target, target_start[0] + token, target_start[1] + column, count, vector)


@compile_kernel()
def _compute_causal_products(
    products: np.ndarray, key_rows: np.ndarray, query_rows: np.ndarray, transposed: np.ndarray
) -> None:
    """Compute the blocks of `key_rows @ query_rows.T` that the causal mask does not remove."""
    copy_transposed(transposed, query_rows, 0)
    for query in range(0, len(products), LANE_COUNT):
        for key in range(0, query + LANE_COUNT, TILE_ROW_COUNT):
            tile = multiply_tile(key_rows, transposed, key, query, 0, len(transposed))
            for index in range(TILE_ROW_COUNT):
                store_vector(products, key + index, query, LANE_COUNT, tile[index])


@compile_kernel()
def _apply_causal_softmax(scores: np.ndarray) -> None:
    for query in range(0, len(scores), LANE_COUNT):
        key_count = query + LANE_COUNT
        queries = get_lane_indices() + query
        maxima = broadcast_scalar(-np.inf)
        for key in range(key_count):
            vector = select_if_less(
                queries, key, -np.inf, load_vector(scores, key, query, LANE_COUNT)
            )
            maxima = select_if_less(maxima, vector, vector, maxima)
            store_vector(scores, key, query, LANE_COUNT, vector)
        totals = broadcast_scalar(0.0)
        for key in range(key_count):
            vector = compute_exp(load_vector(scores, key, query, LANE_COUNT) - maxima)
            totals += vector
            store_vector(scores, key, query, LANE_COUNT, vector)
        scales = 1.0 / totals
        for key in range(key_count):
            vector = load_vector(scores, key, query, LANE_COUNT) * scales
            store_vector(scores, key, query, LANE_COUNT, vector)


@compile_kernel()
def _differentiate_causal_softmax(gradients: np.ndarray, probabilities: np.ndarray) -> None:
    """Replace the gradients of the probabilities with those of the scores.

    They are centered twice, for the reason given in `model.attention`.
    """
    for query in range(0, len(gradients), LANE_COUNT):
        means, remainders = broadcast_scalar(0.0), broadcast_scalar(0.0)
        for key in range(query + LANE_COUNT):
            weights = load_vector(probabilities, key, query, LANE_COUNT)
            means += weights * load_vector(gradients, key, query, LANE_COUNT)
        for key in range(query + LANE_COUNT):
            weights = load_vector(probabilities, key, query, LANE_COUNT)
            remainders += weights * (load_vector(gradients, key, query, LANE_COUNT) - means)
        for key in range(query + LANE_COUNT):
            weights = load_vector(probabilities, key, query, LANE_COUNT)
            centered = load_vector(gradients, key, query, LANE_COUNT) - means - remainders
            store_vector(gradients, key, query, LANE_COUNT, weights * centered)


@compile_kernel()
def _sum_over_keys(query_rows: np.ndarray, weights: np.ndarray, key_rows: np.ndarray) -> None:
    """Assign `weights.T @ key_rows` to `query_rows`."""
    transposed = weights.T
    for query in range(0, len(weights), TILE_ROW_COUNT):
        for column in range(0, query_rows.shape[1], LANE_COUNT):
            tile = multiply_tile(transposed, key_rows, query, column, 0, query + TILE_ROW_COUNT)
            for index in range(TILE_ROW_COUNT):
                store_vector(query_rows, query + index, column, LANE_COUNT, tile[index])


@compile_kernel()
def _add_over_queries(key_rows: np.ndarray, weights: np.ndarray, query_rows: np.ndarray) -> None:
    """Add `weights @ query_rows` to `key_rows`."""
    for key in range(0, len(weights), TILE_ROW_COUNT):
        for column in range(0, key_rows.shape[1], LANE_COUNT):
            tile = multiply_tile(weights, query_rows, key, column, key, len(weights))
            for index in range(TILE_ROW_COUNT):
                total = tile[index] + load_vector(key_rows, key + index, column, LANE_COUNT)
                store_vector(key_rows, key + index, column, LANE_COUNT, total)


@compile_kernel()
def _prefetch_rows(matrix: np.ndarray, first_row: int, row_count: int) -> None:
    """The processor does not predict the strided accesses to a head, so each would stall."""
    for row in range(first_row, min(first_row + row_count, len(matrix))):
        for column in range(0, matrix.shape[1], LANE_COUNT):
            prefetch_vector(matrix, row, column)


@compile_kernel()
def run_attention(
    output: np.ndarray,
    projected: np.ndarray,
    attended_gradient: np.ndarray | None,
    cosines: np.ndarray,
    sines: np.ndarray,
    head_count: int,
) -> None:
    """Write the attended values to `output`, or with `attended_gradient`, the input gradient."""
    token_count, head_size = shape = len(cosines), 2 * cosines.shape[1]
    hidden_size, scale = head_count * head_size, head_size**-0.5
    key_size = (projected.shape[1] - hidden_size) // 2
    group_size = hidden_size // key_size
    queries, keys = allocate_padded(*shape), allocate_padded(*shape)
    values, rows = allocate_padded(*shape), allocate_padded(*shape)
    key_gradients, value_gradients = allocate_padded(*shape), allocate_padded(*shape)
    query_results = allocate_padded(*shape)
    transposed = allocate_padded(head_size, token_count)
    probabilities = allocate_padded(token_count, token_count)
    score_gradients = allocate_padded(token_count, token_count)
    for row in range(0, len(projected), token_count):
        _prefetch_rows(projected, row, token_count)
        _prefetch_rows(output, row, token_count)
        for key_column in range(0, key_size, head_size):
            key_start = (row, hidden_size + key_column)
            value_start = (row, hidden_size + key_size + key_column)
            _rotate_head(keys, _SCRATCH, projected, key_start, cosines, sines, 1.0, 1.0)
            _copy_head(values, _SCRATCH, projected, value_start, shape)
            for head in range(group_size):
                start = (row, key_column * group_size + head * head_size)
                _rotate_head(queries, _SCRATCH, projected, start, cosines, sines, 1.0, scale)
                _compute_causal_products(probabilities, keys, queries, transposed)
                _apply_causal_softmax(probabilities)
                if attended_gradient is None:
                    _sum_over_keys(query_results, probabilities, values)
                    _copy_head(output, start, query_results, _SCRATCH, shape)
                else:
                    _copy_head(rows, _SCRATCH, attended_gradient, start, shape)
                    _add_over_queries(value_gradients, probabilities, rows)
                    _compute_causal_products(score_gradients, values, rows, transposed)
                    _differentiate_causal_softmax(score_gradients, probabilities)
                    _add_over_queries(key_gradients, score_gradients, queries)
                    _sum_over_keys(query_results, score_gradients, keys)
                    _rotate_head(
                        output, start, query_results, _SCRATCH, cosines, sines, -1.0, scale
                    )
            if attended_gradient is not None:
                _rotate_head(output, key_start, key_gradients, _SCRATCH, cosines, sines, -1.0, 1.0)
                _copy_head(output, value_start, value_gradients, _SCRATCH, shape)
                key_gradients.fill(0)
                value_gradients.fill(0)
