"""A coordinator's access to the ledger: follow it, take the lead, and append.

    while True:
        await ledger.acquire_leadership()
        # Run `ledger.run_replication()` beside the code that calls `ledger.append(record)`,
        # until either raises `LeadershipLostError`.

The mirrors on the verifiers decide what is confirmed and who leads. The coordinator's own log and
etcd are further copies, so either may be empty, old or damaged at any start.
"""

import asyncio
import logging
from collections.abc import Callable, Collection, Sequence

import msgspec
from msgspec.structs import replace

from stagewise.config import RunConfig
from stagewise.data.errors import DataError
from stagewise.data.version import check_data_version
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.data_records import DataVersion
from stagewise.protocol.records import AnyRecord, Epoch, Genesis, Record
from stagewise.protocol.storage import (
    AnnounceLedger,
    EncodedLedgerState,
    GetCoordinatorStatus,
    GetLedgerState,
    LedgerPosition,
)
from stagewise.protocol.topology import NodeLocation, Topology
from stagewise.storage.announcements import Announcements
from stagewise.storage.chain import Chain
from stagewise.storage.election import (
    Election,
    ElectionBlockedError,
    ElectionResult,
    HistoryConflictError,
    MissingReceiptsError,
    RecordsLostError,
)
from stagewise.storage.entry import create_entry
from stagewise.storage.errors import LeadershipLostError, LogDamagedError, SettingsConflictError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import LocalLog, Log
from stagewise.storage.machines import ConfiguredLocator, Locator, Membership, update_locations
from stagewise.storage.membership import find_new_members
from stagewise.storage.quorum import create_quorums
from stagewise.storage.receipts import is_other_restore, lacks_position
from stagewise.storage.replication import Replicator
from stagewise.storage.settings import check_file_settings
from stagewise.storage.timed_log import HUNG_DISK_FACTOR, TimedLog
from stagewise.storage.witnesses import Witnesses
from stagewise.transport.host import Host
from stagewise.transport.peers import Peers, merge_members, remove_verifiers, select_members

POLL_FACTOR = 0.125
"""The mean interval of a standby's polls, in units of `failover_seconds`."""

logger = logging.getLogger(__name__)


