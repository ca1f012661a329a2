"""Finds the held-out segments of which much of the text also occurs elsewhere in the mixture.

An edited copy of a document has another key, so the split alone can hold out one copy and train on
the other. Short passages of the held-out text are therefore looked up in one further pass over all
tokens. See journal/near-duplicates.md.
"""

import functools
import math
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from blake3 import blake3

from stagewise.data.held_out_text import HeldOutText
from stagewise.data.reply_labels import mark_recurring_replies
from stagewise.data.segments import CHUNK_TOKEN_COUNT, KEY_COUNT, PASSAGE_LENGTH, Scan, hash_chunk
from stagewise.data.sources import Shard
from stagewise.model.labels import mark_counted

MIN_SHARED_FRACTION = 0.4
"""Of the passages of a near-duplicate."""
MIN_REPLY_FRACTION = 0.6
"""If the replies are this much of a conversation, another prompt does not make it distinct. The
prompts' template and labels are excluded."""
PASSAGE_ENTROPY_RATIO = 5
"""A passage has this many times the bits that a position in the mixture needs, by the entropy of
single tokens. Independent text then rarely has the same passage."""
TEMPLATE_FRACTION, MIN_TEMPLATE_COUNT = 0.1, 16
"""A passage that so many of a source's segments have is part of a template, and is ignored."""
MAX_COMPLETE_TOKEN_COUNT, MIN_SAMPLED_FRACTION = 1 << 18, 1 / 8
"""Of more held-out tokens, only the passages with the lowest hashes are looked up."""
PROMPT, REPLY, ENDING = range(PART_COUNT := 3)
"""The parts of a segment. `ENDING` has each reply's last passage, if `REPLY` has none."""
FILTER_BIT_COUNT = 22
MAX_THREAD_COUNT, MIN_THREAD_CHUNK_COUNT = 8, 8


