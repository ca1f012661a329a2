"""Decodes parts of a gradient payload, from Python or inside another kernel."""

import numpy as np
from numba import types

from stagewise.codecs.quantizer import (
    QUANTIZED_TYPE,
    QuantizedBlocks,
    create_unquantized_blocks,
    dequantize_blocks,
)
from stagewise.jit import compile_kernel
from stagewise.protocol.parts import Buffer

_FLOATS = types.float32[::1]


@compile_kernel(types.void(QUANTIZED_TYPE, types.int64, _FLOATS, _FLOATS))
def decode_values(
    operands: QuantizedBlocks, start: int, output: np.ndarray, sums: np.ndarray
) -> None:
    """Write the values from index `start` to `output`, and add them to `sums` unless it is empty."""
    payload, bit_count, stop = operands[0], operands[-1], start + len(output)
    if bit_count <= 8:
        dequantize_blocks(operands, start, output, sums)
        return
    patterns = output.view(np.uint32)
    if bit_count == 16:
        halves = payload[2 * start : 2 * stop].view(np.uint16)
        for index in range(len(halves)):
            patterns[index] = halves[index] << 16
    else:
        words = payload[4 * start : 4 * stop].view(np.uint32)
        for index in range(len(words)):
            patterns[index] = words[index]
    for index in range(len(sums)):
        sums[index] += output[index]


class GradientDecoder:
    """One payload, which any number of threads can decode in parts that stay in their caches."""

    def __init__(self, operands: QuantizedBlocks, value_count: int, block_size: int) -> None:
        self.operands = operands
        """The first argument of `decode_values`."""
        self.value_count, self._block_size = value_count, block_size

    def decode_range(self, start: int, output: np.ndarray, total: np.ndarray | None = None) -> None:
        """Write the values from index `start` to the float32 `output`: whole blocks only.

        If the flat gradient `total` is given, also add the values to its elements from `start`.
        """
        size, stop = self._block_size, start + len(output)
        if start % size or stop % size or not 0 <= start <= stop <= self.value_count:
            raise ValueError(f"[{start}, {stop}) is not a range of blocks of {size} values")
        sums = output[:0] if total is None else total[start:stop].reshape(output.shape)
        decode_values(self.operands, start, output, sums)


def create_float_decoder(payload: Buffer, item_size: int) -> GradientDecoder:
    """`item_size` is 2 for bfloat16 values and 4 for float32 values."""
    data = np.frombuffer(payload, np.uint8)
    operands = create_unquantized_blocks(data, bit_count=8 * item_size)
    return GradientDecoder(operands, len(data) // item_size, block_size=1)
