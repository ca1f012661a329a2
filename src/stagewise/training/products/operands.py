"""Packs a float32 matrix into the 32-bit words that `registers` multiplies.

A panel is 16 rows, one in each SIMD lane. A segment is up to `SEGMENT_WORD_COUNT` words of each of
them, with one step for each row. Before an int8 segment is rounded, it is rotated by a matrix that
cancels in the product, so that a dominant column does not take the levels of the others.
"""

import enum
from typing import NamedTuple

import numpy as np

from stagewise.exact.cpu.matrices import (
    VECTOR_BYTES,
    Matrix,
    allocate_padded,
    keep_alive,
    load_masked,
    load_scalar,
    load_vector,
    prefetch_vector,
    slice_columns,
    slice_rows,
    store_scalar,
    store_vector,
    transpose_rows,
    view_array,
)
from stagewise.exact.cpu.vectors import (
    broadcast_float,
    broadcast_integer,
    round_to_integers,
    select_max,
    view_as_floats,
)
from stagewise.jit import compile_helper, compile_kernel, inline_helper
from stagewise.numerics.vectors import LANE_COUNT


class Precision(enum.IntEnum):
    """The number of values in a word."""

    FLOAT32 = 1
    INT16 = 2
    """A relative error of 0.015% in each operand."""
    INT8 = 4
    """A relative error of 0.75% in each operand."""


SEGMENT_WORD_COUNT = 128
STEP_ROW, OFFSET_ROW, HEADER_ROW_COUNT = range(3)
"""The vectors before a segment's words. The offset is `-UNSIGNED_OFFSET` times the levels' sum."""
UNSIGNED_OFFSET = 128
"""x86 multiplies signed by unsigned bytes, so a product adds this to one operand's levels."""
ROW_MULTIPLE = 2 * LANE_COUNT
_INT16_NORM = 32000.0
"""Of a row's segment, so no sum can overflow int32."""
_INT8_MAX_LEVEL = 127.0
_MIN_SQUARE = 1e-32
"""Exceeds the sum of the squares that underflow in a segment."""
_ROTATION_SIZE = 256
_ROTATION_SIGNS = np.random.default_rng(0).choice([-1, 1], _ROTATION_SIZE).astype(np.float32) / 16
_GROUP_PANEL_COUNT = 8
"""The panels that are read together, so that a transposed source is read in runs of 512 bytes."""


class Operand(NamedTuple):
    segments: np.ndarray
    """float32 [matrices, segments, panels, header and words, lanes]."""
    word_counts: np.ndarray
    """[matrices, segments, panels]. 0 for only zeros, so a triangular operand costs half."""


@inline_helper
def view_matrix(array: np.ndarray) -> Matrix:
    """`array` has two dimensions and contiguous rows."""
    return Matrix(int(np.intp(array.ctypes.data)), array.strides[0], *array.shape)


