"""An unbiased block quantizer: random rotation, uniform levels and a correcting scale.

A rotated block is close to Gaussian whatever its original distribution, so fixed levels are close
to optimal and the noise level is known in advance. The scale `|y|^2 / <y, levels>` makes the error
orthogonal to the block, and the random rotation makes its expectation zero. No random number is
drawn per element. If a block has fewer codes than values, only that many rotated coordinates are
kept, and the same scale keeps the estimate unbiased. See journal/gradient-codec.md.

The step, which is the width of a quantization cell, is rounded to a short mantissa so that a
payload can store it. The quantizer runs in float32 on the device that holds the gradient.
"""

import math
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import BlockPacking
from stagewise.codecs.rotation import BlockRotation
from stagewise.codecs.scales import STEP_SHIFT

GAUSSIAN_STEPS = {1: math.sqrt(8 / math.pi), 2: 0.9957, 4: 0.3352, 8: 0.0308}
"""The level spacing with the least mean squared error on a unit Gaussian, by bit count."""
MIN_BLOCK_NORM = 2.0**-56
"""A block with a smaller norm is encoded as zeros, because its squares underflow."""
MAX_SUBSAMPLED_SCALE_RATIO = 5
"""Of a scale to the block's largest coordinate. Without this limit, a block whose kept coordinates
are tiny would decode to huge values. It applies to about 1 block of 16 values in 100,000."""


class QuantizedBlocks(NamedTuple):
    packed: np.ndarray
    scales: np.ndarray
    """float32. A block decodes to its scale times its levels, in the rotated basis."""
    steps: np.ndarray
    """float32. Level `l` is the cell from `(l - 1) * step / 2` to `(l + 1) * step / 2`, and the two
    outermost cells are unbounded."""


def quantize_blocks(
    flat: Tensor, packing: BlockPacking, rotation: BlockRotation, max_scale_ratio: float
) -> QuantizedBlocks:
    """Quantize `flat`. A block whose squared norm is not finite gets a non-finite scale."""
    chunks = [
        _quantize_chunk(rotated, packing, max_scale_ratio)
        for rotated in rotation.rotate_chunks(flat)
    ]
    return QuantizedBlocks(*(torch.cat(parts).cpu().numpy() for parts in zip(*chunks, strict=True)))


def _quantize_chunk(
    rotated: Tensor, packing: BlockPacking, max_scale_ratio: float
) -> tuple[Tensor, Tensor, Tensor]:
    half_range = 1 << packing.bit_count - 1
    norms = torch.linalg.vector_norm(rotated, dim=1)
    relative_step = GAUSSIAN_STEPS[packing.bit_count] / math.sqrt(rotated.shape[1])
    patterns = (norms.clamp(min=MIN_BLOCK_NORM) * relative_step).view(torch.int32)
    steps = ((patterns + (1 << STEP_SHIFT - 1)) & (-1 << STEP_SHIFT)).view(torch.float32)
    is_subsampled = packing.block_size < rotated.shape[1]
    max_scales = max_scale_ratio * rotated.abs().amax(1) if is_subsampled else None
    normalized = rotated[:, : packing.block_size].div_(steps[:, None])
    half_levels = normalized.floor().clamp_(-half_range, half_range - 1).add_(0.5)
    products = normalized.mul_(half_levels).sum(1)
    scales = (norms / steps * norms / (2 * products)).masked_fill_(norms < MIN_BLOCK_NORM, 0)
    if max_scales is not None:
        scales = torch.where(norms.isfinite(), scales.minimum(max_scales), scales)
    # On a CPU, the conversion through int32 is vectorized and the direct one is not.
    codes = half_levels.add_(half_range).int().to(torch.uint8)
    return packing.pack_tensor(codes.reshape(-1)), scales, steps
