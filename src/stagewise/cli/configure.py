"""`stagewise configure`."""

import click

from stagewise.cli.options import override_option, pass_run_directory
from stagewise.config import RunConfig
from stagewise.deployment.constraints import check_continuation
from stagewise.deployment.control import call_leader, request_change
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.provisioning import update_run_files
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.run_file import load_config
from stagewise.protocol.settings import (
    NODE_KEY_PREFIXES,
    REVISION_KEY,
    SettingValues,
    describe_changes,
    flatten_config,
    get_shared_settings,
)
from stagewise.protocol.status import (
    AddVerifiers,
    Applied,
    ChangeSettings,
    GetStatus,
    RunStatus,
    VerifiersAdded,
)
from stagewise.storage.settings import assign_revision


@click.command("configure")
@override_option
@pass_run_directory
def command(run_directory: RunDirectory, overrides: tuple[str, ...]) -> None:
    """Apply DIR/run.toml and --set to a running run, at one step on every node and worker.

    Verifiers that `stagewise init --add-verifier` appended must be running, and join the run.
    """
    stored = run_directory.read_config()
    config = load_config(overrides=overrides, base=stored, is_started=True)
    check_continuation(stored, config)
    _check_node_settings(stored, config)
    recorded = call_leader(run_directory, GetStatus(), RunStatus).settings
    changes = describe_changes(recorded, get_shared_settings(config))
    _check_revision(run_directory, recorded, config)
    config = assign_revision(config, recorded)
    # If the reply is lost, the run file must not be older than the ledger.
    update_run_files(run_directory, config)
    request = ChangeSettings(get_shared_settings(config))
    if request.values == recorded:
        click.echo("The run already has these settings.")
    else:
        reply = request_change(run_directory, request, Applied)
        revision, step = config.training.settings_revision, reply.committed_step_count
        click.echo("\n".join([*changes, f"Revision {revision} applies from step {step}."]))
    addition = AddVerifiers(config.cluster.verifiers)
    for name in request_change(run_directory, addition, VerifiersAdded).names:
        click.echo(f"Added {name}.")


def _check_node_settings(stored: RunConfig, config: RunConfig) -> None:
    for change in describe_changes(flatten_config(stored), flatten_config(config)):
        if change.startswith(NODE_KEY_PREFIXES):
            raise DeploymentError(
                f"{change}: each node reads this key from its own run file. Change it with "
                "`stagewise init`, copy the run files, and restart the nodes."
            )


def _check_revision(
    run_directory: RunDirectory, recorded: SettingValues, config: RunConfig
) -> None:
    """Refuse an outdated run file, which would undo the changes that it lacks."""
    changes = describe_changes(get_shared_settings(config), recorded)
    if changes and config.training.settings_revision < recorded[REVISION_KEY]:
        raise DeploymentError(
            f"{run_directory.run_file} is older than the run's settings ({'; '.join(changes)}). "
            f"Enter the values to keep, and set {REVISION_KEY} = {recorded[REVISION_KEY]}."
        )
