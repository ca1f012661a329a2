"""`stagewise verifier`."""

import math

import click

from stagewise.cli.trusted_node import (
    add_node_parameters,
    prepare_kernels,
    select_listen_address,
    select_node_name,
)
from stagewise.deployment.nodes.logs import configure_logging
from stagewise.deployment.run_directory import RunDirectory


@click.command("verifier")
@click.option(
    "--memory-gb",
    type=click.FloatRange(min=0, min_open=True),
    help="Accept only stages that fit into this much memory. Default: what the machine has.",
)
@click.option(
    "--disk-gb",
    type=click.FloatRange(min=0, min_open=True),
    help="Accept only stages that fit into this much disk space. Default: what the disk has.",
)
@add_node_parameters
def command(
    run_directory: RunDirectory,
    index: int | None,
    listen_address: str | None,
    memory_gb: float | None,
    disk_gb: float | None,
) -> None:
    """Run the verifier of the bundle DIR until it is stopped."""
    name = select_node_name(run_directory, "verifier", index)
    configure_logging()
    listen_address = select_listen_address(run_directory, name, listen_address)
    prepare_kernels()

    from stagewise.deployment.nodes.trusted_nodes import run_until_signal, serve_verifier
    from stagewise.numerics.parallel import set_task_thread_count
    from stagewise.transport.system import count_cores
    from stagewise.verifier.resources import ResourceLimits

    set_task_thread_count(count_cores())
    limits = ResourceLimits(1e9 * (memory_gb or math.inf), 1e9 * (disk_gb or math.inf))
    run_until_signal(
        serve_verifier(run_directory, name, listen_address=listen_address, limits=limits)
    )
