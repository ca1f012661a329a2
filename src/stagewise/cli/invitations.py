"""`stagewise invitations`."""

import click
import msgspec

from stagewise.cli.formatting import escape_text
from stagewise.cli.options import outdated_option, pass_run_directory
from stagewise.deployment.access.invitations import InvitationStatus, get_invitations
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.eviction_text import format_time

ROW_FORMAT = "{:<24}  {:<7}  {:>6}  {:<23}  {:<23}  {:>5}  {}"


@click.command("invitations")
@click.option("--json", "is_json", is_flag=True, help="Print one JSON array.")
@outdated_option
@pass_run_directory
def command(run_directory: RunDirectory, is_json: bool, allows_outdated: bool) -> None:
    """List the invitations of all operators, and who used them.

    `line` is an invitation's line in the output of `stagewise invite`.
    """
    statuses = get_invitations(run_directory, allows_outdated)
    if is_json:
        click.echo(msgspec.json.encode(statuses))
        return
    header = ROW_FORMAT.format("ID", "state", "worker", "created", "expires", "line", "label")
    click.echo("\n".join([header, *map(_format_row, statuses)]))


def _format_row(status: InvitationStatus) -> str:
    return ROW_FORMAT.format(
        status.invitation_id,
        status.state,
        "-" if status.worker_id is None else status.worker_id,
        "-" if status.unix_time is None else format_time(status.unix_time),
        "-" if status.expiry_unix_time is None else format_time(status.expiry_unix_time),
        status.line_number or "-",
        escape_text(status.label),
    ).rstrip()
