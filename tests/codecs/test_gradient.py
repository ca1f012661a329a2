import numpy as np
import pytest
import torch

from stagewise.codecs.errors import CodecError
from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.model.parameters import EMBEDDING_NAME

ALL_CODECS = ("float32", "bfloat16", *INTEGER_CODECS)
LAYOUT = create_layout(ModelConfig(), 0)


def create_gradient(layout=LAYOUT):
    return torch.randn(layout.parameter_count, generator=torch.Generator().manual_seed(0))


def round_trip(codec, gradient, seed=0):
    return codec.decode(codec.encode(gradient, seed), seed)


def compute_relative_error(actual, expected):
    return float((actual.double() - expected).norm() / expected.double().norm())


@pytest.mark.parametrize("name", ALL_CODECS)
@pytest.mark.parametrize("hidden_size", [64, 72, 256])
@pytest.mark.parametrize("tail_exponent", [1, 3])
def test_size_and_noise_match_the_declared_values(name, hidden_size, tail_exponent):
    layout = create_layout(ModelConfig(hidden_size=hidden_size, intermediate_size=101), 15)
    codec, gradient = GradientCodec(layout, name), create_gradient(layout) ** tail_exponent
    original = gradient.clone()
    payload = codec.encode(gradient, 7)
    assert type(payload) is bytes and len(payload) == codec.payload_size
    error = compute_relative_error(codec.decode(payload, 7), gradient)
    assert error == pytest.approx(codec.relative_error, rel=0.15)
    assert torch.equal(gradient, original)


@pytest.mark.parametrize("hidden_size", [8, 136])
def test_blocks_that_are_shorter_than_a_vector_are_decoded(hidden_size):
    layout = create_layout(ModelConfig(hidden_size=hidden_size, head_count=2), 15)
    codec, gradient = GradientCodec(layout, "int8"), create_gradient(layout)
    assert codec.block_size == 8
    assert compute_relative_error(round_trip(codec, gradient), gradient) < 2 * codec.relative_error


@pytest.mark.parametrize("name", INTEGER_CODECS)
@pytest.mark.parametrize("is_sparse", [False, True])
def test_noise_averages_out_over_seeds(name, is_sparse):
    layout = create_layout(ModelConfig(intermediate_size=8), 1)
    codec, gradient = GradientCodec(layout, name), create_gradient(layout)
    if is_sparse:
        gradient[torch.arange(len(gradient)) % 64 >= 2] = 0
    seed_count = 200
    mean = sum(round_trip(codec, gradient, seed) for seed in range(seed_count)) / seed_count
    assert compute_relative_error(mean, gradient) < 1.3 * codec.relative_error / seed_count**0.5


@pytest.mark.parametrize("hidden_size", [64, 72, 128])
@pytest.mark.parametrize("second_value", [0.002, 0.03, 0.5])
def test_value_beside_a_dominant_one_is_unbiased(hidden_size, second_value):
    """With Hadamard transforms alone, 0.002 decodes to between 0.02 and 0.04 on average."""
    layout = create_layout(ModelConfig(hidden_size=hidden_size, intermediate_size=1), 1)
    codec, gradient = GradientCodec(layout, "int1"), torch.zeros(layout.parameter_count)
    rows = gradient.view(-1, hidden_size)
    columns = torch.rand(rows.shape, generator=torch.Generator().manual_seed(0)).argsort()[:, :2]
    rows.scatter_(1, columns, torch.tensor([1, second_value]).expand_as(columns))
    mean = sum(round_trip(codec, gradient, seed) for seed in range(200)) / 200
    actual = mean.view_as(rows).gather(1, columns).mean(0).tolist()
    assert actual == pytest.approx([1, second_value], abs=0.002)


def test_errors_of_different_seeds_share_no_direction():
    """With one dominant column, the error of another column is a pattern of signs over the rows."""
    codec, gradient = GradientCodec(LAYOUT, "int1"), torch.zeros(LAYOUT.parameter_count)
    gradient.view(-1, 64)[:, 0] = 1
    errors = [codec.decode(codec.encode(gradient, seed), seed)[1::64] for seed in range(8)]
    assert np.abs(np.triu(np.corrcoef(errors), 1)).max() < 0.2


