"""Gives a command a leader, also if its run is local and stopped."""

import contextlib

from stagewise.deployment.control import NoLeaderError, call_leader
from stagewise.deployment.ledger.stored_status import read_stored_status
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.status import GetStatus, RunStatus


def find_leader(
    run_directory: RunDirectory,
) -> tuple[RunStatus, contextlib.AbstractContextManager[None]]:
    """Return the status, and a context within which a coordinator leads."""
    try:
        return call_leader(run_directory, GetStatus(), RunStatus), contextlib.nullcontext()
    except NoLeaderError as error:
        if not (error.is_stopped and run_directory.launcher_directory.exists()):
            raise
    from stagewise.launcher.maintenance import run_trusted_nodes

    return read_stored_status(run_directory), run_trusted_nodes(run_directory)
