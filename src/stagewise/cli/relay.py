"""`stagewise relay`."""

import click

from stagewise.cli.trusted_node import (
    add_node_parameters,
    prepare_kernels,
    select_listen_address,
    select_node_name,
)
from stagewise.deployment.nodes.logs import configure_logging
from stagewise.deployment.run_directory import RunDirectory


@click.command("relay")
@add_node_parameters
def command(run_directory: RunDirectory, index: int | None, listen_address: str | None) -> None:
    """Run the relay of the bundle DIR until it is stopped.

    It adds this machine's link and cores to one stage, and may start or stop at any time.
    """
    name = select_node_name(run_directory, "relay", index)
    configure_logging()
    listen_address = select_listen_address(run_directory, name, listen_address)
    prepare_kernels()

    from stagewise.deployment.nodes.trusted_nodes import run_until_signal, serve_relay

    run_until_signal(serve_relay(run_directory, name, listen_address=listen_address))