def find_near_duplicates(texts: Sequence[HeldOutText], scans: Sequence[Scan]) -> list[np.ndarray]:
    """Return the keys for each of `texts`. Both arguments have an item for each source.

    An exact copy that is among the segments of `scans` does not count, because its key shows
    whether it is trained on.
    """
    tokens = np.concatenate([text.tokens for text in texts])
    if not len(tokens):
        return [text.segments["key"] for text in texts]
    shards = [shard for text in texts for shard in text.source.shards]
    length = _choose_passage_length(tokens, sum(len(shard.tokens) for shard in shards))
    fraction = min(1.0, max(MIN_SAMPLED_FRACTION, MAX_COMPLETE_TOKEN_COUNT / len(tokens)))
    max_hash, replies = int(fraction * KEY_COUNT) - 1, list(map(mark_recurring_replies, texts))
    passages = [
        _sample_passages(text, item.is_label, length, max_hash)
        for text, item in zip(texts, replies, strict=True)
    ]
    index = _PassageIndex(
        np.concatenate([hashes for hashes, _ in passages]),
        np.concatenate(
            [
                text.segments["key"][indices // PART_COUNT]
                for text, (_, indices) in zip(texts, passages, strict=True)
            ]
        ),
        length,
    )
    is_shared = np.zeros(len(index.hashes), bool)
    for text, (segments, *_) in zip(texts, scans, strict=True):
        bounds = segments["shard_index"].searchsorted(np.arange(1, len(text.source.shards)))
        for shard, part in zip(text.source.shards, np.split(segments, bounds), strict=True):
            is_shared |= index.mark_shared_passages(shard, part)
    results = []
    for text, recurring, (hashes, indices) in zip(texts, replies, passages, strict=True):
        weights = is_shared[index.hashes.searchsorted(hashes)]
        counts, shared_counts = (
            np.bincount(indices, item, PART_COUNT * len(text.segments)).reshape(-1, PART_COUNT)
            for item in (None, weights)
        )
        # Distinct conversations can share their prompts, or a short reply such as a label.
        is_shared_part = shared_counts >= MIN_SHARED_FRACTION * counts
        # The most frequent copies are templates, which have no passage.
        has_copy = np.bincount(text.segment_indices, recurring.is_copy) > 0
        is_long = _mark_long_replies(text, recurring.is_label, length)
        is_long &= (counts[:, REPLY] > 0) | has_copy
        is_copy = is_shared_part[:, [REPLY, ENDING]].all(1) & (is_shared_part[:, PROMPT] | is_long)
        # A small source holds out keys that the scans of the others have not looked for.
        is_unscanned = text.segments["key"] >= min(scan.key_limit for scan in scans)
        is_duplicate = np.where(counts[:, [PROMPT, REPLY]].any(1) | is_long, is_copy, is_unscanned)
        results.append(text.segments["key"][is_duplicate])
    return results


def _choose_passage_length(tokens: np.ndarray, corpus_token_count: int) -> int:
    counts = np.bincount(tokens.astype(np.uint16))
    frequencies = counts[counts > 0] / len(tokens)
    entropy = max(1.0, -float(frequencies @ np.log2(frequencies)))
    length = math.ceil(PASSAGE_ENTROPY_RATIO * math.log2(corpus_token_count) / entropy)
    return min(max(2, length), PASSAGE_LENGTH)


def _mark_long_replies(text: HeldOutText, is_label: np.ndarray, length: int) -> np.ndarray:
    """Return whether the counted tokens of each segment reach `MIN_REPLY_FRACTION`."""
    if (is_counted := mark_counted(text.tokens)).all():
        return np.ones(len(text.segments), bool)
    reply_counts = np.bincount(text.segment_indices, is_counted & ~is_label)
    _, ends, _, is_template = _hash_passages(text, length, KEY_COUNT - 1)
    end_counts = np.bincount(ends[is_template] + 1, minlength=len(is_counted) + length).cumsum()
    is_prompt = ~is_counted & (end_counts[length:] == end_counts[:-length])
    prompt_counts = np.bincount(text.segment_indices, is_prompt)
    return reply_counts >= MIN_REPLY_FRACTION * (reply_counts + prompt_counts)


def _sample_passages(
    text: HeldOutText, is_label: np.ndarray, length: int, max_hash: int
) -> tuple[np.ndarray, ...]:
    """Return the hash and the part index of each passage that decides about its segment.

    The parts of segment `i` begin at `PART_COUNT * i`.
    """
    hashes, ends, first_indices, is_template = _hash_passages(text, length, max_hash)
    # Unrelated documents also share the passages that only begin or end in a template.
    first, last = (ends[is_template].searchsorted(ends + shift) for shift in (1 - length, length))
    selected = first_indices[((first == last) & ~is_label[ends])[first_indices]]
    hashes, ends = hashes[selected], ends[selected]
    is_reply = mark_counted(text.tokens[ends])
    parts = PART_COUNT * text.segment_indices[ends] + np.where(is_reply, REPLY, PROMPT)
    omitted_indices = text.segment_indices[ends[is_reply]]
    endings, indices = _hash_reply_endings(text, is_label, length, omitted_indices)
    return np.append(hashes, endings), np.append(parts, PART_COUNT * indices + ENDING)


def _hash_reply_endings(
    text: HeldOutText, is_label: np.ndarray, length: int, omitted_indices: np.ndarray
) -> tuple[np.ndarray, np.ndarray]:
    """Return the hash and the segment index of each reply's last passage, unless it is a template.

    That passage has the whole of a short reply, which may follow a template or miss the sample.
    """
    ends, is_counted = text.find_passage_ends(length), mark_counted(text.tokens)
    continues = np.append(is_counted[1:], False) & (np.diff(text.segment_indices, append=-1) == 0)
    is_ending = is_counted & ~continues & ~is_label
    ends = ends[:0] if is_counted.all() else ends[is_ending[ends]]
    hashes, indices = _hash_passages_at(text, length, ends), text.segment_indices[ends]
    selected, is_template = _find_templates(hashes, indices, len(text.segments))
    selected = selected[~is_template[selected] & ~np.isin(indices[selected], omitted_indices)]
    return hashes[selected], indices[selected]


def _hash_passages_at(text: HeldOutText, length: int, ends: np.ndarray) -> np.ndarray:
    buffers = np.zeros((3, len(text.tokens)), np.uint64)
    return hash_chunk(text.tokens, buffers, length)[2][ends - (length - 1)]


def _hash_passages(text: HeldOutText, length: int, max_hash: int) -> tuple[np.ndarray, ...]:
    """Return the hashes up to `max_hash`, and the index of each passage's last token.

    The further arrays select each segment's distinct passages, and those of a template.
    """
    ends = text.find_passage_ends(length)
    hashes = _hash_passages_at(text, length, ends)
    hashes, ends = hashes[hashes <= max_hash], ends[hashes <= max_hash]
    return hashes, ends, *_find_templates(hashes, text.segment_indices[ends], len(text.segments))


def _find_templates(
    hashes: np.ndarray, segment_indices: np.ndarray, segment_count: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return the indices of each segment's distinct `hashes`, and which hashes are templates."""
    ordinals = np.unique(hashes, return_inverse=True)[1]
    first_indices = np.unique(ordinals * segment_count + segment_indices, return_index=True)[1]
    min_count = max(MIN_TEMPLATE_COUNT, TEMPLATE_FRACTION * segment_count)
    return first_indices, np.bincount(ordinals[first_indices])[ordinals] >= min_count


class _PassageIndex:
    """The hashes of some passages, each with the key of one segment that has it."""

    def __init__(self, hashes: np.ndarray, keys: np.ndarray, length: int) -> None:
        self.hashes, first_indices = np.unique(hashes, return_index=True)
        self._keys, self._length = keys[first_indices], length
        self._filter = np.zeros(1 << FILTER_BIT_COUNT, bool)
        self._filter[self._get_filter_indices(self.hashes)] = True
        self._digest = blake3(self.hashes.tobytes() + self._keys.tobytes()).hexdigest(), length

    def mark_shared_passages(self, shard: Shard, segments: np.ndarray) -> np.ndarray:
        """Return which passages `shard` has, other than in those `segments` that have their key."""
        compute = functools.partial(self._scan_shard, shard, segments)
        cache_key = ("near-duplicates", shard.content_hash, self._digest, len(segments))
        content = shard.file.compute_cached(compute, cache_key) if shard.file else compute()
        return np.unpackbits(np.frombuffer(content, np.uint8), count=len(self.hashes)).view(bool)

    def _scan_shard(self, shard: Shard, segments: np.ndarray) -> bytes:
        starts = range(0, len(shard.tokens) if len(self.hashes) else 0, CHUNK_TOKEN_COUNT)
        thread_count = min(MAX_THREAD_COUNT, len(starts) // MIN_THREAD_CHUNK_COUNT + 1)
        parts = (starts[index::thread_count] for index in range(thread_count))
        with ThreadPoolExecutor(thread_count) as executor:
            results = executor.map(functools.partial(self._scan_chunks, shard, segments), parts)
            return np.packbits(np.any(list(results), axis=0)).tobytes()

    def _scan_chunks(self, shard: Shard, segments: np.ndarray, chunk_starts: range) -> np.ndarray:
        is_shared, length = np.zeros(len(self.hashes), bool), self._length
        stops = np.ascontiguousarray(segments["stop"])
        # The item after the last segment matches no position.
        starts = np.append(segments["start"], len(shard.tokens))
        keys = np.append(segments["key"], np.uint64(0))
        buffers = np.zeros((3, min(len(shard.tokens), CHUNK_TOKEN_COUNT + length)), np.uint64)
        for start in chunk_starts:
            tokens = shard.tokens[start : start + CHUNK_TOKEN_COUNT + length - 1]
            hashes = hash_chunk(tokens, buffers, length)[2]
            offsets = np.flatnonzero(hashes <= self.hashes[-1])
            offsets = offsets[self._filter[self._get_filter_indices(hashes[offsets])]]
            indices = self.hashes.searchsorted(hashes[offsets])
            is_found = self.hashes[indices] == hashes[offsets]
            indices, ends = indices[is_found], offsets[is_found] + (start + length - 1)
            owners = stops.searchsorted(ends, "right")
            is_copy = (starts[owners] <= ends) & (keys[owners] == self._keys[indices])
            is_shared[indices[~is_copy]] = True
        return is_shared

    @staticmethod
    def _get_filter_indices(hashes: np.ndarray) -> np.ndarray:
        return ((hashes >> 32) & ((1 << FILTER_BIT_COUNT) - 1)).view(np.int64)
