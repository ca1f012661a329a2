"""Keyed pseudorandom permutations with random access.

A shuffled index of a trillion-token corpus would take gigabytes and minutes to build at each start.
A Feistel network maps one position to its shuffled index in constant time and memory. It permutes
the next power of two, and cycle walking restricts it to `range(size)`. The arithmetic is exact
64-bit integer arithmetic, so the result is independent of the platform and the NumPy version.
"""

import hashlib

import numpy as np

ROUND_COUNT = 8


def permute_indices(indices: np.ndarray, size: int, key: str) -> np.ndarray:
    """Applies the permutation of `range(size)` that `key` selects to each of `indices`."""
    digest = hashlib.blake2b(key.encode(), digest_size=8 * ROUND_COUNT).digest()
    round_keys = np.frombuffer(digest, dtype="<u8")
    bit_count = max(2, (size - 1).bit_length())
    values = indices.astype(np.uint64)
    pending = np.arange(len(values))
    while len(pending):
        values[pending] = _apply_feistel_rounds(values[pending], bit_count, round_keys)
        pending = pending[values[pending] >= size]
    return values.astype(np.int64)


def _apply_feistel_rounds(values: np.ndarray, bit_count: int, round_keys: np.ndarray) -> np.ndarray:
    right_bits = bit_count // 2
    left_bits = bit_count - right_bits
    left, right = values >> right_bits, values & ((1 << right_bits) - 1)
    for round_key in round_keys:
        mixed = (right ^ round_key) * 0xBF58476D1CE4E5B9
        mixed = (mixed ^ (mixed >> 31)) * 0x94D049BB133111EB
        left, right = right, left ^ (mixed >> (64 - left_bits))
        left_bits, right_bits = right_bits, left_bits
    return (left << right_bits) | right
