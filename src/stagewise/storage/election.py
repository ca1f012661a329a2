"""How a coordinator follows the ledger as a standby, and takes the lead.

A round polls the mirrors, which changes nothing on them, and copies the best log: the one with
the highest (last epoch, length). Only if a majority has lost the leader does the coordinator
request promises for a new epoch. It then copies the best log again, which now includes every
record that an earlier leader can ever confirm. All bulk copying precedes the promises, so a
takeover is short and a coordinator with an unusable disk or etcd link deposes no one.
"""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Container, Mapping, Sequence
from dataclasses import dataclass
from functools import partial

from msgspec.structs import replace

from stagewise.config import ClusterConfig
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.storage import (
    AnnounceLedger,
    Entries,
    GetMirrorStatus,
    LedgerPosition,
    MirrorStatus,
    ReadEntries,
    RequestPromise,
)
from stagewise.protocol.topology import NodeLocation, Topology
from stagewise.storage.announcements import Announcements
from stagewise.storage.chain import Chain
from stagewise.storage.completeness import (
    OutsideEvidence,
    describe_missing_evidence,
    has_current_copy,
    has_receipts,
)
from stagewise.storage.disk_probe import DiskProbe
from stagewise.storage.entry import parse_entries
from stagewise.storage.errors import LedgerConflictError, LogDamagedError, StorageError
from stagewise.storage.log import MAX_BATCH_COUNT, Log
from stagewise.storage.machines import Membership, update_locations
from stagewise.storage.membership import request_mirror_status
from stagewise.storage.mirror import STALE_EPOCH_CODE
from stagewise.storage.quorum import LEDGER_CHANNEL, Quorum, create_quorums, has_moved, list_members
from stagewise.storage.receipts import (
    PRESENTATION_LIFETIME_SECONDS,
    is_other_restore,
    lacks_position,
)
from stagewise.storage.unused_epoch import draw_unused_epoch
from stagewise.storage.witnesses import GRACE_FACTOR, Witnesses
from stagewise.transport.host import Host
from stagewise.transport.peers import (
    Peers,
    get_verifier_addresses,
    get_verifier_index,
    select_members,
)

REQUEST_TIMEOUT_FACTOR = 5
"""The timeout of a request, in units of `failover_seconds`. It is long for overloaded machines."""
STRAGGLER_WAIT_FACTOR = 0.05
"""The wait for the remaining replies once a poll is certain, in units of `failover_seconds`."""
SPLIT_VOTE_WAIT_FACTOR = 0.25
"""The same once a majority has replied, but a part of it has promised to another candidate."""
DEFERRED_ROUND_COUNT = 2
"""The rounds in which another candidate can finish. It repeats each poll at most twice."""


class ElectionBlockedError(StorageError):
    """This round cannot elect the coordinator. The message is the stall cause."""


class HistoryConflictError(ElectionBlockedError):
    """The coordinator's confirmed records contradict another log's, and may be the wrong ones."""


class RecordsLostError(ElectionBlockedError):
    """A worker has proved that more records were confirmed than any reachable log has."""


class MissingReceiptsError(ElectionBlockedError):
    """Nothing outside the restarted nodes has shown that their disks are the latest."""


@dataclass(frozen=True)
class ElectionResult:
    """A won election."""

    epoch: int
    incarnations: dict[str, int]
    """By name, the mirror incarnations that were running before the promises were requested."""
    locations: dict[str, NodeLocation]
    """By name, those that mirrors have reported."""
    etcd_addresses: tuple[str, ...]


