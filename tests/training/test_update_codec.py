import numpy as np
import pytest

from stagewise.training.update_codec import (
    DIRECTION_FIELD,
    GRADIENT_FIELD,
    UpdateCodec,
    decode_range,
    encode_range,
)

SHAPE = (4000, 64)
MUON_MASK = np.arange(SHAPE[0]) % 2 == 0


def round_fields(gradient, direction):
    codec = UpdateCodec("int8", MUON_MASK, gradient.size)
    payload, results = np.empty(codec.payload_size, np.uint8), np.zeros((2, *SHAPE), np.float32)
    fields = codec.view_fields(payload)
    encode_range(GRADIENT_FIELD, MUON_MASK, gradient, fields.bounds, fields.codes)
    encode_range(DIRECTION_FIELD, MUON_MASK, direction, fields.bounds, fields.codes)
    for field in (GRADIENT_FIELD, DIRECTION_FIELD):
        decode_range(field, MUON_MASK, results[field], fields.bounds, fields.codes)
    return results


def compute_error(actual, expected, mask):
    return np.linalg.norm((actual - expected)[mask]) / np.linalg.norm(expected[mask])


@pytest.mark.parametrize("scale", [1e-12, 1.0, 1e12])
def test_both_fields_share_a_payload_at_any_scale(scale):
    gradient, direction = scale * np.random.default_rng(0).standard_normal((2, *SHAPE), np.float32)
    rounded_gradient, rounded_direction = round_fields(gradient, direction)
    assert compute_error(rounded_gradient, gradient, ~MUON_MASK) < 0.01
    assert compute_error(rounded_gradient, gradient, MUON_MASK) < 0.16
    assert compute_error(rounded_direction, direction, MUON_MASK) < 0.11


def test_small_gradients_beside_an_outlier_keep_their_mean():
    gradient = np.random.default_rng(0).normal(1, 0.01, SHAPE).astype(np.float32)
    gradient[:, 0] = 100
    rounded = round_fields(gradient, gradient)[GRADIENT_FIELD]
    assert rounded[MUON_MASK, 1:].mean() == pytest.approx(1, abs=0.03)


def test_zeros_stay_zero_and_nan_is_not_hidden():
    values = np.zeros(SHAPE, np.float32)
    values[0, 0], values[2:4, 0] = np.nan, 1
    rounded = round_fields(values, values)
    assert np.isnan(rounded[:, 0, 0]).all()
    assert not rounded[:, 1:, 1:].any()
