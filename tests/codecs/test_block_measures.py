"""The block RMS values on which a verifier's checks of an upload's magnitude rest."""

import numpy as np
import pytest
import torch

from stagewise.codecs.gradient import INTEGER_CODECS, GradientCodec
from stagewise.config import ModelConfig
from stagewise.model.layout import create_layout

pytestmark = pytest.mark.filterwarnings("error")

LAYOUT = create_layout(ModelConfig(), 1)


@pytest.mark.parametrize("name", ["float32", "bfloat16", *INTEGER_CODECS])
def test_block_measure_estimates_the_rms(name):
    codec, generator = GradientCodec(LAYOUT, name), torch.Generator().manual_seed(0)
    blocks = torch.randn(codec.block_count, codec.block_size, generator=generator) ** 3
    blocks[0] = 0
    measured = codec.measure_blocks(codec.encode(blocks.view(-1), 0))
    assert measured.dtype == np.float32 and measured[0] == 0
    ratios = measured[1:] / blocks[1:].square().mean(1).sqrt().numpy()
    assert np.quantile(np.abs(ratios - 1), 0.95) < 0.3


@pytest.mark.parametrize("offset", [1562, 2100, 2**32 - 1])
def test_invalid_scale_offset_is_non_finite(offset):
    codec = GradientCodec(LAYOUT, "int1")
    payload = offset.to_bytes(4, "little") + b"\1" * (codec.payload_size - 4)
    assert np.isnan(codec.measure_blocks(payload)).all()
