"""The cross-entropy over chunks of the vocabulary. `exact.reference` defines it.

A row of `statistics` has the reference's three values, and then the loss and the reciprocal of the
sum of exponentials. Those two are meaningful once all chunks have been accumulated.
"""

import numpy as np

from stagewise.exact.cpu.matrices import (
    allocate_padded,
    keep_alive,
    load_masked,
    load_scalar,
    load_vector,
    slice_rows,
    store_masked,
    store_scalar,
    store_vector,
    transpose_rows,
    view_array,
)
from stagewise.exact.cpu.primitives import (
    compute_exp2,
    compute_log,
    compute_magnitudes,
    compute_reciprocal,
    flush_small,
    sum_strip,
)
from stagewise.exact.cpu.vectors import select_if_less, select_max
from stagewise.exact.primitives import LOG2_E
from stagewise.jit import compile_kernel
from stagewise.numerics.vectors import LANE_COUNT

_PEAK, _OTHER_SUM, _LABEL_LOGIT, LOSS, _INVERSE_SUM = range(5)
INITIAL_STATISTICS = np.array([[-np.inf, 0, 0, 0, 0]], np.float32)


@compile_kernel()
def extend_statistics(
    first_label: int, logits: np.ndarray, labels: np.ndarray, statistics: np.ndarray
) -> None:
    row_count, width = logits.shape
    buffers = allocate_padded(width, LANE_COUNT), allocate_padded(LANE_COUNT, LANE_COUNT)
    for start in range(0, row_count, LANE_COUNT):
        rows = slice_rows(view_array(statistics), start, LANE_COUNT)
        strip = transpose_rows(
            view_array(buffers[0]), slice_rows(view_array(logits), start, LANE_COUNT)
        )
        fields = transpose_rows(view_array(buffers[1]), rows)
        peaks = previous_peaks = load_vector(fields, _PEAK, 0)
        for term in range(width):
            peaks = select_max(peaks, load_vector(strip, term, 0))
        for row in range(rows.row_count):
            term = labels[start + row] - first_label
            if 0 <= term < width:
                store_scalar(fields, _LABEL_LOGIT, row, load_scalar(strip, term, row))
                store_scalar(strip, term, row, -np.inf)
        for term in range(width):
            store_vector(
                strip, term, 0, compute_exp2((load_vector(strip, term, 0) - peaks) * LOG2_E)
            )
        decay = compute_exp2((previous_peaks - peaks) * LOG2_E)
        other_sums = flush_small(load_vector(fields, _OTHER_SUM, 0) * decay)
        other_sums = flush_small(other_sums + sum_strip(strip))
        label_logits = load_vector(fields, _LABEL_LOGIT, 0)
        sums = other_sums + compute_exp2((label_logits - peaks) * LOG2_E)
        store_vector(fields, _PEAK, 0, peaks)
        store_vector(fields, _OTHER_SUM, 0, other_sums)
        store_vector(fields, LOSS, 0, compute_log(sums) + (peaks - label_logits))
        store_vector(fields, _INVERSE_SUM, 0, compute_reciprocal(sums))
        for row in range(rows.row_count):
            for field in range(rows.column_count):
                store_scalar(rows, row, field, load_scalar(fields, field, row))
    keep_alive(buffers)


@compile_kernel()
def differentiate_logits(
    first_label: int,
    scale: float,
    output: np.ndarray,
    logits: np.ndarray,
    labels: np.ndarray,
    statistics: np.ndarray,
) -> None:
    row_count, width = logits.shape
    for row in range(row_count):
        peak, factor = statistics[row, _PEAK], statistics[row, _INVERSE_SUM] * np.float32(scale)
        if labels[row] < 0:
            factor = np.float32(0)
        for column in range(0, width, LANE_COUNT):
            exponentials = compute_exp2(
                (load_masked(view_array(logits), row, column) - peak) * LOG2_E
            )
            store_masked(view_array(output), row, column, exponentials * factor)
        column = labels[row] - first_label
        if 0 <= column < width:
            output[row, column] = (np.float32(0) - statistics[row, _OTHER_SUM]) * factor


@compile_kernel()
def split_magnitudes(
    threshold: float, small: np.ndarray, large: np.ndarray, values: np.ndarray
) -> None:
    for row in range(len(values)):
        for column in range(0, values.shape[1], LANE_COUNT):
            vector = load_masked(view_array(values), row, column)
            magnitudes = compute_magnitudes(vector)
            below = select_if_less(magnitudes, threshold, vector, 0.0)
            above = select_if_less(magnitudes, threshold, 0.0, vector)
            store_masked(view_array(small), row, column, below)
            store_masked(view_array(large), row, column, above)
