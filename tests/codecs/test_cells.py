import numpy as np
import pytest
import torch

from stagewise.codecs import quantizer
from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.codecs.hand_off import HandOffCodec
from stagewise.codecs.rotation import BlockRotation
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout

pytestmark = pytest.mark.filterwarnings("error")

ALL_CODECS = ("float32", "bfloat16", *INTEGER_CODECS)
LAYOUT = create_layout(ModelConfig(), 1)


def create_values(*shape, seed=0):
    return torch.randn(shape, generator=torch.Generator().manual_seed(seed))


def find_mismatch(
    codec, payload, gradient, seed=0, uses_whole_blocks=True, error=0.0, prefix_block_count=None
):
    """Claim all coordinates of `gradient`, each off by `error` times its tolerance."""
    indices = np.arange(len(gradient))
    if not uses_whole_blocks:
        indices = indices[indices % codec.block_size < codec.code_count]
    rms = codec.measure_blocks(payload).astype(np.float64)
    tolerances = 2e-4 * rms[indices // codec.block_size] + 2e-6 * np.mean(rms**2) ** 0.5 + 1e-15
    errors = error * tolerances * np.random.default_rng(0).choice([-1, 1], len(indices))
    values = codec.sample_coordinates(gradient, seed, indices) + errors
    block_count = codec.block_count * uses_whole_blocks
    return codec.find_mismatch(
        payload, seed, indices, values, tolerances, block_count, prefix_block_count
    )


@pytest.mark.parametrize("name", ALL_CODECS)
@pytest.mark.parametrize("hidden_size", [8, 72, 128])
def test_honest_gradient_payload_matches(name, hidden_size):
    codec = GradientCodec(create_layout(ModelConfig(hidden_size=hidden_size), 1), name)
    dense = create_values(codec.block_count, codec.block_size)
    gradients = [dense * magnitude for magnitude in (0, 1e-42, 1e-22, 2e-18, 1, 1e17)]
    gradients += [dense * (dense > 2.5), dense**7, torch.ones_like(dense)]
    gradients.append(dense * torch.logspace(-30, 15, codec.block_count)[:, None])
    for seed, blocks in enumerate(gradients, 2**63):
        payload = codec.encode(blocks.view(-1), seed)
        assert find_mismatch(codec, payload, blocks.view(-1), seed, error=0.9) is None


@pytest.mark.parametrize("name", ALL_CODECS)
def test_single_coordinates_reveal_a_change_of_a_few_tolerances(name):
    codec, gradient = GradientCodec(LAYOUT, name), create_values(LAYOUT.parameter_count)
    change = 1e-3 * create_values(len(gradient), seed=1).sign()
    BlockRotation(codec.block_size, 0, change.device).invert_in_place(change)
    payload = codec.encode(gradient + change, 0)
    assert "does not encode" in find_mismatch(codec, payload, gradient, uses_whole_blocks=False)


@pytest.mark.parametrize("name", ALL_CODECS)
@pytest.mark.parametrize("factor", [0, 0.997, 1.003])
def test_rescaled_gradient_mismatches(name, factor):
    codec, gradient = GradientCodec(LAYOUT, name), create_values(LAYOUT.parameter_count)
    assert "does not encode" in find_mismatch(codec, codec.encode(gradient * factor, 0), gradient)


@pytest.mark.parametrize("bit_count", [2, 4, 8])
def test_inflated_step_mismatches(bit_count, monkeypatch):
    codec, gradient = (
        GradientCodec(LAYOUT, f"int{bit_count}"),
        create_values(LAYOUT.parameter_count),
    )
    with monkeypatch.context() as patch:
        steps = quantizer.GAUSSIAN_STEPS
        patch.setitem(steps, bit_count, 1.01 * steps[bit_count])
        payload = codec.encode(gradient, 0)
    assert "step at coordinate" in find_mismatch(codec, payload, gradient)


@pytest.mark.parametrize("name", ALL_CODECS)
def test_block_measure_estimates_the_rms(name):
    codec = GradientCodec(LAYOUT, name)
    blocks = create_values(codec.block_count, codec.block_size) ** 3
    blocks[0] = 0
    measured = codec.measure_blocks(codec.encode(blocks.view(-1), 0))
    assert measured.dtype == np.float32 and measured[0] == 0
    ratios = measured[1:] / blocks[1:].square().mean(1).sqrt().numpy()
    assert np.quantile(np.abs(ratios - 1), 0.95) < 0.3
    blocks[1, 0] = torch.inf
    assert not np.isfinite(codec.measure_blocks(codec.encode(blocks.view(-1), 0))[1])


@pytest.mark.parametrize("offset", [900, 2100, 2**32 - 1])
def test_invalid_scale_offset_is_non_finite(offset):
    codec = GradientCodec(LAYOUT, "int1")
    payload = offset.to_bytes(4, "little") + b"\1" * (codec.payload_size - 4)
    assert np.isnan(codec.measure_blocks(payload)).all()
    assert codec.find_mismatch(payload, 0, np.arange(1), np.zeros(1), np.ones(1), 0)


@pytest.mark.parametrize("name", ALL_CODECS)
def test_empty_sample_matches(name):
    codec, gradient = GradientCodec(LAYOUT, name), create_values(LAYOUT.parameter_count)
    values = codec.sample_coordinates(gradient, 0, np.arange(0))
    assert not codec.find_mismatch(codec.encode(gradient, 0), 0, np.arange(0), values, values, 0)


@pytest.mark.parametrize("name", ["float32", "bfloat16", "int8"])
@pytest.mark.parametrize("magnitude", [0, 1e-42, 1e-37, 1, 1e30])
@pytest.mark.parametrize("tail_exponent", [0, 1, 5])
def test_hand_off_cells_contain_the_exact_values(name, magnitude, tail_exponent):
    codec = HandOffCodec(name, 32, 72)
    values = create_values(9, 32, 72) ** tail_exponent * magnitude
    payloads = codec.encode(values)
    centers, radii = codec.decode_cells(payloads)
    assert np.array_equal(centers, codec.decode(payloads).numpy())
    assert (np.abs(values.numpy() - centers) <= radii).all()
    assert radii.max() <= float(values.abs().max()) / 250 + 2e-38


def test_inflated_hand_off_scale_does_not_widen_cells():
    codec, values = HandOffCodec("int8", 32, 64), create_values(1, 32, 64)
    payloads = codec.encode(values)
    record = np.frombuffer(payloads[0], codec.record_type).copy()[0]
    record["scales"] += 3 << 7
    record["levels"] = np.rint(record["levels"] / 8)
    record["levels"].flat[record["outlier_indices"]] = 127
    radii = codec.decode_cells([record.tobytes()])[1]
    assert (radii <= 1.02 * codec.decode_cells(payloads)[1]).all()


@pytest.mark.parametrize("has_duplicates", [False, True])
def test_outlier_inside_a_block_does_not_widen_cells(has_duplicates):
    codec, values = HandOffCodec("int8", 32, 64), create_values(1, 32, 64)
    record = np.frombuffer(codec.encode(values)[0], codec.record_type).copy()[0]
    record["scales"][0] += 10 << 7
    if has_duplicates:
        record["outlier_indices"], record["outlier_values"] = 100, 1e6
    assert codec.decode_cells([record.tobytes()])[1].max() < float(values.abs().max()) / 250


@pytest.mark.parametrize("name", ALL_CODECS)
@pytest.mark.parametrize("hidden_size", [8, 72, 128])
def test_prefix_of_a_payload_is_checked_without_the_rest(name, hidden_size):
    codec = GradientCodec(create_layout(ModelConfig(hidden_size=hidden_size), 1), name)
    gradient = create_values(codec.block_count * codec.block_size)
    assert codec.compute_prefix_size(codec.block_count) == codec.payload_size
    for count in (1, codec.block_count // 8, codec.block_count - 1):
        prefix = codec.encode(gradient, 0)[: codec.compute_prefix_size(count)]
        payload = prefix.ljust(codec.payload_size, b"\0")
        assert find_mismatch(codec, payload, gradient, prefix_block_count=count) is None
        assert find_mismatch(codec, payload, -gradient, prefix_block_count=count) is not None


@pytest.mark.parametrize("factor", [0.2, 1e-3, 0])
def test_capped_scale_matches_but_no_other(factor):
    layout = create_layout(ModelConfig(hidden_size=16), 1)
    codec, gradient = GradientCodec(layout, "int0.5"), create_values(layout.parameter_count)
    gradient.view(-1, 16)[:, :8] *= factor
    BlockRotation(16, 0, gradient.device).invert_in_place(gradient)
    assert find_mismatch(codec, codec.encode(gradient, 0), gradient, error=0.9) is None
    forged = GradientCodec(layout, "int0.5", max_scale_ratio=3).encode(gradient, 0)
    assert "scale at coordinate" in find_mismatch(codec, forged, gradient)
