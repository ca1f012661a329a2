import numpy as np
import torch

from stagewise.codecs.hand_off import view_hand_offs
from stagewise.config import ModelConfig
from stagewise.detection.hand_offs import sketch
from stagewise.model.layout import create_layout


def test_large_tables_are_rounded_to_bfloat16(monkeypatch):
    layout = create_layout(ModelConfig(stage_count=1, layer_count=1), 0)
    replica = torch.randn(layout.parameter_count, generator=torch.manual_seed(0))
    exact = sketch.Sketcher(layout, replica, None)
    monkeypatch.setattr(sketch, "MIN_BFLOAT16_TABLE_BYTES", 0)
    rounded, tokens = sketch.Sketcher(layout, replica, None), np.arange(32).reshape(2, 16)
    expected = torch.from_numpy(exact.get_embeddings(tokens)).bfloat16().float()
    np.testing.assert_array_equal(rounded.get_embeddings(tokens), expected)
    inputs = torch.randn(expected.shape).numpy()
    references = (
        item.compute_label_references(view_hand_offs(inputs), inputs, tokens)
        for item in (rounded, exact)
    )
    for actual, expected in zip(*references, strict=True):
        assert 0 < np.linalg.norm(actual - expected) < 0.004 * np.linalg.norm(expected)
