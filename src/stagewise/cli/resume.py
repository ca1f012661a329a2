"""`stagewise resume`."""

import click

from stagewise.cli.options import outdated_option, pass_run_directory
from stagewise.deployment.access.exclusions import repeat_exclusions
from stagewise.deployment.access.invitations import record_invitations
from stagewise.deployment.configuration.run_update import discard_lost_settings
from stagewise.deployment.control import call_leader, request_leader_state, wait_for_leader
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.members import repeat_additions
from stagewise.deployment.phases.successor import refuse_ended_run
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.status import GetStatus, RunStatus, SetPaused, WaiveBaselines


@click.command("resume")
@pass_run_directory
@outdated_option
@click.option(
    "--keep-revoked-workers",
    "keeps_revoked_workers",
    is_flag=True,
    help="Keep the workers whose invitations were revoked while an earlier restore showed them as "
    "unused.",
)
@click.option(
    "--waive-baseline",
    "waived_indices",
    type=click.IntRange(min=0, max=2**31),
    multiple=True,
    metavar="STAGE",
    help="Until the next step commits, accept results of this stage that are far from its baseline "
    "if a quorum reproduces them. Only if you trust its workers. Repeatable.",
)
def command(
    run_directory: RunDirectory,
    allows_outdated: bool,
    keeps_revoked_workers: bool,
    waived_indices: tuple[int, ...],
) -> None:
    """Resume a run that `stagewise pause` or `stagewise restore` paused, or that has diverged.

    A restored run first gets the evictions and revocations that DIR knows. Waits up to a minute
    for a leader.
    """
    wait_for_leader(run_directory, allows_outdated)
    state = request_leader_state(run_directory)
    refuse_ended_run(run_directory, state)
    eviction_count, revocation_count = repeat_exclusions(run_directory, keeps_revoked_workers)
    if eviction_count or revocation_count:
        click.echo(f"Repeated evictions: {eviction_count:,}. Revocations: {revocation_count:,}.")
    for name in repeat_additions(run_directory, state):
        click.echo(f"Added {name}, which the restored ledger lacked.")
    for change in discard_lost_settings(run_directory):
        click.echo(f"The restore discarded {change}. To keep it, repeat `stagewise configure`.")
    if waived_indices:
        _waive_baselines(run_directory, waived_indices)
    call_leader(run_directory, SetPaused(is_paused=False), Done)
    record_invitations(run_directory)
    click.echo("Resumed.")


def _waive_baselines(run_directory: RunDirectory, stage_indices: tuple[int, ...]) -> None:
    status = call_leader(run_directory, GetStatus(), RunStatus)
    if status.state not in ("diverged", "paused"):
        raise DeploymentError(
            f"--waive-baseline needs a run that is diverged or paused, but it is {status.state}"
        )
    step = status.committed_step_count
    call_leader(run_directory, WaiveBaselines(step, stage_indices), Done)
    click.echo(
        f"Waived the baseline for step {step}. Stages: {', '.join(map(str, stage_indices))}."
    )
