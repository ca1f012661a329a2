"""The operator's requests to the leading coordinator."""

import asyncio
import contextlib
import time
from pathlib import Path
from typing import cast

import msgspec

from stagewise.config import RunConfig
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.ledger.ledger_copies import call_with_idle_timeout
from stagewise.deployment.ledger.reported_position import (
    read_reported_position,
    store_reported_position,
)
from stagewise.deployment.ledger.stored_status import read_stored_status
from stagewise.deployment.phases.predecessor import (
    lock_succession,
    read_inheritance,
    read_predecessor,
)
from stagewise.deployment.phases.successor import store_start_marker
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.files import replace_file
from stagewise.protocol.base import Done, Message, RequestError
from stagewise.protocol.status import (
    AddVerifiers,
    ChangeRequest,
    ChangeSettings,
    EndRun,
    EvictWorker,
    GetStatus,
    RemoveVerifiers,
    RequestRollback,
    RevokeInvitations,
    RunStatus,
    SetPaused,
    SetPinned,
    Stall,
    StartRun,
)
from stagewise.protocol.storage import EncodedLedgerState, GetLedgerState, LedgerPosition
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.receipts import EMPTY_POSITION
from stagewise.transport.connection import Reply
from stagewise.transport.peers import Peers, get_coordinator_addresses
from stagewise.transport.system import create_host

REQUEST_TIMEOUT_SECONDS = 60.0
CHANGE_TIMEOUT_SECONDS = 3600.0
STATUS_TIMEOUT_SECONDS = 5.0
FIRST_EPOCH_TIMEOUT_SECONDS = 30.0
START_RETRY_SECONDS = 0.25
PENDING_START = b"pending\n"
"""The content of `new_run_marker` while the ledger may be on only one coordinator's disk."""
OLD_CREDENTIALS_CAUSE = "still needs the credentials"
"""Part of the error of a dial after a rotation, of which `Peers` keeps only the text."""
UNKNOWN_OUTCOME = (
    "The change may still take effect. Repeat the command, or wait a minute for its connections "
    "to expire. Its outcome is then certain once `stagewise status` has a current answer from a "
    "leader, with no pending change."
)


class RefusalError(DeploymentError):
    """A coordinator has refused the request."""


class NoLeaderError(DeploymentError):
    """No coordinator accepted a request."""

    def __init__(self, causes: dict[str, str], is_stopped: bool, advice: str = "") -> None:
        details = self.details = "; ".join(f"{name}: {cause}" for name, cause in causes.items())
        # A standby that takes the lead during a command does not get its change.
        summary = "no leader has confirmed the change" if advice else "no coordinator leads the run"
        super().__init__(f"{summary} ({details}){advice and '. '}{advice}")
        self.is_stopped = is_stopped
        """Whether every connection failed, as opposed to a timeout or the reply of a standby."""


def call_leader(
    run_directory: RunDirectory,
    request: Message,
    reply_type: type[Reply],
    timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    config: RunConfig | None = None,
) -> Reply:
    """Send `request` to all coordinators at once, and return the reply of the one that leads."""
    run_directory.refuse_backup()
    cluster = (config or run_directory.read_config()).cluster
    credentials = run_directory.load_any_credentials()
    if not credentials.name.startswith((OPERATOR_NAME, "coordinator")):
        raise DeploymentError(
            f"the credentials of {OPERATOR_NAME} or of a coordinator are required, and "
            f"{run_directory.path} has those of {credentials.name}."
        )
    host = create_host(run_directory.path, credentials)
    names = list(get_coordinator_addresses(cluster))
    if run_directory.is_stopped_local_run():
        raise NoLeaderError(dict.fromkeys(names, f"not running from {run_directory.path}"), True)
    peers = Peers(host, cluster)
    position = read_reported_position(run_directory)
    is_change = isinstance(
        request,
        EvictWorker
        | RevokeInvitations
        | ChangeSettings
        | RequestRollback
        | AddVerifiers
        | SetPinned
        | RemoveVerifiers
        | EndRun,
    )
    if request == GetStatus():
        request = GetStatus(position)
    try:
        reply = asyncio.run(
            _call_coordinators(peers, names, request, reply_type, timeout_seconds, position)
        )
    except KeyboardInterrupt:
        if isinstance(request, EvictWorker | RevokeInvitations | SetPaused):
            raise DeploymentError(f"interrupted. {UNKNOWN_OUTCOME}") from None
        raise
    has_epoch = not isinstance(request, StartRun)
    if isinstance(reply, RunStatus):
        has_epoch = reply.epoch > 0
        if reply.ledger_position is not None and request == GetStatus(position):
            store_reported_position(run_directory, reply.ledger_position)
    elif is_change:
        with contextlib.suppress(DeploymentError):  # Stores the position after the change.
            call_leader(run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS, config)
    if has_epoch and run_directory.new_run_marker.exists():
        with contextlib.suppress(OSError):  # The directory may be a read-only archive.
            run_directory.mark_started()
    return reply


