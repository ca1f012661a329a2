"""When a draining worker leaves. All times are virtual."""

import asyncio
from unittest import mock

from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.attempt.flow import Flow
from stagewise.worker.node import run_worker
from stagewise.worker.status import WorkerProgress
from stagewise.worker.watchdog import MAX_DRAIN_IDLE_SECONDS, Watchdog
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds


def test_draining_worker_waits_for_a_slow_backward_pass_but_not_for_a_stall():
    """The verifier has a leader and keeps sending progress, but has no request."""

    async def is_connected_after(seconds):
        loop, drain = asyncio.get_running_loop(), asyncio.Event()
        connection = mock.Mock(is_closed=False, closed=loop.create_future(), received_byte_count=0)
        watchdog = Watchdog(connection, WorkerProgress(), asyncio.Event())
        watchdog.idle_start_time = loop.time()
        drain.set()
        task = asyncio.create_task(watchdog.watch_verifier(mock.Mock(), "verifier-0", drain))
        for _ in range(2 * seconds):
            connection.received_byte_count += 1
            watchdog.record_progress(has_leader=True)
            await asyncio.sleep(0.5)
        if task.done():
            task.result()
        return task.cancel()

    assert run_in_virtual_time(is_connected_after(40))
    assert not run_in_virtual_time(is_connected_after(290))


def test_draining_workers_commit_an_attempt_that_pauses_between_its_passes(monkeypatch):
    drain, ended, run_forward_pass = asyncio.Event(), [], Flow._run_forward_pass

    async def run_until_drained(*arguments, **options):
        await run_worker(*arguments, **options, drain=drain)
        ended.append(True)

    async def delay_seal(flow):
        await run_forward_pass(flow)
        drain.set()
        await asyncio.sleep(MAX_DRAIN_IDLE_SECONDS + 10)

    monkeypatch.setattr("stagewise.testing.harness.workers.run_worker", run_until_drained)
    with create_harness(2, "training.max_steps_in_flight=1") as harness:
        harness.run_steps(1)
        monkeypatch.setattr(Flow, "_run_forward_pass", delay_seal)
        harness.run_until(drain.is_set)
        run_for_seconds(harness, MAX_DRAIN_IDLE_SECONDS + 5)
        assert not ended
        assert harness.run_attempt()
        run_for_seconds(harness, 5)
    assert len(ended) == 4
