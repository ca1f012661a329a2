"""What `stagewise coordinator` and `stagewise verifier` have in common."""

import asyncio
import contextlib
import signal
from collections.abc import Callable, Coroutine
from typing import Any

import click

from stagewise.cli.options import pass_run_directory
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.logs import configure_logging
from stagewise.deployment.run_directory import RunDirectory
from stagewise.transport.peers import parse_address
from stagewise.transport.system import run_event_loop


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


def run_until_signal(node: Coroutine[Any, Any, None]) -> None:
    """Run a node until SIGINT or SIGTERM cancels it."""

    async def run_node() -> None:
        task = asyncio.create_task(node)
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(signal_number, task.cancel)
        with contextlib.suppress(asyncio.CancelledError):
            await task

    configure_logging()
    run_event_loop(run_node())


def _check_address(address: str) -> str:
    parse_address(address)
    return address
