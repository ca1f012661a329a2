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
from collections.abc import Callable, Iterator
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
    _map_matrices(_load_normalized, matrices, current, thread_count)
    linear, cubic, quintic = COEFFICIENTS
    for scale in [1.0] * (ITERATION_COUNT - 1) + [DIRECTION_RMS * math.sqrt(column_count)]:
        for product in (
            _Product(gram, 0, gram, 1, current, current.mT, is_symmetric=True),
            _Product(polynomial, cubic, gram, quintic, gram, gram, is_symmetric=True),
            _Product(successor, linear * scale, current, scale, polynomial, current),
        ):
            product.compute_output(thread_count)
        current, successor = successor, current
    _map_matrices(_store_matrices, matrices, current, thread_count)


def _map_matrices(
    function: Callable[[list[Tensor], Tensor], None],
    matrices: list[Tensor],
    batch: Tensor,
    thread_count: int,
) -> None:
    if thread_count == 1:
        function(matrices, batch)
    else:
        tasks = [([matrix], part) for matrix, part in zip(matrices, batch.split(1), strict=True)]
        parallel.map_tasks(function, tasks, thread_count)


def _load_normalized(matrices: list[Tensor], batch: Tensor) -> None:
    torch._foreach_copy_(batch.unbind(), matrices if batch.is_cpu else [m.cuda() for m in matrices])
    row_norms = torch.linalg.vector_norm(batch, dim=2, keepdim=True)
    batch.div_(torch.linalg.vector_norm(row_norms, dim=1, keepdim=True).clamp_min_(MIN_NORM))


def _store_matrices(matrices: list[Tensor], batch: Tensor) -> None:
    if batch.is_cpu:
        torch._foreach_copy_(matrices, batch.unbind())
        return
    for matrix, result in zip(matrices, batch, strict=True):
        # The device converts and transposes, which would otherwise be left to one CPU thread.
        matrix.copy_(torch.empty_like(matrix, device=batch.device).copy_(result))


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
        # oneDNN is fast only on dense operands. A symmetric product has `right == left.mT`.
        factor = left[index, columns].T if is_symmetric else right[index, :, columns].contiguous()
        tile = multiply_matrices(left[index, rows], factor).mul_(alpha)
        output[index, rows, columns] = (
            tile.add_(base[index, rows, columns], alpha=beta) if beta else tile
        )
        if is_symmetric and rows != columns:
            output[index, columns, rows] = tile.T
