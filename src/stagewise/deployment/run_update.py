"""Checks an edited run file against the bundles that `stagewise init` wrote before."""

from stagewise.config import RunConfig
from stagewise.data.errors import DataError
from stagewise.data.version import check_data_version
from stagewise.deployment.constraints import check_continuation
from stagewise.deployment.control import detect_start
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.protocol.settings import get_shared_settings
from stagewise.storage.settings import assign_revision


def prepare_update(run_directory: RunDirectory, config: RunConfig) -> RunConfig:
    """Return `config` with its revision. Refuse a change that a started run cannot take."""
    bundle = run_directory.get_bundle(FIRST_COORDINATOR_NAME)
    if not bundle.run_file.exists():
        return config
    previous = bundle.read_config()
    try:
        check_continuation(previous, config)
        _check_data_change(previous, config)
    except (DeploymentError, DataError):
        if detect_start(run_directory):
            raise
    return assign_revision(config, get_shared_settings(previous))


def _check_data_change(previous: RunConfig, config: RunConfig) -> None:
    from stagewise.data.sampler import Sampler

    if config.data == previous.data or config.data.revision > previous.data.revision:
        return
    try:
        previous_version = Sampler(previous).version
    except DataError:  # The files have moved. The coordinator compares them with the ledger.
        return
    check_data_version(previous_version, Sampler(config).version)
