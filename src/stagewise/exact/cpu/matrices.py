"""Unchecked views of matrices with 32-bit elements and contiguous rows.

A slice of a numba array counts references, clips its bounds and changes the array's type, which
costs time in small tiles and in the compiler. A `Matrix` is four integers. It does not own its
memory: a kernel that allocates an array passes it to `keep_alive` after the last use of its views.
"""

import functools
import itertools
from collections.abc import Callable
from typing import Any, NamedTuple

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from stagewise.exact.cpu.vectors import FLOAT_VECTOR
from stagewise.jit import CPU_FEATURES, compile_helper
from stagewise.numerics.buffers import allocate_bytes
from stagewise.numerics.vectors import (
    FLOATS,
    LANE_COUNT,
    define_intrinsic,
    emit_load,
    emit_prefetch,
    emit_store,
    emit_transposition,
)

ELEMENT_BYTES = 4
VECTOR_BYTES = ELEMENT_BYTES * LANE_COUNT
_TRANSPOSED_TYPE = FLOATS if "+avx512f" in CPU_FEATURES else ir.VectorType(FLOATS.element, 8)
"""A row of the largest square block that fits the registers."""
_ALIGNED_MIN_ELEMENTS = 1 << 15


class Matrix(NamedTuple):
    address: int
    stride_bytes: int
    row_count: int
    column_count: int


MATRIX = types.NamedUniTuple(types.intp, 4, Matrix)
_INDICES = (MATRIX, types.intp, types.intp)
create_index = cgutils.intp_t


