"""Derives, from the `DataVersion` of each epoch, how each revision splits its sources. Pure.

This is also the one migration of the data records of releases up to 0.5.0, which split by position
and stored no summaries. Any later epoch with the same data completes them.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from stagewise.protocol.data_records import (
    DataPeriod,
    DataVersion,
    MixtureSummary,
    ReleasedSample,
    SourceSummary,
    Split,
    SplitRule,
)

UNKNOWN_MIXTURE: MixtureSummary = (SourceSummary("", Split("every_tail", 0.0, 0)),)


def list_trained_mixtures(periods: Sequence[DataPeriod], step_count: int) -> list[MixtureSummary]:
    """Returns the mixtures that the weights have seen after `step_count` steps, oldest first."""
    inherited = [mixture for period in periods for mixture in period.version.inherited_mixtures]
    end_steps = [*(period.first_step for period in periods[1:]), step_count]
    own = [
        period.summaries
        for period, end_step in zip(periods, end_steps, strict=False)
        if period.first_step < min(end_step, step_count)
    ]
    if step_count and (not periods or periods[0].first_step):
        own.insert(0, UNKNOWN_MIXTURE)
    return [*dict.fromkeys(inherited), *own]


def extend_periods(
    periods: Sequence[DataPeriod],
    version: DataVersion,
    step_count: int,
    next_sample_id: int,
    sequence_length: int,
) -> list[DataPeriod]:
    """`version` is of a new revision, or a more complete record of the last one."""
    first = periods[0].first_version if periods else version

    def complete_period(period: DataPeriod) -> DataPeriod:
        if period.version.summaries or not version.has_fingerprint_of(period.version):
            return period
        return replace(
            period, summaries=_migrate_summaries(period.version, version, first, sequence_length)
        )

    extended = list(map(complete_period, periods))
    if periods and periods[-1].version.revision == version.revision:
        summaries = _add_duplicates(extended[-1].summaries, version)
        extended[-1] = replace(extended[-1], version=version, summaries=summaries)
    else:
        if version.summaries:
            summaries = _inherit_splits(version, list_trained_mixtures(extended, step_count))
        else:
            summaries = _migrate_summaries(version, version, first, sequence_length)
        first_id = next_sample_id if periods and version.sources else 0
        extended.append(DataPeriod(step_count, first_id, version, version, summaries))
    known = {source.source_id: source for source in extended[-1].summaries if source.content_hash}
    return [_complete_summaries(period, known) for period in extended]


def rewind_periods(
    periods: Sequence[DataPeriod], step_count: int, next_sample_id: int
) -> list[DataPeriod]:
    """After a rollback, the last revision stays in force, and those before it can be empty."""
    return [
        replace(
            period,
            first_step=min(period.first_step, step_count),
            first_sample_id=min(period.first_sample_id, next_sample_id),
        )
        for period in periods
    ]


def summarize_released_data(
    version: DataVersion, sequence_length: int, split_length: int
) -> MixtureSummary:
    """Returns the mixture of an item in the `trained-data.json` of release 0.5.0."""
    length = split_length or sequence_length + 1
    return tuple(
        replace(
            item, split=replace(item.split, length=item.split.length or length), is_checked=False
        )
        for item in _migrate_summaries(version, version, version, sequence_length)
    )


def _inherit_splits(version: DataVersion, trained: Sequence[MixtureSummary]) -> MixtureSummary:
    """A trained source holds out no more than before, and keeps a positional rule."""
    earlier_sources = {
        source.identity: source
        for mixture in (*version.inherited_mixtures, *trained)
        for source in mixture
    }
    summaries = []
    for source in version.summaries:
        earlier = source.find_same_tokens(earlier_sources)
        if earlier and earlier.split.length:
            fraction = min(source.split.fraction, earlier.split.fraction)
            is_raised = fraction < source.split.fraction
            if not earlier.split.is_by_content or (
                is_raised and earlier.split.has_segments_of(source.split)
            ):
                split = replace(earlier.split, fraction=fraction)
                source = replace(source, split=split, held_out_keys=earlier.held_out_keys)
        summaries.append(source)
    return tuple(summaries)


def _migrate_summaries(
    recorded: DataVersion, version: DataVersion, first: DataVersion, sequence_length: int
) -> MixtureSummary:
    """Returns the positional splits of `recorded`. `version` is of the same data."""
    if not version.sources:
        return UNKNOWN_MIXTURE
    text_ids = recorded.text_sources
    tail_rule: SplitRule = "tail" if first.sources or text_ids else "every_tail"
    local_sources = {source.source_id: source for source in version.summaries}
    summaries = []
    for source_id, _ in version.sources:
        source = local_sources.get(source_id) or replace(UNKNOWN_MIXTURE[0], source_id=source_id)
        split = Split(tail_rule, version.validation_fraction, sequence_length + 1)
        if source_id in text_ids:  # Only the run file has `data.split_length`.
            split = replace(split, rule="text_windows", length=source.split.length)
        summaries.append(
            replace(source, split=split, held_out_keys=(), is_checked=bool(recorded.sources))
        )
    if recorded.trained_passages and not version.summaries:
        sample = ReleasedSample(sequence_length, recorded.trained_passages)
        summaries[0] = replace(summaries[0], released_sample=sample)
    return tuple(summaries)


def _add_duplicates(summaries: MixtureSummary, version: DataVersion) -> MixtureSummary:
    """Return `summaries` with the fields of `version` that release 0.6.0 did not record."""
    names = "duplicate_keys", "max_checked_key", "vocabulary_size", "max_added_word_id"
    fields = {
        item.source_id: {name: getattr(item, name) for name in names} for item in version.summaries
    }
    return tuple(replace(item, **fields.get(item.source_id, {})) for item in summaries)


def _complete_summaries(period: DataPeriod, known: dict[str, SourceSummary]) -> DataPeriod:
    """Release 0.5.0 recorded the ID of a source, and a later revision may have the rest."""
    summaries = []
    for source in period.summaries:
        if not source.content_hash and (complete := known.get(source.source_id)):
            split = source.split
            if split.rule == complete.split.rule:
                split = replace(split, length=complete.split.length)
            source = replace(
                source,
                split=split,
                content_hash=complete.content_hash,
                passage_hashes=complete.passage_hashes,
            )
        summaries.append(source)
    return replace(period, summaries=tuple(summaries))
