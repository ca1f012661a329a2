"""Checks a run's data completely before the run starts, and finds the run's tokenizer."""

import contextlib
import itertools
from collections.abc import Callable, Container, Iterator, Sequence
from pathlib import Path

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
    load_text_tokenizer,
)
from stagewise.data.tokenizer import (
    BYTES_NAME,
    ByteTokenizer,
    Tokenizer,
    hash_chat_template,
    hash_encoding,
    load_checkpoint_tokenizer,
    load_tokenizer,
)
from stagewise.data.version import has_changed_token
from stagewise.model.errors import CheckpointError
from stagewise.protocol.data_records import MAX_ADDED_TOKEN_COUNT, DataVersion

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
    for source_config in config.data.sources:
        check_evaluation_data(source_config.path, check_source_files(source_config.path, config))
    sampler = open_sampler(config)
    shards = [shard for source in sampler.sources for shard in source.shards]
    check_indices(shards)
    check_tokenizers(config, shards)
    check_conversation_lengths(config, shards)
    for source in sampler.sources:
        _check_short_files(source, config.model.sequence_length)
    for shard in shards:
        if shard.metadata is None:
            for start in range(0, len(shard.tokens), SCAN_TOKEN_COUNT):
                tokens = shard.tokens[start : start + SCAN_TOKEN_COUNT]
                check_token_range(tokens, shard.name, config.model.vocabulary_size)
    return sampler


def check_indices(shards: list[Shard]) -> None:
    """Without its index, a prepared file of uint16 tokens would be read as one document."""
    for shard in shards:
        if shard.file and shard.metadata and shard.index is None:
            raise DataError(
                f"{shard.name} has a .meta.json, but no .idx with its document boundaries. Copy "
                "the .bin, .idx and .meta.json files together."
            )


def check_conversation_lengths(config: RunConfig, shards: list[Shard]) -> None:
    for shard in shards:
        if shard.metadata and (longest := shard.metadata.longest_conversation):
            longest.check_sequence_length(shard.name, config.model.sequence_length)


def check_source_files(path: str, config: RunConfig) -> list[Path]:
    """Returns the files that the source `path` reads, unless it omits or repeats some."""
    token_files = find_token_files(path, config.data.reader_version)
    files = token_files or find_document_files(path, get_read_options(config))[0]
    if token_files:
        check_omitted_documents(path, token_files)
    check_omitted_directories(path, files)
    check_repeated_files(path, files)
    return files


def find_run_tokenizer(
    config: RunConfig, text_paths: Container[str] = (), trained: Sequence[DataVersion] = ()
) -> Tokenizer | None:
    """Returns the tokenizer of the checkpoint or of the data, or None if it is unknown.

    It prefers one with the tokens and the chat template of `trained`, the revisions on which the
    weights have trained, and has the end token of their text. The sources in `text_paths` are known
    to be text, and need not exist.
    """
    metadata = sorted(_read_all_metadata(config), key=lambda item: bool(item.counted_token_count))
    if (default := load_checkpoint_tokenizer(config.model.checkpoint)) is None:
        if not metadata:
            paths = [item.path for item in config.data.sources if item.path not in text_paths]
            has_token_files = any(
                find_token_files(path, config.data.reader_version) for path in paths
            )
            return None if has_token_files else ByteTokenizer()
        end_token_id = None if metadata[0].counted_token_count else metadata[0].end_token_id
        default = load_tokenizer(metadata[0].tokenizer, end_token_id)
    candidates = itertools.chain([default], _load_data_tokenizers(metadata, default))
    tokenizer = next(
        (item for item in candidates if not describe_missing_part(config, trained, item)), default
    )
    tokenizer.end_token_id = _select_text_end_token(
        config, text_paths, metadata, trained, default.end_token_id
    )
    return tokenizer


def find_text_end_token(
    config: RunConfig,
    text_paths: Container[str],
    trained: Sequence[DataVersion],
    tokenizer: Tokenizer,
) -> int:
    """Returns the end token of the run's text, for a `tokenizer` that replaces the run's."""
    default = tokenizer
    with contextlib.suppress(CheckpointError, DataError):
        original = load_checkpoint_tokenizer(config.model.checkpoint)
        if original and original.fingerprint == tokenizer.fingerprint:
            default = original
    metadata = _read_all_metadata(config)
    return _select_text_end_token(config, text_paths, metadata, trained, default.end_token_id)


def _find_raw_text_end_token(config: RunConfig, text_paths: Container[str]) -> int | None:
    """Returns None unless the run itself tokenizes one of its sources."""
    for source in config.data.sources:
        with contextlib.suppress(CheckpointError, DataError):
            if source.path in text_paths or not find_token_files(
                source.path, config.data.reader_version
            ):
                return load_text_tokenizer(config).end_token_id
    return None


