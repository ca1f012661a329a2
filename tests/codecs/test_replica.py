import blake3
import numpy as np
import pytest
import torch

from stagewise.codecs.errors import CodecError
from stagewise.codecs.replica import ReplicaCodec, hash_weights
from stagewise.codecs.sparse_delta import OUTPUT_PROJECTION_FACTOR
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.model.parameters import Role
from stagewise.training.muon import OUTPUT_RATE_FRACTION

NAMES = ("float32", "int2", "int1", "int0.5")
LAYOUT = create_layout(ModelConfig(hidden_size=72), 0)


def create_weights(seed):
    return torch.randn(LAYOUT.parameter_count, generator=torch.Generator().manual_seed(seed))


@pytest.mark.parametrize("name", NAMES)
def test_replica_error_stays_bounded_while_the_master_moves(name):
    codec, weights = ReplicaCodec(LAYOUT, name), create_weights(0)
    replica = codec.create_replica(weights)
    drift = create_weights(1).clamp(-2, 2)
    for step in range(100):
        weights = weights + 1e-3 * (0.5 * drift + create_weights(2 + step))
        delta = codec.encode_delta(weights, replica)
        assert len(delta) == codec.delta_size
        replica = codec.apply_delta(replica, delta)
    assert (weights - replica).std() < 2.5e-3


@pytest.mark.parametrize("name", NAMES)
def test_replica_converges_to_a_constant_master(name):
    codec, weights, replica = ReplicaCodec(LAYOUT, name), create_weights(0), create_weights(1)
    for _ in range(60):
        replica = codec.apply_delta(replica, codec.encode_delta(weights, replica))
    assert (weights - replica).std() < 0.05


@pytest.mark.parametrize("name", NAMES)
def test_equal_weights_give_a_delta_without_effect(name):
    codec, weights = ReplicaCodec(LAYOUT, name), create_weights(0)
    assert torch.equal(codec.apply_delta(weights, codec.encode_delta(weights, weights)), weights)


@pytest.mark.parametrize("bit_count", [1, 2])
def test_delta_is_applied_as_the_format_specifies(bit_count):
    codec, replica = ReplicaCodec(LAYOUT, f"int{bit_count}"), create_weights(0)
    delta = codec.encode_delta(create_weights(1), replica)
    block_count, max_code = len(replica) // 72, 2**bit_count - 1
    scales = (np.frombuffer(delta, "<u2", block_count).astype(np.uint32) << 16).view(np.float32)
    groups = np.frombuffer(delta, np.uint8, offset=2 * block_count).reshape(-1, 1, 128 * bit_count)
    codes = (groups >> np.arange(0, 8, bit_count)[:, None]) & max_code
    levels = (2 * codes.ravel()[: len(replica)] - max_code).astype(np.float32)
    expected = replica.numpy() + levels * scales.repeat(72)
    assert codec.apply_delta(replica, delta).numpy().tobytes() == expected.tobytes()
    assert torch.equal(replica, create_weights(0))


@pytest.mark.parametrize("name", NAMES)
def test_full_replica_is_lossless_and_sizes_are_checked(name):
    codec, replica = ReplicaCodec(LAYOUT, name), create_weights(0)
    payload = codec.encode_full(replica)
    assert len(payload) == codec.full_size
    assert torch.equal(codec.decode_full(payload), replica)
    with pytest.raises(CodecError):
        codec.decode_full(payload[:-4])
    with pytest.raises(CodecError):
        codec.apply_delta(replica, bytes(codec.delta_size + 1))


def test_hash_is_blake3_of_the_float32_bytes():
    weights = create_weights(0)
    assert hash_weights(weights) == blake3.blake3(weights.numpy().tobytes()).hexdigest()


@pytest.mark.parametrize("hidden_size", [16, 72, 256])
def test_half_bit_delta_is_the_one_bit_delta_where_the_difference_is_largest(hidden_size):
    layout = create_layout(ModelConfig(hidden_size=hidden_size), 0)
    sparse, dense = ReplicaCodec(layout, "int0.5"), ReplicaCodec(layout, "int1")
    count = layout.parameter_count
    weights, replica = torch.linspace(9, 1, count) * (-1) ** torch.arange(count), torch.zeros(count)
    for name, values in layout.split(weights).items():
        if layout.parameters[name].role is Role.OUTPUT_PROJECTION:
            values /= OUTPUT_PROJECTION_FACTOR
    delta = sparse.encode_delta(weights, replica)
    result = sparse.apply_delta(replica, delta)
    expected = dense.apply_delta(replica, dense.encode_delta(weights, replica))
    end = int(result.nonzero()[-1]) + 1
    assert 0.4 * count < end < 0.6 * count and len(delta) < 0.6 * dense.delta_size
    assert torch.equal(result[:end], expected[:end])
    (imported,) = sparse.import_delta(delta, torch.device("cpu"))
    assert torch.equal(sparse.apply_with_torch(replica, imported, torch.empty(count)), result)
    assert len(sparse.apply_delta(replica, b"\xff" * len(delta))) == count


def test_half_bit_delta_keeps_output_projections_as_close_as_other_matrices():
    """Muon gives them smaller updates, so their errors are compared with those."""
    layout = create_layout(ModelConfig(), 1)
    codec, generator = ReplicaCodec(layout, "int0.5"), torch.Generator().manual_seed(0)
    roles = [parameter.role for parameter in layout.parameters.values()]
    is_output = torch.tensor([role is Role.OUTPUT_PROJECTION for role in roles])
    is_output = is_output.repeat_interleave(torch.tensor(layout.sizes))
    rates = torch.where(is_output, OUTPUT_RATE_FRACTION, 1)
    weights = replica = torch.zeros(layout.parameter_count)
    for _ in range(50):
        weights = weights + rates * torch.randn(len(rates), generator=generator)
        replica = codec.apply_delta(replica, codec.encode_delta(weights, replica))
    errors = (weights - replica) / rates
    assert errors[is_output].std() < 1.2 * errors[~is_output].std()


@pytest.mark.parametrize(("pass_count", "max_error"), [(1, 0.7), (2, 0.42)])
def test_half_bit_codec_applies_whole_passes_alike_on_each_path(pass_count, max_error):
    layout = create_layout(ModelConfig(), 1)
    codec, generator = ReplicaCodec(layout, "int0.5"), torch.Generator().manual_seed(0)
    weights, replica = torch.randn(2, layout.parameter_count, generator=generator)
    delta = codec.encode_delta(weights, replica, pass_count)
    assert len(delta) == codec.get_delta_size(pass_count)
    result = codec.apply_delta(replica, delta)
    assert (weights - result).std() < max_error * (weights - replica).std()
    imported = codec.import_delta(delta, torch.device("cpu"))
    assert torch.equal(codec.apply_deltas(replica, imported), result)
    assert torch.equal(codec.rebuild_range(replica, imported, 3000, 9000), result[3000:9000])
    codec.apply_delta_in_place(replica, delta, len(replica))
    assert torch.equal(replica, result)
    with pytest.raises(CodecError):
        codec.apply_delta(replica, bytes(codec.get_delta_size(3)))
