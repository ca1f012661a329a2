"""The coordinator node: stands by, leads when it can, and answers the operator."""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable, Iterator

from msgspec.structs import asdict, replace

from stagewise.config import RunConfig
from stagewise.coordinator.command_order import CommandOrder
from stagewise.coordinator.copy_check import CopyCheck
from stagewise.coordinator.deferred_records import RecordCheck
from stagewise.coordinator.leader import Leader
from stagewise.coordinator.pending_changes import describe_pending_changes
from stagewise.coordinator.public_text import create_public_status
from stagewise.coordinator.rollback import check_checkpoint_copies
from stagewise.coordinator.status import create_run_status
from stagewise.data.errors import DataError
from stagewise.data.sampler import Sampler
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.invitations import RecordInvitations
from stagewise.protocol.records import (
    OPERATOR_CHECK,
    BaselineWaiver,
    CheckpointPin,
    EvictionDecision,
    Evidence,
    Genesis,
    InvitationBatch,
    Pause,
    Record,
    Revocation,
    Rollback,
    Settings,
)
from stagewise.protocol.status import (
    AddVerifiers,
    Applied,
    ChangeSettings,
    EndRun,
    EvictWorker,
    GetStatus,
    RemoveVerifiers,
    RepeatEviction,
    RequestRollback,
    RevokeInvitations,
    RunStatus,
    SetPaused,
    SetPinned,
    Stall,
    StartRun,
    VerifiersAdded,
    WaiveBaselines,
)
from stagewise.protocol.storage import GetCoordinatorStatus, GetLedgerState, LedgerPosition
from stagewise.storage.election import RecordsLostError
from stagewise.storage.errors import LeadershipLostError, RecordError, RunEndedError, StorageError
from stagewise.storage.ledger import Ledger
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import LocalLog, Log
from stagewise.storage.machines import Locator
from stagewise.storage.receipts import get_operator_position
from stagewise.storage.settings import is_change_ignored, select_latest_config
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host
from stagewise.transport.peers import (
    Peers,
    get_node_addresses,
    get_verifier_addresses,
    get_verifier_index,
    select_members,
)

LEASE_POLL_COUNT, LEASE_POLL_SECONDS = 100, 0.1

logger = logging.getLogger(__name__)

EPOCH_POLL_SECONDS = 0.1
LEASE_TIMEOUT_SECONDS = 1.0
ELECTION_TIMEOUT_SECONDS = 4.0
"""How long a command waits for the election that its receipt has unblocked."""
RESTART_DELAY_FACTOR = 2
"""After an exception, a standby has this many times `failover_seconds` to take the lead."""

WithdrawableRequest = ChangeSettings | RequestRollback | RemoveVerifiers | EndRun
"""The requests that are dropped once their connection is closed."""


