"""Tokenizes a corpus into `NAME.bin` and `NAME.idx` (Megatron-LM format) and `NAME.meta.json`.

The calling thread reads and writes. Batches are tokenized on other threads, in the tokenizer's
native thread pool, a bounded number ahead of the writer. The output depends only on the input.
"""

import collections
from array import array
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np
from blake3 import blake3

from stagewise.data.conversation_lengths import LengthLimit, LongestConversation
from stagewise.data.conversations import read_conversations
from stagewise.data.documents import Fragment, ReadOptions, read_fragments
from stagewise.data.errors import DataError
from stagewise.data.token_files import write_megatron_index
from stagewise.data.tokenizer import EncodedBatch, Tokenizer, hash_chat_template, hash_encoding
from stagewise.files import create_directory, create_temporary_directory, rename_tree, sync_tree
from stagewise.model.labels import get_token_ids, mark_counted

BATCH_CHARACTER_COUNT = 1 << 21
BATCH_FRAGMENT_COUNT = 1 << 13
PENDING_BATCH_COUNT = 3
MAX_SEQUENCE_LENGTH = 1 << 30
"""The index stores lengths as int32, so a longer document is indexed as several sequences."""
METADATA_SUFFIX = ".meta.json"
TOKEN_FILE_SUFFIXES = (METADATA_SUFFIX, ".idx", ".bin")
"""In the order in which the files are written."""
Item = TypeVar("Item")
Result = TypeVar("Result")


class TokenFileMetadata(msgspec.Struct, frozen=True):
    """The content of `NAME.meta.json`."""

    format_version: int
    tokenizer: str
    tokenizer_fingerprint: str
    end_token_id: int
    max_token_id: int
    token_count: int
    document_count: int
    content_hash: str | None = None
    """The BLAKE3 hash of `NAME.bin`."""
    added_tokens: dict[int, str] = {}
    """Those that occur in the file, by ID. `tokenizer_fingerprint` does not cover them."""
    encoding_hash: str | None = None
    """The result of `hash_encoding`. Releases before 0.5.0 did not record it."""
    counted_token_count: int | None = None
    """Of a file of conversations, whose other tokens have `UNCOUNTED_FLAG`."""
    vocabulary_size: int = 0
    added_word_ids: tuple[int, ...] | None = None
    """The tokenizer's size, and those of `added_tokens` that ordinary text can produce. Releases up
    to 0.6.0 recorded neither."""
    chat_template_hash: str | None = None
    longest_conversation: LongestConversation | None = None
    """Both are of a file of conversations. Releases up to 0.6.0 recorded neither."""
    parses_special_tokens: bool = False
    """Of a file of text. Releases up to 0.6.0 did not record it."""


def read_metadata(token_file: Path) -> TokenFileMetadata | None:
    """Returns None for a token file that another tool wrote."""
    path = token_file.with_suffix(METADATA_SUFFIX)
    if not path.exists():
        return None
    try:
        metadata = msgspec.json.decode(path.read_bytes(), type=TokenFileMetadata)
    except msgspec.DecodeError as error:
        raise DataError(f"{path} is damaged: {error}") from error
    if metadata.format_version != 1:
        raise DataError(f"{path}: unsupported format_version {metadata.format_version}, expected 1")
    return metadata


def encode_files(
    paths: Iterable[Path], options: ReadOptions, tokenizer: Tokenizer
) -> Iterator[tuple[list[Fragment], EncodedBatch]]:
    """Yields the fragments of `paths` with their tokens, in order."""
    fragments = (
        fragment
        for path in paths
        for fragment in read_fragments(path, options, tokenizer.find_boundary)
    )
    return _encode_batches(
        _batch_items(fragments, lambda item: len(item.text)), tokenizer.encode_fragments
    )


def _encode_batches(
    batches: Iterable[list[Item]], encode_batch: Callable[[list[Item]], Result]
) -> Iterator[tuple[list[Item], Result]]:
    pending: collections.deque[tuple[list[Item], Future[Result]]] = collections.deque()
    with ThreadPoolExecutor(PENDING_BATCH_COUNT - 1) as executor:
        for batch in batches:
            pending.append((batch, executor.submit(encode_batch, batch)))
            if len(pending) == PENDING_BATCH_COUNT:
                oldest, future = pending.popleft()
                yield oldest, future.result()
        for batch, future in pending:
            yield batch, future.result()


