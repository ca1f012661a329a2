"""Decodes parts of a gradient payload, from Python or inside another kernel.

Most of the time goes into the inverse rotation of `codecs.quantizer`. For codes of up to
`MAX_BYTE_PRODUCT_BITS`, its matrix is rounded to int8, which halves that time. The rounding adds an
error of 1%, against the 37% or more of these codes.
"""

import numpy as np
import torch
from numba import types

from stagewise.codecs.blocks import CHUNK_BLOCK_COUNT, GROUP_SIZE, BlockPacking, unpack_codes
from stagewise.codecs.rotation import create_block_signs, create_rotation
from stagewise.jit import compile_kernel, create_input_type
from stagewise.numerics.integer_matmul import (
    ROW_MULTIPLE,
    multiply_byte_rows,
    multiply_rows,
    pack_matrix,
)
from stagewise.protocol.parts import Buffer

TILE_BLOCK_COUNT = 32
ROTATION_NORM = 2.0**15 - 1
"""The norm of a row of the rotation as int16."""
MAX_BYTE_PRODUCT_BITS = 2
MAX_BYTE_ROTATION_NORM = 900.0
"""Times the norm of 128 codes of 2 bits, this fits in int16."""

_FLOATS = types.float32[::1]
_Rotation = tuple[np.ndarray, np.ndarray, np.ndarray, np.float32]
"""The int16 matrix or else the int8 matrix, the product of the middle code with it, and the factor
from a product of codes to a product of levels with the exact rotation."""
_ROTATION_TYPE = types.Tuple(
    (types.int16[:, :, ::1], types.int8[:, :, ::1], _FLOATS, types.float32)
)
_NO_ROTATION = (np.empty((0, 0, 0), np.int16), np.empty((0, 0, 0), np.int8))

DecoderOperands = tuple[np.ndarray, int, int, np.ndarray, np.ndarray, _Rotation]
"""The payload, the bits of a code or a float, the codes in a block, the scales, the signs and the
rotation. A named tuple would cost each call of a kernel several microseconds."""
OPERANDS_TYPE = types.Tuple(
    (
        *(create_input_type(types.uint8), types.int64, types.int64),
        *(_FLOATS, types.int8[:, ::1], _ROTATION_TYPE),
    )
)


