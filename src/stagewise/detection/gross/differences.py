"""Compares a gross result with the true one, to tell a forgery from a local fault.

Memory can change after a worker's test. And if the true result is gross, so is one with a small
error. See journal/gross-results-are-compared-with-true-ones.md.
"""

import numpy as np

MAX_FAULTY_FRACTION = 0.25
"""Of a hand-off's tokens, or of an upload's bytes."""
MAX_RELATIVE_TOKEN_ERROR = 0.1


@np.errstate(all="ignore")
def has_widespread_errors(values: np.ndarray, true_values: np.ndarray | None) -> bool:
    """Both are [tokens, ...]. If `true_values` are unknown, they are finite and not all zero."""
    rows = values.reshape(len(values), -1).astype(np.float64)
    if true_values is None:
        is_right = np.isfinite(rows).all(1) & rows.any()
    else:
        true_rows = true_values.reshape(rows.shape).astype(np.float64)
        errors, norms = (np.linalg.norm(item, axis=1) for item in (rows - true_rows, true_rows))
        is_right = errors <= MAX_RELATIVE_TOKEN_ERROR * norms
    return bool(1 - is_right.mean() > MAX_FAULTY_FRACTION)


def has_widespread_changes(sample: bytes, true_sample: bytes) -> bool:
    """The samples have the bytes of two uploads at the same offsets."""
    is_changed = np.frombuffer(sample, np.uint8) != np.frombuffer(true_sample, np.uint8)
    return bool(is_changed.mean() > MAX_FAULTY_FRACTION)
