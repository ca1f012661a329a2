"""Decodes any part of a gradient payload, from Python or inside another kernel."""

import numpy as np
from numba import float32, intp, types

from stagewise.codecs.codebooks import CodeFormat
from stagewise.codecs.component_kernels import COMPONENTS_TYPE, Components, add_components
from stagewise.codecs.quantizer import CODE_BITS, MAX_CODE
from stagewise.codecs.rotation import GAIN, RADIX, TILE_BLOCK_COUNT, create_rotation
from stagewise.codecs.rotation_kernels import (
    ROTATION_TYPE,
    RotationArrays,
    load_bytes,
    load_row,
    store_row,
    unrotate_tile,
    view_block_signs,
    view_byte_rows,
)
from stagewise.codecs.trellis_kernels import decode_levels
from stagewise.exact.cpu import matrices
from stagewise.exact.cpu.matrices import ELEMENT_BYTES, VECTOR_BYTES, Matrix
from stagewise.exact.cpu.vectors import convert_to_floats
from stagewise.jit import (
    compile_borrowing_helper,
    compile_helper,
    compile_kernel,
    create_input_type,
)
from stagewise.protocol.parts import Buffer

DecoderOperands = tuple[np.ndarray, int, int, np.ndarray, RotationArrays, np.ndarray, Components]
"""The payload, the bits of a code or a float, the group size or 0 for floats, the scales, the
rotation, the packed codebook and the leading components.
A named tuple would cost each call of a kernel microseconds."""
OPERANDS_TYPE = types.Tuple(
    (
        create_input_type(types.uint8),
        intp,
        intp,
        float32[::1],
        ROTATION_TYPE,
        types.int32[::1],
        COMPONENTS_TYPE,
    )
)


