"""`stagewise invite`."""

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.control import detect_start
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.transport.invitation import create_invitation, format_invitation


@click.command("invite")
@click.option("--count", "-n", type=click.IntRange(1, 100_000), default=1, show_default=True)
@click.option(
    "--stage",
    "stage_index",
    type=click.IntRange(min=0),
    help="Pin the workers to this stage. Default: the coordinator draws a stage for each.",
)
@pass_run_directory
def command(run_directory: RunDirectory, count: int, stage_index: int | None) -> None:
    """Print single-use invitations, one on each line. The run need not be running."""
    config = run_directory.read_config()
    if stage_index is not None and stage_index >= config.model.stage_count:
        message = f"{stage_index} is not below model.stage_count = {config.model.stage_count}."
        raise click.BadParameter(message, param_hint="--stage")
    credentials = run_directory.load_credentials(OPERATOR_NAME)
    detect_start(run_directory)
    for _ in range(count):
        click.echo(format_invitation(create_invitation(credentials, config.cluster, stage_index)))
