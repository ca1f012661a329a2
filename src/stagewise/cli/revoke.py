"""`stagewise revoke`."""

import os
from pathlib import Path

import click

from stagewise.cli.options import EXISTING_DIRECTORY, pass_run_directory
from stagewise.deployment.access.invitations import revoke_invitations
from stagewise.deployment.run_directory import RunDirectory


@click.command("revoke")
@click.argument("invitation_argument", metavar="[INVITATION]", required=False)
@click.option("--label", help="Revoke all invitations with this label, in place of INVITATION.")
@pass_run_directory
def command(
    run_directory: RunDirectory, invitation_argument: str | None, label: str | None
) -> None:
    """Revoke unused invitations, or the trust of used ones.

    INVITATION is an ID that `stagewise invitations` lists, an invitation, or a file of several.
    The exit status is 1 if it includes any other used invitation.
    """
    context = click.get_current_context()
    if label is not None and invitation_argument and not context.params["directory_argument"]:
        # The only argument is DIR.
        EXISTING_DIRECTORY.convert(invitation_argument, None, context)
        run_directory = RunDirectory(Path(invitation_argument))
    elif (label is None) == (invitation_argument is None) or os.path.isdir(
        invitation_argument or ""
    ):
        raise click.UsageError("Give either INVITATION or --label.")
    # Unlike `Path.is_file`, this accepts an argument that is too long for a file name.
    if os.path.isfile(text := invitation_argument or ""):
        text = Path(text).read_text("utf-8-sig", errors="replace")
    result = revoke_invitations(run_directory, [text], label)
    count = sum(map(len, result))
    click.echo(f"Revoked {count - len(result.already_used):,} of {count:,} invitations.")
    for worker_id in result.formerly_trusted.values():
        click.echo(f"Worker {worker_id} stays in the run, and is no longer trusted.")
    for invitation_id, worker_id in result.already_used.items():
        click.echo(f"{invitation_id} was already used by worker {worker_id}.")
    if result.already_used and label is None:
        raise click.ClickException("only `stagewise evict` removes a worker that has joined.")
