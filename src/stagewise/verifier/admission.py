"""Authenticates a worker's connection, gets it enrolled, and hands it to its stage."""

import asyncio
import contextlib
import hmac
from collections import defaultdict
from collections.abc import Awaitable, Mapping

from stagewise import __version__
from stagewise.config import ClusterConfig, RunConfig
from stagewise.exact import KERNEL_VERSION
from stagewise.model.layout import list_smallest_stages
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.eviction_text import format_time
from stagewise.protocol.records import OPERATOR_CHECK, Evidence, Succession, WorkerIdentity
from stagewise.protocol.trusted import Application, LostOwner
from stagewise.protocol.worker import (
    DUPLICATE_KEY_REASON,
    PROTOCOL_VERSION,
    Admission,
    Challenge,
    Hello,
    Join,
    LedgerReceipt,
    Ready,
    Reservation,
    Reserve,
    VerifierAddresses,
    create_join_statement,
    sanitize_label,
)
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.mirror import LedgerMirror
from stagewise.storage.receipts import create_receipt, open_receipt
from stagewise.transport.connection import Connection
from stagewise.transport.host import Host
from stagewise.transport.identity import Credentials, is_signature_valid
from stagewise.transport.invitation import Ticket, open_ticket
from stagewise.transport.peers import get_verifier_addresses, select_members
from stagewise.transport.token_bucket import TokenBucket
from stagewise.verifier.hosting import HostedStage
from stagewise.verifier.ticket_expiry import (
    create_reservation,
    find_lost_enrolment,
    is_ticket_expired,
)

NONCE_SIZE = 16
ADMITTED_MAX_FRAME_BYTES = 8192
JOIN_TIMEOUT_SECONDS = 30.0
# Between `Join` and `Ready`, a new worker allocates its stage and tests its device.
READY_TIMEOUT_SECONDS = 600.0
LOST_OWNER_SECONDS = 90.0
"""Longer than a worker takes between two attempts to reach its owner."""
RECEIPT_INTERVAL_SECONDS = 1.0
# A worker that cannot reach its owner joins other verifiers up to twice a second.
MAX_JOIN_BURST_COUNT, MAX_JOINS_PER_SECOND = 40, 4.0
# A session costs the measurement of the link, a probe, and perhaps a download.
MAX_SESSION_BURST_COUNT, MAX_SESSIONS_PER_SECOND = 20, 0.5
REFUSAL_DELAY_SECONDS = 0.5
INVALID_INVITATION_DETAIL = (
    "The invitation is not valid for this run. Ask the operator for a new one."
)


