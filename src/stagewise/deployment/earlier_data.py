"""The files of a run supply what the ledger of a release before 0.5.0 lacks about its data."""

import contextlib
from collections.abc import Callable, Sequence
from functools import cache, partial
from itertools import chain, combinations, islice, permutations

from msgspec.structs import replace

from stagewise.config import DataSource, RunConfig
from stagewise.data.documents import EmulatedRelease
from stagewise.data.errors import DataError
from stagewise.data.version import check_data_version
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.expected_data import TrainedData, add_trained_data, read_trained_data
from stagewise.deployment.run_directory import RunDirectory
from stagewise.model.errors import CheckpointError
from stagewise.protocol.records import DataVersion

MAX_ASSIGNMENT_COUNT = 1_000_000
MAX_FINGERPRINT_COUNT = 120
"""Both limit the search for moved sources: the sums of token counts, and the comparisons."""
EMULATED_RELEASES: tuple[EmulatedRelease, ...] = (None, "0.4.0", "0.3.0")


def find_recorded_versions(
    recorded: DataVersion | None, previous: RunConfig, candidates: Sequence[DataSource]
) -> list[DataVersion]:
    """Return the versions of the sources of `recorded`, which may have moved to `candidates`.

    `previous` is the configuration with which the run has trained. The last version is the
    complete form of `recorded`. If the current readers give other tokens for the same files, their
    version precedes it, because only its hashes are comparable with those of new data.
    """
    previous = _restore_released_settings(recorded, previous)
    for emulated_release in EMULATED_RELEASES:
        compute_version = cache(
            partial(_compute_version, previous, emulated_release=emulated_release)
        )
        sources = _search_sources(recorded, previous.data.sources, candidates, compute_version)
        if sources is not None:
            current = _compute_version(previous, sources) if emulated_release else None
            return [version for version in (current, compute_version(sources)) if version]
    return []


def _restore_released_settings(recorded: DataVersion | None, config: RunConfig) -> RunConfig:
    """Undo edits of the `[data]` settings that the release of `recorded` did not have."""
    if recorded is None:
        return config
    return replace(config, data=replace(config.data, reader_version=1, split_length=0))


def _search_sources(
    recorded: DataVersion | None,
    sources: tuple[DataSource, ...],
    candidates: Sequence[DataSource],
    compute_version: Callable[[tuple[DataSource, ...]], DataVersion | None],
) -> tuple[DataSource, ...] | None:
    version = compute_version(sources)
    if recorded is None or (version and version.is_same_data(recorded)):
        return sources if version else None
    token_counts = {
        path: version.token_count
        for path in dict.fromkeys(item.path for item in (*candidates, *sources))
        if (version := compute_version((DataSource(path=path),)))
    }
    count = len(sources)
    assignments = chain(combinations(token_counts, count), permutations(token_counts, count))
    matches = (
        paths
        for paths in islice(assignments, MAX_ASSIGNMENT_COUNT)
        if sum(token_counts[path] for path in paths) == recorded.token_count
    )
    for paths in islice(matches, MAX_FINGERPRINT_COUNT):
        moved = tuple(replace(item, path=path) for item, path in zip(sources, paths, strict=True))
        if (version := compute_version(moved)) and version.is_same_data(recorded):
            return moved
    return None


def compute_remaining_versions(
    recorded: DataVersion | None, config: RunConfig, is_changed: bool
) -> list[DataVersion]:
    """Return the version of the sources of `config` that are still readable, if there are any.

    With `is_changed`, the run may have trained on any part of them, so none counts as held out.
    """
    config = _restore_released_settings(recorded, config)
    if is_changed:
        config = replace(config, data=replace(config.data, validation_fraction=0.0))
    remaining = [source for source in config.data.sources if _compute_version(config, [source])]
    if config.data.sources and not remaining:
        return []
    return [version] if (version := _compute_version(config, remaining)) else []


def check_data_revision(
    run_directory: RunDirectory,
    recorded: DataVersion | None,
    previous: RunConfig,
    config: RunConfig,
) -> None:
    """Like `check_data_version` for the data of `config`. The run has trained with `previous`.

    What the ledger lacks of the replaced data is stored in `run_directory`, for later revisions.
    """
    from stagewise.data.sampler import Sampler

    check_data_version(recorded, local := Sampler(config).version)
    if recorded and not recorded.sources and previous.data.revision < local.revision:
        for item in read_trained_data(run_directory):  # `previous` can be a pending revision.
            if item.version.is_same_data(recorded):
                return check_data_version(item.version, local)
        previous = _restore_released_settings(recorded, previous)
        versions = find_recorded_versions(recorded, previous, config.data.sources)
        if not versions:
            if is_changed := not can_differ_without_rewrite(recorded, previous):
                check_changed_data(previous, config)
            versions = compute_remaining_versions(recorded, previous, is_changed)
        for version in versions:
            check_data_version(version, local)
        if previous.data.revision == recorded.revision:
            lengths = previous.model.sequence_length, previous.data.split_length
            for version in versions:
                add_trained_data(run_directory, TrainedData(version, *lengths))


def check_recorded_revision(
    run_directory: RunDirectory, recorded: DataVersion, previous: RunConfig
) -> None:
    """Refuse an edited run file if neither `recorded` nor `previous` describes the trained data."""
    if not recorded.sources and previous.data.revision != recorded.revision:
        raise DeploymentError(
            f"the run's release did not record the [data] of revision {recorded.revision}, against "
            f"which an edit must be checked. Put it back in {run_directory.run_file}, and give the "
            "changes with --set."
        )


def check_changed_data(source: RunConfig, config: RunConfig) -> None:
    """Refuse to hold out the changed data of `source`, whose trained part is unknown."""
    from stagewise.data.sampler import Sampler

    if not (source.data.sources and config.data.validation_fraction):
        return
    try:
        hashes = set(Sampler(source).version.prefix_hashes)
    except (CheckpointError, DataError):
        return
    if not hashes.isdisjoint(Sampler(config).version.prefix_hashes):
        raise DataError(
            "the data has changed since that run trained on it, and its release did not record "
            "the training text, so the held-out part may include it. Restore those files and "
            "their [data] settings, and add new text as another source, or set "
            "data.validation_fraction = 0."
        )


def can_differ_without_rewrite(recorded: DataVersion, previous: RunConfig) -> bool:
    """Return whether `previous` can differ from `recorded` although no file was rewritten.

    `recorded` has one hash of all sources. It cannot match another revision or a deleted source.
    """
    if not previous.data.sources:  # The default corpus depends on the Python release.
        return True
    return previous.data.revision != recorded.revision or not all(
        _compute_version(previous, [source]) for source in previous.data.sources
    )


def _compute_version(
    config: RunConfig, sources: Sequence[DataSource], emulated_release: EmulatedRelease = None
) -> DataVersion | None:
    from stagewise.data.sampler import Sampler

    config = replace(config, data=replace(config.data, sources=tuple(sources)))
    with contextlib.suppress(CheckpointError, DataError):
        return Sampler(config, emulated_release).version
    return None
