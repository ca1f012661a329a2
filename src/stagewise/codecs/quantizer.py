"""An unbiased block quantizer: random rotation, uniform levels and a correcting scale.

A rotated block is close to Gaussian whatever its original distribution, so fixed levels are close
to optimal and the noise level is known in advance. The scale `|y|^2 / <y, levels>` makes the error
orthogonal to the block, and the random rotation makes its expectation zero. No random number is
drawn per element. If a block has fewer codes than values, only that many rotated coordinates are
kept, and the same scale keeps the estimate unbiased. See journal/gradient-codec.md.
"""

import functools

import torch
from torch import Tensor

from stagewise.codecs.blocks import CHUNK_BLOCK_COUNT, BlockPacking, encode_signs
from stagewise.codecs.rotation import create_rotation, create_signs
from stagewise.model.matmul import multiply_matrices

GAUSSIAN_STEPS = {2: 0.9957, 4: 0.3352, 8: 0.0308}
"""The level spacing with the least mean squared error on a unit Gaussian, by bit count."""

_has_integer_kernel = torch.cpu.get_capabilities().get("avx512_vnni", False)


@functools.lru_cache(maxsize=8)
def _create_block_signs(block_size: int, period_count: int, device: torch.device) -> Tensor:
    signs = create_signs("blocks", CHUNK_BLOCK_COUNT * block_size).view(-1, block_size)
    return signs.repeat(period_count, 1).to(device)


def _get_block_signs(chunk: Tensor) -> Tensor:
    """Return fixed signs that decorrelate the errors of parallel rows of a low-rank gradient."""
    block_count, block_size = chunk.shape
    period_count = -(-block_count // CHUNK_BLOCK_COUNT)
    return _create_block_signs(block_size, period_count, chunk.device)[:block_count]


def _create_projection(blocks: Tensor, packing: BlockPacking, seed: int) -> Tensor:
    """Return the [codes, values] rows of the rotation that map a block to its kept coordinates."""
    rotation = create_rotation(blocks.shape[1], seed)
    return rotation[: packing.block_size].to(blocks.device, non_blocking=True)


def _quantize_rotated(rotated: Tensor, norms: Tensor, bit_count: int) -> tuple[Tensor, Tensor]:
    """Return the codes and the scales of blocks with the given `norms`. Overwrites `rotated`."""
    if bit_count == 1:
        codes = encode_signs(rotated)
        products = rotated.abs_().sum(dim=1)
    else:
        half_range = 1 << (bit_count - 1)
        inverse_steps = rotated.shape[1] ** 0.5 / GAUSSIAN_STEPS[bit_count] / norms
        levels = (rotated * inverse_steps[:, None]).floor_().clamp_(-half_range, half_range - 1)
        # The mask keeps the undefined conversion of NaN from affecting other codes of its byte.
        codes = levels.to(torch.int8).view(torch.uint8).add_(half_range)
        codes.bitwise_and_(2 * half_range - 1)
        products = rotated.mul_(levels.add_(0.5)).sum(dim=1).mul_(2)
    return codes, torch.where(norms == 0, 0.0, norms / products * norms)


def quantize_blocks(values: Tensor, packing: BlockPacking, seed: int) -> tuple[Tensor, Tensor]:
    """Return the packed codes and the float32 scale of each block, on the device of `values`."""
    values = values.reshape(packing.block_count, -1)
    rotation = _create_projection(values, packing, seed)
    packed = values.new_empty(packing.packed_size, dtype=torch.uint8)
    scales = values.new_empty(packing.block_count)
    for blocks in packing.iterate_chunks():
        chunk = values[blocks]
        rotated = multiply_matrices(chunk * _get_block_signs(chunk), rotation.T)
        norms = torch.linalg.vector_norm(chunk, dim=1)
        codes, scales[blocks] = _quantize_rotated(rotated, norms, packing.bit_count)
        packed[packing.get_byte_range(blocks)] = packing.pack_codes(codes)
    return packed, scales


def dequantize_blocks(
    packed: Tensor, scales: Tensor, packing: BlockPacking, seed: int, output: Tensor
) -> None:
    """Write the estimate of the values that `quantize_blocks` encoded to the flat `output`."""
    output = output.view(packing.block_count, -1)
    rotation = _create_projection(output, packing, seed)
    # An int8 product is 4 times faster. Rounding the rotation adds 1% of zero-mean noise, which is
    # negligible beside the noise of 4 bits or fewer.
    uses_integers = _has_integer_kernel and output.is_cpu and packing.bit_count < 8
    if uses_integers:
        rotation_scale = rotation.abs().max() / 127
        rotation = rotation.div_(rotation_scale).round_().to(torch.int8)
        scales = scales * rotation_scale

    def decode_chunk(blocks: slice) -> None:
        levels, chunk = packing.unpack_levels(packed, blocks), output[blocks]
        if uses_integers:
            chunk.copy_(torch._int_mm(levels, rotation))
        else:
            chunk.copy_(multiply_matrices(levels.float(), rotation))
        chunk.mul_(scales[blocks, None]).mul_(_get_block_signs(chunk))

    packing.process_chunks(decode_chunk)
