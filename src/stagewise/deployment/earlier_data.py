"""The files of a run supply what the ledger of a release before 0.5.0 lacks about its data."""

import contextlib

from msgspec.structs import replace

from stagewise.config import DataSource, RunConfig
from stagewise.data.errors import DataError
from stagewise.data.version import check_data_version
from stagewise.model.errors import CheckpointError
from stagewise.protocol.records import DataVersion


def compute_remaining_version(config: RunConfig) -> DataVersion | None:
    """Return the version of the sources of `config` that are still readable, if there are any."""
    from stagewise.data.sampler import Sampler

    def compute_version(sources: tuple[DataSource, ...]) -> DataVersion | None:
        with contextlib.suppress(CheckpointError, DataError):
            return Sampler(replace(config, data=replace(config.data, sources=sources))).version
        return None

    if version := compute_version(config.data.sources):
        return version
    remaining = tuple(source for source in config.data.sources if compute_version((source,)))
    return compute_version(remaining) if remaining else None


def check_data_revision(
    recorded: DataVersion | None, previous: RunConfig, local: DataVersion
) -> None:
    """Like `check_data_version`. `previous` is a configuration with which the run has trained."""
    check_data_version(recorded, local)
    if recorded and not recorded.sources and previous.data.revision < local.revision:
        check_data_version(compute_remaining_version(previous), local)
