"""Keyed pseudorandom permutations with random access.

A shuffled index of a trillion-token corpus would take gigabytes and minutes to build at each start.
A Feistel network maps one position to its shuffled index in constant time and memory. It permutes
the next power of two, and cycle walking restricts it to `range(size)`. The arithmetic is exact
64-bit integer arithmetic, so the result is independent of the platform and the NumPy version.
"""

import hashlib
from collections.abc import Sequence

import numpy as np

ROUND_COUNT = 8


def permute_indices(indices: np.ndarray, sizes: Sequence[int], keys: Sequence[str]) -> np.ndarray:
    """Applies to each `indices[i]` the permutation of `range(sizes[i])` that `keys[i]` selects."""
    digests = (hashlib.blake2b(key.encode(), digest_size=8 * ROUND_COUNT).digest() for key in keys)
    round_keys = np.frombuffer(b"".join(digests), dtype="<u8").reshape(-1, ROUND_COUNT)
    bit_counts = np.array([max(2, (size - 1).bit_length()) for size in sizes], np.uint64)
    limits = np.array(sizes, np.uint64)
    values = indices.astype(np.uint64)
    pending = np.arange(len(values))
    while len(pending):
        values[pending] = _apply_feistel_rounds(
            values[pending], bit_counts[pending], round_keys[pending]
        )
        pending = pending[values[pending] >= limits[pending]]
    return values.astype(np.int64)


def _apply_feistel_rounds(
    values: np.ndarray, bit_counts: np.ndarray, round_keys: np.ndarray
) -> np.ndarray:
    right_bits = bit_counts // 2
    left_bits = bit_counts - right_bits
    left, right = values >> right_bits, values & ((1 << right_bits) - 1)
    for round_key in round_keys.T:
        mixed = (right ^ round_key) * 0xBF58476D1CE4E5B9
        mixed = (mixed ^ (mixed >> 31)) * 0x94D049BB133111EB
        left, right = right, left ^ (mixed >> (64 - left_bits))
        left_bits, right_bits = right_bits, left_bits
    return (left << right_bits) | right