@compile_borrowing_helper
def add_tile(
    operands: DecoderOperands, tile_index: int, factor: np.float32, sums: Matrix, scratch: Matrix
) -> None:
    """Add `factor` times a tile to `sums` [block size, 16]. `scratch` has room for two tiles."""
    packed, bit_count, group_size, scales, rotation, points, _ = operands
    size, first_block = sums.row_count, tile_index * TILE_BLOCK_COUNT
    is_zero = True  # Like most of an embedding's gradient.
    for block in range(first_block, first_block + TILE_BLOCK_COUNT):
        if scales[block] != 0:
            is_zero = False
            break
    if is_zero:
        return
    tile, spare = matrices.slice_rows(scratch, 0, size), matrices.slice_rows(scratch, size, size)
    packed_size = -(-size // group_size * bit_count // 8)
    code_rows = view_byte_rows(packed, tile_index * packed_size, packed_size)
    for row in range(2 * packed_size, 3 * packed_size, VECTOR_BYTES // TILE_BLOCK_COUNT):
        matrices.prefetch_vector(code_rows, row, 0)
    if bit_count == CODE_BITS:
        for row in range(size):
            store_row(tile, row, (load_bytes(code_rows, row) & MAX_CODE) * 2 - MAX_CODE)
    else:
        decode_levels(points, group_size, bit_count, code_rows, tile)
    tile, signs = unrotate_tile(tile, spare, rotation), view_block_signs(rotation, tile_index)
    factors = matrices.load_vector(matrices.view_array(scales), 0, first_block) * (1 / GAIN)
    for row in range(size):
        values = convert_to_floats(load_row(tile, row) * load_bytes(signs, row)) * factors
        matrices.store_vector(sums, row, 0, matrices.load_vector(sums, row, 0) + values * factor)


@compile_helper
def transpose_tile(values: np.ndarray, tile: Matrix) -> None:
    """Write the blocks of `tile` to the start of `values`, one after the other."""
    size, start = tile.row_count, matrices.view_array(values).address
    if size < TILE_BLOCK_COUNT:  # The rows of `transpose_rows` would overlap.
        for block in range(TILE_BLOCK_COUNT):
            for row in range(size):
                values[block * size + row] = matrices.load_scalar(tile, row, block)
        return
    for first_row in range(0, size, TILE_BLOCK_COUNT):
        row = min(first_row, size - TILE_BLOCK_COUNT)
        address = start + row * ELEMENT_BYTES
        blocks = Matrix(address, size * ELEMENT_BYTES, TILE_BLOCK_COUNT, TILE_BLOCK_COUNT)
        matrices.transpose_rows(blocks, matrices.slice_rows(tile, row, TILE_BLOCK_COUNT))


@compile_helper
def _add_scaled(sums: np.ndarray, values: np.ndarray, factor: np.float32) -> None:
    for index in range(min(len(sums), len(values))):
        sums[index] += factor * values[index]


@compile_helper
def _add_floats(
    payload: np.ndarray, bit_count: int, start: int, factor: np.float32, sums: np.ndarray
) -> None:
    if bit_count == 32:
        _add_scaled(sums, payload[4 * start :].view(np.float32), factor)
    else:
        halves = payload[2 * start :].view(np.uint16)
        for index in range(len(sums)):
            sums[index] += factor * np.uint32(halves[index] << 16).view(np.float32)


@compile_kernel(types.void(OPERANDS_TYPE, intp, intp, float32, float32[:, ::1]))
def add_values(
    operands: DecoderOperands, start: int, stride: int, factor: np.float32, sums: np.ndarray
) -> None:
    """Add `factor` times the values from index `start + row * stride` to each row of `sums`."""
    payload, bit_count, group_size, _, rotation, _, components = operands
    if not group_size:
        for row in range(len(sums)):
            _add_floats(payload, bit_count, start + row * stride, factor, sums[row])
        return
    size, decoded_index, factors = rotation[0].shape[1], -1, np.full(1, factor)
    buffer = matrices.allocate_padded(4 * size, TILE_BLOCK_COUNT)
    values, tile = buffer[:size].reshape(-1), matrices.view_array(buffer[3 * size :])
    scratch = matrices.view_array(buffer[size:])
    for row in range(len(sums)):
        column = 0
        while column < sums.shape[1]:
            tile_index, offset = divmod(start + row * stride + column, len(values))
            if tile_index != decoded_index:
                buffer.reshape(-1)[3 * len(values) :] = 0
                add_tile(operands, tile_index, np.float32(1), tile, scratch)
                transpose_tile(values, tile)
                decoded_index = tile_index
            _add_scaled(sums[row, column:], values[offset:], factor)
            column += len(values) - offset
        add_components(components, factors, start + row * stride, sums[row])


class GradientDecoder:
    """One payload, which any number of threads can decode in parts that stay in their caches."""

    def __init__(self, operands: DecoderOperands, value_count: int) -> None:
        self.operands = operands
        """The first argument of `add_values`."""
        self.components, self.value_count = operands[-1], value_count

    def decode_range(self, start: int, output: np.ndarray) -> None:
        """Write the values from index `start` to the float32 `output`."""
        self._check_range(start, start + len(output))
        output.fill(0)
        add_values(self.operands, start, 0, 1, output.reshape(1, -1))

    def decode_columns(self, start: int, shape: tuple[int, ...], columns: slice) -> np.ndarray:
        """Return `columns` of the matrix at index `start`."""
        row_count, row_size = shape
        self._check_range(start, start + row_count * row_size)
        first, stop, _ = columns.indices(row_size)
        output = np.zeros((row_count, stop - first), np.float32)
        add_values(self.operands, start + first, row_size, 1, output)
        return output

    def _check_range(self, start: int, stop: int) -> None:
        if not 0 <= start <= stop <= self.value_count:
            raise ValueError(f"[{start}, {stop}) is not a range of {self.value_count} values")


def create_float_decoder(payload: Buffer, value_count: int) -> GradientDecoder:
    """`payload` holds float32 or bfloat16 values."""
    unused = (0, np.empty(0, np.float32), create_rotation(RADIX, 0)[:], np.empty(0, np.int32))
    components = np.empty((0, 0), np.int64), np.empty((0, 0), np.float32)
    operands = (_view_read_only(payload), 8 * len(payload) // value_count, *unused, components)
    return GradientDecoder(operands, value_count)


def create_integer_decoder(
    packed: Buffer,
    scales: np.ndarray,
    components: Components,
    code_format: CodeFormat,
    value_count: int,
    seed: int,
) -> GradientDecoder:
    """`packed` and `scales` describe whole tiles."""
    block_size, bit_count, _, _, codebook, points = code_format
    data, rotation = _view_read_only(packed), create_rotation(block_size, seed)
    operands = (data, bit_count, codebook.shape[1], scales, rotation[:], points, components)
    return GradientDecoder(operands, value_count)


def _view_read_only(payload: Buffer) -> np.ndarray:
    return np.frombuffer(memoryview(payload).toreadonly(), np.uint8)
