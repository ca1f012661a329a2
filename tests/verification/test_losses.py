"""The limits of the loss baseline, on synthetic features."""

import math

import numpy as np
import pytest

from stagewise.config import ModelConfig
from stagewise.verification.losses import LOSS_OFFSET, LossFeature, LossFences
from stagewise.verification.ranks import create_cohort

FENCES = LossFences(ModelConfig())


def create_features(loss):
    """Return one sample whose losses have the mean `loss`, and a deviation in proportion."""
    features = np.zeros((1, len(LossFeature)), np.float32)
    features[:, [LossFeature.MEAN, LossFeature.DEVIATION]] = math.log(loss + LOSS_OFFSET)
    features[:, LossFeature.CORRELATION] = 0.9
    features[:, LossFeature.LABEL_COUNT] = 20
    return features


def is_flagged(earlier_losses, loss):
    baseline = None
    for features in map(create_features, earlier_losses):
        baseline = FENCES.update_baseline(baseline, features, create_cohort([0]))
    return bool(FENCES.find_shadow_flags(create_features(loss), baseline))


@pytest.mark.parametrize(("typical_loss", "expected"), [(0.7, False), (0.9, True)])
def test_p9_only_a_small_loss_may_double(typical_loss, expected):
    assert is_flagged([typical_loss], 2 * typical_loss) == expected


@pytest.mark.parametrize(("earlier_losses", "expected"), [([1, 5], False), ([2, 2], True)])
def test_p9_jump_of_the_losses_widens_their_fence(earlier_losses, expected):
    """Both baselines have a mean loss of about 2."""
    assert is_flagged(earlier_losses, 5) == expected
