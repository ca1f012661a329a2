import numpy as np
import pytest
import torch

from stagewise.codecs.hand_off import HandOffCodec
from stagewise.detection.hand_offs.linear_algebra import compute_product
from stagewise.detection.hand_offs.projection import orthonormalize_bytes, project_tokens

pytestmark = pytest.mark.filterwarnings("error")
CODEC_CASES = pytest.mark.parametrize("name", ["float32", "bfloat16", "int8", "int6"])


def create_values(*shape, seed=0):
    return np.random.default_rng(seed).standard_normal(shape, np.float32)


def create_batch(name, shape, seed=0):
    """Return a batch of two, encoded and as float64 values."""
    codec = HandOffCodec(name, *shape)
    payloads = codec.encode(torch.from_numpy(create_values(2, *shape, seed=seed) ** 3))
    return codec.view_payloads(payloads), codec.decode(payloads).double().numpy()


def assert_close(actual, expected):
    np.testing.assert_allclose(actual, expected, atol=1e-5 * np.abs(expected).max())


@pytest.mark.parametrize("shape", [(1, 1, 1), (7, 38, 83), (64, 64, 64), (9, 300, 16)])
def test_product_matches_numpy_for_any_strides_of_the_left_operand(shape):
    left, right = create_values(*shape[:2]), create_values(*shape[1:], seed=1)
    for view in (left, np.asfortranarray(left), left.repeat(2, 1)[:, ::2]):
        assert_close(compute_product(view, right), left @ right)


def test_product_refuses_mismatched_shapes():
    with pytest.raises(ValueError, match="shapes"):
        compute_product(create_values(4, 5), create_values(6, 4))


def create_projection(hidden_size):
    """Return a projection, and its matrix in float64."""
    entries = np.random.default_rng(1).integers(0, 256, (hidden_size, 64), np.uint8)
    basis, triangle = np.linalg.qr(entries - 127.5)
    return orthonormalize_bytes(entries), basis * np.sign(triangle.diagonal())


@CODEC_CASES
@pytest.mark.parametrize("shape", [(1, 67), (5, 75), (7, 150), (32, 256), (250, 576)])
def test_projection_matches_that_of_the_decoded_tensor(name, shape):
    hand_offs, values = create_batch(name, shape)
    projection, matrix = create_projection(shape[1])
    assert_close(project_tokens(hand_offs, projection), values @ matrix)


@pytest.mark.parametrize("name", ["int8", "int6"])
@pytest.mark.parametrize("shape", [(15, 75), (70, 256)])
def test_projection_matches_the_decoder_on_duplicate_outliers_and_extreme_levels(shape, name):
    codec, generator = HandOffCodec(name, *shape), np.random.default_rng(0)
    record = np.zeros((), codec.record_type)
    outlier_count = len(record["outlier_indices"])
    indices = generator.integers(0, 2**32, outlier_count // 2)
    record["outlier_indices"] = generator.choice(indices, outlier_count)
    record["outlier_values"] = 1000 * create_values(outlier_count)
    record["scales"] = generator.integers(0x3F00, 0x4000, record["scales"].shape)
    levels = record[record.dtype.names[-1]].view(np.int8)
    levels[:] = generator.choice([-128, 127], levels.shape)
    projection, matrix = create_projection(shape[1])
    rows = project_tokens(codec.view_payloads([record.tobytes()]), projection)
    assert_close(rows, codec.decode([record.tobytes()]).numpy() @ matrix)


@CODEC_CASES
@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_projection_is_non_finite_only_for_the_token_with_a_non_finite_value(name, value):
    codec, values = HandOffCodec(name, 40, 128), create_values(1, 40, 128)
    values[0, 33, 70] = marker = 2.0**100
    [payload] = codec.encode(torch.from_numpy(values))
    halves = np.frombuffer(payload, "<u2").copy()
    marker_half, value_half = np.float32([marker, value]).view("<u2")[1::2]
    halves[np.flatnonzero(halves == marker_half)[0]] = value_half
    hand_offs = codec.view_payloads([halves.tobytes()])
    rows = project_tokens(hand_offs, create_projection(128)[0])
    assert np.flatnonzero(~np.isfinite(rows[0]).all(1)).tolist() == [33]
