"""Bounded influence: limits each tensor of an upload to a multiple of the cohort's typical norm.

The checksum constrains few of a gradient's dimensions, so what passes it can still be hostile.
Norms are measured after Adam's preconditioner, in which a rarely updated row counts more. They are
divided by the size of the share's hand-off products, which removes the effect of the share's size
and of unusual data. The statistics are logarithms of these squared, relative norms.
"""

import math
from collections.abc import Sequence

import numpy as np
from torch import Tensor

from stagewise.verification.checksum_gradients import MIN_ENERGY, BlockGrid

CLIP_FACTOR = 8.0
EMBEDDING_CLIP_FACTOR = 64.0
"""A rare token has a small embedding, and the first norm makes its gradient large."""
MAX_CLIP_DEBT = 15.0
CLIP_DEBT_REPAYMENT = 0.05
"""Honest norms have a heavy tail, so a worker may exceed the limits now and then. An upload at `n`
times its limit adds `n - 1` to the worker's debt, and each upload repays this much."""
MIN_TENSOR_FRACTION = 0.015
"""A tensor's reference norm is at least this fraction of the whole gradient's. The query and key
gradients of saturated attention are close to zero for most samples, and large for a few."""
SECOND_MOMENT_FLOOR = 0.1
"""Added to the second moment, as a fraction of the tensor's mean."""
OUTLIER_NORM_RATIO = 2.5
"""A whole gradient above this multiple of the cohort's norm adds evidence."""
QUORUM = 3
HISTORY_MARGIN = math.log(3.0**2)
"""Widens a reference from earlier attempts, and bounds its change in an attempt without quorum."""


class Preconditioner:
    """Adam's weight for each block, relative to the mean of the block's tensor."""

    def __init__(self, grid: BlockGrid, second_moment: Tensor) -> None:
        self._grid = grid
        # The codecs spread their noise over a block, so a finer preconditioner would measure them.
        moments = grid.view_blocks(second_moment).sum(1) + np.float32(MIN_ENERGY)
        means = grid.sum_by_tensor(moments) / grid.tensor_block_counts
        tensor_means = np.repeat(means.astype(np.float32), grid.tensor_block_counts)
        relative_moments = moments / tensor_means
        self._weights = 1 / (relative_moments + np.float32(SECOND_MOMENT_FLOOR))
        self.stage_weights = self._weights / (tensor_means / moments.mean() + MIN_TENSOR_FRACTION)
        """The weight of each block relative to the mean of the whole stage."""

    def compute_log_norms(self, squared_block_norms: np.ndarray, share_energy: float) -> np.ndarray:
        """Return the statistic of each tensor of one upload."""
        squared_norms = self._grid.sum_by_tensor(squared_block_norms * self._weights)
        return np.log((squared_norms + MIN_ENERGY) / (share_energy + MIN_ENERGY))


def compute_median_norms(worker_ids: Sequence[int], log_norms: Sequence[np.ndarray]) -> np.ndarray:
    """Return the median of each tensor's statistic, with one vote for each worker."""
    return np.median(list(dict(zip(worker_ids, log_norms, strict=True)).values()), axis=0)


@np.errstate(all="ignore")
def compute_clip_scales(
    log_norms: np.ndarray, reference: np.ndarray, has_embedding: bool
) -> np.ndarray:
    """Return the factor, at most 1, that brings each tensor of [..., tensors] within its limit."""
    floor = np.logaddexp.reduce(reference) + 2 * math.log(MIN_TENSOR_FRACTION)
    factors = np.full(len(reference), CLIP_FACTOR)
    factors[0] = EMBEDDING_CLIP_FACTOR if has_embedding else CLIP_FACTOR
    return np.minimum(factors * np.exp((np.maximum(reference, floor) - log_norms) / 2), 1.0)


@np.errstate(all="ignore")
def compute_norm_ratios(log_norms: np.ndarray, reference: np.ndarray) -> np.ndarray:
    """Return the norm of each whole gradient in [..., tensors] as a multiple of the reference's."""
    return np.exp((np.logaddexp.reduce(log_norms, axis=-1) - np.logaddexp.reduce(reference)) / 2)
