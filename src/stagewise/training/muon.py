"""Muon's orthogonalization of the layers' matrices, by two odd polynomials of degree 17.

Each polynomial multiplies the matrix by a function of its smaller Gram matrix, which takes three
squarings. Together they need half the arithmetic of five Newton-Schulz iterations, but are
unstable in bfloat16. The bits of the result depend on the processor, so the update log stores them.
See journal/muon.md.
"""

import functools
import math
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import wait
from typing import NamedTuple

import numpy as np
import torch
from torch import Tensor

from stagewise.codecs.blocks import compute_alignment, select_block_size
from stagewise.model.layout import StageLayout
from stagewise.numerics import parallel
from stagewise.numerics.buffers import allocate_floats
from stagewise.numerics.quantized_matmul import multiply_quantized
from stagewise.training.update_codec import MAX_BLOCK_SIZE


class Polynomial(NamedTuple):
    """Maps `X` to `(slope * I + T[3]) @ X`.

    `T[0]` is `X @ X.T`, and `T[k + 1]` is the sum of `T[0], ..., T[k], T[k] @ T[k]`, weighted by
    `coefficients[k]`.
    """

    slope: float
    coefficients: tuple[tuple[float, ...], ...]


POLYNOMIALS = (
    Polynomial(
        13.1274,
        (
            (4.19513, -3.84392),
            (-0.230029, 5.50587, -4.0),
            (-0.129962, -0.0406957, -19.3416, 7.24752),
        ),
    ),
    Polynomial(
        14.2429,
        ((4.3014, -4.0), (-0.0992268, 5.74139, -4.0), (-1.65132, -0.500669, -14.6361, 4.54923)),
    ),
)
"""Map singular values from 0.004 to 1 times their 4-norm into [0.65, 1.2]. Each has a margin for
rounding errors above its largest input."""
MATRIX_SUFFIX = "_proj.weight"
DIRECTION_RMS = 0.2
"""About that of AdamW's direction, so that both optimizers share one learning rate."""
MIN_GRAM_NORM = 1e-14

_Multiply = Callable[[Tensor, Tensor, Tensor | None, Tensor, np.ndarray], None]
"""Has the parameters of `multiply_quantized`."""


@functools.cache
def create_muon_mask(layout: StageLayout, uses_muon: bool) -> np.ndarray:
    """Return whether Muon updates each block of the update log."""
    block_size = select_block_size(compute_alignment(layout), MAX_BLOCK_SIZE)
    flags = [uses_muon and name.endswith(MATRIX_SUFFIX) for name in layout.shapes]
    return np.repeat(flags, [size // block_size for size in layout.sizes])


def orthogonalize_matrices(layout: StageLayout, flat: np.ndarray, allows_int16: bool) -> None:
    """Replace the momentum of each of the layers' matrices in `flat` by its direction."""
    batches, parts = defaultdict(list), np.split(flat, np.cumsum(layout.sizes[:-1]))
    for (name, shape), part in zip(layout.shapes.items(), parts, strict=True):
        if name.endswith(MATRIX_SUFFIX):
            batches[shape].append(torch.from_numpy(part.reshape(shape)))
    multiply, calls = _multiply_int16 if allows_int16 else _multiply_float32, []
    for shape, matrices in sorted(batches.items(), reverse=True):
        if math.prod(shape) * len(matrices) < parallel.PARALLEL_MIN_ELEMENTS:
            _orthogonalize_small_matrices(matrices, multiply)
            continue
        # The tasks of concurrent matrices use the threads that wait for the end of a product.
        for matrix in matrices:
            call = functools.partial(_orthogonalize_batch, matrix[None], multiply)
            calls.append(parallel.run_in_background(call))
    for finished in wait(calls).done:
        finished.result()


def _orthogonalize_small_matrices(matrices: list[Tensor], multiply: _Multiply) -> None:
    """Use one batch, because each call must regain the interpreter lock from the event loop."""
    _orthogonalize_batch(batch := torch.stack(matrices), multiply)
    torch._foreach_copy_(matrices, list(batch.unbind()))


def _orthogonalize_batch(batch: Tensor, multiply: _Multiply) -> None:
    """`batch` is [matrices, rows, columns]."""
    is_tall = batch.shape[1] > batch.shape[2]
    count, size, length = (wide := batch.mT if is_tall else batch).shape
    terms = allocate_floats(3 * count * size * size).view(3, count, size, size)
    ones = np.ones((count, 1), np.float32)
    for index, (slope, coefficients) in enumerate(POLYNOMIALS):
        multiply(terms[0], wide, None, terms[:0], ones)
        gram_scales, scales = ones, ones * (DIRECTION_RMS * math.sqrt(length))
        if index == 0:
            norms = terms[0].norm(dim=2).norm(dim=1, keepdim=True).numpy()
            gram_scales = 1 / np.maximum(norms, MIN_GRAM_NORM)
            scales = np.sqrt(gram_scales)
        for term, row in enumerate(coefficients):
            weights = ones * np.array(row, np.float32)
            weights[:, :1] *= gram_scales
            weights[:, -1:] *= 1 if term else gram_scales**2
            # The last term overwrites the first.
            multiply(terms[(term + 1) % 3], terms[term], None, terms[: term + 1], weights)
        left, right = (batch, terms[0]) if is_tall else (terms[0], batch)
        # On the diagonal of `terms[0]`, `slope` would leave few int16 levels to the other entries.
        multiply(batch, left, right, batch[None], np.hstack((slope * scales, scales)))


def _multiply_int16(
    output: Tensor, left: Tensor, right: Tensor | None, addends: Tensor, weights: np.ndarray
) -> None:
    factors = left.numpy(), None if right is None else right.numpy()
    multiply_quantized(output.numpy(), *factors, addends.numpy(), weights)


def _multiply_float32(
    output: Tensor, left: Tensor, right: Tensor | None, addends: Tensor, weights: np.ndarray
) -> None:
    *factors, product_factor = torch.from_numpy(weights.T[..., None, None])
    total = torch.bmm(left, left.mT if right is None else right).mul_(product_factor)
    for addend, factor in zip(addends, factors, strict=True):
        total.addcmul_(addend, factor)
    output.copy_(total)
