"""Checks an edited run file against the run that it must continue."""

import contextlib

from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.data.errors import DataError
from stagewise.data.version import check_data_version
from stagewise.deployment.access.provisioning import write_shared_settings
from stagewise.deployment.configuration.constraints import check_continuation
from stagewise.deployment.control import (
    PENDING_START,
    STATUS_TIMEOUT_SECONDS,
    NoLeaderError,
    call_leader,
    detect_start,
    request_change,
    request_leader_state,
)
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.expected_data import (
    read_data_version,
)
from stagewise.deployment.exports.checkpoint_metadata import (
    find_checkpoint_metadata,
    has_started,
    replace_checkpoint,
    resolve_checkpoint,
)
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.protocol.settings import (
    HISTORY_KEY,
    REVISION_KEY,
    SettingValues,
    apply_stored_settings,
    describe_changes,
    get_shared_settings,
)
from stagewise.protocol.status import Applied, ChangeSettings, GetStatus, RunStatus
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.settings import assign_revision, identify_settings, is_based_on
from stagewise.transport.peers import get_verifier_addresses, select_members


def prepare_update(run_directory: RunDirectory, config: RunConfig) -> RunConfig:
    """Return `config` with its revision. Refuse a change that a started run cannot take."""
    bundle = run_directory.get_bundle(FIRST_COORDINATOR_NAME)
    if not bundle.run_file.exists():
        if not (has_started(run_directory) and run_directory.run_file.exists()):
            return replace_history(config, ())  # The file may be a copy of another run's.
        bundle = run_directory  # It has the files of a backup or of a bundle.
    previous = (
        _read_unedited_config(bundle, config) if bundle is run_directory else bundle.read_config()
    )
    if len(config.cluster.verifiers) < len(previous.cluster.verifiers) and detect_start(
        run_directory
    ):
        previous = _remove_pending_verifiers(bundle, previous)
        if _awaits_first_epoch(run_directory, config):
            previous = replace(previous, cluster=config.cluster)
    try:
        check_continuation(previous, config)
        _check_data_change(
            run_directory,
            bundle,
            *(resolve_checkpoint(run_directory, item) for item in (previous, config)),
        )
    except (DeploymentError, DataError):
        if detect_start(run_directory):
            raise
    if not describe_changes(get_shared_settings(previous), get_shared_settings(config)):
        history = previous.training.settings_history
        return replace_history(assign_revision(config, get_shared_settings(previous)), history)
    predecessors = [get_shared_settings(previous)]
    is_older = config.training.settings_revision < previous.training.settings_revision
    if is_older and not run_directory.new_run_marker.exists():
        check_file_is_current(run_directory, predecessors[0], config)
    history = previous.training.settings_history or (identify_settings(predecessors[0]),)
    if recorded := _request_settings(run_directory, previous):
        check_file_is_current(run_directory, recorded, config)
        predecessors.append(recorded)
        history += (identify_settings(recorded),)
    config = assign_revision(config, *predecessors)
    history += (identify_settings(get_shared_settings(config)),)
    return replace_history(config, tuple(dict.fromkeys(history)))


def _read_unedited_config(run_directory: RunDirectory, requested: RunConfig) -> RunConfig:
    """Return the run file without the operator's edits, of which no bundle has a record."""
    from stagewise.deployment.run_data import prepare_sampler

    config = run_directory.read_config()
    with open_ledger(run_directory, accepts_backup=True) as ledger:
        state = ledger.state
    if state.data is not None:
        location = find_checkpoint_metadata(run_directory, requested)
        sampler = prepare_sampler(run_directory, replace_checkpoint(requested, location))
        check_data_version(state.data, sampler.version)
    revision, history = config.training.settings_revision, config.training.settings_history
    identifier = identify_settings(get_shared_settings(config))
    if history[-1:] == (identifier,):
        return config
    if state.settings and state.settings[REVISION_KEY] <= revision:
        return replace_history(state.resolve_config(config), (identify_settings(state.settings),))
    if history and history[-1].startswith(f"{revision}:"):
        raise DeploymentError(
            f"{run_directory.run_file} was edited, and no reachable ledger has its revision "
            f"{revision} to check the edits. Run `stagewise init` with the original settings first."
        )
    # If the file has edits after all, the history makes a coordinator report and ignore them.
    return replace_history(config, (identifier,))


def replace_history(config: RunConfig, history: tuple[str, ...]) -> RunConfig:
    return replace(config, training=replace(config.training, settings_history=history))


def check_file_is_current(
    run_directory: RunDirectory, recorded: SettingValues, config: RunConfig
) -> None:
    """Refuse an outdated run file, which would undo the changes that it lacks."""
    changes = describe_changes(get_shared_settings(config), recorded)
    if changes and not is_based_on(config, recorded):
        raise DeploymentError(
            f"{run_directory.run_file} is older than the run's settings ({'; '.join(changes)}). "
            f"Enter the values to keep, and set {REVISION_KEY} = {recorded[REVISION_KEY]} and "
            "training.settings_history = []."
        )


