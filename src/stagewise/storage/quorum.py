"""Which sets of mirrors suffice to confirm a record, and to know every confirmed record.

Each `Epoch` names the verifiers whose majority confirms its records. Until one that adds verifiers
is known to be confirmed, elections and confirmations need both the old and the new quorum.
"""

import math
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Protocol

from stagewise.config import ClusterConfig
from stagewise.transport.peers import get_verifier_addresses, select_members

LEDGER_CHANNEL = "ledger"


class MirrorReply(Protocol):
    """What a mirror reports about the history of its disk."""

    @property
    def is_voter(self) -> bool: ...

    @property
    def is_current(self) -> bool: ...


def _get_host(address: str) -> str:
    return address.rsplit(":", 1)[0]


class Quorum:
    """The quorum rules of one cluster."""

    def __init__(self, cluster: ClusterConfig) -> None:
        self.names = list(get_verifier_addresses(cluster))
        self.majority = len(self.names) // 2 + 1
        self.read_count = len(self.names) - self.majority + 1
        """This many mirrors intersect every majority."""
        self._cluster = cluster

    def select_replies(self, replies: Mapping[str, MirrorReply]) -> list[MirrorReply]:
        """Return those of `replies`, by name, that are from members."""
        return [replies[name] for name in self.names if name in replies]

    def get_grace_seconds(self, restarted_names: Collection[str] = ()) -> float:
        """Return the wait for more replies when `is_sufficient` holds and `is_certain` does not.

        It may end only if etcd or a sole coordinator has whatever a mirror with an old disk lacks.
        A coordinator's log may be as old as that of a mirror in `restarted_names` on its host. A
        leader passes no names: its election has shown that its log is complete.
        """
        cluster, addresses = self._cluster, get_verifier_addresses(self._cluster)
        restarted_hosts = {_get_host(addresses[name]) for name in restarted_names}
        has_complete_copy = bool(cluster.etcd_endpoints) or (
            len(cluster.coordinators) <= 1
            and restarted_hosts.isdisjoint(map(_get_host, cluster.coordinators))
        )
        return 2 * cluster.failover_seconds if has_complete_copy else math.inf

    def is_sufficient(self, replies: Collection[MirrorReply]) -> bool:
        """Return whether `replies` cover every confirmed record and promise, if no disk is old.

        An empty mirror proves nothing, unless every mirror has replied.
        """
        voter_count = sum(reply.is_voter for reply in replies)
        return len(replies) == len(self.names) or (
            len(replies) >= self.majority and voter_count >= self.read_count
        )

    def is_certain(self, replies: Collection[MirrorReply]) -> bool:
        """Return whether `replies` suffice even if one mirror restarted from an old disk."""
        return self.is_sufficient(replies) and (
            len(replies) == len(self.names)
            or sum(reply.is_current for reply in replies) >= self.read_count
            or sum(reply.is_voter for reply in replies) > self.read_count
        )

    def describe_uncertainty(self, replies: Mapping[str, MirrorReply]) -> str | None:
        """Return the cause and the repair, if `replies` by name are sufficient but not certain."""
        if self.is_certain(replies.values()) or not self.is_sufficient(replies.values()):
            return None
        restarted = ", ".join(name for name, reply in replies.items() if not reply.is_current)
        missing_names = [name for name in self.names if name not in replies]
        repair = (
            f"start {missing_names[0]}, with an empty directory if its disk is lost"
            if len(missing_names) == 1
            else f"start one of {', '.join(missing_names)} with its disk, or all of them"
        )
        return (
            f"{restarted} restarted, and only {len(replies)} of {len(self.names)} verifiers reply, "
            f"too few to rule out an old copy of a disk: {repair}"
        )


def create_quorums(cluster: ClusterConfig, memberships: Iterable[Sequence[str]]) -> list[Quorum]:
    """Return the distinct quorums of `memberships`, in order. Each includes the previous one."""
    clusters = dict.fromkeys(select_members(cluster, members) for members in memberships)
    return list(map(Quorum, clusters))
