"""RMS norm, SwiGLU and cross-entropy on the CPU, one token's row at a time.

Matrices are C-contiguous and float32. A gain is a matrix of one row.
"""

import math

import numpy as np

from stagewise.jit import compile_kernel
from stagewise.numerics.float_matmul import MAX_SUM_LENGTH
from stagewise.numerics.vectors import (
    LANE_COUNT,
    broadcast_scalar,
    compute_exp,
    find_max_lane,
    get_lane_indices,
    load_vector,
    prefetch_vector,
    select_if_less,
    store_vector,
    sum_lanes,
)

PREFETCH_ROW_COUNT = 4


@compile_kernel()
def normalize_rows(
    normalized: np.ndarray, hidden: np.ndarray, gain: np.ndarray, epsilon: float
) -> np.ndarray:
    """Write `normalized`, and return the inverse RMS of each row of `hidden`."""
    row_count, width = hidden.shape
    inverse_rms = np.empty(row_count, np.float32)
    for row in range(row_count):
        squares = broadcast_scalar(0.0)
        for column in range(0, width, LANE_COUNT):
            vector = load_vector(hidden, row, column, width - column)
            squares += vector * vector
        inverse_rms[row] = sum_lanes(squares)
    for row in range(row_count):
        inverse_rms[row] = 1 / math.sqrt(inverse_rms[row] / width + epsilon)
    for row in range(row_count):
        for column in range(0, width, LANE_COUNT):
            count = width - column
            unit = load_vector(hidden, row, column, count) * inverse_rms[row]
            store_vector(normalized, row, column, count, unit * load_vector(gain, 0, column, count))
    return inverse_rms


@compile_kernel()
def add_norm_gradient(
    input_gradient: np.ndarray,
    gain_gradients: np.ndarray,
    gradient: np.ndarray,
    hidden: np.ndarray,
    inverse_rms: np.ndarray,
    gain: np.ndarray,
    min_unit_energy: float,
) -> None:
    """Add to `input_gradient`, and to `gain_gradients`, which has one row for each sequence."""
    row_count, width = hidden.shape
    token_count = row_count // len(gain_gradients)
    for row in range(row_count):
        sequence, scale = row // token_count, inverse_rms[row]
        radial_components, squares = broadcast_scalar(0.0), broadcast_scalar(0.0)
        for column in range(0, width, LANE_COUNT):
            count = width - column
            unit = load_vector(hidden, row, column, count) * scale
            squares += unit * unit
            product = load_vector(gradient, row, column, count) * unit
            radial_components += product * load_vector(gain, 0, column, count)
            product += load_vector(gain_gradients, sequence, column, count)
            store_vector(gain_gradients, sequence, column, count, product)
        radial_scale = sum_lanes(radial_components) * scale / np.float32(width)
        if sum_lanes(squares) < width * min_unit_energy:
            scale *= sum_lanes(squares) / np.float32(width * min_unit_energy)
        for column in range(0, width, LANE_COUNT):
            count = width - column
            vector = load_vector(gradient, row, column, count) * load_vector(gain, 0, column, count)
            vector -= load_vector(hidden, row, column, count) * radial_scale
            vector = vector * scale + load_vector(input_gradient, row, column, count)
            store_vector(input_gradient, row, column, count, vector)


@compile_kernel()
def run_swiglu(output: np.ndarray, gate_up: np.ndarray, gradient: np.ndarray | None) -> None:
    """Write `silu(gate) * up` to `output`, or with its `gradient`, the gradient of `gate_up`."""
    width = gate_up.shape[1] // 2
    for row in range(len(gate_up)):
        for column in range(0, width, LANE_COUNT):
            count = width - column
            gate = load_vector(gate_up, row, column, count)
            up = load_vector(gate_up, row, width + column, count)
            sigmoid = 1.0 / (1.0 + compute_exp(0.0 - gate))
            activation = gate * sigmoid
            if gradient is None:
                store_vector(output, row, column, count, activation * up)
            else:
                vector = load_vector(gradient, row, column, count)
                prefetch_vector(gate_up, row + PREFETCH_ROW_COUNT, column)
                prefetch_vector(gate_up, row + PREFETCH_ROW_COUNT, width + column)
                prefetch_vector(output, row + PREFETCH_ROW_COUNT, column)
                prefetch_vector(output, row + PREFETCH_ROW_COUNT, width + column)
                slope = sigmoid + activation * (1.0 - sigmoid)
                store_vector(output, row, column, count, vector * up * slope)
                store_vector(output, row, width + column, count, vector * activation)


@compile_kernel()
def compute_cross_entropy(logits: np.ndarray, labels: np.ndarray, scale: float) -> np.ndarray:
    """Return each row's loss, and replace `logits` with `scale` times their gradient."""
    row_count, width = logits.shape
    losses = np.empty(row_count, np.float32)
    buffer = np.empty((1, width + LANE_COUNT), np.float32)
    for row in range(row_count):
        label = labels[row]
        if not 0 <= label < width:
            raise ValueError("labels must be below the vocabulary size and not negative")
        maxima, totals = broadcast_scalar(-np.inf), broadcast_scalar(0.0)
        for column in range(0, width, LANE_COUNT):
            vector = load_vector(logits, row, column, width - column)
            vector = select_if_less(get_lane_indices(), width - column, vector, -np.inf)
            maxima = select_if_less(maxima, vector, vector, maxima)
            store_vector(buffer, 0, column, LANE_COUNT, vector)
        maximum = find_max_lane(maxima)
        label_logit, buffer[0, label] = buffer[0, label] - maximum, -np.inf
        for start in range(0, width, MAX_SUM_LENGTH):
            partial_sums = broadcast_scalar(0.0)
            for column in range(start, min(start + MAX_SUM_LENGTH, width), LANE_COUNT):
                vector = compute_exp(load_vector(buffer, 0, column, LANE_COUNT) - maximum)
                partial_sums += vector
                store_vector(buffer, 0, column, LANE_COUNT, vector)
            totals += partial_sums
        other_total = sum_lanes(totals)
        excess = other_total + np.expm1(label_logit)
        losses[row], buffer[0, label] = np.log1p(excess) - label_logit, -other_total
        for column in range(0, width, LANE_COUNT):
            vector = load_vector(buffer, 0, column, LANE_COUNT) * (scale / (1 + excess))
            store_vector(logits, row, column, width - column, vector)
    return losses
