"""The sum of a stage's uploads. No upload is ever decoded whole: it is as large as the weights."""

from collections.abc import Sequence

import numpy as np
from numba import typed, types
from torch import Tensor

from stagewise.codecs.blocks import compute_alignment
from stagewise.codecs.component_kernels import COMPONENTS_TYPE, Components, add_components
from stagewise.codecs.components import list_spans
from stagewise.codecs.gradient import GradientCodec, select_gradient_block_size
from stagewise.codecs.gradient_decoder import (
    OPERANDS_TYPE,
    DecoderOperands,
    GradientDecoder,
    add_tile,
    add_values,
    transpose_tile,
)
from stagewise.codecs.rotation import TILE_BLOCK_COUNT
from stagewise.exact.cpu.matrices import allocate_padded, slice_rows, view_array
from stagewise.jit import compile_kernel
from stagewise.model.layout import StageLayout
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.parallel import map_index_ranges, map_row_ranges

GROUP_TILE_COUNT = 16
"""The tiles to which all uploads are added before the next ones. They stay in the L2 cache."""
_UPLOADS_TYPE = types.ListType(OPERANDS_TYPE)


@compile_kernel(_UPLOADS_TYPE(), nogil=False)
def _create_upload_list() -> list[DecoderOperands]:
    """The Python methods of `typed.List` would be compiled in every process."""
    return typed.List.empty_list(OPERANDS_TYPE)


@compile_kernel(types.void(_UPLOADS_TYPE, OPERANDS_TYPE), nogil=False)
def _append_upload(uploads: list[DecoderOperands], operands: DecoderOperands) -> None:
    uploads.append(operands)


@compile_kernel(
    types.void(
        *(_UPLOADS_TYPE, COMPONENTS_TYPE, types.float32[::1], types.int64, types.int64),
        *(types.float32[::1], types.float32),
    )
)
def _sum_tiles(
    uploads: list[DecoderOperands],
    components: Components,
    factors: np.ndarray,
    size: int,
    start: int,
    sums: np.ndarray,
    sum_factor: float,
) -> None:
    """Sum a group of tiles in the layout of the codes, and transpose only their sum.

    The result includes `sum_factor` times `sums`, which is not read if that is 0.
    """
    tile_size = size * TILE_BLOCK_COUNT
    buffer = allocate_padded((GROUP_TILE_COUNT + 3) * size, TILE_BLOCK_COUNT)
    flat = buffer.reshape(-1)
    scratch, tiles = view_array(buffer[size:]), view_array(buffer[3 * size :])
    for first in range(0, len(sums), GROUP_TILE_COUNT * tile_size):
        group, first_tile = (
            sums[first:][: GROUP_TILE_COUNT * tile_size],
            (start + first) // tile_size,
        )
        tile_count, flat[3 * tile_size :] = -(-len(group) // tile_size), 0
        for index, operands in enumerate(uploads):
            for offset in range(tile_count if operands[2] else 0):
                tile = slice_rows(tiles, offset * size, size)
                add_tile(operands, first_tile + offset, factors[index], tile, scratch)
        for offset in range(tile_count):
            transpose_tile(flat, slice_rows(tiles, offset * size, size))
            target = group[offset * tile_size :][:tile_size]
            if sum_factor:
                for index in range(len(target)):
                    target[index] = flat[index] + target[index] * sum_factor
            else:
                for index in range(len(target)):
                    target[index] = flat[index]
        add_components(components, factors, start + first, group)
        for index, operands in enumerate(uploads):
            if not operands[2]:
                add_values(operands, start + first, 0, factors[index], group.reshape(1, -1))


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
    layout: StageLayout,
    decoders: Sequence[GradientDecoder],
    factors: np.ndarray,
    addend: tuple[Tensor, float] | None = None,
) -> Tensor:
    """`addend` is an earlier sum and its factor. The result overwrites it."""
    total, sum_factor = addend or (allocate_floats(layout.parameter_count), 0.0)
    size = select_gradient_block_size(layout)
    values, tile_size = total.numpy(), TILE_BLOCK_COUNT * size
    spans, component_size = list_spans(layout)
    components = spans, np.zeros((len(decoders), component_size), np.float32)
    for row, decoder in zip(components[1], decoders, strict=True):
        row[: decoder.components[1].size] = decoder.components[1].ravel()  # Floats have none.

    def sum_range(start: int, stop: int) -> None:
        uploads = _create_upload_list()  # Threads would contend for shared reference counts.
        for decoder in decoders:
            _append_upload(uploads, decoder.operands)
        _sum_tiles(uploads, components, factors, size, start, values[start:stop], sum_factor)

    map_index_ranges(sum_range, len(values), len(decoders) + bool(addend), tile_size)
    return total


@np.errstate(all="ignore")
def compute_squared_norm(layout: StageLayout, flat: Tensor) -> float:
    rows = flat.numpy().reshape(-1, compute_alignment(layout))
    return float(sum(map_row_ranges(lambda part: np.vecdot(part, part).sum(dtype=float), rows)))
