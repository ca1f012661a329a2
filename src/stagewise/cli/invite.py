"""`stagewise invite`."""

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.access.invitations import MAX_INVITATION_COUNT, issue_invitations
from stagewise.deployment.run_directory import RunDirectory


@click.command("invite")
@click.option(
    "--count", "-n", type=click.IntRange(1, MAX_INVITATION_COUNT), default=1, show_default=True
)
@click.option(
    "--stage",
    "stage_index",
    type=click.IntRange(min=0),
    help="Pin the workers to this stage. Default: the coordinator draws a stage for each.",
)
@click.option(
    "--label", default="", help="A note for `stagewise invitations` and `revoke --label`."
)
@click.option(
    "--expires",
    "expiry",
    metavar="TIME",
    help="When unused invitations expire: a duration such as 7d, or a UTC time such as 2030-01-31.",
)
@click.option(
    "--trusted",
    "is_trusted",
    is_flag=True,
    help="Let each worker confirm results alone while its stage lacks a quorum.",
)
@pass_run_directory
def command(
    run_directory: RunDirectory,
    count: int,
    stage_index: int | None,
    label: str,
    is_trusted: bool,
    expiry: str | None,
) -> None:
    """Print single-use invitations, one on each line. The run need not be running."""
    config = run_directory.read_config()
    if stage_index is not None and stage_index >= config.model.stage_count:
        message = f"{stage_index} is not below model.stage_count = {config.model.stage_count}."
        raise click.BadParameter(message, param_hint="--stage")
    invitations = issue_invitations(run_directory, count, stage_index, label, is_trusted, expiry)
    click.echo("\n".join(invitation.text for invitation in invitations))