class Admissions:
    """The entry point for workers. Any verifier enrols a worker, and names its stage's owner."""

    def __init__(
        self,
        host: Host,
        config: RunConfig,
        name: str,
        credentials: Credentials,
        mirror: LedgerMirror,
        stages: Mapping[int, HostedStage],
    ) -> None:
        self._host = host
        self._config = config
        self._name = name
        self._credentials = credentials
        self._mirror = mirror
        self._stages = stages
        self._admitted: dict[int, Connection] = {}
        self._join_buckets = defaultdict[int, TokenBucket](
            lambda: TokenBucket(MAX_JOIN_BURST_COUNT, MAX_JOINS_PER_SECOND)
        )
        self._session_buckets = defaultdict[int, TokenBucket](
            lambda: TokenBucket(MAX_SESSION_BURST_COUNT, MAX_SESSIONS_PER_SECOND)
        )
        self._sent_receipts: dict[Connection, tuple[bytes, bytes]] = {}
        """The public key of each served worker, and the last receipt that it got."""
        self._sent_addresses: dict[int, dict[str, str]] = {}
        """By worker ID, the verifiers that the connection in `_admitted` was told of."""
        self._lost_owners: dict[int, tuple[int, str, float]] = {}
        self.applications: dict[str, Application] = {}
        """By invitation ID, those for which a `Join` waits."""
        self._admitted_applications: dict[int, Application] = {}
        self._oversized_stages = defaultdict[int, dict[int, tuple[int, ...]]](dict)

    def collect_oversized_stages(self, stage_index: int) -> dict[int, tuple[int, ...]]:
        """Return `StageReport.oversized_stages`, and forget the workers that have left."""
        declarations, ledger = self._oversized_stages[stage_index], self._mirror.state
        for worker_id in list(declarations):
            if worker_id not in ledger.eligible_worker_ids[stage_index]:
                del declarations[worker_id]
        return dict(declarations)

    def list_applications(self) -> list[Application]:
        """Return what the coordinator has yet to record. No `Join` waits for a changed name."""
        admitted = map(self._admitted_applications.__getitem__, self.list_admitted_workers())
        state = self._mirror.state
        renamed = [item for item in admitted if state.is_changed_name(item.public_key, item.name)]
        return [*self.applications.values(), *renamed]

    def list_admitted_workers(self) -> list[int]:
        return [key for key, connection in self._admitted.items() if not connection.is_closed]

    def disconnect_workers(self) -> None:
        for connection in self._admitted.values():
            connection.close("the run has ended")

    def list_lost_owners(self) -> list[LostOwner]:
        now = asyncio.get_running_loop().time()
        return [
            LostOwner(worker_id, stage_index, owner, now - join_time)
            for worker_id, (stage_index, owner, join_time) in self._lost_owners.items()
            if now - join_time < LOST_OWNER_SECONDS
        ]

    def accept_connection(self, connection: Connection) -> None:
        """Lead `connection` through `Hello`, `Join` and `Ready`, each exactly once."""
        loop = asyncio.get_running_loop()
        nonce = self._host.random.randbytes(NONCE_SIZE)
        timer = loop.call_later(JOIN_TIMEOUT_SECONDS, connection.close, "the join timed out")
        connection.closed.add_done_callback(lambda _: timer.cancel())
        expected: type[Message] | None = Hello
        identity: WorkerIdentity | None = None
        settings_hash = ""

        async def join(request: Join) -> Admission:
            nonlocal expected, identity, settings_hash, timer
            identity = await self._authenticate_worker(request, nonce)
            if (succession := self._mirror.state.succession) is not None:
                return self._describe_next_phase(succession)
            if identity is None:
                return self._describe_lost_eviction()
            await _enforce_rate_limit(self._join_buckets[identity.worker_id], "joins")
            owner = self._mirror.state.placements[identity.stage_index].owner
            if (
                request.lost_owner == owner
                and identity.worker_id not in self._mirror.state.evictions
            ):
                self._lost_owners[identity.worker_id] = identity.stage_index, owner, loop.time()
            await self._wait_for_new_owner(identity.stage_index, request)
            admission = self._describe_admission(identity)
            settings_hash = self._mirror.state.settings_hash
            is_served = admission.eviction is None and admission.owner == self._name
            if is_served and not connection.is_closed:
                self._check_memory(identity, request)
                self._replace_admitted(identity.worker_id, connection)
                self._sent_addresses[identity.worker_id] = admission.verifiers
                self._admitted_applications[identity.worker_id] = Application(
                    identity.public_key,
                    identity.invitation_id,
                    identity.stage_index,
                    sanitize_label(request.name),
                )
                if request.download_rate is not None:
                    connection.set_pacing_rate(request.download_rate)
                timer.cancel()
                timer = loop.call_later(READY_TIMEOUT_SECONDS, connection.close, "no Ready arrived")
                expected = Ready
            return admission

        def handle_message(message: Message) -> Message | Awaitable[Message]:
            nonlocal expected
            message_type = Join if isinstance(message, Reserve) else type(message)
            is_expected, expected = message_type is expected, None
            if is_expected and isinstance(message, Hello):
                _check_version(message.protocol_version)
                expected = Join
                return Challenge(nonce)
            if is_expected and isinstance(message, Join):
                return join(message)
            if is_expected and isinstance(message, Reserve):
                return self._reserve_ticket(message)
            if is_expected and isinstance(message, Ready) and identity is not None:
                timer.cancel()
                return self._start_serving(identity, connection, message, settings_hash)
            loop.call_soon(connection.close, f"{type(message).__name__} is out of order")
            raise RequestError(
                "unexpected_message", "a worker sends Hello, Join and Ready in order"
            )

        connection.handler = handle_message

    async def send_receipts(self) -> None:
        """Keep the receipts and addresses of the served workers up to date, until cancelled."""
        while True:
            await asyncio.sleep(RECEIPT_INTERVAL_SECONDS)
            self._send_addresses()
            for connection, (public_key, sent_receipt) in list(self._sent_receipts.items()):
                if connection.is_closed:
                    del self._sent_receipts[connection]
                else:
                    self._send_receipt(connection, public_key, sent_receipt)

    def _send_receipt(
        self, connection: Connection, public_key: bytes, sent_receipt: bytes = b""
    ) -> None:
        receipt = create_receipt(self._credentials.receipt_key, self._mirror.state, public_key)
        if receipt != sent_receipt:
            self._sent_receipts[connection] = public_key, receipt
            connection.notify(LedgerReceipt(receipt))

    def _send_addresses(self) -> None:
        """A session can outlast all other verifiers that its admission named."""
        addresses = self.get_member_addresses()
        for worker_id, connection in self._admitted.items():
            if connection in self._sent_receipts and self._sent_addresses[worker_id] != addresses:
                connection.notify(VerifierAddresses(addresses))
                self._sent_addresses[worker_id] = addresses

    def get_member_addresses(self) -> dict[str, str]:
        members = select_members(self._config.cluster, self._mirror.state.verifiers)
        return get_verifier_addresses(members)

    async def _authenticate_worker(self, request: Join, nonce: bytes) -> WorkerIdentity | None:
        """Return None if the run has ended, or if a history that a restore lost evicted the key."""
        statement = create_join_statement(self._name, nonce)
        if not is_signature_valid(request.public_key, statement, request.signature):
            raise RequestError("invalid_signature", "the signature does not match the public key")
        ticket = open_ticket(self._credentials.ticket_keys, request.ticket)
        if ticket is None and not self._credentials.generation:
            raise RequestError("invalid_invitation", INVALID_INVITATION_DETAIL)
        if (position := open_receipt(self._credentials.receipt_key, request.receipt)) is not None:
            owner = ticket or self._mirror.state.workers_by_key.get(request.public_key)
            self._mirror.add_receipt(position, owner.invitation_id if owner else "")
        elif self._credentials.generation and (
            worker := self._mirror.state.workers_by_key.get(request.public_key)
        ):
            await self._mirror.add_unverified_receipt(request.receipt, worker.invitation_id)
        if self._mirror.state.succession:  # So one verifier can redirect workers without a leader.
            return None
        async with asyncio.timeout(JOIN_TIMEOUT_SECONDS):
            await self._mirror.wait_until_current()
            if position is not None:  # The worker's next receipt replaces this one.
                await self._mirror.wait_for_position(position)
            while not self._mirror.state.placements:
                await self._mirror.wait_for_length(self._mirror.state.length + 1)
            if request.public_key in self._mirror.state.revoked_keys:
                return None
            is_expired = ticket is None or self._is_ticket_expired(ticket, request)
            return await self._enrol_worker(ticket, request, is_expired)

    def _is_ticket_expired(self, ticket: Ticket, request: Join | Reserve) -> bool:
        credentials, ledger, public_key = self._credentials, self._mirror.state, request.public_key
        reservation = create_reservation(credentials.receipt_key, ticket, public_key, ledger)
        is_reserved = hmac.compare_digest(reservation, request.reservation)
        receipt = request.receipt if isinstance(request, Join) else b""
        position = find_lost_enrolment(credentials, receipt, public_key, ledger)
        return is_ticket_expired(ticket, position, ledger, self._host.get_unix_time(), is_reserved)

    def _reserve_ticket(self, request: Reserve) -> Reservation:
        """A first one needs no leader, because `Join` repeats the checks, and proves the key.

        A renewal does, because an outdated ledger would replace a valid `request.reservation`.
        """
        ledger = self._mirror.state
        is_current = self._mirror.is_current and self._mirror.has_live_leader
        if request.reservation and (ledger.succession or not is_current):
            raise RequestError("unavailable", "a renewal needs the current ledger")
        if request.public_key in ledger.workers_by_key:
            return Reservation(b"")
        ticket = open_ticket(self._credentials.ticket_keys, request.ticket)
        if (
            ticket is None
            or ticket.invitation_id in ledger.used_invitation_ids
            or self._is_ticket_expired(ticket, request)
        ):
            raise _create_ticket_error(ticket, ledger)
        key = self._credentials.receipt_key
        return Reservation(create_reservation(key, ticket, request.public_key, ledger))

    async def _enrol_worker(
        self, ticket: Ticket | None, request: Join, is_expired: bool
    ) -> WorkerIdentity:
        """An enrolled key uses up the invitation too, unless that key is evicted.

        It needs no `ticket`, because a rotation of the credentials invalidates all of them.
        """
        _check_ledger_continuity(self._mirror.state, request)
        if ticket is not None and not is_expired:
            await self._redeem_ticket(ticket, request)
        if (identity := self._mirror.state.workers_by_key.get(request.public_key)) is not None:
            return identity
        raise _create_ticket_error(ticket, self._mirror.state)

    async def _redeem_ticket(self, ticket: Ticket, request: Join) -> None:
        """Return once the ledger has the invitation as used by any key, or this key as evicted."""
        name = sanitize_label(request.name)
        application = Application(
            request.public_key,
            ticket.invitation_id,
            ticket.stage_index,
            name,
            ticket.trust_unix_time,
        )
        try:
            while _is_pending(application, self._mirror.state):
                self.applications[ticket.invitation_id] = application
                await self._mirror.wait_for_length(self._mirror.state.length + 1)
        finally:
            if self.applications.get(ticket.invitation_id) is application:
                del self.applications[ticket.invitation_id]

    async def _wait_for_new_owner(self, stage_index: int, request: Join) -> None:
        if request.lost_owner in (None, self._name):
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(request.wait_seconds):
                while self._mirror.state.placements[stage_index].owner == request.lost_owner:
                    await self._mirror.wait_for_length(self._mirror.state.length + 1)

    def _describe_admission(self, identity: WorkerIdentity) -> Admission:
        ledger = self._mirror.state
        config = ledger.resolve_config(self._config)
        eviction = ledger.evictions.get(identity.worker_id)
        return Admission(
            worker_id=identity.worker_id,
            stage_index=identity.stage_index,
            owner=ledger.placements[identity.stage_index].owner,
            verifiers=self.get_member_addresses(),
            model=config.model,
            compression=config.compression,
            kernel_version=KERNEL_VERSION,
            eviction=eviction.evidence if eviction else None,
            authority_certificate=self._credentials.authority_certificate,
            run_id=ledger.run_id,
        )

    def _describe_next_phase(self, succession: Succession) -> Admission:
        config = self._config
        verifiers = get_verifier_addresses(ClusterConfig(verifiers=succession.verifiers))
        return Admission(
            0, 0, "", verifiers, config.model, config.compression, None, 0, has_ended=True
        )

    def _describe_lost_eviction(self) -> Admission:
        step, config = self._mirror.state.committed_step_count, self._config
        detail = "this key was evicted before the run was restored from a backup"
        return Admission(
            worker_id=0,
            stage_index=0,
            owner=self._name,
            verifiers={},
            model=config.model,
            compression=config.compression,
            kernel_version=KERNEL_VERSION,
            eviction=Evidence(OPERATOR_CHECK, step, step, 0.0, 0.0, detail),
        )

    def _check_memory(self, identity: WorkerIdentity, request: Join) -> None:
        """A worker that no move can help is admitted, and then exits with its own error."""
        model, declarations = self._mirror.state.model, self._oversized_stages[identity.stage_index]
        indices = set(request.oversized_stages).intersection(range(model.stage_count))
        declarations.pop(identity.worker_id, None)
        if indices and indices.isdisjoint(list_smallest_stages(model)) and not identity.is_pinned:
            declarations[identity.worker_id] = tuple(sorted(indices))
            if identity.stage_index in indices:
                detail = f"stage {identity.stage_index} exceeds this worker's memory"
                raise RequestError("unavailable", f"{detail}, so it waits for a smaller one")

    def _replace_admitted(self, worker_id: int, connection: Connection) -> None:
        """Keep one connection for each worker, so that an identity cannot hoard sockets."""
        if (previous := self._admitted.get(worker_id)) is not None:
            previous.abort(DUPLICATE_KEY_REASON)
            connection.unsolicited_frame_bucket = previous.unsolicited_frame_bucket
        self._admitted[worker_id] = connection
        connection.max_frame_bytes = ADMITTED_MAX_FRAME_BYTES

    async def _start_serving(
        self, identity: WorkerIdentity, connection: Connection, declared: Ready, settings_hash: str
    ) -> Done:
        hosted = self._stages.get(identity.stage_index)
        if hosted is not None:
            async with asyncio.timeout(JOIN_TIMEOUT_SECONDS):
                await hosted.has_finished_loading.wait()
        eligible_ids = self._mirror.state.eligible_worker_ids[identity.stage_index]
        is_eligible = identity.worker_id in eligible_ids
        if hosted is None or hosted.stage is None or not is_eligible or connection.is_closed:
            raise RequestError("unavailable", f"{self._name} does not serve this worker now")
        if settings_hash != self._mirror.state.settings_hash:
            raise RequestError("unavailable", "the settings have changed since the admission")
        await _enforce_rate_limit(self._session_buckets[identity.worker_id], "sessions")
        hosted.stage.workers.add_worker(identity.worker_id, connection, declared)
        # After a restart, the run waits for the receipt of each worker that has contributed.
        self._send_receipt(connection, identity.public_key)
        return Done()


