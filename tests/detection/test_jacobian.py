"""The slope that tells a changed update of the first stage from a scaled output."""

import numpy as np
import pytest

from stagewise.detection.hand_offs.jacobian import has_unit_slope, measure_token_slopes


def measure_slopes(factors, update_size, seed=0):
    gradient, update = np.random.default_rng(seed).normal(size=(2, 32, 64))
    factors = np.resize(factors, (32, 1))
    return measure_token_slopes(gradient, factors * (gradient + update_size * update))


@pytest.mark.parametrize("factors", [[1], [2], [-1], [0], [3, -1], [np.nan]])
def test_only_an_unscaled_stage_has_a_unit_slope(factors):
    assert has_unit_slope([measure_slopes(factors, 1)]) is (factors == [1])


def test_large_update_needs_several_measurements():
    measurements = [measure_slopes([1], 8, seed) for seed in range(8)]
    assert has_unit_slope(measurements[:1]) is None
    assert has_unit_slope(measurements)
