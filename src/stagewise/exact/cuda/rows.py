"""The kernels of the norm, SwiGLU and the loss. Each follows its method in `exact.reference`."""

import triton
import triton.language as tl

from stagewise.exact import reference
from stagewise.exact.cuda.launch import Pointer, Scalar, Tile
from stagewise.exact.cuda.primitives import (
    LOG2_E,
    compute_exp2,
    compute_reciprocal,
    compute_rsqrt,
    find_peak_bits,
    flush_small,
    select_sum_steps,
    sum_rounded,
    sum_values,
)

INVERSE_MIN_UNIT_ENERGY = tl.constexpr(1 / reference.MIN_UNIT_ENERGY)


@triton.jit
def _locate_row(width: Scalar, SIZE: tl.constexpr) -> tuple[Scalar, Tile, Tile]:
    """Return the offset of this program's row, its columns, and which of them exist."""
    columns = tl.program_id(1) * SIZE + tl.arange(0, SIZE)
    return tl.program_id(0).to(tl.int64) * width, columns, columns < width


@triton.jit
def _load_flushed(pointers: Tile, mask: Tile) -> Tile:
    return flush_small(tl.load(pointers, mask, 0.0))


@triton.jit
def _normalize_row(
    values: Tile, inverse_width: Scalar, epsilon: Scalar
) -> tuple[Tile, Scalar, Scalar]:
    energy = flush_small(sum_values(values * values, 0) * inverse_width)
    inverse_rms = compute_rsqrt(energy + epsilon)
    return flush_small(values * inverse_rms), energy, inverse_rms


@triton.jit
def run_norm_forward(
    hidden: Pointer,
    gain: Pointer,
    result: Pointer,
    inverse_width: Scalar,
    epsilon: Scalar,
    width: Scalar,
    SIZE: tl.constexpr,
) -> None:
    start, columns, mask = _locate_row(width, SIZE)
    unit = _normalize_row(_load_flushed(hidden + start + columns, mask), inverse_width, epsilon)[0]
    tl.store(result + start + columns, unit * _load_flushed(gain + columns, mask), mask)


@triton.jit
def run_norm_backward(
    hidden: Pointer,
    gain: Pointer,
    gradient: Pointer,
    residual: Pointer,
    result: Pointer,
    gain_terms: Pointer,
    inverse_width: Scalar,
    epsilon: Scalar,
    width: Scalar,
    SIZE: tl.constexpr,
) -> None:
    start, columns, mask = _locate_row(width, SIZE)
    offsets = start + columns
    values = _load_flushed(hidden + offsets, mask)
    unit, energy, inverse_rms = _normalize_row(values, inverse_width, epsilon)
    gradients = _load_flushed(gradient + offsets, mask)
    tl.store(gain_terms + offsets, gradients * unit, mask)
    scaled = flush_small(gradients * _load_flushed(gain + columns, mask))
    mean = flush_small(sum_values(scaled * unit, 0) * inverse_width)
    centered = flush_small(scaled - unit * mean)
    if residual is None:
        values = flush_small(centered * inverse_rms)
    else:
        damping = tl.minimum(energy * inverse_rms * inverse_rms * INVERSE_MIN_UNIT_ENERGY, 1.0)
        values = flush_small(centered * flush_small(inverse_rms * damping))
        values += _load_flushed(residual + offsets, mask)
    tl.store(result + offsets, values, mask)


@triton.jit
def sum_columns(
    terms: Pointer,
    sums: Pointer,
    token_count: Scalar,
    width: Scalar,
    HEIGHT: tl.constexpr,
    WIDTH: tl.constexpr,
) -> None:
    """Sum `terms` [sequences, token_count, width] over the tokens."""
    start, columns, is_column = _locate_row(width, WIDTH)
    pointers = terms + start * token_count + columns[None, :]
    rows = tl.arange(0, HEIGHT)[:, None].to(tl.int64)
    peak_bits = tl.zeros((WIDTH,), tl.int32)
    for first in range(0, token_count, HEIGHT):
        mask = (first + rows < token_count) & is_column[None, :]
        values = tl.load(pointers + (first + rows) * width, mask, 0.0)
        peak_bits = tl.maximum(peak_bits, find_peak_bits(values, 0))
    steps, inverse_steps = select_sum_steps(peak_bits)
    totals = tl.zeros((WIDTH,), tl.int64)
    for first in range(0, token_count, HEIGHT):
        mask = (first + rows < token_count) & is_column[None, :]
        values = tl.load(pointers + (first + rows) * width, mask, 0.0)
        totals += sum_rounded(values * inverse_steps[None, :], 0)
    tl.store(sums + start + columns, totals.to(tl.float32) * steps, is_column)


