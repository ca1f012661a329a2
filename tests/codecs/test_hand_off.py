import numpy as np
import pytest
import torch

from stagewise.codecs.errors import CodecError
from stagewise.codecs.hand_off import HandOffCodec

NAMES = ("float32", "bfloat16", "int8", "int6")


def create_tensors(token_count=32, hidden_size=256):
    return torch.randn(3, token_count, hidden_size, generator=torch.Generator().manual_seed(0))


def round_trip(name, tensors):
    codec = HandOffCodec(name, *tensors.shape[1:])
    return codec.decode(codec.encode(tensors))


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("shape", [(32, 256), (64, 64), (7, 576), (5, 38)])
@pytest.mark.parametrize("magnitude", [1e-20, 1.0, 1e20])
def test_size_and_noise_match_the_declared_values(name, shape, magnitude):
    codec, tensors = HandOffCodec(name, *shape), create_tensors(*shape) * magnitude
    original = tensors.clone()
    payloads = codec.encode(tensors)
    assert [len(payload) for payload in payloads] == [codec.payload_size] * 3
    decoded = codec.decode(payloads)
    assert decoded.dtype == torch.float32
    error = (decoded - tensors).double().norm() / tensors.double().norm()
    assert error == pytest.approx(codec.relative_error, rel=0.2)
    assert torch.equal(tensors, original)


@pytest.mark.parametrize(("name", "max_error"), [("int8", 0.02), ("int6", 0.15)])
def test_massive_activations_do_not_add_noise_to_their_neighbours(name, max_error):
    tensors = create_tensors(32, 576)
    tensors[:, 0, [100, 260, 507]] = 4800.0
    assert (round_trip(name, tensors) - tensors).abs().max() < max_error


def test_update_of_a_fifth_of_a_step_survives_rounding():
    inputs = round_trip("int6", create_tensors(128, 576))
    updates = 0.7 * HandOffCodec("int6", 1, 1).relative_error * inputs.roll(1, 0)
    decoded = round_trip("int6", inputs + updates) - inputs
    assert (decoded * updates).sum() / updates.square().sum() == pytest.approx(1, abs=0.08)


def test_rotation_limits_the_noise_from_large_channels():
    tensors = create_tensors(32, 576)
    tensors[..., ::64] = 20
    errors = round_trip("int6", tensors) - tensors
    assert errors.norm() / tensors.norm() < HandOffCodec("int6", 1, 1).relative_error


@pytest.mark.parametrize(("update_size", "noise_factor"), [(0, 1), (0.1, 1), (0.5, 2.5), (9, 5)])
def test_noise_follows_the_update_and_is_known_from_the_payload(update_size, noise_factor):
    codec, tensors = HandOffCodec("int6", 32, 256), create_tensors()
    payloads = codec.encode(tensors, tensors + update_size * tensors.roll(1, 0), update_factor=5)
    error = (codec.decode(payloads) - tensors).std()
    assert error == pytest.approx(noise_factor * codec.relative_error, rel=0.1)
    predicted = np.square(codec.measure_dither(payloads, slice(None))).mean() ** 0.5
    assert error == pytest.approx(predicted, rel=0.01)


def test_errors_of_equal_tokens_average_out():
    tensors = create_tensors(1, 64).expand(3, 4096, 64)
    errors = round_trip("int6", tensors) - tensors
    assert errors.mean(1).std() < 2.5 * errors.std() / 4096**0.5


def test_operands_of_another_shape_are_refused():
    with pytest.raises(ValueError, match="operands have shape"):
        HandOffCodec("int6", 32, 256).encode(create_tensors(), create_tensors(31))


def test_dithering_has_no_offset_and_no_shrinkage():
    tensors = create_tensors(512, 576).abs()
    errors = round_trip("int6", tensors) - tensors
    assert errors.mean().abs() < 2e-4
    assert (errors * tensors).mean().abs() < 2e-4


def test_rounding_has_no_offset_and_no_shrinkage():
    tensors = create_tensors(128, 576).abs()
    errors = round_trip("int8", tensors) - tensors
    assert errors.mean().abs() < 5e-5
    assert (errors * tensors).mean().abs() < 5e-5


@pytest.mark.parametrize("name", NAMES)
def test_zeros_stay_zeros(name):
    tensors = create_tensors()
    tensors[0] = 0
    tensors[2, ::3] = 0
    if name != "int6":
        tensors[1, :, ::3] = 0
    assert not round_trip(name, tensors)[tensors == 0].any()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("value", [float("nan"), float("inf"), -float("inf")])
@pytest.mark.parametrize("token_count", [1, 32])
def test_non_finite_values_affect_only_their_microbatch(name, value, token_count):
    tensors = create_tensors()
    tensors[1, :token_count, 10:20] = value
    codec = HandOffCodec(name, *tensors.shape[1:])
    first, _, last = codec.encode(create_tensors())
    assert codec.encode(tensors) == [first, b"", last]


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("name", NAMES)
def test_arbitrary_bytes_decode_without_affecting_other_payloads(name):
    codec = HandOffCodec(name, 32, 256)
    valid = codec.encode(create_tensors())[0]
    arbitrary = [np.random.default_rng(0).bytes(codec.payload_size), b"\xff" * codec.payload_size]
    assert torch.equal(
        codec.decode([arbitrary[0], valid, arbitrary[1]])[1], codec.decode([valid])[0]
    )


