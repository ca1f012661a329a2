"""The rotation of `codecs.rotation` and its transpose, for use inside CPU kernels.

A tile is an int32 `Matrix` [block size, 16] with a block in each lane.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils

from stagewise.codecs.rotation import (
    MAX_BLOCK_SIZE,
    PASS_COUNT,
    RADIX,
    SIGN_TILE_COUNT,
    TILE_BLOCK_COUNT,
)
from stagewise.exact.cpu.matrices import (
    ELEMENT_BYTES,
    MATRIX,
    VECTOR_BYTES,
    Matrix,
    define_operation,
    emit_pointer,
    load_vector,
    store_vector,
)
from stagewise.exact.cpu.vectors import (
    INTEGER_VECTOR,
    INTEGERS,
    Vector,
    emit_shuffle,
    view_as_floats,
    view_as_integers,
)
from stagewise.jit import CPU_FEATURES, compile_helper, inline_helper
from stagewise.numerics.vectors import emit_broadcast, emit_prefetch

RotationArrays = tuple[np.ndarray, np.ndarray, np.ndarray]
"""The fields of a `Rotation`. A named tuple would cost each call of a kernel microseconds."""
ROTATION_TYPE = types.Tuple((types.int8[:, :, ::1], types.int32[:, ::1], types.int32[:, ::1]))
REGISTER_INTEGERS = INTEGERS if "+avx512f" in CPU_FEATURES else ir.VectorType(INTEGERS.element, 8)
"""Without AVX-512, a butterfly of whole rows would not fit the registers."""
_BYTES = ir.VectorType(cgutils.int8_t, TILE_BLOCK_COUNT)


@define_operation(INTEGER_VECTOR(MATRIX, types.intp))
def load_bytes(builder: ir.IRBuilder, matrix: Any, row: Any) -> ir.Value:
    """Return a row of signed bytes."""
    pointer = emit_pointer(builder, matrix, row, row.type(0), _BYTES)
    return builder.sext(builder.load(pointer, align=1), INTEGERS)


@define_operation(types.none(MATRIX, types.intp, INTEGER_VECTOR))
def store_bytes(builder: ir.IRBuilder, matrix: Any, row: Any, values: Any) -> None:
    pointer = emit_pointer(builder, matrix, row, row.type(0), _BYTES)
    builder.store(builder.trunc(values, _BYTES), pointer, align=1)


@inline_helper
def view_byte_rows(array: np.ndarray, first_row: int, row_count: int) -> Matrix:
    """View the bytes of `array` as rows with one byte for each block of a tile."""
    address = int(np.intp(array.ctypes.data)) + first_row * TILE_BLOCK_COUNT
    return Matrix(address, TILE_BLOCK_COUNT, row_count, TILE_BLOCK_COUNT)


@inline_helper
def view_block_signs(rotation: RotationArrays, tile_index: int) -> Matrix:
    size = rotation[0].shape[1]
    return view_byte_rows(rotation[0], tile_index % SIGN_TILE_COUNT * size, size)


@inline_helper
def load_row(tile: Matrix, row: int) -> Vector:
    return view_as_integers(load_vector(tile, row, 0))


@inline_helper
def store_row(tile: Matrix, row: int, values: Vector) -> None:
    store_vector(tile, row, 0, view_as_floats(values))


def _define_butterfly(is_transposed: bool) -> Any:
    """Return the operation that computes one 8-point transform of a pass, in registers."""

    def emit(builder: ir.IRBuilder, target: Any, source: Any, signs: Any, index: Any) -> None:
        for lane in range(0, TILE_BLOCK_COUNT, REGISTER_INTEGERS.count):
            emit_lanes(builder, target, source, signs, index, lane)

    def emit_lanes(
        builder: ir.IRBuilder, target: Any, source: Any, signs: Any, index: Any, lane: int
    ) -> None:
        constant = index.type
        stride = builder.udiv(builder.extract_value(source, 2), constant(RADIX))
        offsets = [constant(offset) for offset in range(RADIX)]
        strided = [builder.add(index, builder.mul(stride, offset)) for offset in offsets]
        adjacent = [builder.add(builder.mul(index, constant(RADIX)), item) for item in offsets]

        def get_pointer(matrix: Any, row: Any) -> ir.Value:
            return emit_pointer(builder, matrix, row, constant(lane), REGISTER_INTEGERS)

        def apply_sign(vector: ir.Value, row: ir.Value) -> ir.Value:
            sign = builder.load(emit_pointer(builder, signs, row, constant(0), INTEGERS.element))
            vectors = emit_broadcast(builder, sign)
            lanes = range(REGISTER_INTEGERS.count)
            return builder.mul(vector, emit_shuffle(builder, vectors, vectors, lanes))

        source_rows, target_rows = (adjacent, strided) if is_transposed else (strided, adjacent)
        vectors = [builder.load(get_pointer(source, row), align=1) for row in source_rows]
        if not is_transposed:
            vectors = list(map(apply_sign, vectors, strided))
        for bit in (4, 2, 1):
            vectors = [
                (builder.sub if row & bit else builder.add)(vectors[row & ~bit], vectors[row | bit])
                for row in range(RADIX)
            ]
        if is_transposed:
            vectors = list(map(apply_sign, vectors, strided))
        for vector, row in zip(vectors, target_rows, strict=True):
            builder.store(vector, get_pointer(target, row), align=1)

    return define_operation(types.none(MATRIX, MATRIX, MATRIX, types.intp))(emit)


_apply_butterfly, _apply_transposed_butterfly = _define_butterfly(False), _define_butterfly(True)


@define_operation(types.none(types.intp))
def _prefetch_address(builder: ir.IRBuilder, address: Any) -> None:
    emit_prefetch(builder, builder.inttoptr(address, cgutils.voidptr_t))


@inline_helper
def _view_pass_signs(rotation: RotationArrays, pass_index: int) -> Matrix:
    signs = rotation[1]
    address = int(np.intp(signs.ctypes.data)) + pass_index * signs.strides[0]
    return Matrix(address, ELEMENT_BYTES, signs.shape[1], 1)


@inline_helper
def _rotate_pairs(target: Matrix, source: Matrix, angles: np.ndarray, is_transposed: bool) -> None:
    for index in range(len(angles)):
        strided, adjacent = (index, index + len(angles)), (2 * index, 2 * index + 1)
        source_rows, target_rows = (adjacent, strided) if is_transposed else (strided, adjacent)
        first, second = load_row(source, source_rows[0]), load_row(source, source_rows[1])
        cosine, sine = angles[index, 0], angles[index, 1]
        store_row(target, target_rows[0], first * cosine + second * sine)
        store_row(target, target_rows[1], first * sine - second * cosine)


@compile_helper
def rotate_tile(tile: Matrix, spare: Matrix, rotation: RotationArrays, next_address: int) -> Matrix:
    """Return the rotated `tile`, in either argument. Prefetch a tile's size from `next_address`."""
    for pass_index in range(PASS_COUNT):
        signs = _view_pass_signs(rotation, pass_index)
        for index in range(tile.row_count // RADIX):
            if pass_index < RADIX // 2:
                _prefetch_address(next_address)
                _prefetch_address(next_address + VECTOR_BYTES)
                next_address += 2 * VECTOR_BYTES
            _apply_butterfly(spare, tile, signs, index)
        if pass_index == 0:
            _rotate_pairs(tile, spare, rotation[2], False)
        else:
            tile, spare = spare, tile
    return tile


@compile_helper
def unrotate_tile(tile: Matrix, spare: Matrix, rotation: RotationArrays) -> Matrix:
    """Return the product of the rotation's transpose and `tile`, in either argument."""
    if tile.row_count != MAX_BLOCK_SIZE:
        return _apply_transposed_passes(tile, spare, rotation)
    # With a constant shape, a butterfly computes no addresses, which nearly halves its time.
    tile = Matrix(tile.address, VECTOR_BYTES, MAX_BLOCK_SIZE, TILE_BLOCK_COUNT)
    spare = Matrix(spare.address, VECTOR_BYTES, MAX_BLOCK_SIZE, TILE_BLOCK_COUNT)
    return _apply_transposed_passes(tile, spare, rotation)


@inline_helper
def _apply_transposed_passes(tile: Matrix, spare: Matrix, rotation: RotationArrays) -> Matrix:
    for pass_index in range(PASS_COUNT - 1, -1, -1):
        if pass_index == 0:
            _rotate_pairs(spare, tile, rotation[2], True)
            tile, spare = spare, tile
        signs = _view_pass_signs(rotation, pass_index)
        for index in range(tile.row_count // RADIX):
            _apply_transposed_butterfly(spare, tile, signs, index)
        tile, spare = spare, tile
    return tile
