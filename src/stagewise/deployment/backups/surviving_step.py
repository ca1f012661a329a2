"""Finds the last step whose blobs survive, if those of the ledger's last step are lost.

Each prefix of the ledger is the manifest of one step, and verifiers keep the blobs of theirs until
it has a successor. See `storage.successors`.
"""

import asyncio
import contextlib
from typing import NamedTuple

from stagewise.deployment.ledger.ledger_copies import call_with_idle_timeout
from stagewise.deployment.ledger.quorum_read import open_ledger
from stagewise.deployment.run_directory import RunDirectory
from stagewise.protocol.base import RequestError
from stagewise.protocol.records import BlobId
from stagewise.protocol.storage import BlobListing, ListBlobs
from stagewise.storage.blob_id import BLOB_DIRECTORY
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.peers import Peers
from stagewise.transport.system import create_host


class LedgerPrefix(NamedTuple):
    """The first `length` records, and the blobs with which the run continues after them."""

    committed_step_count: int
    length: int
    head_hash: str
    unix_time: float
    """The prefix has every record that was reported before this time."""
    blob_ids: list[BlobId]
    pinned_blobs: dict[int, list[BlobId]]
    """By step count. The run can continue without them."""


def create_prefix(state: LedgerState, unix_time: float) -> LedgerPrefix:
    blob_ids = [key for index in range(len(state.stages)) for key in state.get_current_blobs(index)]
    return LedgerPrefix(
        state.committed_step_count,
        state.length,
        state.head_hash,
        unix_time,
        blob_ids,
        state.get_pinned_blobs(),
    )


def find_surviving_prefix(
    run_directory: RunDirectory, damaged_ids: set[BlobId]
) -> LedgerPrefix | None:
    """Return the longest prefix with a committed step whose blobs are all reachable."""
    state, prefix = LedgerState(), None
    with open_ledger(run_directory) as ledger:
        listing = _list_blobs(run_directory, ledger.running_names, ledger.state.verifiers)
        available_ids = asyncio.run(listing) - damaged_ids
        for entry in ledger.iterate_entries():
            state.apply(entry.decode_record(), entry.hash)
            stage_blobs = map(state.get_current_blobs, range(len(state.stages)))
            if state.committed_step_count and all(map(available_ids.issuperset, stage_blobs)):
                steps = state.recent_steps
                prefix = create_prefix(state, steps[-1].unix_time if steps else 0.0)
    return prefix


async def _list_blobs(
    run_directory: RunDirectory, running_names: list[str], addresses: tuple[str, ...]
) -> set[BlobId]:
    directories = run_directory.list_node_directories("verifier")
    blob_ids = {path.name for item in directories for path in item.glob(f"{BLOB_DIRECTORY}/*")}
    host = create_host(run_directory.path, run_directory.load_any_credentials())

    async def add_listing(name: str) -> None:
        with contextlib.suppress(OSError, RequestError):
            reply = await call_with_idle_timeout(peers, name, ListBlobs(), BlobListing)
            blob_ids.update(reply.blob_ids)

    with contextlib.closing(Peers(host, run_directory.read_config().cluster)) as peers:
        peers.add_verifiers(addresses)
        await asyncio.gather(*map(add_listing, running_names))
    return blob_ids
