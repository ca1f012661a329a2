"""Finds the replies that recur, and tells the labels of a classification task from copies.

A source has labels if its recurring replies are few: on average, each has at least as many distinct
conversations as there are such replies. See journal/labels-and-copied-replies.md.
"""

import functools
import itertools
from typing import NamedTuple

import numpy as np

from stagewise.data.held_out_text import HeldOutText
from stagewise.data.segments import CHUNK_TOKEN_COUNT, hash_chunk
from stagewise.data.sources import Shard, Source
from stagewise.model.labels import mark_counted


class RecurringReplies(NamedTuple):
    """For each token, whether its whole reply also occurs in another conversation of the source."""

    is_label: np.ndarray
    is_copy: np.ndarray
    """In a source without labels."""


def mark_recurring_replies(text: HeldOutText) -> RecurringReplies:
    is_recurring = np.zeros(len(text.tokens), bool)
    recurring_hashes, counts = _count_recurring_replies(text.source)
    if len(text.tokens) and len(counts):
        starts, stops = _find_replies(text.tokens)
        (hashes,) = _hash_ranges(text.tokens, (starts, stops))
        is_found = np.isin(hashes, recurring_hashes)
        is_recurring[mark_counted(text.tokens)] = is_found.repeat(stops - starts)
    has_labels = counts.sum() >= len(counts) ** 2
    return RecurringReplies(is_recurring & has_labels, is_recurring & ~has_labels)


def _count_recurring_replies(source: Source) -> tuple[np.ndarray, np.ndarray]:
    """Return their hashes, and the number of distinct conversations with each."""
    content = bytearray()
    for shard in source.shards:
        if shard.has_flags and shard.file:
            compute = functools.partial(_scan_replies, shard)
            content += shard.file.compute_cached(compute, ("replies", shard.content_hash))
    reply_hashes, pair_hashes = np.frombuffer(content, np.uint64).reshape(-1, 2).T
    distinct_indices = np.unique(pair_hashes, return_index=True)[1]
    hashes, counts = np.unique(reply_hashes[distinct_indices], return_counts=True)
    return hashes[counts > 1], counts[counts > 1]


def _scan_replies(shard: Shard) -> bytes:
    """Return two hashes for each reply: its own, and one that includes its conversation."""
    boundaries, content = shard.find_document_boundaries(0, len(shard.tokens)), bytearray()
    indices = boundaries.searchsorted(range(0, len(shard.tokens), CHUNK_TOKEN_COUNT))
    for first, last in itertools.pairwise(np.union1d(indices, len(boundaries) - 1)):
        tokens = shard.tokens[boundaries[first] : boundaries[last]]
        offsets, replies = boundaries[first : last + 1] - boundaries[first], _find_replies(tokens)
        ends = offsets.searchsorted(replies[0], "right")
        hashes, keys = _hash_ranges(tokens, replies, (offsets[ends - 1], offsets[ends]))
        content += np.column_stack([hashes, hashes + keys]).tobytes()
    return bytes(content)


def _find_replies(tokens: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Return the starts and the stops of the runs of counted tokens."""
    edges = np.flatnonzero(np.diff(mark_counted(tokens), prepend=False, append=False))
    return edges[::2], edges[1::2]


def _hash_ranges(tokens: np.ndarray, *ranges: tuple[np.ndarray, np.ndarray]) -> list[np.ndarray]:
    values, sums, _ = hash_chunk(tokens, np.zeros((3, len(tokens)), np.uint64), 1)
    return [values[starts] + sums[stops - 1] - sums[starts] for starts, stops in ranges]
