"""`stagewise restore`."""

from pathlib import Path

import click

from stagewise.cli.options import EXISTING_DIRECTORY
from stagewise.deployment.backup import restore_backup
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.protocol.eviction_text import format_time

REPORT = """\
Restored run {manifest.run_id} after {manifest.committed_step_count:,} steps to {directory}.
The backup has the first {manifest.record_count:,} records, and knows nothing after {time}:
- Steps from {manifest.committed_step_count:,} on are trained again.
- Workers that were evicted later are admitted again. Repeat `stagewise evict`.
- Invitations that were used or revoked later admit a worker again. Repeat `stagewise revoke`.
- Later pauses are undone. Later settings apply only if a coordinator's run file has them."""


@click.command("restore")
@click.argument("backup_directory", metavar="BACKUP", type=EXISTING_DIRECTORY)
@click.argument("directory", metavar="DIR", type=click.Path(file_okay=False, path_type=Path))
@click.option(
    "--paused",
    "is_paused",
    is_flag=True,
    help="Commit nothing until `stagewise resume`, so that later evictions can be repeated first.",
)
def command(backup_directory: Path, directory: Path, is_paused: bool) -> None:
    """Continue a run from a backup, after the loss of its nodes' disks.

    DIR is the bundle of one verifier, or a new directory for `stagewise local`.
    """
    manifest = restore_backup(backup_directory, RunDirectory(directory), is_paused)
    time = format_time(manifest.unix_time)
    click.echo(REPORT.format(manifest=manifest, directory=directory, time=time))
    if FIRST_COORDINATOR_NAME in RunDirectory(directory).list_credential_names():
        click.echo(f"Resume the run with `stagewise local --run-dir {directory}`.")
    else:
        click.echo("Start this verifier, and all other nodes from new copies of their bundles.")
