"""`stagewise checkpoint`: lists, pins and unpins the earlier steps of a run."""

import click

from stagewise.cli.leader import find_leader
from stagewise.cli.options import outdated_option, pass_run_directory
from stagewise.deployment.control import request_change, request_leader_state
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.quorum_read import OUTDATED_ALTERNATIVE, open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.status import SetPinned
from stagewise.storage.ledger_state import LedgerState

step_argument = click.argument("step", type=click.IntRange(0, 2**63 - 1))


@click.group("checkpoint")
def command() -> None:
    """List the steps that a run keeps, or pin one to keep it for good."""


@command.command("list")
@outdated_option
@pass_run_directory
def list_checkpoints(run_directory: RunDirectory, allows_outdated: bool) -> None:
    """List the stored and the pinned steps."""
    with open_ledger(run_directory) as ledger:
        state = ledger.get_current_state(OUTDATED_ALTERNATIVE, allows_outdated)
    for step in sorted(state.pinned_steps.union(state.get_retained_stages())):
        click.echo(f"{step:>8}  {_describe_step(state, step)}")
    click.echo(f"{state.committed_step_count:>8}  the last committed step")


@command.command("pin")
@step_argument
@pass_run_directory
def pin_step(run_directory: RunDirectory, step: int) -> None:
    """Keep the state after STEP committed steps, on two machines and in every later backup.

    STEP is a retained checkpoint, the last committed step, or one that is still to come.
    """
    with find_leader(run_directory)[1]:
        request_change(run_directory, SetPinned(step, is_pinned=True), Done)
        state = request_leader_state(run_directory)
    click.echo(f"Step {step} is {_describe_step(state, step)}.")


@command.command("unpin")
@step_argument
@click.option("--yes", "is_confirmed", is_flag=True, help="Do not ask for confirmation.")
@pass_run_directory
def unpin_step(run_directory: RunDirectory, step: int, is_confirmed: bool) -> None:
    """Return STEP to the usual retention, which may delete it at once."""
    status, leader_context = find_leader(run_directory)
    if status.is_current and step not in status.pinned_steps:
        listing = ", ".join(map(str, status.pinned_steps)) or "none"
        raise DeploymentError(f"step {step} is not pinned. Pinned steps: {listing}")
    if not is_confirmed:
        click.confirm(f"Unpin step {step}? It may be deleted permanently.", abort=True)
    with leader_context:
        request_change(run_directory, SetPinned(step, is_pinned=False), Done)
    click.echo(f"Step {step} is no longer pinned.")


def _describe_step(state: LedgerState, step: int) -> str:
    if step not in state.pinned_steps:
        return "retained"
    if step in state.discarded_checkpoints:
        return "pinned, from before a rollback"
    return "pinned" if step in state.get_retained_stages() else "pinned, and not reached yet"
