"""`stagewise configure`."""

import contextlib

import click
from msgspec.structs import replace

from stagewise.cli.formatting import print_pending_changes
from stagewise.cli.options import override_option, pass_run_directory
from stagewise.config import RunConfig
from stagewise.data.errors import DataError
from stagewise.deployment.access.provisioning import update_run_files, write_shared_settings
from stagewise.deployment.configuration.constraints import check_continuation
from stagewise.deployment.configuration.run_file import load_config
from stagewise.deployment.configuration.run_update import (
    check_file_is_current,
    remove_lost_settings,
    replace_history,
    request_min_revision,
)
from stagewise.deployment.control import call_leader, request_change, request_leader_state
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.stored_status import read_longest_ledger
from stagewise.deployment.members import store_members
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.files import lock_directory
from stagewise.model.errors import CheckpointError
from stagewise.protocol.base import Done
from stagewise.protocol.settings import (
    HISTORY_KEY,
    NODE_KEY_PREFIXES,
    REVISION_KEY,
    SettingValues,
    apply_stored_settings,
    describe_changes,
    flatten_config,
    get_shared_settings,
)
from stagewise.protocol.status import (
    REFUSED_SETTINGS_PREFIX,
    AddVerifiers,
    Applied,
    ChangeSettings,
    GetStatus,
    RemoveVerifiers,
    RunStatus,
    VerifiersAdded,
)
from stagewise.storage.settings import assign_revision, identify_settings
from stagewise.training.schedule import compute_step_rate
from stagewise.transport.peers import extend_cluster, list_removed_verifiers, remove_verifiers


@click.command("configure")
@override_option
@pass_run_directory
def command(run_directory: RunDirectory, overrides: tuple[str, ...]) -> None:
    """Apply DIR/run.toml and --set to a running run, at one step on every node and worker.

    Verifiers that `stagewise init --add-verifier` appended must be running, and join the run.
    Those of `--remove-verifier` hand over their stages, and leave it.
    """
    stored = run_directory.read_config()
    config = load_config(overrides=overrides, base=stored, is_started=True)
    check_continuation(stored, config)
    _check_node_settings(stored, config)
    _check_file_edits(run_directory, stored)
    status = call_leader(run_directory, GetStatus(), RunStatus)
    print_pending_changes(status)
    recorded = status.settings
    check_file_is_current(run_directory, recorded, config)
    min_revision = request_min_revision(run_directory)
    if overrides and min_revision > recorded.get(REVISION_KEY, min_revision):
        base = remove_lost_settings(run_directory, stored, recorded)
        lost, config = config, load_config(overrides=overrides, base=base, is_started=True)
        for change in describe_changes(get_shared_settings(config), get_shared_settings(lost)):
            click.echo(f"The restore discarded {change}. To keep it, repeat `stagewise configure`.")
    if not overrides and any(
        warning.startswith(REFUSED_SETTINGS_PREFIX) for warning in status.warnings
    ):
        _add_verifiers(run_directory, config)  # The waiting settings may need their capacity.
    changes = describe_changes(recorded, get_shared_settings(config))
    config = replace_history(_assign_next_revision(config, recorded), ())
    revision = max(config.training.settings_revision, min_revision)
    config = replace(config, training=replace(config.training, settings_revision=revision))
    request = ChangeSettings(get_shared_settings(config), recorded.get(REVISION_KEY))
    if request.values == recorded:
        click.echo("Outside [cluster], the run already has these settings.")
    else:
        reply = request_change(run_directory, request, Applied)
        step = reply.committed_step_count
        if recorded:
            changes += _describe_rate_change(apply_stored_settings(config, recorded), config, step)
        click.echo("\n".join([*changes, f"Revision {revision} applies from step {step}."]))
    _store_config(run_directory, stored, config)
    _add_verifiers(run_directory, config)
    _remove_verifiers(run_directory, config)


def _store_config(run_directory: RunDirectory, stored: RunConfig, config: RunConfig) -> None:
    """Keep what `init` or an editor has changed in `stored` while the leader waited."""
    with lock_directory(run_directory.path):
        if run_directory.read_config() in (stored, config):
            return update_run_files(run_directory, config)
        previous, values = flatten_config(stored), flatten_config(config)
        changed = {key: value for key, value in values.items() if value != previous[key]}
        write_shared_settings(run_directory, changed | {HISTORY_KEY: ()})
    raise DeploymentError(
        f"{run_directory.run_file} has changed while this command waited. To apply that change "
        "and any of the verifiers, repeat `stagewise configure`."
    )


def _describe_rate_change(old: RunConfig, new: RunConfig, step: int) -> list[str]:
    old_rate, new_rate = (compute_step_rate(config, step) for config in (old, new))
    if old_rate == new_rate:
        return []
    return [f"The learning rate of step {step} changes from {old_rate:.3g} to {new_rate:.3g}."]


def _add_verifiers(run_directory: RunDirectory, config: RunConfig) -> None:
    addition = AddVerifiers(config.cluster.verifiers)
    for name in request_change(run_directory, addition, VerifiersAdded).names:
        click.echo(f"Added {name}.")


def _remove_verifiers(run_directory: RunDirectory, config: RunConfig) -> None:
    members = request_leader_state(run_directory).verifiers
    store_members(run_directory, members)
    requested, removed = map(list_removed_verifiers, (config.cluster.verifiers, members))
    if names := [name for name in requested if name not in removed]:
        click.echo(f"Moving the stages of {', '.join(names)}, until each has two other copies.")
        request_change(run_directory, RemoveVerifiers(tuple(names)), Done)
        store_members(run_directory, remove_verifiers(members, names))
        click.echo(f"Removed {', '.join(names)}. Erase the bundle, or rotate the credentials.")


def _check_node_settings(stored: RunConfig, config: RunConfig) -> None:
    for change in describe_changes(flatten_config(stored), flatten_config(config)):
        if change.startswith(NODE_KEY_PREFIXES) and not change.startswith(HISTORY_KEY):
            raise DeploymentError(
                f"{change}: each node reads this key from its own run file. Change it with "
                "`stagewise init`, copy the run files, and restart the nodes."
            )


def _check_file_edits(run_directory: RunDirectory, config: RunConfig) -> None:
    """Refuse an edit of run.toml that only `init` can apply."""
    bundle = run_directory.get_bundle(FIRST_COORDINATOR_NAME)
    if bundle.run_file.exists():
        previous = bundle.read_config()
        cluster = extend_cluster(previous.cluster, config.cluster.verifiers)
        _check_node_settings(replace(previous, cluster=cluster, model=config.model), config)
    elif run_directory.has_ledger():
        from stagewise.deployment.run_data import open_sampler

        recorded = read_longest_ledger(run_directory)[1].data
        with contextlib.suppress(CheckpointError, DataError):  # The files may be elsewhere.
            version = open_sampler(run_directory, config).version
            if recorded and not version.is_same_data(recorded):
                raise DeploymentError(
                    f"[data] in {run_directory.run_file} differs from the run's data. It applies "
                    "when the coordinators restart with a higher data.revision."
                )


def _assign_next_revision(config: RunConfig, recorded: SettingValues) -> RunConfig:
    """A revision that `init` or a lost history gave to other values may be in a run file."""
    history, training = config.training.settings_history, config.training
    is_used = training.settings_revision > recorded.get(REVISION_KEY, training.settings_revision)
    if history:
        is_used = identify_settings(get_shared_settings(config)) != history[-1]
    if is_used:
        training = replace(training, settings_revision=training.settings_revision + 1)
    return assign_revision(replace(config, training=training), recorded)
