"""Replaces the secret of a run. The new keys reach the nodes only by the operator's copy.

A connection could not carry them, because it is authenticated by the keys that they replace.
"""

import asyncio
import contextlib

from stagewise.deployment.access.provisioning import (
    write_bundle_credentials,
    write_node_credentials,
)
from stagewise.deployment.control import STATUS_TIMEOUT_SECONDS
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.members import request_members
from stagewise.deployment.run_directory import FIRST_COORDINATOR_NAME, OPERATOR_NAME, RunDirectory
from stagewise.transport.authority import save_credentials
from stagewise.transport.peers import extend_cluster, get_node_addresses, select_members
from stagewise.transport.system import create_host
from stagewise.transport.tls import NewerCredentialsError


def rotate_credentials(run_directory: RunDirectory) -> None:
    """After an interruption, another call or `init` completes the bundles."""
    run_directory.refuse_backup()
    authority, has_bundles = (
        run_directory.load_authority(),
        run_directory.bundles_directory.exists(),
    )
    if not (has_bundles or run_directory.is_stopped_local_run()):
        raise DeploymentError(
            f"{run_directory.path} has no bundles. Stop it if it is a local run, and otherwise "
            "use the directory of `stagewise init`."
        )
    provisioned = run_directory.get_bundle(FIRST_COORDINATOR_NAME) if has_bundles else run_directory
    config = provisioned.read_config()
    if has_bundles:
        asyncio.run(_check_generation(run_directory))
    members = select_members(config.cluster, request_members(run_directory))
    cluster = extend_cluster(members, config.cluster.verifiers)
    authority = authority.rotate_secret()
    save_credentials(run_directory.get_credentials_directory(OPERATOR_NAME), authority)
    # Unlike `init`, this leaves the run files alone, whose edits no command has checked.
    write_credentials = write_bundle_credentials if has_bundles else write_node_credentials
    for name in get_node_addresses(cluster):
        write_credentials(run_directory, authority, name, config)


async def _check_generation(run_directory: RunDirectory) -> None:
    """Workers that know a later generation would refuse a second successor of this one."""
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
