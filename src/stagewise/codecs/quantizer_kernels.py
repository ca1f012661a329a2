"""The fused CPU kernel of `codecs.quantizer`. A tile stays in the L1 cache from load to codes."""

import math
from typing import Any

import numpy as np
from llvmlite import ir
from numba import float32, float64, intp, types, uint8

from stagewise.codecs.quantizer import (
    COORDINATE_SHIFT,
    ENERGY_SHIFT,
    MAX_EXPONENT,
    MIN_EXPONENT,
    PRODUCT_BITS,
    SQUARE_ROOT_SEED,
)
from stagewise.codecs.rotation import INPUT_BITS, TILE_BLOCK_COUNT
from stagewise.codecs.rotation_kernels import (
    ROTATION_TYPE,
    RotationArrays,
    load_bytes,
    load_row,
    rotate_tile,
    store_bytes,
    store_row,
    view_block_signs,
    view_byte_rows,
)
from stagewise.exact.cpu import matrices, vectors
from stagewise.exact.cpu.matrices import ELEMENT_BYTES, Matrix
from stagewise.exact.cpu.primitives import create_power_of_two, find_peak_bits, get_exponents
from stagewise.exact.cpu.vectors import FLOAT_VECTOR, Vector, select_if_less, select_max, select_min
from stagewise.jit import compile_helper, compile_kernel, create_input_type, inline_helper

QuantizerFields = tuple[int, int, int, float, float]
_QUANTIZER_TYPE = types.Tuple((intp, intp, intp, float64, float64))
_Stream = tuple[Vector, int, int]
"""Each block's bits that fill no byte yet, their count, and the index of the next byte."""


@matrices.define_operation(FLOAT_VECTOR(FLOAT_VECTOR, FLOAT_VECTOR))
def _divide_vectors(builder: ir.IRBuilder, dividends: Any, divisors: Any) -> ir.Value:
    return builder.fdiv(dividends, divisors)


@compile_helper
def _round_tile(tile: Matrix, signs: Matrix) -> tuple[Vector, Vector]:
    """Replace the floats in `tile` with signed integers. Return each block's energy and unit."""
    exponents = get_exponents(find_peak_bits(tile))
    shifts = INPUT_BITS - select_min(select_max(exponents, MIN_EXPONENT), MAX_EXPONENT)
    factors = select_if_less(exponents, MIN_EXPONENT, 0.0, create_power_of_two(shifts))
    energies = vectors.broadcast_integer(0)
    for row in range(tile.row_count):
        values = vectors.round_to_integers(matrices.load_vector(tile, row, 0) * factors)
        energies += values * values >> ENERGY_SHIFT
        store_row(tile, row, values * load_bytes(signs, row))
    energies_or_infinity = select_if_less(
        MAX_EXPONENT, exponents, math.inf, vectors.convert_to_floats(energies)
    )
    return energies_or_infinity, create_power_of_two(0 - shifts)


@inline_helper
def _append_codes(packed: Matrix, stream: _Stream, codes: Vector, bit_count: int) -> _Stream:
    pending, pending_bits, byte = stream
    pending, pending_bits = pending | codes << pending_bits, pending_bits + bit_count
    if pending_bits < 8:
        return pending, pending_bits, byte
    store_bytes(packed, byte, pending)
    return pending >> 8, pending_bits - 8, byte + 1


@compile_helper
def _write_group_peaks(quantizer: QuantizerFields, rotated: Matrix, packed: Matrix) -> Vector:
    """Return the product of each block with its levels."""
    size, group_size, bit_count = quantizer[:3]
    products = vectors.broadcast_integer(0)
    stream = (products, 0, 0)
    for first_row in range(0, size, group_size):
        keys = vectors.broadcast_integer(0)
        for index in range(group_size):
            coordinates = load_row(rotated, first_row + index) >> COORDINATE_SHIFT
            magnitudes = select_max(coordinates, 0 - coordinates)
            keys = select_max(keys, (magnitudes << bit_count) + 2 * index - (coordinates >> 31))
        products += keys >> bit_count
        stream = _append_codes(packed, stream, keys & (1 << bit_count) - 1, bit_count)
    if stream[1]:
        store_bytes(packed, stream[2], stream[0])
    return products


@compile_helper
def _write_levels(
    quantizer: QuantizerFields, rotated: Matrix, energies: Vector, packed: Matrix
) -> Vector:
    """Return the product of each block with its levels."""
    size, _, bit_count, step_factor, _ = quantizer
    positive_energies = select_max(energies, 1.0)
    estimates = vectors.view_as_floats(
        (vectors.view_as_integers(positive_energies) >> 1) + SQUARE_ROOT_SEED
    )
    doubled_norms = estimates + _divide_vectors(positive_energies, estimates)
    inverse_steps = vectors.round_to_integers(
        _divide_vectors(vectors.broadcast_float(step_factor), doubled_norms)
    )
    half_range, products = 1 << bit_count - 1, vectors.broadcast_integer(0)
    stream = (products, 0, 0)
    for row in range(size):
        coordinates = load_row(rotated, row) >> COORDINATE_SHIFT
        cells = coordinates * inverse_steps >> PRODUCT_BITS - bit_count
        cells = select_min(select_max(cells, -half_range), half_range - 1)
        products += coordinates * (cells + cells + 1)
        stream = _append_codes(packed, stream, cells + half_range, bit_count)
    return products


@compile_kernel(
    types.void(
        _QUANTIZER_TYPE,
        ROTATION_TYPE,
        create_input_type(float32),
        float32[::1],
        uint8[::1],
        intp,
        intp,
    )
)
def quantize_range(
    quantizer: QuantizerFields,
    rotation: RotationArrays,
    values: np.ndarray,
    scales: np.ndarray,
    packed: np.ndarray,
    start: int,
    stop: int,
) -> None:
    """Write the scales and codes of the blocks [start, stop). They are whole tiles."""
    size, group_size, bit_count, _, scale_factor = quantizer
    buffer = matrices.allocate_padded(2 * size, TILE_BLOCK_COUNT)
    tile, spare = matrices.view_array(buffer[:size]), matrices.view_array(buffer[size:])
    padded = np.zeros(TILE_BLOCK_COUNT * size, np.float32)
    packed_size = -(-size // group_size * bit_count // 8)
    for block in range(start, stop, TILE_BLOCK_COUNT):
        address = int(np.intp(values.ctypes.data)) + block * size * ELEMENT_BYTES
        if block * size + len(padded) > len(values):
            address = int(np.intp(padded.ctypes.data))
            for index in range(len(values) - block * size):
                padded[index] = values[block * size + index]
        matrices.transpose_rows(tile, Matrix(address, size * ELEMENT_BYTES, TILE_BLOCK_COUNT, size))
        tile_index = block // TILE_BLOCK_COUNT
        energies, units = _round_tile(tile, view_block_signs(rotation, tile_index))
        rotated = rotate_tile(tile, spare, rotation, address + padded.nbytes)
        code_rows = view_byte_rows(packed, tile_index * packed_size, packed_size)
        if group_size == 1:
            products = _write_levels(quantizer, rotated, energies, code_rows)
        else:
            products = _write_group_peaks(quantizer, rotated, code_rows)
        divisors = vectors.convert_to_floats(select_max(products, 1))
        tile_scales = _divide_vectors(energies, divisors) * scale_factor * units
        matrices.store_vector(matrices.view_array(scales), 0, block, tile_scales)
    matrices.keep_alive((buffer, padded))
