"""Collects the copies of the ledger that a command can reach: by network, or on this machine."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

import msgspec

from stagewise.deployment.copied_nodes import list_copied_nodes
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import RequestError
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
from stagewise.storage.entry import Entry, parse_entries
from stagewise.storage.errors import LogDamagedError
from stagewise.storage.files import iterate_entries, read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.log import MAX_BATCH_COUNT
from stagewise.storage.sqlite_log import LEDGER_FILE_NAME, LedgerFile
from stagewise.storage.witnesses import COLOCATED_KEY, decode_colocated
from stagewise.transport.peers import Peers

REPLY_TIMEOUT_SECONDS = 5.0
LEADER_TIMEOUT_SECONDS = 2.0


@dataclass(frozen=True)
class LedgerCopy:
    """The ledger of one node at one moment."""

    name: str
    state: LedgerState
    """The records that the node knows to be confirmed."""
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
    """Of a running verifier. See `MirrorStatus`."""
    is_copied: bool = False
    """The files are not the node's own, so the node may have continued since they were copied."""

    def get_position(self) -> tuple[int, int]:
        """Return (last epoch, length), by which an election ranks logs."""
        epoch = self.tail[-1].epoch if self.tail else self.state.epoch
        return epoch, self.state.length + len(self.tail)


async def collect_copies(
    run_directory: RunDirectory, peers: Peers, verifier_names: list[str]
) -> tuple[list[LedgerCopy], dict[str, str]]:
    """Return the copies, and by name the reason why a node's copy is not among them."""
    copies: dict[str, LedgerCopy] = {}
    errors: dict[str, str] = {}

    async def request_copy(name: str) -> bool:
        """Return whether the request timed out."""
        try:
            async with asyncio.timeout(REPLY_TIMEOUT_SECONDS) as timeout:
                copies[name] = await _download_copy(peers, name)
        except (OSError, RequestError) as error:
            errors[name] = str(error) or f"no reply within {REPLY_TIMEOUT_SECONDS:g} s"
        return timeout.expired()

    if any(await asyncio.gather(*map(request_copy, verifier_names))):
        # The verifiers may have deleted the blobs that their first replies name.
        await asyncio.gather(*map(request_copy, list(copies)))
    copied_names = list_copied_nodes(run_directory)
    for role in ("verifier", "coordinator"):
        for directory in run_directory.list_node_directories(role):
            if directory.name not in copies and (directory / LEDGER_FILE_NAME).exists():
                try:
                    copies[directory.name] = _read_copy(directory, directory.name in copied_names)
                except LogDamagedError as error:
                    errors[directory.name] = str(error)
    return list(copies.values()), {name: errors[name] for name in sorted(errors.keys() - copies)}


async def request_leader_status(peers: Peers, copies: list[LedgerCopy]) -> CoordinatorStatus | None:
    """Ask the last known leader what it has confirmed, if `copies` leave that open."""
    if not any(copy.is_running and copy.tail for copy in copies):
        return None
    name = max(copies, key=lambda copy: copy.state.length).state.leader
    try:
        async with asyncio.timeout(LEADER_TIMEOUT_SECONDS):
            return await peers.call(name or "", GetCoordinatorStatus(), CoordinatorStatus)
    except (OSError, RequestError):
        return None


async def _download_copy(peers: Peers, name: str) -> LedgerCopy:
    async def read_batch(start: int) -> Sequence[bytes]:
        try:
            return (await peers.call(name, ReadEntries(start), Entries)).entries
        except RequestError as error:
            raise ConnectionError(f"{name} cannot read its ledger: {error}") from error

    status = await peers.call(name, GetMirrorStatus(), MirrorStatus)
    if status.length < status.confirmed_length:
        raise ConnectionError("its ledger is being refilled")
    reply = await peers.call(name, GetLedgerState(), EncodedLedgerState)
    state = msgspec.msgpack.decode(reply.data, type=LedgerState)
    # An entry that arrived after the first reply was not reported before this command started.
    tail = await read_batch(state.length) if status.length > state.length else ()
    entries = parse_entries(state.length, tail)
    return LedgerCopy(
        name,
        state,
        entries,
        read_batch,
        True,
        status.is_current,
        status.location,
        receipts=status.receipts,
    )


def _read_copy(directory: Path, is_copied: bool) -> LedgerCopy:
    async def read_batch(start: int) -> Sequence[bytes]:
        with closing(LedgerFile(directory, is_read_only=True)) as file:
            return file.read(start, MAX_BATCH_COUNT)

    state = read_state(directory)
    with closing(LedgerFile(directory, is_read_only=True)) as file:
        tail = list(iterate_entries(file, state.length, file.get_length()))
        colocated = decode_colocated(file.read_metadata(COLOCATED_KEY))
    return LedgerCopy(
        directory.name, state, tail, read_batch, colocated_verifiers=colocated, is_copied=is_copied
    )
