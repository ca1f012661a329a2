import pytest

from stagewise.codecs.stage import StageCodecs
from stagewise.deployment.configuration.run_file import load_config
from stagewise.model.layout import create_layout
from stagewise.storage.footprint import estimate_payload_bytes, estimate_upload_bytes


def test_estimates_are_near_the_sizes_of_the_codecs():
    config = load_config(preset="home")
    layout, compression = create_layout(config.model, 1), config.compression
    codecs, parameter_count = StageCodecs(layout, compression), layout.parameter_count
    hand_off_count = config.model.sequence_length * config.model.hidden_size
    cases = [
        (compression.hand_off, hand_off_count, codecs.hand_off_size),
        (compression.weights, parameter_count, codecs.replica.delta_size),
    ]
    for name, value_count, size in cases:
        assert estimate_payload_bytes(name, value_count) == pytest.approx(size, rel=0.06), name
    for name in ("float32", "bfloat16", "int8", "int4", "int2", "int1", "int0.5"):
        size = codecs.get_gradient_codec(name).payload_size
        assert estimate_upload_bytes(name, layout) == pytest.approx(size, rel=0.06), name
