"""The fused CPU kernel of `codecs.quantizer`. A tile stays in the L1 cache from load to codes."""

import math
from typing import Any

import numpy as np
from llvmlite import ir
from numba import float32, float64, int32, intp, types, uint8

from stagewise.codecs.component_kernels import COMPONENTS_TYPE, Components, add_components
from stagewise.codecs.quantizer import (
    CELL_SHIFT,
    CODE_BITS,
    COORDINATE_SHIFT,
    ENERGY_SHIFT,
    MAX_CODE,
    MAX_EXPONENT,
    MIN_EXPONENT,
    SCALE_FACTOR,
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
from stagewise.codecs.trellis_kernels import SCRATCH_ROWS_PER_VALUE, requantize_tile
from stagewise.exact.cpu import matrices, vectors
from stagewise.exact.cpu.matrices import ELEMENT_BYTES, Matrix
from stagewise.exact.cpu.primitives import create_power_of_two, find_peak_bits, get_exponents
from stagewise.exact.cpu.vectors import FLOAT_VECTOR, Vector, select_if_less, select_max, select_min
from stagewise.jit import compile_helper, compile_kernel, create_input_type, inline_helper

_FormatFields = tuple[int, int, int, float, np.ndarray, np.ndarray]
"""Those of a `CodeFormat`."""


@matrices.define_operation(FLOAT_VECTOR(FLOAT_VECTOR, FLOAT_VECTOR))
def _divide_vectors(builder: ir.IRBuilder, dividends: Any, divisors: Any) -> ir.Value:
    return builder.fdiv(dividends, divisors)


@inline_helper
def _divide_by_products(energies: Vector, products: Vector) -> Vector:
    return _divide_vectors(energies, vectors.convert_to_floats(select_max(products, 1)))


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


@compile_helper
def _find_levels(tile: Matrix, energies: Vector, step_factor: float, max_level: int) -> Vector:
    """Replace the coordinates in `tile` with their levels, and return the product of both."""
    positive_energies = select_max(energies, 1.0)
    estimates = vectors.view_as_floats(
        (vectors.view_as_integers(positive_energies) >> 1) + SQUARE_ROOT_SEED
    )
    doubled_norms = estimates + _divide_vectors(positive_energies, estimates)
    inverse_steps = vectors.round_to_integers(
        _divide_vectors(vectors.broadcast_float(step_factor), doubled_norms)
    )
    products = vectors.broadcast_integer(0)
    for row in range(tile.row_count):
        coordinates = load_row(tile, row) >> COORDINATE_SHIFT
        cells = coordinates * inverse_steps >> CELL_SHIFT
        levels = select_min(select_max(cells * 2 + 1, -max_level), max_level)
        products += coordinates * levels
        store_row(tile, row, levels)
    return products


@compile_kernel(
    types.void(
        types.Tuple((intp, intp, intp, float64, int32[:, ::1], int32[::1])),
        ROTATION_TYPE,
        COMPONENTS_TYPE,
        create_input_type(float32),
        float32[::1],
        uint8[::1],
        intp,
        intp,
    )
)
def quantize_range(
    code_format: _FormatFields,
    rotation: RotationArrays,
    components: Components,
    values: np.ndarray,
    scales: np.ndarray,
    packed: np.ndarray,
    start: int,
    stop: int,
) -> None:
    """Write the scales and codes of the blocks [start, stop) of `values - components`.

    The blocks are whole tiles.
    """
    size, bit_count, max_level, step_factor, codebook, points = code_format
    buffer = matrices.allocate_padded((2 + SCRATCH_ROWS_PER_VALUE) * size, TILE_BLOCK_COUNT)
    tile, spare = matrices.view_array(buffer[:size]), matrices.view_array(buffer[size : 2 * size])
    scratch = matrices.view_array(buffer[2 * size :])
    remainder = matrices.allocate_padded(size, TILE_BLOCK_COUNT).reshape(-1)
    blocks = Matrix(
        int(np.intp(remainder.ctypes.data)), size * ELEMENT_BYTES, TILE_BLOCK_COUNT, size
    )
    negative_one = np.full(1, -1, np.float32)
    packed_size = -(-size // codebook.shape[1] * bit_count // 8)
    for block in range(start, stop, TILE_BLOCK_COUNT):
        source = values[block * size :][: len(remainder)]
        for index in range(len(source)):
            remainder[index] = source[index]
        remainder[len(source) :] = 0
        add_components(components, negative_one, block * size, remainder)
        matrices.transpose_rows(tile, blocks)
        tile_index = block // TILE_BLOCK_COUNT
        energies, units = _round_tile(tile, view_block_signs(rotation, tile_index))
        rotated = rotate_tile(
            tile, spare, rotation, int(np.intp(source.ctypes.data)) + source.nbytes
        )
        code_rows = view_byte_rows(packed, tile_index * packed_size, packed_size)
        products = _find_levels(rotated, energies, step_factor, max_level)
        tile_scales = _divide_by_products(energies, products) * SCALE_FACTOR * units
        if bit_count == CODE_BITS:
            for row in range(size):
                store_bytes(code_rows, row, load_row(rotated, row) + MAX_CODE >> 1)
        else:
            sums = requantize_tile(codebook, points, bit_count, rotated, scratch, code_rows)
            tile_scales *= _divide_by_products(vectors.convert_to_floats(sums[0]), sums[1])
        matrices.store_vector(matrices.view_array(scales), 0, block, tile_scales)
    matrices.keep_alive((buffer, remainder))
