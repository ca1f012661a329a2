"""`ReplicaCodec.apply_with_torch` as one Triton kernel, without temporary tensors."""

import torch
import triton
import triton.language as tl
from torch import Tensor

from stagewise.codecs import blocks, replica
from stagewise.exact.cuda.launch import Pointer, Scalar, divide_rounding_up, launch_kernel
from stagewise.exact.cuda.primitives import get_bits

GROUP_SIZE = tl.constexpr(blocks.GROUP_SIZE)
MIN_APPLIED_SCALE = tl.constexpr(replica.MIN_APPLIED_SCALE)


@triton.jit
def _apply_kernel(
    source: Pointer,
    target: Pointer,
    scale_codes: Pointer,
    packed: Pointer,
    value_count: Scalar,
    BLOCK_SIZE: tl.constexpr,
    BIT_COUNT: tl.constexpr,
    PLANE_SIZE: tl.constexpr,
) -> None:
    group, offsets = tl.program_id(0).to(tl.int64), tl.arange(0, GROUP_SIZE)
    indices, max_code = group * GROUP_SIZE + offsets, 2**BIT_COUNT - 1
    data = tl.load(packed + group * PLANE_SIZE + offsets % PLANE_SIZE).to(tl.int32)
    levels = (data >> offsets // PLANE_SIZE * BIT_COUNT & max_code) * 2 - max_code
    scale_bits = tl.load(scale_codes + indices // BLOCK_SIZE, indices < value_count).to(tl.int32)
    scales = (scale_bits << 16).to(tl.float32, bitcast=True)
    scales = tl.where(tl.abs(scales) < MIN_APPLIED_SCALE, 0.0, scales)
    values = tl.load(source + indices, indices < value_count)
    is_kept = ((get_bits(values) & 0x7FFFFFFF) != 0) & (scales == 0)
    results = tl.where(is_kept, values, values + levels.to(tl.float32) * scales)
    tl.store(target + indices, results, indices < value_count)


def apply_fused_delta(
    packing: blocks.BlockPacking, source: Tensor, delta: Tensor, output: Tensor
) -> Tensor:
    scales, packed = delta.split([2 * packing.block_count, packing.packed_size])
    grid = (divide_rounding_up(len(source), blocks.GROUP_SIZE),)
    arrays = (source, output, scales.view(torch.int16), packed)
    constants = (packing.block_size, packing.bit_count, blocks.GROUP_SIZE * packing.bit_count // 8)
    launch_kernel(_apply_kernel, grid, *arrays, len(source), *constants)
    return output
