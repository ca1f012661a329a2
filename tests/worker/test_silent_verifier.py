"""A worker distinguishes a dead connection from a busy or distant verifier. Times are virtual."""

import asyncio
from unittest import mock

import pytest

from stagewise.protocol.status import SetPaused
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport.connection import TICK_SECONDS
from stagewise.transport.link import LinkProfile
from stagewise.worker.status import WorkerProgress
from stagewise.worker.watchdog import Watchdog
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds, sessions  # noqa: F401


def test_worker_probes_a_silent_connection_before_its_periodic_keepalive():
    async def watch_silent_verifier():
        closed = asyncio.get_running_loop().create_future()
        connection = mock.Mock(is_closed=False, closed=closed, received_byte_count=0)
        joiner = mock.Mock(find_owner=mock.AsyncMock(return_value=None))
        watchdog = Watchdog(connection, WorkerProgress(), asyncio.Event())
        task = asyncio.create_task(watchdog.watch_verifier(joiner, "verifier-0", asyncio.Event()))
        await asyncio.sleep(TICK_SECONDS / 2)
        task.cancel()
        return connection.send_keepalive.call_count

    assert run_in_virtual_time(watch_silent_verifier()) > 0


@pytest.fixture
def harness(sessions):  # noqa: F811
    """A paused run. `new_sessions` lists the later reconnections."""
    with create_harness(2, "local.verifier_count=3") as harness:
        harness.run_steps(1)
        harness.call_coordinator(SetPaused(is_paused=True))
        run_for_seconds(harness, 3)
        sessions.clear()
        harness.new_sessions = sessions
        yield harness


@pytest.mark.parametrize("is_asleep", [False, True])
@pytest.mark.parametrize("outage_seconds", [0, 10, 100])
def test_worker_returns_within_5_seconds_of_an_address_change(harness, outage_seconds, is_asleep):
    network, process = harness.cluster._network, harness.cluster.workers[0].machine.process
    for socket in network.sockets:
        if socket.process is process:
            socket.write = socket.peer.write = lambda data: None
            socket._send_segment = socket.peer._send_segment = lambda segment: None
    network.blocked_routes.update((process.name, f"verifier-{index}") for index in range(3))
    if is_asleep:
        process.is_paused = True
    run_for_seconds(harness, outage_seconds)
    network.blocked_routes.clear()
    if is_asleep:
        harness.cluster.world.loop.resume_process(process)
    run_for_seconds(harness, 4)
    assert len(harness.new_sessions) == 1


def test_worker_keeps_its_connection_to_a_verifier_that_was_busy(harness):
    processes = [machine.process for machine in harness.cluster.verifiers]
    for process in processes:
        process.is_paused = True
    run_for_seconds(harness, 4)
    for process in processes:
        harness.cluster.world.loop.resume_process(process)
    run_for_seconds(harness, 10)
    assert not harness.new_sessions


def test_distant_worker_follows_a_failover_before_its_connection_times_out(harness):
    for worker in harness.cluster.workers:
        worker.link.profile = LinkProfile(1e9, 1e9, round_trip_seconds=0.8)
    harness.cluster.verifiers[1].cut_power()
    run_for_seconds(harness, 25)
    assert len(harness.new_sessions) == 2
