"""`exact.primitives.quantize_rows`, with results in the layout of the matrix product.

A panel holds 16 quantized rows in one row of a `Matrix`: a vector of their steps, and then for each
two terms a vector whose lanes are pairs of int16 levels. Both operands of a product are panels.
"""

import numpy as np
from numba.extending import register_jitable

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
    store_vector,
    transpose_rows,
    view_array,
)
from stagewise.exact.cpu.primitives import (
    ROUNDING_OFFSET,
    compute_magnitudes,
    create_power_of_two,
    find_peak_bits,
    get_exponents,
)
from stagewise.exact.cpu.vectors import (
    broadcast_float,
    broadcast_integer,
    convert_to_floats,
    interleave_int16,
    multiply_add,
    select_if_less,
    select_max,
    select_min,
    truncate_to_integers,
    view_as_floats,
    view_as_integers,
)
from stagewise.exact.primitives import (
    BOUND_BITS,
    ENERGY_BITS,
    MAX_EXPONENT,
    MAX_SHIFT,
    SEGMENT_SIZE,
)
from stagewise.jit import compile_helper, compile_kernel
from stagewise.numerics.vectors import LANE_COUNT

SEGMENT_PAIR_COUNT = SEGMENT_SIZE // 2


@register_jitable
def get_panels_shape(operand_count: int, row_count: int, term_count: int) -> tuple[int, int]:
    """Return the shape of the panels of consecutive operands, each of `row_count` rows."""
    return operand_count * -(-row_count // LANE_COUNT), LANE_COUNT * (1 + (term_count + 1) // 2)


@compile_helper
def quantize_strip(panels: Matrix, index: int, strip: Matrix, energy_bits: int) -> None:
    """Write the 16 columns of `strip` to the panel at `index`."""
    term_count = strip.row_count
    peaks = get_exponents(find_peak_bits(strip) + (1 << 17))
    exponents = select_min(select_max(peaks, -MAX_EXPONENT), MAX_EXPONENT) - BOUND_BITS
    scales, max_energies = create_power_of_two(0 - exponents), broadcast_integer(0)
    for start in range(0, term_count, SEGMENT_SIZE):
        energies = broadcast_integer(0)
        for row in range(start, min(start + SEGMENT_SIZE, term_count)):
            magnitudes = compute_magnitudes(load_vector(strip, row, 0))
            bounds = truncate_to_integers(multiply_add(magnitudes, scales, 1 - 2.0**-9))
            energies += bounds * bounds
        max_energies = select_max(max_energies, energies)
    spare_bits = energy_bits - get_exponents(view_as_integers(convert_to_floats(max_energies)))
    exponents -= select_min(select_max(spare_bits >> 1, 0), MAX_SHIFT)
    steps = select_if_less(MAX_EXPONENT, peaks, np.nan, create_power_of_two(exponents))
    store_vector(panels, index, 0, steps)
    scales = create_power_of_two(0 - exponents)
    for pair in range((term_count + 1) >> 1):
        levels = multiply_add(load_vector(strip, 2 * pair, 0), scales, ROUNDING_OFFSET)
        words = view_as_integers(levels) & 0xFFFF
        if 2 * pair + 1 < term_count:
            levels = multiply_add(load_vector(strip, 2 * pair + 1, 0), scales, ROUNDING_OFFSET)
            words |= view_as_integers(levels) << 16
        store_vector(panels, index, LANE_COUNT * (1 + pair), view_as_floats(words))


@compile_helper
def quantize_rows(panels: Matrix, values: Matrix, strip: Matrix) -> None:
    """`strip` is scratch memory for one row's terms."""
    for row in range(0, values.row_count, LANE_COUNT):
        terms = transpose_rows(strip, slice_rows(values, row, LANE_COUNT))
        quantize_strip(panels, row // LANE_COUNT, terms, ENERGY_BITS)


@compile_helper
def quantize_columns(panels: Matrix, values: Matrix, strip: Matrix, block_size: int) -> None:
    """Quantize the transpose of each `block_size` rows of `values` as one operand."""
    index = 0
    for row in range(0, values.row_count, block_size):
        block = slice_rows(values, row, block_size)
        for column in range(0, values.column_count, LANE_COUNT):
            for term in range(block.row_count):
                prefetch_vector(block, term, column + 2 * LANE_COUNT)
                store_vector(strip, term, 0, load_masked(block, term, column))
            quantize_strip(panels, index, slice_rows(strip, 0, block.row_count), ENERGY_BITS)
            index += 1


@compile_kernel()
def quantize_row_range(
    panels: np.ndarray,
    values: np.ndarray,
    factors: np.ndarray,
    energy_bits: int,
    start: int,
    stop: int,
) -> None:
    """Quantize `values[start:stop] * factors`. An empty `factors` stands for ones."""
    buffer = allocate_padded(values.shape[1], LANE_COUNT)
    for row in range(start, stop, LANE_COUNT):
        strip = transpose_rows(view_array(buffer), slice_rows(view_array(values), row, LANE_COUNT))
        for term in range(len(factors)):
            factor = load_scalar(view_array(factors), 0, term)
            store_vector(strip, term, 0, load_vector(strip, term, 0) * factor)
        quantize_strip(view_array(panels), row // LANE_COUNT, strip, energy_bits)
    keep_alive(buffer)


@compile_kernel()
def quantize_column_range(
    panels: np.ndarray, values: np.ndarray, sequence_count: int, start: int, stop: int
) -> None:
    """Quantize the transpose of each sequence of `values[:, start:stop]`."""
    token_count, panel_count = len(values) // sequence_count, len(panels) // sequence_count
    strip = allocate_padded(token_count, LANE_COUNT)
    columns = slice_columns(view_array(values), start, stop - start)
    for sequence in range(sequence_count):
        first_panel = sequence * panel_count + start // LANE_COUNT
        target = slice_rows(view_array(panels), first_panel, panel_count)
        rows = slice_rows(columns, sequence * token_count, token_count)
        quantize_columns(target, rows, view_array(strip), token_count)
    keep_alive(strip)


@compile_kernel()
def transpose_levels(
    column_panels: np.ndarray,
    energies: np.ndarray,
    row_panels: np.ndarray,
    row_count: int,
    start: int,
    stop: int,
) -> None:
    """Fill `column_panels[start:stop]` with the transpose of `row_count` rows of levels.

    `start` is even. `energies` gets each column's largest sum of squares in a segment, as the bits
    of an int32 in units of 2**16, rounded down.
    """
    buffer, target = allocate_padded(LANE_COUNT, LANE_COUNT), view_array(column_panels)
    source = view_array(row_panels)
    for panel in range(start, stop, 2):
        for first_row in range(0, row_count, LANE_COUNT):
            pairs = slice_columns(
                slice_rows(source, first_row // LANE_COUNT, 1),
                LANE_COUNT * (1 + panel * 8),
                LANE_COUNT**2,
            )
            block = Matrix(pairs.address, 64, pairs.column_count // LANE_COUNT, LANE_COUNT)
            rows = transpose_rows(view_array(buffer), block)
            for row in range(0, min(LANE_COUNT, row_count - first_row), 2):
                second = broadcast_float(0.0)
                if first_row + row + 1 < row_count:
                    second = load_vector(rows, row + 1, 0)
                low, high = interleave_int16(load_vector(rows, row, 0), second)
                column = LANE_COUNT * (1 + (first_row + row) // 2)
                store_vector(target, panel, column, view_as_floats(low))
                if panel + 1 < stop:
                    store_vector(target, panel + 1, column, view_as_floats(high))
        for index in range(panel, min(panel + 2, stop)):
            peaks, pair_count = broadcast_integer(0), (row_count + 1) // 2
            for first_pair in range(0, pair_count, SEGMENT_PAIR_COUNT):
                high = low = broadcast_integer(0)
                for pair in range(first_pair, min(first_pair + SEGMENT_PAIR_COUNT, pair_count)):
                    words = view_as_integers(load_vector(target, index, LANE_COUNT * (1 + pair)))
                    even, odd = words << 16 >> 16, words >> 16
                    squares = even * even + odd * odd
                    high, low = high + (squares >> 16), low + (squares & 0xFFFF)
                peaks = select_max(peaks, high + (low >> 16))
            store_vector(view_array(energies), index, 0, view_as_floats(peaks))
    keep_alive(buffer)
