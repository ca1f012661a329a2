"""Identifies the mapping from sample IDs to tokens.

Paths and modification times are excluded, so a corpus can be moved or copied. To the fingerprint,
each shard contributes its length, evenly spaced blocks of its tokens, and the hash of all its
tokens if that is known from tokenization. The content hash covers every token of the token files.
"""

import zlib
from collections import Counter
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.data.held_out import sample_prefix_hashes
from stagewise.data.sources import Shard, Source
from stagewise.data.tokenizer import ByteTokenizer
from stagewise.protocol.records import MAX_ADDED_TOKEN_COUNT, DataVersion

BLOCK_TOKEN_COUNT = 4096
SOURCE_BLOCK_COUNT = 256
MIN_SHARD_BLOCK_COUNT = 4


def hash_added_token(text: str) -> int:
    return zlib.crc32(text.encode())


def compute_data_version(config: RunConfig, sources: list[Source]) -> DataVersion:
    shard_descriptions = [_describe_shards(source.shards) for source in sources]
    weights = [float(source.weight) for source in sources]
    description = [
        config.training.seed,
        float(config.data.validation_fraction),
        list(zip(weights, shard_descriptions, strict=True)),
    ]
    shards = [shard for source in sources for shard in source.shards]
    description += [index for index, shard in enumerate(shards) if shard.is_text]
    if config.data.split_length:
        description.append({"split_length": config.data.split_length})
    metadata = [shard.metadata for shard in shards if shard.metadata]
    added_tokens = {pair for item in metadata for pair in item.added_tokens.items()}
    source_ids = list(_identify_sources(shard_descriptions))
    return DataVersion(
        config.data.revision,
        blake3(msgspec.msgpack.encode(description)).hexdigest(),
        sum(len(shard.tokens) for shard in shards),
        blake3(
            "".join(shard.file.content_hash for shard in shards if shard.file).encode()
        ).hexdigest(),
        tuple(zip(source_ids, weights, strict=True)),
        metadata[0].tokenizer_fingerprint if metadata else "",
        tuple(dict.fromkeys(item.end_token_id for item in metadata)),
        float(config.data.validation_fraction),
        len(metadata) < len(shards)
        and config.model.vocabulary_size > ByteTokenizer.vocabulary_size,
        tuple(key for source in sources for key in sample_prefix_hashes(source.shards)),
        tuple(key for key, item in zip(source_ids, sources, strict=True) if item.shards[0].is_text),
        encoding_hash=next((item.encoding_hash for item in metadata if item.encoding_hash), ""),
        added_token_hashes=tuple(
            (token_id, hash_added_token(text))
            for token_id, text in sorted(added_tokens)[:MAX_ADDED_TOKEN_COUNT]
        ),
    )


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
