"""Passes over token chunks must equal passes over whole sequences."""

import pytest
import torch

from stagewise.codecs.chunks import ChunkCodecs
from stagewise.codecs.stage import StageCodecs
from stagewise.config import CompressionConfig, ModelConfig
from stagewise.model.chunk_operations import create_chunk_layout, list_chunk_keys
from stagewise.model.executor import StageExecutor
from stagewise.model.layout import create_layout

MODEL = ModelConfig(stage_count=3, layer_count=6, sequence_length=32)
CHUNK_COUNT = 4


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_chunk_passes_equal_sequence_passes(stage_index, dtype):
    torch.manual_seed(0)
    layout = create_layout(MODEL, stage_index)
    weights = 0.1 * torch.randn(layout.parameter_count)
    tokens, gradients = torch.randint(256, (1, 32)), torch.randn(1, 32, 64)
    inputs = tokens if layout.is_first else torch.randn(1, 32, 64)
    whole = StageExecutor(layout, dtype=dtype)
    chunked = StageExecutor(create_chunk_layout(layout, CHUNK_COUNT), dtype=dtype)
    chunked.enable_chunks(layout)
    whole.load_weights(weights)
    chunked.load_weights(weights)
    keys = list_chunk_keys([5], CHUNK_COUNT)
    columns = (tensor.chunk(CHUNK_COUNT, 1) for tensor in (inputs, tokens, gradients))
    chunks = list(zip(keys, *columns, strict=True))

    outputs = [chunked.run_forward([key], rows, labels) for key, rows, labels, _ in chunks]
    results = [chunked.run_backward([key], gradient) for key, _, _, gradient in chunks[::-1]]

    assert torch.equal(torch.cat(outputs, 1), whole.run_forward([5], inputs, tokens))
    expected = whole.run_backward([5], gradients)
    assert layout.is_first or torch.equal(torch.cat(results[::-1], 1), expected)
    torch.testing.assert_close(
        chunked.compute_weight_gradient(keys), whole.compute_weight_gradient([5])
    )


@pytest.mark.parametrize("name", ["int8", "bfloat16"])
def test_joined_payload_decodes_like_its_chunks(name):
    torch.manual_seed(0)
    layout = create_layout(MODEL, 1)
    compression = CompressionConfig(hand_off=name, chunk_count=CHUNK_COUNT)
    codecs = ChunkCodecs(layout, compression)
    chunks = codecs.codecs.encode_outputs(torch.randn(CHUNK_COUNT, 8, 64))

    joined = codecs.join_chunks(chunks)

    assert codecs.split_payload(joined) == chunks
    decoded = StageCodecs(layout, compression).decode_outputs([joined])
    assert torch.equal(decoded, codecs.codecs.decode_outputs(chunks).view(1, 32, 64))
