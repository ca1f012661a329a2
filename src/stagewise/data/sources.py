"""Resolves `data.sources` to token arrays, and provides the default corpus.

Every source is a list of memory-mapped token files. Text is tokenized into one, with the tokenizer
of `model.checkpoint`, or as bytes if there is none.
"""

import functools
import os
import sysconfig
import tempfile
import zlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from pathlib import Path

import numpy as np
from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.data.content_hash import compute_cached, get_change_marker, hash_file, hash_tokens
from stagewise.data.documents import (
    ReadOptions,
    find_document_files,
    is_document_file,
)
from stagewise.data.errors import DataError
from stagewise.data.paths import expand_path, select_link_name
from stagewise.data.preparation import TokenFileMetadata, prepare_token_file, read_metadata
from stagewise.data.token_files import MegatronIndex, open_index, open_token_file
from stagewise.data.tokenizer import (
    BYTES_NAME,
    ByteTokenizer,
    Tokenizer,
    load_checkpoint_tokenizer,
    omit_declared_tokens,
)
from stagewise.file_limit import raise_open_file_limit
from stagewise.model.labels import UNCOUNTED_FLAG, get_token_ids

STARTUP_CHECK_TOKEN_COUNT = 1 << 16
"""Checked in each shard when it is opened. This detects a wrong tokenizer without a full scan."""
EXCLUDED_LIBRARY_DIRECTORIES = frozenset(
    {"__pycache__", "site-packages", "dist-packages", "test", "tests", "idlelib", "turtledemo"}
)
MEGATRON_CACHE_SUFFIXES = ("_idx", "_index")
"""Of the `.npy` files in which Megatron-LM caches its sample order beside the tokens."""

TextTokenFiles = Mapping[str, Path]
"""The token file of a text corpus, by the path of its source."""


class MappedFile:
    """Notices a write to a memory-mapped token file."""

    def __init__(self, path: Path, tokens: np.ndarray) -> None:
        self._path, self._tokens, self._status = path, tokens, path.stat()
        self.content_hash = hash_tokens(tokens, self._status)

    def compute_cached(self, compute: Callable[[], bytes], key: object) -> bytes:
        """Shares the result among all files with these tokens, such as the copy in a bundle."""

        def compute_checked() -> bytes:
            result = compute()
            self.check_unmodified()
            return result

        return compute_cached(compute_checked, self._status.st_size, (self.content_hash, key))

    def check_hash(self, expected_hash: str) -> None:
        if hash_file(self._path) != expected_hash:
            raise DataError(
                f"{self._path} is damaged or was edited: it does not have the content_hash of its "
                ".meta.json. Copy or prepare the file again."
            )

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
    """A contiguous sequence of tokens. No training sample spans two shards."""

    name: str
    tokens: np.ndarray
    metadata: TokenFileMetadata | None
    """None for a token file from another tool, whose tokenizer is unknown."""
    content_hash: str
    """Of the tokens, the document boundaries and `packs_documents`."""
    file: MappedFile | None = None
    index: MegatronIndex | None = None

    @property
    def has_flags(self) -> bool:
        return self.metadata is not None and self.metadata.counted_token_count is not None

    @property
    def packs_documents(self) -> bool:
        """Whether samples begin at its documents. Files of release 0.6.0 keep their samples."""
        return self.metadata is not None and self.metadata.chat_template_hash is not None

    @property
    def vocabulary_size(self) -> int:
        """Its tokenizer is known to have this many tokens."""
        metadata = self.metadata
        return max(metadata.vocabulary_size, metadata.max_token_id + 1) if metadata else 0

    @property
    def added_word_ids(self) -> set[int]:
        """The added tokens in place of which a smaller tokenizer would give other tokens."""
        if (metadata := self.metadata) and metadata.added_word_ids is not None:
            return set(metadata.added_word_ids)
        if metadata is None or self.has_flags:  # Most are the special tokens of a chat template.
            return set()
        return metadata.added_tokens.keys() - {metadata.end_token_id}

    def check_range(self, positions: slice, vocabulary_size: int) -> None:
        tokens = self.tokens[positions]
        check_token_range(
            get_token_ids(tokens) if self.has_flags else tokens, self.name, vocabulary_size
        )

    def find_document_boundaries(self, start: int, stop: int) -> np.ndarray:
        """See `MegatronIndex`. A shard without an index is one document."""
        if self.index is None:
            return np.array([0, len(self.tokens)])
        return self.index.find_document_boundaries(start, stop)

    def mark_document_starts(self, positions: slice) -> np.ndarray:
        """The first token counts as a start, because a window joins unrelated ranges."""
        boundaries = (
            self.find_document_boundaries(positions.start, positions.stop) - positions.start
        )
        is_start = np.zeros(positions.stop - positions.start, bool)
        is_start[boundaries[boundaries < len(is_start)].clip(0)] = True
        return is_start


@dataclass(frozen=True)
class Source:
    """One component of the mixture."""

    name: str
    weight: float
    shards: list[Shard]
    is_text: bool

    @property
    def content_hash(self) -> str:
        return blake3(" ".join(shard.content_hash for shard in self.shards).encode()).hexdigest()

    @property
    def vocabulary_size(self) -> int:
        return min(shard.vocabulary_size for shard in self.shards)

    @property
    def added_word_ids(self) -> set[int]:
        return set().union(*(shard.added_word_ids for shard in self.shards))


