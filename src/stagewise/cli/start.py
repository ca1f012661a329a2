"""`stagewise start`."""

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.access.invitations import record_invitations
from stagewise.deployment.control import start_run
from stagewise.deployment.run_directory import RunDirectory


@click.command("start")
@pass_run_directory
@click.option(
    "--allow-outdated",
    "allows_outdated",
    is_flag=True,
    help="Start a next phase although the ended run's directory has moved, or is a copy.",
)
def command(run_directory: RunDirectory, allows_outdated: bool) -> None:
    """Create the ledger of the new run in DIR. Waits up to a minute for a coordinator.

    A run needs this once. Nodes that restart continue the run without it.
    """
    if start_run(run_directory, allows_outdated):
        record_invitations(run_directory)
        click.echo("Started. Training begins when each stage has its workers.")
    else:
        click.echo(
            "The run starts when all verifiers run. Check `stagewise status`, and repeat this "
            "command if that asks for it."
        )
