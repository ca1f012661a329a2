"""The addresses in the arguments of `stagewise init`."""

import collections
from collections.abc import Sequence

from stagewise.config import REMOVED_ADDRESS, RunConfig
from stagewise.deployment.configuration.settings import format_value
from stagewise.deployment.errors import DeploymentError
from stagewise.transport.peers import get_verifier_addresses, list_removed_verifiers

FIRST_PORTS = {"coordinators": 7400, "verifiers": 7410, "relays": 7500}
LOOPBACK_HOSTS = {"coordinators": ["127.0.0.1"], "verifiers": ["127.0.0.1"] * 2}


def split_lists(arguments: Sequence[str]) -> list[str]:
    return ",".join(arguments).replace(",", " ").split()


def find_verifier(config: RunConfig, argument: str) -> str:
    """Return the name of the one verifier that has the name, address or host `argument`."""
    addresses, text = get_verifier_addresses(config.cluster), argument.lower()
    names = [name for name in list_removed_verifiers(config.cluster.verifiers) if name == text] or [
        name
        for name, address in addresses.items()
        if text in (name, address.lower(), address.lower().rpartition(":")[0])
    ]
    if len(names) != 1:
        listing = ", ".join(f"{name} at {address}" for name, address in addresses.items())
        raise DeploymentError(f"{argument} matches {len(names)} verifiers. The run has {listing}.")
    return names[0]


def format_addresses(key: str, arguments: Sequence[str]) -> str:
    return f"cluster.{key}={format_value(complete_addresses(arguments, FIRST_PORTS[key]))}"


def complete_addresses(arguments: Sequence[str], first_port: int) -> list[str]:
    """Give consecutive ports to the nodes that share a host and have no port."""
    node_counts: collections.Counter[str] = collections.Counter()
    addresses = []
    for host in split_lists(arguments):
        if host.startswith(("0.0.0.0", "[::]")):
            raise DeploymentError(
                f"{host} is not an address that other machines can dial. Give the public name or "
                "address, and start the node with --listen to bind another one."
            )
        if host.count(":") > 1 and not host.startswith("["):
            raise DeploymentError(f"{host} is not HOST[:PORT]. Put an IPv6 address in brackets.")
        has_port = (":" in host and not host.endswith("]")) or host == REMOVED_ADDRESS
        addresses.append(host if has_port else f"{host}:{first_port + node_counts[host]}")
        node_counts[host] += 1
    return addresses
