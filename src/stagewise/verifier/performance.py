"""Measures this verifier's processor, disk and link, which the leader compares with the others'."""

import asyncio
import contextlib
import math
import statistics
from collections import Counter
from collections.abc import AsyncIterable, AsyncIterator, Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any

from stagewise.protocol.parts import Buffer
from stagewise.protocol.performance import Performance, ProcessUsage, ResourceSample, TrafficSample
from stagewise.transport.host import Disk, Host
from stagewise.transport.stalls import StallLog

TICK_SECONDS = 0.0437
"""Divides no usual period of throttling, so that the ticks sample all its phases."""
LATE_TICK_SECONDS = 0.002
"""Timers have a resolution of 1 ms."""
SAMPLE_SECONDS = 1.0
"""Over a shorter time, the kernel's socket buffers would dominate a peak rate."""
MIN_PAUSE_SECONDS = 0.05
"""Shorter waits are usual on a busy machine."""
STALL_SECONDS = 0.25
"""A reply that waits this long for the event loop can exceed the grace of its deadline."""


class MeteredDisk:
    """A `Disk` that counts the bytes of its writes, and the time for which any is waited for."""

    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self.byte_count = 0
        self._pending_count = 0
        self._busy_seconds = self._change_time = 0.0

    def __getattr__(self, name: str) -> Any:
        return getattr(self._disk, name)

    async def write_files(self, files: Mapping[str, Buffer]) -> None:
        self.byte_count += sum(map(len, files.values()))
        with self._count_pending(1):
            await self._disk.write_files(files)

    async def write_stream(
        self, chunks: AsyncIterable[Buffer], get_name: Callable[[], str]
    ) -> None:
        async def generate_chunks() -> AsyncIterator[Buffer]:
            iterator = aiter(chunks)
            while True:
                with self._count_pending(-1):  # The wait for a chunk is not the disk's.
                    chunk = await anext(iterator, None)
                if chunk is None:
                    return
                self.byte_count += len(chunk)
                yield chunk

        with self._count_pending(1):
            await self._disk.write_stream(generate_chunks(), get_name)

    async def read_file(self, name: str, offset: int = 0, size: int | None = None) -> bytes | None:
        """A read that competes with a write is load, which must not lower the disk's speed."""
        data = await self._disk.read_file(name, offset, size)
        if data and self._pending_count > 0:
            self.byte_count += len(data)
        return data

    def get_busy_seconds(self) -> float:
        self._add_pending_count(0)
        return self._busy_seconds

    @contextlib.contextmanager
    def _count_pending(self, count: int) -> Iterator[None]:
        self._add_pending_count(count)
        try:
            yield
        finally:
            self._add_pending_count(-count)

    def _add_pending_count(self, count: int) -> None:
        now = asyncio.get_running_loop().time()
        if self._pending_count > 0:
            self._busy_seconds += now - self._change_time
        self._change_time, self._pending_count = now, self._pending_count + count


class MeteredHost:
    """A `Host` with a `MeteredDisk`."""

    def __init__(self, host: Host) -> None:
        self._host = host
        self.disk = MeteredDisk(host.disk)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._host, name)


@dataclass
class _Period:
    start_disk_byte_count: int
    start_disk_busy_seconds: float
    seconds: float = 0.0
    tick_count: int = 0
    late_tick_count: int = 0
    delayed_tick_counts: Counter[str] = field(default_factory=Counter)
    cpu_seconds: float = 0.0
    paused_seconds: float = 0.0
    sent_rates: list[float] = field(default_factory=list)
    received_rates: list[float] = field(default_factory=list)
    benchmark_seconds: float = math.inf
    disk_probe_seconds: float = math.inf

    def add_sample(self, previous: ProcessUsage, usage: ProcessUsage, seconds: float) -> None:
        self.seconds += seconds
        # The loop can wait for one thread that has the interpreter lock, or for all the cores.
        thread_seconds = [
            total - previous.thread_cpu_seconds.get(key, 0.0)
            for key, total in usage.thread_cpu_seconds.items()
        ]
        core_seconds = usage.core_cpu_seconds - previous.core_cpu_seconds
        self.cpu_seconds += max([core_seconds, *thread_seconds])
        self.sent_rates.append((usage.sent_bytes - previous.sent_bytes) / seconds)
        self.received_rates.append((usage.received_bytes - previous.received_bytes) / seconds)
        self.benchmark_seconds = min(self.benchmark_seconds, usage.benchmark_seconds)

    def compute_late_fraction(self) -> float:
        """Lateness beyond the process's own CPU time is a pause, or another program's use."""
        return max(0.0, self.late_tick_count / self.tick_count - self.cpu_seconds / self.seconds)

    def compute_processor_sample(self) -> ResourceSample:
        late_fraction = self.compute_late_fraction()
        seconds = self.benchmark_seconds / max(1 - late_fraction, 1 / self.tick_count)
        utilization = min(1.0, late_fraction + self.cpu_seconds / self.seconds)
        return ResourceSample(1 / seconds, utilization, seconds)

    def compute_disk_sample(self, disk: MeteredDisk, previous: ResourceSample) -> ResourceSample:
        """A period without a write, or without a finished probe, repeats the previous value."""
        byte_count = disk.byte_count - self.start_disk_byte_count
        busy_seconds = disk.get_busy_seconds() - self.start_disk_busy_seconds
        is_probed = math.isfinite(self.disk_probe_seconds)
        return ResourceSample(
            byte_count / busy_seconds if busy_seconds else previous.speed,
            busy_seconds / self.seconds,
            self.disk_probe_seconds if is_probed else previous.probe_seconds,
        )


