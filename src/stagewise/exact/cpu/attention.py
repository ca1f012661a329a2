"""Attention as `exact.reference_attention` defines it.

Scores are [keys, queries], so the softmax of 16 queries is one strip, which ends at the last of
their keys. The backward pass recomputes the probabilities.
"""

from typing import NamedTuple

import numpy as np

from stagewise.exact.cpu.matrices import (
    Matrix,
    allocate_padded,
    keep_alive,
    load_masked,
    load_scalar,
    load_vector,
    prefetch_vector,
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


class _Workspace(NamedTuple):
    """Scratch memory for one head. Names that end with `rows` or `columns` are panels."""

    strip: Matrix
    sums: Matrix
    rotated: Matrix
    """The keys, and then the queries."""
    key_gradient: Matrix
    value_gradient: Matrix
    scores: Matrix
    """[keys, one block of queries and a spare strip], as are `score_gradients`."""
    score_gradients: Matrix
    key_rows: Matrix
    query_rows: Matrix
    value_rows: Matrix
    gradient_rows: Matrix
    tile_rows: Matrix
    key_block_columns: Matrix
    """Of every block of the values, or in the backward pass of the keys."""
    query_block_columns: Matrix


@compile_helper
def _allocate_workspace(token_count: int, size: int) -> tuple[_Workspace, object]:
    """Also return the arrays that own the memory."""
    block_count, panel_count = -(-token_count // BLOCK_SIZE), -(-token_count // LANE_COUNT)
    strip = allocate_padded(max(size, BLOCK_SIZE), LANE_COUNT)
    sums = allocate_sums(token_count, LANE_COUNT, size)
    heads = allocate_padded(3 * token_count, size)
    scores = allocate_padded(2 * token_count, BLOCK_SIZE + LANE_COUNT)
    rows = allocate_padded(*get_panels_shape(4, token_count, size))
    tile_rows = allocate_padded(*get_panels_shape(1, token_count, BLOCK_SIZE))
    columns = allocate_padded(*get_panels_shape(block_count, size, BLOCK_SIZE))
    query_columns = allocate_padded(*get_panels_shape(1, size, BLOCK_SIZE))
    head_view = slice_columns(view_array(heads), 0, size)
    workspace = _Workspace(
        strip=view_array(strip),
        sums=view_array(sums),
        rotated=slice_rows(head_view, 0, token_count),
        key_gradient=slice_rows(head_view, token_count, token_count),
        value_gradient=slice_rows(head_view, 2 * token_count, token_count),
        scores=view_array(scores),
        score_gradients=slice_rows(view_array(scores), token_count, token_count),
        key_rows=view_array(rows),
        query_rows=slice_rows(view_array(rows), panel_count, panel_count),
        value_rows=slice_rows(view_array(rows), 2 * panel_count, panel_count),
        gradient_rows=slice_rows(view_array(rows), 3 * panel_count, panel_count),
        tile_rows=view_array(tile_rows),
        key_block_columns=view_array(columns),
        query_block_columns=view_array(query_columns),
    )
    return workspace, (strip, sums, heads, scores, rows, tile_rows, columns, query_columns)


@compile_helper
def _rotate_head(
    target: Matrix, source: Matrix, cosines: Matrix, sines: Matrix, direction: float, scale: float
) -> None:
    size = cosines.column_count
    for column in range(0, size, LANE_COUNT):
        for token in range(source.row_count):
            prefetch_vector(source, token, 2 * (size + column))
            prefetch_vector(source, token, 2 * (size + column) + LANE_COUNT)
            cosine = load_masked(cosines, token, column)
            sine = load_masked(sines, token, column) * direction
            first = flush_small(load_masked(slice_columns(source, 0, size), token, column) * scale)
            second = flush_small(load_masked(source, token, size + column) * scale)
            store_masked(
                slice_columns(target, 0, size), token, column, first * cosine - second * sine
            )
            store_masked(target, token, size + column, second * cosine + first * sine)


@compile_helper
def _exponentiate_scores(scores: Matrix, first_query: int, factor: float, starts: Matrix) -> Vector:
    """Replace a strip of scores with their exponentials, and return the inverse sums.

    `starts` is the sequence's row of `document_starts`, or has no columns.
    """
    queries, peaks = get_lane_indices() + first_query, broadcast_float(-np.inf)
    if starts.column_count:
        first_keys = load_masked(starts, 0, first_query)
        for key in range(scores.row_count):
            values = select_if_less(key, first_keys, -np.inf, load_vector(scores, key, 0))
            store_vector(scores, key, 0, values)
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
def _copy_head(target: Matrix, source: Matrix, accumulates: bool) -> None:
    for row in range(source.row_count):
        for column in range(0, source.column_count, LANE_COUNT):
            values = load_vector(source, row, column)
            if accumulates:
                values += load_masked(target, row, column)
            store_masked(target, row, column, values)


# numba inlines the next functions itself. Otherwise it would compile their callees again for each.
@compile_kernel(inline="always")
def _sum_over_keys(output: Matrix, weights: Matrix, workspace: _Workspace) -> None:
    """Assign the product of the strip `weights` and `workspace.key_block_columns` to `output`."""
    panel_count = -(-output.column_count // LANE_COUNT)
    for key in range(0, weights.row_count, BLOCK_SIZE):
        tile, first_panel = slice_rows(weights, key, BLOCK_SIZE), key // BLOCK_SIZE * panel_count
        quantize_strip(workspace.tile_rows, 0, tile, ENERGY_BITS)
        right = slice_rows(workspace.key_block_columns, first_panel, panel_count)
        multiply_block(output, workspace.tile_rows, right, tile.row_count, key > 0, workspace.sums)


@compile_kernel(inline="always")
def _add_over_queries(total: Matrix, weights: Matrix, block: Matrix, workspace: _Workspace) -> None:
    """Add `weights @ block` to `total`."""
    left, right = workspace.tile_rows, workspace.query_block_columns
    visible = slice_columns(slice_rows(weights, 0, total.row_count), 0, block.row_count)
    quantize_rows(left, visible, workspace.strip)
    quantize_columns(right, block, workspace.strip, BLOCK_SIZE)
    multiply_block(total, left, right, block.row_count, True, workspace.sums)


@compile_kernel(inline="always")
def _run_head_forward(output: Matrix, factor: float, starts: Matrix, workspace: _Workspace) -> None:
    size = output.column_count
    for query in range(0, output.row_count, LANE_COUNT):
        scores = slice_columns(
            slice_rows(workspace.scores, 0, min(query + LANE_COUNT, output.row_count)),
            0,
            LANE_COUNT,
        )
        queries = slice_rows(workspace.query_rows, query // LANE_COUNT, 1)
        multiply_block(scores, workspace.key_rows, queries, size, False, workspace.sums)
        store_vector(workspace.strip, 0, 0, _exponentiate_scores(scores, query, factor, starts))
        rows = slice_rows(output, query, LANE_COUNT)
        _sum_over_keys(rows, scores, workspace)
        for column in range(0, size, LANE_COUNT):
            for row in range(rows.row_count):
                values = flush_small(load_masked(rows, row, column))
                store_masked(rows, row, column, values * load_scalar(workspace.strip, 0, row))


@compile_kernel(inline="always")
def _run_head_backward(
    output: Matrix, gradient: Matrix, factor: float, starts: Matrix, workspace: _Workspace
) -> None:
    """Write the gradient of the rotated queries to `output`, and the others to `workspace`."""
    token_count, size = output.row_count, output.column_count
    quantize_rows(workspace.gradient_rows, gradient, workspace.strip)
    for column in range(0, size, LANE_COUNT):
        for row in range(token_count):
            store_vector(workspace.key_gradient, row, column, broadcast_float(0.0))
            store_vector(workspace.value_gradient, row, column, broadcast_float(0.0))
    for start in range(0, token_count, BLOCK_SIZE):
        stop = min(start + BLOCK_SIZE, token_count)
        for query in range(start, stop, LANE_COUNT):
            key_count, panel, offset = (
                min(query + LANE_COUNT, stop),
                query // LANE_COUNT,
                query - start,
            )
            scores = slice_columns(slice_rows(workspace.scores, 0, key_count), offset, LANE_COUNT)
            right = slice_rows(workspace.query_rows, panel, 1)
            multiply_block(scores, workspace.key_rows, right, size, False, workspace.sums)
            gradients = slice_rows(workspace.score_gradients, 0, key_count)
            gradients = slice_columns(gradients, offset, LANE_COUNT)
            right = slice_rows(workspace.gradient_rows, panel, 1)
            multiply_block(gradients, workspace.value_rows, right, size, False, workspace.sums)
            _differentiate_softmax(
                gradients, scores, _exponentiate_scores(scores, query, factor, starts), stop
            )
            _sum_over_keys(slice_rows(output, query, LANE_COUNT), gradients, workspace)
        for total, weights, rows in (
            (workspace.key_gradient, workspace.score_gradients, workspace.rotated),
            (workspace.value_gradient, workspace.scores, gradient),
        ):
            block = slice_rows(rows, start, BLOCK_SIZE)
            _add_over_queries(slice_rows(total, 0, stop), weights, block, workspace)


@compile_kernel()
def run_attention(
    output: np.ndarray,
    projected: np.ndarray,
    gradient: np.ndarray,
    document_starts: np.ndarray,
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
    workspace, buffers = _allocate_workspace(token_count, size)
    cosines, sines = view_array(cosine_table), view_array(sine_table)
    rotated, strip = workspace.rotated, workspace.strip
    for index in range(start, stop):
        first_row, key_head = index // key_head_count * token_count, index % key_head_count
        inputs = slice_rows(view_array(projected), first_row, token_count)
        gradients = slice_rows(view_array(gradient), first_row, token_count)
        outputs = slice_rows(view_array(output), first_row, token_count)
        starts = slice_rows(view_array(document_starts), index // key_head_count, 1)
        key_column = (head_count + key_head) * size
        value_column = key_column + key_head_count * size
        values = slice_columns(inputs, value_column, size)
        key_total = slice_columns(outputs, key_column, size)
        value_total = slice_columns(outputs, value_column, size)
        _rotate_head(rotated, slice_columns(inputs, key_column, size), cosines, sines, 1.0, 1.0)
        quantize_rows(workspace.key_rows, rotated, strip)
        quantize_columns(
            workspace.key_block_columns, rotated if is_backward else values, strip, BLOCK_SIZE
        )
        if is_backward:
            quantize_rows(workspace.value_rows, values, strip)
        for member in range(group_size):
            column = (key_head * group_size + member) * size
            result = slice_columns(outputs, column, size)
            _rotate_head(rotated, slice_columns(inputs, column, size), cosines, sines, 1.0, 1.0)
            quantize_rows(workspace.query_rows, rotated, strip)
            if is_backward:
                _run_head_backward(
                    result,
                    slice_columns(gradients, column, size),
                    exponent_factor,
                    starts,
                    workspace,
                )
                _rotate_head(result, result, cosines, sines, -1.0, score_factor)
                _copy_head(key_total, workspace.key_gradient, member > 0)
                _copy_head(value_total, workspace.value_gradient, member > 0)
            else:
                _run_head_forward(result, exponent_factor, starts, workspace)
        if is_backward:
            _rotate_head(key_total, key_total, cosines, sines, -1.0, score_factor)
    keep_alive(buffers)
