"""Which sets of mirrors suffice to confirm a record, and to know every confirmed record.

A quorum is a majority of the verifiers that spans two machines. The unit of failure is a machine:
all its disks can be empty or old together. If all verifiers share one machine, each of them is
its own unit, so that the loss of one node's directory is still survived.

Each `Epoch` names its verifiers and their machines. Until one that changes them is known to be
confirmed, elections and confirmations need both the old and the new quorum.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from typing import Protocol, TypeVar

from stagewise.config import ClusterConfig
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.machines import Membership, group_by_machine, infer_location
from stagewise.transport.peers import get_verifier_addresses, select_members

LEDGER_CHANNEL = "ledger"


class DiskReport(Protocol):
    """What a mirror reports about the history of its disk."""

    @property
    def is_voter(self) -> bool: ...

    @property
    def is_current(self) -> bool: ...


class MirrorReply(DiskReport, Protocol):
    """What a running mirror reports to a coordinator."""

    @property
    def coordinator_hosts(self) -> tuple[str, ...]: ...


Reply = TypeVar("Reply")


class Quorum:
    """The quorum rules of one cluster. Each `replies` is a result of `select_replies`."""

    def __init__(self, cluster: ClusterConfig, locations: Sequence[NodeLocation] = ()) -> None:
        addresses = get_verifier_addresses(cluster)
        self.names = list(addresses)
        self.majority = len(self.names) // 2 + 1
        locations = locations or list(map(infer_location, addresses.values()))
        self.locations = dict(zip(self.names, locations, strict=True))
        self.machines = {
            name: self.names[group]
            for name, group in zip(self.names, group_by_machine(locations), strict=True)
        }
        """By verifier, the first verifier on the same machine."""
        self.spans_machines = len(set(self.machines.values())) > 1

    def select_replies(self, replies: Mapping[str, Reply]) -> dict[str, Reply]:
        """Return those of `replies`, by name, that are from members."""
        return {name: replies[name] for name in self.names if name in replies}

    def select_colocated(self, is_on_machine: Callable[[NodeLocation], bool]) -> set[str]:
        """Return the verifiers that fail together with a store for which `is_on_machine` holds."""
        if not self.spans_machines:
            return set()
        machines = {
            self.machines[name] for name, item in self.locations.items() if is_on_machine(item)
        }
        return {name for name in self.names if self.machines[name] in machines}

    def list_failure_domains(self) -> list[set[str]]:
        """Return the sets of verifiers whose disks can be lost together."""
        domains: dict[str, set[str]] = {}
        for name, machine in self.machines.items():
            domains.setdefault(machine if self.spans_machines else name, set()).add(name)
        return list(domains.values())

    def can_confirm(self, names: Collection[str]) -> bool:
        """Return whether the members among `names` are a quorum."""
        machines = [machine for name, machine in self.machines.items() if name in names]
        return len(machines) >= self.majority and len(set(machines)) > self.spans_machines

    def needs_leader_first(self) -> bool:
        """Return whether the leader must store an entry before the mirrors get it.

        A command reports an entry that every later leader must adopt. With an odd number of
        independent verifiers, an intact one among any majority has it. Otherwise a later command
        may find it only in the leader's log.
        """
        return len(self.names) % 2 == 0 or len(self.list_failure_domains()) < len(self.names)

    def is_sufficient(self, replies: Mapping[str, DiskReport]) -> bool:
        """Return whether `replies` cover every confirmed record and promise, if no disk is old.

        An empty mirror proves nothing, unless every mirror has replied.
        """
        voters = {name for name, reply in replies.items() if reply.is_voter}
        return len(replies) == len(self.names) or (
            self.can_confirm(replies) and not self.can_confirm(set(self.names) - voters)
        )

    def is_certain(self, replies: Mapping[str, DiskReport]) -> bool:
        """Return whether `replies` suffice even if one machine restarted from an old disk."""
        return self.is_sufficient(replies) and (
            len(replies) == len(self.names) or not self.list_critical_sets(replies)
        )

    def list_critical_sets(self, replies: Mapping[str, DiskReport]) -> list[set[str]]:
        """Return each set of mirrors that may have lost a record that no other reply has.

        A set consists of the empty mirrors, and the restarted ones of one machine.
        """
        missing = set(self.names).difference(replies)
        empty = {name for name, reply in replies.items() if not reply.is_voter}
        restarted = {name for name, reply in replies.items() if not reply.is_current}
        candidates = (empty | (restarted & domain) for domain in self.list_failure_domains())
        return [names for names in candidates if self.can_confirm(missing | names)]

    def may_hide_replacement(self, replies: Mapping[str, DiskReport]) -> bool:
        """Return whether the missing and the restarted mirrors may have replaced a current one.

        Half of the verifiers suffice for that, and the replaced process may still answer.
        """
        current = {name for name, reply in replies.items() if reply.is_current}
        is_even = not (self.can_confirm(current) or self.can_confirm(set(self.names) - current))
        return is_even and len(replies) < len(self.names) and self.can_confirm(replies)

    def describe_uncertainty(self, replies: Mapping[str, DiskReport]) -> str | None:
        """Return the cause and the repair, if a majority replies and that is not certain."""
        if self.is_certain(replies) or len(replies) < self.majority:
            return None
        missing_names = [name for name in self.names if name not in replies]
        if not self.can_confirm(replies):
            machine = self.machines[next(iter(replies))]
            others = [name for name in missing_names if self.machines[name] != machine]
            return (
                f"{', '.join(replies)} share one machine, and the ledger needs two machines: "
                f"start {' or '.join(others)}"
            )
        if not self.is_sufficient(replies):
            voter_count = sum(reply.is_voter for reply in replies.values())
            return (
                f"start {', '.join(missing_names)}, because only {len(replies)} of "
                f"{len(self.names)} verifiers reply, and {voter_count} of these hold the ledger"
            )
        restarted = ", ".join(name for name, reply in replies.items() if not reply.is_current)
        repair = (
            f"start {missing_names[0]}"
            if len(missing_names) == 1
            else f"start one of {', '.join(missing_names)} with its disk, or all of them"
        )
        return (
            f"{restarted} restarted, and only {len(replies)} of {len(self.names)} verifiers reply, "
            f"too few to rule out an old copy of a disk: {repair}, with an empty directory only "
            "if its disk is lost. If another disk is old or empty too, that can lose reported steps"
        )


def create_quorums(cluster: ClusterConfig, memberships: Iterable[Membership]) -> list[Quorum]:
    """Return the distinct quorums of `memberships`, in the order of their last occurrence."""
    keys = [
        (select_members(cluster, item.verifiers), item.topology.locations) for item in memberships
    ]
    return [Quorum(*key) for key in reversed(dict.fromkeys(reversed(keys)))]


def list_members(quorums: Iterable[Quorum]) -> list[str]:
    """Return the verifiers that are in one of `quorums`."""
    return list(dict.fromkeys(name for quorum in quorums for name in quorum.names))


def has_moved(quorums: Iterable[Quorum], name: str, location: NodeLocation | None) -> bool:
    """Return whether one of `quorums` has another reported location for the verifier `name`.

    Another process may then have confirmed records under that name.
    """
    recorded = (quorum.locations[name] for quorum in quorums if name in quorum.locations)
    return any(item.listen_address and item != location for item in recorded)
