"""`stagewise revoke`."""

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.control import call_leader
from stagewise.deployment.exclusions import split_invitation_ids, store_exclusions
from stagewise.deployment.invitations import resolve_invitation_ids
from stagewise.deployment.quorum_read import read_current_state
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.status import RevokeInvitations


@click.command("revoke")
@click.argument("invitation_argument", metavar="INVITATION")
@pass_run_directory
def command(run_directory: RunDirectory, invitation_argument: str) -> None:
    """Revoke unused invitations, or the trust of used ones. Exits with status 1 for any other.

    INVITATION is an ID that `stagewise invitations` lists, an invitation, or a file of several.
    """
    state = read_current_state(run_directory)
    invitation_ids = resolve_invitation_ids(run_directory, state, invitation_argument)
    trusted_ids = [item for item in invitation_ids if item in state.trusted_invitations]
    for group in split_invitation_ids(invitation_ids):
        call_leader(run_directory, RevokeInvitations(group), Done)
    state = read_current_state(run_directory)
    store_exclusions(run_directory, state)
    worker_ids = state.get_invitation_workers()
    used_ids = [item for item in invitation_ids if item in worker_ids and item not in trusted_ids]
    revoked_count = len(invitation_ids) - len(used_ids)
    click.echo(f"Revoked {revoked_count:,} of {len(invitation_ids):,} invitations.")
    for invitation_id in trusted_ids:
        click.echo(
            f"Worker {worker_ids[invitation_id]} stays in the run, and is no longer trusted."
        )
    for invitation_id in used_ids:
        click.echo(f"{invitation_id} was already used by worker {worker_ids[invitation_id]}.")
    if used_ids:
        raise click.ClickException("only `stagewise evict` removes a worker that has joined.")
