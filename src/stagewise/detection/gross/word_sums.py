"""Two sums that restore a payload in which one 32-bit word has changed.

A worker computes them before it tests a result. If they restore a refuted payload to the digest of
the quorum, its memory has failed after the test. False sums gain an attacker nothing, because its
payload must still equal the true one in every other word.
"""

import struct

import numpy as np

WORD_TYPE = np.dtype("<u4")
SUMS_FORMAT = struct.Struct("<QQ")
WORD_SUMS_SIZE = SUMS_FORMAT.size


def compute_word_sums(payload: bytes) -> bytes:
    """Return the sum of the words, and the sum of their prefix sums, both modulo 2**64."""
    prefix_sums = _split_words(payload).astype(np.uint64)
    prefix_sums.cumsum(out=prefix_sums)
    return SUMS_FORMAT.pack(prefix_sums[-1:].sum(), prefix_sums.sum())


def restore_payload(payload: bytes, word_sums: bytes) -> bytes | None:
    """Return the payload that has `word_sums` and differs in exactly one word, if there is one."""
    if len(word_sums) != WORD_SUMS_SIZE:
        return None
    expected, actual = (
        np.frombuffer(item, "<i8") for item in (word_sums, compute_word_sums(payload))
    )
    change, weighted_change = (expected - actual).tolist()
    if not change or weighted_change % change:
        return None
    words = _split_words(payload).copy()
    index = len(words) - weighted_change // change
    if not (0 <= index < len(words) and 0 <= int(words[index]) + change < 2**32):
        return None
    words[index] = int(words[index]) + change
    return words.tobytes()[: len(payload)]


def _split_words(payload: bytes) -> np.ndarray:
    return np.frombuffer(payload + bytes(-len(payload) % WORD_TYPE.itemsize), WORD_TYPE)
