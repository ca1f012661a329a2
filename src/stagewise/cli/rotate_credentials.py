"""`stagewise rotate-credentials`."""

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.access.rotation import rotate_credentials
from stagewise.deployment.run_directory import RunDirectory
from stagewise.files import lock_directory

NEXT_STEPS = """\
Wrote new credentials to {path} and its bundles. Unused invitations are no longer valid.
The run continues on the old credentials, but commands here reach only nodes with the new ones.
Next:
- Replace credentials/ on each trusted node with that of its bundle, and restart the node.
- Run `stagewise status {path}`, which names the nodes that remain. Workers rejoin by themselves.
- Make a new backup, and replace your copies of {path}/credentials."""


@click.command("rotate-credentials")
@pass_run_directory
def command(run_directory: RunDirectory) -> None:
    """Replace the run's secret and the key of every trusted node. Enrolled workers continue."""
    with lock_directory(run_directory.path):  # `init` would write bundles with the old keys.
        rotate_credentials(run_directory)
    if run_directory.bundles_directory.exists():
        click.echo(NEXT_STEPS.format(path=run_directory.path))
    else:
        click.echo("Wrote new credentials. Unused invitations are no longer valid.")
