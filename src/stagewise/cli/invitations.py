"""`stagewise invitations`."""

import click
import msgspec

from stagewise.cli.formatting import escape_text
from stagewise.cli.options import outdated_option, pass_run_directory
from stagewise.deployment.control import detect_start
from stagewise.deployment.invitations import InvitationStatus, list_invitations
from stagewise.deployment.quorum_read import OUTDATED_ALTERNATIVE, open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.eviction_text import format_time

ROW_FORMAT = "{:<24}  {:<7}  {:>6}  {:<23}  {:>5}  {}"


@click.command("invitations")
@click.option("--json", "is_json", is_flag=True, help="Print one JSON array.")
@outdated_option
@pass_run_directory
def command(run_directory: RunDirectory, is_json: bool, allows_outdated: bool) -> None:
    """List the invitations that DIR created, and all used or revoked ones.

    `line` is an invitation's line in the output of `stagewise invite`.
    """
    with open_ledger(run_directory) as ledger:
        if detect_start(run_directory):
            ledger.get_current_state(OUTDATED_ALTERNATIVE, allows_outdated)
    statuses = list_invitations(run_directory, ledger.state)
    if is_json:
        click.echo(msgspec.json.encode(statuses))
        return
    header = ROW_FORMAT.format("ID", "state", "worker", "created", "line", "label")
    click.echo("\n".join([header, *map(_format_row, statuses)]))


def _format_row(status: InvitationStatus) -> str:
    return ROW_FORMAT.format(
        status.invitation_id,
        status.state,
        "-" if status.worker_id is None else status.worker_id,
        "-" if status.unix_time is None else format_time(status.unix_time),
        status.line_number or "-",
        escape_text(status.label),
    ).rstrip()
