"""Uses the coordinators and etcd to rule out a lost record when the mirrors' replies cannot.

The leader and etcd store each record before it is confirmed. So etcd, or all coordinators
together, are a *witness* for a set of mirrors, provided that they held the ledger at the time, and
share no machine with those mirrors. A run file proves neither. Each `Epoch` therefore records
etcd's machines, and a coordinator records on its own disk that it has been current, and where.

The operator can replace all nodes of a machine that is only cut off. A witness therefore does not
count if it shares one machine with all the mirrors that could have told it of a successor, unless
receipts show that there is none.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from stagewise.config import ClusterConfig
from stagewise.protocol.base import RequestError
from stagewise.protocol.storage import CoordinatorStatus, GetCoordinatorStatus
from stagewise.storage.chain import Chain
from stagewise.storage.completeness import has_complete_copy
from stagewise.storage.entry import decode_checked, encode_checked
from stagewise.storage.errors import LedgerConflictError
from stagewise.storage.log import Log
from stagewise.storage.machines import Locator, list_coordinator_hosts
from stagewise.storage.quorum import LEDGER_CHANNEL, MirrorReply, Quorum
from stagewise.transport.peers import Peers, get_coordinator_addresses

CANDIDACY_KEY = "candidacy"
COLOCATED_KEY = "colocated_verifiers"
GRACE_FACTOR = 2
"""The wait for more mirrors before a witness replaces them, in units of `failover_seconds`."""


def decode_colocated(data: bytes | None) -> tuple[str, ...] | None:
    """Decode the value of `COLOCATED_KEY`. See `CoordinatorStatus.colocated_verifiers`."""
    return decode_checked(data, tuple[str, ...], "the colocated verifiers") if data else None


class _Witness(NamedTuple):
    """The verifiers on the machines of etcd's members, or of the coordinators."""

    dependent_names: set[str]
    """Those whose disk can be old together with a member's."""
    colocated_names: set[str]
    """Those that share one machine with all members."""

    def covers_mirrors(self, critical_names: set[str], reply_names: set[str]) -> bool:
        return self.dependent_names.isdisjoint(critical_names) and bool(
            reply_names - critical_names - self.colocated_names
        )


