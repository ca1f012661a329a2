"""`stagewise restore`."""

from pathlib import Path

import click

from stagewise.cli.options import EXISTING_DIRECTORY, OUTPUT_DIRECTORY, PathOrUrl
from stagewise.deployment.backups.restore import restore_backup
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, RunDirectory
from stagewise.deployment.transfers.object_store import Location
from stagewise.protocol.eviction_text import format_time

REPORT = """\
Restored run {manifest.run_id} after {manifest.committed_step_count:,} steps to {directory}.
The backup has the first {manifest.record_count:,} records, up to {time}:
- Steps from {manifest.committed_step_count:,} on are trained again.
- Later evictions carried over: {result.eviction_count:,}. Later revocations, and invitations of \
evicted newcomers: {result.revocation_count:,}.
- Any other workers that were evicted later are admitted again. Repeat `stagewise evict`.
- Other invitations that were used or revoked later admit a worker again. Repeat `stagewise revoke`.
- Later pins carried over: {result.pin_count:,}. Repeat any other `stagewise checkpoint pin`.
- Later settings apply only if a coordinator's run file has them."""
ENDED_WARNING = (
    "Warning: the run had ended, and stays so, because its workers continue in run {successor_id}. "
    "Once its nodes run, it can be exported. To train on from its weights, use `stagewise init NEW "
    "--from-run THIS_RUN --workers-from LATEST_PHASE`. Only the latest phase accepts `evict` and "
    "`revoke`."
)


@click.command("restore")
@click.argument("backup_directory", metavar="BACKUP", type=PathOrUrl(exists=True))
@click.argument("directory", metavar="DIR", type=OUTPUT_DIRECTORY)
@click.option(
    "--paused",
    "is_paused",
    is_flag=True,
    help="Commit nothing until `stagewise resume`. A verifier's bundle always starts paused.",
)
@click.option(
    "--evictions-from",
    "survivors",
    multiple=True,
    type=EXISTING_DIRECTORY,
    help="A further directory with ledgers or event logs that are newer than the backup.",
)
@click.option(
    "--allow-outdated",
    "allows_outdated",
    is_flag=True,
    help="Restore even if a pinned step, or a source of later bans, cannot be read.",
)
def command(
    backup_directory: Location,
    directory: Path,
    is_paused: bool,
    survivors: tuple[Path, ...],
    allows_outdated: bool,
) -> None:
    """Continue a run from a backup, after the loss of its nodes' disks.

    BACKUP is a directory, or a URL such as s3://bucket/path.
    DIR is the bundle of one verifier, or a new directory for `stagewise local`. Later evictions
    and revocations are taken from etcd, from DIR, from later backups beside BACKUP, and from the
    directory that made the backup.
    """
    result = restore_backup(
        backup_directory, RunDirectory(directory), is_paused, survivors, allows_outdated
    )
    manifest, time = result.manifest, format_time(result.manifest.unix_time)
    click.echo(REPORT.format(manifest=manifest, result=result, directory=directory, time=time))
    for warning in result.warnings:
        click.secho(f"Warning: {warning}", fg="yellow", err=True)
    if FIRST_COORDINATOR_NAME in RunDirectory(directory).list_credential_names():
        click.echo(f"Resume the run with `stagewise local --run-dir {directory}`.")
    else:
        click.echo(
            "Rename nodes/ to nodes.old/ in each bundle that you have not restored, and delete the "
            "run's keys from etcd if you use it. Then start every trusted node. The run "
            f"needs all of {', '.join(result.verifier_names)}."
        )
    if result.successor_id:
        click.secho(ENDED_WARNING.format(successor_id=result.successor_id), fg="yellow", err=True)
    elif result.is_paused:
        click.echo(
            "The run is paused until `stagewise resume`, which first repeats the evictions and "
            "revocations that your run directory knows."
        )
