"""Muon's orthogonalization of the layers' matrices, by five Newton-Schulz iterations.

Matrices of one shape form a batch, because each torch call must regain the interpreter lock from
the verifier's event loop. A large batch runs on a GPU if there is one, and otherwise as tiles on
the task threads. The bits of the result depend on the processor, so the update log stores them.
See journal/muon.md.
"""

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import select_block_size
from stagewise.model.layout import StageLayout
from stagewise.numerics import parallel
from stagewise.numerics.torch_matmul import multiply_matrices
from stagewise.training.update_codec import MAX_BLOCK_SIZE

MATRIX_SUFFIX = "_proj.weight"
ITERATION_COUNT = 5
COEFFICIENTS = (3.4445, -4.775, 2.0315)
"""Of the first, third and fifth powers of each singular value."""
DIRECTION_RMS = 0.2
"""About that of AdamW's direction, so that both optimizers share one learning rate."""
MIN_NORM = 1e-7
MAX_BATCH_ELEMENTS = 150_000_000
"""Bounds the transient memory. It admits the three MLP matrices of a 7B layer."""
TILE_SIZE = 512


@functools.cache
def create_muon_mask(layout: StageLayout, uses_muon: bool) -> np.ndarray:
    """Return whether Muon updates each block of the update log."""
    block_size = select_block_size(layout.model.hidden_size, MAX_BLOCK_SIZE)
    flags = [uses_muon and name.endswith(MATRIX_SUFFIX) for name in layout.shapes]
    return np.repeat(flags, [size // block_size for size in layout.sizes])


def orthogonalize_matrices(layout: StageLayout, flat: np.ndarray, allows_bfloat16: bool) -> None:
    """Replace the momentum of each of the layers' matrices in `flat` by its direction."""
    # A small stage is not worth a CUDA context.
    is_large = layout.parameter_count >= parallel.PARALLEL_MIN_ELEMENTS
    device = "cuda" if is_large and torch.cuda.is_available() else "cpu"
    dtype = torch.bfloat16 if allows_bfloat16 and _has_bfloat16(device) else torch.float32
    for matrices in _create_batches(layout, flat):
        _orthogonalize_batch(matrices, dtype, device)


@functools.cache
def _has_bfloat16(device: str) -> bool:
    if device == "cuda":
        return torch.cuda.is_bf16_supported(including_emulation=False)
    return any(map(torch.cpu.get_capabilities().get, ("avx512_bf16", "amx_bf16")))


def _create_batches(layout: StageLayout, flat: np.ndarray) -> Iterator[list[Tensor]]:
    """Yield views of one shape. A matrix with more rows than columns is transposed."""
    groups, parts = defaultdict(list), np.split(flat, np.cumsum(layout.sizes[:-1]))
    for (name, shape), part in zip(layout.shapes.items(), parts, strict=True):
        if name.endswith(MATRIX_SUFFIX):
            matrix = part.reshape(shape).T if shape[0] > shape[1] else part.reshape(shape)
            groups[matrix.shape].append(torch.from_numpy(matrix))
    for shape, matrices in groups.items():
        size = max(MAX_BATCH_ELEMENTS // math.prod(shape), 1)
        yield from (matrices[start : start + size] for start in range(0, len(matrices), size))


def _orthogonalize_batch(matrices: list[Tensor], dtype: torch.dtype, device: str) -> None:
    row_count, column_count = matrices[0].shape
    current, successor, gram, polynomial = (
        torch.empty(len(matrices), row_count, width, dtype=dtype, device=device)
        for width in (column_count, column_count, row_count, row_count)
    )
    thread_count = parallel.get_task_thread_count(current.numel()) if current.is_cpu else 1
    _copy_matrices(current.unbind(), matrices, thread_count)
    parts = current.split(1) if thread_count > 1 else [current]
    parallel.map_tasks(_normalize_matrices, [(part,) for part in parts], thread_count)
    linear, cubic, quintic = COEFFICIENTS
    for scale in [1.0] * (ITERATION_COUNT - 1) + [DIRECTION_RMS * math.sqrt(column_count)]:
        for product in (
            _Product(gram, 0, gram, 1, current, current.mT, is_symmetric=True),
            _Product(polynomial, cubic, gram, quintic, gram, gram, is_symmetric=True),
            _Product(successor, linear * scale, current, scale, polynomial, current),
        ):
            product.compute_output(thread_count)
        current, successor = successor, current
    _copy_matrices(matrices, current.unbind(), thread_count)


def _copy_matrices(targets: Sequence[Tensor], sources: Sequence[Tensor], thread_count: int) -> None:
    """Convert between the stage's vector and a batch, either of which may be transposed."""
    pairs = zip(targets, sources, strict=True)
    if targets[0].device != sources[0].device:
        for target, source in pairs:
            # A transfer between equal types and strides leaves the conversion to the GPU.
            staged = torch.empty_like(target if target.is_cpu else source, device="cuda")
            target.copy_(staged.copy_(source))
    elif thread_count == 1:
        torch._foreach_copy_(list(targets), list(sources))
    else:
        panels = [
            panel
            for pair in pairs
            for panel in zip(*(matrix.split(TILE_SIZE, 1) for matrix in pair), strict=True)
        ]
        parallel.map_tasks(Tensor.copy_, panels, thread_count)


def _normalize_matrices(batch: Tensor) -> None:
    row_norms = torch.linalg.vector_norm(batch, dim=2, keepdim=True)
    batch.div_(torch.linalg.vector_norm(row_norms, dim=1, keepdim=True).clamp_min_(MIN_NORM))


class _Product(NamedTuple):
    """`output = beta * base + alpha * left @ right`, for tensors [matrices, rows, columns]."""

    output: Tensor
    beta: float
    base: Tensor
    alpha: float
    left: Tensor
    right: Tensor
    is_symmetric: bool = False

    def compute_output(self, thread_count: int) -> None:
        output, beta, base, alpha, left, right, is_symmetric = self
        if thread_count == 1:
            torch.baddbmm(base, left, right, beta=beta, alpha=alpha, out=output)
            return
        starts = [range(0, size, TILE_SIZE) for size in output.shape[1:]]
        tiles = [
            (index, slice(row, row + TILE_SIZE), slice(column, column + TILE_SIZE))
            for index, row, column in itertools.product(range(len(output)), *starts)
            if row <= column or not is_symmetric
        ]
        parallel.map_tasks(self._compute_tile, tiles, thread_count)

    def _compute_tile(self, index: int, rows: slice, columns: slice) -> None:
        output, beta, base, alpha, left, right, is_symmetric = self
        # A symmetric product has `right == left.mT`, and rows are contiguous.
        factor = left[index, columns].T if is_symmetric else right[index, :, columns]
        tile = multiply_matrices(left[index, rows], factor).mul_(alpha)
        output[index, rows, columns] = (
            tile.add_(base[index, rows, columns], alpha=beta) if beta else tile
        )
        if is_symmetric and rows != columns:
            output[index, columns, rows] = tile.T
