"""Open bugs of a worker's draining and memory. All times are virtual."""

import asyncio
import sys
from unittest import mock

import psutil
import pytest

from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.transport import memory
from stagewise.worker.device import RESERVED_MEMORY_FRACTION
from stagewise.worker.status import WorkerProgress
from stagewise.worker.watchdog import Watchdog


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a drain has a fixed idle timeout")
def test_draining_worker_waits_for_a_slow_backward_pass():
    """The verifier has a leader and keeps sending progress, but has no request for 40 s."""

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


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux reports resource limits")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only cgroups have a reserve")
def test_caches_leave_a_reserve_below_a_resource_limit(monkeypatch):
    limit = 3 * 10**9
    monkeypatch.setattr(psutil.Process, "rlimit", lambda process, kind: (limit, limit))
    monkeypatch.setattr(memory, "measure_machine_memory", lambda: (10**9, 10**15))
    monkeypatch.setattr(memory, "_read_cgroup_limits", list)
    assert memory.measure_usable_memory(RESERVED_MEMORY_FRACTION) < limit
