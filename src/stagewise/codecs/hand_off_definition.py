"""The definition of the `int8` hand-off, in PyTorch operations that are exact on every device.

A record holds the outliers' ascending indices and their values, each block's scale, and the levels.
No function here waits for the device.
"""

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.floats import (
    INFINITY_BITS,
    MAGNITUDE_MASK,
    MANTISSA_BITS,
    MIN_NORMAL_BITS,
    QUIET_NAN_BITS,
    widen_bfloat16,
)

MAX_LEVEL = 127
INVERSE_MAX_LEVEL = np.float32(1 / MAX_LEVEL)
MIN_MAGNITUDE_BITS = 127 - 118 << MANTISSA_BITS
"""Magnitudes below 2**-118 count as 0.0, so that no scale is subnormal."""
OVERFLOW_BITS = 127 + 127 << MANTISSA_BITS
"""From 2**127 on, a level times its scale could be infinite."""


def encode_int8(rows: Tensor, block_size: int, outlier_count: int) -> tuple[list[Tensor], Tensor]:
    """Return the fields of the record of each of `rows`, and whether it is finite."""
    magnitudes = rows.view(torch.int32) & MAGNITUDE_MASK
    is_small = magnitudes < MIN_MAGNITUDE_BITS
    is_finite = magnitudes.masked_fill_(is_small, 0).amax(1) < OVERFLOW_BITS
    # The keys are distinct, and the lower index wins a tie.
    keys = (magnitudes.long() << 32) - torch.arange(rows.shape[1], device=rows.device)
    indices = keys.topk(outlier_count, sorted=False).indices.sort().values
    values = rows.masked_fill(is_small, 0)
    outliers = values.gather(1, indices)

    blocks = values.scatter_(1, indices, 0).unflatten(1, (-1, block_size))
    peaks = magnitudes.scatter_(1, indices, 0).view_as(blocks).amax(2)
    # Rounding a scale up to bfloat16 keeps every level within [-MAX_LEVEL, MAX_LEVEL].
    codes = (peaks.view(torch.float32) * float(INVERSE_MAX_LEVEL)).view(torch.int32) + 0xFFFF >> 16
    scales = (codes << 16).clamp_(min=MIN_NORMAL_BITS).view(torch.float32)
    levels = blocks.mul_((torch.ones_like(scales) / scales)[..., None]).round_().flatten(1)
    return [indices.int(), outliers, codes.short(), levels.to(torch.int8)], is_finite


def decode_int8(records: Tensor, block_shape: tuple[int, int], outlier_count: int) -> Tensor:
    """Return the float32 bit patterns, as int32, of the uint8 `records` [batch, record size].

    Outlier indices must be in range, and duplicates must have equal values. A subnormal scale is
    0.0, and a block whose scale is not finite consists of one NaN pattern.
    """
    block_count, block_size = block_shape
    sizes = [4 * outlier_count, 4 * outlier_count, 2 * block_count, block_count * block_size]
    *header, levels = records.split(sizes, 1)
    # A record's size can be odd, so the copies align the fields.
    indices, outliers, codes = (field.new_empty(field.shape).copy_(field) for field in header)
    scales = widen_bfloat16(codes)[..., None]
    magnitudes = scales & MAGNITUDE_MASK
    scales = scales.masked_fill_(magnitudes < MIN_NORMAL_BITS, 0).view(torch.float32)
    blocks = (levels.view(torch.int8).unflatten(1, block_shape) * scales).view(torch.int32)
    patterns = blocks.masked_fill_(magnitudes >= INFINITY_BITS, QUIET_NAN_BITS).flatten(1)
    return patterns.scatter_(1, indices.view(torch.int32).long(), outliers.view(torch.int32))
