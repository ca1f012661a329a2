"""`stagewise evict`."""

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.access.exclusions import advise_repetition, store_eviction
from stagewise.deployment.control import call_leader
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Done
from stagewise.protocol.status import EvictWorker


@click.command("evict")
@click.argument("worker_id", type=click.IntRange(min=0, max=2**63 - 1))
@click.option(
    "--reason",
    default="evicted by the operator",
    show_default=True,
    help="Recorded in the ledger and shown to the volunteer.",
)
@pass_run_directory
def command(run_directory: RunDirectory, worker_id: int, reason: str) -> None:
    """Evict a worker, with its key and its invitation. This cannot be undone.

    `stagewise status --workers` lists the worker IDs.
    """
    with advise_repetition(run_directory):
        call_leader(run_directory, EvictWorker(worker_id, reason), Done)
        worker = store_eviction(run_directory, worker_id)
    click.echo(f"Worker {worker_id} is evicted.")
    click.echo(f"Its name is {worker.name!r}, and its invitation {worker.invitation_id}.")