@pytest.mark.parametrize("name", NAMES)
def test_wrong_sizes_are_refused_even_if_their_sum_is_right(name):
    codec = HandOffCodec(name, 4, 8)
    with pytest.raises(CodecError, match=f"expected {codec.payload_size}"):
        codec.decode([bytes(codec.payload_size - 4), bytes(codec.payload_size + 4)])


@pytest.mark.parametrize("name", NAMES)
def test_empty_batch_round_trips(name):
    assert round_trip(name, torch.empty(0, 4, 8)).shape == (0, 4, 8)


@pytest.mark.parametrize("name", NAMES)
@pytest.mark.parametrize("count", [1, 64])
@pytest.mark.parametrize("value", [0.0, 5.1e33, 5.2e33, 1.7e38, -1.7e38, 1.71e38, -3.38e38, 3.4e38])
def test_payload_is_empty_or_decodes_to_finite_values(name, count, value):
    codec = HandOffCodec(name, 4, 64)
    tensors = torch.linspace(-1, 1, 256).view(1, 4, 64)
    tensors[0, 2, :count] = value
    payloads = codec.encode(tensors)
    limit = {"float32": 3.5e38, "bfloat16": 3.39e38, "int6": 2**112}.get(name, 2**127)
    if abs(value) < limit:
        bound, largest = codec.measure_magnitude(payloads[0]), codec.decode(payloads).abs().max()
        assert largest <= bound <= (32 if name == "int6" else 1) * largest < np.inf
    else:
        assert payloads == [b""]


@pytest.mark.parametrize("name", NAMES)
def test_magnitude_of_a_non_finite_payload_is_not_finite(name):
    codec = HandOffCodec(name, 4, 64)
    assert np.isnan(codec.measure_magnitude(b"\xff" * codec.payload_size))
    assert not np.isfinite(codec.measure_magnitude(b"\x80\x7f" * (codec.payload_size // 2)))


@pytest.mark.parametrize("shape", [(32, 256), (7, 576), (5, 38), (1, 7)])
@pytest.mark.parametrize("distribution", ["gaussian", "ties", "constant", "one_large_token"])
def test_outliers_are_the_largest_values(shape, distribution):
    tensors = create_tensors(*shape)
    tensors = {
        "gaussian": tensors,
        "ties": tensors.round(),
        "constant": torch.ones_like(tensors),
        "one_large_token": tensors * torch.logspace(0, 20, shape[0])[:, None],
    }[distribution]
    codec = HandOffCodec("int8", *shape)
    for payload, values in zip(codec.encode(tensors), tensors.flatten(1).numpy(), strict=True):
        (record,) = np.frombuffer(payload, codec.record_type)
        indices = record["outlier_indices"]
        expected_indices = np.argsort(-np.abs(values), kind="stable")[: len(indices)]
        assert indices.tolist() == sorted(expected_indices)
        assert np.array_equal(record["outlier_values"], values[indices])
        assert not record["levels"].ravel()[indices].any()


@pytest.mark.parametrize("name", NAMES)
def test_unaligned_payload_decodes(name):
    codec = HandOffCodec(name, 32, 256)
    payload = codec.encode(create_tensors())[0]
    unaligned = memoryview(b"x" + payload)[1:]
    assert codec.measure_magnitude(unaligned) == codec.measure_magnitude(payload)
    assert torch.equal(codec.decode([unaligned]), codec.decode([payload]))


def test_outlier_indices_wrap_around_and_the_last_duplicate_wins():
    codec = HandOffCodec("int8", 4, 256)
    record = np.zeros(1, codec.record_type)
    record["outlier_indices"] = [1023, 7, 1024 + 7, 2**32 - 1024]
    record["outlier_values"] = [1, 2, 3, 4]
    values = codec.decode([record.tobytes()]).flatten()
    assert {int(index): values[index] for index in values.nonzero()} == {0: 4, 7: 3, 1023: 1}


@pytest.mark.parametrize("field", ["duplicate outlier", "wrapped outlier", "unused scale"])
def test_magnitude_ignores_fields_that_change_no_value(field):
    codec = HandOffCodec("int8", 16, 64)
    [payload] = codec.encode(torch.linspace(-1, 1, 1024).view(1, 16, 64))
    record = np.frombuffer(payload, codec.record_type).copy()[0]
    if field == "unused scale":
        record["scales"][5], record["levels"][5] = 0x5000, 0
    else:
        indices = record["outlier_indices"]
        indices[-1] = indices[-2] + 1024 * (field == "wrapped outlier")
        record["outlier_values"][-2] = 4e6
    assert codec.measure_magnitude(record.tobytes()) == 1
