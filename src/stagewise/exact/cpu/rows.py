"""The norm, SwiGLU and the embedding's gradient. `exact.reference` defines them."""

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
    transpose_rows,
    view_array,
)
from stagewise.exact.cpu.primitives import (
    compute_exp2,
    compute_magnitudes,
    compute_reciprocal,
    compute_rsqrt,
    find_summand_steps,
    flush_small,
    sum_levels,
    sum_strip,
)
from stagewise.exact.cpu.vectors import Vector, select_if_less, select_min
from stagewise.exact.primitives import LOG2_E, MIN_MAGNITUDE
from stagewise.exact.reference import MIN_UNIT_ENERGY
from stagewise.jit import compile_helper, compile_kernel, inline_helper
from stagewise.numerics.vectors import LANE_COUNT


@compile_helper
def _measure_rows(rows: Matrix, strip: Matrix, epsilon: float) -> tuple[Vector, Vector]:
    """Return the mean square and the inverse RMS of the first 16 `rows`."""
    strip = transpose_rows(strip, rows)
    for term in range(strip.row_count):
        values = flush_small(load_vector(strip, term, 0))
        store_vector(strip, term, 0, values * values)
    energies = flush_small(sum_strip(strip) * (1 / strip.row_count))
    return energies, compute_rsqrt(energies + max(epsilon, MIN_MAGNITUDE))


@compile_kernel()
def normalize_rows(
    gain: np.ndarray, epsilon: float, output: np.ndarray, hidden: np.ndarray
) -> None:
    row_count, width = hidden.shape
    buffers = allocate_padded(width, LANE_COUNT), allocate_padded(1, LANE_COUNT)
    strip, inverse_rms = view_array(buffers[0]), view_array(buffers[1])
    for start in range(0, row_count, LANE_COUNT):
        rows = slice_rows(view_array(hidden), start, LANE_COUNT)
        store_vector(inverse_rms, 0, 0, _measure_rows(rows, strip, epsilon)[1])
        for row in range(rows.row_count):
            scale = load_scalar(inverse_rms, 0, row)
            for column in range(0, width, LANE_COUNT):
                unit = flush_small(flush_small(load_masked(rows, row, column)) * scale)
                gains = flush_small(load_masked(view_array(gain), 0, column))
                store_masked(view_array(output), start + row, column, unit * gains)
    keep_alive(buffers)


@compile_kernel()
def differentiate_norm(
    output: np.ndarray,
    gain_gradients: np.ndarray,
    gradient: np.ndarray,
    hidden: np.ndarray,
    residual: np.ndarray,
    gain: np.ndarray,
    epsilon: float,
    first_sequence: int,
    stop_sequence: int,
) -> None:
    """Write `output` and `gain_gradients`. An empty `residual` stands for None."""
    token_count, width = len(hidden) // len(gain_gradients), hidden.shape[1]
    buffers = (
        allocate_padded(width + 2, LANE_COUNT),
        allocate_padded(3 * LANE_COUNT + token_count, width | LANE_COUNT),
    )
    strip, scalars = slice_rows(view_array(buffers[0]), 2, width), view_array(buffers[0])
    units = slice_columns(view_array(buffers[1]), 0, width)
    scaled_rows = slice_rows(units, LANE_COUNT, LANE_COUNT)
    gain_terms = slice_rows(units, 3 * LANE_COUNT, token_count)
    for sequence in range(first_sequence, stop_sequence):
        for token in range(0, token_count, LANE_COUNT):
            start, count = sequence * token_count + token, min(LANE_COUNT, token_count - token)
            rows, radial_terms = (
                slice_rows(view_array(hidden), start, count),
                slice_rows(units, 2 * LANE_COUNT, count),
            )
            energies, factors = _measure_rows(rows, strip, epsilon)
            store_vector(scalars, 0, 0, factors)
            for row in range(count):
                inverse_rms = load_scalar(scalars, 0, row)
                for column in range(0, width, LANE_COUNT):
                    unit = flush_small(flush_small(load_masked(rows, row, column)) * inverse_rms)
                    values = flush_small(load_masked(view_array(gradient), start + row, column))
                    gains = flush_small(load_masked(view_array(gain), 0, column))
                    scaled = flush_small(values * gains)
                    store_vector(units, row, column, unit)
                    store_vector(scaled_rows, row, column, scaled)
                    store_vector(radial_terms, row, column, scaled * unit)
                    store_vector(gain_terms, token + row, column, values * unit)
            if len(residual):
                damping = select_min(energies * factors * factors * (1 / MIN_UNIT_ENERGY), 1.0)
                store_vector(scalars, 0, 0, flush_small(factors * damping))
            means = flush_small(sum_strip(transpose_rows(strip, radial_terms)) * (1 / width))
            store_vector(scalars, 1, 0, means)
            for row in range(count):
                factor, mean = load_scalar(scalars, 0, row), load_scalar(scalars, 1, row)
                for column in range(0, width, LANE_COUNT):
                    radial = load_vector(units, row, column) * mean
                    centered = flush_small(load_vector(scaled_rows, row, column) - radial)
                    values = flush_small(centered * factor)
                    if len(residual):
                        values += flush_small(
                            load_masked(view_array(residual), start + row, column)
                        )
                    store_masked(view_array(output), start + row, column, values)
        for column in range(0, width, LANE_COUNT):
            sums = sum_strip(slice_columns(gain_terms, column, LANE_COUNT))
            store_masked(view_array(gain_gradients), sequence, column, sums)
    keep_alive(buffers)


