"""Opens the data of a run directory, with the token files of its text and with its lineage."""

import contextlib

from stagewise.config import RunConfig
from stagewise.data.checks import check_data
from stagewise.data.errors import DataError
from stagewise.data.history import list_trained_mixtures
from stagewise.data.sampler import Sampler
from stagewise.data.text_sources import (
    publish_text_token_files,
    read_text_token_files,
    write_text_token_files,
)
from stagewise.data.version import check_tokenizer
from stagewise.deployment.expected_data import (
    read_data_version,
    store_data_version,
    store_expected_data,
)
from stagewise.deployment.exports.checkpoint_metadata import has_started, resolve_checkpoint
from stagewise.deployment.phases.lineage import Lineage, read_lineage
from stagewise.deployment.run_directory import RunDirectory
from stagewise.model.errors import CheckpointError
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import get_coordinator_addresses


def open_sampler(run_directory: RunDirectory, config: RunConfig) -> Sampler:
    """Write nothing to `run_directory`. `config` is as in the run file."""
    token_files = read_text_token_files(run_directory.path, config)
    lineage = read_lineage(run_directory, config)
    return Sampler(resolve_checkpoint(run_directory, config), token_files, lineage.mixtures)


def prepare_sampler(
    run_directory: RunDirectory,
    config: RunConfig,
    lineage: Lineage = Lineage(),  # noqa: B008
    is_new_data: bool = False,
) -> Sampler:
    """Tokenize text into `run_directory`. Nodes use the result once the caller publishes it."""

    def create_sampler(config: RunConfig) -> Sampler:
        token_files = write_text_token_files(run_directory.path, config, has_started(run_directory))
        return Sampler(config, token_files, lineage.mixtures)

    if not is_new_data:
        return create_sampler(config)
    sampler = check_data(config, create_sampler)
    for version in lineage.versions:
        check_tokenizer(version, sampler.version)
    return sampler


def publish_data(
    run_directory: RunDirectory, config: RunConfig, sampler: Sampler, is_new_data: bool
) -> set[str]:
    """Update the coordinators' bundles. Return the paths of the sources that these contain."""
    version, token_files = sampler.version, sampler.text_token_files
    store_expected_data(run_directory, config, version)
    store_data_version(run_directory, version, is_new_data)
    stored = read_data_version(run_directory, version.revision)
    if not (is_new_data or (stored and version.is_same_data(stored))):
        # The text of an earlier release's run may have changed since the revision began.
        token_files = read_text_token_files(run_directory.path, config)
    bundles = map(run_directory.get_bundle, get_coordinator_addresses(config.cluster))
    for directory in (run_directory, *bundles):
        publish_text_token_files(directory.path, version.revision, token_files)
    return set(token_files)


def extend_lineage(source: RunDirectory, state: LedgerState, step_count: int | None) -> Lineage:
    """Return the lineage of a run from `source` after `step_count` steps, or after its last."""
    config, periods = source.read_config(), state.get_data_periods(step_count)
    if state.data and not state.data.is_complete:  # The files supply the rest.
        with contextlib.suppress(CheckpointError, DataError):
            if (version := open_sampler(source, config).version).is_same_data(state.data):
                periods = state.plan_data_periods(version, step_count)
    trained_count = state.committed_step_count if step_count is None else step_count
    mixtures = list_trained_mixtures(periods, trained_count)
    return read_lineage(source, config).add_run(mixtures, state.data)
