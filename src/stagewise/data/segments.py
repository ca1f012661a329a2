"""Cuts tokens into segments, and gives each a key that depends only on its content.

A segment is a document. A long document, or a file without document boundaries, is cut after the
passages that have the highest hashes (content-defined chunking). So equal text gives equal segments
at any offset of any file, and an edit changes only the segments around it.

Ledgers store keys and passage hashes, and the held-out part of a run follows from them. A change
of any hash or cut therefore needs a new `SplitRule`.
"""

import functools
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from blake3 import blake3

from stagewise.data.sources import Shard

KEY_COUNT = 1 << 64
PASSAGE_LENGTH = 32
"""A passage is a run of this many tokens, at any offset."""
PASSAGE_SAMPLE_SIZE = 4096
MAX_LENGTH_FACTOR = 4
"""A segment has at most this many times `min_length` tokens, and a shorter document is not cut."""
CHUNK_TOKEN_COUNT = 1 << 18
SEGMENT_DTYPE = np.dtype(
    [("shard_index", "<i4"), ("start", "<i8"), ("stop", "<i8"), ("key", "<u8"), ("is_whole", "?")]
)
"""`is_whole` is true for a complete document."""
_TOKEN_HASHES = np.frombuffer(blake3(b"segments").digest(8 << 16), "<u8")


class Scan(NamedTuple):
    """The result of one pass over some tokens."""

    segments: np.ndarray
    """Those whose keys are below `key_limit`, in the order of the files."""
    passage_hashes: np.ndarray
    """The lowest distinct ones. The overlap of two such samples estimates that of their corpora."""
    key_limit: int


def compute_key_limit(fraction: float) -> int:
    return min(int(fraction * KEY_COUNT), KEY_COUNT - 1)


def scan_shards(
    shards: Sequence[Shard], split_length: int, key_limit: int, sample_length: int = 0
) -> Scan:
    """Reads each large file only once on a machine. Cuts no conversation of `sample_length`."""
    parts, sample = [], np.empty(0, np.uint64)
    for shard_index, shard in enumerate(shards):
        min_length = max(split_length, sample_length * shard.packs_documents)
        compute = functools.partial(_scan_shard, shard, min_length, key_limit)
        cache_key = ("scan", shard.content_hash, min_length, key_limit)
        content = shard.file.compute_cached(compute, cache_key) if shard.file else compute()
        segments, hashes = msgspec.msgpack.decode(content)
        parts.append(np.frombuffer(segments, SEGMENT_DTYPE).copy())
        parts[-1]["shard_index"] = shard_index
        sample = _merge_samples(sample, np.frombuffer(hashes, np.uint64))
    return Scan(np.concatenate(parts), sample, key_limit)


def select_distinct_segments(segments: np.ndarray) -> np.ndarray:
    """Returns one segment for each key, in the order of the keys."""
    return segments[np.unique(segments["key"], return_index=True)[1]]


def _scan_shard(shard: Shard, min_length: int, key_limit: int) -> bytes:
    """Each chunk starts at a cut, so the result is independent of `CHUNK_TOKEN_COUNT`."""
    token_count, start = len(shard.tokens), 0
    chunk_length = max(CHUNK_TOKEN_COUNT, 4 * MAX_LENGTH_FACTOR * min_length)
    content = bytearray()
    sample = np.empty(0, np.uint64)
    # New arrays of this size would cause page faults in every chunk.
    buffer_length = min(token_count, chunk_length + min_length + PASSAGE_LENGTH)
    buffers = np.zeros((3, buffer_length), np.uint64)
    while start < token_count:
        stop = min(start + chunk_length, token_count)
        origin = max(0, start - min_length - PASSAGE_LENGTH)
        values, sums, passage_hashes = hash_chunk(shard.tokens[origin:stop], buffers)
        is_candidate = passage_hashes >= KEY_COUNT - KEY_COUNT // min_length
        candidates = np.flatnonzero(is_candidate) + origin + PASSAGE_LENGTH
        boundaries = shard.find_document_boundaries(origin, stop)
        cuts = _select_cuts(candidates, boundaries, start, stop, min_length)
        segments = np.zeros(len(cuts) - 1, SEGMENT_DTYPE)
        segments["start"], segments["stop"] = cuts[:-1], cuts[1:]
        first, last = cuts[:-1] - origin, cuts[1:] - origin - 1
        segments["key"] = values[first] + sums[last] - sums[first]
        is_boundary = boundaries[boundaries.searchsorted(cuts)] == cuts
        segments["is_whole"] = is_boundary[:-1] & is_boundary[1:]
        content += segments[segments["key"] < key_limit].tobytes()
        sample = _merge_samples(sample, passage_hashes)
        start = int(cuts[-1])
    return msgspec.msgpack.encode((content, sample.tobytes()))


def hash_chunk(
    tokens: np.ndarray, buffers: np.ndarray, passage_length: int = PASSAGE_LENGTH
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Returns the hashes of the tokens, of the chunk's prefixes, and of its passages.

    The hash of a range is the sum of the hashes of its pairs of adjacent tokens.
    """
    values, sums, scratch = buffers[:, : len(tokens)]
    scratch[:] = tokens.astype(np.uint16, copy=False)
    _TOKEN_HASHES.take(scratch.view(np.int64), out=values, mode="wrap")
    scratch[:] = values.view(">u8")
    scratch[1:] *= values[:-1]
    np.cumsum(scratch[1:], out=sums[1:])
    ends = sums[passage_length - 1 :]
    return values, sums, np.subtract(ends, sums[: len(ends)], out=scratch[: len(ends)])


def _select_cuts(
    candidates: np.ndarray, boundaries: np.ndarray, start: int, stop: int, min_length: int
) -> np.ndarray:
    """Returns the cuts from `start`, which is one, up to `stop`."""
    max_length = MAX_LENGTH_FACTOR * min_length
    end_indices = boundaries.searchsorted(candidates)
    document_starts = boundaries[end_indices - 1]
    is_eligible = (boundaries[end_indices] - document_starts > max_length) & (
        candidates - document_starts >= PASSAGE_LENGTH
    )
    candidates, document_starts = candidates[is_eligible], document_starts[is_eligible]
    # The distance from the previous cut, not candidate, would depend on all earlier tokens.
    distances = np.minimum(np.diff(candidates, prepend=0), candidates - document_starts)
    cuts = np.union1d(candidates[distances >= min_length], boundaries)
    cuts = np.append(start, cuts[(cuts > start) & (cuts <= stop)])
    ends = np.append(cuts[1:], stop)
    counts = np.maximum(1, -((cuts - ends) // max_length))
    ordinals = np.arange(counts.sum()) - np.repeat(counts.cumsum() - counts, counts)
    return np.repeat(cuts, counts) + ordinals * max_length


def _merge_samples(sample: np.ndarray, hashes: np.ndarray) -> np.ndarray:
    if len(sample) == PASSAGE_SAMPLE_SIZE:
        hashes = hashes[hashes < sample[-1]]
    if not len(hashes):
        return sample
    values = np.sort(np.concatenate((sample, hashes)))  # `np.unique` is many times slower.
    return values[np.append(True, values[1:] != values[:-1])][:PASSAGE_SAMPLE_SIZE]
