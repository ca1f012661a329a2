"""Collects the copies of the ledger that a command can reach: by network, or on this machine."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from pathlib import Path

import msgspec

from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import Message, RequestError
from stagewise.protocol.storage import (
    CoordinatorStatus,
    EncodedLedgerState,
    Entries,
    GetCoordinatorStatus,
    GetLedgerState,
    GetMirrorStatus,
    LedgerPosition,
    MirrorStatus,
    ReadEntries,
)
from stagewise.protocol.topology import NodeLocation
from stagewise.storage.entry import Entry, decode_checked, parse_entries
from stagewise.storage.errors import LogDamagedError
from stagewise.storage.files import iterate_entries, read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_COUNT
from stagewise.storage.mirror import PROMISE_KEY, Promise
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME, LedgerFile
from stagewise.storage.witnesses import COLOCATED_KEY, decode_colocated
from stagewise.transport.connection import MIN_BYTES_PER_TICK, Reply
from stagewise.transport.peers import Peers, get_coordinator_addresses

REPLY_TIMEOUT_SECONDS = 5.0
TRANSFER_TIMEOUT_SECONDS = 30.0
"""Both limit the time without progress: of a first reply, and of the later ones."""
LEADER_TIMEOUT_SECONDS = 2.0


@dataclass(frozen=True)
class LedgerCopy:
    """The ledger of one node at one moment."""

    name: str
    state: LedgerState
    """The records that the node knows to be confirmed. Of the running verifiers, only the first
    result of `collect_copies` has more than `length`, `head_hash` and `epoch`."""
    tail: list[Entry]
    """The entries after `state`, which a leader may or may not have confirmed."""
    read_batch: Callable[[int], Awaitable[Sequence[bytes]]]
    is_running: bool = False
    is_current: bool = False
    """A leader has accepted the running node, so its disk is not an old copy."""
    location: NodeLocation | None = None
    """Of a running verifier."""
    colocated_verifiers: tuple[str, ...] | None = ()
    """Of a coordinator. See `CoordinatorStatus`."""
    receipts: tuple[LedgerPosition, ...] = ()
    worker_positions: tuple[tuple[str, LedgerPosition], ...] = ()
    """Both are of a running verifier. See `MirrorStatus`."""
    is_copied: bool = False
    """The files are not the node's own, so the node may have continued since they were copied."""
    promised_epoch: int = 0
    has_live_leader: bool = False
    may_give_lease: bool = False
    """Unlike `has_live_leader`, it is also set just after a restart."""

    @property
    def is_voter(self) -> bool:
        return self.state.length > 0

    def get_position(self) -> tuple[int, int]:
        """Return (last epoch, length), by which an election ranks logs."""
        epoch = self.tail[-1].epoch if self.tail else self.state.epoch
        return epoch, self.state.length + len(self.tail)


async def collect_copies(
    run_directory: RunDirectory, peers: Peers, verifier_names: list[str]
) -> tuple[list[LedgerCopy], dict[str, str]]:
    """Return the copies, the longest first, and by name why a node's copy is not among them."""
    copies: dict[str, LedgerCopy] = {}
    errors: dict[str, str] = {}

    async def request_copy(name: str) -> None:
        try:
            copies[name] = await _download_summary(peers, name)
        except (OSError, RequestError) as error:
            errors[name] = str(error)

    if not run_directory.is_stopped_local_run():
        await asyncio.gather(*map(request_copy, verifier_names))
    copied_names = run_directory.list_copied_nodes()
    for role in ("verifier", "coordinator"):
        for directory in run_directory.list_node_directories(role):
            if directory.name not in copies and (directory / LEDGER_FILE_NAME).exists():
                try:
                    copies[directory.name] = _read_copy(directory, directory.name in copied_names)
                except LogDamagedError as error:
                    errors[directory.name] = str(error)
    for name in await _list_discarded_copies(peers, list(copies.values())):
        del copies[name]
    ordered = sorted(copies.values(), key=lambda copy: (-copy.state.length, copy.is_running))
    # The state comes last, so that the blobs which it names have not been deleted since.
    while ordered and ordered[0].is_running:
        try:
            ordered[0] = await _download_state(peers, ordered[0])
            break
        except (OSError, RequestError) as error:
            errors[name := ordered.pop(0).name] = str(error)
            del copies[name]
    return ordered, {name: errors[name] for name in sorted(errors.keys() - copies)}


async def _list_discarded_copies(peers: Peers, copies: list[LedgerCopy]) -> list[str]:
    """Return the copied directories whose history a restore has replaced in one of `copies`."""
    if not (copied := [copy for copy in copies if copy.is_copied]):
        return []
    states = [copy.state for copy in copies]
    if running := [copy for copy in copies if copy.is_running]:
        with suppress(OSError, RequestError):
            latest = await _download_state(peers, max(running, key=LedgerCopy.get_position))
            states.append(latest.state)
    # Until its first election, a restored ledger has only the ID of the history that it replaces.
    history_id = max((item.history_id for item in states if not item.needs_unused_epoch), default=0)
    return [copy.name for copy in copied if copy.get_position()[0] < history_id]