class Coordinator:
    """Create it, then await `run`. `get_status` may be called at any time."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        name: str,
        sampler: Sampler,
        local_log: LocalLog,
        shared_log: Log | None = None,
        locator: Locator | None = None,
        needs_receipts: bool = True,
    ) -> None:
        self._host = host
        self._config = config
        self._name = name
        self._sampler = sampler
        self._peers = Peers(host, config.cluster)
        self._ledger = Ledger(
            host,
            config,
            name,
            self._peers,
            local_log,
            shared_log,
            sampler.version,
            locator,
            needs_receipts,
        )
        self._leader: Leader | None = None
        self._command_order = CommandOrder()
        self._invitation_lock = asyncio.Lock()
        self._open_requests: dict[asyncio.Future[Message], tuple[Connection, Message]] = {}
        """The operator's requests, by their unfinished handlers."""

    @property
    def ledger_length(self) -> int:
        """The number of confirmed records. During `on_record`, that record is the last one."""
        return self._ledger.state.length

    async def run(
        self,
        *,
        on_record: Callable[[Record], None] | None = None,
        listen_address: str | None = None,
    ) -> None:
        """Run until cancelled. `on_record` gets each confirmed record that this node appends."""
        if on_record is not None:
            self._ledger.on_record = on_record
        address = listen_address or get_node_addresses(self._config.cluster)[self._name]
        listener = await self._host.network.listen(address, self._accept_connection)
        try:
            while True:
                await self._ledger.acquire_leadership()
                logger.info("leading in epoch %d", self._ledger.state.epoch)
                cluster = select_members(self._config.cluster, self._ledger.state.verifiers)
                config = replace(self._config, cluster=cluster)
                self._sampler.follow_periods(self._ledger.state.data_periods)
                self._leader = Leader(self._host, config, self._ledger, self._peers, self._sampler)
                self._command_order.begin_term()
                delay_seconds = 0.0
                try:
                    await self._leader.run()
                except* LeadershipLostError as errors:
                    logger.warning("no longer leading: %s", errors.exceptions[0])
                except* DataError as errors:
                    raise errors.exceptions[0] from None
                except* Exception as errors:
                    if errors.subgroup(_is_permanent_error):
                        raise
                    context = {"message": "A task failed, and ends the term", "exception": errors}
                    asyncio.get_running_loop().call_exception_handler(context)
                    delay_seconds = RESTART_DELAY_FACTOR * cluster.failover_seconds
                self._leader.deferred_records.close()
                self._leader = None
                if delay_seconds:
                    await asyncio.sleep(delay_seconds)
        finally:
            listener.close()
            self._peers.close()

    def get_status(self) -> RunStatus | None:
        """Return the status of the run, or None while another coordinator leads it."""
        state, leader = self._ledger.state, self._leader
        config = select_latest_config(state.settings, self._config)
        unix_time = self._host.get_unix_time()
        if leader is None:
            if self._ledger.stall_cause is None:
                return None
            stalls = [Stall(None, self._ledger.stall_cause)]
            status = create_run_status(state, config, "stalled", unix_time, stalls)
            return replace(status, is_current=False, pending_changes=self._list_pending_changes())
        if leader.find_file_shortage():
            config = state.resolve_config(config)
        run_state = leader.get_run_state()
        stalls = leader.find_stalls() if run_state in ("starting", "stalled", "diverged") else []
        reports = [leader.get_stage_report(index) for index in range(len(state.stages))]
        change, now = leader.deferred_records.last_change, asyncio.get_running_loop().time()
        reload_cause, is_stalled = None, run_state == "stalled"
        if (
            change
            and is_stalled
            and change.explains_stalls(stalls, reports, state.attempt_count, now)
        ):
            run_state = "reloading"
            (reload_cause,) = describe_pending_changes([change.record], state)
        is_rejoining = change is not None and change.are_workers_rejoining(now)
        status = create_run_status(
            state, config, run_state, unix_time, stalls, reports, is_rejoining
        )
        warnings = (*self._ledger.list_conflicts(), *leader.list_faults(), *status.warnings)
        warnings += tuple(self._sampler.list_warnings())
        if run_state in ("paused", "finished") and (cause := self._ledger.stall_cause):
            warnings += (f"the ledger cannot confirm records: {cause}",)
        if is_change_ignored(self._config, state.settings):
            warnings += (
                f"the run file of {self._name} has changes to outdated settings, which do not "
                "apply. Use `stagewise configure`",
            )
        return replace(
            status,
            warnings=warnings,
            reload_cause=reload_cause,
            has_pending_settings=leader.has_pending_settings(),
            is_current=self._ledger.has_lease(),
            leader_unix_time=leader.start_unix_time,
            pending_changes=self._list_pending_changes(),
        )

    def get_other_leader(self) -> str | None:
        """Return the coordinator of the last known epoch, unless that is this one."""
        leader_name = self._ledger.state.leader
        return None if leader_name == self._name else leader_name

    def get_public_status(self) -> RunStatus | None:
        """Return the status for the dashboard, without addresses, credentials and paths."""
        status = self.get_status()
        return status and create_public_status(status, self._peers.cluster)

    def _list_pending_changes(self) -> tuple[str, ...]:
        """The ledger lists a record whose append has begun, even if its request is withdrawn."""
        requests = [
            request
            for connection, request in self._open_requests.values()
            if not (connection.is_closed and isinstance(request, WithdrawableRequest))
        ]
        records = self._ledger.list_pending_records()
        return describe_pending_changes([*records, *requests], self._ledger.state)

    def _accept_connection(self, connection: Connection) -> None:
        get_number = functools.cache(self._command_order.assign_number)

        def handle_in_order(message: Message) -> Message | Awaitable[Message]:
            if isinstance(message, GetCoordinatorStatus):
                return self._ledger.handle_request(message)
            if not isinstance(message, GetStatus):
                self._command_order.admit_request(get_number(), message)
            if isinstance(result := self._handle_operator(connection, message), Message):
                return result
            handler = asyncio.ensure_future(result)
            self._open_requests[handler] = (connection, message)
            handler.add_done_callback(self._open_requests.pop)
            handler.add_done_callback(lambda _: get_number())
            return handler

        # A coordinator can append any record, so commands may also run from its bundle.
        if (connection.peer_name or "").startswith(("operator", "coordinator-")):
            connection.handler = handle_in_order
        elif (connection.peer_name or "").startswith("verifier-"):
            connection.handler = self._ledger.handle_request
        else:
            connection.close("a coordinator accepts only the operator and trusted nodes")

    async def _read_current_state(self, request: GetLedgerState) -> Message:
        """A replaced leader must not answer before its successor."""
        for _ in range(LEASE_POLL_COUNT):
            if self._ledger.has_lease():
                return await self._ledger.handle_request(request)
            await asyncio.sleep(LEASE_POLL_SECONDS)
        raise RequestError("not_leader", f"{self._name} may have been replaced")

    def _handle_operator(
        self, connection: Connection, message: Message
    ) -> Message | Awaitable[Message]:
        if isinstance(message, GetStatus):
            return self._report_status(message.reported_position)
        if isinstance(message, StartRun):
            return self._start_run(message)
        if isinstance(message, GetLedgerState) and message.min_length is not None:
            if self._ledger.state.length < message.min_length or self._ledger.has_conflict():
                raise RequestError("not_leader", f"{self._name} lacks {message.min_length} records")
            return self._ledger.handle_request(message)
        if self._leader is None:
            cause = self._ledger.awaits_receipts() and self._ledger.stall_cause
            raise RequestError("not_leader", cause or f"{self._name} does not lead the run")
        if isinstance(message, GetLedgerState):
            return self._read_current_state(message)
        if isinstance(message, SetPaused):
            return self._append_record(Pause(message.is_paused))
        if isinstance(message, WaiveBaselines):
            return self._append_record(BaselineWaiver(message.step, message.stage_indices))
        if isinstance(message, ChangeSettings):
            return _change_settings(self._leader, connection, message)
        if isinstance(message, RequestRollback):
            return self._roll_back_run(self._leader, connection, message.step_count)
        if isinstance(message, SetPinned):
            return self._set_pin(self._leader, CheckpointPin(message.step_count, message.is_pinned))
        if isinstance(message, EndRun):
            return self._end_run(self._leader, connection, message)
        if isinstance(message, AddVerifiers):
            return self._add_verifiers(message.verifiers)
        if isinstance(message, RemoveVerifiers):
            return self._remove_verifiers(self._leader, connection, message.names)
        if isinstance(message, EvictWorker):
            return _evict_worker(self._leader, self._ledger.state, message)
        if isinstance(message, RecordInvitations):
            return self._record_invitations(message.batch)
        if isinstance(message, RevokeInvitations):
            return self._append_record(Revocation(**asdict(message)))
        raise RequestError("unexpected_message", f"a coordinator does not accept {type(message)}")

    async def _report_status(self, reported_position: LedgerPosition | None) -> RunStatus:
        """Under load, a leader's lease can lapse until the next replies of the mirrors."""
        is_complete = None if reported_position else True
        with contextlib.suppress(OSError, StorageError):  # Includes the timeout.
            async with asyncio.timeout(LEASE_TIMEOUT_SECONDS) as timeout:
                if reported_position is not None:
                    is_complete = await self._ledger.check_reported_position(reported_position)
                    if is_complete and self._ledger.awaits_receipts():
                        now = asyncio.get_running_loop().time()
                        timeout.reschedule(now + ELECTION_TIMEOUT_SECONDS)
                        while self._leader is None:
                            await asyncio.sleep(EPOCH_POLL_SECONDS)
                while self._leader is not None and not self._ledger.has_lease():
                    await asyncio.sleep(EPOCH_POLL_SECONDS)
        if self._ledger.has_conflict():  # The command then reads the verifiers' history instead.
            raise RequestError("not_leader", str(self._ledger.stall_cause))
        if (status := self.get_status()) is None:
            raise RequestError("not_leader", f"{self._name} does not lead the run")
        if is_complete and status.is_current:
            return replace(status, ledger_position=get_operator_position(self._ledger.state))
        return replace(status, is_current=False) if is_complete is False else status

    async def _start_run(self, request: StartRun) -> Done:
        with _convert_ledger_errors():
            await self._ledger.store_genesis(
                Genesis(request.run_id, self._config.model, request.inheritance)
            )
        return Done()

    async def _add_verifiers(self, verifiers: tuple[str, ...]) -> VerifiersAdded:
        state = self._ledger.state
        epoch, previous_count = state.epoch, len(state.verifiers)
        if cause := await self._ledger.add_verifiers(verifiers):
            raise RequestError("refused", cause)
        while len(state.verifiers) < len(verifiers):
            if state.epoch > epoch:
                raise RequestError("refused", "the leader has changed. Repeat the command.")
            await asyncio.sleep(EPOCH_POLL_SECONDS)
        names = get_verifier_addresses(replace(self._config.cluster, verifiers=verifiers))
        return VerifiersAdded(
            tuple(name for name in names if get_verifier_index(name) >= previous_count)
        )

    async def _remove_verifiers(
        self, leader: Leader, connection: Connection, requested: tuple[str, ...]
    ) -> Done:
        """An interrupted command closes `connection`, which returns the stages."""
        state, epoch = self._ledger.state, self._ledger.state.epoch

        def list_remaining_names() -> list[str]:
            members = get_verifier_addresses(select_members(self._config.cluster, state.verifiers))
            return [name for name in requested if name in members]

        if not (names := list_remaining_names()):
            return Done()
        with _convert_ledger_errors():
            await leader.check_removal(names)
            leader.drained_names.update(names)
            copy_check = CopyCheck(self._peers, state)
            try:
                while leader is self._leader and not connection.is_closed:
                    if leader.is_drained(+leader.drained_names, copy_check):
                        await leader.check_removal(+leader.drained_names)
                        if leader is self._leader and leader.is_drained(names, copy_check):
                            self._ledger.remove_verifiers(names)
                            break
                    await asyncio.sleep(EPOCH_POLL_SECONDS)
            finally:
                copy_check.close()
                leader.drained_names.subtract(names)
        while list_remaining_names():
            if state.epoch > epoch or connection.is_closed:
                raise RequestError("refused", "the leader has changed. Repeat the command.")
            await asyncio.sleep(EPOCH_POLL_SECONDS)
        return Done()

    async def _roll_back_run(
        self, leader: Leader, connection: Connection, step_count: int
    ) -> Applied:
        """Check the target twice, because the open attempts can take minutes to end."""

        async def check_target() -> None:
            await check_checkpoint_copies(self._peers, self._ledger.state, step_count)

        with _convert_ledger_errors():
            await check_target()
        record = Rollback(step_count, self._host.get_unix_time())
        return await _append_between_attempts(leader, connection, record, check_record=check_target)

    async def _end_run(self, leader: Leader, connection: Connection, request: EndRun) -> Applied:
        """This check and the next are no record rules, because ledgers of 0.6.0 break them."""
        allowed_ids = request.succession.run_id, request.replaced_run_id

        async def check_successor() -> None:
            if (current := self._ledger.state.succession) and current.run_id not in allowed_ids:
                raise RunEndedError(current.run_id)

        record = request.succession
        return await _append_between_attempts(leader, connection, record, None, check_successor)

    async def _record_invitations(self, batch: InvitationBatch) -> Done:
        """Check afterwards, because a `Succession` may be ahead of `batch` in the queue."""
        with _convert_ledger_errors():
            async with self._invitation_lock:  # Concurrent commands send each other's batches.
                if not self._ledger.state.invitation_batches.keys() & batch.invitation_ids[:1]:
                    await self._ledger.append(batch)
            if succession := self._ledger.state.succession:
                raise RunEndedError(succession.run_id)
        return Done()

    async def _set_pin(self, leader: Leader, record: CheckpointPin) -> Done:
        """Check the copies after the record, because the retention could delete them meanwhile."""
        state, step_count = self._ledger.state, record.step_count
        is_new = record.is_pinned and step_count not in (0, *state.pinned_steps)
        if is_new and (shortage := leader.find_pin_shortage()):
            raise RequestError("refused", shortage)
        await self._append_record(record)
        if record.is_pinned and step_count in state.get_retained_stages():
            try:
                await check_checkpoint_copies(self._peers, state, step_count, False)
            except RecordError as error:
                raise RequestError("refused", f"the pin is recorded, but {error}") from error
        return Done()

    async def _append_record(self, record: Record) -> Done:
        with _convert_ledger_errors():
            await self._ledger.append(record)
        return Done()


