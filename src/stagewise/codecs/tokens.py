"""The wire format of token IDs: little-endian 32-bit integers, one payload for each sequence."""

from collections.abc import Sequence

import numpy as np

_TOKEN_TYPE = np.dtype("<i4")


def encode_tokens(tokens: np.ndarray) -> list[bytes]:
    """Encode an array of shape [batch, tokens]."""
    return [row.tobytes() for row in tokens.astype(_TOKEN_TYPE)]


def decode_tokens(payloads: Sequence[bytes]) -> np.ndarray:
    """Return an int64 array of shape [batch, tokens]."""
    tokens = np.frombuffer(b"".join(payloads), _TOKEN_TYPE)
    return tokens.reshape(len(payloads), -1).astype(np.int64)
