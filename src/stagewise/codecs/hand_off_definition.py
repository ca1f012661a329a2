"""The definition of integer hand-offs, in PyTorch operations that are exact on every device.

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
from stagewise.codecs.hand_off_format import RecordFormat
from stagewise.codecs.narrowing import narrow_with_torch, widen_with_torch

MIN_MAGNITUDE_BITS = 127 - 118 << MANTISSA_BITS
"""Magnitudes below 2**-118 count as 0.0, so that no scale is subnormal."""
OVERFLOW_BITS = 127 + 127 << MANTISSA_BITS
"""From 2**127 on, a level times its scale could be infinite."""
FRACTION_BITS = 16
"""A quotient is rounded to fixed point first: flushing changes a negative subnormal's floor."""


def encode_rows(rows: Tensor, record_format: RecordFormat) -> tuple[list[Tensor], Tensor]:
    """Return the fields of the payload of each of `rows`, and whether it is finite."""
    magnitudes = rows.view(torch.int32) & MAGNITUDE_MASK
    is_small = magnitudes < MIN_MAGNITUDE_BITS
    is_finite = magnitudes.masked_fill_(is_small, 0).amax(1) < OVERFLOW_BITS
    # The keys are distinct, and the lower index wins a tie.
    keys = (magnitudes.long() << 32) - torch.arange(rows.shape[1], device=rows.device)
    indices = keys.topk(record_format.outlier_count, sorted=False).indices.sort().values
    values = rows.masked_fill(is_small, 0)
    outliers = values.gather(1, indices)

    blocks = values.scatter_(1, indices, 0).unflatten(1, record_format.block_shape)
    peaks = magnitudes.scatter_(1, indices, 0).view_as(blocks).amax(2)
    # Rounding a scale up to bfloat16 keeps every quotient within `max_level`.
    exact_scales = peaks.view(torch.float32) * float(np.float32(1 / record_format.max_level))
    codes = exact_scales.view(torch.int32) + 0xFFFF >> 16
    scales = (codes << 16).clamp_(min=MIN_NORMAL_BITS).view(torch.float32)
    quotients = blocks.mul_((torch.ones_like(scales) / scales)[..., None]).flatten(1)
    if record_format.bit_count == 8:
        levels = quotients.round_().to(torch.int8)
    else:
        floors = (quotients.mul_(1 << FRACTION_BITS).round_().int() >> FRACTION_BITS).byte()
        levels = narrow_with_torch(floors, outliers.view(torch.uint8), record_format.bit_count)
    return [indices.int(), outliers, codes.short(), levels], is_finite


def decode_rows(payloads: Tensor, outliers: Tensor, record_format: RecordFormat) -> Tensor:
    """Return the float32 bit patterns, as int32, of the uint8 `payloads` [batch, payload size].

    `outliers` is int32 [batch, 2, outliers]: indices that are in range, and patterns that are equal
    for duplicates. A subnormal scale is 0.0, and a scale that is not finite gives one NaN pattern.
    """
    block_shape, size = record_format.block_shape, 4 * record_format.outlier_count
    _, seeds, codes, levels = payloads.tensor_split((size, 2 * size, record_format.header_size), 1)
    if record_format.bit_count < 8:
        levels = widen_with_torch(levels, seeds, record_format.bit_count, record_format.level_count)
    # A payload's size can be odd, so the copy aligns the field.
    scales = widen_bfloat16(codes.new_empty(codes.shape).copy_(codes))[..., None]
    magnitudes = scales & MAGNITUDE_MASK
    scales = scales.masked_fill_(magnitudes < MIN_NORMAL_BITS, 0).view(torch.float32)
    blocks = (levels.view(torch.int8).unflatten(1, block_shape) * scales).view(torch.int32)
    patterns = blocks.masked_fill_(magnitudes >= INFINITY_BITS, QUIET_NAN_BITS).flatten(1)
    return patterns.scatter_(1, outliers[:, 0].long(), outliers[:, 1])