def _is_permanent_error(error: BaseException) -> bool:
    return isinstance(error, StorageError) and not isinstance(error, RecordError)


async def _evict_worker(leader: Leader, state: LedgerState, request: EvictWorker) -> Done:
    step = state.committed_step_count
    evidence = Evidence(OPERATOR_CHECK, step, step, 0.0, 0.0, request.reason)
    if isinstance(request, RepeatEviction):
        evidence = request.evidence
    if request.worker_id not in state.carried_evictions:
        with _convert_ledger_errors():
            await leader.strikes.record_evictions([EvictionDecision(request.worker_id, evidence)])
    return Done()


async def _change_settings(
    leader: Leader, connection: Connection, request: ChangeSettings
) -> Applied:
    with _convert_ledger_errors():
        await leader.check_settings(request.values)
    record = Settings(request.values, applies_retention=True)
    return await _append_between_attempts(leader, connection, record, request.base_revision)


async def _append_between_attempts(
    leader: Leader,
    connection: Connection,
    record: Record,
    base_revision: int | None = None,
    check_record: RecordCheck | None = None,
) -> Applied:
    """A command that the operator interrupts closes `connection`, which withdraws `record`
    unless its append has begun."""
    with _convert_ledger_errors():
        return Applied(
            await leader.deferred_records.submit_record(
                record, lambda: connection.is_closed, base_revision, check_record
            )
        )


@contextlib.contextmanager
def _convert_ledger_errors() -> Iterator[None]:
    try:
        yield
    except (RecordError, RecordsLostError) as error:
        raise RequestError("refused", str(error)) from error
    except LeadershipLostError as error:
        raise RequestError("not_leader", str(error)) from error
