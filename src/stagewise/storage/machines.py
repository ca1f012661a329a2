"""Decides which nodes share a machine, and therefore fail together."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple, Protocol
from urllib.parse import urlsplit

from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.protocol.topology import NodeLocation, Topology
from stagewise.transport.peers import get_node_addresses, get_verifier_addresses


class Membership(NamedTuple):
    """The verifiers and the topology of one `Epoch`. If they are empty, the run file decides."""

    verifiers: tuple[str, ...] = ()
    topology: Topology = Topology()


class Locator(Protocol):
    """Finds the machines of a coordinator and of etcd."""

    @property
    def location(self) -> NodeLocation: ...

    async def resolve_etcd_addresses(self) -> tuple[str, ...]:
        """Return the `NodeLocation.ip_addresses` of all etcd members, or raise `OSError`."""


class ConfiguredLocator:
    """A `Locator` for a network in which each machine has exactly one name."""

    def __init__(self, cluster: ClusterConfig, name: str) -> None:
        self.location = infer_location(get_node_addresses(cluster)[name])
        self._endpoints = cluster.etcd_endpoints

    async def resolve_etcd_addresses(self) -> tuple[str, ...]:
        return tuple(urlsplit(endpoint).hostname or endpoint for endpoint in self._endpoints)


def list_coordinator_hosts(cluster: ClusterConfig) -> tuple[str, ...]:
    return tuple(address.rsplit(":", 1)[0] for address in cluster.coordinators)


def infer_location(address: str) -> NodeLocation:
    """Return the location of a node that has reported none, from its `host:port` address."""
    host = address.rsplit(":", 1)[0]
    return NodeLocation((host,), (host,))


def group_by_machine(locations: Sequence[NodeLocation]) -> list[int]:
    """Return for each of `locations` the index of the first one on the same machine."""
    groups = list(range(len(locations)))
    for index, location in enumerate(locations):
        merged = {groups[i] for i in range(index) if location.shares_machine(locations[i])}
        merged.add(index)
        groups = [min(merged) if group in merged else group for group in groups]
    return groups


def update_locations(
    previous: Membership, cluster: ClusterConfig, reported: Mapping[str, NodeLocation]
) -> tuple[NodeLocation, ...]:
    """Return the location of each verifier of `cluster`, given those `reported` by name.

    A reboot changes the IDs of a machine. A silent verifier therefore takes the IDs from one that
    shared its machine, unless the host in the address of either has changed. A silent verifier
    with a new host has left its machine. A move by DNS looks like a reboot, so IDs that a silent
    verifier has taken never turn a run on several machines into a run on one.
    """
    addresses = get_verifier_addresses(cluster)
    names, inferred = list(addresses), list(map(infer_location, addresses.values()))
    earlier = get_verifier_addresses(replace(cluster, verifiers=previous.verifiers))
    previous_inferred = [infer_location((addresses | earlier)[name]) for name in names]
    stored = dict(zip(earlier, previous.topology.locations, strict=False))
    recorded = list(map(stored.get, names, inferred))
    groups = {
        name: group
        for index, (name, group) in enumerate(zip(names, group_by_machine(recorded), strict=True))
        if inferred[index] == previous_inferred[index]
    }

    def locate_verifier(name: str, location: NodeLocation) -> NodeLocation:
        if name in reported:
            return reported[name]
        if name not in groups:
            host = inferred[names.index(name)]
            peers = (other for other, item in zip(names, inferred, strict=True) if item == host)
            location = next((reported[other] for other in peers if other in reported), host)
            return replace(location, listen_address="")
        colocated = [
            reported[other]
            for other, group in groups.items()
            if other in reported and group == groups.get(name)
        ]
        if not colocated or any(map(location.shares_machine, colocated)):
            return location
        return replace(colocated[0], listen_address="")

    locations = list(map(locate_verifier, names, recorded))
    if any(group_by_machine(previous.topology.locations)) and not any(group_by_machine(locations)):
        for index, name in enumerate(names):
            if name in groups and name not in reported and not locations[index].listen_address:
                locations[index] = inferred[index]
    return tuple(locations)
