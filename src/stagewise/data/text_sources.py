"""Keeps a token file for each text corpus in `data.sources`, so that no node reads the text.

A file is named after a hash of its input and tokenizer, and is never rewritten with other content.
None is deleted, because it can be the only copy of a revision.
"""

import contextlib
import functools
import logging
import os
import shutil
from pathlib import Path
from typing import Literal

import msgspec
from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.data.content_hash import hash_file
from stagewise.data.documents import ReadOptions, find_document_files
from stagewise.data.errors import DataError
from stagewise.data.preparation import TOKEN_FILE_SUFFIXES, prepare_token_file, read_metadata
from stagewise.data.sources import (
    TextTokenFiles,
    find_token_files,
    get_read_options,
    load_text_tokenizer,
)
from stagewise.data.token_files import open_token_file
from stagewise.data.tokenizer import Tokenizer, hash_encoding
from stagewise.files import (
    DEFAULT_MODE,
    create_directory,
    open_temporary_file,
    rename_file,
    write_json,
)

DIRECTORY_NAME = "text-tokens"
MANIFEST_FILE_NAME = "sources.json"
NAME_BYTES = 16
MIN_LOGGED_BYTES = 1 << 24
CHANGED_TEXT_WARNING = (
    "%s has changed, and the run continues with its earlier text. Set data.revision = %d to train "
    "on the new text."
)

logger = logging.getLogger(__name__)


class _Manifest(msgspec.Struct, frozen=True):
    revision: int
    file_names: dict[str, str]
    """By the path of the source."""
    format_version: Literal[1] = 1


def read_text_token_files(run_path: Path, config: RunConfig) -> TextTokenFiles:
    """Returns the files that `publish_text_token_files` stored for `data.revision`."""
    directory = run_path / DIRECTORY_NAME
    try:
        content = (directory / MANIFEST_FILE_NAME).read_bytes()
        manifest = msgspec.json.decode(content, type=_Manifest)
    except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
        return {}
    # A directory of the path can be a symbolic link on this machine.
    files = {os.path.realpath(path): directory / name for path, name in manifest.file_names.items()}
    return {
        source.path: file
        for source in config.data.sources
        if manifest.revision == config.data.revision
        and (file := files.get(os.path.realpath(source.path)))
        and file.exists()
    }


def write_text_token_files(run_path: Path, config: RunConfig, is_started: bool) -> TextTokenFiles:
    """Tokenizes the text that has no token file yet. A started revision keeps its files."""
    directory = run_path / DIRECTORY_NAME
    options = get_read_options(config)
    get_tokenizer = functools.cache(lambda: load_text_tokenizer(config))
    token_files = dict(read_text_token_files(run_path, config)) if is_started else {}
    for path in dict.fromkeys(source.path for source in config.data.sources):
        if path in token_files:
            with contextlib.suppress(DataError):  # The text may have been deleted.
                files = find_document_files(path, options)[0]
                if _compute_file_name(files, options, get_tokenizer()) != token_files[path].name:
                    logger.warning(CHANGED_TEXT_WARNING, path, config.data.revision + 1)
        elif not find_token_files(path, options.reader_version):
            files = find_document_files(path, options)[0]
            token_files[path] = directory / _compute_file_name(files, options, get_tokenizer())
            if not _is_intact(token_files[path]):
                _tokenize_source(path, files, options, get_tokenizer(), token_files[path])
    return token_files


def publish_text_token_files(run_path: Path, revision: int, token_files: TextTokenFiles) -> None:
    """Makes `token_files` those of a run directory or bundle."""
    directory = run_path / DIRECTORY_NAME
    if not (token_files or directory.exists()):
        return
    create_directory(directory)
    for file in token_files.values():
        for path in map(file.with_suffix, TOKEN_FILE_SUFFIXES):
            _copy_file(path, directory / path.name)
    names = {path: file.name for path, file in token_files.items()}
    write_json(directory / MANIFEST_FILE_NAME, _Manifest(revision, names))


def _compute_file_name(files: list[Path], options: ReadOptions, tokenizer: Tokenizer) -> str:
    description = (
        [(os.fsencode(file.name), hash_file(file)) for file in files],
        (tokenizer.fingerprint, tokenizer.end_token_id, sorted(tokenizer.added_tokens.items())),
        hash_encoding(tokenizer),
        options.reader_version,
    )
    return blake3(msgspec.msgpack.encode(description)).hexdigest(NAME_BYTES) + ".bin"


def _tokenize_source(
    path: str, files: list[Path], options: ReadOptions, tokenizer: Tokenizer, token_file: Path
) -> None:
    if sum(file.stat().st_size for file in files) >= MIN_LOGGED_BYTES:
        logger.warning("Tokenizing %s into %s.", path, token_file.parent)
    try:
        prepare_token_file(files, options, tokenizer, token_file)
    except DataError as error:
        raise DataError(f"the source {os.path.basename(path)} is unusable: {error}") from error


def _is_intact(token_file: Path) -> bool:
    with contextlib.suppress(DataError):
        if all(token_file.with_suffix(suffix).exists() for suffix in TOKEN_FILE_SUFFIXES):
            open_token_file(token_file)
            metadata = read_metadata(token_file)
            return metadata is not None and metadata.content_hash == hash_file(token_file)
    return False


def _copy_file(source: Path, destination: Path) -> None:
    if not destination.exists() or hash_file(destination) != hash_file(source):
        with open_temporary_file(destination.parent, DEFAULT_MODE) as file:
            shutil.copyfile(source, file.name)
            rename_file(file, destination)
