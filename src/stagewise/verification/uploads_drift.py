"""Tests whether a worker's uploads keep deviating in the direction of its own earlier deviations.

Two vectors are followed. The residual of the scale identities is zero-mean noise for an honest
worker whatever its inputs, so its drift is evidence for an eviction. The gradient itself depends
on output gradients, which a hostile neighbour can aim at a victim, and is compared with peers, most
of which may be hostile. Its drift therefore only reduces the weight of the worker's uploads.
"""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from stagewise.verification.checksum_gradients import BUCKETS_PER_TENSOR, MIN_ENERGY, BlockGrid

VECTOR_SIZE = 512
MEMORY_DECAY = 0.97
COHORT_QUORUM = 8
MIN_RELATIVE_DEVIATION = 0.25
"""Of the mean gradient. It keeps rounding from becoming a direction if all samples are alike."""
MIN_SPREAD = 1.4 / math.sqrt(VECTOR_SIZE)
"""Between the quantiles 1/6 and 2/3 of the cosines of random vectors."""
OUTLIER_SPREADS = 1.15
"""About 2 deviations above the median."""


def fold_scores(scores: np.ndarray) -> np.ndarray:
    """Sum independent `scores` into `VECTOR_SIZE` entries, keeping their variance."""
    fold_count = -(-len(scores) // VECTOR_SIZE)
    padded = np.zeros(fold_count * VECTOR_SIZE, np.float32)
    padded[: len(scores)] = scores
    return padded.reshape(fold_count, VECTOR_SIZE).sum(0) / np.float32(math.sqrt(fold_count))


class CountSketcher:
    """A count sketch of the preconditioned gradient. `seed` is the same in all attempts."""

    def __init__(self, grid: BlockGrid, block_weights: np.ndarray, seed: int) -> None:
        generator = np.random.default_rng(seed)
        signs = 2 * generator.integers(2, size=grid.block_count, dtype=np.int8) - 1
        self.block_factors = signs * np.sqrt(block_weights)
        value_count = len(grid.tensors) * BUCKETS_PER_TENSOR * grid.block_size
        self._targets = generator.integers(2 * VECTOR_SIZE, size=value_count)

    def fold_buckets(self, buckets: np.ndarray) -> np.ndarray:
        """Return the sketch, given the sums of the blocks weighted by `block_factors`."""
        sums = np.bincount(self._targets, buckets.ravel(), 2 * VECTOR_SIZE)
        return sums[:VECTOR_SIZE] - sums[VECTOR_SIZE:]


class DirectionMemory:
    """A decaying sum of each worker's vectors, kept as float16 bytes in `sums`."""

    def __init__(self, sums: dict[int, bytes]) -> None:
        self._sums = sums

    def advance_directions(self, worker_ids: Sequence[int], vectors: np.ndarray) -> np.ndarray:
        """Return each worker's unit direction from before this call, then add `vectors`."""
        zeros = bytes(2 * VECTOR_SIZE)
        stored = b"".join(self._sums.get(worker_id, zeros) for worker_id in worker_ids)
        sums = np.frombuffer(stored, "<f2").reshape(-1, VECTOR_SIZE).astype(np.float32)
        updated = (MEMORY_DECAY * sums + vectors).astype("<f2")
        self._sums.update(zip(worker_ids, map(np.ndarray.tobytes, updated), strict=True))
        return sums / np.sqrt(np.vecdot(sums, sums) + MIN_ENERGY)[:, None]

    def retain_workers(self, worker_ids: Iterable[int]) -> None:
        for worker_id in self._sums.keys() - worker_ids:
            del self._sums[worker_id]


def find_drifting_workers(
    memory: DirectionMemory, worker_ids: Sequence[int], sketches: np.ndarray, counts: np.ndarray
) -> np.ndarray:
    """Return whether each worker is far ahead of two thirds of the cohort in its own direction.

    `sketches` [workers, VECTOR_SIZE] are sums of `counts` microbatches.
    """
    means = sketches / counts[:, None]
    center = means.mean(0)
    norms = np.linalg.norm(means - center, axis=1)
    # A large share is close to the true mean, so its deviation is mostly the error of `center`.
    min_norm = max(np.median(norms), MIN_RELATIVE_DEVIATION * np.linalg.norm(center), MIN_ENERGY)
    deviations = (means - center) / np.maximum(norms, min_norm)[:, None]
    projections = memory.advance_directions(worker_ids, deviations) @ deviations.T
    lower, upper = np.quantile(projections, [1 / 6, 2 / 3], axis=1)
    return projections.diagonal() > upper + OUTLIER_SPREADS * np.maximum(upper - lower, MIN_SPREAD)
