"""A worker is slow when its deadlines are planned, and fast when the auditors are drawn."""

import asyncio

from stagewise.protocol.base import RequestError
from stagewise.protocol.framing import FrameKind, encode_control_frame
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.protocol.worker import FetchUpload, MeasureLink, WeightsChunk, WeightsDelta
from stagewise.testing.harness.options import create_settings
from stagewise.testing.harness.run import Harness
from stagewise.testing.harness.scenario import Scenario
from stagewise.transport.link import LinkProfile
from stagewise.verifier.maintenance import WorkerMaintenance
from stagewise.worker.session import Session
from tests.verifier.test_scheduling import SMALL_RUN, create_harness, measure_commit_intervals

FAST_LINK, SLOW_LINK = LinkProfile(1e9, 1e9, 0.02), LinkProfile(2000, 1e9, 0.02)


def test_p9_auditor_that_withholds_a_link_sample_cannot_stall_the_run(monkeypatch):
    """Padded keepalives raise the estimate of its uplink while the sample is pending."""
    execute_batch, samples = Session._execute_batch, []
    frame = encode_control_frame(FrameKind.KEEPALIVE, " " * MIN_TIMED_FRAME_BYTES)

    async def withhold_sample(session, batch):
        request = batch[0]
        is_hostile = session._engine._attacker is worker.attacker
        if is_hostile and isinstance(request, MeasureLink) and request.size:
            samples.append(request)
            if len(samples) > 1:
                await asyncio.sleep(0.1)  # The next attempt begins, with the slow estimate.
                session._connection._write_frame([frame] * 16)
                await asyncio.wait([session._connection.closed])
        elif is_hostile and samples:
            worker.link.profile = FAST_LINK
        return await execute_batch(session, batch)

    monkeypatch.setattr(Session, "_execute_batch", withhold_sample)
    with create_harness(10, "training.max_steps_in_flight=1") as harness:
        for peer in harness.cluster.workers:
            peer.link.profile = LinkProfile(1e9, 1e9, 0.1)
        worker = harness.cluster.list_workers(1)[0]
        worker.link.profile = SLOW_LINK
        harness.run_steps(1)
        intervals = measure_commit_intervals(harness, lambda step_count: step_count == 15)
    assert len(samples) > 1 and max(intervals) < 5


def test_p9_auditor_that_catches_up_during_an_attempt_cannot_stall_the_run(monkeypatch):
    """Slow downloads extend its planned deadlines, and fast deltas then make it prompt."""
    execute_batch, chunks = Session._execute_batch, []

    async def withhold_last_delta(session, batch):
        request = batch[0]
        replies = await execute_batch(session, batch)
        if session._engine._attacker is not worker.attacker or not harness.totals.step_count:
            return replies
        if isinstance(request, WeightsChunk):
            chunks.append(request)
            await asyncio.sleep(4)
        elif isinstance(request, WeightsDelta):
            if len(chunks) < 4:
                raise RequestError("hash_mismatch", "the worker requests a download")
            if request.replica_hash == harness.totals.state.stages[1].replica_hash:
                await asyncio.wait([session._connection.closed])
        return replies

    monkeypatch.setattr(Session, "_execute_batch", withhold_last_delta)
    # The backoff of repeated downloads would postpone the attack by hundreds of attempts.
    monkeypatch.setattr(WorkerMaintenance, "_has_enough_workers", lambda _: False)
    with create_harness(10, "training.max_steps_in_flight=1") as harness:
        for peer in harness.cluster.workers:
            peer.link.profile = LinkProfile(1e9, 1e9, 0.1)
        worker = harness.cluster.list_workers(1)[0]
        worker.link.profile = LinkProfile(1e5, 1e9, 0.001)
        harness.run_steps(1)
        intervals = measure_commit_intervals(harness, lambda step_count: step_count == 45)
    assert len(chunks) >= 4 and max(intervals) < 3


def test_p9_auditor_with_a_long_link_sample_is_not_drawn(monkeypatch):
    """Among three candidates, the last rank does not exclude it from the draw."""
    execute_batch, samples = Session._execute_batch, []

    async def withhold_sample(session, batch):
        request = batch[0]
        is_hostile = session._engine._attacker is worker.attacker
        if is_hostile and isinstance(request, MeasureLink) and request.size:
            samples.append(request)
            if len(samples) > 1:
                await asyncio.wait([session._connection.closed])
        elif is_hostile and samples:
            worker.link.profile = FAST_LINK
        return await execute_batch(session, batch)

    monkeypatch.setattr(Session, "_execute_batch", withhold_sample)
    with create_harness(4) as harness:
        worker = harness.cluster.list_workers(1)[0]
        worker.link.profile = SLOW_LINK
        harness.run_steps(1)
        intervals = measure_commit_intervals(harness, lambda step_count: step_count == 15)
    assert len(samples) > 1 and max(intervals) < 5


def test_p9_contributor_that_delays_each_part_takes_at_most_a_fifth_of_the_goodput(monkeypatch):
    """One worker in twenty attacks, and gets no failure."""
    execute_batch, attackers = Session._execute_batch, []

    async def delay_part(session, batch):
        if session._engine._attacker in attackers and isinstance(batch[0], FetchUpload):
            await asyncio.sleep(0.06)
        return await execute_batch(session, batch)

    def measure_steps(is_attacked):
        """Return the mean time of steps 33 to 56. An attack begins after step 20."""
        with Harness(*create_settings("micro", 0, overrides, Scenario())) as harness:
            harness.run_steps(20)
            workers = harness.cluster.list_workers(1)
            worker = max(workers, key=lambda item: item.link.profile.uplink_bits_per_second)
            attackers[:] = [worker.attacker] * is_attacked
            harness.run_steps(32)
            start_time, start_count = harness.virtual_seconds, harness.totals.step_count
            harness.run_steps(56)  # Several steps can commit at once.
            return (harness.virtual_seconds - start_time) / (
                harness.totals.step_count - start_count
            )

    monkeypatch.setattr(Session, "_execute_batch", delay_part)
    overrides = (
        *("model.hidden_size=128", "model.intermediate_size=352", "model.sequence_length=8"),
        *(*SMALL_RUN, "local.emulate_links=true", "local.rate_scale=0.05"),
        *("local.workers_per_stage=10", "training.overlap_ramp_steps=0"),
    )
    assert measure_steps(is_attacked=False) / measure_steps(is_attacked=True) >= 0.8
