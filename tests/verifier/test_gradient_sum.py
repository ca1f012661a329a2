from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

from stagewise.codecs.gradient import GradientCodec
from stagewise.config import ModelConfig
from stagewise.model.layout import HEAD_NAME, create_layout
from stagewise.verification.checksum_gradients import GradientSketcher, create_grid, create_reader
from stagewise.verification.checksum_hand_offs import Probes
from stagewise.verifier import gradient_sum
from stagewise.verifier.gradient_sum import GradientSum, create_upload_reader

LAYOUT = create_layout(ModelConfig(hidden_size=72), 15)
CODEC_NAMES = ("int0.5", "int2", "int8", "bfloat16", "float32")


@pytest.fixture
def uploads():
    """Pairs of a decoder and the values that it decodes."""
    result = []
    for seed, name in enumerate(CODEC_NAMES):
        codec, generator = GradientCodec(LAYOUT, name), torch.Generator().manual_seed(seed)
        payload = codec.encode(torch.randn(LAYOUT.parameter_count, generator=generator), seed)
        result.append((codec.create_decoder(payload, seed), codec.decode(payload, seed)))
    return result


@pytest.fixture
def total():
    total = GradientSum(LAYOUT)
    total.tensor.fill_(float("nan"))
    return total


def test_concurrent_scans_measure_and_sum_their_uploads(uploads, total):
    weights, grid = torch.ones(LAYOUT.parameter_count), create_grid(LAYOUT)
    factors = np.ones(grid.block_count, np.float32)
    sketcher = GradientSketcher(LAYOUT, weights, Probes(LAYOUT, weights, seed=0), factors)

    def read_upload(upload):
        actual = sketcher.sketch_gradient(create_upload_reader(upload[0], total))
        expected = sketcher.sketch_gradient(create_reader(upload[1]))
        np.testing.assert_equal(actual, expected)

    with ThreadPoolExecutor(len(uploads)) as pool:
        list(pool.map(read_upload, uploads))
    expected = sum(values for _, values in uploads)
    assert torch.allclose(total.tensor, expected, atol=1e-5)
    assert total.compute_squared_norm() == pytest.approx(float(expected.square().sum()), rel=1e-5)


def test_clipped_tensors_are_scaled(uploads, total, monkeypatch):
    monkeypatch.setattr(gradient_sum, "TILE_SIZE", 1000)
    scales = [{HEAD_NAME: 0.25}, {}, {}, {}, {}]
    total.assign_uploads([(pair[0], item) for pair, item in zip(uploads, scales, strict=True)])
    LAYOUT.split(uploads[0][1])[HEAD_NAME].mul_(0.25)
    assert torch.allclose(total.tensor, sum(values for _, values in uploads), atol=1e-5)


def test_sum_of_no_uploads_is_zero(total):
    total.assign_uploads([])
    assert not total.tensor.any()
