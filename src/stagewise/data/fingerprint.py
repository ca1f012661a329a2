"""Identifies the mapping from sample IDs to tokens, in a time that is independent of file sizes.

Paths and modification times are excluded, so a corpus can be moved or copied. Each shard
contributes its length, evenly spaced blocks of its tokens, and the hash of all its tokens if that
is known from tokenization. A sparse, same-length edit of a large token file can go undetected.
"""

import msgspec
import numpy as np
from blake3 import blake3

from stagewise.config import RunConfig
from stagewise.data.sources import Shard, Source
from stagewise.protocol.records import DataVersion

BLOCK_TOKEN_COUNT = 4096
SOURCE_BLOCK_COUNT = 256
MIN_SHARD_BLOCK_COUNT = 4


def compute_data_version(config: RunConfig, sources: list[Source]) -> DataVersion:
    description = [
        config.training.seed,
        float(config.data.validation_fraction),
        [(float(source.weight), _describe_shards(source.shards)) for source in sources],
    ]
    return DataVersion(
        config.data.revision,
        blake3(msgspec.msgpack.encode(description)).hexdigest(),
        sum(len(shard.tokens) for source in sources for shard in source.shards),
    )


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
