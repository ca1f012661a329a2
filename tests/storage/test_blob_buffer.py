"""The assembly of a blob from chunks."""

import random

import pytest

from stagewise.storage import blob_buffer


@pytest.mark.parametrize("chunk_count", [0, 1, 3, 4, 50])
def test_content_is_the_concatenation_of_the_chunks(monkeypatch, chunk_count):
    monkeypatch.setattr(blob_buffer, "MIN_MAPPED_BYTES", 4096)
    generator = random.Random(0)
    chunks = [*(generator.randbytes(1300) for _ in range(chunk_count)), b""]
    buffer = blob_buffer.BlobBuffer()
    for chunk in chunks:
        buffer.append_chunk(chunk)
    assert buffer.get_content() == b"".join(chunks)
