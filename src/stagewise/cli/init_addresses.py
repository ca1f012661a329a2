"""The addresses in the arguments of `stagewise init`."""

import collections
from collections.abc import Sequence

import click

from stagewise.config import REMOVED_ADDRESS, ClusterConfig
from stagewise.deployment.configuration.arguments import ResolvedArguments
from stagewise.deployment.configuration.settings import format_value
from stagewise.deployment.errors import DeploymentError
from stagewise.transport.peers import get_verifier_addresses, list_removed_verifiers

FIRST_PORTS = {"coordinators": 7400, "verifiers": 7410, "relays": 7500}
LOOPBACK_HOSTS = {"coordinators": ["127.0.0.1"], "verifiers": ["127.0.0.1"] * 2}


def split_lists(arguments: Sequence[str]) -> list[str]:
    return ",".join(arguments).replace(",", " ").split()


def add_verifiers(
    resolved: ResolvedArguments, first_arguments: Sequence[str], added_arguments: Sequence[str]
) -> tuple[str, ...]:
    """Return the verifiers after `--verifier` and `--add-verifier`, also for a repetition."""
    verifiers, first_port = resolved.config.cluster.verifiers, FIRST_PORTS["verifiers"]
    first = complete_addresses(first_arguments or verifiers, first_port)
    arguments = *(first_arguments or verifiers), *added_arguments
    added = complete_addresses(arguments, first_port)[len(first) :]
    if first_arguments:  # The file may have other addresses.
        result = resolved.repeat_addition(len(first), added)
    elif first[-len(added) :] == added:
        click.echo(f"The run file already ends with {', '.join(added)}.")
        resolved.record_added_verifiers(added)
        return verifiers
    else:
        result = [*first, *added]
    resolved.record_added_verifiers(result[len(verifiers) :])
    return tuple(result)


def find_verifier(verifiers: Sequence[str], members: Sequence[str], argument: str) -> str:
    """Return the name of the one verifier that has the name, address or host `argument`.

    After an interrupted command, only `members` has the address.
    """
    text = argument.lower()
    removed_names = list_removed_verifiers(verifiers)
    names = [name for name in removed_names if name == text]
    removed = {
        name: item for name, item in _get_addresses(members).items() if name in removed_names
    }
    for addresses in (_get_addresses(verifiers), removed):
        names = names or [
            name
            for name, address in addresses.items()
            if text in (name, address.lower(), address.lower().rpartition(":")[0])
        ]
    if len(names) != 1:
        listing = describe_verifiers(verifiers)
        raise DeploymentError(f"{argument} matches {len(names)} verifiers. The run has {listing}.")
    return names[0]


def describe_verifiers(verifiers: Sequence[str]) -> str:
    return ", ".join(f"{name} at {address}" for name, address in _get_addresses(verifiers).items())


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


def _get_addresses(verifiers: Sequence[str]) -> dict[str, str]:
    return get_verifier_addresses(ClusterConfig(verifiers=tuple(verifiers)))
