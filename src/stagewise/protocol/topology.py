"""Where the copies of the ledger are. Each node reports its location, and an epoch records it."""

import msgspec
from blake3 import blake3

LOCATION_HASH_BYTES = 8


class NodeLocation(msgspec.Struct, frozen=True):
    """Two running processes never have equal locations. A reboot changes the location."""

    machine_ids: tuple[str, ...]
    """Two nodes share a machine if they have one of these in common."""
    ip_addresses: tuple[str, ...] = ()
    """The addresses of the machine, by which an etcd member on it is recognized."""
    listen_address: str = ""
    """Empty if the node has not reported this location itself."""

    def shares_machine(self, other: "NodeLocation") -> bool:
        return not set(self.machine_ids).isdisjoint(other.machine_ids)

    def compute_hash(self) -> str:
        return blake3(msgspec.msgpack.encode(self)).hexdigest(LOCATION_HASH_BYTES)


class Topology(msgspec.Struct, frozen=True):
    """The holders of the records of one epoch. It is empty in a ledger of release 0.4.0."""

    locations: tuple[NodeLocation, ...] = ()
    """Of the members, in order. A mirror at another location confirms no record of the epoch."""
    coordinator_hosts: tuple[str, ...] = ()
    """By coordinator index, as in the leader's run file."""
    etcd_addresses: tuple[str, ...] = ()
    """The IP addresses of all members of the etcd that stores each record. Empty if unknown."""
    leader_location_hash: str = ""
    """It shows that a coordinator has moved, although its host name is the same."""
