"""The shares that `find_scaled_rows` selects."""

import numpy as np
import pytest

from stagewise.verification.features import Feature
from stagewise.verification.fences import Statistics
from stagewise.verification.ranks import create_cohort
from stagewise.verification.slope_filter import find_scaled_rows

SHARE_SIZE = 10


def create_features(slopes):
    features = np.zeros((len(slopes), len(Feature)), np.float32)
    features[:, Feature.SLOPE], features[:, Feature.INVERSE_RANK] = slopes, 0.1
    return features


@pytest.mark.parametrize(
    ("slopes", "baseline_slope", "expected_worker_ids"),
    [
        pytest.param([0.5, 0.45, 0.87], 0.5, [2], id="doubled"),
        pytest.param([0.5, 0.5, 1.0, 1.0], 0.5, [2, 3], id="half_of_the_workers"),
        pytest.param([1.0, 1.0, 1.0], 0.5, [], id="outdated_baseline"),
        pytest.param([0.1, 0.1, 0.5], 0.5, [], id="hostile_peers"),
        pytest.param([0.5, 1.0], 0.5, [], id="two_workers"),
    ],
)
def test_share_must_exceed_its_peers_and_the_baseline(slopes, baseline_slope, expected_worker_ids):
    worker_ids = np.repeat(range(len(slopes)), SHARE_SIZE)
    [centers] = create_features([baseline_slope])
    rows = find_scaled_rows(
        create_features(np.repeat(slopes, SHARE_SIZE)),
        create_cohort(worker_ids.tolist()),
        Statistics(centers, np.zeros_like(centers)),
    )
    assert rows == np.flatnonzero(np.isin(worker_ids, expected_worker_ids)).tolist()
