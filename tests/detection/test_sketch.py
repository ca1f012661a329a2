import numpy as np
import pytest
import torch

from stagewise.codecs.hand_off import HandOffCodec, view_hand_offs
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


@pytest.mark.parametrize("codec_name", ["float32", "int6"])
@pytest.mark.parametrize("hidden_size", [40, 192])
def test_label_references_match_their_definition(codec_name, hidden_size):
    model = ModelConfig(stage_count=1, layer_count=1, hidden_size=hidden_size, sequence_length=50)
    layout, generator = create_layout(model, 0), torch.manual_seed(0)
    replica = torch.randn(layout.parameter_count, generator=generator)
    sketcher = sketch.Sketcher(layout, replica, sketch.create_projection(layout, b"secret"))
    codec, tables = HandOffCodec(codec_name, 50, hidden_size), sketcher.tables
    payloads = codec.encode(torch.randn(3, 50, hidden_size, generator=generator))
    labels = torch.randint(model.vocabulary_size, (3, 50), generator=generator).numpy()
    encoded, inputs = codec.view_payloads(payloads), codec.decode(payloads).numpy()
    sketches = sketcher.project_rows(encoded)
    alignments, gradients = sketcher.compute_label_references(encoded, sketches, labels)

    rows = (tables.head[labels] - tables.mean_head_row) * tables.final_gain
    inverse_rms = (np.square(inputs).mean(2) + model.norm_epsilon) ** -0.5
    np.testing.assert_allclose(alignments, (rows * inputs).sum(2) * inverse_rms, atol=1e-4)
    expected = sketches * (alignments * inverse_rms / hidden_size)[..., None]
    expected -= sketcher.project_rows(view_hand_offs(rows))
    np.testing.assert_allclose(gradients, expected * inverse_rms[..., None] / 50, atol=1e-6)
    labels[2, 49] = model.vocabulary_size
    with pytest.raises(ValueError, match="outside the vocabulary"):
        sketcher.compute_label_references(encoded, sketches, labels)
