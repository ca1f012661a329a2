"""Checks a run's data completely before the run starts, and finds the run's tokenizer."""

import contextlib
from collections.abc import Callable, Container

from stagewise.config import RunConfig
from stagewise.data.directory_contents import (
    check_evaluation_data,
    check_omitted_directories,
    check_omitted_documents,
    check_repeated_files,
)
from stagewise.data.documents import find_document_files
from stagewise.data.errors import DataError
from stagewise.data.fingerprint import hash_added_token
from stagewise.data.preparation import TokenFileMetadata, read_metadata
from stagewise.data.sampler import Sampler
from stagewise.data.sources import (
    Shard,
    Source,
    check_token_range,
    find_token_files,
    get_read_options,
)
from stagewise.data.tokenizer import (
    BYTES_NAME,
    ByteTokenizer,
    Tokenizer,
    hash_encoding,
    load_checkpoint_tokenizer,
    load_tokenizer,
)
from stagewise.data.version import has_changed_token
from stagewise.protocol.data_records import DataVersion

SCAN_TOKEN_COUNT = 1 << 20
MAX_UNUSED_FRACTION = 0.1
SAME_TOKENIZER_ADVICE = "Tokenize every source with the same `stagewise prepare-data --tokenizer`."


def check_data(
    config: RunConfig, open_sampler: Callable[[RunConfig], Sampler] = Sampler
) -> Sampler:
    """Returns the sampler. Raises `DataError` for any problem that the run would meet later.

    Token files without metadata are scanned in full, so this is for data that is new to a run. A
    restarting coordinator needs only the checks of `Sampler`.
    """
    for path in (source.path for source in config.data.sources):
        token_files = find_token_files(path, config.data.reader_version)
        files = token_files or find_document_files(path, get_read_options(config))[0]
        check_evaluation_data(path, files)
        if token_files:
            check_omitted_documents(path, token_files)
        check_omitted_directories(path, files)
        check_repeated_files(path, files)
    sampler = open_sampler(config)
    shards = [shard for source in sampler.sources for shard in source.shards]
    check_tokenizers(config, shards)
    for source in sampler.sources:
        _check_short_files(source, config.model.sequence_length)
    for shard in shards:
        if shard.metadata is None:
            for start in range(0, len(shard.tokens), SCAN_TOKEN_COUNT):
                tokens = shard.tokens[start : start + SCAN_TOKEN_COUNT]
                check_token_range(tokens, shard.name, config.model.vocabulary_size)
    return sampler


def find_run_tokenizer(config: RunConfig, text_paths: Container[str] = ()) -> Tokenizer | None:
    """Returns the tokenizer of the checkpoint, else that of the data, or None if it is unknown.

    The sources in `text_paths` are known to be text, and need not exist.
    """
    if tokenizer := load_checkpoint_tokenizer(config.model.checkpoint):
        return tokenizer
    token_files = [
        file
        for source in config.data.sources
        if source.path not in text_paths
        for file in find_token_files(source.path, config.data.reader_version)
    ]
    for metadata in filter(None, map(read_metadata, token_files)):
        return load_tokenizer(metadata.tokenizer, end_token=metadata.end_token_id)
    return None if token_files else ByteTokenizer()