def define_operation(signature: Any) -> Callable[[Callable[..., Any]], Any]:
    """Make an intrinsic of a function of an `ir.IRBuilder` and the values of `signature`."""

    def decorate(emit: Callable[..., Any]) -> Any:
        def lower(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
            result = emit(builder, *arguments)
            return context.get_dummy_value() if result is None else result

        return define_intrinsic(functools.wraps(emit)(lambda *_: (signature, lower)))

    return decorate


def emit_pointer(
    builder: ir.IRBuilder, matrix: ir.Value, row: ir.Value, column: ir.Value, pointee: ir.Type
) -> ir.Value:
    # numba optimizes a function again for each caller, and LLVM would unroll its loops each time.
    builder.function.attributes.add("optsize")
    address, stride = (builder.extract_value(matrix, index) for index in (0, 1))
    offset = builder.add(builder.mul(row, stride), builder.mul(column, create_index(ELEMENT_BYTES)))
    pointer = builder.gep(builder.inttoptr(address, cgutils.voidptr_t), [offset])
    return builder.bitcast(pointer, pointee.as_pointer())


def _emit_min(builder: ir.IRBuilder, left: ir.Value, right: ir.Value) -> ir.Value:
    return builder.select(builder.icmp_signed("<", left, right), left, right)


@define_intrinsic
def view_array(_: Any, array: Any) -> Any:
    """Return the `Matrix` of a C-contiguous array. A one-dimensional array is one row."""
    if array.layout != "C" or array.dtype != types.float32 or array.ndim > 2:
        return None

    def emit(context: Any, builder: ir.IRBuilder, _: Any, arguments: Any) -> ir.Value:
        structure = context.make_array(array)(context, builder, arguments[0])
        shape = [create_index(1), *cgutils.unpack_tuple(builder, structure.shape)][-2:]
        address = builder.ptrtoint(structure.data, cgutils.intp_t)
        stride = builder.mul(shape[1], create_index(ELEMENT_BYTES))
        return cgutils.pack_array(builder, [address, stride, *shape])

    return MATRIX(array), emit


@define_intrinsic
def keep_alive(_: Any, arrays: Any) -> Any:
    """Do nothing. numba frees an array after the last statement that names it."""
    return types.none(arrays), lambda context, *_: context.get_dummy_value()


def _emit_slice(
    builder: ir.IRBuilder, matrix: ir.Value, start: ir.Value, count: ir.Value, axis: int
) -> ir.Value:
    address, stride, *shape = cgutils.unpack_tuple(builder, matrix)
    offset = builder.mul(start, (stride, create_index(ELEMENT_BYTES))[axis])
    shape[axis] = _emit_min(builder, count, builder.sub(shape[axis], start))
    return cgutils.pack_array(builder, [builder.add(address, offset), stride, *shape])


@define_operation(MATRIX(*_INDICES))
def slice_rows(builder: ir.IRBuilder, matrix: Any, start: Any, count: Any) -> ir.Value:
    """Return `matrix[start : start + count]`."""
    return _emit_slice(builder, matrix, start, count, 0)


@define_operation(MATRIX(*_INDICES))
def slice_columns(builder: ir.IRBuilder, matrix: Any, start: Any, count: Any) -> ir.Value:
    """Return `matrix[:, start : start + count]`."""
    return _emit_slice(builder, matrix, start, count, 1)


@define_operation(types.float32(*_INDICES))
def load_scalar(builder: ir.IRBuilder, matrix: Any, row: Any, column: Any) -> ir.Value:
    return builder.load(emit_pointer(builder, matrix, row, column, FLOATS.element), align=1)


@define_operation(types.none(*_INDICES, types.float32))
def store_scalar(builder: ir.IRBuilder, matrix: Any, row: Any, column: Any, value: Any) -> None:
    builder.store(value, emit_pointer(builder, matrix, row, column, value.type), align=1)


@define_operation(FLOAT_VECTOR(*_INDICES))
def load_vector(builder: ir.IRBuilder, matrix: Any, row: Any, column: Any) -> ir.Value:
    """Return 16 values, which must be allocated."""
    return builder.load(emit_pointer(builder, matrix, row, column, FLOATS), align=1)


@define_operation(types.none(*_INDICES, FLOAT_VECTOR))
def store_vector(builder: ir.IRBuilder, matrix: Any, row: Any, column: Any, value: Any) -> None:
    builder.store(value, emit_pointer(builder, matrix, row, column, FLOATS), align=1)


@define_operation(FLOAT_VECTOR(*_INDICES))
def load_masked(builder: ir.IRBuilder, matrix: Any, row: Any, column: Any) -> ir.Value:
    """Like `load_vector`, with zeros in the lanes beyond the last column."""
    count = builder.sub(builder.extract_value(matrix, 3), column)
    return emit_load(builder, emit_pointer(builder, matrix, row, column, FLOATS.element), count)


@define_operation(types.none(*_INDICES, FLOAT_VECTOR))
def store_masked(builder: ir.IRBuilder, matrix: Any, row: Any, column: Any, value: Any) -> None:
    count = builder.sub(builder.extract_value(matrix, 3), column)
    emit_store(builder, emit_pointer(builder, matrix, row, column, FLOATS.element), count, value)


@define_operation(types.none(*_INDICES))
def prefetch_vector(builder: ir.IRBuilder, matrix: Any, row: Any, column: Any) -> None:
    """Start to load a vector into the L2 cache. The indices may be out of bounds."""
    emit_prefetch(builder, emit_pointer(builder, matrix, row, column, FLOATS))


@define_operation(types.none(MATRIX, MATRIX, types.intp))
def _transpose_block(builder: ir.IRBuilder, strip: Any, source: Any, column: Any) -> None:
    last_row = builder.sub(builder.extract_value(source, 2), create_index(1))
    rows = (_emit_min(builder, create_index(row), last_row) for row in range(LANE_COUNT))
    pointers = [emit_pointer(builder, source, row, column, _TRANSPOSED_TYPE) for row in rows]
    next_rows = builder.mul(builder.extract_value(source, 1), create_index(LANE_COUNT))
    for pointer in pointers:
        address = builder.bitcast(pointer, cgutils.voidptr_t)
        emit_prefetch(builder, builder.gep(address, [next_rows]))
    size = _TRANSPOSED_TYPE.count
    for part, lane in itertools.product(range(LANE_COUNT // size), range(0, LANE_COUNT, size)):
        block = [
            builder.load(cgutils.gep(builder, item, part), align=1)
            for item in pointers[lane : lane + size]
        ]
        for offset, vector in enumerate(emit_transposition(builder, block), part * size):
            row = builder.add(column, create_index(offset))
            builder.store(
                vector, emit_pointer(builder, strip, row, create_index(lane), vector.type), align=1
            )


@compile_helper
def transpose_rows(strip: Matrix, source: Matrix) -> Matrix:
    """Return the part of `strip` that now has the first 16 rows of `source` as its columns.

    If `source` has fewer rows, the last one is repeated.
    """
    width = source.column_count
    if width >= LANE_COUNT:
        for column in range(0, width, LANE_COUNT):
            _transpose_block(strip, source, min(column, width - LANE_COUNT))
    else:
        for index in range(width * LANE_COUNT):
            column, row = index // LANE_COUNT, index % LANE_COUNT
            value = load_scalar(source, min(row, source.row_count - 1), column)
            store_scalar(strip, column, row, value)
    return slice_rows(strip, 0, width)


@compile_helper
def allocate_padded(row_count: int, column_count: int) -> np.ndarray:
    """Return an uninitialized float32 scratch matrix, with rows of whole, aligned vectors."""
    column_count += -column_count % LANE_COUNT
    size = row_count * column_count
    buffer = np.empty(size + LANE_COUNT, np.float32)
    start = -np.intp(buffer.ctypes.data) % VECTOR_BYTES // ELEMENT_BYTES
    return buffer[start : start + size].reshape(row_count, column_count)


def allocate_aligned(row_count: int, column_count: int) -> np.ndarray:
    """Return an uninitialized float32 matrix that starts at a cache line."""
    buffer = allocate_bytes(row_count * column_count * ELEMENT_BYTES + VECTOR_BYTES)
    offset = -buffer.ctypes.data % VECTOR_BYTES
    return np.ndarray((row_count, column_count), np.float32, buffer, offset)


def allocate_matrix(row_count: int, column_count: int) -> np.ndarray:
    """Like `allocate_aligned`, unless the alignment would take longer than it saves."""
    if row_count * column_count < _ALIGNED_MIN_ELEMENTS:
        return np.empty((row_count, column_count), np.float32)
    return allocate_aligned(row_count, column_count)