def request_min_revision(run_directory: RunDirectory) -> int:
    """Return the lowest revision that outranks those of every history that a restore lost.

    A run file of such a history would otherwise apply whenever its coordinator leads.
    """
    if run_directory.launcher_directory.exists():  # A local run has only one run file.
        return 0
    return request_leader_state(run_directory).restore_revision


def remove_lost_settings(
    run_directory: RunDirectory, config: RunConfig, recorded: SettingValues
) -> RunConfig:
    """Return `config` with `recorded`, except for the edits that no command has applied yet."""
    bundle = run_directory.get_bundle(FIRST_COORDINATOR_NAME)
    if not bundle.run_file.exists():
        return config
    applied, values = get_shared_settings(bundle.read_config()), get_shared_settings(config)
    kept = {
        key: value for key, value in values.items() if value != applied[key] or key == REVISION_KEY
    }
    return apply_stored_settings(config, recorded | kept)


def discard_lost_settings(run_directory: RunDirectory) -> list[str]:
    """Outdate all run files from before a restore. Return the changes that this one had."""
    if not (revision := request_min_revision(run_directory)):
        return []
    recorded = call_leader(run_directory, GetStatus(), RunStatus).settings
    if not recorded or revision < recorded[REVISION_KEY]:
        return []
    stored, values = (
        get_shared_settings(run_directory.read_config()),
        recorded | {REVISION_KEY: revision},
    )
    if values != recorded:
        request_change(run_directory, ChangeSettings(values, recorded[REVISION_KEY]), Applied)
    elif stored[REVISION_KEY] >= revision:  # Otherwise, a call ended before it wrote the files.
        return []
    else:
        recorded = recorded | {REVISION_KEY: 0}  # A lower bound of the backup's revision.
    # Without the history, this revision would replace the settings of a newer backup.
    history = [identify_settings(recorded), identify_settings(values)]
    write_shared_settings(run_directory, values | {HISTORY_KEY: history})
    return describe_changes(recorded, stored)


def _request_settings(run_directory: RunDirectory, config: RunConfig) -> SettingValues:
    """Return the settings in force, or none if no coordinator answers."""
    if not run_directory.new_run_marker.exists():
        with contextlib.suppress(NoLeaderError):
            arguments = (GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS, config)
            return call_leader(run_directory, *arguments).settings
    return {}


def check_verifier_addition(state: LedgerState, previous_count: int) -> None:
    """Until an `Epoch` names the verifiers, a longer run file would change the quorum at once."""
    if state.epoch and not state.verifiers:
        raise DeploymentError(
            f"an earlier release stored this run. Start it once with its {previous_count} "
            "verifiers, and add the others afterwards."
        )


def _awaits_first_epoch(run_directory: RunDirectory, config: RunConfig) -> bool:
    """Return whether the start is pending, and all verifiers of `config` run without an epoch."""
    marker = run_directory.new_run_marker
    if not marker.exists() or marker.read_bytes() != PENDING_START:
        return False
    with open_ledger(run_directory.get_bundle(FIRST_COORDINATOR_NAME)) as ledger:
        names = get_verifier_addresses(config.cluster).keys()
        return not ledger.state.epoch and names <= set(ledger.running_names)


def _remove_pending_verifiers(bundle: RunDirectory, config: RunConfig) -> RunConfig:
    """Return `config` without the verifiers that certainly have not joined the run."""
    with open_ledger(bundle) as ledger:
        if ledger.describe_uncertainty() is not None:
            return config
        return replace(config, cluster=select_members(config.cluster, ledger.state.verifiers))


def _check_data_change(
    run_directory: RunDirectory, bundle: RunDirectory, previous: RunConfig, config: RunConfig
) -> None:
    from stagewise.deployment.run_data import open_sampler, prepare_sampler

    if config.data.revision != previous.data.revision:
        with open_ledger(bundle) as ledger:
            recorded = ledger.state.data
        if recorded:
            return check_data_version(recorded, prepare_sampler(run_directory, config).version)
    if config.data.revision < previous.data.revision:
        raise DataError(
            f"data.revision = {config.data.revision}, but the run may have changed to the data of "
            f"revision {previous.data.revision}. If it has not, start the verifiers and try again."
        )
    if config.data == previous.data:
        return
    is_revision = config.data.revision > previous.data.revision
    stored = read_data_version(run_directory, previous.data.revision) if is_revision else None
    try:
        previous_version = stored or open_sampler(run_directory, previous).version
    except DataError:  # The files have moved. The coordinator compares them with the ledger.
        return
    version = prepare_sampler(run_directory, config).version
    try:
        check_data_version(previous_version, version)
    except DataError as error:
        if not is_revision:
            raise
        raise DataError(
            f"{error} If the run has never used data.revision = {previous.data.revision}, start "
            "the verifiers and try again."
        ) from None
