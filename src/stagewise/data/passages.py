"""Samples passages by their content, so that two layouts of the same text select the same ones.

A passage is a run of consecutive tokens at any offset. A sample has the lowest distinct hashes.
"""

import functools
from collections.abc import Iterable

import numpy as np
from blake3 import blake3

from stagewise.data.sources import Shard
from stagewise.protocol.records import PASSAGE_SAMPLE_SIZE

MIN_PASSAGE_LENGTH, MAX_PASSAGE_LENGTH = 24, 64
"""In between, a passage is half a sample, so that many fit into a held-out window."""
CHUNK_TOKEN_COUNT = 1 << 16
_TOKEN_HASHES = np.frombuffer(blake3(b"passages").digest(8 << 16), "<u8")


def sample_passages(
    training: Iterable[Shard], held_out: Iterable[list[Shard]], sequence_length: int
) -> tuple[tuple[int, ...], tuple[tuple[int, ...], ...]]:
    """Returns the sampled passages of `training`, and by source those that are only held out."""
    length = min(
        max(sequence_length // 2, MIN_PASSAGE_LENGTH), MAX_PASSAGE_LENGTH, sequence_length + 1
    )
    trained = _sample_shards(training, "training", length)
    others = (
        _merge_samples(trained, _sample_shards(item, "held-out", length)) for item in held_out
    )
    return tuple(trained.tolist()), tuple(
        tuple(np.setdiff1d(item, trained).tolist()) for item in others
    )


def _sample_shards(shards: Iterable[Shard], part_name: str, length: int) -> np.ndarray:
    sample = np.empty(0, np.uint64)
    for shard in shards:
        compute = functools.partial(_sample_tokens, shard.tokens, length)
        key = (part_name, len(shard.tokens), length)
        content = shard.file.compute_cached(compute, key) if shard.file else compute()
        sample = _merge_samples(sample, np.frombuffer(content, np.uint64))
    return sample


def _sample_tokens(tokens: np.ndarray, length: int) -> bytes:
    """The hash of a passage is the sum of the hashes of its pairs of adjacent tokens."""
    sample = np.empty(0, np.uint64)
    for start in range(0, len(tokens) - length + 1, CHUNK_TOKEN_COUNT):
        chunk = tokens[start : start + CHUNK_TOKEN_COUNT + length - 1]
        values = _TOKEN_HASHES.take(chunk.astype(np.uint16))
        sums = np.zeros(len(chunk), np.uint64)
        np.cumsum(values[:-1] * values[1:].byteswap(), out=sums[1:])
        sample = _merge_samples(sample, sums[length - 1 :] - sums[: 1 - length])
    return sample.tobytes()


def _merge_samples(sample: np.ndarray, hashes: np.ndarray) -> np.ndarray:
    if len(sample) == PASSAGE_SAMPLE_SIZE:
        hashes = hashes[hashes < sample[-1]]
    if not len(hashes):
        return sample
    values = np.sort(np.concatenate((sample, hashes)))  # `np.unique` is many times slower.
    return values[np.append(True, values[1:] != values[:-1])][:PASSAGE_SAMPLE_SIZE]
