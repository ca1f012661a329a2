"""Finds the standby coordinators and the relays that have missed a rotation.

The leader cannot name them, because it depends on neither. It names the verifiers.
"""

import asyncio
import contextlib

from stagewise.deployment.control import OLD_CREDENTIALS_CAUSE, STATUS_TIMEOUT_SECONDS
from stagewise.deployment.run_directory import RunDirectory
from stagewise.transport.peers import Peers, get_coordinator_addresses, get_relay_addresses
from stagewise.transport.system import create_host


def list_credential_warnings(run_directory: RunDirectory, leader_name: str | None) -> list[str]:
    """Dial each of these nodes, unless the run still has its first credentials."""
    credentials = run_directory.load_any_credentials()
    if not credentials.generation:
        return []
    cluster = run_directory.read_config().cluster
    names = [*get_coordinator_addresses(cluster), *get_relay_addresses(cluster)]
    peers = Peers(create_host(run_directory.path, credentials), cluster)
    return asyncio.run(_dial_nodes(peers, [name for name in names if name != leader_name]))


async def _dial_nodes(peers: Peers, names: list[str]) -> list[str]:
    with contextlib.closing(peers):
        dials = (
            asyncio.wait_for(peers.get_connection(name), STATUS_TIMEOUT_SECONDS) for name in names
        )
        results = await asyncio.gather(*dials, return_exceptions=True)
    await asyncio.sleep(0.005)  # Lets the transports release their sockets.
    return [
        f"{name}: {result}"
        for name, result in zip(names, results, strict=True)
        if isinstance(result, ConnectionError) and OLD_CREDENTIALS_CAUSE in str(result)
    ]