@inline_helper
def _compute_sigmoids(sigmoids: Matrix, gates: Matrix, row: int) -> None:
    """In one loop, the chain of dependent operations would be too long to overlap iterations."""
    for column in range(0, gates.column_count, LANE_COUNT):
        magnitudes = compute_magnitudes(flush_small(load_masked(gates, row, column)))
        store_vector(sigmoids, 0, column, magnitudes * -LOG2_E)
    for column in range(0, gates.column_count, LANE_COUNT):
        store_vector(sigmoids, 0, column, compute_exp2(load_vector(sigmoids, 0, column)))
        prefetch_vector(gates, row + 2, 2 * column)
        prefetch_vector(gates, row + 2, 2 * column + LANE_COUNT)
    for column in range(0, gates.column_count, LANE_COUNT):
        exponentials = load_vector(sigmoids, 0, column)
        # A gate that is flushed has the exponential 1, so its sign does not matter.
        numerators = select_if_less(load_masked(gates, row, column), 0.0, exponentials, 1.0)
        store_vector(sigmoids, 0, column, numerators * compute_reciprocal(exponentials + 1.0))


@compile_kernel()
def run_swiglu(output: np.ndarray, gate_up: np.ndarray, gradient: np.ndarray) -> None:
    """Write the result to `output`, or unless `gradient` is empty, the gradient of `gate_up`."""
    width = gate_up.shape[1] // 2
    sigmoids = allocate_padded(1, width)
    gates = slice_columns(view_array(gate_up), 0, width)
    ups = slice_columns(view_array(gate_up), width, width)
    first_half = slice_columns(view_array(output), 0, width)
    second_half = slice_columns(view_array(output), width, width)
    for row in range(len(gate_up)):
        _compute_sigmoids(view_array(sigmoids), gates, row)
        for column in range(0, width, LANE_COUNT):
            gate = flush_small(load_masked(gates, row, column))
            up = flush_small(load_masked(ups, row, column))
            sigmoid = load_vector(view_array(sigmoids), 0, column)
            silu = flush_small(gate * sigmoid)
            if len(gradient):
                values = flush_small(load_masked(view_array(gradient), row, column))
                slopes = sigmoid + silu * (1.0 - sigmoid)
                store_masked(first_half, row, column, flush_small(values * up) * slopes)
                store_masked(second_half, row, column, values * silu)
            else:
                store_masked(first_half, row, column, silu * up)
    keep_alive(sigmoids)


@compile_kernel()
def add_embedding_rows(
    total: np.ndarray, gradient: np.ndarray, token_ids: np.ndarray, orders: np.ndarray
) -> None:
    """`token_ids` are [sequences, tokens], and each row of `orders` sorts one of them."""
    sequence_count, token_count = token_ids.shape
    buffer, target = allocate_padded(token_count, LANE_COUNT), view_array(total)
    strip = view_array(buffer)
    for sequence in range(sequence_count):
        rows = slice_rows(view_array(gradient), sequence * token_count, token_count)
        for column in range(0, rows.column_count, LANE_COUNT):
            for index in range(token_count):
                store_vector(strip, index, 0, load_masked(rows, orders[sequence, index], column))
            (steps, inverse_steps), start = find_summand_steps(strip), 0
            for stop in range(1, token_count + 1):
                token_id = token_ids[sequence, orders[sequence, start]]
                if stop == token_count or token_ids[sequence, orders[sequence, stop]] != token_id:
                    sums = sum_levels(slice_rows(strip, start, stop - start), inverse_steps) * steps
                    store_masked(
                        target, token_id, column, load_masked(target, token_id, column) + sums
                    )
                    start = stop
    keep_alive(buffer)


@compile_kernel()
def add_rows(total: np.ndarray, values: np.ndarray) -> None:
    """Add the rows of `values` to the vector `total`, in order."""
    for column in range(0, len(total), LANE_COUNT):
        sums = load_masked(view_array(total), 0, column)
        for row in range(len(values)):
            sums += load_masked(view_array(values), row, column)
        store_masked(view_array(total), 0, column, sums)
