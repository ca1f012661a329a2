"""Workers that join, reconnect and leave, beside the production nodes. All times are virtual."""

import asyncio
from unittest import mock

import pytest

from stagewise.protocol.status import EvictWorker, SetPaused
from stagewise.protocol.worker import LinkSample, MeasureLink, ShareLimit
from stagewise.storage.blobs import BlobStore
from stagewise.transport.link import LinkProfile
from stagewise.verifier.admission import MAX_SESSION_BURST_COUNT, MAX_SESSIONS_PER_SECOND
from stagewise.verifier.audits.probes import Probes
from stagewise.verifier.scheduling.replica_feed import ReplicaFeed
from stagewise.verifier.scheduling.timing import (
    RequestCost,
    RequestKind,
)
from stagewise.verifier.stage import Stage
from stagewise.verifier.workers import StageWorkers
from stagewise.worker.node import run_worker
from stagewise.worker.session import Session
from tests.verifier.test_scheduling import create_harness


def run_for_seconds(harness, seconds):
    end_time = harness.virtual_seconds + seconds
    harness.run_until(lambda: harness.virtual_seconds > end_time)


@pytest.fixture
def sessions(monkeypatch):
    """The pool and the link of each connection that a stage has accepted, oldest first."""
    add_worker, accepted = StageWorkers.add_worker, []

    def record_session(workers, worker_id, *arguments):
        add_worker(workers, worker_id, *arguments)
        accepted.append((workers.pool, workers.pool.links[worker_id]))

    monkeypatch.setattr(StageWorkers, "add_worker", record_session)
    return accepted


def test_eviction_before_the_first_step_counts_as_one_worker_of_its_own_stage():
    with create_harness(3, "scheduling.min_workers_per_stage=4") as harness:
        run_for_seconds(harness, 1)
        worker = next(item for item in harness.get_status().workers if item.stage_index == 0)
        harness.call_coordinator(EvictWorker(worker.worker_id, "unwanted"))
        for stalled_indices in ([0, 1], [1]):
            run_for_seconds(harness, 10)
            assert [stall.stage_index for stall in harness.get_status().stalls] == stalled_indices
            assert harness.totals.attempt_count == 0
            harness.cluster.add_worker(stalled_indices[0])
        assert harness.run_attempt()


def test_reconnection_resets_no_limit(sessions, monkeypatch):
    send_ready = Session._send_ready

    async def send_messages_and_disconnect(session, owner):
        await send_ready(session, owner)
        for size in range(1, 91):
            session._connection.notify(ShareLimit(size))
        session._connection.close("reconnecting")

    with create_harness(3) as harness:
        harness.run_steps(1)
        harness.call_coordinator(SetPaused(is_paused=True))
        sessions.clear()
        monkeypatch.setattr(Session, "_send_ready", send_messages_and_disconnect)
        harness.cluster.add_worker(0)
        run_for_seconds(harness, 20)
    assert 2 < len(sessions) <= MAX_SESSION_BURST_COUNT + 20 * MAX_SESSIONS_PER_SECOND
    assert sum(link.max_share_size for _, link in sessions if link.max_share_size <= 90) <= 500


def test_downlink_is_measured_after_a_reconnection_without_a_download(sessions):
    with create_harness(2) as harness:
        for worker in harness.cluster.workers:
            worker.link.profile = LinkProfile(1e9, 8e5, 0.02)
        harness.run_steps(1)
        harness.call_coordinator(SetPaused(is_paused=True))
        run_for_seconds(harness, 10)
        sessions.pop()[1].connection.close("reconnect")
        run_for_seconds(harness, 10)
    assert sessions[3][1].timing.downlink == pytest.approx(1e5, rel=0.2)


def test_draining_worker_answers_its_audits_and_gets_no_failure(sessions, monkeypatch):
    execute_batch = Session._execute_batch

    async def delay_audits(session, batch):
        await asyncio.sleep(1.5 * isinstance(batch[0], MeasureLink))
        return await execute_batch(session, batch)

    async def drain_during_audit():
        link.is_draining = True
        return await link.send_request(
            MeasureLink(0), LinkSample, RequestCost(RequestKind.AUDIT), has_deadline=True
        )

    with create_harness(2) as harness:
        harness.run_steps(1)
        harness.call_coordinator(SetPaused(is_paused=True))
        run_for_seconds(harness, 5)
        link = sessions[0][1]
        monkeypatch.setattr(Session, "_execute_batch", delay_audits)
        assert harness.cluster.world.loop.run_simulation(drain_during_audit()) is not None
        run_for_seconds(harness, 1)
        assert link.connection.close_reason == "drained"


def test_draining_worker_leaves_a_run_whose_attempt_never_ends(monkeypatch):
    drain, ended = asyncio.Event(), []

    async def run_until_drained(*arguments, **options):
        await run_worker(*arguments, **options, drain=drain)
        ended.append(True)

    monkeypatch.setattr("stagewise.testing.harness.workers.run_worker", run_until_drained)
    with create_harness(2) as harness:
        harness.run_steps(1)
        monkeypatch.setattr(Stage, "reduce_gradients", wait_forever)
        run_for_seconds(harness, 2)
        drain.set()
        run_for_seconds(harness, 35)
    assert len(ended) == 4


async def wait_forever(*arguments):
    await asyncio.Event().wait()


def test_overdue_attempt_is_a_stall_without_a_known_cause(monkeypatch):
    with create_harness(2) as harness:
        harness.run_steps(2)
        monkeypatch.setattr(Stage, "reduce_gradients", wait_forever)
        run_for_seconds(harness, 15)
        status = harness.get_status()
    assert status.state == "stalled"
    assert "waits for the uploads and audits at stages 0, 1" in status.stalls[0].cause


def test_exception_in_a_probe_ends_only_that_probe(sessions, monkeypatch):
    reports = []
    monkeypatch.setattr(Probes, "_test_worker", mock.AsyncMock(side_effect=KeyError))
    with create_harness(4) as harness:
        monkeypatch.setattr(harness.cluster.world.loop, "call_exception_handler", reports.append)
        harness.add_attacks(["withhold,stage=0"])
        harness.run_steps(12, max_refusal_count=1)
    assert isinstance(reports[0]["exception"], KeyError)
    assert harness.totals.step_count >= 12


def test_exception_in_a_periodic_task_does_not_end_the_verifier(monkeypatch):
    reports = []
    with create_harness(2) as harness:
        harness.run_steps(1)
        harness.call_coordinator(SetPaused(is_paused=True))
        monkeypatch.setattr(harness.cluster.world.loop, "call_exception_handler", reports.append)
        monkeypatch.setattr(BlobStore, "collect_garbage", mock.AsyncMock(side_effect=MemoryError))
        harness.run_until(lambda: len(reports) > 10)
        harness.call_coordinator(SetPaused(is_paused=False))
        assert harness.run_attempt()


def test_stage_that_is_loaded_again_causes_no_download(sessions, monkeypatch):
    follow_ledger = Stage.follow_ledger

    def reload_after_commit(stage, ledger):
        is_reloading = stage.state.version < ledger.committed_step_count == 3
        for link in stage.workers.pool.links.values() if is_reloading else ():
            link.connection.close("the last delta does not arrive")
        return follow_ledger(stage, ledger) and not is_reloading

    monkeypatch.setattr(Stage, "follow_ledger", reload_after_commit)
    with create_harness(2) as harness:
        harness.run_steps(1)
        monkeypatch.setattr(ReplicaFeed, "_send_replica", mock.Mock(side_effect=AssertionError))
        harness.run_steps(5)
    assert len(sessions) == 8 and harness.totals.step_count == 5
