"""The leader's side of the ledger, for one epoch.

An entry goes to the local log, the shared log and all mirrors, concurrently unless
`Quorum.needs_leader_first`. It is confirmed when the first two and a quorum of current mirrors have
synced it. One task a mirror sends entries, confirmations and heartbeats.

A restarted mirror may have lost a promise to a newer leader along with its disk. It therefore
becomes current only after a quorum has accepted messages of this epoch that were sent after the
restart was seen: if a newer leader exists, that quorum includes a mirror that knows of it.

An epoch counts each verifier at one location. A verifier that has moved needs a new epoch, and
counts only after the others have stored its `Epoch`, because its predecessor may still run.
"""

import asyncio
import contextlib
import copy
import math
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import TypeVar

from stagewise.config import ClusterConfig
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import Record
from stagewise.protocol.storage import AppendEntries, AppendResult
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.chain import Chain
from stagewise.storage.disk_probe import PROBE_FACTOR, DiskProbe
from stagewise.storage.election import ElectionResult
from stagewise.storage.entry import Entry, create_entry
from stagewise.storage.errors import LeadershipLostError, RecordError, StorageError
from stagewise.storage.log import MAX_BATCH_BYTES, Log
from stagewise.storage.mirror import STALE_EPOCH_CODE
from stagewise.storage.quorum import LEDGER_CHANNEL, Quorum, create_quorums, has_moved, list_members
from stagewise.storage.receipts import lacks_position
from stagewise.storage.record_rules import validate_record
from stagewise.storage.timed_log import HUNG_DISK_FACTOR, TimedLog
from stagewise.storage.witnesses import GRACE_FACTOR, Witnesses
from stagewise.transport.peers import Peers

Result = TypeVar("Result")

HEARTBEAT_FACTOR = 0.25
RETRY_FACTOR = 0.1
STEP_DOWN_FACTOR = 2.5
"""The intervals of heartbeats and retries, and the time without a majority or without etcd after
which a leader steps down for a standby; all in units of `failover_seconds`."""
ETCD_CHECK_FACTOR = 2.5
"""The interval at which an idle leader checks etcd, in the same units."""
LEASE_FACTOR = 0.9
"""A mirror promises no epoch for `failover_seconds` after a request. Clocks differ in rate."""

MAX_POSTPONEMENT_SECONDS = 600.0
REPEATED_MOVE_ERROR = "it has rebooted or moved again"
"""A verifier that keeps rebooting ends open attempts at most once in this time."""


@dataclass
class _Follower:
    """The leader's view of one mirror."""

    name: str
    disk: DiskProbe
    next_index: int
    reply_time: float
    incarnation: int | None
    """The last incarnation seen."""
    is_accepted: bool
    """Whether `incarnation` may become current."""
    min_peer_length: int
    """A reply counts toward the acceptance only if its mirror has this many entries."""
    request_time: float = -math.inf
    """When the last request that the mirror has answered was sent."""
    lapse_length: int = 0
    """The length of the leader's log when the mirror last answered after its lease had expired."""
    is_voter: bool = False
    is_current: bool = False
    coordinator_hosts: tuple[str, ...] = ()
    matched_length: int = 0
    sent_confirmed_length: int = 0
    acknowledged_round: int = -1
    restart_round: int = 0
    restart_time: float = 0.0
    error: str | None = None
    has_conflict: bool = False

    def has_entry(self, index: int) -> bool:
        return self.is_current and self.matched_length > index


