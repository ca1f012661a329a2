"""Attention as `exact.reference_attention` defines it.

Scores are [keys, queries], so the softmax of 16 queries is one strip, which ends at the last of
their keys. The backward pass recomputes the probabilities.
"""

import numpy as np

from stagewise.exact.cpu.matrices import (
    Matrix,
    allocate_padded,
    copy_matrix,
    keep_alive,
    load_masked,
    load_scalar,
    load_vector,
    slice_columns,
    slice_rows,
    store_masked,
    store_vector,
    view_array,
)
from stagewise.exact.cpu.primitives import (
    compute_exp2,
    compute_reciprocal,
    flush_small,
    sum_levels,
    sum_strip,
)
from stagewise.exact.cpu.products import allocate_sums, multiply_block
from stagewise.exact.cpu.quantization import (
    get_panels_shape,
    quantize_columns,
    quantize_rows,
    quantize_strip,
)
from stagewise.exact.cpu.vectors import (
    Vector,
    broadcast_float,
    get_lane_indices,
    select_if_less,
    select_max,
)
from stagewise.exact.primitives import ENERGY_BITS, SUM_BITS
from stagewise.exact.reference_attention import BLOCK_SIZE
from stagewise.jit import compile_helper, compile_kernel
from stagewise.numerics.vectors import LANE_COUNT


@compile_helper
def _rotate_head(
    target: Matrix, source: Matrix, cosines: Matrix, sines: Matrix, direction: float, scale: float
) -> None:
    size = cosines.column_count
    for column in range(0, size, LANE_COUNT):
        for token in range(source.row_count):
            cosine = load_masked(cosines, token, column)
            sine = load_masked(sines, token, column) * direction
            first = flush_small(load_masked(slice_columns(source, 0, size), token, column) * scale)
            second = flush_small(load_masked(source, token, size + column) * scale)
            store_masked(
                slice_columns(target, 0, size), token, column, first * cosine - second * sine
            )
            store_masked(target, token, size + column, second * cosine + first * sine)


@compile_helper
def _exponentiate_scores(scores: Matrix, first_query: int, factor: float) -> Vector:
    """Replace a strip of scores with their exponentials, and return the inverse sums."""
    queries, peaks = get_lane_indices() + first_query, broadcast_float(-np.inf)
    for key in range(first_query, scores.row_count):
        store_vector(
            scores, key, 0, select_if_less(queries, key, -np.inf, load_vector(scores, key, 0))
        )
    for key in range(scores.row_count):
        peaks = select_max(peaks, load_vector(scores, key, 0))
    for key in range(scores.row_count):
        store_vector(scores, key, 0, compute_exp2((load_vector(scores, key, 0) - peaks) * factor))
    sums = sum_levels(scores, broadcast_float(1 << SUM_BITS))
    return compute_reciprocal(sums * (1 / (1 << SUM_BITS)))


@compile_helper
def _differentiate_softmax(
    gradients: Matrix, scores: Matrix, inverse_sums: Vector, padded_count: int
) -> None:
    """Turn exponentials into probabilities, and their `gradients` into those of the scores.

    Both strips are then extended with zeros to `padded_count` keys.
    """
    means = broadcast_float(0.0)
    terms = slice_columns(scores, LANE_COUNT, LANE_COUNT)  # The next strip is not yet in use.
    for key in range(scores.row_count):
        probabilities = load_vector(scores, key, 0) * inverse_sums
        store_vector(scores, key, 0, probabilities)
        store_vector(terms, key, 0, probabilities * load_vector(gradients, key, 0))
    for key in range(0, scores.row_count, BLOCK_SIZE):
        means += sum_strip(slice_rows(terms, key, BLOCK_SIZE))
    for key in range(scores.row_count):
        centered = load_vector(gradients, key, 0) - means
        store_vector(gradients, key, 0, load_vector(scores, key, 0) * centered)
    for key in range(scores.row_count, padded_count):
        store_vector(scores, key, 0, broadcast_float(0.0))
        store_vector(gradients, key, 0, broadcast_float(0.0))


@compile_helper
def _scale_rows(output: Matrix, factors: Matrix) -> None:
    for row in range(output.row_count):
        for column in range(0, output.column_count, LANE_COUNT):
            values = flush_small(load_masked(output, row, column))
            store_masked(output, row, column, values * load_scalar(factors, 0, row))


