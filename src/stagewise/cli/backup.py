"""`stagewise backup`."""

import click

from stagewise.cli.options import PathOrUrl, outdated_option, pass_run_directory
from stagewise.deployment.backups.backup import create_backup
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.object_store import Location


@click.command("backup")
@pass_run_directory
@click.option(
    "-o",
    "--output",
    "output_directory",
    required=True,
    type=PathOrUrl(exists=False),
    help="The backup directory to create, or a URL such as s3://bucket/path.",
)
@click.option(
    "--include-secret",
    "includes_secret",
    is_flag=True,
    help="Also copy the secret that controls the run, so that the backup can replace a lost DIR.",
)
@outdated_option
def command(
    run_directory: RunDirectory,
    output_directory: Location,
    allows_outdated: bool,
    includes_secret: bool,
) -> None:
    """Copy the last committed step and the pinned ones, with all that `stagewise restore` needs.

    The run may be stopped or running.
    """
    manifest = create_backup(run_directory, output_directory, allows_outdated, includes_secret)
    click.echo(
        f"Backed up run {manifest.run_id} after {manifest.committed_step_count:,} steps to "
        f"{output_directory}."
    )
    click.echo(
        "It holds the run's secret."
        if includes_secret
        else "It omits the run's secret. Keep a copy of credentials/operator/ from `init`."
    )
