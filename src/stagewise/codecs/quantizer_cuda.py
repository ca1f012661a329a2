"""`quantizer.quantize_blocks` as one Triton kernel. See `exact.cuda` for the rules of kernels.

The rotation rounds nothing, so it is one product with an integer matrix on the int8 units.
"""

from collections.abc import Callable

import torch
import triton
import triton.language as tl
from torch import Tensor
from torch.nn import functional

from stagewise.codecs import quantizer as definition
from stagewise.codecs import rotation
from stagewise.exact.cuda.launch import Pointer, Scalar, divide_rounding_up, launch_kernel
from stagewise.exact.cuda.primitives import (
    create_power_of_two,
    find_peak_bits,
    get_bits,
    get_exponents,
    multiply_levels,
    round_to_integers,
    round_to_limbs,
)
from stagewise.exact.cuda_library import split_limbs

MIN_EXPONENT = tl.constexpr(definition.MIN_EXPONENT)
MAX_EXPONENT = tl.constexpr(definition.MAX_EXPONENT)
ENERGY_SHIFT = tl.constexpr(definition.ENERGY_SHIFT)
COORDINATE_SHIFT = tl.constexpr(definition.COORDINATE_SHIFT)
SQUARE_ROOT_SEED = tl.constexpr(definition.SQUARE_ROOT_SEED)
CELL_SHIFT = tl.constexpr(definition.CELL_SHIFT)
SCALE_FACTOR = tl.constexpr(definition.SCALE_FACTOR)
INPUT_BITS = tl.constexpr(rotation.INPUT_BITS)
WIDTH = tl.constexpr(rotation.MAX_BLOCK_SIZE)
HEIGHT = tl.constexpr(64)
"""The blocks of one program."""


@triton.jit
def _quantize_kernel(
    blocks: Pointer,
    signs: Pointer,
    matrix: Pointer,
    outputs: Pointer,
    scales: Pointer,
    sign_stride: Scalar,
    block_count: Scalar,
    block_size: Scalar,
    step_factor: Scalar,
    max_level: Scalar,
) -> None:
    indices = tl.program_id(0) * HEIGHT + tl.arange(0, HEIGHT)
    rows, columns = indices[:, None], tl.arange(0, WIDTH)[None, :]
    mask = (rows < block_count) & (columns < block_size)
    values = tl.load(blocks + rows * block_size + columns, mask, 0.0)
    exponents = get_exponents(find_peak_bits(values, 1))
    step_exponents = tl.minimum(tl.maximum(exponents, MIN_EXPONENT), MAX_EXPONENT) - INPUT_BITS
    factors = tl.where(exponents < MIN_EXPONENT, 0.0, create_power_of_two(-step_exponents))
    values *= tl.load(signs + columns * sign_stride + rows, mask, 0).to(tl.float32)
    high, low = round_to_limbs(values * factors[:, None])
    levels = tl.where(exponents[:, None] > MAX_EXPONENT, 0, high.to(tl.int32) * 256 + low)
    energies = tl.sum(levels * levels >> ENERGY_SHIFT, 1).to(tl.float32)
    pointers = matrix + tl.arange(0, WIDTH)[:, None] * WIDTH + columns
    matrix_limbs = tl.load(pointers), tl.load(pointers + WIDTH * WIDTH)
    rotated = multiply_levels((high, low), matrix_limbs) >> COORDINATE_SHIFT

    positive_energies = tl.maximum(energies, 1.0)
    estimates = (get_bits(positive_energies) >> 1) + SQUARE_ROOT_SEED
    estimates = estimates.to(tl.float32, bitcast=True)
    doubled_norms = estimates + tl.div_rn(positive_energies, estimates)
    inverse_steps = tl.div_rn(tl.zeros_like(energies) + step_factor, doubled_norms)
    cells = rotated * round_to_integers(inverse_steps).to(tl.int32)[:, None] >> CELL_SHIFT
    results = tl.minimum(tl.maximum(cells * 2 + 1, -max_level), max_level)
    terms = rotated * results

    products = tl.maximum(tl.sum(tl.where(exponents[:, None] <= MAX_EXPONENT, terms, 0), 1), 1)
    ratios = tl.div_rn(energies, products.to(tl.float32))
    block_scales = ratios * SCALE_FACTOR * create_power_of_two(step_exponents)
    block_scales = tl.where(exponents > MAX_EXPONENT, float("inf"), block_scales)
    tl.store(scales + indices, block_scales, indices < block_count)
    tl.store(outputs + columns * block_count + rows, results.to(tl.int16), mask)


def create_fused_quantizer(
    choices: rotation.Rotation, max_level: int, device: torch.device
) -> Callable[[Tensor, Tensor], tuple[Tensor, Tensor]]:
    """Return `quantize_blocks` as a function of `blocks` and `block_signs`."""
    size = choices.pass_signs.shape[1]
    identity, padding = torch.eye(size, dtype=torch.int32), (0, WIDTH.value - size) * 2
    matrix = rotation.rotate_columns(identity, *map(torch.from_numpy, choices[1:]))
    limbs = split_limbs(functional.pad(matrix, padding)).to(device)
    constants = definition.compute_step_factor(size), max_level

    def quantize_blocks(blocks: Tensor, signs: Tensor) -> tuple[Tensor, Tensor]:
        count = len(blocks)
        results = blocks.new_empty(size, count, dtype=torch.int16), blocks.new_empty(count)
        grid, sizes = (divide_rounding_up(count, HEIGHT.value),), (signs.stride(0), count, size)
        launch_kernel(_quantize_kernel, grid, blocks, signs, limbs, *results, *sizes, *constants)
        return results

    return quantize_blocks
