import pytest
import torch

from stagewise.codecs.gradient import GradientCodec
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout
from stagewise.verifier.attempt import gradient_sum
from stagewise.verifier.attempt.gradient_sum import compute_squared_norm, sum_uploads

LAYOUT = create_layout(ModelConfig(hidden_size=72), 15)


@pytest.mark.parametrize("tile_size", [1000, gradient_sum.TILE_SIZE])
def test_sum_matches_the_decoded_uploads(monkeypatch, tile_size):
    monkeypatch.setattr(gradient_sum, "TILE_SIZE", tile_size)
    decoders, expected = [], torch.zeros(LAYOUT.parameter_count)
    for seed, name in enumerate(("int0.5", "int2", "int8", "bfloat16", "float32")):
        codec, generator = GradientCodec(LAYOUT, name), torch.Generator().manual_seed(seed)
        payload = codec.encode(torch.randn(LAYOUT.parameter_count, generator=generator), seed)
        decoders.append(codec.create_decoder(payload, seed))
        expected += codec.decode(payload, seed)
    total = sum_uploads(LAYOUT, decoders)
    assert torch.allclose(total, expected, atol=1e-5)
    squared_norm = float(expected.square().sum())
    assert compute_squared_norm(LAYOUT, total) == pytest.approx(squared_norm, rel=1e-5)


def test_sum_of_no_uploads_is_zero():
    assert not sum_uploads(LAYOUT, []).any()