def match_data_tokenizer(
    config: RunConfig, recorded: DataVersion | None, tokenizer: Tokenizer
) -> tuple[int, ...]:
    """Returns the end tokens of the data. Raises `DataError` if another tokenizer encoded it.

    The token files supply what `recorded` lacks, unless they have been deleted.
    """
    metadata: list[TokenFileMetadata] = []
    for source in config.data.sources:
        with contextlib.suppress(DataError):
            metadata += filter(
                None, map(read_metadata, find_token_files(source.path, config.data.reader_version))
            )
    fingerprints = {item.tokenizer_fingerprint for item in metadata}
    end_token_ids = tuple(dict.fromkeys(item.end_token_id for item in metadata))
    if recorded and recorded.known_tokenizer_fingerprint:
        fingerprints, end_token_ids = {recorded.known_tokenizer_fingerprint}, recorded.end_token_ids
    added_hashes = [(key, hash_added_token(text)) for key, text in tokenizer.added_tokens.items()]
    if (
        fingerprints - {tokenizer.fingerprint}
        or (recorded and has_changed_token(recorded, added_hashes))
        or any(
            item.added_tokens.items() - tokenizer.added_tokens.items()
            for item in metadata
            if item.tokenizer_fingerprint in fingerprints
        )
    ):
        raise DataError(
            f"the tokenizer {tokenizer.name} has another vocabulary than the one that encoded the "
            "training data. Give the original one with --tokenizer."
        )
    hashes = {item.encoding_hash for item in metadata if item.tokenizer_fingerprint in fingerprints}
    if not hashes and recorded and recorded.encoding_hash:
        hashes = {recorded.encoding_hash}
    if hashes and hashes.isdisjoint({None, hash_encoding(tokenizer)}):
        raise DataError(
            f"the tokenizer {tokenizer.name} gives other token IDs than the one that encoded the "
            "training data. Give the original one with --tokenizer."
        )
    return end_token_ids or (tokenizer.end_token_id,)


def _check_short_files(source: Source, sequence_length: int) -> None:
    counts = [len(shard.tokens) for shard in source.shards]
    unused_fraction = sum(count for count in counts if count <= sequence_length) / sum(counts)
    if unused_fraction > MAX_UNUSED_FRACTION:
        raise DataError(
            f"{unused_fraction:.0%} of the tokens of {source.name} are in files that are too short "
            f"for a sample at model.sequence_length = {sequence_length}. Concatenate them."
        )


def _check_added_tokens(tables: dict[str, dict[int, str]]) -> None:
    """`tables` has the added tokens by the name of their shard or tokenizer."""
    meanings: dict[int, tuple[str, str]] = {}
    for name, added_tokens in tables.items():
        for token_id, text in added_tokens.items():
            first_name, first_text = meanings.setdefault(token_id, (name, text))
            if first_text != text:
                raise DataError(
                    f"token ID {token_id} is {first_text!r} in {first_name}, but {text!r} in "
                    f"{name}. {SAME_TOKENIZER_ADVICE}"
                )


def check_tokenizers(config: RunConfig, shards: list[Shard]) -> None:
    """Refuses a run in which one token ID would have two meanings."""
    descriptions: dict[str, str] = {}
    if tokenizer := load_checkpoint_tokenizer(config.model.checkpoint):
        descriptions[tokenizer.fingerprint] = f"model.checkpoint has the tokenizer {tokenizer.name}"
    unidentified = [shard.name for shard in shards if shard.metadata is None]
    if config.model.checkpoint is not None and tokenizer is None:
        unidentified.append("model.checkpoint")
    for shard in shards:
        if shard.metadata is not None:
            description = f"{shard.name} has the tokenizer {shard.metadata.tokenizer}"
            descriptions.setdefault(shard.metadata.tokenizer_fingerprint, description)
    is_byte_model = config.model.vocabulary_size <= ByteTokenizer.vocabulary_size
    if BYTES_NAME in descriptions and unidentified and not is_byte_model:
        descriptions["unknown"] = f"{unidentified[0]} has a larger vocabulary"
    if len(descriptions) > 1:
        conflict = ", but ".join(list(descriptions.values())[:2])
        raise DataError(f"{conflict}. {SAME_TOKENIZER_ADVICE}")
    encodings = {hash_encoding(tokenizer): "model.checkpoint"} if tokenizer else {}
    encodings |= {item.metadata.encoding_hash or "": item.name for item in shards if item.metadata}
    if len(names := [name for key, name in encodings.items() if key]) > 1:
        raise DataError(
            f"the tokenizer of {names[1]} gives other token IDs than that of {names[0]}. "
            f"{SAME_TOKENIZER_ADVICE}"
        )
    tables = {shard.name: shard.metadata.added_tokens for shard in shards if shard.metadata}
    _check_added_tokens({"model.checkpoint": tokenizer.added_tokens if tokenizer else {}} | tables)