def open_sources(config: RunConfig, text_token_files: TextTokenFiles) -> list[Source]:
    """Returns the configured sources, or the default corpus if there are none.

    Text that `text_token_files` lacks is tokenized into a temporary file.
    """
    get_tokenizer = functools.cache(lambda: load_text_tokenizer(config))
    sources, options = [], get_read_options(config)
    for source in config.data.sources:
        path, token_files = source.path, []
        raise_open_file_limit()  # Each memory map holds a file descriptor.
        if path in text_token_files:
            shards = [replace(_open_token_shard(text_token_files[path]), name=path)]
        elif token_files := find_token_files(path, options.reader_version):
            shards = list(map(_open_token_shard, token_files))
        else:
            files = find_document_files(path, options)[0]
            shards = [_tokenize_files(path, files, options, get_tokenizer())]
        sources.append(Source(path, source.weight, shards, is_text=not token_files))
    if not sources:
        shards = [_load_default_corpus(config.model.checkpoint)]
        sources.append(Source("the default corpus", 1.0, shards, is_text=True))
    for item in sources:
        for shard in item.shards:
            _check_shard(shard, config.model.vocabulary_size)
            if config.data.mask_documents is True and shard.index is None:
                raise DataError(
                    f"data.mask_documents = true, but {shard.name} has no document boundaries. Use "
                    "text, or token files with an .idx as `stagewise prepare-data` writes them."
                )
    return sources


def needs_document_masks(config: RunConfig, sources: list[Source]) -> bool:
    """Resolves `data.mask_documents`. A file without boundaries is one document."""
    if config.data.mask_documents == "auto":
        return any(shard.has_flags for source in sources for shard in source.shards)
    return config.data.mask_documents


def get_read_options(config: RunConfig) -> ReadOptions:
    return ReadOptions(reader_version=config.data.reader_version)


def load_text_tokenizer(config: RunConfig) -> Tokenizer:
    """A stored run and its next phase tokenize their text again, and must get the same tokens."""
    tokenizer = load_checkpoint_tokenizer(config.model.checkpoint)
    return omit_declared_tokens(tokenizer) if tokenizer else ByteTokenizer()


def check_token_range(tokens: np.ndarray, shard_name: str, vocabulary_size: int) -> None:
    """Raises `DataError` unless every token ID is in `range(vocabulary_size)`."""
    for token_id in (int(tokens.max(initial=0)), int(tokens.min(initial=0))):
        if 0 <= token_id - UNCOUNTED_FLAG < vocabulary_size:
            raise DataError(
                f"{shard_name} contains token ID {token_id}. If `prepare-data --format chat` wrote "
                "it, copy its .meta.json to the same directory."
            )
        if not 0 <= token_id < vocabulary_size:
            raise DataError(
                f"{shard_name} contains token ID {token_id}, but model.vocabulary_size = "
                f"{vocabulary_size}. Prepare the data with the model's tokenizer, or correct "
                "model.vocabulary_size."
            )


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


def _check_shard(shard: Shard, vocabulary_size: int) -> None:
    shard.check_range(slice(STARTUP_CHECK_TOKEN_COUNT), vocabulary_size)
    for suffix, companion in ((".idx", shard.index), (".meta.json", shard.metadata)):
        if companion and companion.token_count != len(shard.tokens):
            raise DataError(
                f"{shard.name} has {len(shard.tokens)} tokens, but its {suffix} declares "
                f"{companion.token_count}. Copy the .bin, .idx and .meta.json files together."
            )
    if shard.metadata is not None:
        check_token_range(np.array([shard.metadata.max_token_id]), shard.name, vocabulary_size)
        if shard.file and shard.metadata.content_hash:
            shard.file.check_hash(shard.metadata.content_hash)


def _open_token_shard(path: Path) -> Shard:
    target = select_link_name(path)  # `expand_path` keeps the links with `reader_version = 1`.
    tokens, index = open_token_file(target), open_index(target)
    file = MappedFile(path, tokens)
    content_hash = file.content_hash + (index.compute_hash() if index else "")
    shard = Shard(str(path), tokens, read_metadata(path), content_hash, file, index)
    return replace(shard, content_hash=content_hash + "packed") if shard.packs_documents else shard


def _tokenize_files(
    name: str, files: list[Path], options: ReadOptions, tokenizer: Tokenizer
) -> Shard:
    """The maps keep the deleted files readable."""
    with tempfile.TemporaryDirectory() as directory:
        prepare_token_file(files, options, tokenizer, path := Path(directory, "text.bin"))
        return replace(_open_token_shard(path), name=name, file=None)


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
        return _tokenize_files(name, files, ReadOptions(), omit_declared_tokens(tokenizer))
    tokens = np.frombuffer(b"".join(file.read_bytes() for file in files), np.uint8)
    content_hash = blake3(tokens.data).hexdigest()
    metadata = TokenFileMetadata(
        format_version=1,
        tokenizer=BYTES_NAME,
        tokenizer_fingerprint=BYTES_NAME,
        end_token_id=ByteTokenizer.end_token_id,
        max_token_id=int(tokens.max(initial=0)),
        token_count=len(tokens),
        document_count=len(files),
        content_hash=content_hash,
    )
    return Shard(name, tokens, metadata, content_hash)
