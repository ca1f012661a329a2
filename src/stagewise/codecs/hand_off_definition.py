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
from stagewise.codecs.hadamard import rotate_with_torch, unrotate_with_torch
from stagewise.codecs.hand_off_format import RecordFormat
from stagewise.codecs.narrowing import (
    dither_with_torch,
    expand_dither,
    narrow_with_torch,
    widen_with_torch,
)

# Each pair of limits has that of `int8`, and that of `int6`, whose rotation needs a margin.
MIN_MAGNITUDE_BITS = (127 - 118 << MANTISSA_BITS, 127 - 88 << MANTISSA_BITS)
"""Smaller magnitudes count as 0.0, so that no scale and no sum of the rotation is subnormal."""
OVERFLOW_BITS = (127 + 127 << MANTISSA_BITS, 127 + 112 << MANTISSA_BITS)
"""From this magnitude on, a decoded value could be infinite."""
INVALID_SCALE_BITS = (INFINITY_BITS, OVERFLOW_BITS[1])
"""From this scale on, a block decodes to NaN."""
MAX_QUOTIENTS = (127, 125)
"""Of a value and its scale. Dithering adds up to 2.5."""


def _compute_magnitudes(values: Tensor) -> Tensor:
    return values.view(torch.int32) & MAGNITUDE_MASK


def _flush_values(values: Tensor, min_bits: int) -> Tensor:
    return values.masked_fill(_compute_magnitudes(values) < min_bits, 0)


def encode_rows(
    rows: Tensor, operands: Tensor | None, update_factor: int, record_format: RecordFormat
) -> tuple[list[Tensor], Tensor]:
    """Return the fields of the payload of each of `rows`, and whether it is finite.

    See `HandOffCodec.encode` for `operands` and `update_factor`.
    """
    is_narrow = record_format.is_narrow
    values = _flush_values(rows, MIN_MAGNITUDE_BITS[is_narrow])
    magnitudes = _compute_magnitudes(values)
    is_finite = magnitudes.amax(1) < OVERFLOW_BITS[is_narrow]
    # The keys are distinct, and the lower index wins a tie.
    keys = (magnitudes.long() << 32) - torch.arange(rows.shape[1], device=rows.device)
    indices = keys.topk(record_format.outlier_count, sorted=False).indices.sort().values
    outliers = values.gather(1, indices)

    def create_blocks(flushed: Tensor) -> Tensor:
        blocks = flushed.scatter(1, indices, 0).unflatten(1, record_format.block_shape)
        return rotate_with_torch(blocks, record_format.rotation_size) if is_narrow else blocks

    blocks = create_blocks(values)
    peaks = update_peaks = _compute_magnitudes(blocks).amax(2)
    ranges = peaks.view(torch.float32)
    if is_narrow and operands is not None:
        updates = create_blocks(_flush_values(values - operands, MIN_MAGNITUDE_BITS[is_narrow]))
        update_peaks = peaks.minimum(_compute_magnitudes(updates).amax(2))
    if is_narrow:
        ranges = ranges.maximum(update_peaks.view(torch.float32) * update_factor)
    # Rounding a scale up to bfloat16 keeps every quotient within its limit.
    exact_scales = ranges * float(np.float32(1 / MAX_QUOTIENTS[is_narrow]))
    codes = exact_scales.view(torch.int32) + 0xFFFF >> 16
    scales = (codes << 16).clamp_(min=MIN_NORMAL_BITS).view(torch.float32)
    quotients = blocks.mul_((torch.ones_like(scales) / scales)[..., None]).flatten(1)
    if is_narrow:
        dither = expand_dither(outliers.view(torch.uint8), record_format.level_count)
        levels = narrow_with_torch(dither_with_torch(quotients, dither))
    else:
        levels = quotients.round_().to(torch.int8)
    return [indices.int(), outliers, codes.short(), levels], is_finite


def decode_rows(payloads: Tensor, outliers: Tensor, record_format: RecordFormat) -> Tensor:
    """Return the float32 bit patterns, as int32, of the uint8 `payloads` [batch, payload size].

    `outliers` is int32 [batch, 2, outliers]: indices that are in range, and patterns that are equal
    for duplicates. A subnormal scale is 0.0, and an invalid one gives one NaN pattern. An outlier
    replaces its value in `int8`. In `int6` it is added, which keeps the projection linear.
    """
    block_shape, size = record_format.block_shape, 4 * record_format.outlier_count
    _, seeds, codes, levels = payloads.tensor_split((size, 2 * size, record_format.header_size), 1)
    if is_narrow := record_format.is_narrow:
        levels = widen_with_torch(levels, expand_dither(seeds, record_format.level_count))
    # A payload's size can be odd, so the copy aligns the field.
    scales = widen_bfloat16(codes.new_empty(codes.shape).copy_(codes))[..., None]
    is_invalid = _compute_magnitudes(scales) >= INVALID_SCALE_BITS[is_narrow]
    scales = _flush_values(scales, MIN_NORMAL_BITS).view(torch.float32)
    blocks = levels.view(torch.int8).unflatten(1, block_shape) * scales
    if is_narrow:
        blocks = unrotate_with_torch(blocks, record_format.rotation_size)
    patterns = blocks.view(torch.int32).masked_fill_(is_invalid, QUIET_NAN_BITS).flatten(1)
    indices, values = outliers[:, 0].long(), outliers[:, 1]
    if is_narrow:
        terms = _flush_values(values, MIN_NORMAL_BITS).view(torch.float32)
        sums = (patterns.gather(1, indices).view(torch.float32) + terms).view(torch.int32)
        values = _flush_values(sums, MIN_NORMAL_BITS)
        values.masked_fill_(_compute_magnitudes(sums) > INFINITY_BITS, QUIET_NAN_BITS)
    return patterns.scatter_(1, indices, values)