def present_receipt(run_directory: RunDirectory, allows_outdated: bool) -> None:
    """Unblock an election that waits for receipts. `allows_outdated` does so without one."""
    request = GetStatus(EMPTY_POSITION if allows_outdated else None)
    with contextlib.suppress(NoLeaderError):
        call_leader(run_directory, request, RunStatus, STATUS_TIMEOUT_SECONDS)


def wait_for_leader(run_directory: RunDirectory, allows_outdated: bool) -> None:
    """Wait for the election after a start, and until the leader has applied its run file.

    If no coordinator starts or the election fails, the caller's next request reports the cause.
    """
    deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
    while True:
        present_receipt(run_directory, allows_outdated)
        is_late = time.monotonic() >= deadline
        try:
            status = call_leader(run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS)
        except NoLeaderError as error:
            if is_late or (error.is_stopped and run_directory.is_local_run()):
                return
        else:
            if status.has_pending_settings and is_late:
                raise DeploymentError(
                    "the leader has not applied the settings of its run file, which wait for the "
                    "verifiers. See `stagewise status`, and repeat the command."
                )
            needs_operator = any("--allow-outdated" in stall.cause for stall in status.stalls)
            is_ready = status.is_current and not status.has_pending_settings
            if is_ready or is_late or (needs_operator and not allows_outdated):
                return
        time.sleep(START_RETRY_SECONDS)


def request_leader_state(
    run_directory: RunDirectory,
    timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    min_length: int | None = None,
) -> LedgerState:
    """Return a state that has every record that the leader has confirmed. It needs no verifier.

    With `min_length`, return that of any coordinator with that many records, which may be outdated.
    """
    request = GetLedgerState(min_length)
    reply = call_leader(run_directory, request, EncodedLedgerState, timeout_seconds)
    return msgspec.msgpack.decode(reply.data, type=LedgerState)


def request_change(run_directory: RunDirectory, request: Message, reply_type: type[Reply]) -> Reply:
    """Like `call_leader`, for a request that waits until no attempt is open."""
    try:
        return call_leader(run_directory, request, reply_type, CHANGE_TIMEOUT_SECONDS)
    except KeyboardInterrupt:
        raise DeploymentError(f"interrupted. {UNKNOWN_OUTCOME}") from None


def start_run(run_directory: RunDirectory, allows_outdated: bool = False) -> bool:
    """Have the coordinators create the ledger, which they never do by themselves.

    To a node, the loss of every disk looks the same as the first start. Return whether the
    verifiers have confirmed the ledger. Until a command has seen that, this one can be repeated.
    """
    config = run_directory.read_config()
    if not run_directory.new_run_marker.exists():
        raise DeploymentError(
            f"{run_directory.path} is a bundle, or its run has already started. Nodes that restart "
            "continue the run by themselves. After the loss of every disk, use `stagewise restore`."
        )
    run_id = run_directory.load_any_credentials().run_id
    deadline = time.monotonic() + REQUEST_TIMEOUT_SECONDS
    while True:
        try:
            with lock_succession(predecessor := read_predecessor(run_directory)):
                # `--abandon-phase` can succeed between two requests.
                request = StartRun(run_id, read_inheritance(run_directory, allows_outdated))
                call_leader(run_directory, request, Done, config=config)
                if predecessor:  # `--abandon-phase` does not know the copies of `run_directory`.
                    store_start_marker(RunDirectory(Path(predecessor.directory)), run_id)
                replace_file(run_directory.new_run_marker, PENDING_START)
            break
        except NoLeaderError as error:
            if time.monotonic() >= deadline:
                raise DeploymentError(f"{error}. Start one, and repeat the command.") from error
            time.sleep(START_RETRY_SECONDS)
    deadline = time.monotonic() + FIRST_EPOCH_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(NoLeaderError):
            if call_leader(run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS).epoch:
                return True
            # A coordinator refuses this once a worker has shown that the run had a ledger.
            call_leader(run_directory, request, Done, STATUS_TIMEOUT_SECONDS)
        time.sleep(START_RETRY_SECONDS)
    return False