class Replicator:
    """Appends and replicates until it stops. A stopped replicator never writes again."""

    def __init__(
        self,
        cluster: ClusterConfig,
        name: str,
        peers: Peers,
        chain: Chain,
        shared_log: Log | None,
        election: ElectionResult,
        quorums: list[Quorum],
        witnesses: Witnesses,
        local_log: TimedLog,
        has_open_attempts: Callable[[], bool],
        move_times: dict[str, float],
    ) -> None:
        """All `quorums` confirm the first record, and the last one confirms the others.

        `move_times` has by verifier when an epoch last recorded its move, and is updated.
        """
        self._loop = asyncio.get_running_loop()
        self.stopped: asyncio.Future[Exception] = self._loop.create_future()
        """Resolves to the cause."""
        self.new_locations: dict[str, NodeLocation] = {}
        """By name, that of a verifier whose move has ended the epoch."""
        self._has_open_attempts = has_open_attempts
        self._name = name
        self._peers = peers
        self._chain = chain
        self._local_log = local_log
        self._shared_log = shared_log
        self._epoch, self._first_index = election.epoch, chain.length
        self._quorums = quorums
        self._elector_names = set(list_members(create_quorums(cluster, chain.list_memberships())))
        """Added verifiers elect no newer leader by themselves until their `Epoch` is confirmed."""
        self._witnesses = witnesses
        self._location_hash = witnesses.location.compute_hash()
        self._failover_seconds = cluster.failover_seconds
        self._has_standby = len(cluster.coordinators) > 1
        self._last_entry: Entry | None = None
        self.pending_records: dict[asyncio.Task, Record] = {}
        """Of the unfinished appends, including those that are in no log yet."""
        self._round = 0
        """Increases when a restart is seen, which orders messages relative to that restart."""
        self._shared_log_error: str | None = None
        self._shared_failure_count = 0
        self._shared_append_time: float | None = None
        self._standby_faults: list[str] = []
        self._append_lock = asyncio.Lock()
        self._work_available = asyncio.Event()
        self._reply_received = asyncio.Event()
        self._tasks: dict[asyncio.Task, None] = {}
        locations = {name: item for quorum in quorums for name, item in quorum.locations.items()}
        for removed in (locations.keys() - quorums[-1].names) & election.locations.keys():
            locations[removed] = election.locations[removed]
        self._locations = locations
        moved_names = [name for name in locations if has_moved(quorums, name, locations[name])]
        move_times.update(dict.fromkeys(moved_names, self._loop.time()))
        self._move_times = move_times
        self._followers = [
            _Follower(
                mirror_name,
                DiskProbe(peers, mirror_name, cluster.failover_seconds),
                next_index=chain.length,
                reply_time=self._loop.time(),
                incarnation=election.incarnations.get(mirror_name),
                is_accepted=mirror_name in election.incarnations and mirror_name not in moved_names,
                min_peer_length=chain.length + 1 if mirror_name in moved_names else 0,
            )
            for mirror_name in list_members(quorums)
        ]
        for follower in self._followers:
            self._start_task(self._run_follower(follower))
        witnesses.is_leading = True
        self._start_task(self._scrub_log())
        self._start_task(self._probe_disks())
        self._start_task(self._consult_witnesses())
        if shared_log is not None:
            self._start_task(self._check_shared_log())
        if self._has_standby:
            self._start_task(self._check_standbys())
            self._start_task(self._monitor_leadership())

    async def append(self, record: Record) -> None:
        """Return once `record` is confirmed. Cancelling the caller does not cancel the append."""
        if not self.stopped.done():
            task = self._start_task(self._append_exclusively(record))
            self.pending_records[task] = record
            task.add_done_callback(self.pending_records.pop)
            await asyncio.wait([task])
            if not task.cancelled() and task.exception() is None:
                return
            if not task.cancelled() and isinstance(error := task.exception(), RecordError):
                raise error
        raise await self.wait_until_stopped()

    async def wait_for_recovery(self) -> bool:
        """Wait until etcd answers and no stall has a known cause. Return whether it stalled."""
        failure_count, has_stalled = self._shared_failure_count, bool(self.get_stall_cause())
        if self._shared_log is not None and not self.stopped.done():
            await asyncio.wait([self._start_task(self._probe_shared_log(self._shared_log))])
        while not self.stopped.done():
            if self.get_stall_cause() is None:
                return has_stalled or self._shared_failure_count > failure_count
            has_stalled = True
            await asyncio.sleep(RETRY_FACTOR * self._failover_seconds)
        raise await self.wait_until_stopped()

    async def wait_until_stopped(self) -> Exception:
        """Return the exception that reports the end of the epoch."""
        cause = await asyncio.shield(self.stopped)
        if isinstance(cause, StorageError | OSError):
            return LeadershipLostError(f"{self._name} no longer leads epoch {self._epoch}: {cause}")
        return cause

    def stop(self, cause: Exception) -> None:
        """Cancel all tasks. Only the first call has an effect."""
        if not self.stopped.done():
            self.stopped.set_result(cause)
            self._witnesses.is_leading = False
            for task in self._tasks:
                task.cancel()

    def get_stall_cause(self) -> str | None:
        """Return why no record can be confirmed now, if that is the case."""
        if self._shared_log_error is not None:
            return self._shared_log_error
        min_time = self._loop.time() - self._failover_seconds
        if self._shared_append_time is not None and self._shared_append_time < min_time:
            return "etcd has not stored the last record yet"
        return next(filter(None, map(self._describe_shortage, self._quorums)), None)

    def _describe_shortage(self, quorum: Quorum) -> str | None:
        followers = self._get_members(quorum)
        problems = {
            follower.name: f"{follower.name}: {problem}"
            for follower in followers
            if (problem := self._describe_problem(follower))
        }
        ready_names = set(quorum.names).difference(problems)
        if quorum.can_confirm(ready_names):
            return None
        cause = f"the ledger needs {quorum.majority} mirrors and has {len(ready_names)}"
        if len(ready_names) >= quorum.majority:
            cause = "the ledger needs mirrors on two machines, and has them on only one"
        replies = {item.name: item for item in followers if not self._describe_failure(item)}
        if any(not item.is_accepted for item in replies.values()):
            cause = quorum.describe_uncertainty(replies) or cause
        return f"{cause} ({'; '.join(problems.values())})"

    def has_lease(self) -> bool:
        """Return whether the confirmed records are all that anyone can have reported.

        Once a quorum has no live leader, it can elect another, and a command can report the last
        entry. So a lease that expires while an entry is unconfirmed returns only with that entry.
        """
        return not self.stopped.done() and self._has_majority(
            lambda follower: (
                follower.is_current
                and not self._is_lease_expired(follower)
                and follower.lapse_length <= self._chain.state.length
            )
        )

    def _is_lease_expired(self, follower: _Follower) -> bool:
        return follower.request_time < self._loop.time() - LEASE_FACTOR * self._failover_seconds

    def list_conflicts(self) -> tuple[str, ...]:
        conflicts = (
            f"ledger conflict with {item.name}: {item.error}"
            for item in self._followers
            if item.has_conflict
        )
        return (*conflicts, *self._standby_faults)

    def describe_postponement(self, name: str) -> str | None:
        """Return why the verifier `name` is ignored, or None if `_postpone_move` spares it."""
        if any(item.name == name and item.error == REPEATED_MOVE_ERROR for item in self._followers):
            minutes = MAX_POSTPONEMENT_SECONDS / 60
            return f"{name} rejoins within {minutes:.0f} minutes, because {REPEATED_MOVE_ERROR}"
        return None

    def _describe_problem(self, follower: _Follower) -> str | None:
        return self._describe_failure(follower) or (None if follower.is_current else "catching up")

    def _describe_failure(self, follower: _Follower) -> str | None:
        is_silent = self._loop.time() - follower.reply_time > self._failover_seconds
        if is_silent:
            return follower.error or follower.disk.description or "no reply"
        return follower.error or self._witnesses.describe_run_file_conflict(follower)

    def _start_task(self, coroutine: Coroutine[None, None, None]) -> asyncio.Task:
        task = asyncio.create_task(coroutine)
        self._tasks[task] = None
        task.add_done_callback(self._finish_task)
        return task

    def _finish_task(self, task: asyncio.Task) -> None:
        del self._tasks[task]
        error = None if task.cancelled() else task.exception()
        if isinstance(error, Exception) and not isinstance(error, RecordError):
            self.stop(error)

    async def _append_exclusively(self, record: Record) -> None:
        async with self._append_lock:
            # The `Epoch` record follows adopted entries that only its own majority confirms.
            if self._last_entry is not None:
                validate_record(self._chain.state, record)
            entry = create_entry(self._chain.length, self._epoch, self._chain.head_hash, record)
            if len(entry.data) > MAX_BATCH_BYTES:
                raise RecordError(f"a record of {len(entry.data)} bytes exceeds {MAX_BATCH_BYTES}")
            try:
                await self._replicate_entry(entry)
            except (StorageError, OSError) as error:
                # Stop before the lock is released, so that no other entry gets the same index.
                self.stop(error)
                raise

    async def _replicate_entry(self, entry: Entry) -> None:
        shared_append = None
        if self._shared_log is not None:
            shared_append = self._start_task(self._append_to_shared_log(self._shared_log, entry))
            if self._last_entry is None:
                # An `Epoch` that etcd lacks would outrank what is confirmed with etcd as a witness.
                await shared_append
        if any(quorum.needs_leader_first() for quorum in self._quorums):
            await self._chain.extend([entry])
        self._last_entry = entry
        _notify_waiters(self._work_available)
        await self._chain.extend([entry])
        if shared_append is not None:
            await shared_append
        while not self._has_majority(lambda item: item.has_entry(entry.index)):
            await self._reply_received.wait()
        del self._quorums[:-1]
        self._elector_names = set(self._quorums[-1].names)
        await self._chain.confirm_durably(entry.index + 1)
        _notify_waiters(self._work_available)
        await self._chain.save_confirmation()

    def _get_members(self, quorum: Quorum) -> list[_Follower]:
        return [follower for follower in self._followers if follower.name in quorum.locations]

    def _get_electing_quorums(self) -> list[Quorum]:
        return [quorum for quorum in self._quorums if self._elector_names.issuperset(quorum.names)]

    def _has_majority(self, condition: Callable[[_Follower], bool]) -> bool:
        names = {follower.name for follower in self._followers if condition(follower)}
        return all(quorum.can_confirm(names) for quorum in self._quorums)

    async def _append_to_shared_log(self, log: Log, entry: Entry) -> None:
        if not await self._retry_shared_request(lambda: log.append(entry.index, [entry.data])):
            raise LeadershipLostError(f"index {entry.index} is not the first free index in etcd")

    async def _probe_shared_log(self, log: Log) -> None:
        """Without appends, nothing else notices that etcd is unreachable."""
        async with self._append_lock:
            await self._retry_shared_request(lambda: log.read(self._chain.length - 1, 1))

    async def _retry_shared_request(self, send_request: Callable[[], Awaitable[Result]]) -> Result:
        self._shared_append_time = self._loop.time()
        while True:
            try:
                result = await send_request()
                break
            except OSError as error:
                self._shared_log_error = str(error)
                self._shared_failure_count += 1
                await asyncio.sleep(RETRY_FACTOR * self._failover_seconds)
        self._shared_log_error = self._shared_append_time = None
        return result

    async def _scrub_log(self) -> None:
        while True:
            await asyncio.sleep(HEARTBEAT_FACTOR * self._failover_seconds)
            await self._chain.scrub_when_due()

    async def _probe_disks(self) -> None:
        """A mirror replies to `AppendEntries` after its sync, and no heartbeat overtakes that."""
        interval_seconds = PROBE_FACTOR * self._failover_seconds
        while True:
            await asyncio.sleep(interval_seconds)
            max_time = self._loop.time() - interval_seconds
            late = (
                item
                for item in self._followers
                if item.reply_time < max_time and not (item.error or self._is_released(item))
            )
            await asyncio.gather(*(item.disk.request_delay() for item in late))

    async def _check_shared_log(self) -> None:
        """Without appends, nothing else notices an emptied etcd. The next election refills it."""
        while True:
            length = self._get_length()
            await asyncio.sleep(ETCD_CHECK_FACTOR * self._failover_seconds)
            is_idle = length == self._get_length()
            if is_idle and await self._witnesses.has_etcd_confirmed_head() is False:
                raise LeadershipLostError("etcd lacks the last confirmed record")

    async def _check_standbys(self) -> None:
        while True:
            await asyncio.sleep(self._failover_seconds)
            self._standby_faults = await self._witnesses.find_standby_faults()

    async def _consult_witnesses(self) -> None:
        """Accept each restarted mirror for which the other mirrors' replies remain too few."""
        while True:
            await asyncio.sleep(HEARTBEAT_FACTOR * self._failover_seconds)
            max_time = self._loop.time() - GRACE_FACTOR * self._failover_seconds
            for follower in self._followers:
                is_pending = follower.incarnation is not None and not follower.is_accepted
                if is_pending and follower.error is None and follower.restart_time <= max_time:
                    await self._accept_with_witnesses(follower)

    async def _accept_with_witnesses(self, follower: _Follower) -> None:
        incarnation, quorums = follower.incarnation, self._get_electing_quorums()
        replies = {
            name: copy.copy(item) for name, item in self._select_later_replies(follower).items()
        }
        others = await self._witnesses.poll_coordinators()
        for name, status in others.items():
            if max(status.candidacy_epoch, status.confirmed_epoch) > self._epoch:
                raise LeadershipLostError(f"{name} knows of a later epoch")
        is_safe = await self._witnesses.rule_out_loss(quorums, replies, others)
        if self._may_hide_replacement(follower, replies):
            is_safe &= self._witnesses.include_every_leader(others)
        needs_receipts = not is_safe and await self._witnesses.rule_out_loss(
            quorums, replies, others, has_receipts=True
        )
        if follower.is_accepted or follower.incarnation != incarnation:
            return
        if needs_receipts:  # Workers present theirs only while the verifiers have no leader.
            raise LeadershipLostError("only receipts can show that its machine is not replaced")
        if is_safe:
            follower.is_accepted = True
            _notify_waiters(self._work_available)

    async def _monitor_leadership(self) -> None:
        def has_replied(follower: _Follower) -> bool:
            return max(follower.reply_time, follower.disk.busy_time) >= min_time

        while True:
            await asyncio.sleep(HEARTBEAT_FACTOR * self._failover_seconds)
            min_time = self._loop.time() - STEP_DOWN_FACTOR * self._failover_seconds
            if self._shared_append_time is not None and self._shared_append_time < min_time:
                raise LeadershipLostError(self._shared_log_error or "etcd does not reply")
            if delay := self._local_log.describe_delay(HUNG_DISK_FACTOR * self._failover_seconds):
                raise LeadershipLostError(delay)
            if not self._has_majority(has_replied):
                raise LeadershipLostError(self.get_stall_cause())

    def _is_released(self, follower: _Follower) -> bool:
        """Return whether a removed verifier is silent, or knows that its removal is confirmed."""
        if any(follower.name in quorum.locations for quorum in self._quorums):
            return False
        known_length = min(follower.sent_confirmed_length, follower.matched_length)
        return follower.error is not None or known_length > self._first_index

    async def _run_follower(self, follower: _Follower) -> None:
        while not self._is_released(follower):
            request, round_number = await self._create_request(follower), self._round
            request_time = self._loop.time()
            try:
                result = await self._peers.call(
                    follower.name, request, AppendResult, LEDGER_CHANNEL
                )
            except (OSError, RequestError) as error:
                if isinstance(error, RequestError) and error.code == STALE_EPOCH_CODE:
                    raise LeadershipLostError(f"{follower.name} replied that {error}") from None
                follower.error = str(error)
                follower.has_conflict = (
                    isinstance(error, RequestError) and error.code == "ledger_conflict"
                )
                await asyncio.sleep(RETRY_FACTOR * self._failover_seconds)
                continue
            receipt = result.unmatched_receipt
            if receipt is not None and await lacks_position(self._chain, receipt):
                raise LeadershipLostError("a worker has a receipt for a record that its log lacks")
            if self._postpone_move(follower, result):
                await asyncio.sleep(RETRY_FACTOR * self._failover_seconds)
                continue
            follower.sent_confirmed_length = request.confirmed_length
            if self._is_lease_expired(follower):
                follower.lapse_length = self._get_length()
            follower.request_time = request_time
            self._process_result(follower, result, round_number)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(HEARTBEAT_FACTOR * self._failover_seconds):
                    while not self._has_work(follower, request):
                        await self._work_available.wait()

    def _get_length(self) -> int:
        return self._last_entry.index + 1 if self._last_entry else self._chain.length

    def _has_work(self, follower: _Follower, last_request: AppendEntries) -> bool:
        return (
            follower.next_index < self._get_length()
            or follower.sent_confirmed_length < self._chain.state.length
            or follower.acknowledged_round < self._round
            or (follower.is_accepted and last_request.accepted_incarnation != follower.incarnation)
        )

    async def _create_request(self, follower: _Follower) -> AppendEntries:
        start, last_entry = follower.next_index, self._last_entry
        head_hash = last_entry.hash if last_entry else self._chain.head_hash
        if last_entry is not None and start == last_entry.index:
            entries = [last_entry]
        else:
            entries = await self._chain.read(start)
        return AppendEntries(
            epoch=self._epoch,
            coordinator=self._name,
            start=start,
            previous_hash=entries[0].previous_hash if entries else head_hash,
            entries=tuple(entry.data for entry in entries),
            confirmed_length=self._chain.state.length,
            leader_length=self._get_length(),
            accepted_incarnation=follower.incarnation if follower.is_accepted else None,
            location_hash=self._location_hash,
        )

    def _process_result(self, follower: _Follower, result: AppendResult, round_number: int) -> None:
        if result.incarnation != follower.incarnation:
            self._check_location(follower.name, result.location)
            self._round += 1
            follower.incarnation = result.incarnation
            follower.is_accepted = result.is_current and not follower.min_peer_length
            follower.restart_round, follower.restart_time = self._round, self._loop.time()
            _notify_waiters(self._work_available)
        follower.next_index = follower.matched_length = result.matched_length
        follower.is_voter, follower.coordinator_hosts = result.is_voter, result.coordinator_hosts
        follower.is_current = result.is_current and follower.is_accepted
        follower.acknowledged_round, follower.has_conflict = round_number, False
        follower.reply_time, follower.error = self._loop.time(), None
        follower.disk.description = None
        for other in self._followers:
            if not other.is_accepted and self._can_accept(other):
                other.is_accepted = True
                _notify_waiters(self._work_available)
        _notify_waiters(self._reply_received)

    def _postpone_move(self, follower: _Follower, result: AppendResult) -> bool:
        """Ignore a verifier that keeps rebooting, because each epoch ends the open attempts."""
        end_time = self._move_times.get(follower.name, -math.inf) + MAX_POSTPONEMENT_SECONDS
        if (
            result.location in (None, self._locations[follower.name])
            or self._loop.time() > end_time
        ):
            return False
        follower.error = REPEATED_MOVE_ERROR
        return (
            self._has_open_attempts()
            and self.get_stall_cause() is None
            and self._tolerates_machine_loss(follower.name)
        )

    def _tolerates_machine_loss(self, postponed_name: str) -> bool:
        """Return whether a quorum outlasts the loss of any one machine during a postponement.

        After such a loss, `postponed_name` can rejoin only with a witness. A sole coordinator that
        shares no machine with a verifier remains one.
        """
        names = {item.name for item in self._followers if not self._describe_problem(item)}
        is_separate = self._witnesses.get_status().colocated_verifiers == ()
        if is_separate and self._witnesses.include_every_leader({}):
            names.add(postponed_name)
        return all(
            quorum.can_confirm(names - domain)
            for quorum in self._quorums
            for domain in quorum.list_failure_domains()
        )

    def _check_location(self, name: str, location: NodeLocation | None) -> None:
        if location is not None and location != self._locations[name]:
            self.new_locations[name] = location
            raise LeadershipLostError(f"the next epoch records that {name} has rebooted or moved")

    def _select_later_replies(self, follower: _Follower) -> dict[str, _Follower]:
        """Return, by name, the mirrors that have followed this epoch since `follower` restarted."""
        return {
            other.name: other
            for other in self._followers
            if other.acknowledged_round >= follower.restart_round
            and other.matched_length >= follower.min_peer_length
            and not self._witnesses.describe_run_file_conflict(other)
        }

    def _can_accept(self, follower: _Follower) -> bool:
        if follower.incarnation is None:
            return False
        replies = self._select_later_replies(follower)
        quorums = self._get_electing_quorums()
        is_certain = all(quorum.is_certain(quorum.select_replies(replies)) for quorum in quorums)
        return is_certain and not self._may_hide_replacement(follower, replies)

    def _may_hide_replacement(self, follower: _Follower, replies: dict[str, _Follower]) -> bool:
        """The election has required outside evidence for the incarnations that it saw."""
        return follower.restart_round > 0 and any(
            quorum.may_hide_replacement(quorum.select_replies(replies))
            for quorum in self._get_electing_quorums()
        )


def _notify_waiters(event: asyncio.Event) -> None:
    event.set()
    event.clear()
