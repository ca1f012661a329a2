"""Splits a source by the positions of its tokens, which is safe only while no token changes.

These rules serve the default corpus, and the sources on which a release up to 0.5.0 has trained.
They are part of the stored format: they give the sample IDs in those ledgers their meaning.

- `every_tail` holds out the end of every file.
- `tail` skips some of the files whose share is less than a window.
- `text_windows` holds out short documents whole, and single windows of long ones.
"""

import bisect
import functools
import itertools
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


Run = list[range]
"""The positions of tokens that are concatenated."""


class ShardSplit(NamedTuple):
    """No window spans two runs."""

    training: list[Run]
    held_out: list[Run]


def split_by_position(
    shards: list[Shard], sequence_length: int, split: Split
) -> tuple[Windows, Windows]:
    """Returns the training windows and the held-out windows."""
    splits = _split_shards(shards, sequence_length, split)
    return (
        Windows.from_runs(shards, [item.training for item in splits], sequence_length),
        Windows.from_runs(shards, [item.held_out for item in splits], sequence_length),
    )


def _split_shards(shards: list[Shard], sequence_length: int, split: Split) -> list[ShardSplit]:
    if split.rule == "text_windows":
        parts = _split_text(shards[0], split.fraction, split.length)
        if split.length <= sequence_length:
            parts = ShardSplit(*([[item for run in runs for item in run]] for runs in parts))
        return [parts]
    selected = _select_held_out_files(shards, split.fraction, split.length)
    return [
        _split_end(len(shard.tokens), split.fraction, split.length)
        if index in selected or split.rule == "every_tail"
        else ShardSplit([[range(len(shard.tokens))]], [])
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

    def has_window(runs: list[Run]) -> bool:
        return any(sum(map(len, run)) >= window_length for run in runs)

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
        return _split_end(len(shard.tokens), fraction, window_length)
    # A run drops its partial window at the start, so that it keeps its last end token.
    runs = [
        _skip_tokens(run, (sum(map(len, run)) - 1) % (window_length - 1)) for run in split.training
    ]
    return ShardSplit(runs, split.held_out)


def _skip_tokens(run: Run, count: int) -> Run:
    offsets = itertools.accumulate(map(len, run), initial=0)
    return [part[max(0, count - offset) :] for part, offset in zip(run, offsets, strict=False)]


def _split_end(token_count: int, fraction: float, window_length: int) -> ShardSplit:
    held_out_count = round(token_count * fraction)
    if fraction > 0 and token_count >= 2 * window_length:
        held_out_count = max(held_out_count, window_length)
    boundary = token_count - held_out_count
    return ShardSplit([[range(boundary)]], [[range(boundary, token_count)]])


def _split_documents(
    documents: list[tuple[range, float]], window_length: int, fraction: float
) -> ShardSplit:
    """Holds out short documents whole, and windows of long ones. The last has the end token."""
    training_runs: list[Run] = [[]]
    whole_documents: Run = []
    windows: list[Run] = []
    for document, rounding in documents:
        if len(document) < 3 * window_length:
            (whole_documents if fraction + rounding >= 1 else training_runs[-1]).append(document)
            continue
        count, end = len(document) // window_length, 0
        is_held_out = (rounding + np.arange(count) * GOLDEN_RATIO) % 1 < fraction
        for index in np.flatnonzero(is_held_out).tolist():
            start = index * window_length if index < count - 1 else len(document) - window_length
            training_runs[-1].append(document[end:start])
            training_runs.append([])
            windows.append([document[start : (end := start + window_length)]])
        training_runs[-1].append(document[end:])
    return ShardSplit(training_runs, [whole_documents, *windows])


def _list_documents(shard: Shard) -> list[tuple[range, float]]:
    """Each has a hash in [0, 1)."""
    tokens, ends = shard.tokens, []
    if shard.metadata is not None:
        ends = (np.flatnonzero(tokens[:-1] == shard.metadata.end_token_id) + 1).tolist()
    return [
        (range(start, stop), _hash_prefix(tokens[start:stop]) / 2**HASH_BIT_COUNT)
        for start, stop in itertools.pairwise([0, *ends, len(tokens)])
    ]


def _hash_prefix(tokens: np.ndarray) -> int:
    prefix = tokens[:PREFIX_TOKEN_COUNT].astype("<u4").tobytes()
    return int.from_bytes(blake3(prefix).digest(HASH_BIT_COUNT // 8))
