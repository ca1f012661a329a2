"""Groups results by worker."""

from dataclasses import dataclass

import numpy as np

MAX_SAMPLES_PER_WORKER = 8


@dataclass(frozen=True)
class Cohort:
    """The rows of one attempt grouped by worker. Slots beyond a worker's share are invalid."""

    worker_ids: list[int]
    groups: list[list[int]]
    """All rows of each worker, also those beyond the slots."""
    rows: np.ndarray
    """[workers, slots]: the index of each sample in the caller's arrays, or 0 if invalid."""
    is_valid: np.ndarray
    """[workers, slots]"""
    counts: np.ndarray
    """[workers]: the number of valid slots."""


def create_cohort(
    worker_ids: list[int], max_samples_per_worker: int = MAX_SAMPLES_PER_WORKER
) -> Cohort:
    """Group the first `max_samples_per_worker` rows of each worker. `worker_ids` is not empty."""
    groups: dict[int, list[int]] = {}
    for row, worker_id in enumerate(worker_ids):
        groups.setdefault(worker_id, []).append(row)
    slot_count = min(max_samples_per_worker, max(map(len, groups.values())))
    padding = [-1] * slot_count
    rows = np.array([(group + padding)[:slot_count] for group in groups.values()])
    is_valid = rows >= 0
    return Cohort(
        list(groups), list(groups.values()), np.maximum(rows, 0), is_valid, is_valid.sum(1)
    )