class Ledger:
    """The caller owns `peers` and both logs, and closes them."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        name: str,
        peers: Peers,
        local_log: LocalLog,
        shared_log: Log | None = None,
        data_version: DataVersion | None = None,
        locator: Locator | None = None,
        needs_receipts: bool = True,
    ) -> None:
        """`needs_receipts` is false if the workers and the operator share the nodes' one disk."""
        self.on_record: Callable[[AnyRecord], None] = lambda record: None
        """Called for each record that is confirmed after the local log was loaded, on a standby
        too. `state` already includes the record."""
        self.has_open_attempts: Callable[[], bool] = lambda: False
        """Whether a new epoch would discard work."""
        self._host = host
        self._config = config
        self._name = name
        self._peers = peers
        self._shared_log = shared_log
        self._data_version = data_version
        self._needs_receipts = needs_receipts
        self._log = TimedLog(local_log)
        self._chain = Chain(self._log, lambda record: self.on_record(record))
        locator = locator or ConfiguredLocator(config.cluster, name)
        self._witnesses = Witnesses(config.cluster, name, peers, self._chain, shared_log, locator)
        self._announcements = Announcements()
        self._replicator: Replicator | None = None
        self._election: Election | None = None
        self._election_stall_cause: str | None = None
        self._election_error: ElectionBlockedError | None = None
        self._next_members: tuple[str, ...] = ()
        self._change_epoch = 0
        """The epoch that was ended for `_next_members`."""
        self._next_locations: dict[str, NodeLocation] = {}
        self._move_times: dict[str, float] = {}
        self._genesis: Genesis | None = None
        self._reported_position: LedgerPosition | None = None
        self._is_loaded = False
        self._damage: LogDamagedError | None = None

    @property
    def state(self) -> LedgerState:
        """The fold of the confirmed records. It never moves backward."""
        return self._chain.state

    @property
    def stall_cause(self) -> str | None:
        """Why the ledger accepts no record. None on a standby that sees a live leader."""
        if delay := self._log.describe_delay(self._config.cluster.failover_seconds):
            return f"{self._name}: {delay}"
        if self._replicator is not None and not self._replicator.stopped.done():
            return self._replicator.get_stall_cause()
        return (self._election and self._election.activity) or self._election_stall_cause

    def has_conflict(self) -> bool:
        """Return whether another node's log contradicts `state`, which blocks the election."""
        return isinstance(self._election_error, HistoryConflictError)

    def awaits_receipts(self) -> bool:
        return isinstance(self._election_error, MissingReceiptsError)

    def has_lease(self) -> bool:
        """Return whether this coordinator leads, and cannot have been replaced unknowingly."""
        return self._replicator is not None and self._replicator.has_lease()

    def list_conflicts(self) -> tuple[str, ...]:
        """Describe each node that contradicts this leader, and each standby whose disk hangs."""
        return self._replicator.list_conflicts() if self._replicator else ()

    def describe_postponement(self, name: str) -> str | None:
        return self._replicator.describe_postponement(name) if self._replicator else None

    def list_pending_records(self) -> list[Record]:
        """Return the records on this node that are not in `state`, but may still be confirmed."""
        appends = self._replicator.pending_records.values() if self._replicator else ()
        return [*self._chain.list_unconfirmed_records(), *appends]

    async def handle_request(self, message: Message) -> Message:
        """Return the reply to another node's or a command's `message`, or raise `RequestError`."""
        if isinstance(message, GetCoordinatorStatus):
            delay = self._log.describe_delay(
                HUNG_DISK_FACTOR * self._config.cluster.failover_seconds
            )
            status = self._witnesses.get_status()
            return replace(status, disk_error=delay, lacks_lease=not self.has_lease())
        if isinstance(message, GetLedgerState):
            return EncodedLedgerState(msgspec.msgpack.encode(self.state))
        if isinstance(message, AnnounceLedger):
            await self._receive_announcement(message)
            return Done()
        raise RequestError("unexpected_message", f"a ledger cannot handle {type(message).__name__}")

    async def acquire_leadership(self) -> None:
        """Follow the ledger until this coordinator is elected and its `Epoch` is confirmed.

        Raises `DataError`, on a standby too, as soon as the ledger shows that the run has other
        data than `data_version`, and `SettingsConflictError` likewise for the settings.
        """
        while True:
            self._step_down()
            result = await self._wait_for_election()
            try:
                await self._begin_epoch(result)
                # The epoch also confirms earlier records, which the election could not apply.
                self._check_run_file()
            except LeadershipLostError as error:
                self._set_stall_cause(str(error))
                await self._sleep_between_rounds()
            except (asyncio.CancelledError, DataError, SettingsConflictError):
                self._step_down()
                raise
            else:
                logger.info("%s leads epoch %d", self._name, result.epoch)
                return

    async def store_genesis(self, genesis: Genesis) -> None:
        """Make `genesis` the first record of an empty log, and return once a record is durable.

        A concurrent `acquire_leadership` writes it, because writes to the log must be serial.
        Raises `RecordsLostError` if the workers have shown that the run had a later ledger.
        """
        if isinstance(self._election_error, RecordsLostError):
            raise self._election_error
        self._genesis = genesis
        while not self.state.length:
            await self._sleep_between_rounds()

    async def append(self, record: Record) -> None:
        """Return once `record` is confirmed and in `state`. Concurrent calls run in order.

        Raises `RecordError` without any effect, or `LeadershipLostError`, after which the next
        leader may or may not confirm the record. Waits for as long as `stall_cause` is set.
        """
        await self._get_replicator().append(record)

    async def wait_for_recovery(self) -> bool:
        """Wait until no known fault would delay `append`, and return whether one had to end.

        Raises `LeadershipLostError`.
        """
        return await self._get_replicator().wait_for_recovery()

    async def run_replication(self) -> None:
        """Lead until `LeadershipLostError`. Cancelling this call gives up the lead."""
        replicator = self._get_replicator()
        adding = asyncio.create_task(self._add_configured_verifiers())
        try:
            raise await replicator.wait_until_stopped()
        finally:
            adding.cancel()
            replicator.stop(LeadershipLostError("it stepped down"))

    async def add_verifiers(self, verifiers: Sequence[str]) -> str | None:
        """End this epoch if new `verifiers` answer, so that the next one has them.

        Return why the first of the others cannot be added.
        """
        addition = await find_new_members(self._host, self._peers, self.state.verifiers, verifiers)
        if len(addition.members) > len(self.state.verifiers) and self._replicator is not None:
            self._next_locations = addition.locations
            self._change_members(addition.members)
        return addition.refusal

    def remove_verifiers(self, names: Collection[str]) -> None:
        """End this epoch, so that the next one lacks `names`. Raises `LeadershipLostError`."""
        self._change_members(remove_verifiers(self.state.verifiers, names))

    def _change_members(self, members: tuple[str, ...]) -> None:
        self._get_replicator().stop(LeadershipLostError("the next epoch changes the verifiers"))
        self._next_members, self._change_epoch = members, self._chain.last_epoch

    async def check_reported_position(self, position: LedgerPosition) -> bool:
        """Return whether the log has `position`, which the operator has seen. If not, step down."""
        if is_other_restore(position, self.state) or not await lacks_position(
            self._chain, position
        ):
            if self._election is not None:
                self._election.add_operator_position(position)
            return True
        self._reported_position = max(self._reported_position or position, position)
        if self._replicator is not None:
            self._replicator.stop(LeadershipLostError("its log lacks a record that was reported"))
        return False

    async def _receive_announcement(self, announcement: AnnounceLedger) -> None:
        self._announcements.add_announcement(announcement)
        replicator, position = self._replicator, announcement.position
        is_unknown = announcement in self._announcements.list_unknown(self.state.verifiers)
        if is_unknown and replicator and position and await lacks_position(self._chain, position):
            replicator.stop(LeadershipLostError("a verifier has a record that its log lacks"))

    async def _add_configured_verifiers(self) -> None:
        while await self.add_verifiers(self._config.cluster.verifiers):
            await asyncio.sleep(self._config.cluster.failover_seconds)

    async def _begin_epoch(self, election: ElectionResult) -> None:
        if self._chain.last_epoch > self._change_epoch:
            self._next_members = ()  # Another leader has reported that no change is pending.
        cluster, memberships = self._config.cluster, self._chain.list_memberships()
        members = select_members(
            cluster, merge_members(memberships[-1].verifiers, self._next_members)
        )
        locations = update_locations(memberships[-1], members, election.locations)
        topology = Topology(
            locations,
            self._witnesses.coordinator_hosts,
            election.etcd_addresses,
            self._witnesses.location.compute_hash(),
        )
        quorums = create_quorums(cluster, [*memberships, Membership(members.verifiers, topology)])
        self._next_members = ()
        self._peers.add_verifiers(members.verifiers)
        context = (cluster, self._name, self._peers, self._chain, self._shared_log)
        self._replicator = Replicator(
            *context,
            election,
            quorums,
            self._witnesses,
            self._log,
            lambda: self.has_open_attempts(),
            self._move_times,
        )
        data = self._data_version
        await self.append(
            Epoch(
                election.epoch,
                self._name,
                data=data if data and data.supersedes(self.state.data) else None,
                verifiers=members.verifiers,
                topology=topology,
            )
        )

    def _check_run_file(self) -> None:
        check_data_version(self.state.data, self._data_version)
        if self.state.length:
            check_file_settings(self.state.model, self.state.settings, self._config)

    def _get_replicator(self) -> Replicator:
        if self._replicator is None:
            raise LeadershipLostError(f"{self._name} does not lead")
        return self._replicator

    def _step_down(self) -> None:
        if self._replicator is not None:
            self._replicator.stop(LeadershipLostError("it stepped down"))
            if isinstance(cause := self._replicator.stopped.result(), LogDamagedError):
                self._damage = cause
            self._next_locations |= self._replicator.new_locations
        self._replicator, self._is_loaded = None, False

    async def _wait_for_election(self) -> ElectionResult:
        context = (self._config.cluster, self._name, self._peers, self._chain, self._shared_log)
        election = Election(
            self._host,
            *context,
            self._witnesses,
            self._next_locations,
            self._announcements,
            self._needs_receipts,
        )
        self._election, self._next_locations = election, {}
        while True:
            try:
                await self._load_chain()
                await self._chain.scrub_when_due()
                self._check_run_file()
                result = await election.run_round(self._reported_position)
                self._set_stall_cause(None)
                if result is not None:
                    return result
                self._next_members = ()
            except ElectionBlockedError as error:
                self._set_stall_cause(str(error))
                self._election_error = error
            except LogDamagedError as error:
                self._damage = error
            except OSError as error:
                self._is_loaded = False
                self._set_stall_cause(str(error))
            await self._sleep_between_rounds()

    async def _load_chain(self) -> None:
        if self._damage is not None:
            await self._chain.discard(self._damage)
            self._damage = None
        if not self._is_loaded:
            await self._chain.load()
            await self._witnesses.load_status()
            self._is_loaded = True
        if self._genesis is not None and not self.state.length:
            await self._chain.extend([create_entry(0, 0, "", self._genesis)])

    async def _sleep_between_rounds(self) -> None:
        # The jitter separates candidates that split the promises.
        mean_seconds = POLL_FACTOR * self._config.cluster.failover_seconds
        await asyncio.sleep(mean_seconds * self._host.random.uniform(0.5, 1.5))

    def _set_stall_cause(self, cause: str | None) -> None:
        if cause is not None and cause != self._election_stall_cause:
            logger.warning("%s cannot lead: %s", self._name, cause)
        self._election_stall_cause, self._election_error = cause, None
        if self._election is not None:
            self._election.activity = None
