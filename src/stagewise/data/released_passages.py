"""Compares a source with data that is known only by the passage sample of release 0.5.0.

The hash function is that release's, and so a part of the stored format.
"""

import numpy as np
from blake3 import blake3

from stagewise.data.segments import KEY_COUNT, PASSAGE_SAMPLE_SIZE
from stagewise.data.sources import Source
from stagewise.protocol.data_records import ReleasedSample

MIN_PASSAGE_LENGTH, MAX_PASSAGE_LENGTH = 24, 64
CHUNK_TOKEN_COUNT = 1 << 16
MIN_CHUNK_COUNT, TARGET_PASSAGE_COUNT = 256, 128
"""The scan of a large source ends when it has reached both."""
_TOKEN_HASHES = np.frombuffer(blake3(b"passages").digest(8 << 16), "<u8")


def count_shared_passages(source: Source, sample: ReleasedSample) -> tuple[int, int]:
    """Returns how many of the compared passages of `source` are in `sample`, and their total."""
    sequence_length, trained = sample.sequence_length, sample.passage_hashes
    length = min(max(sequence_length // 2, MIN_PASSAGE_LENGTH), MAX_PASSAGE_LENGTH)
    length = min(length, sequence_length + 1)
    max_hash = np.uint64(trained[-1] if len(trained) == PASSAGE_SAMPLE_SIZE else KEY_COUNT - 1)
    chunks = [
        (shard.tokens, start)
        for shard in source.shards
        for start in range(0, len(shard.tokens) - length + 1, CHUNK_TOKEN_COUNT)
    ]
    compared: set[int] = set()
    for count, index in enumerate(np.random.RandomState(0).permutation(len(chunks))):
        if count >= MIN_CHUNK_COUNT and len(compared) >= TARGET_PASSAGE_COUNT:
            break
        tokens, start = chunks[index]
        hashes = _hash_passages(tokens[start : start + CHUNK_TOKEN_COUNT + length - 1], length)
        compared.update(hashes[hashes <= max_hash].tolist())
        if len(compared) > 2 * PASSAGE_SAMPLE_SIZE:
            compared = set(sorted(compared)[:PASSAGE_SAMPLE_SIZE])
            max_hash = np.uint64(max(compared))
    return len(compared.intersection(trained)), len(compared)


def _hash_passages(tokens: np.ndarray, length: int) -> np.ndarray:
    """The hash of a passage is the sum of the hashes of its pairs of adjacent tokens."""
    values, sums = _TOKEN_HASHES.take(tokens.astype(np.uint16)), np.zeros(len(tokens), np.uint64)
    np.cumsum(values[:-1] * values[1:].byteswap(), out=sums[1:])
    return sums[length - 1 :] - sums[: 1 - length]
