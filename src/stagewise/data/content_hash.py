"""Hashes all tokens of a shard. Results for a large file are cached until the file changes."""

import contextlib
import hashlib
import os
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
from blake3 import blake3

from stagewise.files import replace_file

CHUNK_TOKEN_COUNT = 1 << 20
MIN_CACHED_BYTES = 1 << 22
MIN_CACHED_AGE_SECONDS = 3.0
"""Exceeds the resolution of file times, so any later write changes them."""


def hash_tokens(tokens: np.ndarray, file_status: os.stat_result) -> str:
    """Return a hash that is independent of the dtype. `file_status` is of the mapped file."""
    key = ("content", tokens.dtype.str, len(tokens))
    return compute_cached_by_status(lambda: _compute_hash(tokens), file_status, key).hex()


def hash_file(path: Path) -> str:
    """Return the BLAKE3 hash of the file's bytes."""

    def compute_hash() -> bytes:
        with path.open("rb") as file:
            return hashlib.file_digest(file, blake3).digest()  # type: ignore[type-var]

    return compute_cached_by_status(compute_hash, path.stat(), "bytes").hex()


def compute_cached_by_status(
    compute: Callable[[], bytes], file_status: os.stat_result, key: object
) -> bytes:
    if time.time() - file_status.st_ctime < MIN_CACHED_AGE_SECONDS:
        return compute()
    return compute_cached(compute, file_status.st_size, (get_change_marker(file_status), key))


def compute_cached(compute: Callable[[], bytes], input_bytes: int, key: object) -> bytes:
    """Return `compute()`, which reads `input_bytes` bytes and depends only on `key`."""
    if input_bytes < MIN_CACHED_BYTES:
        return compute()
    path = _get_cache_path(repr(key))
    with contextlib.suppress(OSError):
        return path.read_bytes()
    result = compute()
    with contextlib.suppress(OSError):  # A service may have no home directory.
        replace_file(path, result)
    return result


def get_change_marker(status: os.stat_result) -> tuple[int, ...]:
    """Unlike the modification time, `st_ctime` cannot be set back after a write."""
    return status.st_dev, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns


def _compute_hash(tokens: np.ndarray) -> bytes:
    hasher = blake3()
    for start in range(0, len(tokens), CHUNK_TOKEN_COUNT):
        hasher.update(tokens[start : start + CHUNK_TOKEN_COUNT].astype("<u4").view(np.uint8).data)
    return hasher.digest()


def _get_cache_path(key: str) -> Path:
    directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return Path(directory, "stagewise", "token-hashes", blake3(key.encode()).hexdigest())
