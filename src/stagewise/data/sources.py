"""Resolves a `data.sources` path to token arrays, and provides the default corpus."""

import functools
import glob
import os
import sysconfig
import zlib
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from stagewise.data.errors import DataError
from stagewise.data.token_files import open_token_file

EXCLUDED_LIBRARY_DIRECTORIES = frozenset(
    {"__pycache__", "site-packages", "dist-packages", "test", "tests", "idlelib", "turtledemo"}
)


@dataclass(frozen=True)
class Shard:
    """A contiguous sequence of tokens. No sample spans two shards."""

    name: str
    tokens: np.ndarray


def open_source(path: str) -> list[Shard]:
    """Opens a token file or a text file."""
    names = sorted(glob.glob(path))
    if not names:
        raise DataError(f"data.sources: {path} does not exist")
    return [
        Shard(n, open_token_file(Path(n)) if n.endswith(".bin") else np.fromfile(n, np.uint8))
        for n in names
    ]


@functools.cache
def load_default_corpus() -> Shard:
    """Returns the source of the interpreter's standard library as byte tokens.

    Files are ordered by a hash of their relative path, so that the held-out tail is a sample of
    the whole library and not its alphabetically last packages.
    """
    root = Path(sysconfig.get_path("stdlib"))
    names = []
    for directory, subdirectories, file_names in os.walk(root):
        subdirectories[:] = set(subdirectories) - EXCLUDED_LIBRARY_DIRECTORIES
        prefix = Path(directory).relative_to(root)
        names += [(prefix / name).as_posix() for name in file_names if name.endswith(".py")]
    names.sort(key=lambda name: (zlib.crc32(name.encode()), name))
    content = b"".join((root / name).read_bytes() for name in names)
    return Shard(f"the standard library in {root}", np.frombuffer(content, np.uint8))
