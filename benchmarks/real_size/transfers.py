"""Large transfers beside the steps: workers that join, and a backup."""

import asyncio
import math

from benchmarks.real_size.workers import Replies
from stagewise.codecs.stage import StageCodecs
from stagewise.deployment.run_directory import RunDirectory
from stagewise.deployment.transfers.blob_transfer import transfer_blobs
from stagewise.model.layout import create_layout
from stagewise.protocol import worker as messages
from stagewise.protocol.base import Done, Message
from stagewise.storage.files import read_state
from stagewise.storage.ledger_state import LedgerState
from stagewise.transport.identity import WorkerKey
from stagewise.transport.invitation import create_invitation
from stagewise.transport.system import create_host
from stagewise.worker.joining import Joiner

JOIN_COUNT = 30


async def wait_for_steps(run_directory: RunDirectory, step_count: int) -> LedgerState:
    directory = run_directory.get_bundle("coordinator-0").get_node_directory("coordinator-0")
    while not (run_directory.path / f"step-{step_count}").exists():
        await asyncio.sleep(0.1)
    return read_state(directory)


async def join_workers(run_directory: RunDirectory, stage_index: int, state: LedgerState) -> None:
    """Each downloads the weights as fast as the verifier sends them, and then leaves."""
    config, authority = run_directory.read_config(), run_directory.load_authority()
    host = create_host(run_directory.path, authority.certificate)
    codecs = StageCodecs(create_layout(state.model, stage_index), config.compression)
    replies = Replies(codecs)

    async def join_worker(name: str) -> None:
        def handle_request(request: Message) -> Message | None:
            is_chunk = isinstance(request, messages.WeightsChunk)
            if is_chunk and request.offset + len(request.content) == codecs.replica.full_size:
                connection.close("the download is complete")
                completed.append(name)
            return replies.create_reply(request)

        invitation = create_invitation(authority, config.cluster, stage_index, name)
        joiner = Joiner(host, invitation, WorkerKey.generate(), name, math.inf, {})
        connection, _ = await joiner.join_owner(None)
        connection.handler = handle_request
        await connection.call(messages.Ready([], None, 0), Done)
        await connection.closed

    completed: list[str] = []
    await asyncio.gather(*(join_worker(f"newcomer-{index}") for index in range(JOIN_COUNT)))
    assert len(completed) == JOIN_COUNT, f"only {len(completed)} downloads are complete"


async def copy_stage(run_directory: RunDirectory, stage_index: int, state: LedgerState) -> None:
    """Download the stage's files as `stagewise backup` does."""
    blob_ids, owner = state.stages[stage_index].blob_ids, state.placements[stage_index].owner
    await transfer_blobs(run_directory, blob_ids, [], run_directory.path / "backup", [owner])


TRANSFERS = {"joins": join_workers, "backup": copy_stage}
