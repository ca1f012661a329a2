"""`stagewise contributions`."""

import json

import click

from stagewise.cli.formatting import escape_text, format_ranges
from stagewise.cli.options import outdated_option, pass_run_directory
from stagewise.deployment.ledger.quorum_read import OUTDATED_ALTERNATIVE, open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.eviction_text import describe_eviction
from stagewise.protocol.records import Commit
from stagewise.storage.checkpoints import summarize_steps


@click.command("contributions")
@click.argument("worker_id", type=int)
@click.option("--json", "is_json", is_flag=True, help="Print one JSON object.")
@outdated_option
@pass_run_directory
def command(
    run_directory: RunDirectory, worker_id: int, is_json: bool, allows_outdated: bool
) -> None:
    """List the committed steps that a worker contributed to. `status` lists the worker IDs."""
    with open_ledger(run_directory) as ledger:
        state = ledger.get_current_state(OUTDATED_ALTERNATIVE, allows_outdated)
        carried = state.carried_evictions.get(worker_id)
        if not (worker := carried.worker if carried else state.workers.get(worker_id)):
            raise click.ClickException(f"worker {worker_id} is not enrolled in this run")
        stage_index = worker.stage_index

        def get_roles(commit: Commit) -> tuple[bool, bool]:
            return (
                any(worker_id in stage.contributors for stage in commit.stages),
                any(worker_id in stage.auditors for stage in commit.stages),
            )

        roles = summarize_steps(ledger.iterate_entries(), get_roles)
    steps = [step for step, (is_contributor, _) in enumerate(roles) if is_contributor]
    audited_steps = [step for step, (_, is_auditor) in enumerate(roles) if is_auditor]
    accepted_count = state.accepted_microbatch_counts.get(worker_id, 0)
    audited_count = state.audited_microbatch_counts.get(worker_id, 0)
    eviction = carried or state.evictions.get(worker_id)
    if is_json:
        result = {
            "worker_id": worker_id,
            "stage_index": stage_index,
            "steps": steps,
            "audited_steps": audited_steps,
            "accepted_microbatch_count": accepted_count,
            "audited_microbatch_count": audited_count,
            "evicted_step": eviction.step if eviction else None,
        }
        click.echo(json.dumps(result))
        return
    click.echo(
        f"Worker {worker_id} of stage {stage_index} contributed to {len(steps)} of "
        f"{state.committed_step_count} committed steps: {format_ranges(steps) or 'none'}\n"
        f"It audited its peers in {len(audited_steps)}: {format_ranges(audited_steps) or 'none'}\n"
        f"Microbatches: {accepted_count:,} accepted, {audited_count:,} audited"
    )
    if eviction is not None:
        subject = f"It was evicted at step {eviction.step}"
        click.echo("\n".join(map(escape_text, describe_eviction(subject, eviction.evidence))))
