"""The lossless compression of results."""

import contextlib
import random

import pytest
import torch
import zstandard

from stagewise.codecs.errors import CodecError
from stagewise.codecs.hand_off import INTEGER_CODECS, HandOffCodec
from stagewise.codecs.residual import ResidualCodec
from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.layout import create_layout

SHAPE = (32, 256)
HAND_OFF = HandOffCodec("int8", *SHAPE)
CODEC = ResidualCodec(HAND_OFF)


def create_payloads(update_size: float, scale: float = 1.0) -> tuple[list[bytes], list[bytes]]:
    inputs, updates = torch.randn(2, 3, *SHAPE, generator=torch.Generator().manual_seed(0))
    return HAND_OFF.encode(scale * (inputs + update_size * updates)), HAND_OFF.encode(inputs)


@pytest.mark.parametrize(("update_size", "max_ratio"), [(0.03, 0.4), (0.2, 0.72), (100.0, 1.0)])
def test_size_falls_with_the_update(update_size, max_ratio):
    outputs, inputs = create_payloads(update_size)
    compressed = CODEC.compress(outputs, inputs)
    assert max(map(len, compressed)) < max_ratio * HAND_OFF.payload_size
    assert CODEC.decompress(compressed, inputs) == outputs


@pytest.mark.parametrize("scale", [0.0, 1e-40, 1e-3, 1e30])
def test_any_scale_is_restored(scale):
    outputs, inputs = create_payloads(0.1, scale)
    assert CODEC.decompress(CODEC.compress(outputs, inputs), inputs) == outputs
    assert CODEC.decompress(CODEC.compress(inputs, outputs), outputs) == inputs


@pytest.mark.parametrize("pattern", [b"\x01\x00", b"\x80\x7f", b"\xff\xff"])
def test_subnormal_and_non_finite_scales_are_restored(pattern):
    outputs, inputs = [pattern * (HAND_OFF.payload_size // 2)] * 3, create_payloads(0.1)[1]
    assert CODEC.decompress(CODEC.compress(outputs, inputs), inputs) == outputs
    assert CODEC.decompress(CODEC.compress(inputs, outputs), outputs) == inputs


def test_arbitrary_and_declined_payloads_are_restored():
    generator = random.Random(0)
    payload, *references = (generator.randbytes(HAND_OFF.payload_size) for _ in range(3))
    compressed = CODEC.compress([payload, b""], references)
    assert compressed[1] == b""
    assert CODEC.decompress(compressed, references) == [payload, b""]


def test_malformed_replies_are_refused():
    outputs, inputs = create_payloads(0.1)
    valid = CODEC.compress(outputs, inputs)[0]
    short, huge = (zstandard.compress(bytes(size)) for size in (100, 10**7))
    for payloads in ([], [valid, valid], [valid[:-1]], [valid + b"0"], [short], [huge], [b"\xff"]):
        with pytest.raises(CodecError):
            CODEC.decompress(payloads, inputs[:1])


def test_stream_padded_with_empty_blocks_is_refused():
    outputs, inputs = create_payloads(0.1)
    [valid], empty_block = CODEC.compress(outputs[:1], inputs[:1]), bytes(3)
    start = zstandard.frame_header_size(valid)
    padded = valid[:start] + empty_block * HAND_OFF.payload_size + valid[start:]
    assert len(zstandard.decompress(padded)) == HAND_OFF.payload_size
    with pytest.raises(CodecError, match="bytes, above"):
        CODEC.decompress([padded], inputs[:1])


@pytest.mark.parametrize("shape", [(1, 2), (3, 6), (7, 34), (512, 256)])
@pytest.mark.parametrize("name", INTEGER_CODECS)
def test_incompressible_payload_is_within_the_size_limit(shape, name):
    hand_off, generator = HandOffCodec(name, *shape), random.Random(0)
    codec = ResidualCodec(hand_off)
    payloads, references = ([generator.randbytes(hand_off.payload_size)] for _ in range(2))
    restored = codec.decompress(codec.compress(payloads, references), references)
    # Only the padding of a narrow payload can differ.
    size = hand_off.format.header_size + hand_off.format.level_count
    actual, expected = hand_off.view_payloads(restored + payloads).payloads[:, :size]
    assert actual.tobytes() == expected.tobytes()
    assert restored == payloads or (name != "int8" and shape[0] * shape[1] % 4)


@pytest.mark.parametrize(
    ("stage_index", "is_forward", "update_size", "max_bit_count"),
    [
        (1, True, 0.2, 4.0),
        (1, False, 0.05, 2.5),
        (1, False, 0.2, 3.8),
        (1, False, 1, 3.8),
        (0, True, 1, 5.2),
        (2, False, 1, 3.8),
    ],
)
def test_default_results_are_small(stage_index, is_forward, update_size, max_bit_count):
    model = ModelConfig(stage_count=3, layer_count=3, sequence_length=32, hidden_size=256)
    codecs = StageCodecs(create_layout(model, stage_index), CompressionConfig())
    values, updates = torch.randn(2, 1, *SHAPE, generator=torch.Generator().manual_seed(0))
    operands = codecs.hand_off.decode(references := codecs.hand_off.encode(values))
    results = operands + update_size * updates
    if stage_index != 1:
        operands, references = None, [b"token IDs" if is_forward else b""]
    encode_results = codecs.encode_outputs if is_forward else codecs.encode_input_gradients
    payloads = encode_results(results, operands)
    compressed = codecs.residual.compress(payloads, references)
    assert 8 * len(compressed[0]) / results.numel() < max_bit_count
    assert codecs.residual.decompress(compressed, references) == payloads


def test_losses_are_not_compressed():
    codec, losses, inputs = ResidualCodec(HAND_OFF, is_last=True), [bytes(128)], [b"input"]
    assert codec.compress(losses, inputs) == codec.decompress(losses, inputs) == losses


def test_each_omitted_bit_saves_one_bit_after_compression():
    inputs, updates = torch.randn(2, 1, *SHAPE, generator=torch.Generator().manual_seed(0))
    for name, bit_count in (("int8", 8), ("int6", 6)):
        hand_off = HandOffCodec(name, *SHAPE)
        codec, references = ResidualCodec(hand_off), hand_off.encode(inputs)
        compressed = codec.compress(outputs := hand_off.encode(inputs + 0.2 * updates), references)
        assert 8 * len(compressed[0]) / inputs.numel() < bit_count - 1.9
        assert codec.decompress(compressed, references) == outputs


@pytest.mark.parametrize("name", INTEGER_CODECS)
def test_damaged_frame_gives_a_payload_or_a_codec_error(name):
    hand_off, generator = HandOffCodec(name, 4, 64), random.Random(0)
    codec = ResidualCodec(hand_off)
    references = hand_off.encode(torch.linspace(-1, 1, 256).view(1, 4, 64))
    [valid] = codec.compress(references, references)
    for index in range(20 * len(valid)):
        damaged = bytearray(valid)
        damaged[index % len(valid)] = generator.randrange(256)
        with contextlib.suppress(CodecError):
            assert len(codec.decompress([bytes(damaged)], references)[0]) == hand_off.payload_size
