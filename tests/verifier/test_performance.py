"""A verifier's own load does not lower the speeds that it measures."""

import asyncio
import threading
import time
from types import SimpleNamespace

import pytest

from stagewise.protocol.performance import ProcessUsage
from stagewise.testing.simulator.loop import Process, run_in_virtual_time
from stagewise.transport.system import create_host
from stagewise.verifier.performance import MeteredDisk, MeteredHost, PerformanceMeter
from tests.transport.test_tls import OPERATOR


def measure_paused_processor(thread_fractions, core_count=16):
    """The loop runs for a tenth of the time, while the threads use `thread_fractions` of a core."""

    def measure_usage():
        now = asyncio.get_running_loop().now
        times = {index: fraction * now for index, fraction in enumerate(thread_fractions)}
        return ProcessUsage(times, sum(times.values()) / core_count, 0, 0, 1.0)

    async def run_meter():
        loop, process = asyncio.get_running_loop(), Process("verifier")
        host = SimpleNamespace(disk=None, measure_usage=measure_usage)
        host.get_cpu_seconds = lambda: sum(thread_fractions) * loop.now
        meter = PerformanceMeter(MeteredHost(host), 10.0, dict)
        task = loop.spawn(process, meter.run())
        while meter.performance is None:
            await asyncio.sleep(0.05)
            process.is_paused = True
            await asyncio.sleep(0.45)
            loop.resume_process(process)
        task.cancel()
        return meter.performance

    return run_in_virtual_time(run_meter())


@pytest.mark.parametrize(
    ("thread_fractions", "core_count", "expected_speed"),
    [([0.0], 16, 0.1), ([0.1] * 16, 16, 0.2), ([0.05, 0.95], 16, 1.0), ([0.2] * 5, 1, 1.0)],
)
def test_only_lateness_without_own_work_lowers_the_speed(
    thread_fractions, core_count, expected_speed
):
    performance = measure_paused_processor(thread_fractions, core_count)
    expected_fraction = max(0.0, 0.86 - sum(thread_fractions))
    assert performance.paused_fraction == pytest.approx(expected_fraction, abs=0.03)
    sample = performance.processor
    assert sample.speed == pytest.approx(expected_speed, abs=0.03)
    assert sample.utilization > 0.85


def test_disk_is_not_busy_while_a_stream_waits_for_its_source():
    async def write_stream(chunks, get_name):
        async for _ in chunks:
            await asyncio.sleep(1)

    async def generate_chunks():
        for _ in range(3):
            await asyncio.sleep(10)
            yield bytes(100)

    async def measure_stream():
        disk = MeteredDisk(SimpleNamespace(write_stream=write_stream))
        await disk.write_stream(generate_chunks(), str)
        return disk.byte_count, disk.get_busy_seconds()

    assert run_in_virtual_time(measure_stream()) == pytest.approx((300, 3), abs=0.001)


def test_host_reports_the_cpu_time_of_a_running_thread(tmp_path):
    has_computed, may_end = threading.Event(), threading.Event()

    def compute():
        while time.thread_time() < 0.05:
            pass
        has_computed.set()
        may_end.wait()

    host, thread = create_host(tmp_path, OPERATOR), threading.Thread(target=compute)
    thread.start()
    has_computed.wait()
    times = host.measure_usage().thread_cpu_seconds
    may_end.set()
    assert 0.05 <= times[thread.native_id] < 0.2