def _select_text_end_token(
    config: RunConfig,
    text_paths: Container[str],
    metadata: list[TokenFileMetadata],
    trained: Sequence[DataVersion],
    default_id: int,
) -> int:
    """The last revision with text decides. Its `end_token_ids` include those that end a turn.

    Raw text takes precedence over token files, because a next phase tokenizes it again.
    """
    text_ids = [item.end_token_id for item in metadata if not item.counted_token_count]
    turn_ids = {item.end_token_id for item in metadata if item.counted_token_count}
    version = next((item for item in reversed(trained) if item.has_text), None)
    raw_id = _find_raw_text_end_token(config, text_paths)
    if raw_id is not None and (version is None or raw_id in (version.end_token_ids or [raw_id])):
        return raw_id
    if version is None or not version.end_token_ids:
        return text_ids[0] if text_ids and (version or not trained) else default_id
    recorded_ids = candidate_ids = list(version.end_token_ids)
    # Releases up to 0.6.0 recorded no chat template.
    if version.chat_template_hashes or (turn_ids and version.revision == config.data.revision):
        turn_ids.update(key for item in trained if not item.has_text for key in item.end_token_ids)
        is_turn_known = not turn_ids.isdisjoint(recorded_ids)
        candidate_ids = [key for key in recorded_ids if is_turn_known and key not in turn_ids]
    preferred_ids = (*text_ids, default_id, *candidate_ids)
    return next(
        (key for key in preferred_ids if key in (candidate_ids or recorded_ids)), default_id
    )


def has_conversations(config: RunConfig) -> bool:
    """Omits the token files that have been moved or deleted."""
    return any(item.counted_token_count for item in _read_all_metadata(config))


def predates_declared_tokens(config: RunConfig) -> bool:
    """Returns whether the run began without a checkpoint, on token files of a release up to 0.6.0.

    These releases read only `tokenizer.json`, and recorded no `vocabulary_size`.
    """
    sizes = {item.vocabulary_size for item in _read_all_metadata(config)}
    return config.model.checkpoint is None and sizes == {0}


def find_missing_token(trained: Sequence[DataVersion], tokenizer: Tokenizer) -> int | None:
    """Returns the ID of an added token of the training data that `tokenizer` lacks."""
    token_ids = {key for version in trained for key, _ in version.added_token_hashes}
    return min(token_ids - tokenizer.added_tokens.keys(), default=None)


def describe_missing_part(
    config: RunConfig, trained: Sequence[DataVersion], tokenizer: Tokenizer
) -> str | None:
    """Names an added token or the chat template of the training data that `tokenizer` lacks."""
    if (token_id := find_missing_token(trained, tokenizer)) is not None:
        return f"the added token with ID {token_id}"
    hashes: set[str | None] = set()
    for version in trained:
        hashes = set(version.chat_template_hashes) or hashes
    if not hashes:  # Releases up to 0.6.0 recorded only the name of the tokenizer.
        conversations = [item for item in _read_all_metadata(config) if item.counted_token_count]
        hashes = {item.chat_template_hash for item in conversations} - {None} or {
            hash_chat_template(item) for item in _load_data_tokenizers(conversations, tokenizer)
        }
    return "the chat template" if hashes and hash_chat_template(tokenizer) not in hashes else None


def count_known_tokens(
    config: RunConfig, text_paths: Container[str], trained: Sequence[DataVersion]
) -> int | None:
    """Returns the ID from which no token has been trained, or None if that is unknown.

    `trained` has the last version of this run and of each earlier phase.
    """
    if any(
        item.has_foreign_tokens or len(item.added_token_hashes) >= MAX_ADDED_TOKEN_COUNT
        for item in trained
    ):
        return None
    sizes = [
        (item.tokenizer_fingerprint, item.vocabulary_size)
        for item in _read_all_metadata(config)
        if item.vocabulary_size
    ]
    if config.model.checkpoint is not None or not sizes:
        with contextlib.suppress(CheckpointError, DataError):
            if config.model.checkpoint is None:
                tokenizer = find_run_tokenizer(config, text_paths)
            else:
                tokenizer = load_checkpoint_tokenizer(config.model.checkpoint)
            sizes = [(tokenizer.fingerprint, tokenizer.vocabulary_size)] if tokenizer else []
    # The files at a source's path need not be those on which the weights have trained.
    fingerprints = {item.known_tokenizer_fingerprint for item in trained} - {""}
    if not sizes or len(fingerprints.union(fingerprint for fingerprint, _ in sizes)) > 1:
        return None
    added_ids = [key for item in trained for key, _ in item.added_token_hashes]
    return max(*(size for _, size in sizes), max(added_ids, default=0) + 1)


def match_data_tokenizer(
    config: RunConfig, recorded: DataVersion | None, tokenizer: Tokenizer
) -> tuple[int, ...]:
    """Returns the end tokens of the data. Raises `DataError` if another tokenizer encoded it.

    The token files supply what `recorded` lacks, unless they have been deleted.
    """
    metadata = _read_all_metadata(config)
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


def _read_all_metadata(config: RunConfig) -> list[TokenFileMetadata]:
    """Omits the token files that have been moved or deleted."""
    metadata: list[TokenFileMetadata] = []
    for source in config.data.sources:
        with contextlib.suppress(DataError):
            metadata += filter(
                None, map(read_metadata, find_token_files(source.path, config.data.reader_version))
            )
    return metadata


def _load_data_tokenizers(
    metadata: Sequence[TokenFileMetadata], similar: Tokenizer
) -> Iterator[Tokenizer]:
    """Yields those that still exist, and have the vocabulary of `similar`."""
    for name, end_token_id in {item.tokenizer: item.end_token_id for item in metadata}.items():
        try:
            tokenizer = load_tokenizer(name, end_token_id)
        except (CheckpointError, DataError):
            continue
        if tokenizer.fingerprint == similar.fingerprint:
            yield tokenizer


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
