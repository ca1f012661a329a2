"""Guards the commands that issue credentials or invitations, and so need no running node."""

import asyncio
import contextlib

from stagewise.deployment.control import (
    STATUS_TIMEOUT_SECONDS,
    NoLeaderError,
    request_leader_state,
)
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.phases.successor import refuse_ended_run
from stagewise.deployment.run_directory import RunDirectory
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import get_node_addresses
from stagewise.transport.system import create_host
from stagewise.transport.tls import NewerCredentialsError


def check_current_run(
    run_directory: RunDirectory, may_have_leader: bool = True
) -> LedgerState | None:
    """Raise an error if the run is known to have ended, or to have newer credentials.

    Return the state of the leader, if one answers.
    """
    state = None
    with contextlib.suppress(NoLeaderError):
        if may_have_leader:
            state = request_leader_state(run_directory, STATUS_TIMEOUT_SECONDS)
    refuse_ended_run(run_directory, state)
    if not run_directory.is_stopped_local_run():
        asyncio.run(_check_generation(run_directory))
    return state


async def _check_generation(run_directory: RunDirectory) -> None:
    network = create_host(run_directory.path, run_directory.load_any_credentials()).network

    async def check_node(name: str, address: str) -> None:
        with contextlib.suppress(OSError):  # Includes the timeout.
            try:
                async with asyncio.timeout(STATUS_TIMEOUT_SECONDS):
                    (await network.connect(address, name)).close("checked the credentials")
            except NewerCredentialsError as error:
                raise DeploymentError(f"{error}. Use the directory that has them.") from None

    addresses = get_node_addresses(run_directory.read_config().cluster)
    await asyncio.gather(*map(check_node, addresses, addresses.values()))