def detect_start(run_directory: RunDirectory) -> bool:
    """Return whether the run has a ledger, which a copy of `run_directory` may have created."""
    if run_directory.new_run_marker.exists():
        with contextlib.suppress(NoLeaderError):
            call_leader(run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS)
    marker = run_directory.new_run_marker
    return not marker.exists() or marker.read_bytes() == PENDING_START


def get_run_status(run_directory: RunDirectory, is_retry: bool = False) -> RunStatus:
    """Return the leader's status or, without a leader, the status that the stored ledger gives."""
    try:
        status = call_leader(run_directory, GetStatus(), RunStatus, STATUS_TIMEOUT_SECONDS)
    except NoLeaderError as error:
        status = read_stored_status(run_directory)
        if status.state == "unknown" and not is_retry:  # The leader may just have stopped.
            time.sleep(
                min(run_directory.read_config().cluster.failover_seconds, STATUS_TIMEOUT_SECONDS)
            )
            return get_run_status(run_directory, is_retry=True)
        if status.state == "unknown":
            warning = f"the verifiers follow a leader that does not answer here ({error.details})"
            return msgspec.structs.replace(
                status, is_current=False, warnings=(warning, *status.warnings)
            )
        if OLD_CREDENTIALS_CAUSE in error.details and status.state == "stopped":
            stalls = (Stall(None, str(error)),)  # Such nodes may still be training.
            return msgspec.structs.replace(status, state="unknown", is_current=False, stalls=stalls)
        if error.is_stopped and run_directory.has_ledger():
            return status
        state = "stopped" if error.is_stopped else "stalled"
        return msgspec.structs.replace(status, state=state, stalls=(Stall(None, str(error)),))
    # A coordinator without a ledger reports no run ID.
    run_id = status.run_id or run_directory.load_any_credentials().run_id
    return msgspec.structs.replace(status, run_id=run_id)


async def _call_coordinators(
    peers: Peers,
    names: list[str],
    request: Message,
    reply_type: type[Reply],
    timeout_seconds: float,
    position: LedgerPosition | None = None,
) -> Reply:
    """A leader that lacks `position` steps down before it gets a change."""
    causes = dict.fromkeys(names, f"no reply within {timeout_seconds:g} s")
    unreachable_names = set()
    is_download = isinstance(request, GetLedgerState)

    async def call_coordinator(name: str) -> Reply | None:
        try:
            if is_download:
                return await call_with_idle_timeout(
                    peers, name, request, reply_type, timeout_seconds
                )
            if isinstance(request, ChangeRequest):
                connection = await peers.get_connection(name)
                await connection.call(GetStatus(position), RunStatus)
                return await connection.call(request, reply_type)
            return await peers.call(name, request, reply_type)
        except ConnectionError as error:
            causes[name] = str(error)
            unreachable_names.add(name)
        except RequestError as error:
            if error.code != "not_leader":
                # A replaced leader can refuse a request that its successor accepts.
                others = [call for call in calls if call is not asyncio.current_task()]
                if others and not isinstance(request, StartRun):
                    await asyncio.wait(
                        others, timeout=min(STATUS_TIMEOUT_SECONDS, timeout_seconds / 2)
                    )
                raise RefusalError(f"{name}: {error.detail}") from error
            causes[name] = error.detail
        return None

    uncertain_statuses: list[RunStatus] = []
    calls = [asyncio.create_task(call_coordinator(name)) for name in names]
    try:
        for call in asyncio.as_completed(calls, timeout=None if is_download else timeout_seconds):
            reply = await call
            # A standby or a replaced leader that is cut off may answer before the leader does.
            if isinstance(reply, RunStatus) and not reply.is_current:
                uncertain_statuses.append(reply)
            elif reply is not None:
                return reply
    except TimeoutError:
        pass
    finally:
        for call in calls:
            call.cancel()
        peers.close()
        # Lets the transports send their last frames and release their sockets.
        await asyncio.sleep(0.005)
    if uncertain_statuses:
        return cast(Reply, max(uncertain_statuses, key=_rank_status))
    advice = "" if isinstance(request, GetStatus | GetLedgerState | StartRun) else UNKNOWN_OUTCOME
    raise NoLeaderError(causes, len(unreachable_names) == len(names), advice)


def _rank_status(status: RunStatus) -> tuple[int, bool, int]:
    return status.epoch, status.leader_unix_time is not None, status.ledger_length