class Election:
    """The election rounds of one coordinator, until it leads."""

    def __init__(
        self,
        host: Host,
        cluster: ClusterConfig,
        name: str,
        peers: Peers,
        chain: Chain,
        shared_log: Log | None,
        witnesses: Witnesses,
        locations: Mapping[str, NodeLocation],
        announcements: Announcements,
        needs_receipts: bool,
    ) -> None:
        """`locations` has, by name, those that mirrors reported in this node's last epoch."""
        self._host = host
        self._name = name
        self._peers = peers
        self._chain = chain
        self._shared_log = shared_log
        self._witnesses = witnesses
        self._announcements = announcements
        self._needs_receipts = needs_receipts
        self._operator_position: LedgerPosition | None = None
        self._operator_deadline = 0.0
        self._locations = dict(locations)
        self._location_hash = witnesses.location.compute_hash()
        self._cluster = cluster
        self._failover_seconds = cluster.failover_seconds
        self.activity: str | None = None
        """The progress of a long transfer in the current round."""
        self._grace_start_time: float | None = None
        self._evidence_deadline: float | None = None
        self._missing_positions: list[LedgerPosition] = []
        """From receipts, which a mirror forgets when it restarts."""
        self._read_timeout_factor = 1
        """Starts low, because the mirror that is read may fail together with the leader."""
        self._needs_all_replies = False
        """Whether the last round was blocked despite a quorum. More replies may resolve that."""
        self._deferred_epochs: list[int] = []
        """Another candidate's epoch for each deferred round since the last candidacy or leader."""
        self._candidacy_error: str | None = None

    def add_operator_position(self, position: LedgerPosition) -> None:
        """Count `position`, which the local log includes, as the operator's receipt."""
        self._operator_position = position
        self._operator_deadline = asyncio.get_running_loop().time() + PRESENTATION_LIFETIME_SECONDS

    async def run_round(self, reported_position: LedgerPosition | None) -> ElectionResult | None:
        """Return the result if elected, or None if another coordinator leads or may lead.

        `reported_position` is one that the operator has seen.
        """
        awaits_announcements = self._announcements.may_be_incomplete()
        announced = self._announcements.list_unknown(self._chain.list_memberships()[-1].verifiers)
        statuses, errors = await self._poll_mirrors(GetMirrorStatus(), self._needs_all_replies)
        self._needs_all_replies = False
        if errors:
            self._evidence_deadline = None
        await self._copy_best_mirror(statuses)
        available = {
            name: status
            for name, status in statuses.items()
            if not status.follows_other(self._name, self._location_hash)
        }
        if len(available) < len(statuses) and not self._is_certain(available):
            if not self._is_sufficient(available):
                await self._follow_leader(statuses)
                return None
            errors |= dict.fromkeys(statuses.keys() - available, "follows another coordinator")
        await self._copy_added_mirrors(available, announced)
        min_epoch = await self._check_quorum(available, errors)
        try:
            shared_length = await self._adopt_shared_log()
            await self._check_announcements(announced)
            await self._check_receipts(statuses, reported_position)
            await self._check_confirmed_heads(statuses)
            etcd_addresses = await self._witnesses.resolve_etcd_addresses()
            await self._check_outside_evidence(available, etcd_addresses)
            await self._refill_shared_log(shared_length, may_truncate=False)
            await self._check_witnesses(available, etcd_addresses)
        except ElectionBlockedError:
            self._needs_all_replies = True
            raise
        if awaits_announcements and self._is_one_restarted_machine(statuses):
            return None
        promised_epoch = max(status.promised_epoch for status in statuses.values())
        if promised_epoch > self._chain.last_epoch:  # The last candidate stored no `Epoch`.
            await self._probe_shared_log()
        epoch = max(promised_epoch + 1, self._chain.last_epoch + 1, min_epoch)
        if self._chain.state.needs_unused_epoch:
            receipts = (receipt for item in statuses.values() for receipt in item.receipts)
            epoch = max(
                [epoch, self._chain.state.history_id + 1, *(item.epoch + 1 for item in receipts)]
            )
            epoch = draw_unused_epoch(epoch, self._host.get_unix_time(), self._host.random)
        if len(self._cluster.coordinators) > 1 and not self._is_certain(available):
            # With a witness, each poll waits for silent nodes, so `statuses` can be seconds old.
            latest = await self._refresh_statuses(available)
            if any(item.follows_other(self._name, self._location_hash) for item in latest):
                return None
            promised_epoch = max([promised_epoch, *(item.promised_epoch for item in latest)])
            self._check_other_candidates(promised_epoch)
            epoch = max(epoch, promised_epoch + 1)
        await self._witnesses.record_candidacy(epoch)
        try:
            await self._collect_promises(epoch)
        except ElectionBlockedError as error:
            self._candidacy_error = str(error)
            raise
        await self._witnesses.mark_current(self._get_quorums()[-1])
        incarnations = {
            name: status.incarnation
            for name, status in statuses.items()
            if status.location == self._locations.get(name)
        }
        return ElectionResult(epoch, incarnations, self._locations, etcd_addresses)

    async def _refresh_statuses(self, names: Collection[str]) -> list[MirrorStatus]:
        statuses, _ = await self._poll_mirrors(GetMirrorStatus(), names=names)
        return list(statuses.values())

    def _check_other_candidates(self, promised_epoch: int) -> None:
        """Defer this candidacy if it would supersede an unfinished one for `promised_epoch`.

        The total is bounded, so a candidate that keeps failing cannot exclude the others.
        """
        if (
            promised_epoch > self._chain.last_epoch
            and promised_epoch != self._witnesses.get_status().candidacy_epoch
            and self._deferred_epochs.count(promised_epoch) < DEFERRED_ROUND_COUNT
            and len(self._deferred_epochs) < DEFERRED_ROUND_COUNT * len(self._cluster.coordinators)
        ):
            self._deferred_epochs.append(promised_epoch)
            raise ElectionBlockedError(
                self._candidacy_error or f"waiting for the candidate for epoch {promised_epoch}"
            )
        self._deferred_epochs.clear()

    async def _follow_leader(self, statuses: dict[str, MirrorStatus]) -> None:
        self._grace_start_time = self._evidence_deadline = self._candidacy_error = None
        self._operator_position = None
        self._deferred_epochs.clear()
        self._locations = {name: item.location for name, item in statuses.items() if item.location}
        followers = {
            name: status
            for name, status in statuses.items()
            if status.follows_other(self._name, self._location_hash)
        }
        if any(status.live_leader == self._name for status in followers.values()):
            raise ElectionBlockedError(
                f"the verifiers follow another process that is named {self._name}. If two copies "
                "of its bundle run, stop one"
            )
        current_names = [name for name, status in followers.items() if status.is_current]
        quorums = self._get_quorums()
        if all(quorum.can_confirm(current_names) for quorum in quorums):
            await self._witnesses.mark_current(quorums[-1])

    async def _collect_promises(self, epoch: int) -> None:
        request = RequestPromise(epoch, self._name, self._location_hash)
        promises, errors = await self._poll_mirrors(request)
        await self._check_quorum(promises, errors)
        await self._copy_best_mirror(promises)
        # The copied entries may have added verifiers.
        if await self._check_quorum(promises, errors) > epoch:
            raise ElectionBlockedError(f"another coordinator has requested epoch {epoch} or later")
        await self._check_confirmed_heads(promises)
        await self._refill_shared_log(await self._adopt_shared_log(), may_truncate=True)
        best_position = max(map(_get_position, promises.values()))
        if self._chain.last_epoch >= epoch or self._get_own_position() < best_position:
            raise ElectionBlockedError(f"another coordinator was elected after epoch {epoch}")

    def _get_own_position(self) -> tuple[int, int]:
        return self._chain.last_epoch, self._chain.length

    def _get_quorums(self) -> list[Quorum]:
        """Return the quorums of the log, and then one with the machines as they are reported."""
        *earlier, last = self._chain.list_memberships()
        cluster = select_members(self._cluster, last.verifiers)
        topology = Topology(update_locations(last, cluster, self._locations))
        return create_quorums(self._cluster, [*earlier, last, Membership(last.verifiers, topology)])

    def _demote_moved_mirrors(self, statuses: dict[str, MirrorStatus]) -> dict[str, MirrorStatus]:
        """A mirror that another process has replaced is like an old disk, whatever it reports."""
        quorums = self._get_quorums()
        return {
            name: replace(item, is_current=False)
            if has_moved(quorums, name, item.location)
            else item
            for name, item in statuses.items()
        }

    def _is_certain(self, statuses: dict[str, MirrorStatus]) -> bool:
        statuses = self._demote_moved_mirrors(statuses)
        return all(item.is_certain(item.select_replies(statuses)) for item in self._get_quorums())

    def _is_sufficient(self, statuses: dict[str, MirrorStatus]) -> bool:
        return all(
            item.is_sufficient(item.select_replies(statuses)) for item in self._get_quorums()
        )

    async def _check_receipts(
        self, statuses: dict[str, MirrorStatus], reported: LedgerPosition | None
    ) -> None:
        positions = set(self._missing_positions).union(
            *(item.receipts for item in statuses.values())
        )
        self._missing_positions = [
            item for item in sorted(positions) if await lacks_position(self._chain, item)
        ]
        if self._missing_positions:
            holder, position = "a worker", self._missing_positions[-1]
        elif (
            reported
            and not is_other_restore(reported, self._chain.state)
            and await lacks_position(self._chain, reported)
        ):
            holder, position = "the operator's directory", reported
        else:
            return
        finding, source = "no reachable node has a ledger", "a backup"
        if self._chain.last_epoch:
            finding = "the best reachable ledger lacks confirmed records"
            source += ", which `stagewise backup --allow-outdated` can make from what remains"
        raise RecordsLostError(
            f"{finding}, and {holder} has proof that the ledger had {position.length:,} records "
            f"and {position.committed_step_count:,} committed steps. Start the nodes with their "
            "latest disks. If those are lost, or if the run has continued from older ones too, "
            f"use `stagewise restore` with {source}"
        )

    def _collect_receipts(self, statuses: dict[str, MirrorStatus]) -> OutsideEvidence:
        is_recent = asyncio.get_running_loop().time() < self._operator_deadline
        return OutsideEvidence(
            self._operator_position if is_recent else None,
            [item for status in statuses.values() for item in status.worker_positions],
        )

    async def _check_outside_evidence(
        self, statuses: dict[str, MirrorStatus], etcd_addresses: tuple[str, ...]
    ) -> None:
        """If a whole quorum may have old or empty disks, no mirror can show a missing record."""
        quorum, now = self._get_quorums()[-1], asyncio.get_running_loop().time()
        replies = quorum.select_replies(self._demote_moved_mirrors(statuses))
        if has_current_copy(quorum, replies):
            return
        is_unproved = len(replies) == len(quorum.names) and quorum.list_critical_sets(replies)
        if self._evidence_deadline is None:
            self._evidence_deadline = now + GRACE_FACTOR * self._failover_seconds
        if is_unproved and quorum.spans_machines and now < self._evidence_deadline:
            raise ElectionBlockedError("waiting briefly for evidence of a later ledger")
        if self._chain.state.needs_unused_epoch:  # A restore discards records on purpose.
            return
        others = await self._witnesses.poll_coordinators()
        if names := self._witnesses.find_newer_coordinators(others):
            raise self._create_missing_records_error(names)
        if not self._needs_receipts:
            return
        evidence = self._collect_receipts(statuses)._replace(
            coordinators=[self._witnesses.get_status(), *others.values()],
            has_independent_etcd=await self._witnesses.has_independent_etcd(quorum, etcd_addresses),
        )
        if cause := describe_missing_evidence(self._chain.state, evidence):
            raise MissingReceiptsError(
                f"{cause}: run `stagewise status` on it. If it is lost, and you know that these "
                "disks are the latest, run `stagewise resume --allow-outdated`"
            )

    async def _check_witnesses(
        self, statuses: dict[str, MirrorStatus], etcd_addresses: tuple[str, ...]
    ) -> None:
        quorum = self._get_quorums()[-1]
        missing = [name for name in quorum.names if name not in statuses]
        if not missing:
            return
        # The predecessor of an empty mirror at a new location may still run.
        unreached = {*missing} | {
            name
            for name, item in statuses.items()
            if not item.is_voter and has_moved(self._get_quorums(), name, item.location)
        }
        if cause := await self._witnesses.find_bypassed_witness(quorum, unreached, etcd_addresses):
            raise ElectionBlockedError(
                f"{cause}, and that change of [cluster] needs more than a bare majority of the "
                f"verifiers: start {' or '.join(missing)}"
            )

    async def _check_quorum(self, statuses: dict[str, MirrorStatus], errors: dict[str, str]) -> int:
        """Return the lowest epoch that cannot equal one whose promise a mirror has lost."""
        now = asyncio.get_running_loop().time()
        if self._is_certain(statuses):
            return 0
        quorums, statuses = self._get_quorums(), self._demote_moved_mirrors(statuses)
        if not all(quorum.can_confirm(statuses) for quorum in quorums):
            self._grace_start_time = None
        elif self._grace_start_time is None:
            self._grace_start_time = now
        elif now - self._grace_start_time >= GRACE_FACTOR * self._failover_seconds:
            others = await self._witnesses.poll_coordinators()
            is_attested = has_receipts(self._chain.state, self._collect_receipts(statuses))
            if await self._witnesses.rule_out_loss(quorums, statuses, others, is_attested):
                return max((status.candidacy_epoch + 1 for status in others.values()), default=0)
        quorum = quorums[-1]
        causes = (item.describe_uncertainty(item.select_replies(statuses)) for item in quorums)
        voter_count = sum(status.is_voter for status in statuses.values())
        missing = "; ".join(f"{name}: {errors[name]}" for name in quorum.names if name in errors)
        cause = next(filter(None, causes), None) or (
            f"waiting for ledger mirrors: {len(statuses)} of {len(quorum.names)} replied, "
            f"and {voter_count} of these hold the ledger"
        )
        raise ElectionBlockedError(f"{cause} ({missing})")

    async def _poll_mirrors(
        self, request: Message, needs_all_replies: bool = False, names: Collection[str] = ()
    ) -> tuple[dict[str, MirrorStatus], dict[str, str]]:
        """Return the replies, and the error for every other mirror. `names` defaults to all."""
        statuses: dict[str, MirrorStatus] = {}
        for membership in self._chain.list_memberships():
            self._peers.add_verifiers(membership.verifiers)
        names = names or list_members(self._get_quorums())
        errors: dict[str, str] = {}
        disks = {name: DiskProbe(self._peers, name, self._failover_seconds) for name in names}
        refusing_names: list[str] = []
        loop = asyncio.get_running_loop()

        async def poll_mirror(name: str) -> None:
            probes = asyncio.create_task(disks[name].repeat_requests())
            try:
                status = await self._peers.call(name, request, MirrorStatus, LEDGER_CHANNEL)
                if conflict := self._witnesses.describe_run_file_conflict(status):
                    errors[name] = conflict
                    return
                statuses[name] = status
                if status.location is not None:
                    self._set_location(name, status.location, statuses.keys())
            except (OSError, RequestError) as error:
                errors[name] = str(error)
                if isinstance(error, RequestError) and error.code == STALE_EPOCH_CODE:
                    refusing_names.append(name)
            finally:
                probes.cancel()

        def is_awaiting_disk() -> bool:
            min_time = loop.time() - self._failover_seconds
            pending_names = disks.keys() - statuses - errors.keys()
            is_busy = any(disks[name].busy_time >= min_time for name in pending_names)
            return is_busy and not (refusing_names or self._is_certain(statuses))

        deadline = loop.time() + REQUEST_TIMEOUT_FACTOR * self._failover_seconds
        tasks = [asyncio.create_task(poll_mirror(name)) for name in names]
        try:
            while pending := [task for task in tasks if not task.done()]:
                if loop.time() >= deadline:
                    if not is_awaiting_disk():
                        break
                    deadline = loop.time() + self._failover_seconds
                done, _ = await asyncio.wait(
                    pending, timeout=deadline - loop.time(), return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    deadline = loop.time()
                    continue
                factor = self._get_wait_factor(statuses, len(refusing_names), needs_all_replies)
                deadline = min(deadline, loop.time() + factor * self._failover_seconds)
        finally:
            for task in tasks:
                task.cancel()
        return dict(statuses), {
            name: errors.get(name) or disk.description or "no reply"
            for name, disk in disks.items()
            if name not in statuses
        }

    def _set_location(self, name: str, location: NodeLocation, replied: Container[str]) -> None:
        """After a reboot, an earlier report from the same machine would look like a second one."""
        if (previous := self._locations.get(name, location)) != location:
            self._locations = {
                other: item
                for other, item in self._locations.items()
                if other in replied or not item.shares_machine(previous)
            }
        self._locations[name] = location

    def _get_wait_factor(
        self, statuses: dict[str, MirrorStatus], refusal_count: int, needs_all_replies: bool
    ) -> float:
        """Return the wait for the remaining replies, in units of `failover_seconds`."""
        if self._is_certain(statuses) and not needs_all_replies:
            return STRAGGLER_WAIT_FACTOR
        if self._is_sufficient(statuses):
            return 1
        if refusal_count and len(statuses) + refusal_count >= self._get_quorums()[-1].majority:
            return SPLIT_VOTE_WAIT_FACTOR
        return REQUEST_TIMEOUT_FACTOR

    async def _copy_best_mirror(self, statuses: dict[str, MirrorStatus]) -> None:
        if not statuses:
            return
        name = max(statuses, key=lambda name: _get_position(statuses[name]))
        if _get_position(statuses[name]) > self._get_own_position():
            await self._copy_log(name, partial(self._read_mirror, name), statuses[name].length)
        if await self._has_confirmed_head(name, statuses):
            self._chain.confirm(statuses[name].confirmed_length)
            await self._chain.save_confirmation()

    def _is_one_restarted_machine(self, statuses: dict[str, MirrorStatus]) -> bool:
        return (
            self._chain.last_epoch > 0
            and not self._get_quorums()[-1].spans_machines
            and not any(status.is_current for status in statuses.values())
        )

    async def _check_announcements(self, announced: list[AnnounceLedger]) -> None:
        for item in announced:
            if item.position and await lacks_position(self._chain, item.position):
                raise ElectionBlockedError(
                    f"a verifier has a later ledger, with the verifiers {', '.join(item.verifiers)}"
                    ". Copy the current run.toml to each node, and restart the nodes"
                )

    async def _copy_added_mirrors(
        self, statuses: dict[str, MirrorStatus], announced: list[AnnounceLedger]
    ) -> None:
        """If all `statuses` are of old or empty disks, further verifiers may be members."""
        if not announced and any(status.is_current for status in statuses.values()):
            return
        addresses = max([self._cluster.verifiers, *(item.verifiers for item in announced)], key=len)
        self._peers.add_verifiers(addresses)
        members = select_members(self._cluster, self._chain.list_memberships()[-1].verifiers)
        for name in get_verifier_addresses(self._peers.cluster):
            if not len(members.verifiers) <= get_verifier_index(name) < len(addresses):
                continue
            try:
                status = await request_mirror_status(self._peers, name)
            except (OSError, RequestError):
                continue
            if status.last_epoch >= self._chain.state.history_id:  # No restore has discarded it.
                await self._copy_best_mirror({name: status})

    async def _read_mirror(self, name: str, start: int) -> Sequence[bytes]:
        try:
            async with asyncio.timeout(self._read_timeout_factor * self._failover_seconds):
                reply = await self._peers.call(name, ReadEntries(start), Entries, LEDGER_CHANNEL)
        except (OSError, RequestError) as error:
            self._read_timeout_factor = min(2 * self._read_timeout_factor, REQUEST_TIMEOUT_FACTOR)
            raise ElectionBlockedError(f"cannot read the ledger of {name}: {error!r}") from None
        self._read_timeout_factor = 1
        return reply.entries

    async def _copy_log(
        self, name: str, read_batch: Callable[[int], Awaitable[Sequence[bytes]]], length: int
    ) -> None:
        start = min(self._chain.confirmed_length, length - 1)
        while start < length:
            try:
                entries = parse_entries(start, await read_batch(start))
            except LogDamagedError as error:
                raise ElectionBlockedError(f"the ledger of {name} is damaged: {error}") from None
            try:
                if not entries or not await self._chain.has_prefix(start, entries[0].previous_hash):
                    raise ElectionBlockedError(f"the ledger of {name} changed during the copy")
                await self._chain.extend(entries)
            except LedgerConflictError as error:
                raise HistoryConflictError(f"{name} and {self._name}: {error}") from None
            await self._chain.save_confirmation()
            start += len(entries)

    async def _has_confirmed_head(self, name: str, statuses: dict[str, MirrorStatus]) -> bool:
        status = statuses[name]
        try:
            return await self._chain.has_prefix(status.confirmed_length, status.confirmed_hash)
        except LedgerConflictError as error:
            histories = await self._describe_histories(statuses, status.confirmed_length)
            raise HistoryConflictError(f"{name} and {self._name}: {error} ({histories})") from None

    async def _describe_histories(self, statuses: dict[str, MirrorStatus], min_length: int) -> str:
        """Name the nodes on each side of a conflict within the first `min_length` records.

        This coordinator may only have copied its side from a mirror.
        """
        agreeing, conflicting = [self._name], []
        for name, status in sorted(statuses.items()):
            label = f"{name} [restored from a backup]" if status.is_restored else name
            length = status.confirmed_length
            try:
                is_prefix = await self._chain.has_prefix(length, status.confirmed_hash)
            except LedgerConflictError:
                conflicting.append(label)
            else:
                if is_prefix and length >= min_length:
                    agreeing.append(label)
        return f"one history is on {', '.join(agreeing)}, and another on {', '.join(conflicting)}"

    async def _check_confirmed_heads(self, statuses: dict[str, MirrorStatus]) -> None:
        if self._chain.length == 0:
            raise ElectionBlockedError(
                "no reachable node has a ledger. A new run needs `stagewise start`, and one that "
                "lost its disks needs `stagewise restore`"
            )
        missing = [self._name] if self._chain.length < self._chain.state.length else []
        for name in statuses:
            if not await self._has_confirmed_head(name, statuses):
                missing.append(name)
        if missing:
            raise self._create_missing_records_error(missing)

    def _create_missing_records_error(self, holder_names: list[str]) -> ElectionBlockedError:
        return ElectionBlockedError(
            f"the best reachable ledger has {self._chain.length} records, and lacks records "
            f"that are confirmed on {', '.join(holder_names)}"
        )

    async def _adopt_shared_log(self) -> int:
        """Copy the shared log if it is the best. Return its length."""
        if (log := self._shared_log) is None:
            return 0
        length = await log.get_length()
        if await _read_position(log, length) > self._get_own_position():
            await self._copy_log("etcd", lambda start: log.read(start, MAX_BATCH_COUNT), length)
        return length

    async def _probe_shared_log(self) -> None:
        """Repeat the first append. An etcd over its quota answers reads, but refuses that."""
        if self._shared_log is not None and self._chain.confirmed_length:
            await self._shared_log.append(0, [(await self._chain.read_entry(0)).data])

    async def _refill_shared_log(self, length: int, may_truncate: bool) -> None:
        """Make the shared log, which has `length` entries, equal to the local log.

        Before the promises, only confirmed entries are added and none is removed.
        """
        if (log := self._shared_log) is None:
            return
        start = await self._find_common_length(log, min(length, self._chain.length))
        if start < length:
            if not may_truncate:
                return
            for entry in await log.read(start, 1):
                await log.truncate(start, entry)
        while start < (self._chain.length if may_truncate else self._chain.confirmed_length):
            self.activity = f"refilling etcd, which has {start:,} of {self._chain.length:,} records"
            entries = await self._chain.read(start)
            if not may_truncate:
                del entries[self._chain.confirmed_length - start :]
            if not await log.append(start, [entry.data for entry in entries]):
                raise ElectionBlockedError(f"another coordinator wrote entry {start} to etcd")
            start += len(entries)

    async def _find_common_length(self, log: Log, max_length: int) -> int:
        """Bisect for the longest common prefix, starting with the usual answer, `max_length`."""
        low, high, length = 0, max_length, max_length
        while low < high:
            own_entry = await self._chain.read_entry(length - 1)
            if await log.read(length - 1, 1) == [own_entry.data]:
                low = length
            else:
                high = length - 1
            length = (low + high + 1) // 2
        return low


def _get_position(status: MirrorStatus) -> tuple[int, int]:
    return status.last_epoch, status.length


async def _read_position(log: Log, length: int) -> tuple[int, int]:
    """Return (last epoch, length). An empty or damaged log has the lowest position."""
    try:
        entries = parse_entries(length - 1, await log.read(length - 1, 1)) if length else []
    except LogDamagedError:
        entries = []
    return (entries[0].epoch, length) if entries else (0, 0)
