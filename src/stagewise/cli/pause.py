"""`stagewise pause`."""

import shlex

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.control import call_leader
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.status import SetPaused


@click.command("pause")
@pass_run_directory
def command(run_directory: RunDirectory) -> None:
    """Pause the run after the steps in flight. The pause persists across restarts."""
    call_leader(run_directory, SetPaused(is_paused=True), Done)
    click.echo("Paused. Steps that are already in flight still finish.")
    click.echo(f"Continue with `stagewise resume {shlex.quote(str(run_directory.path))}`.")
