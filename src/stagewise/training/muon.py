"""Muon's orthogonalization of the layers' matrices, by one odd rational function.

The function multiplies a matrix by a function of its smaller Gram matrix: an inverse and a
quadratic. Only the Cholesky factor needs float32. No rounding error passes through a further
iteration, so large products may use int8. The bits of the result depend on the processor, so the
update log stores them. See journal/rational-muon.md.
"""

import functools
import math
from collections import defaultdict
from concurrent.futures import wait

import numpy as np

from stagewise.codecs.blocks import compute_alignment, select_block_size
from stagewise.exact.cpu.matrices import allocate_aligned
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import Role
from stagewise.numerics import parallel
from stagewise.training.products.cholesky import invert_cholesky_factor
from stagewise.training.products.matmul import multiply_matrices
from stagewise.training.products.operands import Precision
from stagewise.training.update_codec import MAX_BLOCK_SIZE

SHIFT = 2.89e-4
INVERSE_FACTOR = 0.042
QUADRATIC = (4.306, -9.073, 6.021)
"""With `G = X @ X.T`, the direction is `(INVERSE_FACTOR * inv(G + SHIFT) + QUADRATIC(G)) @ X`. That
maps singular values from 0.0055 to 1 times their 4-norm into [0.715, 1.32]."""
MATRIX_SUFFIX = "_proj.weight"
DIRECTION_RMS = 0.2
"""About that of AdamW's direction, so that both optimizers share one learning rate."""
OUTPUT_RATE_FRACTION = 0.4
"""Of the matrices that write to the residual stream. See journal/loss-gap.md."""
NEURON_ENERGY_FLOOR = 0.01
"""Relative to the mean. It keeps a neuron without a gradient from following rounding errors."""
MIN_GRAM_NORM = 1e-14
MIN_INT8_SIZE = 2048
"""A smaller Gram matrix spreads the rounding errors over too few directions."""


@functools.cache
def create_muon_mask(layout: StageLayout, uses_muon: bool) -> np.ndarray:
    """Return whether Muon updates each block of the update log."""
    block_size = select_block_size(compute_alignment(layout), MAX_BLOCK_SIZE)
    flags = [uses_muon and name.endswith(MATRIX_SUFFIX) for name in layout.shapes]
    return np.repeat(flags, [size // block_size for size in layout.sizes])


def orthogonalize_matrices(layout: StageLayout, flat: np.ndarray, allows_integers: bool) -> None:
    """Replace the momentum of each of the layers' matrices in `flat` by its direction."""
    batches, parts = defaultdict(list), np.split(flat, np.cumsum(layout.sizes[:-1]))
    for (name, role, shape), part in zip(layout.parameters.values(), parts, strict=True):
        if name.endswith(MATRIX_SUFFIX):
            rms = DIRECTION_RMS * (OUTPUT_RATE_FRACTION if role is Role.OUTPUT_PROJECTION else 1)
            batches[shape, rms].append(part.reshape(shape))
    precision, calls = Precision.INT8 if allows_integers else Precision.FLOAT32, []
    for (shape, rms), matrices in sorted(batches.items(), reverse=True):
        if math.prod(shape) * len(matrices) < parallel.PARALLEL_MIN_ELEMENTS:
            _orthogonalize_small_matrices(matrices, precision, rms)
            continue
        # The tasks of concurrent matrices use the threads that wait for the end of a product.
        for matrix in matrices:
            call = functools.partial(_orthogonalize_batch, matrix[None], precision, rms)
            calls.append(parallel.run_in_background(call))
    for finished in wait(calls).done:
        finished.result()


def _orthogonalize_small_matrices(
    matrices: list[np.ndarray], precision: Precision, rms: float
) -> None:
    """Use one batch, because each call must regain the interpreter lock from the event loop."""
    _orthogonalize_batch(batch := np.stack(matrices), precision, rms)
    for matrix, direction in zip(matrices, batch, strict=True):
        matrix[:] = direction


@np.errstate(all="ignore")
def _orthogonalize_batch(
    batch: np.ndarray, precision: Precision, rms: float = DIRECTION_RMS
) -> None:
    """`batch` is [matrices, rows, columns]. `precision` is the lowest that a product may use."""
    is_tall = batch.shape[1] > batch.shape[2]
    count, size, length = (wide := batch.mT if is_tall else batch).shape
    fine = min(precision, Precision.INT16)
    coarse = precision if size >= MIN_INT8_SIZE else fine
    gram, factor = allocate_aligned(2 * count * size, size).reshape(2, count, size, size)
    multiply_matrices(gram, wide, None, coarse)
    gains = 1 / np.maximum(np.sqrt(np.vecdot(gram, gram).sum(axis=1)), MIN_GRAM_NORM)
    np.multiply(gram, gains[:, None, None], out=factor)
    constant, linear, square = QUADRATIC
    multiply_matrices(function := gram, factor, None, coarse, square, factor, linear)
    _view_diagonals(factor)[:] += SHIFT
    invert_cholesky_factor(factor)
    multiply_matrices(function, factor.mT, None, fine, INVERSE_FACTOR, function)
    # The diagonal would leave few levels to the other entries, so its mean is added separately.
    means = _view_diagonals(function).mean(axis=1)
    _view_diagonals(function)[:] -= means[:, None]
    scales = np.sqrt(gains) * (rms * math.sqrt(length))
    left, right = (batch, function.mT) if is_tall else (function, batch)
    multiply_matrices(batch, left, right, coarse, scales, batch, (means + constant) * scales)
    if length > size:
        _equalize_columns(wide)


def _equalize_columns(wide: np.ndarray) -> None:
    """Give each neuron an equal part of the norm, which orthogonal rows do not ensure."""
    energies = np.einsum("bij,bij->bj", wide, wide)[:, None]
    ratios = np.nan_to_num(energies / energies.mean(axis=2, keepdims=True), nan=1)
    wide *= (ratios + NEURON_ENERGY_FLOOR) ** -0.5


def _view_diagonals(matrices: np.ndarray) -> np.ndarray:
    return np.einsum("bii->bi", matrices)