@triton.jit
def _compute_sigmoid(values: Tile) -> Tile:
    exponentials = compute_exp2(tl.abs(values) * -LOG2_E)
    return tl.where(values >= 0, 1.0, exponentials) * compute_reciprocal(exponentials + 1.0)


@triton.jit
def run_swiglu_forward(
    result: Pointer, gate_up: Pointer, width: Scalar, SIZE: tl.constexpr
) -> None:
    start, columns, mask = _locate_row(width, SIZE)
    gate = _load_flushed(gate_up + 2 * start + columns, mask)
    up = _load_flushed(gate_up + 2 * start + width + columns, mask)
    tl.store(result + start + columns, flush_small(gate * _compute_sigmoid(gate)) * up, mask)


@triton.jit
def run_swiglu_backward(
    gradient: Pointer, gate_up: Pointer, result: Pointer, width: Scalar, SIZE: tl.constexpr
) -> None:
    start, columns, mask = _locate_row(width, SIZE)
    offsets = 2 * start + columns
    gate = _load_flushed(gate_up + offsets, mask)
    up = _load_flushed(gate_up + width + offsets, mask)
    gradients = _load_flushed(gradient + start + columns, mask)
    sigmoid = _compute_sigmoid(gate)
    silu = flush_small(gate * sigmoid)
    slopes = sigmoid + silu * (1.0 - sigmoid)
    tl.store(result + offsets, flush_small(gradients * up) * slopes, mask)
    tl.store(result + width + offsets, gradients * silu, mask)


@triton.jit
def _load_statistics(statistics: Pointer) -> tuple[Scalar, Scalar, Scalar]:
    row = statistics + 3 * tl.program_id(0)
    return tl.load(row), tl.load(row + 1), tl.load(row + 2)


@triton.jit(do_not_specialize=["first_label"])
def accumulate_softmax(
    logits: Pointer,
    labels: Pointer,
    first_label: Scalar,
    statistics: Pointer,
    result: Pointer,
    width: Scalar,
    SIZE: tl.constexpr,
) -> None:
    start, columns, mask = _locate_row(width, SIZE)
    values = tl.load(logits + start + columns, mask, float("-inf"))
    is_label = mask & (columns == tl.load(labels + tl.program_id(0)) - first_label)
    peak = tl.max(values, 0)
    other_sum, label_logit = 0.0, 0.0
    if statistics is not None:
        previous_peak, other_sum, label_logit = _load_statistics(statistics)
        peak = tl.maximum(peak, previous_peak)
        other_sum = flush_small(other_sum * compute_exp2((previous_peak - peak) * LOG2_E))
    exponentials = tl.where(is_label, 0.0, compute_exp2((values - peak) * LOG2_E))
    row = result + 3 * tl.program_id(0)
    tl.store(row, peak)
    tl.store(row + 1, flush_small(other_sum + sum_values(exponentials, 0)))
    tl.store(row + 2, label_logit + tl.sum(tl.where(is_label, values, 0.0), 0))


@triton.jit(do_not_specialize=["first_label"])
def compute_logit_gradient(
    logits: Pointer,
    labels: Pointer,
    first_label: Scalar,
    statistics: Pointer,
    result: Pointer,
    scale: Scalar,
    width: Scalar,
    SIZE: tl.constexpr,
) -> None:
    start, columns, mask = _locate_row(width, SIZE)
    peak, other_sum, label_logit = _load_statistics(statistics)
    exponentials = compute_exp2((tl.load(logits + start + columns, mask) - peak) * LOG2_E)
    label = tl.load(labels + tl.program_id(0))
    factor = compute_reciprocal(other_sum + compute_exp2((label_logit - peak) * LOG2_E)) * scale
    values = tl.where(columns == label - first_label, 0.0 - other_sum, exponentials)
    values *= tl.where(label < 0, 0.0, factor)
    tl.store(result + start + columns, values, mask)
