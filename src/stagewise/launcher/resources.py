"""The operating system resources that a launcher holds: its lock, its ports and file handles."""

import contextlib
import fcntl
import socket
import sys
from collections.abc import Iterator, Sequence

from stagewise.config import REMOVED_ADDRESS
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import RunDirectory
from stagewise.transport.peers import parse_address

LOOPBACK_HOST = "127.0.0.1"


@contextlib.contextmanager
def lock_run_directory(run_directory: RunDirectory) -> Iterator[int]:
    """Refuse a second launcher, and wait until the nodes of a killed one have ended.

    Yields the descriptor of the lock that the nodes must inherit.
    """
    directory = run_directory.launcher_directory
    directory.mkdir(parents=True, exist_ok=True)
    with (
        (directory / "launcher.lock").open("ab") as launcher_lock,
        (directory / "nodes.lock").open("ab") as nodes_lock,
    ):
        try:
            fcntl.flock(launcher_lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise DeploymentError(
                f"another `stagewise local` is running in {run_directory.path}. Stop it, or use "
                "another --run-dir."
            ) from None
        fcntl.flock(nodes_lock, fcntl.LOCK_EX)
        yield nodes_lock.fileno()


def reserve_addresses(
    previous_addresses: Sequence[str], count: int, stack: contextlib.ExitStack
) -> tuple[str, ...]:
    """Return `count` loopback addresses: the previous ones where they are free, else new ones.

    On Linux a node can listen on a port that a socket without `listen` keeps bound. That socket
    keeps outgoing connections from taking the port while the node is down.
    """
    ports = [
        0 if item == REMOVED_ADDRESS else parse_address(item)[1] for item in previous_addresses
    ]
    ports += [0] * count
    reservations = [stack.enter_context(socket.socket()) for _ in range(count)]
    for reservation, port in zip(reservations, ports, strict=False):
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            reservation.bind((LOOPBACK_HOST, port))
        except OSError:
            reservation.bind((LOOPBACK_HOST, 0))
    addresses = tuple(f"{LOOPBACK_HOST}:{each.getsockname()[1]}" for each in reservations)
    if sys.platform != "linux":
        for reservation in reservations:
            reservation.close()
    return addresses
