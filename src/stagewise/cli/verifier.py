"""`stagewise verifier`."""

import os

import click

from stagewise.cli.formatting import KERNEL_NOTICE
from stagewise.cli.trusted_node import add_node_parameters, select_listen_address, select_node_name
from stagewise.deployment.logs import configure_logging
from stagewise.deployment.run_directory import RunDirectory


@click.command("verifier")
@add_node_parameters
def command(run_directory: RunDirectory, index: int | None, listen_address: str | None) -> None:
    """Run the verifier of the bundle DIR until it is stopped."""
    name = select_node_name(run_directory, "verifier", index)
    configure_logging()
    listen_address = select_listen_address(run_directory, name, listen_address)
    # The libraries read these when they are imported. `numerics.parallel` gives the reason.
    os.environ.update(OMP_NUM_THREADS="1", MKL_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    click.echo(KERNEL_NOTICE, err=True)

    from stagewise.deployment.trusted_nodes import run_until_signal, serve_verifier
    from stagewise.numerics.parallel import set_task_thread_count
    from stagewise.transport.system import count_cores

    set_task_thread_count(count_cores())
    run_until_signal(serve_verifier(run_directory, name, listen_address=listen_address))
