"""Creates the directory in which `stagewise local` runs a restored copy."""

import secrets
import socket
from collections.abc import Collection
from contextlib import ExitStack
from pathlib import Path

from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.deployment.access.provisioning import write_node_credentials
from stagewise.deployment.backups.backup_credentials import create_copy_authority
from stagewise.deployment.backups.layout import copy_run_files, is_empty, read_portable_run_file
from stagewise.deployment.configuration.rendering import update_run_file
from stagewise.deployment.run_directory import (
    OPERATOR_NAME,
    RunDirectory,
)
from stagewise.files import (
    create_directory,
    replace_file,
)
from stagewise.transport.authority import save_credentials
from stagewise.transport.peers import (
    get_node_addresses,
    list_removed_verifiers,
    parse_address,
    remove_verifiers,
    select_members,
)


def needs_copy(directory: RunDirectory) -> bool:
    """Return whether `directory` is empty, or `create_copy` was interrupted in it."""
    is_incomplete = directory.copy_id_file.exists() and not directory.run_file.exists()
    is_in_use = directory.has_ledger() or directory.bundles_directory.exists()
    return is_empty(directory.path) or (is_incomplete and not is_in_use)


def create_copy(backup: RunDirectory, members: tuple[str, ...], directory: Path) -> None:
    """Create a directory for `stagewise local` that names no node or etcd of the original.

    `members` are those of the backup's ledger.
    """
    config, authority = backup.read_config(), create_copy_authority(backup)
    create_directory(directory)
    output = RunDirectory(directory)
    output.copy_id_file.touch()  # `needs_copy` must find it beside any temporary file.
    count = len(config.cluster.coordinators)
    verifiers = select_members(config.cluster, members).verifiers
    addresses = _draw_other_addresses(
        get_node_addresses(config.cluster).values(), count + len(verifiers)
    )
    cluster = ClusterConfig(
        coordinators=addresses[:count],
        verifiers=remove_verifiers(addresses[count:], list_removed_verifiers(verifiers)),
        failover_seconds=config.cluster.failover_seconds,
    )
    text = read_portable_run_file(backup)
    local = replace(config.local, verifier_count=len(cluster.verifiers))
    text = update_run_file(text, config, replace(config, cluster=cluster, local=local))
    replace_file(output.copy_id_file, secrets.token_hex(8).encode())
    output.store_launch_path()
    save_credentials(output.get_credentials_directory(OPERATOR_NAME), authority)
    for name in get_node_addresses(cluster):
        write_node_credentials(output, authority, name, config)
    copy_run_files(backup, output, text.encode())


def _draw_other_addresses(addresses: Collection[str], count: int) -> tuple[str, ...]:
    """Return `count` free loopback addresses, with none of the ports of `addresses`."""
    used_ports = {parse_address(address)[1] for address in addresses}
    with ExitStack() as stack:
        ports = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))).getsockname()[1]
            for _ in range(count + len(addresses))
        ]
    return tuple(f"127.0.0.1:{port}" for port in ports if port not in used_ports)[:count]
