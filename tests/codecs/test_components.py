"""An upload carries the leading component of each large matrix beside its codes."""

import numpy as np
import pytest
import torch

from stagewise.codecs import components, gradient
from stagewise.codecs.gradient import GradientCodec
from stagewise.config import ModelConfig
from stagewise.detection.uploads.magnitude import measure_upload
from stagewise.model.layout import create_layout
from stagewise.model.parameters import EMBEDDING_NAME
from stagewise.numerics import parallel
from stagewise.verifier.attempt.gradient_sum import sum_uploads

MODEL = ModelConfig(hidden_size=144, intermediate_size=203, head_count=2)
LAYOUT = create_layout(MODEL, 1)


def create_gradient(layout=LAYOUT, seed=0, component_rms=3.0):
    """Return unit noise plus a rank-1 term. Matrices with the same inputs share its direction."""
    generator = torch.Generator().manual_seed(seed)
    flat = torch.randn(layout.parameter_count, generator=generator)
    for values in layout.split(flat).values():
        if values.dim() == 2:
            direction = torch.arange(values.shape[1]).sin() * 2**0.5
            values += component_rms * torch.randn(len(values), 1, generator=generator) * direction
    return flat


@pytest.mark.parametrize("stage_index", [1, MODEL.stage_count - 1])
@pytest.mark.parametrize("name", ["int0.5", "int1.25", "int4"])
def test_leading_component_adds_no_noise(stage_index, name):
    layout = create_layout(MODEL, stage_index)
    codec, flat = GradientCodec(layout, name), create_gradient(layout)
    errors = codec.decode(codec.encode(flat, 1), 1) - flat
    for values in layout.split(errors).values():
        assert values.dim() == 1 or values.square().mean().sqrt() < 1.15 * codec.relative_error


def test_noise_averages_out_over_seeds():
    codec, flat = GradientCodec(LAYOUT, "int1"), create_gradient()
    mean = sum(codec.decode(codec.encode(flat, seed), seed) for seed in range(100)) / 100
    assert (mean - flat).square().mean().sqrt() < 1.15 * codec.relative_error / 100**0.5


def test_zero_rows_stay_zero():
    layout = create_layout(MODEL, 0)
    codec, flat = GradientCodec(layout, "int1"), create_gradient(layout)
    layout.split(flat)[EMBEDDING_NAME][::2] = 0
    assert not layout.split(codec.decode(codec.encode(flat, 0), 0))[EMBEDDING_NAME][::2].any()
    assert not codec.decode(codec.encode(torch.zeros_like(flat), 0), 0).any()


@pytest.mark.parametrize("exponent", [-130, -66, -61, -56, 0, 40, 44, 47, 58, 62])
def test_kernel_has_the_bytes_of_the_definition(monkeypatch, exponent):
    codec, flat = GradientCodec(LAYOUT, "int1.25"), create_gradient() * 2.0**exponent
    expected = codec.encode(flat, 5)
    assert bool(expected) == (exponent < 62)
    monkeypatch.setattr(components, "CHUNK_VALUE_COUNT", 5000)
    monkeypatch.setattr(gradient, "CPU_CHUNK_BLOCK_COUNT", 1024)
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(parallel, "get_thread_count", lambda: 3)
    assert codec.encode_with_torch(flat, 5) == codec.encode(flat, 5) == expected


@pytest.mark.parametrize("value", [float("nan"), float("inf")])
def test_non_finite_matrix_has_an_empty_payload(value):
    codec, flat = GradientCodec(LAYOUT, "int1"), create_gradient()
    flat[MODEL.hidden_size + 7] = value
    assert codec.encode(flat, 0) == codec.encode_with_torch(flat, 0) == b""


def test_sum_includes_the_components_of_each_upload():
    codecs = [GradientCodec(LAYOUT, name) for name in ("int1", "float32", "int3")]
    payloads = [codec.encode(create_gradient(seed=seed), 0) for seed, codec in enumerate(codecs)]
    uploads, factors = list(zip(codecs, payloads, strict=True)), np.float32([0.5, 1, 2])
    actual = sum_uploads(
        LAYOUT, [codec.create_decoder(data, 0) for codec, data in uploads], factors
    )
    expected = torch.from_numpy(factors) @ torch.stack(
        [codec.decode(data, 0) for codec, data in uploads]
    )
    torch.testing.assert_close(actual, expected, atol=1e-4, rtol=0)


@pytest.mark.parametrize("component_rms", [0, 3, 1e6])
def test_magnitude_includes_the_components(component_rms):
    codec, flat = GradientCodec(LAYOUT, "int1"), create_gradient(component_rms=component_rms)
    magnitude, flag = measure_upload(codec, LAYOUT, [b""], codec.encode(flat, 0))
    assert flag is None and magnitude == pytest.approx(float(flat.square().mean().sqrt()), rel=0.1)


@pytest.mark.parametrize("byte", [b"\x7f", b"\x80"])
def test_forged_components_are_finite_and_measured(byte):
    codec, (_, size) = GradientCodec(LAYOUT, "int1"), components.list_spans(LAYOUT)
    payload = bytes(codec.payload_size - size) + byte * size
    magnitude, _ = measure_upload(codec, LAYOUT, [b""], payload)
    expected = float(codec.decode(payload, 0).double().square().mean().sqrt())
    assert magnitude == pytest.approx(expected, rel=1e-6, abs=0) and 0 < magnitude < 2**64
