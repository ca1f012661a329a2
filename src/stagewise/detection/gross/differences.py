"""Compares a gross hand-off with the true one, to tell a forgery from a local fault.

If the true result is gross, so is one with a small error.
See journal/gross-results-are-compared-with-true-ones.md.
"""

from collections.abc import Callable, Sequence

import numpy as np
from torch import Tensor

MAX_FAULTY_FRACTION = 0.25
"""Of a hand-off's tokens."""
MAX_RELATIVE_TOKEN_ERROR = 0.1
MAX_FAULTY_WORD_COUNT = 8
"""In a short sequence, this many 32-bit words can exceed `MAX_FAULTY_FRACTION`."""

Decoder = Callable[[Sequence[bytes]], Tensor]


@np.errstate(all="ignore")
def has_widespread_errors(decode: Decoder, payload: bytes, true_payload: bytes | None) -> bool:
    """Without `true_payload`, only a result in which each token is zero or not finite has them.

    An empty `payload` has none. It is never used, and a faulty device can overflow on both back
    ends, which gives equal results.
    """
    if not payload:
        return False
    rows = _decode_tokens(decode, payload)
    if not true_payload:
        return not (rows.any(1) & np.isfinite(rows).all(1)).any()
    true_rows = _decode_tokens(decode, true_payload)
    errors, norms = (np.linalg.norm(item, axis=1) for item in (rows - true_rows, true_rows))
    right_fraction = (errors <= MAX_RELATIVE_TOKEN_ERROR * norms).mean()
    word_count = len(np.unique(np.flatnonzero(_compare_bytes(payload, true_payload)) // 4))
    return bool(1 - right_fraction > MAX_FAULTY_FRACTION and word_count > MAX_FAULTY_WORD_COUNT)


def _decode_tokens(decode: Decoder, payload: bytes) -> np.ndarray:
    values = decode([payload])[0].double().numpy()
    return values.reshape(len(values), -1)


def _compare_bytes(left: bytes, right: bytes) -> np.ndarray:
    return np.asarray(np.frombuffer(left, np.uint8) != np.frombuffer(right, np.uint8))
