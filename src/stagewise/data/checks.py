"""Checks a run's data completely before the run starts, and finds the run's tokenizer."""

from stagewise.config import RunConfig
from stagewise.data.errors import DataError
from stagewise.data.preparation import read_metadata
from stagewise.data.sampler import Sampler, check_token_range
from stagewise.data.sources import Shard, find_token_files
from stagewise.data.tokenizer import (
    BYTES_NAME,
    ByteTokenizer,
    Tokenizer,
    load_checkpoint_tokenizer,
    load_tokenizer,
)

SCAN_TOKEN_COUNT = 1 << 20


def check_data(config: RunConfig) -> Sampler:
    """Returns the sampler. Raises `DataError` for any problem that the run would meet later.

    Token files without metadata are scanned in full, so this is for the creation of a run. A
    restarting coordinator needs only the constant-time checks of `Sampler`.
    """
    sampler = Sampler(config)
    shards = [shard for source in sampler.sources for shard in source.shards]
    _check_tokenizers(config, shards)
    for shard in shards:
        if shard.metadata is None:
            for start in range(0, len(shard.tokens), SCAN_TOKEN_COUNT):
                tokens = shard.tokens[start : start + SCAN_TOKEN_COUNT]
                check_token_range(tokens, shard.name, config.model.vocabulary_size)
    return sampler


def find_run_tokenizer(config: RunConfig) -> Tokenizer | None:
    """Returns the tokenizer of the checkpoint, else that of the data, or None if it is unknown."""
    if tokenizer := load_checkpoint_tokenizer(config.model.checkpoint):
        return tokenizer
    token_files = [file for source in config.data.sources for file in find_token_files(source.path)]
    for metadata in filter(None, map(read_metadata, token_files)):
        return load_tokenizer(metadata.tokenizer, end_token=metadata.end_token_id)
    return None if token_files else ByteTokenizer()


def _check_tokenizers(config: RunConfig, shards: list[Shard]) -> None:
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
        raise DataError(
            f"{', but '.join(list(descriptions.values())[:2])}. Tokenize every source with the "
            "same `stagewise prepare-data --tokenizer`."
        )
