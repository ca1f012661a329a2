"""Identifies the mapping from sample IDs to tokens.

The fingerprint covers every token and document boundary. Paths and modification times are
excluded, so a corpus can be moved or copied. The ID of a source names its position in the ledger.
It covers only evenly spaced blocks of tokens, which is all that earlier releases recorded.
"""

import zlib
from collections import Counter
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.data.segments import PASSAGE_SAMPLE_SIZE
from stagewise.data.source_splitter import SourceSplitter
from stagewise.data.sources import Shard, Source, needs_document_masks
from stagewise.data.tokenizer import ByteTokenizer
from stagewise.protocol.data_records import MAX_ADDED_TOKEN_COUNT, DataVersion

BLOCK_TOKEN_COUNT = 4096
SOURCE_BLOCK_COUNT = 256
MIN_SHARD_BLOCK_COUNT = 4
MIN_SUMMARY_HASH_COUNT = 64
"""The sources share `PASSAGE_SAMPLE_SIZE` hashes of each kind, but each keeps at least these."""


def hash_added_token(text: str) -> int:
    return zlib.crc32(text.encode())


def compute_data_version(config: RunConfig, splitters: list[SourceSplitter]) -> DataVersion:
    sources = [splitter.source for splitter in splitters]
    shard_descriptions = [_describe_shards(source.shards) for source in sources]
    source_ids = list(_identify_sources(shard_descriptions))
    weights = [float(source.weight) for source in sources]
    fraction = float(config.data.validation_fraction)
    hashes = [source.content_hash for source in sources]
    description = (config.training.seed, fraction, config.data.split_length, weights, hashes)
    suffix = ["mask_documents"] if needs_document_masks(config, sources) else []
    shards = [shard for source in sources for shard in source.shards]
    metadata = [shard.metadata for shard in shards if shard.metadata]
    added_tokens = {pair for item in metadata for pair in item.added_tokens.items()}
    hash_count = max(MIN_SUMMARY_HASH_COUNT, PASSAGE_SAMPLE_SIZE // len(sources))
    return DataVersion(
        revision=config.data.revision,
        fingerprint=_hash_description((*description, source_ids, *suffix)),
        token_count=sum(len(shard.tokens) for shard in shards),
        sources=tuple(zip(source_ids, weights, strict=True)),
        validation_fraction=fraction,
        masks_documents=bool(suffix),
        parses_special_tokens=None
        if all(shard.has_flags for shard in shards)
        else any(item.parses_special_tokens for item in metadata),
        summaries=tuple(
            splitter.create_summary(source_id, hash_count)
            for splitter, source_id in zip(splitters, source_ids, strict=True)
        ),
        released_fingerprints=()
        if suffix
        else _list_released_fingerprints(config, sources, shard_descriptions),
        tokenizer_fingerprint=metadata[0].tokenizer_fingerprint if metadata else "",
        end_token_ids=tuple(dict.fromkeys(item.end_token_id for item in metadata)),
        has_foreign_tokens=len(metadata) < len(shards)
        and config.model.vocabulary_size > ByteTokenizer.vocabulary_size,
        encoding_hash=next((item.encoding_hash for item in metadata if item.encoding_hash), ""),
        chat_template_hashes=tuple(
            sorted({item.chat_template_hash or "" for item in metadata} - {""})
        ),
        added_token_hashes=tuple(
            (token_id, hash_added_token(text))
            for token_id, text in sorted(added_tokens)[:MAX_ADDED_TOKEN_COUNT]
        ),
    )


def _list_released_fingerprints(
    config: RunConfig, sources: list[Source], shard_descriptions: Iterable[object]
) -> tuple[str, ...]:
    """Returns the value of releases before 0.5.0, and those of 0.5.0 for both splits of text."""
    weights = [float(source.weight) for source in sources]
    description = [
        config.training.seed,
        float(config.data.validation_fraction),
        list(zip(weights, shard_descriptions, strict=True)),
    ]
    shards = [(shard, source.is_text) for source in sources for shard in source.shards]
    text_indices = [index for index, (_, is_text) in enumerate(shards) if is_text]
    hashes = [shard.file.content_hash for shard, is_text in shards if shard.file and not is_text]
    content_hash = blake3("".join(hashes).encode()).hexdigest()
    suffix = [{"split_length": config.data.split_length}] if config.data.split_length else []
    return (
        _hash_description(description),
        _hash_description([*description, *suffix]) + content_hash,
        _hash_description([*description, *text_indices, *suffix]) + content_hash,
    )


def _hash_description(description: object) -> str:
    return blake3(msgspec.msgpack.encode(description)).hexdigest()


def _identify_sources(descriptions: Iterable[object]) -> Iterator[str]:
    """Sources with the same content are told apart by their order."""
    counts: Counter[bytes] = Counter()
    for content in map(msgspec.msgpack.encode, descriptions):
        counts[content] += 1
        yield blake3(b"%d/%b" % (counts[content], content)).hexdigest(8)


def _describe_shards(shards: list[Shard]) -> list[tuple[int, str, str | None]]:
    block_count = max(MIN_SHARD_BLOCK_COUNT, SOURCE_BLOCK_COUNT // len(shards))
    return [
        (
            len(shard.tokens),
            _hash_blocks(shard.tokens, block_count),
            shard.metadata.content_hash if shard.metadata else None,
        )
        for shard in shards
    ]


def _hash_blocks(tokens: np.ndarray, block_count: int) -> str:
    """Includes the first and the last token, and every token if the blocks suffice for that."""
    last_start = max(0, len(tokens) - BLOCK_TOKEN_COUNT)
    block_count = min(block_count, len(tokens) // BLOCK_TOKEN_COUNT + 2)
    hasher = blake3()
    for index in range(block_count):
        start = last_start * index // (block_count - 1)
        hasher.update(tokens[start : start + BLOCK_TOKEN_COUNT].astype("<u4").tobytes())
    return hasher.hexdigest()
