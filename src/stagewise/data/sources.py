"""Resolves `data.sources` to token arrays, and provides the default corpus.

Token files are memory-mapped. Small text corpora are tokenized in memory at each start, with the
tokenizer of `model.checkpoint`, or as bytes if there is none.
"""

import functools
import os
import re
import sysconfig
import zlib
from collections.abc import Callable
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.data.content_hash import compute_cached, get_change_marker, hash_tokens
from stagewise.data.directory_contents import check_evaluation_data
from stagewise.data.documents import (
    EmulatedRelease,
    ReadOptions,
    find_document_files,
    is_document_file,
)
from stagewise.data.errors import DataError
from stagewise.data.paths import expand_path, select_link_name
from stagewise.data.preparation import TokenFileMetadata, encode_files, read_metadata
from stagewise.data.token_files import open_token_file
from stagewise.data.tokenizer import (
    BYTES_NAME,
    ByteTokenizer,
    Tokenizer,
    load_checkpoint_tokenizer,
)
from stagewise.file_limit import raise_open_file_limit

MAX_IN_MEMORY_CHARACTER_COUNT = 1 << 26
EXCLUDED_LIBRARY_DIRECTORIES = frozenset(
    {"__pycache__", "site-packages", "dist-packages", "test", "tests", "idlelib", "turtledemo"}
)
MEGATRON_CACHE_SUFFIXES = ("_idx", "_index")
"""Of the `.npy` files in which Megatron-LM caches its sample order beside the tokens."""
VERSION_1_SPLIT = re.compile(r"(?<![a-z])(val|valid|validation|test)(?![a-z])")
"""The names of token files that a directory refuses with `data.reader_version = 1`."""


class MappedFile:
    """Notices a write to a memory-mapped token file."""

    def __init__(self, path: Path, tokens: np.ndarray) -> None:
        self._path, self._tokens, self._status = path, tokens, path.stat()
        self.content_hash = hash_tokens(tokens, self._status)

    def compute_cached(self, compute: Callable[[], bytes], key: object) -> bytes:
        return compute_cached(compute, self._status, (self.content_hash, key))

    def check_unmodified(self) -> None:
        """Raises `DataError` if the tokens have changed.

        A file that was deleted, or replaced by a rename, stays mapped with its original content.
        """
        try:
            current = self._path.stat()
        except OSError:
            return
        is_unchanged = get_change_marker(current) == get_change_marker(self._status)
        if is_unchanged or not os.path.samestat(current, self._status):
            return
        has_same_size = current.st_size == self._status.st_size
        if not has_same_size or hash_tokens(self._tokens, current) != self.content_hash:
            raise DataError(
                f"{self._path} was modified while the run was reading it. Restore the file, or "
                "increase data.revision to continue with the new data. Then restart."
            )
        self._status = current


@dataclass(frozen=True)
class Shard:
    """A contiguous sequence of tokens. No sample spans two shards."""

    name: str
    tokens: np.ndarray
    metadata: TokenFileMetadata | None
    """None for a token file from another tool, whose tokenizer is unknown."""
    file: MappedFile | None = None
    is_text: bool = False
    """Whether it is a corpus that is read directly, and split by its documents."""


@dataclass(frozen=True)
class Source:
    """One component of the mixture."""

    name: str
    weight: float
    shards: list[Shard]


def open_sources(config: RunConfig, emulated_release: EmulatedRelease = None) -> list[Source]:
    """Returns the configured sources, or the default corpus if there are none.

    `emulated_release` serves only to recompute the fingerprint in a ledger of that release.
    """
    checkpoint = config.model.checkpoint
    if not config.data.sources:
        return [Source("the default corpus", 1.0, [_load_default_corpus(checkpoint)])]
    get_tokenizer = functools.cache(lambda: load_checkpoint_tokenizer(checkpoint, emulated_release))
    options = ReadOptions(
        reader_version=config.data.reader_version, emulated_release=emulated_release
    )
    return [
        Source(source.path, source.weight, _open_shards(source.path, get_tokenizer, options))
        for source in config.data.sources
    ]


