"""The flags that a token of a sample can carry above its ID. Arrays may be NumPy's or PyTorch's.

A sample is `sequence_length + 1` tokens. Its inputs are the IDs of all but the last, and its labels
are all but the first, with their flags.
"""

from typing import Any, TypeVar

import numpy as np

UNCOUNTED_FLAG = 1 << 30
"""The loss omits the prediction of this token. Token files store this flag."""
DOCUMENT_START_FLAG = 1 << 29
"""This token and the later ones do not attend to the earlier ones."""
TOKEN_ID_MASK = ~(UNCOUNTED_FLAG | DOCUMENT_START_FLAG)

Tokens = TypeVar("Tokens", bound=Any)


def get_token_ids(tokens: Tokens) -> Tokens:
    return tokens & TOKEN_ID_MASK


def mark_counted(labels: Tokens) -> Tokens:
    return labels & UNCOUNTED_FLAG == 0


def compute_loss_divisor(labels: Any) -> float:
    """Return the counted tokens of [batch, tokens] in microbatches: the batch size without flags.

    A microbatch's loss is the sum over its counted tokens, divided by `sequence_length`. The sum of
    those losses, or of their gradients, over this divisor is the mean over the counted tokens.
    """
    return max(int(mark_counted(labels).sum()), 1) / labels.shape[1]


def compute_mean_loss(loss_sum: float, labels: Any) -> float | None:
    """`loss_sum` is that of the microbatches' losses. Return None if no token counts."""
    return loss_sum / compute_loss_divisor(labels) if mark_counted(labels).any() else None


def find_document_starts(labels: np.ndarray) -> np.ndarray | None:
    """Return, for each input, the position at which its document starts, or None if all are 0."""
    is_start = labels[:, :-1] & DOCUMENT_START_FLAG != 0
    if not is_start.any():
        return None
    positions = np.zeros(labels.shape, np.int32)
    positions[:, 1:] = is_start * np.arange(1, labels.shape[1])
    return np.maximum.accumulate(positions, 1)