@compile_kernel()
def run_attention(
    output: np.ndarray,
    projected: np.ndarray,
    gradient: np.ndarray,
    cosine_table: np.ndarray,
    sine_table: np.ndarray,
    head_count: int,
    key_head_count: int,
    score_factor: float,
    exponent_factor: float,
    start: int,
    stop: int,
) -> None:
    """Write the result to `output`, or unless `gradient` is empty, the gradient of `projected`.

    `start` and `stop` count the key heads of all sequences.
    """
    token_count, size = len(cosine_table), 2 * cosine_table.shape[1]
    is_backward, group_size = len(gradient) > 0, head_count // key_head_count
    block_count, panel_count = -(-token_count // BLOCK_SIZE), -(-token_count // LANE_COUNT)
    head_panel_count = -(-size // LANE_COUNT)
    buffers = (
        allocate_padded(max(size, BLOCK_SIZE), LANE_COUNT),
        allocate_sums(token_count, size),
        allocate_padded(4 * token_count, size),
        allocate_padded(2 * token_count, BLOCK_SIZE + LANE_COUNT if is_backward else LANE_COUNT),
        allocate_padded(*get_panels_shape(4, token_count, size)),
        allocate_padded(*get_panels_shape(1 + block_count, size, BLOCK_SIZE)),
        allocate_padded(*get_panels_shape(1, token_count, BLOCK_SIZE)),
    )
    cosines, sines = view_array(cosine_table), view_array(sine_table)
    strip, sums = view_array(buffers[0]), view_array(buffers[1])
    heads = slice_columns(view_array(buffers[2]), 0, size)
    rotated, key_total = (
        slice_rows(heads, 0, token_count),
        slice_rows(heads, token_count, token_count),
    )
    all_scores = view_array(buffers[3])
    all_gradients = slice_rows(all_scores, token_count, token_count)
    key_rows = view_array(buffers[4])
    query_rows = slice_rows(key_rows, panel_count, panel_count)
    value_rows = slice_rows(key_rows, 2 * panel_count, panel_count)
    gradient_rows = slice_rows(key_rows, 3 * panel_count, panel_count)
    block_columns, tile_rows = view_array(buffers[5]), view_array(buffers[6])
    columns = slice_rows(block_columns, head_panel_count, block_count * head_panel_count)
    for index in range(start, stop):
        first_row, key_head = index // key_head_count * token_count, index % key_head_count
        inputs = slice_rows(view_array(projected), first_row, token_count)
        outputs = slice_rows(view_array(output), first_row, token_count)
        key_column = (head_count + key_head) * size
        value_column = key_column + key_head_count * size
        values = slice_columns(inputs, value_column, size)
        _rotate_head(rotated, slice_columns(inputs, key_column, size), cosines, sines, 1.0, 1.0)
        quantize_rows(key_rows, rotated, strip)
        quantize_columns(columns, rotated if is_backward else values, strip, BLOCK_SIZE)
        if is_backward:
            quantize_rows(value_rows, values, strip)
        for member in range(group_size):
            column = (key_head * group_size + member) * size
            result = slice_columns(outputs, column, size)
            incoming = slice_columns(
                slice_rows(view_array(gradient), first_row, token_count), column, size
            )
            _rotate_head(rotated, slice_columns(inputs, column, size), cosines, sines, 1.0, 1.0)
            quantize_rows(query_rows, rotated, strip)
            if is_backward:
                quantize_rows(gradient_rows, incoming, strip)
                for row in range(2 * token_count, 4 * token_count):
                    for channel in range(0, size, LANE_COUNT):
                        store_vector(heads, row, channel, broadcast_float(0.0))
            for block in range(0, token_count, BLOCK_SIZE):
                block_stop = min(block + BLOCK_SIZE, token_count)
                for query in range(block, block_stop, LANE_COUNT):
                    key_count, panel = min(query + LANE_COUNT, token_count), query // LANE_COUNT
                    offset = query - block if is_backward else 0
                    scores = slice_columns(slice_rows(all_scores, 0, key_count), offset, LANE_COUNT)
                    multiply_block(
                        scores, key_rows, slice_rows(query_rows, panel, 1), size, False, sums
                    )
                    inverse_sums = _exponentiate_scores(scores, query, exponent_factor)
                    weights = scores
                    if is_backward:
                        weights = slice_columns(
                            slice_rows(all_gradients, 0, key_count), offset, LANE_COUNT
                        )
                        multiply_block(
                            weights,
                            value_rows,
                            slice_rows(gradient_rows, panel, 1),
                            size,
                            False,
                            sums,
                        )
                        _differentiate_softmax(weights, scores, inverse_sums, block_stop)
                    rows = slice_rows(result, query, LANE_COUNT)
                    for key in range(0, key_count, BLOCK_SIZE):
                        tile = slice_rows(weights, key, BLOCK_SIZE)
                        quantize_strip(tile_rows, 0, tile, ENERGY_BITS)
                        right = slice_rows(
                            columns, key // BLOCK_SIZE * head_panel_count, head_panel_count
                        )
                        multiply_block(rows, tile_rows, right, tile.row_count, key > 0, sums)
                    if not is_backward:
                        store_vector(strip, 0, 0, inverse_sums)
                        _scale_rows(rows, strip)
                for part in range(2 if is_backward else 0):
                    tiles = slice_rows(all_scores if part else all_gradients, 0, block_stop)
                    rows = slice_rows(incoming if part else rotated, block, BLOCK_SIZE)
                    quantize_rows(tile_rows, slice_columns(tiles, 0, rows.row_count), strip)
                    quantize_columns(block_columns, rows, strip, BLOCK_SIZE)
                    total = slice_rows(heads, (2 + part) * token_count, block_stop)
                    multiply_block(total, tile_rows, block_columns, rows.row_count, True, sums)
            if is_backward:
                _rotate_head(result, result, cosines, sines, -1.0, score_factor)
                copy_matrix(key_total, slice_rows(heads, 2 * token_count, token_count), member > 0)
                copy_matrix(
                    slice_columns(outputs, value_column, size),
                    slice_rows(heads, 3 * token_count, token_count),
                    member > 0,
                )
        if is_backward:
            _rotate_head(
                slice_columns(outputs, key_column, size),
                key_total,
                cosines,
                sines,
                -1.0,
                score_factor,
            )
    keep_alive(buffers)