async def request_leader_status(peers: Peers, copies: list[LedgerCopy]) -> CoordinatorStatus | None:
    """Ask the last known leader what it has confirmed, if `copies` leave that open."""
    if not any(copy.is_running and copy.tail for copy in copies):
        return None
    name = max(copies, key=lambda copy: copy.state.length).state.leader
    return await _request_coordinator_status(peers, name or "")


async def request_coordinator_statuses(peers: Peers) -> list[CoordinatorStatus]:
    """Return the status of each reachable coordinator."""
    names = get_coordinator_addresses(peers.cluster)
    statuses = await asyncio.gather(*(_request_coordinator_status(peers, name) for name in names))
    return [status for status in statuses if status]


async def _request_coordinator_status(peers: Peers, name: str) -> CoordinatorStatus | None:
    try:
        async with asyncio.timeout(LEADER_TIMEOUT_SECONDS):
            return await peers.call(name, GetCoordinatorStatus(), CoordinatorStatus)
    except (OSError, RequestError):
        return None


async def call_with_idle_timeout(
    peers: Peers,
    name: str,
    request: Message,
    reply_type: type[Reply],
    idle_seconds: float = TRANSFER_TIMEOUT_SECONDS,
) -> Reply:
    """Wait for as long as the reply keeps arriving. Keepalives are no progress."""
    try:
        async with asyncio.timeout(idle_seconds):
            connection = await peers.get_connection(name)
    except TimeoutError:
        raise ConnectionError(f"no reply within {idle_seconds:g} s") from None
    reply = connection.call(request, reply_type)
    while not reply.done():
        min_byte_count = connection.received_byte_count + MIN_BYTES_PER_TICK
        await asyncio.wait([reply], timeout=idle_seconds)
        if not reply.done() and connection.received_byte_count < min_byte_count:
            connection.close(f"no reply within {idle_seconds:g} s")
    return reply.result()


async def _download_summary(peers: Peers, name: str) -> LedgerCopy:
    async def read_batch(start: int) -> Sequence[bytes]:
        try:
            return (await call_with_idle_timeout(peers, name, ReadEntries(start), Entries)).entries
        except RequestError as error:
            raise ConnectionError(f"{name} cannot read its ledger: {error}") from error

    status = await call_with_idle_timeout(
        peers, name, GetMirrorStatus(), MirrorStatus, REPLY_TIMEOUT_SECONDS
    )
    if (tail_length := status.length - status.confirmed_length) < 0:
        raise ConnectionError("its ledger is being refilled")
    state = LedgerState(
        length=status.confirmed_length, head_hash=status.confirmed_hash, epoch=status.last_epoch
    )
    # An entry that arrived after the first reply was not reported before this command started.
    tail = (await read_batch(state.length))[:tail_length] if tail_length else ()
    return LedgerCopy(
        name,
        state,
        parse_entries(state.length, tail),
        read_batch,
        is_running=True,
        is_current=status.is_current,
        location=status.location,
        receipts=_select_stable_receipts(status),
        worker_positions=status.worker_positions,
        promised_epoch=status.promised_epoch,
        has_live_leader=status.is_current and status.live_leader is not None,
        may_give_lease=status.live_leader is not None,
    )


def _select_stable_receipts(status: MirrorStatus) -> tuple[LedgerPosition, ...]:
    """Omit the receipts that may be ahead of the copies only because a leader is appending."""
    if status.is_current and status.live_leader is not None:
        return tuple(item for item in status.receipts if item.epoch < status.last_epoch)
    return status.receipts


async def _download_state(peers: Peers, copy: LedgerCopy) -> LedgerCopy:
    reply = await call_with_idle_timeout(peers, copy.name, GetLedgerState(), EncodedLedgerState)
    state = msgspec.msgpack.decode(reply.data, type=LedgerState)
    if state.length < copy.state.length:
        raise ConnectionError("it has restarted with a shorter ledger")
    return replace(copy, state=state, tail=copy.tail[state.length - copy.state.length :])


def _read_copy(directory: Path, is_copied: bool) -> LedgerCopy:
    async def read_batch(start: int) -> Sequence[bytes]:
        with closing(LedgerFile(directory, is_read_only=True)) as file:
            return file.read(start, MAX_BATCH_COUNT)

    state = read_state(directory)
    with closing(LedgerFile(directory, is_read_only=True)) as file:
        tail = list(iterate_entries(file, state.length, file.get_length()))
        colocated = decode_colocated(file.read_metadata(COLOCATED_KEY))
        data = file.read_metadata(PROMISE_KEY)
    promise = decode_checked(data, Promise, "the epoch promise") if data else Promise()
    return LedgerCopy(
        directory.name,
        state,
        tail,
        read_batch,
        colocated_verifiers=colocated,
        is_copied=is_copied,
        promised_epoch=promise.epoch,
    )