def prepare_token_file(
    paths: Iterable[Path],
    options: ReadOptions,
    tokenizer: Tokenizer,
    output_file: Path,
    on_progress: Callable[[int], None] = lambda token_count: None,
    length_limit: LengthLimit | None = None,
) -> TokenFileMetadata:
    """Writes `output_file` and its two companions. On an error, existing files are unchanged."""
    create_directory(output_file.parent)
    with create_temporary_directory(output_file.parent, ".prepare-") as directory:
        token_file = directory / output_file.name
        if options.format_name == "chat":
            limit = length_limit or LengthLimit()
            metadata = _write_conversations(
                paths, options, tokenizer, token_file, on_progress, limit
            )
            if limit.omitted_count and not metadata.counted_token_count:
                raise DataError(f"no reply fits a sequence length of {limit.sequence_length}")
        else:
            batches = encode_files(paths, options, tokenizer)
            metadata = _write_tokens(batches, tokenizer, token_file, on_progress)
        if metadata.counted_token_count == 0:
            raise DataError("no conversation of the input has a reply with the role 'assistant'")
        if metadata.document_count == 0:
            raise DataError("the input has no text: every document is empty")
        token_file.with_suffix(METADATA_SUFFIX).write_bytes(
            msgspec.json.format(msgspec.json.encode(metadata)) + b"\n"
        )
        sync_tree(token_file.parent)
        try:
            _move_token_file(token_file, output_file)
        finally:  # After a signal, the earlier token file may already be deleted.
            _move_token_file(token_file, output_file)
    return metadata


def _move_token_file(token_file: Path, output_file: Path) -> None:
    """Idempotent. The `.bin` is removed first and renamed last, so it has no stale companions."""
    for suffix in TOKEN_FILE_SUFFIXES:
        if token_file.with_suffix(suffix).exists():
            output_file.unlink(missing_ok=True)
            rename_tree(token_file.with_suffix(suffix), output_file.with_suffix(suffix))


def _write_conversations(
    paths: Iterable[Path],
    options: ReadOptions,
    tokenizer: Tokenizer,
    token_file: Path,
    on_progress: Callable[[int], None],
    limit: LengthLimit,
) -> TokenFileMetadata:
    from stagewise.data.chat import TOKEN_TYPE, ChatEncoder

    encoder = ChatEncoder(tokenizer)
    conversations = (item for path in paths for item in read_conversations(path, options))
    batches = _batch_items(conversations, lambda item: item.character_count)
    encode = encoder.encode_conversations
    encoded = (limit.limit_batch(*pair, encode) for pair in _encode_batches(batches, encode))
    metadata = _write_tokens(encoded, tokenizer, token_file, on_progress, TOKEN_TYPE)
    return msgspec.structs.replace(
        metadata,
        end_token_id=encoder.end_token_id,
        chat_template_hash=hash_chat_template(tokenizer),
        longest_conversation=limit.longest,
    )


def _write_tokens(
    batches: Iterable[tuple[list[Any], EncodedBatch]],
    tokenizer: Tokenizer,
    token_file: Path,
    on_progress: Callable[[int], None],
    flagged_type: np.dtype | None = None,
) -> TokenFileMetadata:
    """With a `flagged_type`, the items are conversations, and otherwise fragments."""
    has_flags, counted_token_count = flagged_type is not None, 0
    sequence_lengths = array("i")
    sequence_length = token_count = document_count = max_token_id = 0
    hasher, is_used = (
        blake3(),
        np.zeros(max(tokenizer.vocabulary_size, tokenizer.end_token_id + 1), bool),
    )
    with token_file.open("wb") as file:
        for fragments, (tokens, lengths) in batches:
            file.write(tokens.data)
            hasher.update(tokens.view(np.uint8).data)
            if has_flags:
                counted_token_count += int(mark_counted(tokens).sum())
            token_ids = get_token_ids(tokens) if has_flags else tokens
            if tokenizer.added_tokens:
                is_used[token_ids] = True
            for fragment, length in zip(fragments, lengths, strict=True):
                sequence_length += length
                document_count += (is_last := has_flags or fragment.is_last)
                if is_last or sequence_length >= MAX_SEQUENCE_LENGTH:
                    sequence_lengths.append(sequence_length)
                    sequence_length = 0
            token_count += len(tokens)
            max_token_id = max(max_token_id, int(token_ids.max(initial=0)))
            on_progress(token_count)
    dtype = tokenizer.dtype if flagged_type is None else flagged_type
    write_megatron_index(token_file.with_suffix(".idx"), dtype, np.asarray(sequence_lengths))
    return TokenFileMetadata(
        format_version=1,
        tokenizer=tokenizer.name,
        tokenizer_fingerprint=tokenizer.fingerprint,
        end_token_id=tokenizer.end_token_id,
        max_token_id=max_token_id,
        token_count=token_count,
        document_count=document_count,
        content_hash=hasher.hexdigest(),
        added_tokens={key: text for key, text in tokenizer.added_tokens.items() if is_used[key]},
        encoding_hash=hash_encoding(tokenizer),
        counted_token_count=counted_token_count if has_flags else None,
        vocabulary_size=tokenizer.vocabulary_size,
        added_word_ids=tuple(key for key in sorted(tokenizer.added_word_ids) if is_used[key]),
        parses_special_tokens=tokenizer.parses_special_tokens and not has_flags,
    )


def _batch_items(
    items: Iterable[Item], count_characters: Callable[[Item], int]
) -> Iterator[list[Item]]:
    batch: list[Item] = []
    character_count = 0
    for item in items:
        batch.append(item)
        character_count += count_characters(item)
        if character_count >= BATCH_CHARACTER_COUNT or len(batch) >= BATCH_FRAGMENT_COUNT:
            yield batch
            batch, character_count = [], 0
    if batch:
        yield batch