@compile_helper
def _rotate_values(values: Matrix) -> None:
    """Apply random signs and an orthonormal Hadamard transform to each `_ROTATION_SIZE` rows."""
    for row in range(values.row_count):
        sign = _ROTATION_SIGNS[row % _ROTATION_SIZE]
        store_vector(values, row, 0, load_vector(values, row, 0) * sign)
    for stride in (1, 4, 16, 64):
        for index in range(values.row_count // 4):
            row = 4 * index - 3 * (index & stride - 1)
            first, second = load_vector(values, row, 0), load_vector(values, row + stride, 0)
            third = load_vector(values, row + 2 * stride, 0)
            fourth = load_vector(values, row + 3 * stride, 0)
            first, second = first + second, first - second
            third, fourth = third + fourth, third - fourth
            store_vector(values, row, 0, first + third)
            store_vector(values, row + stride, 0, second + fourth)
            store_vector(values, row + 2 * stride, 0, first - third)
            store_vector(values, row + 3 * stride, 0, second - fourth)


@compile_helper
def _pack_segment(segment: Matrix, values: Matrix, precision: int) -> int:
    """Return the number of words. `values` has a row for each term, and is overwritten."""
    is_int8, squares = precision == Precision.INT8, broadcast_float(0)
    if is_int8:
        _rotate_values(values)
    for row in range(values.row_count):
        square = load_vector(values, row, 0) * load_vector(values, row, 0)
        squares = select_max(square, squares) if is_int8 else squares + square
    store_vector(segment, STEP_ROW, 0, squares)
    word_count = 0
    for lane in range(LANE_COUNT):
        square = load_scalar(segment, STEP_ROW, lane)
        word_count = values.row_count // precision if square != 0 else word_count
        step = np.sqrt(square + _MIN_SQUARE) / (_INT8_MAX_LEVEL if is_int8 else _INT16_NORM)
        store_scalar(segment, STEP_ROW, lane, 1 if precision == Precision.FLOAT32 else step)
        store_scalar(segment, OFFSET_ROW, lane, 1 / step)
    gains, total = load_vector(segment, OFFSET_ROW, 0), broadcast_integer(0)
    for index in range(word_count):
        word = load_vector(values, precision * index, 0)
        if is_int8:
            packed = broadcast_integer(0)
            for offset in range(4):
                levels = round_to_integers(load_vector(values, 4 * index + offset, 0) * gains)
                packed, total = packed << 8 | levels & 0xFF, total + levels
            word = view_as_floats(packed)
        elif precision == Precision.INT16:
            levels = round_to_integers(load_vector(values, 2 * index + 1, 0) * gains)
            word = view_as_floats(levels << 16 | round_to_integers(word * gains) & 0xFFFF)
        store_vector(segment, HEADER_ROW_COUNT + index, 0, word)
    store_vector(segment, OFFSET_ROW, 0, view_as_floats(total * -UNSIGNED_OFFSET))
    return word_count


@compile_helper
def _read_panels(panels: np.ndarray, source: Matrix, is_transposed: bool) -> None:
    """Copy `source` to the start of `panels` [panels, terms, lanes]."""
    target = view_array(panels.reshape(len(panels), -1))
    for row in range(0, source.row_count, 1 if is_transposed else LANE_COUNT):
        if not is_transposed:
            rows = slice_rows(source, row, LANE_COUNT)
            transpose_rows(view_array(panels[row // LANE_COUNT]), rows)
            continue
        for column in range(0, source.column_count, LANE_COUNT):
            prefetch_vector(source, row + 8, column)
            vector = load_masked(source, row, column)
            store_vector(target, column // LANE_COUNT, row * LANE_COUNT, vector)


@compile_helper
def pack_group(sources: np.ndarray, precision: int, operand: Operand, group: int) -> None:
    """`sources` is [matrices, rows, terms], with contiguous rows or contiguous columns."""
    size, height = precision * SEGMENT_WORD_COUNT, _GROUP_PANEL_COUNT * LANE_COUNT
    multiple = _ROTATION_SIZE if precision == Precision.INT8 else precision
    first_panel, (segments, word_counts) = group * _GROUP_PANEL_COUNT, operand
    stop = min(first_panel + _GROUP_PANEL_COUNT, -(-sources.shape[1] // LANE_COUNT))
    word_counts[:, :, first_panel : first_panel + _GROUP_PANEL_COUNT] = 0
    is_transposed = sources.shape[2] > 1 and sources.strides[2] != sources.itemsize
    # The additional vector keeps the panels in different cache sets.
    scratch = allocate_padded(_GROUP_PANEL_COUNT * (size + 1), LANE_COUNT)
    panels = scratch.reshape(_GROUP_PANEL_COUNT, size + 1, LANE_COUNT)
    for matrix in range(len(sources)):
        source = view_matrix(sources[matrix].T if is_transposed else sources[matrix])
        for segment in range(segments.shape[1]):
            row, term = first_panel * LANE_COUNT, segment * size
            block = slice_columns(slice_rows(source, row, height), term, size)
            if is_transposed:
                block = slice_columns(slice_rows(source, term, size), row, height)
            _read_panels(panels, block, is_transposed)
            count = block.row_count if is_transposed else block.column_count
            padded_count = count + -count % multiple
            panels[:, count:padded_count] = 0
            for panel in range(first_panel, stop):
                address = view_array(panels[panel - first_panel]).address
                values = Matrix(address, VECTOR_BYTES, padded_count, LANE_COUNT)
                target = view_array(segments[matrix, segment, panel])
                word_counts[matrix, segment, panel] = _pack_segment(target, values, precision)
    keep_alive(scratch)


@inline_helper
def count_groups(operand: Operand) -> int:
    return int(-(-operand.word_counts.shape[2] // _GROUP_PANEL_COUNT))


@compile_helper
def _compute_shape(shape: tuple[int, int, int], precision: int) -> tuple[int, int, int, int]:
    """Return that of `Operand.segments`, without the lanes."""
    matrix_count, row_count, term_count = shape
    word_count = -(-term_count // precision)
    segment_count = -(-word_count // SEGMENT_WORD_COUNT)
    if precision == Precision.INT8 or segment_count > 1:
        word_count = SEGMENT_WORD_COUNT
    panel_count = (row_count + -row_count % ROW_MULTIPLE) // LANE_COUNT
    return matrix_count, segment_count, panel_count, HEADER_ROW_COUNT + word_count


@compile_kernel("i8(UniTuple(i8, 3), i8)")
def count_operand_vectors(shape: tuple[int, int, int], precision: int) -> int:
    """Return the scratch vectors for an operand [matrices, rows, terms]."""
    matrix_count, segment_count, panel_count, vector_count = _compute_shape(shape, precision)
    count = matrix_count * segment_count * panel_count
    return count * vector_count + -(-count // (2 * LANE_COUNT))


@compile_helper
def view_operand(scratch: np.ndarray, shape: tuple[int, int, int], precision: int) -> Operand:
    """`scratch` is [vectors, lanes]."""
    sizes = _compute_shape(shape, precision)
    count = sizes[0] * sizes[1] * sizes[2]
    word_counts = scratch[count * sizes[3] :].reshape(-1).view(np.int16)[:count]
    segments = scratch[: count * sizes[3]].reshape(*sizes, LANE_COUNT)
    return Operand(segments, word_counts.reshape(sizes[:3]))