def find_token_files(path: str, reader_version: int = 2) -> list[Path]:
    """Returns the token files that a source's path names. A text corpus has none."""
    prefix = path.removesuffix(".idx")
    is_prefix = (
        reader_version == 1 or prefix != path or not os.path.exists(os.path.expanduser(path))
    )
    if is_prefix and Path(os.path.expanduser(f"{prefix}.bin")).is_file():
        return expand_path(f"{prefix}.bin", reader_version)
    return _select_token_files(path, expand_path(path, reader_version), reader_version)


def _select_token_files(path: str, files: list[Path], reader_version: int) -> list[Path]:
    """Arrays often accompany a corpus of another format, so they must be its only format."""
    bin_files = [file for file in files if file.suffix.lower() == ".bin"]
    array_files = [
        file
        for file in files
        if file.suffix.lower() == ".npy" and not file.stem.endswith(MEGATRON_CACHE_SUFFIXES)
    ]
    other_files = bin_files or [file for file in files if is_document_file(file, reader_version)]
    if array_files and other_files:
        raise DataError(
            f"{path} contains both {array_files[0].name} and {other_files[0].name}. Select one "
            f"format with a pattern that ends in *.npy or *{other_files[0].suffix}."
        )
    return bin_files or array_files


def _open_shards(
    path: str, get_tokenizer: Callable[[], Tokenizer | None], options: ReadOptions
) -> list[Shard]:
    reader_version = options.reader_version
    token_files = find_token_files(path, reader_version)
    files = token_files or find_document_files(path, options)[0]
    if reader_version > 1:
        check_evaluation_data(path, files)
    elif os.path.isdir(os.path.expanduser(path)):
        check_evaluation_data(
            path, [f for f in token_files if VERSION_1_SPLIT.search(f.stem.lower())]
        )
    if token_files:
        raise_open_file_limit()  # Each memory map holds a file descriptor.
        return [_open_token_shard(file, options) for file in token_files]
    shard = _tokenize_files(path, files, get_tokenizer() or ByteTokenizer(), options)
    return [replace(shard, is_text=reader_version > 1)]


def _open_token_shard(file: Path, options: ReadOptions) -> Shard:
    # Without the index of a link's target, no reader knows the size of its tokens.
    tokens = open_token_file(file if options.emulated_release else select_link_name(file))
    return Shard(str(file), tokens, read_metadata(file), MappedFile(file, tokens))


def _tokenize_files(
    name: str, files: list[Path], tokenizer: Tokenizer, options: ReadOptions
) -> Shard:
    parts = [np.empty(0, tokenizer.dtype)]
    character_count = document_count = 0
    for fragments, batch in encode_files(files, options, tokenizer):
        character_count += sum(len(fragment.text) for fragment in fragments)
        document_count += sum(fragment.is_last for fragment in fragments)
        if character_count > MAX_IN_MEMORY_CHARACTER_COUNT:
            raise DataError(
                f"{name} has more than {MAX_IN_MEMORY_CHARACTER_COUNT} characters, the limit for "
                "text that is read directly. Tokenize it with `stagewise prepare-data`."
            )
        parts.append(batch.tokens)
    return _create_text_shard(name, np.concatenate(parts), document_count, tokenizer)


def _create_text_shard(
    name: str, tokens: np.ndarray, document_count: int, tokenizer: Tokenizer
) -> Shard:
    metadata = TokenFileMetadata(
        format_version=1,
        tokenizer=tokenizer.name,
        tokenizer_fingerprint=tokenizer.fingerprint,
        end_token_id=tokenizer.end_token_id,
        max_token_id=int(tokens.max(initial=0)),
        token_count=len(tokens),
        document_count=document_count,
        content_hash=blake3(tokens.view(np.uint8).data).hexdigest(),
    )
    return Shard(name, tokens, metadata)


@functools.cache
def _load_default_corpus(checkpoint: str | None) -> Shard:
    """Returns the concatenated source files of the interpreter's standard library.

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
    files = [root / name for name in names]
    name = f"the default corpus ({root})"
    tokenizer = load_checkpoint_tokenizer(checkpoint)
    if tokenizer is not None and tokenizer.fingerprint != BYTES_NAME:
        return _tokenize_files(name, files, tokenizer, ReadOptions())
    tokens = np.frombuffer(b"".join(file.read_bytes() for file in files), np.uint8)
    return _create_text_shard(name, tokens, len(files), ByteTokenizer())