async def _enforce_rate_limit(bucket: TokenBucket, unit: str) -> None:
    """Return without suspending, or refuse after a delay that slows a reconnection loop."""
    if not bucket.take_tokens():
        await asyncio.sleep(REFUSAL_DELAY_SECONDS)
        detail = f"this worker exceeds the limit of {bucket.tokens_per_second:g} {unit} a second"
        raise RequestError("unavailable", detail)


def _create_ticket_error(ticket: Ticket | None, ledger: LedgerState) -> RequestError:
    """Return why `ticket`, which is invalid, revoked, expired or used, enrols no key."""
    if ticket is None:
        return RequestError("invalid_invitation", INVALID_INVITATION_DETAIL)
    if ticket.invitation_id in ledger.revoked_invitation_ids:
        detail = "The operator has revoked this invitation. Ask for a new one."
        return RequestError("invalid_invitation", detail)
    if ticket.invitation_id not in ledger.used_invitation_ids:
        expiry = format_time(ticket.expiry_unix_time or 0)
        detail = f"This invitation expired on {expiry}. Ask the operator for a new one."
        return RequestError("invalid_invitation", detail)
    return RequestError(
        "invitation_used",
        "The invitation was already used with another key. Start the worker "
        "with its original state directory, or ask for a new invitation.",
    )


def _is_pending(application: Application, ledger: LedgerState) -> bool:
    """Return whether the coordinator has yet to append a record for `application`."""
    worker = ledger.workers_by_key.get(application.public_key)
    if worker and worker.worker_id in ledger.evictions:
        return False
    if worker and worker.needs_unpinning(application.invitation_id, application.stage_index):
        return True
    return application.invitation_id not in ledger.used_invitation_ids


def _check_ledger_continuity(ledger: LedgerState, request: Join) -> None:
    """Keep the workers of a run from training it again from step 0 after a loss of all disks."""
    is_known = request.public_key in ledger.workers_by_key
    if request.is_enrolled and not is_known and not ledger.may_lack_enrolments:
        raise RequestError(
            "ledger_lost",
            "the run's ledger has lost this worker's enrolment; the operator must restore the "
            "nodes' disks or a backup",
        )


def _check_version(protocol_version: int) -> None:
    if protocol_version != PROTOCOL_VERSION:
        raise RequestError(
            "version_mismatch",
            f"This run uses protocol {PROTOCOL_VERSION} (stagewise {__version__}), and this worker "
            f"uses protocol {protocol_version}. Install stagewise {__version__}. The worker then "
            "rejoins with the same command, and keeps its credit.",
        )
