"""Finds settings that are valid, but would probably waste the run."""

from collections.abc import Iterator

from stagewise.config import RunConfig
from stagewise.data.sampler import Sampler
from stagewise.data.tokenizer import BYTES_NAME, ByteTokenizer
from stagewise.training.schedule import resolve_schedule

MAX_DUPLICATED_FRACTION = 0.2
MAX_PASS_COUNT = 4
MAX_LISTED_SOURCE_COUNT = 3
MAX_VOCABULARY_RATIO = 2
MIN_SCHEDULE_FRACTION = 0.75


def find_config_warnings(config: RunConfig, sampler: Sampler) -> Iterator[str]:
    yield from (f"{warning}." for warning in sampler.list_warnings())
    yield from _check_duplicates(sampler)
    yield from _check_repetition(config, sampler)
    yield from _check_vocabulary(config, sampler)
    yield from _check_schedule(config)


def _check_duplicates(sampler: Sampler) -> Iterator[str]:
    fractions = sampler.estimate_duplicated_fractions()
    name, fraction = max(fractions.items(), key=lambda item: item[1], default=("", 0.0))
    if fraction > MAX_DUPLICATED_FRACTION:
        yield (
            f"about {fraction:.0%} of {name} has near-duplicates in the training data, and the "
            "held-out loss omits that text. Remove the corpus's duplicates."
        )


def _check_repetition(config: RunConfig, sampler: Sampler) -> Iterator[str]:
    sample_count = config.training.step_count * config.training.microbatch_count
    names = [source.name for source in sampler.sources]
    pass_counts = sorted(zip(sampler.compute_pass_counts(sample_count), names, strict=True))
    repeated = [
        f"{name} {count:,.1f} times" for count, name in pass_counts[::-1] if count > MAX_PASS_COUNT
    ]
    if unlisted := repeated[MAX_LISTED_SOURCE_COUNT:]:
        summary = f"{len(unlisted):,} more of data.sources over {MAX_PASS_COUNT} times"
        repeated[MAX_LISTED_SOURCE_COUNT:] = [summary]
    if repeated:
        yield (
            f"the run trains on {sample_count * config.model.sequence_length:,} tokens, so it "
            f"reads {', '.join(repeated)}. The model may memorize repeated data. Add data, or "
            "lower training.step_count or the source's weight."
        )


def _check_vocabulary(config: RunConfig, sampler: Sampler) -> Iterator[str]:
    size, byte_count = config.model.vocabulary_size, ByteTokenizer.vocabulary_size
    if size > MAX_VOCABULARY_RATIO * byte_count and all(
        shard.metadata and shard.metadata.tokenizer_fingerprint == BYTES_NAME
        for source in sampler.sources
        for shard in source.shards
    ):
        yield (
            f"the data has byte tokens, which use {byte_count} of model.vocabulary_size = {size} "
            "IDs. Tokenize it with `stagewise prepare-data --tokenizer NAME`, or set "
            f"model.vocabulary_size = {byte_count}."
        )


def _check_schedule(config: RunConfig) -> Iterator[str]:
    optimizer, step_count = config.optimizer, config.training.step_count
    warmup_steps, decay_steps = resolve_schedule(optimizer, step_count)
    is_decaying = optimizer.restart_steps is None and optimizer.final_learning_rate_fraction < 1
    if is_decaying and decay_steps < MIN_SCHEDULE_FRACTION * step_count:
        yield (
            f"the schedule ends at optimizer.decay_steps = {decay_steps}, so the last "
            f"{step_count - decay_steps:,} steps have the final learning rate. "
            'To decay over the whole run, set it to "auto".'
        )
    if warmup_steps > step_count:
        yield (
            f"the run ends after {step_count:,} steps, within optimizer.warmup_steps = "
            f'{warmup_steps}. To reach the peak rate, set it to "auto".'
        )