@compile_kernel(
    *(
        types.void(OPERANDS_TYPE, types.int64, product_type[:, ::1], _FLOATS)
        for product_type in (types.int16, types.int32)
    )
)
def _scale_products(
    operands: DecoderOperands, first_block: int, products: np.ndarray, output: np.ndarray
) -> None:
    _, _, _, scales, signs, (_, _, offsets, factor) = operands
    value_count = np.uint64(signs.shape[1])
    for row in range(len(output) // signs.shape[1]):
        sign_row, start = (first_block + row) % CHUNK_BLOCK_COUNT, np.uint64(row) * value_count
        scale = scales[first_block + row] * factor
        for index in range(value_count):
            product = np.float32(products[row, index]) - offsets[index]
            output[start + index] = product * np.float32(signs[sign_row, index]) * scale


@compile_kernel(types.void(OPERANDS_TYPE, types.int64, _FLOATS))
def _dequantize_blocks(operands: DecoderOperands, first_value: int, output: np.ndarray) -> None:
    packed, bit_count, code_count, _, signs, (rotation, byte_rotation, _, _) = operands
    value_count, column_count = signs.shape[1], max(rotation.shape[1], byte_rotation.shape[1])
    start, stop = first_value // value_count, (first_value + len(output)) // value_count
    code_buffer = np.empty(TILE_BLOCK_COUNT * code_count + 2 * GROUP_SIZE, np.uint8)
    left = np.empty(TILE_BLOCK_COUNT * code_count + 1, np.int16)
    product_buffer = np.empty((TILE_BLOCK_COUNT, column_count), np.int32)
    for first in range(start, stop, TILE_BLOCK_COUNT):
        last = min(first + TILE_BLOCK_COUNT, stop)
        codes = unpack_codes(packed, first * code_count, last * code_count, bit_count, code_buffer)
        products = product_buffer[: last - first + (first - last) % ROW_MULTIPLE]
        values = output[(first - start) * value_count : (last - start) * value_count]
        if len(byte_rotation):
            halves = products.view(np.int16).reshape((-1, column_count))[: len(products)]
            multiply_byte_rows(codes, code_count, byte_rotation, halves, left[:-1].view(np.uint16))
            _scale_products(operands, first, halves, values)
        else:
            for index in range(len(codes)):
                left[index] = codes[index]
            multiply_rows(left, code_count, rotation, products)
            _scale_products(operands, first, products, values)


@compile_kernel(types.void(OPERANDS_TYPE, types.int64, _FLOATS))
def decode_values(operands: DecoderOperands, start: int, output: np.ndarray) -> None:
    """Write the values from index `start` to `output`."""
    payload, bit_count, patterns = operands[0], operands[1], output.view(np.uint32)
    if bit_count == 32:
        words = payload[4 * start : 4 * (start + len(output))].view(np.uint32)
        for index in range(len(words)):
            patterns[index] = words[index]
    else:
        _dequantize_blocks(operands, start, output)


@compile_kernel(types.void(OPERANDS_TYPE, types.int64, types.int64, types.float32[:, ::1]))
def _decode_strided(operands: DecoderOperands, start: int, stride: int, output: np.ndarray) -> None:
    for row in range(len(output)):
        decode_values(operands, start + row * stride, output[row])


class GradientDecoder:
    """One payload, which any number of threads can decode in parts that stay in their caches."""

    def __init__(self, operands: DecoderOperands, value_count: int, block_size: int) -> None:
        self.operands = operands
        """The first argument of `decode_values`."""
        self.value_count, self._block_size = value_count, block_size

    def decode_range(self, start: int, output: np.ndarray) -> None:
        """Write the values from index `start` to the float32 `output`: whole blocks only."""
        size, stop = self._block_size, start + len(output)
        if start % size or stop % size or not 0 <= start <= stop <= self.value_count:
            raise ValueError(f"[{start}, {stop}) is not a range of blocks of {size} values")
        decode_values(self.operands, start, output)

    def decode_columns(self, start: int, shape: tuple[int, ...], columns: slice) -> np.ndarray:
        """Return `columns` of the matrix at index `start`, whose rows consist of whole blocks."""
        size, (row_count, row_size) = self._block_size, shape
        if start % size or row_size % size or start + row_count * row_size > self.value_count:
            raise ValueError(f"{shape} at {start} is not a matrix of blocks of {size} values")
        first, stop, _ = columns.indices(row_size)
        offset = first % size
        output = np.empty((row_count, offset + stop - first + -stop % size), np.float32)
        _decode_strided(self.operands, start + first - offset, row_size, output)
        return output[:, offset : offset + stop - first]


def create_float_decoder(payload: Buffer) -> GradientDecoder:
    """`payload` holds float32 values."""
    data, empty = np.frombuffer(memoryview(payload).toreadonly(), np.uint8), np.empty(0, np.float32)
    rotation = (*_NO_ROTATION, empty, np.float32(1))
    operands = (data, 32, 1, empty, np.empty((0, 0), np.int8), rotation)
    return GradientDecoder(operands, len(data) // 4, block_size=1)


def create_integer_decoder(
    packed: Buffer, scales: np.ndarray, packing: BlockPacking, value_count: int, seed: int
) -> GradientDecoder:
    """Decode the results of `quantize_blocks`. A block has `value_count` values."""
    data = np.frombuffer(memoryview(packed).toreadonly(), np.uint8)
    signs = create_block_signs(value_count, seed, torch.int8, torch.device("cpu")).numpy()
    rotation = _round_rotation(packing, value_count, seed)
    operands = (data, packing.bit_count, packing.block_size, scales, signs, rotation)
    return GradientDecoder(operands, packing.block_count * value_count, value_count)


def _round_rotation(packing: BlockPacking, value_count: int, seed: int) -> _Rotation:
    exact = create_rotation(value_count, seed).numpy()[: packing.block_size]
    if packing.bit_count <= MAX_BYTE_PRODUCT_BITS and packing.block_size % 2 == 0:
        norm = min(127 / float(np.abs(exact).max()), MAX_BYTE_ROTATION_NORM)
        rounded = np.rint(exact * norm)
        matrices = (_NO_ROTATION[0], pack_matrix(rounded, torch.int8))
    else:
        norm, rounded = ROTATION_NORM, np.rint(exact * ROTATION_NORM)
        matrices = (pack_matrix(rounded), _NO_ROTATION[1])
    middle_code = np.float32((2**packing.bit_count - 1) / 2)
    return *matrices, middle_code * rounded.sum(0), np.float32(2 / norm)
