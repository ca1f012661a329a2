"""The wire format of token IDs: little-endian 32-bit integers, one payload for each sequence."""

from collections.abc import Sequence

import numpy as np

from stagewise.model.labels import DOCUMENT_START_FLAG, get_token_ids

_TOKEN_TYPE = np.dtype("<i4")


def encode_tokens(tokens: np.ndarray) -> list[bytes]:
    """Encode an array of shape [batch, tokens]."""
    return [row.tobytes() for row in tokens.astype(_TOKEN_TYPE)]


def encode_inputs(samples: np.ndarray) -> list[bytes]:
    """Return the first stage's input for each of `samples` [batch, tokens + 1]."""
    return encode_tokens(get_token_ids(samples[:, :-1]))


def encode_labels(samples: np.ndarray, is_last_stage: bool) -> list[bytes]:
    """An earlier stage gets only the document boundaries, and nothing if a sample has none."""
    if is_last_stage:
        return encode_tokens(samples[:, 1:])
    flags = (samples[:, 1:] & DOCUMENT_START_FLAG).astype(_TOKEN_TYPE)
    payloads = [b""] * len(samples)
    for index in np.flatnonzero(flags.any(1)):
        payloads[index] = flags[index].tobytes()
    return payloads


def decode_tokens(payloads: Sequence[bytes]) -> np.ndarray:
    """Return an int64 array of shape [batch, tokens]."""
    tokens = np.frombuffer(b"".join(payloads), _TOKEN_TYPE)
    return tokens.reshape(len(payloads), -1).astype(np.int64)
