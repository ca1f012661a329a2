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
from stagewise.jit import compile_helper, compile_kernel
from stagewise.model.layout import StageLayout
from stagewise.model.parameters import Role
from stagewise.numerics import parallel
from stagewise.numerics.vectors import LANE_COUNT
from stagewise.training.products import matmul
from stagewise.training.products.cholesky import invert_cholesky_factor, list_steps
from stagewise.training.products.matmul import (
    count_product_vectors,
    multiply_matrices,
    repeat_factors,
)
from stagewise.training.products.operands import Precision
from stagewise.training.products.team import Team, claim_task, get_task_index, run_team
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
_TASK_LINE_COUNT = 256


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


def _orthogonalize_batch(
    batch: np.ndarray, precision: Precision, rms: float = DIRECTION_RMS
) -> None:
    """`batch` is [matrices, rows, columns]. `precision` is the lowest that a product may use."""
    count, (size, length) = len(batch), sorted(batch.shape[1:])
    fine = min(precision, Precision.INT16)
    coarse, half = precision if size >= MIN_INT8_SIZE else fine, -(-size // 2)
    vector_count = max(
        count_product_vectors((count, size, length), 0, coarse),
        count_product_vectors((count, length, size), size, coarse),
        count_product_vectors((count, size, size), 0, fine),
        count_product_vectors((count, half, half), half, Precision.FLOAT32),
    )
    # Concurrent matrices have more threads than cores, since some wait for the end of a phase.
    thread_count = -(-parallel.get_task_thread_count(batch.size) // 2)
    run_team(
        _orthogonalize_with_team,
        thread_count,
        allocate_aligned(vector_count, LANE_COUNT),
        matmul.TASK_SIZE,
        batch,
        allocate_aligned(2 * count * size, size).reshape(2, count, size, size),
        np.empty((3, count, length), np.float32),
        np.array(list_steps(0, size)),
        int(coarse),
        int(fine),
        rms,
    )


@compile_kernel("void(f4[:, :, ::1], b1, i8, f4[:, ::1])", fastmath={"reassoc", "nsz"})
def _measure_energies(batch: np.ndarray, is_by_row: bool, task: int, energies: np.ndarray) -> None:
    """Write the sums of squares of `_TASK_LINE_COUNT` rows or columns."""
    lines = slice(task * _TASK_LINE_COUNT, (task + 1) * _TASK_LINE_COUNT)
    for index, matrix in enumerate(batch):
        sums = energies[index, lines]
        sums[:] = 0
        for row, values in enumerate(matrix[lines] if is_by_row else matrix):
            if is_by_row:
                total = np.float32(0)
                for column in range(len(values)):
                    total += values[column] * values[column]
                sums[row] = total
            else:
                part = values[lines]
                for column in range(len(part)):
                    sums[column] += part[column] * part[column]


@compile_helper
def _scale_rows(output: np.ndarray, batch: np.ndarray, gains: np.ndarray, task: int) -> None:
    """`gains` is [matrices, rows, 1] or [matrices, 1, columns]."""
    start = task * _TASK_LINE_COUNT
    for index in range(len(batch)):
        for row in range(start, min(start + _TASK_LINE_COUNT, batch.shape[1])):
            target, values = output[index, row], batch[index, row]
            row_gains = gains[index, min(row, gains.shape[1] - 1)]
            gain = row_gains[0]
            for column in range(len(values)):
                target[column] = values[column] * (
                    row_gains[column] if gains.shape[2] > 1 else gain
                )


@compile_helper
def _count_tasks(line_count: int) -> int:
    return -(-line_count // _TASK_LINE_COUNT)


@compile_helper
def _equalize_neurons(team: Team, batch: np.ndarray, energies: np.ndarray) -> None:
    """Give each neuron an equal part of the norm, which orthogonal rows do not ensure."""
    is_tall, (count, length) = batch.shape[1] > batch.shape[2], energies.shape
    while claim_task(team, _count_tasks(length)):
        _measure_energies(batch, is_tall, get_task_index(team), energies)
    gains = np.empty((count, length), np.float32)
    for index in range(count):
        mean = _sum_values(energies[index]) / length
        for neuron in range(length):
            ratio = energies[index, neuron] / mean if mean > 0 else 1
            gains[index, neuron] = 1 / math.sqrt(ratio + NEURON_ENERGY_FLOOR)
    shape = (count, length, 1) if is_tall else (count, 1, length)
    while claim_task(team, _count_tasks(batch.shape[1])):
        _scale_rows(batch, batch, gains.reshape(shape), get_task_index(team))


@compile_helper
def _sum_values(values: np.ndarray) -> float:
    total = 0.0
    for value in values:
        total += value
    return total


@compile_kernel(
    "void(UniTuple(i8[::1], 2), f4[:, ::1], i8, f4[:, :, ::1], f4[:, :, :, ::1], f4[:, :, ::1], "
    "i8[:, ::1], i8, i8, f8)"
)
def _orthogonalize_with_team(
    team: Team,
    scratch: np.ndarray,
    task_size: int,
    batch: np.ndarray,
    squares: np.ndarray,
    statistics: np.ndarray,
    cholesky_steps: np.ndarray,
    coarse: int,
    fine: int,
    rms: float,
) -> None:
    workspace, is_tall = (team, scratch, task_size), batch.shape[1] > batch.shape[2]
    wide = batch.transpose(0, 2, 1) if is_tall else batch[:, :, ::1]
    (count, size, length), (constant, linear, square) = wide.shape, QUADRATIC
    gram, factor, row_energies, means = squares[0], squares[1], statistics[0], statistics[1]
    factors = repeat_factors(wide, 1.0, 0.0)
    multiply_matrices(workspace, gram, wide, wide, True, coarse, gram, factors)
    while claim_task(team, _count_tasks(size)):
        _measure_energies(gram, True, get_task_index(team), row_energies)
    gains = np.empty((count, 1, 1), np.float32)
    for index in range(count):
        norm = math.sqrt(_sum_values(row_energies[index, :size]))
        gains[index, 0, 0] = 1 / (MIN_GRAM_NORM if norm < MIN_GRAM_NORM else norm)
    while claim_task(team, _count_tasks(size)):
        _scale_rows(factor, gram, gains, get_task_index(team))
    function, factors = gram, repeat_factors(wide, square, linear)
    multiply_matrices(workspace, function, factor, factor, True, coarse, factor, factors)
    while claim_task(team, 1):
        for index, row in np.ndindex(count, size):
            factor[index, row, row] += SHIFT
    invert_cholesky_factor(workspace, factor, cholesky_steps)
    columns, factors = factor.transpose(0, 2, 1), repeat_factors(wide, INVERSE_FACTOR, 1.0)
    multiply_matrices(workspace, function, columns, columns, True, fine, function, factors)
    # The diagonal would leave few levels to the other entries, so its mean is added separately.
    while claim_task(team, 1):
        for index in range(count):
            means[index, 0] = _sum_values(function[index].reshape(-1)[:: size + 1]) / size
            for row in range(size):
                function[index, row, row] -= means[index, 0]
    for index in range(count):
        scale = math.sqrt(gains[index, 0, 0] * length) * rms
        factors[index, 0], factors[index, 1] = scale, (means[index, 0] + constant) * scale
    columns = wide.transpose(0, 2, 1)
    left, right = (columns, function[:, :, ::1]) if is_tall else (function[:, :, ::1], columns)
    multiply_matrices(workspace, batch, left, right, False, coarse, batch, factors)
    if length > size:
        _equalize_neurons(team, batch, statistics[2])
