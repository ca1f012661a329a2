"""`stagewise backup`."""

from pathlib import Path

import click

from stagewise.cli.options import OUTPUT_DIRECTORY, outdated_option, pass_run_directory
from stagewise.deployment.backup import create_backup
from stagewise.deployment.run_directory import RunDirectory


@click.command("backup")
@pass_run_directory
@click.option(
    "-o",
    "--output",
    "output_directory",
    required=True,
    type=OUTPUT_DIRECTORY,
    help="The backup directory to create.",
)
@outdated_option
def command(run_directory: RunDirectory, output_directory: Path, allows_outdated: bool) -> None:
    """Copy the last committed step, with all that `stagewise restore` needs to continue from it.

    The run may be stopped or running.
    """
    manifest = create_backup(run_directory, output_directory, allows_outdated)
    click.echo(
        f"Backed up run {manifest.run_id} after {manifest.committed_step_count:,} steps to "
        f"{output_directory}. It holds the run's secret."
    )
