"""Selects shares of scaled input gradients at the last stage, which are dropped without evidence.

The fences must be wide, because their flags are strikes. A dropped sample is only queued again, so
this limit can be tighter. journal/last-stage.md has the measurements.
"""

import numpy as np

from stagewise.verification.features import Feature
from stagewise.verification.fences import Statistics, compute_votes
from stagewise.verification.ranks import Cohort

MIN_WORKER_COUNT = 3
"""Of two workers, a hostile one could get the other's share dropped."""
MAX_SLOPE_RATIO, SAMPLE_MARGIN = 1.35, 0.35
"""The limit for a share of n results is `MAX_SLOPE_RATIO + SAMPLE_MARGIN / sqrt(n)`."""
MIN_TYPICAL_SLOPE = 0.3
ORDINARY_RANK_RATIO = 1.2


def find_scaled_rows(features: np.ndarray, cohort: Cohort, baseline: Statistics) -> list[int]:
    """Return the rows of each share whose median slope is too large a multiple of the typical one.

    The typical slope is at least the median worker's, so at least half of the workers pass.
    """
    if len(cohort.groups) < MIN_WORKER_COUNT:
        return []
    votes = compute_votes(features, cohort)
    slopes = votes[:, Feature.SLOPE]
    # For a worker above it, the lower median is the upper median of its peers.
    peer_slope = np.sort(slopes)[(len(slopes) - 1) // 2]
    typical_slope = max(peer_slope, baseline.centers[Feature.SLOPE], MIN_TYPICAL_SLOPE)
    limits = MAX_SLOPE_RATIO + SAMPLE_MARGIN / np.sqrt(cohort.counts)
    # The slope of a repetitive sample has a larger variance.
    rank_ratios = votes[:, Feature.INVERSE_RANK] / baseline.centers[Feature.INVERSE_RANK]
    limits += 0.5 * np.maximum(rank_ratios - ORDINARY_RANK_RATIO, 0)
    workers = np.flatnonzero(slopes > limits * typical_slope).tolist()
    return [row for worker in workers for row in cohort.groups[worker]]
