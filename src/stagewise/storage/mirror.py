"""A verifier's mirror of the ledger.

A mirror stores what the leader sends, promises epochs, and serves its entries to a coordinator
that lacks them. After a start it is not current: its disk may be empty or an old copy, so its
acknowledgements do not count until a leader has accepted it (see `replication`).
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable

import msgspec

from stagewise.config import RunConfig
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.storage import (
    AppendEntries,
    AppendResult,
    DiskDelay,
    EncodedLedgerState,
    Entries,
    GetDiskDelay,
    GetLedgerState,
    GetMirrorStatus,
    LedgerPosition,
    MirrorStatus,
    ReadEntries,
    RequestPromise,
)
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.chain import Chain
from stagewise.storage.entry import decode_checked, encode_checked, parse_entries
from stagewise.storage.errors import LedgerConflictError, LogDamagedError
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import LocalLog
from stagewise.storage.machines import list_coordinator_hosts
from stagewise.storage.receipts import (
    PRESENTATION_LIFETIME_SECONDS,
    decode_unverified_receipt,
    get_position,
    is_position_required,
    lacks_position,
)
from stagewise.storage.timed_log import HUNG_DISK_FACTOR, TimedLog
from stagewise.transport.host import Host

PROMISE_KEY = "promise"
STALE_EPOCH_CODE = "stale_epoch"

logger = logging.getLogger(__name__)


class Promise(msgspec.Struct, frozen=True):
    """The durable voting state of a mirror."""

    epoch: int = 0
    coordinator: str | None = None
    is_voter: bool = False


class LedgerMirror:
    """Call `open`, then pass every message in `MIRROR_REQUESTS` to `handle_request`."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        local_log: LocalLog,
        location: NodeLocation | None = None,
    ) -> None:
        """Without a `location`, the host in the verifier's address identifies its machine."""
        self.on_change: Callable[[], None] = lambda: None
        """Called after `state` advances, and when the mirror becomes current."""
        self._host = host
        self._location = location
        self._coordinator_hosts = list_coordinator_hosts(config.cluster)
        self._failover_seconds = config.cluster.failover_seconds
        self._log = TimedLog(local_log)
        self._chain = Chain(self._log, lambda record: None)
        self._promise = Promise()
        self._incarnation = host.random.getrandbits(63)
        self._is_current = False
        self._accepted_epoch = 0
        self._is_loaded = self._needs_sync = False
        """After a failed sync, the reloaded log can have entries that are not durable."""
        self._leader: str | None = None
        self._leader_location_hash = ""
        self._leader_contact_time = 0.0
        self._lock = asyncio.Lock()
        self._changed = asyncio.Event()
        self._reported = (0, False)
        self._receipts: dict[tuple[str, int, int], LedgerPosition] = {}
        """By invitation ID, history and epoch, the latest proved position, until it is found."""
        self._presentations: dict[str, tuple[LedgerPosition, float]] = {}
        """By invitation ID, the last receipt and its time, since a leader's last request."""
        self._error: str | None = None
        """Why a request failed, until the mirror has stored all of the leader's entries again."""

    @property
    def state(self) -> LedgerState:
        """The fold of the confirmed records. It never moves backward."""
        return self._chain.state

    @property
    def error(self) -> str | None:
        """Why the mirror cannot follow the ledger, if that is its own fault."""
        return self._error or self._log.describe_delay(HUNG_DISK_FACTOR * self._failover_seconds)

    @property
    def has_live_leader(self) -> bool:
        """Whether the mirror has followed a leader within `failover_seconds`."""
        return self.error is None and self._get_live_leader() is not None

    @property
    def is_current(self) -> bool:
        """Whether `state` has reached that of a leader that a quorum still followed."""
        return self._is_current and self.state.epoch >= self._accepted_epoch

    async def open(self) -> None:
        """Load the log. A damaged log is set aside; an unusable disk is retried on each request."""
        try:
            await self._load_log()
        except OSError as error:
            logger.error("The ledger mirror cannot use its disk: %s", error)
        # The last leader gets one failover period to reconnect before a standby may replace it.
        self._leader = self._promise.coordinator if self._promise.is_voter else None
        self._leader_contact_time = asyncio.get_running_loop().time()

    async def wait_for_length(self, length: int) -> None:
        """Return once `state` includes the first `length` records."""
        while self.state.length < length:
            await self._changed.wait()

    async def wait_until_current(self) -> None:
        """Return once `state` is as recent as that of a leader that a quorum still follows."""
        while not self.is_current:
            await self._changed.wait()

    def add_receipt(self, position: LedgerPosition, invitation_id: str = "") -> None:
        """Report `position`, from a worker's receipt, to coordinators and commands."""
        key = invitation_id, position.history_id, position.epoch
        self._receipts[key] = max(self._receipts.get(key, position), position)
        self._presentations[invitation_id] = position, asyncio.get_running_loop().time()

    async def add_unverified_receipt(self, receipt: bytes, invitation_id: str) -> None:
        """Count `receipt` as presented if the log includes its position. It never stops the run.

        A forgery then gains no more than the presentation of an old receipt.
        """
        position = decode_unverified_receipt(receipt)
        if position is not None and is_position_required(position, self.state):
            with contextlib.suppress(OSError, LogDamagedError):
                if not await lacks_position(self._chain, position):
                    now = asyncio.get_running_loop().time()
                    self._presentations[invitation_id] = get_position(self.state), now

    async def wait_for_position(self, position: LedgerPosition) -> None:
        """Return once `state` includes `position`, or need not include it."""
        while position != get_position(self.state) and is_position_required(position, self.state):
            length = self.state.length
            try:
                if position.length <= length and not await lacks_position(self._chain, position):
                    break
            except (OSError, LogDamagedError) as error:
                raise RequestError("unavailable", "the verifier cannot read its ledger") from error
            await self.wait_for_length(length + 1)
        self._remove_receipts(position)

    def _remove_receipts(self, position: LedgerPosition) -> None:
        self._receipts = {key: item for key, item in self._receipts.items() if item != position}

    async def handle_request(self, message: Message) -> Message:
        """Return the reply to `message`, or raise `RequestError`."""
        if isinstance(message, GetDiskDelay):
            return DiskDelay(self._log.get_delay_seconds())
        async with self._lock:
            try:
                return await self._handle_with_repair(message)
            except LedgerConflictError as error:
                raise self._report_failure("ledger_conflict", error) from None
            except OSError as error:
                self._is_loaded, self._needs_sync = False, True
                raise self._report_failure("disk_error", error) from None
            finally:
                self._report_change()

    async def _handle_with_repair(self, message: Message) -> Message:
        if not self._is_loaded:
            await self._load_log()
        try:
            match message:
                case AppendEntries():
                    return await self._append_entries(message)
                case GetMirrorStatus():
                    return self._get_status()
                case RequestPromise():
                    return await self._grant_promise(message)
                case ReadEntries():
                    entries = await self._chain.read(message.start)
                    return Entries(tuple(entry.data for entry in entries))
                case GetLedgerState():
                    return EncodedLedgerState(msgspec.msgpack.encode(self.state))
        except LogDamagedError as error:
            await self._discard_log(error)
            raise RequestError("ledger_damaged", str(error)) from None
        raise RequestError("unexpected_message", f"a mirror cannot handle {type(message).__name__}")

    async def _load_log(self) -> None:
        try:
            data = await self._chain.log.read_metadata(PROMISE_KEY)
            stored = decode_checked(data, Promise, "the epoch promise") if data else Promise()
            if stored.epoch >= self._promise.epoch:
                self._promise = stored
            await self._chain.load()
        except LogDamagedError as error:
            await self._discard_log(error)
        self._is_loaded = True

    async def _discard_log(self, cause: LogDamagedError) -> None:
        self._promise = msgspec.structs.replace(self._promise, is_voter=False)
        self._incarnation = self._host.random.getrandbits(63)
        self._is_current = False
        await self._chain.discard(cause)

    async def _save_promise(self, promise: Promise) -> None:
        await self._chain.log.write_metadata(PROMISE_KEY, encode_checked(promise), True)
        self._promise = promise

    def _get_live_leader(self) -> str | None:
        silent_seconds = asyncio.get_running_loop().time() - self._leader_contact_time
        return self._leader if silent_seconds < self._failover_seconds else None

    def _get_status(self) -> MirrorStatus:
        min_time = asyncio.get_running_loop().time() - PRESENTATION_LIFETIME_SECONDS
        return MirrorStatus(
            incarnation=self._incarnation,
            promised_epoch=self._promise.epoch,
            live_leader=self._get_live_leader(),
            is_voter=self._promise.is_voter,
            is_current=self._is_current,
            last_epoch=self._chain.last_epoch,
            length=self._chain.length,
            confirmed_length=self.state.length,
            confirmed_hash=self.state.head_hash,
            location=self._location,
            leader_location_hash=self._leader_location_hash,
            receipts=tuple(dict.fromkeys(self._receipts.values())),
            is_restored=self.state.is_restored,
            coordinator_hosts=self._coordinator_hosts,
            worker_positions=tuple(
                (invitation_id, position)
                for invitation_id, (position, time) in self._presentations.items()
                if time >= min_time
            ),
        )

    def _check_epoch(self, epoch: int, min_epoch: int) -> None:
        if epoch < min_epoch:
            detail = f"epoch {self._promise.epoch} is promised to {self._promise.coordinator}"
            raise RequestError(STALE_EPOCH_CODE, f"epoch {epoch} is stale: {detail}")

    async def _grant_promise(self, request: RequestPromise) -> MirrorStatus:
        self._check_epoch(request.epoch, self._promise.epoch + 1)
        if self._get_status().follows_other(request.coordinator, request.location_hash):
            raise RequestError("leader_is_live", f"{self._leader} still leads")
        await self._save_promise(
            Promise(request.epoch, request.coordinator, self._promise.is_voter)
        )
        return self._get_status()

    async def _append_entries(self, request: AppendEntries) -> AppendResult:
        self._check_epoch(request.epoch, self._promise.epoch)
        promise = Promise(request.epoch, request.coordinator, self._promise.is_voter)
        if promise != self._promise or self._needs_sync:
            await self._save_promise(promise)
            self._needs_sync = False
        matched_length, unmatched_receipt = self._chain.confirmed_length, None
        if await self._chain.has_prefix(request.start, request.previous_hash):
            await self._chain.extend(parse_entries(request.start, request.entries))
            matched_length = request.start + len(request.entries)
            self._chain.confirm(min(request.confirmed_length, matched_length))
            self._report_change()
            await self._chain.save_confirmation()
            has_caught_up = matched_length >= max(request.leader_length, self.state.length)
            if has_caught_up:
                unmatched_receipt = await self._check_next_receipt()
            if has_caught_up and request.accepted_incarnation == self._incarnation:
                await self._become_current()
                self._error = None
        if not request.entries:  # No confirmation waits for this reply.
            await self._chain.scrub_when_due()
        self._leader, self._leader_location_hash = request.coordinator, request.location_hash
        self._leader_contact_time = asyncio.get_running_loop().time()
        self._presentations.clear()
        is_accepted = request.accepted_incarnation == self._incarnation
        return AppendResult(
            matched_length,
            self._incarnation,
            self._promise.is_voter,
            self._is_current,
            None if is_accepted else self._location,
            unmatched_receipt,
            () if is_accepted else self._coordinator_hosts,
        )

    async def _check_next_receipt(self) -> LedgerPosition | None:
        """Return the oldest receipt if the log lacks it. Checking one bounds an append's delay."""
        if not self._receipts:
            return None
        key = next(iter(self._receipts))
        position = self._receipts[key] = self._receipts.pop(key)
        if await lacks_position(self._chain, position):
            return position
        self._remove_receipts(position)
        return None

    async def _become_current(self) -> None:
        if not self._is_current:
            # This also syncs an entry that a killed predecessor wrote and did not sync.
            await self._save_promise(msgspec.structs.replace(self._promise, is_voter=True))
            self._is_current, self._accepted_epoch = True, self._promise.epoch

    def _report_change(self) -> None:
        if self._reported != (self.state.length, self._is_current):
            self._reported = (self.state.length, self._is_current)
            self._changed.set()
            self._changed.clear()
            self.on_change()

    def _report_failure(self, code: str, error: Exception) -> RequestError:
        if str(error) != self._error:
            self._error = str(error)
            logger.error("The ledger mirror refuses a request: %s", error)
        return RequestError(code, str(error))
