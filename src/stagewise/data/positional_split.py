"""Splits a source by the positions of its tokens, which is safe only while no token changes.

These rules serve the default corpus, and the sources on which a release up to 0.5.0 has trained.
They are part of the stored format: they give the sample IDs in those ledgers their meaning.

- `every_tail` holds out the end of every file.
- `tail` skips some of the files whose share is less than a window.
- `text_windows` holds out short documents whole, and single windows of long ones.
"""

import bisect
import functools
from typing import NamedTuple

import numpy as np
from blake3 import blake3

from stagewise.data.sources import Shard
from stagewise.data.windows import Windows
from stagewise.protocol.data_records import Split

PREFIX_TOKEN_COUNT = 1024
HASH_BIT_COUNT = 48
GOLDEN_RATIO = 1.618033988749895
"""The fractional parts of its multiples spread the held-out windows evenly, at any fraction."""
FRACTION_COUNT = 1 << 24
"""The resolution of the search for the smallest fraction that holds out a window."""


class ShardSplit(NamedTuple):
    """Arrays of tokens. No window spans two of them."""

    training: list[np.ndarray]
    held_out: list[np.ndarray]


def split_by_position(
    shards: list[Shard], sequence_length: int, split: Split
) -> tuple[Windows, Windows]:
    """Returns the training windows and the held-out windows."""
    pairs = list(zip(shards, _split_shards(shards, sequence_length, split), strict=True))
    training = [(shard, tokens) for shard, parts in pairs for tokens in parts.training]
    held_out = [(shard, tokens) for shard, parts in pairs for tokens in parts.held_out]
    return (
        Windows.from_arrays(training, sequence_length),
        Windows.from_arrays(held_out, sequence_length),
    )


def _split_shards(shards: list[Shard], sequence_length: int, split: Split) -> list[ShardSplit]:
    if split.rule == "text_windows":
        parts = _split_text(shards[0], split.fraction, split.length)
        if split.length <= sequence_length:
            parts = ShardSplit(*([np.concatenate(arrays)] for arrays in parts))
        return [parts]
    selected = _select_held_out_files(shards, split.fraction, split.length)
    return [
        _split_end(shard.tokens, split.fraction, split.length)
        if index in selected or split.rule == "every_tail"
        else ShardSplit([shard.tokens], [])
        for index, shard in enumerate(shards)
    ]


def _select_held_out_files(shards: list[Shard], fraction: float, window_length: int) -> set[int]:
    """A file whose share is less than a window holds one out with a lower probability."""
    thresholds = {
        index: _hash_prefix(shard.tokens) / 2**HASH_BIT_COUNT * window_length / len(shard.tokens)
        for index, shard in enumerate(shards)
        if len(shard.tokens) >= 2 * window_length
    }
    limit = max(fraction, min(thresholds.values(), default=0))
    return {index for index, threshold in thresholds.items() if threshold <= limit}


def _split_text(shard: Shard, fraction: float, window_length: int) -> ShardSplit:
    split_documents = functools.partial(_split_documents, _list_documents(shard), window_length)

    def has_window(arrays: list[np.ndarray]) -> bool:
        return any(len(tokens) >= window_length for tokens in arrays)

    split = split_documents(fraction)
    if fraction and not has_window(split.held_out):
        # The held-out parts are nested, so every fraction that gives a window includes this one.
        index = bisect.bisect_left(
            range(FRACTION_COUNT),
            True,
            key=lambda index: has_window(split_documents(index / FRACTION_COUNT).held_out),
        )
        split = split_documents(index / FRACTION_COUNT)
    if not has_window(split.training):
        return _split_end(shard.tokens, fraction, window_length)
    # A run drops its partial window at the start, so that it keeps its last end token.
    runs = [run[(len(run) - 1) % (window_length - 1) :] for run in split.training]
    return ShardSplit(runs, split.held_out)


def _split_end(tokens: np.ndarray, fraction: float, window_length: int) -> ShardSplit:
    held_out_count = round(len(tokens) * fraction)
    if fraction > 0 and len(tokens) >= 2 * window_length:
        held_out_count = max(held_out_count, window_length)
    boundary = len(tokens) - held_out_count
    return ShardSplit([tokens[:boundary]], [tokens[boundary:]])


def _split_documents(
    documents: list[np.ndarray], window_length: int, fraction: float
) -> ShardSplit:
    """Holds out short documents whole, and windows of long ones. The last has the end token."""
    empty = documents[0][:0]
    training_runs, whole_documents, ranges = [[empty]], [empty], []
    for document in documents:
        rounding = _hash_prefix(document) / 2**HASH_BIT_COUNT
        if len(document) < 3 * window_length:
            (whole_documents if fraction + rounding >= 1 else training_runs[-1]).append(document)
            continue
        count, end = len(document) // window_length, 0
        is_held_out = (rounding + np.arange(count) * GOLDEN_RATIO) % 1 < fraction
        for index in np.flatnonzero(is_held_out).tolist():
            start = index * window_length if index < count - 1 else len(document) - window_length
            training_runs[-1].append(document[end:start])
            training_runs.append([empty])
            ranges.append(document[start : (end := start + window_length)])
        training_runs[-1].append(document[end:])
    training = list(map(np.concatenate, training_runs))
    return ShardSplit(training, [np.concatenate(whole_documents), *ranges])


def _list_documents(shard: Shard) -> list[np.ndarray]:
    if shard.metadata is None:
        return [shard.tokens]
    ends = np.flatnonzero(shard.tokens[:-1] == shard.metadata.end_token_id) + 1
    return np.split(shard.tokens, ends)


def _hash_prefix(tokens: np.ndarray) -> int:
    prefix = tokens[:PREFIX_TOKEN_COUNT].astype("<u4").tobytes()
    return int.from_bytes(blake3(prefix).digest(HASH_BIT_COUNT // 8))
