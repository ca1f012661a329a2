"""The statistics of a cohort. Each worker has one vote, so a fast worker cannot decide them."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np


class CohortStatistics(NamedTuple):
    """By feature. The two medians differ if the number of workers is even."""

    lower_medians: np.ndarray
    upper_medians: np.ndarray
    spreads: np.ndarray
    """The median over workers of the mean absolute deviation from the nearer median."""


def group_rows(worker_ids: Sequence[int]) -> np.ndarray:
    """Return each worker's indices into `worker_ids` as [workers, slots], padded with -1."""
    groups: dict[int, list[int]] = {}
    for row, worker_id in enumerate(worker_ids):
        groups.setdefault(worker_id, []).append(row)
    slot_count = max(map(len, groups.values()))
    return np.array([rows + [-1] * (slot_count - len(rows)) for rows in groups.values()])


def compute_statistics(features: np.ndarray, worker_ids: Sequence[int]) -> CohortStatistics:
    """Summarize `features` [results, features]. A worker's vote is the median of its rows."""
    rows = group_rows(worker_ids)
    is_valid = rows[..., None] >= 0
    counts, workers = is_valid.sum((1, 2)), np.arange(len(rows))
    ordered = np.sort(np.where(is_valid, features[rows], np.inf), 1)
    votes = (ordered[workers, (counts - 1) // 2] + ordered[workers, counts // 2]) / 2
    lower, upper = (len(rows) - 1) // 2, len(rows) // 2
    lower_medians, upper_medians = np.sort(votes, 0)[[lower, upper]]
    # If half of the workers are hostile, they determine one median. The distance between the two
    # medians therefore must not count as spread.
    centers = votes.clip(lower_medians, upper_medians)
    deviations = np.abs(ordered - centers[:, None]).mean(1, where=is_valid)
    return CohortStatistics(lower_medians, upper_medians, np.sort(deviations, 0)[lower])
