"""The rotation identity's tolerances for rounded hand-offs, on synthetic sketches.

Each test pairs a residual that rounding explains with the same residual without that rounding.
"""

import math

import numpy as np
import pytest

from stagewise.verification.checksum import compute_cancellation, find_gross_error
from stagewise.verification.checksum_hand_offs import BackwardSketch, LossBounds
from stagewise.verification.checksum_rotation import RotationResidual

PROBE_COUNT = 64
PRODUCT, ERROR = np.random.default_rng(0).standard_normal((2, PROBE_COUNT, PROBE_COUNT))
SIGNAL = float(np.square(PRODUCT - PRODUCT.T).sum())
HAND_OFF_VARIANCE = 1e-4


def create_sketch(noise_fraction=1e-4, common_fraction=0.0):
    """The fractions are of the signal: the tokens' independent errors, and their common error."""
    energy = SIGNAL / (2 * HAND_OFF_VARIANCE)
    common_rows = np.zeros((2, PROBE_COUNT))
    common_rows[0, 0] = math.sqrt(common_fraction * energy)
    products = np.stack((PRODUCT, 0 * PRODUCT))
    return BackwardSketch(products, math.inf, noise_fraction * energy, common_rows, None, None)


def create_residual(rotation_sum, sketch, hand_off_variance=HAND_OFF_VARIANCE):
    return RotationResidual(rotation_sum, SIGNAL, sketch, hand_off_variance, arithmetic_variance=0)


def has_gross_error(rotation_sum, sketch):
    residual = create_residual(rotation_sum, sketch)
    return find_gross_error(residual, residual.fit_scale()) is not None


@pytest.mark.parametrize(
    ("factor", "rounding"), [(0.0, {"noise_fraction": 0.25}), (0.75, {"common_fraction": 0.25})]
)
def test_p5_coherent_rounding_explains_a_lower_slope(factor, rounding):
    assert create_residual(factor * PRODUCT, create_sketch(**rounding)).fit_scale().deviation == 0
    slope = create_residual(factor * PRODUCT, create_sketch()).fit_scale()
    assert slope.deviation == pytest.approx(factor - 1, abs=0.03)


@pytest.mark.parametrize("rounding", [{"noise_fraction": 0.25}, {"common_fraction": 0.25}])
def test_p4_coherent_rounding_does_not_explain_a_doubled_gradient(rounding):
    assert has_gross_error(2 * PRODUCT, create_sketch(**rounding))


def test_p5_shortfall_within_the_total_rounding_is_not_gross():
    sketch = create_sketch(noise_fraction=0.2)
    assert not has_gross_error(-0.65 * PRODUCT, sketch)
    assert has_gross_error(-PRODUCT, sketch)


@pytest.mark.parametrize(
    ("factor", "is_gross"), [(0.2, True), (0.55, False), (1.45, False), (1.7, True)]
)
def test_slope_is_gross_only_far_from_1(factor, is_gross):
    assert has_gross_error(factor * PRODUCT, create_sketch()) == is_gross


def test_p5_common_rounding_error_is_not_gross_in_any_direction():
    rotation_sum = PRODUCT + 0.8 * ERROR
    assert not has_gross_error(rotation_sum, create_sketch(common_fraction=0.1))
    assert has_gross_error(rotation_sum, create_sketch())


@pytest.mark.parametrize(("error_probability", "is_gross"), [(1e-6, False), (1e-4, True)])
def test_p5_gradient_of_memorized_labels_is_mostly_rounding(error_probability, is_gross):
    sketch = create_sketch(noise_fraction=0.003)._replace(
        token_energy=SIGNAL, loss_bounds=LossBounds(0.0, 0.0, error_probability, 1)
    )
    variance = compute_cancellation(sketch, microbatch_count=1) * HAND_OFF_VARIANCE
    residual = create_residual(0.1 * PRODUCT, sketch, variance)
    assert (find_gross_error(residual, residual.fit_scale()) is not None) == is_gross


def test_noise_far_above_the_signal_does_not_overflow():
    """Terms that cancel completely multiply the hand-offs' variance by more than 1e30."""
    sketch = create_sketch()._replace(products=1e-20 * np.stack((PRODUCT, 0 * PRODUCT)))
    residual = create_residual(0 * PRODUCT, sketch, hand_off_variance=1e130)
    assert residual.fit_scale().deviation == 0
