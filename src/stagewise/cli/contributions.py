"""`stagewise contributions`."""

import json
from collections.abc import Sequence
from itertools import groupby

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.checkpoints import summarize_steps


@click.command("contributions")
@click.argument("worker_id", type=int)
@click.option("--json", "is_json", is_flag=True, help="Print one JSON object.")
@pass_run_directory
def command(run_directory: RunDirectory, worker_id: int, is_json: bool) -> None:
    """List the committed steps that a worker contributed to. `status` lists the worker IDs."""
    with open_ledger(run_directory) as ledger:
        state = ledger.get_current_state()
        if worker_id not in state.workers:
            raise click.ClickException(f"worker {worker_id} is not enrolled in this run")
        stage_index = state.workers[worker_id].stage_index
        has_contributed = summarize_steps(
            ledger.iterate_entries(),
            lambda commit: worker_id in commit.stages[stage_index].contributors,
        )
    steps = [step for step, is_contributor in enumerate(has_contributed) if is_contributor]
    eviction = state.evictions.get(worker_id)
    if is_json:
        worker = {"worker_id": worker_id, "stage_index": stage_index, "steps": steps}
        click.echo(json.dumps({**worker, "evicted_step": eviction.step if eviction else None}))
        return
    click.echo(
        f"Worker {worker_id} of stage {stage_index} contributed to {len(steps)} of "
        f"{state.committed_step_count} committed steps: {format_ranges(steps) or 'none'}"
    )
    if eviction is not None:
        click.echo(f"It was evicted at step {eviction.step} ({eviction.evidence.check}).")


def format_ranges(numbers: Sequence[int]) -> str:
    """Format ascending numbers as in `0-3, 7, 9-10`."""
    groups = groupby(enumerate(numbers), key=lambda item: item[1] - item[0])
    ranges = [[number for _, number in group] for _, group in groups]
    return ", ".join(f"{item[0]}-{item[-1]}" if item[1:] else str(item[0]) for item in ranges)
