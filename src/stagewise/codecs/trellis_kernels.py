"""The encoder of `codecs.trellis` and its decoder, for the tiles of CPU kernels."""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types

from stagewise.codecs.rotation_kernels import (
    REGISTER_INTEGERS,
    load_bytes,
    load_row,
    store_bytes,
    store_row,
)
from stagewise.codecs.trellis import (
    INDEX_BITS,
    INDEX_MASK,
    STATE_COUNT,
    SUBSET_COUNT,
    SUBSET_MASKS,
    UNREACHABLE_KEY,
)
from stagewise.exact.cpu.matrices import ELEMENT_BYTES, Matrix, define_operation, slice_rows
from stagewise.exact.cpu.vectors import (
    INTEGER_VECTOR,
    INTEGERS,
    Vector,
    broadcast_integer,
    emit_shuffle,
    select_if_less,
    select_min,
)
from stagewise.jit import compile_borrowing_helper, compile_helper, inline_helper
from stagewise.numerics.vectors import LANE_COUNT

SCRATCH_ROWS_PER_VALUE = SUBSET_COUNT + STATE_COUNT + 1
_TABLE_SIZE = REGISTER_INTEGERS.count
"""The points among which one instruction selects."""


@define_operation(INTEGER_VECTOR(types.intp, INTEGER_VECTOR))
def _permute_lanes(builder: ir.IRBuilder, address: Any, indices: Any) -> ir.Value:
    """Return the int32 values at `address` with the `indices` modulo `_TABLE_SIZE`."""
    table = builder.load(builder.inttoptr(address, REGISTER_INTEGERS.as_pointer()), align=1)
    indices, parts = builder.and_(indices, INTEGERS([_TABLE_SIZE - 1] * LANE_COUNT)), []
    for start in range(0, LANE_COUNT, _TABLE_SIZE):
        part_indices = emit_shuffle(builder, indices, indices, range(start, start + _TABLE_SIZE))
        part = table
        for lane in map(INTEGERS.element, range(_TABLE_SIZE)):
            value = builder.extract_element(table, builder.extract_element(part_indices, lane))
            part = builder.insert_element(part, value, lane)
        parts.append(part)
    return emit_shuffle(builder, parts[0], parts[-1], range(LANE_COUNT))


@inline_helper
def _decode_groups(
    address: int, point_count: int, group_size: int, bit_count: int, packed: Matrix, levels: Matrix
) -> None:
    # With a vector for each bit of the state, a group depends on the last by one instruction.
    low = middle = high = stream = broadcast_integer(0)
    stream_bits = byte = 0
    for row in range(0, levels.row_count, group_size):
        if stream_bits < bit_count:
            stream |= (load_bytes(packed, byte) & 0xFF) << stream_bits
            stream_bits, byte = stream_bits + 8, byte + 1
        indices = (stream & (1 << bit_count) - 1) << 1 | low & 1
        low, middle, high = middle ^ low, high ^ stream, low
        stream, stream_bits = stream >> bit_count, stream_bits - bit_count
        points = _permute_lanes(address, indices)
        for first in range(_TABLE_SIZE, point_count, _TABLE_SIZE):
            later_points = _permute_lanes(address + first * ELEMENT_BYTES, indices)
            points = select_if_less(indices, first, points, later_points)
        for offset in range(group_size):
            store_row(levels, row + offset, points >> 24)
            points <<= 8


@compile_borrowing_helper
def decode_levels(
    packed_points: np.ndarray, group_size: int, bit_count: int, packed: Matrix, levels: Matrix
) -> None:
    """Write the `levels` of the codes in `packed`."""
    address, point_count = int(np.intp(packed_points.ctypes.data)), 2 << bit_count
    # Constants remove the inner loops for the usual codecs, from `int1` to `int3`.
    if group_size == 1 and bit_count == 1:
        _decode_groups(address, 4, 1, 1, packed, levels)
    elif group_size == 4 and bit_count == 5:
        _decode_groups(address, 64, 4, 5, packed, levels)
    elif group_size == 2 and bit_count == 3:
        _decode_groups(address, 16, 2, 3, packed, levels)
    elif group_size == 1 and bit_count == 2:
        _decode_groups(address, 8, 1, 2, packed, levels)
    elif group_size == 2 and bit_count == 5:
        _decode_groups(address, 64, 2, 5, packed, levels)
    elif group_size == 1 and bit_count == 3:
        _decode_groups(address, 16, 1, 3, packed, levels)
    else:
        _decode_groups(address, point_count, group_size, bit_count, packed, levels)


