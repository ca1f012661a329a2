"""Compares the feature kernels with their definitions, evaluated in float64."""

import numpy as np
import pytest

from stagewise.detection.hand_offs.baseline import fit_predictor, update_moments
from stagewise.detection.hand_offs.features import (
    ENERGY_EPSILON,
    MIN_ROUNDING_ENERGY,
    SLOPE_PRIOR_FRACTION,
    Feature,
    measure_hand_offs,
)

pytestmark = pytest.mark.filterwarnings("error")


def create_case(token_count, size):
    """Return references and outputs [3, token_count, size], and a predictor fitted to others."""
    generator = np.random.default_rng(0)
    references = generator.standard_normal((20, token_count, size), np.float32) + 0.3
    outputs = references + np.tanh(references[..., ::-1]) / 3
    rows = measure_hand_offs(references[3:], outputs[3:], fit_predictor(None, size, 0, 1e-4)).rows
    predictor = fit_predictor(update_moments(None, np.concatenate(rows)), size, 0.03, 1e-4)
    return references[:3], outputs[:3], predictor


def compute_expected_features(reference, output, predictor):
    token_count, size = output.shape
    energies = np.square(np.stack((reference, output)), dtype=np.float64).sum(2)
    energies += predictor.token_floor * energies[0].mean() + ENERGY_EPSILON
    rows = np.hstack((reference, output)) * np.sqrt(2 / energies.sum(0))[:, None]
    x, y = np.hsplit(rows, 2)
    errors = rows @ predictor.error_matrix - predictor.error_offset
    error_energies = np.square(errors).sum(1) + predictor.error_floor
    white_x, white_y = ((item - item.mean(0)) @ predictor.update_whitener for item in (x, y))
    gram, cross = white_x.T @ white_x, white_x.T @ white_y
    noise_energy = predictor.error_floor * token_count
    energy = gram.trace() + SLOPE_PRIOR_FRACTION * noise_energy
    slope = (cross.trace() + SLOPE_PRIOR_FRACTION * noise_energy) / energy
    update_energy = np.square(y - x).sum(1).mean() + MIN_ROUNDING_ENERGY
    features = {
        Feature.SLOPE: slope,
        Feature.GAIN: np.log(energies[1] / energies[0]).mean() / 2,
        Feature.UPDATE_SIZE: np.log(update_energy) / 2,
        Feature.WORST_ERROR: np.log(error_energies.max()) / 2,
        Feature.SLOPE_ERROR: np.linalg.norm(cross - slope * gram) / size**0.5 / energy,
        Feature.INVERSE_RANK: (np.square(gram).sum() / energy + noise_energy) / energy,
        Feature.INPUT_SIZE: np.log(energies[0]).mean() / 2,
    }
    return [features[feature] for feature in Feature]


@pytest.mark.parametrize("shape", [(1, 16), (7, 38), (64, 64), (130, 64)])
@pytest.mark.parametrize("factor", [0, 1e-20, 1, 1e12])
def test_features_match_their_definitions(shape, factor):
    references, outputs, predictor = create_case(*shape)
    outputs[1] *= factor
    outputs[2, 0] *= factor
    features = measure_hand_offs(references, outputs, predictor).features
    for row, *pair in zip(features, references, outputs, strict=True):
        expected = compute_expected_features(*pair, predictor)
        np.testing.assert_allclose(row, expected, rtol=1e-4, atol=1e-4)


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf, 1e20])
@pytest.mark.parametrize("operand_index", [0, 1])
def test_unmeasurable_value_gives_non_finite_features_only_in_its_row(value, operand_index):
    case = create_case(7, 38)
    case[operand_index][1, 6, 37] = value
    assert np.isfinite(measure_hand_offs(*case).features).all(1).tolist() == [True, False, True]
