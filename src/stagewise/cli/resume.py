"""`stagewise resume`."""

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.control import call_leader
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.status import SetPaused


@click.command("resume")
@pass_run_directory
def command(run_directory: RunDirectory) -> None:
    """Resume a run that `stagewise pause` paused."""
    call_leader(run_directory, SetPaused(is_paused=False), Done)
    click.echo("Resumed.")