@inline_helper
def _find_subset_keys(codebook: np.ndarray, group_size: int, levels: Matrix, keys: Matrix) -> None:
    """Write the key of the nearest point of each subset, for each group."""
    for row in range(keys.row_count):
        store_row(keys, row, broadcast_integer(UNREACHABLE_KEY))
    for index in range(len(codebook)):
        last = group_size - 1
        point = (
            codebook[index, 0],
            codebook[index, 1 & last],
            codebook[index, 2 & last],
            codebook[index, last],
        )
        constant = index
        for offset in range(group_size):
            constant += point[offset] * point[offset] << INDEX_BITS
        for group in range(keys.row_count // SUBSET_COUNT):
            key, row = broadcast_integer(constant), group * group_size
            key -= load_row(levels, row) * (point[0] << INDEX_BITS)
            if group_size > 1:
                key -= load_row(levels, row + 1) * (point[1] << INDEX_BITS)
            if group_size > 2:
                key -= load_row(levels, row + 2) * (point[2] << INDEX_BITS)
                key -= load_row(levels, row + 3) * (point[3] << INDEX_BITS)
            key_row = group * SUBSET_COUNT + index % SUBSET_COUNT
            store_row(keys, key_row, select_min(load_row(keys, key_row), key))


@inline_helper
def _extend_paths(subset_keys: Matrix, path_keys: Matrix, group: int, state: int) -> None:
    """Write the keys of `state` and `state + 2` after `group`. Both have the same predecessors."""
    subset, row = state // SUBSET_COUNT, group * STATE_COUNT
    first = load_row(path_keys, row + (state << 1 ^ SUBSET_MASKS[subset])) & ~INDEX_MASK
    second = load_row(path_keys, row + (state << 1 ^ SUBSET_MASKS[subset + 2])) & ~INDEX_MASK
    low = load_row(subset_keys, group * SUBSET_COUNT + subset)
    high = load_row(subset_keys, group * SUBSET_COUNT + subset + 2)
    store_row(path_keys, row + STATE_COUNT + state, select_min(first + low, second + high))
    store_row(path_keys, row + STATE_COUNT + state + 2, select_min(first + high, second + low))


@inline_helper
def _select_of_four_rows(matrix: Matrix, row: int, offsets: Vector) -> Vector:
    low = select_if_less(offsets, 1, load_row(matrix, row), load_row(matrix, row + 1))
    high = select_if_less(offsets, 3, load_row(matrix, row + 2), load_row(matrix, row + 3))
    return select_if_less(offsets, 2, low, high)


@compile_helper
def _find_best_path(subset_keys: Matrix, path_keys: Matrix) -> Matrix:
    """Return the index of each group's point, in the first rows of `subset_keys`."""
    group_count = subset_keys.row_count // SUBSET_COUNT
    for state in range(STATE_COUNT):
        store_row(path_keys, state, broadcast_integer(min(state, 1) * UNREACHABLE_KEY))
    for group in range(group_count):
        _extend_paths(subset_keys, path_keys, group, 0)
        _extend_paths(subset_keys, path_keys, group, 1)
        _extend_paths(subset_keys, path_keys, group, 4)
        _extend_paths(subset_keys, path_keys, group, 5)
    keys = broadcast_integer(UNREACHABLE_KEY)
    for state in range(STATE_COUNT):
        costs = load_row(path_keys, group_count * STATE_COUNT + state) & ~INDEX_MASK
        keys = select_min(keys, costs | state)
    states = keys & INDEX_MASK
    for group in range(group_count, 0, -1):
        low = _select_of_four_rows(path_keys, group * STATE_COUNT, states & 3)
        high = _select_of_four_rows(path_keys, group * STATE_COUNT + 4, states & 3)
        keys = select_if_less(states, 4, low, high)
        store_row(subset_keys, group - 1, keys & INDEX_MASK)
        states = states << 1 ^ (keys & 1) * SUBSET_MASKS[1] ^ (keys >> 1 & 1) * SUBSET_MASKS[2]
    return slice_rows(subset_keys, 0, group_count)


@inline_helper
def _pack_indices(indices: Matrix, bit_count: int, packed: Matrix) -> None:
    stream, stream_bits, byte = broadcast_integer(0), 0, 0
    for row in range(indices.row_count):
        stream |= load_row(indices, row) >> 1 << stream_bits
        stream_bits += bit_count
        if stream_bits >= 8:
            store_bytes(packed, byte, stream)
            stream, stream_bits, byte = stream >> 8, stream_bits - 8, byte + 1
    if stream_bits:
        store_bytes(packed, byte, stream)


@compile_helper
def requantize_tile(
    codebook: np.ndarray,
    packed_points: np.ndarray,
    bit_count: int,
    levels: Matrix,
    scratch: Matrix,
    packed: Matrix,
) -> tuple[Vector, Vector]:
    """Write the codes to `packed`. Return the products of `levels` with itself and with theirs."""
    size, group_size = levels.row_count, codebook.shape[1]
    keys = slice_rows(scratch, 0, size // group_size * SUBSET_COUNT)
    # Each constant gives a loop without branches.
    if group_size == 1:
        _find_subset_keys(codebook, 1, levels, keys)
    elif group_size == 2:
        _find_subset_keys(codebook, 2, levels, keys)
    else:
        _find_subset_keys(codebook, 4, levels, keys)
    indices = _find_best_path(keys, slice_rows(scratch, keys.row_count, scratch.row_count))
    _pack_indices(indices, bit_count, packed)
    decode_levels(packed_points, group_size, bit_count, packed, slice_rows(scratch, 0, size))
    energies = products = broadcast_integer(0)
    for row in range(size):
        values = load_row(levels, row)
        energies += values * values
        products += values * load_row(scratch, row)
    return energies, products
