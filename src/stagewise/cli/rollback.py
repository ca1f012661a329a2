"""`stagewise rollback`."""

import click

from stagewise.cli.formatting import print_pending_changes
from stagewise.cli.leader import find_leader
from stagewise.cli.options import pass_run_directory
from stagewise.deployment.control import request_change
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.status import Applied, RequestRollback


@click.command("rollback")
@click.option(
    "--step",
    "step_count",
    type=int,
    help="Keep this many committed steps. Without it, list the retained steps.",
)
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
@pass_run_directory
def command(run_directory: RunDirectory, step_count: int | None, is_confirmed: bool) -> None:
    """Return a run to a retained step, and delete the later ones, unless they are pinned.

    This cannot be undone. The weights, the optimizer, the schedule and the data cursor become
    those of that step. Settings, enrolments, evictions and strikes stay as they are now.
    The verifiers' baselines restart, because they describe the later weights.
    """
    status, leader_context = find_leader(run_directory)
    print_pending_changes(status)
    retained = (0, *status.retained_steps) if status.retains_initial_step else status.retained_steps
    earlier = [step for step in retained if step < status.committed_step_count]
    # A leader checks the step itself, even if its lease has lapsed.
    if not status.is_current and not (status.leader_unix_time and step_count in earlier):
        causes = "; ".join([*(stall.cause for stall in status.stalls), *status.warnings])
        raise DeploymentError(
            f"too few trusted nodes answer to tell which steps the run retains ({causes})"
        )
    listing = f"Retained earlier steps: {', '.join(map(str, earlier)) or 'none'}"
    if step_count is None:
        click.echo(listing)
        return
    if step_count == status.committed_step_count:
        raise DeploymentError(f"the run already has {step_count} committed steps. {listing}")
    if step_count not in earlier:
        raise DeploymentError(f"the run cannot return to --step {step_count}. {listing}")
    if not is_confirmed:
        question = f"Keep {step_count:,} of {status.committed_step_count:,} committed steps?"
        click.confirm(f"{question} Unless pinned, the others are deleted permanently.", abort=True)
    request = RequestRollback(step_count)
    with leader_context:
        reply = request_change(run_directory, request, Applied)
    click.echo(f"Rolled back from {reply.committed_step_count} to {step_count} committed steps.")
