"""What the commands of the trusted nodes have in common."""

import os
from collections.abc import Callable

import click

from stagewise.cli.formatting import KERNEL_NOTICE
from stagewise.cli.options import pass_run_directory
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.nodes.listening import choose_listen_address
from stagewise.deployment.run_directory import RunDirectory
from stagewise.transport.peers import get_node_addresses, parse_address


def add_node_parameters(function: Callable[..., None]) -> Callable[..., None]:
    index_option = click.option(
        "--index",
        type=click.IntRange(min=0),
        help="Selects the node if DIR has credentials for several.",
    )
    listen_option = click.option(
        "--listen",
        "listen_address",
        metavar="HOST:PORT",
        type=_check_address,
        help="The address to bind, if the one in the run file belongs to a router.",
    )
    return index_option(listen_option(pass_run_directory(function)))


def select_node_name(run_directory: RunDirectory, role: str, index: int | None) -> str:
    if index is not None:
        return f"{role}-{index}"
    names = [name for name in run_directory.list_credential_names() if name.startswith(role)]
    if len(names) > 1:
        raise DeploymentError(f"{run_directory.path} has {len(names)} {role}s. Pass --index.")
    if not names:
        raise DeploymentError(
            f"{run_directory.path} has no credentials of a {role}. Pass one of the directories "
            f"bundles/{role}-N that `stagewise init` wrote."
        )
    return names[0]


def select_listen_address(run_directory: RunDirectory, name: str, option: str | None) -> str | None:
    address = get_node_addresses(run_directory.read_config().cluster).get(name)
    return option or (address and choose_listen_address(address))


def prepare_kernels() -> None:
    """Call it before the numerical libraries are imported. `numerics.parallel` gives the reason."""
    os.environ.update(OMP_NUM_THREADS="1", MKL_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1")
    click.echo(KERNEL_NOTICE, err=True)


def _check_address(address: str) -> str:
    parse_address(address)
    return address
