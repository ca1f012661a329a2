"""The sum of a stage's uploads. No upload is ever decoded whole: it is as large as the weights."""

from collections.abc import Sequence

import numpy as np
from numba import typed, types
from torch import Tensor

from stagewise.codecs.blocks import compute_alignment
from stagewise.codecs.gradient import GradientCodec, select_gradient_block_size
from stagewise.codecs.gradient_decoder import (
    OPERANDS_TYPE,
    DecoderOperands,
    GradientDecoder,
    add_values,
)
from stagewise.codecs.rotation import TILE_BLOCK_COUNT
from stagewise.jit import compile_kernel
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import get_task_thread_count, map_row_ranges, map_tasks

RANGE_SIZE = 1 << 16
"""The values to which all uploads are added before the next ones."""
_UPLOADS_TYPE = types.ListType(OPERANDS_TYPE)


@compile_kernel(_UPLOADS_TYPE())
def _create_upload_list() -> list[DecoderOperands]:
    """The Python methods of `typed.List` would be compiled in every process."""
    return typed.List.empty_list(OPERANDS_TYPE)


@compile_kernel(types.void(_UPLOADS_TYPE, OPERANDS_TYPE))
def _append_upload(uploads: list[DecoderOperands], operands: DecoderOperands) -> None:
    uploads.append(operands)


@compile_kernel(types.void(_UPLOADS_TYPE, types.float32[::1], types.int64, types.float32[::1]))
def _sum_range(
    uploads: list[DecoderOperands], factors: np.ndarray, start: int, sums: np.ndarray
) -> None:
    """A call for each upload would spend most of its time waiting for the interpreter lock."""
    sums[:] = 0
    for index, operands in enumerate(uploads):
        add_values(operands, start, 0, factors[index], sums.reshape(1, -1))


def compute_upload_factors(
    codecs: Sequence[GradientCodec], microbatch_counts: Sequence[int]
) -> np.ndarray:
    """Weight each upload by the inverse of its variance: the samples' own plus the codec's.

    The mean over the microbatches is 1. Routes do not depend on the data, so the sum stays
    unbiased. See journal/stale-gradients.md.
    """
    precisions = np.array([1 / (1 + codec.relative_error**2) for codec in codecs])
    factors = precisions * sum(microbatch_counts) / np.dot(precisions, microbatch_counts)
    return factors.astype(np.float32)


def sum_uploads(
    layout: StageLayout, decoders: Sequence[GradientDecoder], factors: np.ndarray
) -> Tensor:
    total = allocate_floats(layout.parameter_count)
    alignment = TILE_BLOCK_COUNT * select_gradient_block_size(layout)
    values, stride = total.numpy(), RANGE_SIZE + -RANGE_SIZE % alignment
    uploads = _create_upload_list()
    for decoder in decoders:
        _append_upload(uploads, decoder.operands)
    starts = range(0, len(values), stride)
    ranges = [(uploads, factors, start, values[start : start + stride]) for start in starts]
    map_tasks(_sum_range, ranges, get_task_thread_count(len(decoders) * layout.parameter_count))
    return total


@np.errstate(all="ignore")
def compute_squared_norm(layout: StageLayout, flat: Tensor) -> float:
    rows = flat.numpy().reshape(-1, compute_alignment(layout))
    return float(sum(map_row_ranges(lambda part: np.vecdot(part, part).sum(dtype=float), rows)))
