import numpy as np
import pytest
import torch

from stagewise.codecs.gradient import GradientCodec
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.numerics import parallel
from stagewise.verifier.attempt.gradient_sum import (
    compute_squared_norm,
    compute_upload_factors,
    sum_uploads,
)

LAYOUT = create_layout(ModelConfig(hidden_size=72), 15)


@pytest.mark.parametrize("thread_count", [1, 2, 7])
def test_sum_matches_the_decoded_uploads(monkeypatch, thread_count):
    monkeypatch.setattr(parallel, "PARALLEL_MIN_ELEMENTS", 0)
    monkeypatch.setattr(parallel, "get_thread_count", lambda: thread_count)
    decoders, expected = [], torch.zeros(LAYOUT.parameter_count)
    factors = np.array([0.5, 1, 2, 0.25, 4], np.float32)
    for seed, name in enumerate(("int0.5", "int2", "int8", "bfloat16", "float32")):
        codec, generator = GradientCodec(LAYOUT, name), torch.Generator().manual_seed(seed)
        payload = codec.encode(torch.randn(LAYOUT.parameter_count, generator=generator), seed)
        decoders.append(codec.create_decoder(payload, seed))
        expected += float(factors[seed]) * codec.decode(payload, seed)
    total = sum_uploads(LAYOUT, decoders, factors)
    assert torch.equal(total, expected)
    squared_norm = float(expected.square().sum())
    assert compute_squared_norm(LAYOUT, total) == pytest.approx(squared_norm, rel=1e-5)


def test_sum_of_no_uploads_is_zero():
    assert not sum_uploads(LAYOUT, [], compute_upload_factors([], [])).any()


@pytest.mark.parametrize("name", ["int0.5", "int2", "float32"])
def test_uploads_of_one_codec_are_not_weighted(name):
    assert compute_upload_factors([GradientCodec(LAYOUT, name)] * 3, [1, 7, 29]).tolist() == [1] * 3


def test_factors_lower_the_error_of_the_mean_gradient_and_keep_its_scale():
    generator, size = torch.Generator().manual_seed(0), LAYOUT.parameter_count
    codecs = [GradientCodec(LAYOUT, name) for name in ("int0.5", "int0.5", "int1", "int2")]
    counts, mean, decoders = [9, 11, 16, 24], 0.2 * torch.randn(size, generator=generator), []
    for seed, (codec, count) in enumerate(zip(codecs, counts, strict=True)):
        upload = count * mean + count**0.5 * torch.randn(size, generator=generator)
        decoders.append(codec.create_decoder(codec.encode(upload, seed), seed))
    weighted, plain = (
        sum_uploads(LAYOUT, decoders, factors) / sum(counts)
        for factors in (compute_upload_factors(codecs, counts), np.ones(4, np.float32))
    )
    assert (weighted - mean).norm() < 0.96 * (plain - mean).norm()
    assert float(weighted @ mean / (mean @ mean)) == pytest.approx(1, abs=0.02)
