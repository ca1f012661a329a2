"""`stagewise coordinator`."""

import click

from stagewise.cli.trusted_node import add_node_parameters, select_listen_address, select_node_name
from stagewise.deployment.nodes.logs import configure_logging
from stagewise.deployment.run_directory import RunDirectory


@click.command("coordinator")
@add_node_parameters
def command(run_directory: RunDirectory, index: int | None, listen_address: str | None) -> None:
    """Run the coordinator of the bundle DIR until it is stopped."""
    name = select_node_name(run_directory, "coordinator", index)
    configure_logging()
    listen_address = select_listen_address(run_directory, name, listen_address)

    from stagewise.deployment.nodes.trusted_nodes import run_until_signal, serve_coordinator

    run_until_signal(serve_coordinator(run_directory, name, listen_address=listen_address))