class Witnesses:
    """One coordinator's own status, and its access to the other coordinators and etcd."""

    def __init__(
        self,
        cluster: ClusterConfig,
        name: str,
        peers: Peers,
        chain: Chain,
        shared_log: Log | None,
        locator: Locator,
    ) -> None:
        self.location = locator.location
        self.coordinator_hosts = list_coordinator_hosts(cluster)
        self.is_leading = False
        self._cluster = cluster
        self._name = name
        self._peers = peers
        self._chain = chain
        self._shared_log = shared_log
        self._locator = locator
        self._is_current = False
        self._candidacy_epoch = 0
        self._colocated: tuple[str, ...] | None = None

    async def load_status(self) -> None:
        """Read the stored status. It is absent from a new or discarded log."""
        self._colocated = decode_colocated(await self._chain.log.read_metadata(COLOCATED_KEY))
        self._is_current &= self._colocated is not None
        if data := await self._chain.log.read_metadata(CANDIDACY_KEY):
            epoch = decode_checked(data, int, "the candidacy")
            self._candidacy_epoch = max(self._candidacy_epoch, epoch)

    async def record_candidacy(self, epoch: int) -> None:
        self._candidacy_epoch = max(self._candidacy_epoch, epoch)
        data = encode_checked(self._candidacy_epoch)
        await self._chain.log.write_metadata(CANDIDACY_KEY, data, True)

    async def mark_current(self, quorum: Quorum) -> None:
        """Record that this coordinator has won an election, or that a quorum follows another."""
        colocated = tuple(sorted(quorum.select_colocated(self.location.shares_machine)))
        if colocated != self._colocated:
            await self._chain.log.write_metadata(COLOCATED_KEY, encode_checked(colocated), True)
        self._colocated, self._is_current = colocated, True

    def get_status(self) -> CoordinatorStatus:
        return CoordinatorStatus(
            location=self.location,
            is_leading=self.is_leading,
            is_current=self._is_current,
            colocated_verifiers=self._colocated,
            candidacy_epoch=self._candidacy_epoch,
            confirmed_epoch=self._chain.state.epoch,
            confirmed_length=self._chain.state.length,
            confirmed_hash=self._chain.state.head_hash,
            coordinator_hosts=self.coordinator_hosts,
        )

    async def poll_coordinators(self) -> dict[str, CoordinatorStatus]:
        """Return the status of each other coordinator that replies, by name."""
        statuses = {}

        async def poll_coordinator(name: str) -> None:
            with contextlib.suppress(OSError, RequestError):
                async with asyncio.timeout(self._cluster.failover_seconds):
                    statuses[name] = await self._peers.call(
                        name, GetCoordinatorStatus(), CoordinatorStatus, LEDGER_CHANNEL
                    )

        names = [name for name in get_coordinator_addresses(self._cluster) if name != self._name]
        await asyncio.gather(*map(poll_coordinator, names))
        return statuses

    async def resolve_etcd_addresses(self) -> tuple[str, ...]:
        """Return the value for `Topology.etcd_addresses`."""
        with contextlib.suppress(OSError):
            async with asyncio.timeout(self._cluster.failover_seconds):
                return await self._locator.resolve_etcd_addresses()
        return ()

    async def rule_out_loss(
        self,
        quorums: Sequence[Quorum],
        replies: Mapping[str, MirrorReply],
        others: Mapping[str, CoordinatorStatus],
        has_receipts: bool = False,
    ) -> bool:
        """Return whether the local log has every confirmed record, whatever `replies` have lost.

        `others` is the result of a `poll_coordinators` that began after `replies` arrived.
        """
        if not all(quorum.can_confirm(replies) for quorum in quorums):
            return False
        coordinators = [self.get_status(), *others.values()]
        witnesses = []
        if self.include_every_leader(others) and not any(
            map(self._names_other_coordinator, replies.values())
        ):
            witnesses.append(_locate_coordinators(quorums, coordinators))
        if all(quorum.is_sufficient(quorum.select_replies(replies)) for quorum in quorums):
            if (etcd := await self._locate_etcd(quorums, coordinators)) is not None:
                witnesses.append(etcd)
        elif not all(status.is_current for status in coordinators):
            # With an empty mirror, an old witness is a second fault, but not an improbable one.
            return False
        if has_receipts:
            witnesses = [witness._replace(colocated_names=set()) for witness in witnesses]

        def is_complete(quorum: Quorum) -> bool:
            members = quorum.select_replies(replies)
            return quorum.is_certain(members) or has_complete_copy(
                quorum,
                members,
                lambda names: any(item.covers_mirrors(names, set(members)) for item in witnesses),
            )

        return all(map(is_complete, quorums))

    def describe_run_file_conflict(self, reply: MirrorReply) -> str | None:
        """Return why an empty mirror does not count. Only its run file can show a successor."""
        if reply.is_voter or not self._names_other_coordinator(reply):
            return None
        if self._chain.state.topology.coordinator_hosts != self.coordinator_hosts:
            return None  # This coordinator's own run file is newer than its log.
        return (
            f"it is empty, and its run file names a coordinator that the one of {self._name} "
            "lacks. Stop each replaced node, and copy the current run.toml to all others"
        )

    async def find_bypassed_witness(
        self, quorum: Quorum, unreached_names: set[str], etcd_addresses: Sequence[str]
    ) -> str | None:
        """Describe a recorded witness that would not get the records of this coordinator's epoch.

        That matters only if the mirrors in `unreached_names` and one old disk are a quorum, which
        would not know of the epoch, and would still rely on the witness.
        """
        domains = [
            domain
            for domain in quorum.list_failure_domains()
            if quorum.can_confirm(unreached_names | domain)
        ]
        if not domains:
            return None
        topology = self._chain.list_memberships()[0].topology
        names = list(get_coordinator_addresses(self._cluster))
        hosts = zip(names, self.coordinator_hosts, topology.coordinator_hosts, strict=False)
        recorded_names = [name for name, host, recorded_host in hosts if host == recorded_host]
        is_replacement = (
            self._colocated is None
            and self._chain.state.leader == self._name
            and topology.leader_location_hash not in ("", self.location.compute_hash())
        )
        if is_replacement or (topology.coordinator_hosts and self._name not in recorded_names):
            # One recorded coordinator that knows of this one keeps the others from being a witness.
            others = await self.poll_coordinators()
            if not any(
                name in recorded_names
                and status.coordinator_hosts == self.coordinator_hosts
                and not (is_replacement and status.colocated_verifiers is None)
                for name, status in others.items()
            ):
                return f"{self._name} is new or has moved"
        is_etcd_replaced = not self._cluster.etcd_endpoints or (
            bool(etcd_addresses) and set(etcd_addresses).isdisjoint(topology.etcd_addresses)
        )
        # A sole coordinator on another machine remembers the epoch itself.
        colocated = quorum.select_colocated(self.location.shares_machine)
        is_remembered = len(names) == 1 and all(map(colocated.isdisjoint, domains))
        if topology.etcd_addresses and is_etcd_replaced and not is_remembered:
            return f"the run file of {self._name} lacks the run's etcd"
        return None

    def find_newer_coordinators(self, others: Mapping[str, CoordinatorStatus]) -> list[str]:
        """Return those of `others` that have confirmed records after the end of the local log."""
        position = self._chain.last_epoch, self._chain.length
        return [
            name
            for name, status in others.items()
            if (status.confirmed_epoch, status.confirmed_length) > position
        ]

    async def find_standby_faults(self) -> list[str]:
        """Describe each standby whose disk hangs, or whose records contradict this leader's."""
        faults = []
        for name, status in sorted((await self.poll_coordinators()).items()):
            if status.disk_error is not None:
                faults.append(f"{name} cannot take over: {status.disk_error}")
            with contextlib.suppress(LedgerConflictError):
                if status.confirmed_epoch > self._chain.last_epoch or await self._chain.has_prefix(
                    status.confirmed_length, status.confirmed_hash
                ):
                    continue
            faults.append(
                f"ledger conflict with {name}: it has another history. Stop it, delete its "
                "ledger.sqlite*, and start it"
            )
        return faults

    async def has_etcd_confirmed_head(self) -> bool | None:
        """Return whether etcd has the last confirmed entry, or None if that cannot be checked."""
        if self._shared_log is None or not self._chain.confirmed_length:
            return None
        head = await self._chain.read_entry(self._chain.confirmed_length - 1)
        with contextlib.suppress(OSError):
            return await self._shared_log.read(head.index, 1) == [head.data]
        return None

    async def has_independent_etcd(self, quorum: Quorum, etcd_addresses: Sequence[str]) -> bool:
        """Return the value for `OutsideEvidence`. Call it before etcd is refilled."""
        recorded = self._chain.state.topology.etcd_addresses
        locations = (self.location, *quorum.locations.values())
        return (
            not set(recorded).isdisjoint(etcd_addresses)
            and all(
                {*recorded, *etcd_addresses}.isdisjoint(item.ip_addresses) for item in locations
            )
            and bool(await self.has_etcd_confirmed_head())
        )

    def _names_other_coordinator(self, reply: MirrorReply) -> bool:
        hosts = reply.coordinator_hosts
        return not reply.is_current and hosts != self.coordinator_hosts[: len(hosts)]

    def include_every_leader(self, others: Mapping[str, CoordinatorStatus]) -> bool:
        """Return whether no coordinator can have confirmed a record that the local log lacks."""
        counts = [len(item.topology.coordinator_hosts) for item in self._chain.list_memberships()]
        return (
            len(others) + 1 >= max(len(self._cluster.coordinators), *counts)
            and self._colocated is not None
            and not self.find_newer_coordinators(others)
            and all(
                status.colocated_verifiers is not None
                and not status.is_leading
                and status.coordinator_hosts == self.coordinator_hosts
                for status in others.values()
            )
        )

    async def _locate_etcd(
        self, quorums: Sequence[Quorum], coordinators: Sequence[CoordinatorStatus]
    ) -> _Witness | None:
        """Return None if etcd is no witness."""
        recorded = [item.topology.etcd_addresses for item in self._chain.list_memberships()]
        if not all(recorded) or not await self.has_etcd_confirmed_head():
            return None
        if not (resolved := await self.resolve_etcd_addresses()):
            return None
        addresses = set(resolved).union(*recorded)
        names: set[str] = set()
        for quorum in quorums:
            names |= quorum.select_colocated(
                lambda location: not addresses.isdisjoint(location.ip_addresses)
            )
        # A machine on which a current coordinator still runs has not restarted from another disk.
        for status in coordinators:
            if status.is_current:
                names -= quorums[-1].select_colocated(status.location.shares_machine)
        colocated = quorums[-1].select_colocated(lambda item: {*resolved} <= {*item.ip_addresses})
        return _Witness(names, colocated)


def _locate_coordinators(
    quorums: Sequence[Quorum], coordinators: Sequence[CoordinatorStatus]
) -> _Witness:
    """A restarted coordinator depends on each machine that has or had its disk."""
    names: set[str] = set()
    for status in coordinators:
        if not status.is_current:
            names.update(status.colocated_verifiers or ())
            for quorum in quorums:
                names |= quorum.select_colocated(status.location.shares_machine)
    colocated = (
        quorums[-1].select_colocated(item.location.shares_machine) for item in coordinators
    )
    return _Witness(names, set.intersection(*colocated))
