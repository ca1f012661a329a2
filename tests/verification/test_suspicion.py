"""The shares and workers that get a second opinion."""

import numpy as np
import pytest

from stagewise.verification.features import Feature
from stagewise.verification.losses import LossFeature
from stagewise.verification.ranks import count_higher_scores, create_cohort
from stagewise.verification.suspicion import (
    SUSPICION_THRESHOLD,
    SuspicionLog,
    find_doubted_gradients,
    find_doubted_losses,
)


@pytest.mark.parametrize(
    ("slopes", "expected_worker_ids"),
    [
        pytest.param([0.5, 0.45, 0.87], [2], id="doubled"),
        pytest.param([0.5, 0.5, 1.0, 1.0], [2, 3], id="half_of_the_workers"),
        pytest.param([1.0, 1.0, 1.0], [], id="equal"),
        pytest.param([0.5, 1.0], [1], id="two_workers"),
    ],
)
def test_gradients_are_doubted_for_a_slope_above_the_peers(slopes, expected_worker_ids):
    features = np.zeros((10 * len(slopes), len(Feature)), np.float32)
    features[:, Feature.SLOPE] = np.repeat(slopes, 10)
    cohort = create_cohort(np.repeat(range(len(slopes)), 10).tolist())
    assert find_doubted_gradients(features, cohort, None).worker_ids == expected_worker_ids


@pytest.mark.parametrize(
    ("correlations", "label_counts", "is_doubted", "is_implausible", "first_row"),
    [
        pytest.param([0.97, 0.96], [12, 12], False, False, None, id="honest"),
        pytest.param([0.97, 0.4], [12, 11], True, False, 1, id="one_wrong_sample"),
        pytest.param([0.1, 0.3], [12, 12], True, True, 0, id="unrelated"),
        pytest.param([0.0, 0.0], [1, 11], True, True, 1, id="one_uninformative_sample"),
    ],
)
def test_losses_are_doubted_unless_the_inputs_confirm_them(
    correlations, label_counts, is_doubted, is_implausible, first_row
):
    features = np.zeros((8, len(LossFeature)), np.float32)
    features[:, LossFeature.CORRELATION] = [*correlations, *[0.97] * 6]
    features[:, LossFeature.LABEL_COUNT] = [*label_counts, *[12] * 6]
    doubts = find_doubted_losses(features, create_cohort([0, 0, 1, 1, 2, 2, 3, 3]), None)
    assert doubts.worker_ids == [0] * is_doubted
    assert doubts.implausible_worker_ids == [0] * is_implausible
    assert first_row in (None, doubts.priorities[:2].argmax())


@pytest.mark.parametrize("tolerance", [0.0, 1.5])
def test_every_worker_is_suspected_now_and_then_and_a_shifted_one_often(tolerance):
    generator, log = np.random.default_rng(0), SuspicionLog()
    cohort = create_cohort(np.repeat(range(16), 8).tolist())
    counts = np.zeros(16)
    for _ in range(300):
        scores = generator.standard_normal((15, 128))
        scores[0, :8] += 1
        log.add_cohort(cohort, count_higher_scores(cohort, scores, np.full(15, tolerance)))
        counts[log.take_suspects(range(16), SUSPICION_THRESHOLD)] += 1
    assert counts[0] > 100
    assert 5 < counts[1:].min() <= counts[1:].max() < 45