def test_identical_rows_get_independent_noise():
    row = create_gradient()[:64]
    gradient = row.repeat(LAYOUT.parameter_count // 64)
    rows = round_trip(GradientCodec(LAYOUT, "int1"), gradient).view(-1, 64)
    assert compute_relative_error(rows.mean(0), row) < 0.06


@pytest.mark.parametrize("name", ALL_CODECS)
def test_unused_embedding_rows_stay_zero(name):
    gradient, codec = create_gradient(), GradientCodec(LAYOUT, name)
    LAYOUT.split(gradient)[EMBEDDING_NAME][::2] = 0
    assert not LAYOUT.split(round_trip(codec, gradient))[EMBEDDING_NAME][::2].any()
    assert not round_trip(codec, torch.zeros_like(gradient)).any()


@pytest.mark.parametrize("name", INTEGER_CODECS)
@pytest.mark.parametrize("magnitude", [1e-9, 1.0, 1e12])
def test_small_tensor_keeps_its_precision_beside_a_large_one(name, magnitude):
    gradient, codec = create_gradient() * magnitude, GradientCodec(LAYOUT, name)
    gradient[:4096] *= 1e-7
    error = compute_relative_error(round_trip(codec, gradient)[:4096], gradient[:4096])
    assert error < 1.2 * codec.relative_error


@pytest.mark.parametrize("name", ALL_CODECS)
@pytest.mark.parametrize("value", [float("nan"), float("inf"), -float("inf")])
def test_non_finite_gradient_has_an_empty_payload(name, value):
    gradient = create_gradient()
    gradient[1000] = value
    assert GradientCodec(LAYOUT, name).encode(gradient, 0) == b""


@pytest.mark.parametrize("name", ALL_CODECS)
@pytest.mark.parametrize("magnitude", [1.8e19, 1.9e19, 3.38e38, 3.4e38])
def test_payload_is_empty_or_decodes_to_finite_values(name, magnitude):
    codec = GradientCodec(LAYOUT, name)
    payload = codec.encode(create_gradient().sign() * magnitude, 0)
    assert bool(payload) == (magnitude < {"float32": 3.5e38, "bfloat16": 3.39e38}.get(name, 2**64))
    assert not payload or codec.decode(payload, 0).isfinite().all()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", ALL_CODECS)
def test_arbitrary_bytes_decode_and_a_wrong_size_is_refused(name):
    codec = GradientCodec(LAYOUT, name)
    for payload in (
        np.random.default_rng(0).bytes(codec.payload_size),
        b"\xff" * codec.payload_size,
    ):
        assert codec.decode(payload, 2**64 - 1).shape == (LAYOUT.parameter_count,)
    for size in (0, codec.payload_size - 1, codec.payload_size + 1):
        with pytest.raises(CodecError, match=f"has {size} bytes"):
            codec.decode(bytes(size), 0)


@pytest.mark.parametrize("name", ALL_CODECS)
@pytest.mark.parametrize("hidden_size", [8, 12, 72, 136, 200])
def test_ranges_decode_to_the_values_of_the_whole_payload(name, hidden_size):
    layout = create_layout(ModelConfig(hidden_size=hidden_size, head_count=2), 1)
    codec, gradient = GradientCodec(layout, name), create_gradient(layout)
    payload = codec.encode(gradient, 3)
    expected = codec.decode(payload, 3)
    assert compute_relative_error(expected, gradient) <= 1.2 * codec.relative_error
    decoder = codec.create_decoder(payload, 3)
    actual = torch.empty_like(gradient)
    for start in range(0, len(gradient), 2501):
        decoder.decode_range(start, actual[start : start + 2501].numpy())
    assert torch.equal(actual, expected)


@pytest.mark.parametrize(("start", "count"), [(-1, 64), (LAYOUT.parameter_count - 63, 64)])
def test_invalid_range_is_refused(start, count):
    codec = GradientCodec(LAYOUT, "int2")
    decoder = codec.create_decoder(bytes(codec.payload_size), 0)
    with pytest.raises(ValueError, match=f"is not a range of {LAYOUT.parameter_count} values"):
        decoder.decode_range(start, np.empty(count, np.float32))


@pytest.mark.parametrize("name", ["float32", "int8", "int1", "int0.5"])
@pytest.mark.parametrize("columns", [slice(0, 64), slice(100, 228), slice(320, 384)])
def test_decoded_columns_equal_those_of_the_whole_gradient(name, columns):
    layout = create_layout(ModelConfig(hidden_size=384), 1)
    codec = GradientCodec(layout, name)
    payload = codec.encode(torch.randn(layout.parameter_count), 1)
    expected = codec.decode(payload, 1).view(-1, 384)[3:503, columns]
    actual = codec.create_decoder(payload, 1).decode_columns(3 * 384, (500, 384), columns)
    assert torch.equal(torch.from_numpy(actual), expected)
