"""Reads the ledger from the verifiers' mirrors, with the operator's credentials."""

import asyncio
from collections.abc import Iterator
from contextlib import contextmanager

import msgspec

from stagewise.config import ClusterConfig
from stagewise.deployment.errors import DeploymentError
from stagewise.deployment.run_directory import OPERATOR_NAME, RunDirectory
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import AnyRecord
from stagewise.protocol.storage import EncodedLedgerState, Entries, GetLedgerState, ReadEntries
from stagewise.storage.entry import parse_entries
from stagewise.storage.ledger_state import LedgerState
from stagewise.storage.quorum import Quorum
from stagewise.transport.peers import Peers
from stagewise.transport.system import create_host

LEDGER_TIMEOUT_SECONDS = 5.0


class NoVerifierError(DeploymentError):
    """No verifier answered."""


async def request_ledger_state(
    peers: Peers, cluster: ClusterConfig
) -> tuple[list[str], LedgerState]:
    """Returns the verifiers that answered, the most recent first, and that one's state."""
    names = Quorum(cluster).names
    states: dict[str, LedgerState] = {}
    causes: dict[str, str] = {}

    async def request_state(name: str) -> None:
        try:
            async with asyncio.timeout(LEDGER_TIMEOUT_SECONDS):
                reply = await peers.call(name, GetLedgerState(), EncodedLedgerState)
            states[name] = msgspec.msgpack.decode(reply.data, type=LedgerState)
        except (OSError, RequestError) as error:
            causes[name] = str(error) or f"no reply within {LEDGER_TIMEOUT_SECONDS:g} s"

    await asyncio.gather(*map(request_state, names))
    if states and causes:
        # While one request waited for its timeout, the other replies became out of date.
        await asyncio.gather(*map(request_state, list(states)))
    if not states:
        raise NoVerifierError(
            f"no verifier answers ({names[0]}: {causes[names[0]]}). Start the verifiers, or copy "
            "their nodes/ directories into the run directory."
        )
    names = sorted(states, key=lambda name: -states[name].length)
    return names, states[names[0]]


@contextmanager
def open_remote_ledger(
    run_directory: RunDirectory,
) -> Iterator[tuple[LedgerState, Iterator[AnyRecord]]]:
    """Yields the most recent confirmed state, and an iterator that downloads its records."""
    cluster = run_directory.read_config().cluster
    host = create_host(run_directory.path, run_directory.load_credentials(OPERATOR_NAME))
    peers = Peers(host, cluster)

    async def read_batch(start: int) -> tuple[bytes, ...]:
        try:
            entries = (await peers.call(names[0], ReadEntries(start), Entries)).entries
        except RequestError as error:
            raise DeploymentError(f"{names[0]} cannot read its ledger: {error}") from error
        if not entries:
            raise DeploymentError(f"the ledger of {names[0]} is being refilled. Try again.")
        return entries[: state.length - start]

    def download_records() -> Iterator[AnyRecord]:
        start = 0
        while start < state.length:
            entries = parse_entries(start, runner.run(read_batch(start)))
            yield from (entry.decode_record() for entry in entries)
            start += len(entries)

    async def close_peers() -> None:
        peers.close()

    with asyncio.Runner() as runner:
        try:
            names, state = runner.run(request_ledger_state(peers, cluster))
            yield state, download_records()
        finally:
            runner.run(close_peers())