class PerformanceMeter:
    """No measurement depends on the size of a stage, or on what its workers do."""

    def __init__(
        self,
        host: MeteredHost,
        min_period_seconds: float,
        get_probe_delays: Callable[[], Mapping[str, bool]],
    ) -> None:
        """`get_probe_delays` returns by linked verifier whether the last probe was delayed."""
        self._host = host
        self._min_period_seconds = min_period_seconds
        self._get_probe_delays = get_probe_delays
        self.step_seconds = 0.0
        """The usual step time. A shorter period could cover only one phase of a step."""
        self.performance: Performance | None = None
        """Of the last complete period."""
        self.recent_performance: Performance | None = None
        """Of the last sample, which shows whether a slowness continues."""
        self.on_stall: Callable[[], None] = lambda: None
        """Called when the event loop has not run for `STALL_SECONDS`."""
        self.stall_log = StallLog()
        self._periods: tuple[_Period, ...] = ()
        self._due_time = 0.0

    def record_disk_probe(self, seconds: float) -> None:
        for period in self._periods:
            period.disk_probe_seconds = min(period.disk_probe_seconds, seconds)

    async def run(self) -> None:
        """Run until cancelled."""
        loop = asyncio.get_running_loop()
        sample_time = self._due_time = loop.time()
        usage, long_period = self._host.measure_usage(), self._create_period()
        while True:
            self._periods = long_period, (short_period := self._create_period())
            while (seconds := loop.time() - sample_time) < SAMPLE_SECONDS:
                await self._wait_for_tick()
            sample_time += seconds
            previous, usage = usage, self._host.measure_usage()
            for period in self._periods:
                period.add_sample(previous, usage, seconds)
            self.recent_performance = self._finish_period(short_period, self.recent_performance)
            if long_period.seconds >= max(self._min_period_seconds, self.step_seconds):
                self.performance = self._finish_period(long_period, self.performance)
                long_period = self._create_period()

    def _create_period(self) -> _Period:
        return _Period(self._host.disk.byte_count, self._host.disk.get_busy_seconds())

    def _finish_period(self, period: _Period, previous: Performance | None) -> Performance:
        return Performance(
            previous.period_number + 1 if previous else 0,
            period.compute_late_fraction(),
            period.paused_seconds / period.seconds,
            period.compute_processor_sample(),
            period.compute_disk_sample(
                self._host.disk, previous.disk if previous else ResourceSample(math.inf, 0.0)
            ),
            TrafficSample(statistics.fmean(period.sent_rates), max(period.sent_rates)),
            TrafficSample(statistics.fmean(period.received_rates), max(period.received_rates)),
            {
                name: period.delayed_tick_counts[name] / period.tick_count
                for name in self._get_probe_delays()
            },
        )

    async def _wait_for_tick(self) -> None:
        """The ticks are on a fixed grid, so the late ones sample when the loop could not run."""
        cpu_seconds = self._host.get_cpu_seconds()
        delay_seconds = await self.stall_log.sleep_until(self._due_time)
        paused_seconds = delay_seconds - (self._host.get_cpu_seconds() - cpu_seconds)
        if delay_seconds > STALL_SECONDS:
            self.on_stall()
        tick_count = 1 + int(delay_seconds / TICK_SECONDS)
        self._due_time += tick_count * TICK_SECONDS
        probe_delays = self._get_probe_delays()
        for period in self._periods:
            if paused_seconds > MIN_PAUSE_SECONDS:
                period.paused_seconds += paused_seconds
            period.tick_count += tick_count
            period.late_tick_count += math.ceil((delay_seconds - LATE_TICK_SECONDS) / TICK_SECONDS)
            for name, is_delayed in probe_delays.items():
                period.delayed_tick_counts[name] += tick_count * is_delayed
