"""A worker's declaration of an interrupted download must not extend its deadlines."""

import asyncio

from msgspec.structs import replace

from stagewise.protocol.base import Done
from stagewise.protocol.worker import WeightsChunk
from stagewise.transport.link import LinkProfile
from stagewise.worker.engine import Engine
from stagewise.worker.session import Session
from tests.verifier.test_scheduling import create_harness, measure_commit_intervals

EXPIRY_STEP = 40
"""The replica of the first download has expired, so the next download is of the newest."""


def test_p9_worker_that_resumes_a_download_at_its_last_byte_cannot_stall_the_run(monkeypatch):
    """A newcomer reconnects, answers the chunk of one byte, and then sends only keepalives."""
    declare_weights, execute_batch = Engine.declare_weights, Session._execute_batch
    replica_hashes, last_chunks = [], []

    def is_hostile(engine):
        return any(engine._attacker is item.attacker for item in harness.cluster.workers[20:])

    def declare_almost_complete_download(engine):
        declared = declare_weights(engine)
        if not (is_hostile(engine) and replica_hashes):
            return declared
        fields = {"download_hash": replica_hashes[-1], "download_size": 2**40}
        return replace(declared, replica_hashes=[], **fields)

    async def withhold_replies(session, batch):
        request = batch[0]
        if is_hostile(session._engine):
            if last_chunks:
                await asyncio.wait([session._connection.closed])
            elif isinstance(request, WeightsChunk) and len(request.content) == 1:
                last_chunks.append(request)
                return [Done()]
            elif isinstance(request, WeightsChunk):
                replica_hashes.append(request.replica_hash)
                session._connection.close("the worker declares another download")
        return await execute_batch(session, batch)

    monkeypatch.setattr(Engine, "declare_weights", declare_almost_complete_download)
    monkeypatch.setattr(Session, "_execute_batch", withhold_replies)
    overrides = ("training.microbatch_count=8", "training.overlap_ramp_steps=0")
    with create_harness(10, *overrides, "model.sequence_length=64") as harness:
        for worker in harness.cluster.workers:  # A step is longer than a reconnection.
            worker.link.profile = LinkProfile(1e9, 1e9, 0.2)
        harness.run_steps(EXPIRY_STEP)
        harness.cluster.add_worker(1)
        harness.cluster.workers[-1].link.profile = LinkProfile(1e9, 1e9, 0.04)
        intervals = measure_commit_intervals(harness, lambda step_count: step_count == 20)
    assert last_chunks and max(intervals) < 10
