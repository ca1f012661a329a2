"""A simulated machine: one disk, and one process at a time that runs a node on a fake `Host`."""

import asyncio
import functools
import random
from collections.abc import Callable, Coroutine
from typing import Any

from stagewise.protocol.performance import ProcessUsage
from stagewise.testing.simulator.disk import UNLIMITED_BYTES, FakeDisk, FakeFiles, FakeLocalLog
from stagewise.testing.simulator.loop import Process
from stagewise.testing.simulator.network import FakeNetwork, NetworkInterface
from stagewise.transport.host import Arguments, Result

_MAX_CLOCK_OFFSET_SECONDS = 1e5
_MAX_CLOCK_DRIFT = 0.05


class FakeHost:
    """The `Host` and the local log of one process."""

    def __init__(self, machine: "Machine", process: Process) -> None:
        self.process = process
        self.network = NetworkInterface(machine.network, process, machine.is_trusted)
        self.disk = FakeFiles(machine.disk, process)
        self.local_log = FakeLocalLog(machine.disk, process)
        self.random = random.Random(machine.world.random.getrandbits(64))
        self._machine = machine

    def get_unix_time(self) -> float:
        return 2e9 + self._machine.world.loop.time()

    def measure_usable_memory(self) -> int:
        return self._machine.memory_bytes

    def measure_machine_memory(self) -> tuple[int, int]:
        return 0, UNLIMITED_BYTES

    def get_cpu_seconds(self) -> float:
        """Callbacks take no time, so only blocking calls use the processor."""
        return self.process.cpu_seconds

    def measure_usage(self) -> ProcessUsage:
        byte_counts = self._machine.network.count_delivered_bytes(self.process)
        cpu_seconds, benchmark_seconds = self.process.cpu_seconds, self._machine.compute_seconds
        return ProcessUsage({}, cpu_seconds, *byte_counts, benchmark_seconds)

    async def run_blocking(
        self, function: Callable[[*Arguments], Result], *args: *Arguments
    ) -> Result:
        world = self._machine.world
        future: asyncio.Future[Result] = world.loop.create_future()
        seconds = world.draw_delay(self._machine.compute_seconds)
        self.process.cpu_seconds += seconds
        end_time = world.loop.now + seconds
        operation = functools.partial(function, *args)
        world.loop.schedule(self.process, end_time, world.complete_operation, future, operation)
        return await future


class Machine:
    """Starts and stops the node that `run_node` implements."""

    def __init__(
        self,
        network: FakeNetwork,
        name: str,
        is_trusted: bool,
        run_node: Callable[[FakeHost], Coroutine[Any, Any, None]],
    ) -> None:
        self.network = network
        self.world = network.world
        self.name = name
        self.is_trusted = is_trusted
        self.disk = FakeDisk(self.world)
        self.memory_bytes = UNLIMITED_BYTES
        self.compute_seconds = 0.002 if is_trusted else self.world.random.uniform(0.002, 0.01)
        self.process: Process | None = None
        self._run_node = run_node
        self._start_count = 0
        network.latency_seconds[name] = self.world.random.uniform(
            0.001, 0.003 if is_trusted else 0.01
        )

    def start_process(self) -> None:
        """Start the node with a new clock, unless it runs."""
        if self.process is None:
            generator = self.world.random
            self._start_count += 1
            self.network.unpowered_machines.discard(self.name)
            self.process = Process(
                self.name,
                clock_offset_seconds=generator.uniform(0, _MAX_CLOCK_OFFSET_SECONDS),
                clock_rate=1 + generator.uniform(-_MAX_CLOCK_DRIFT, _MAX_CLOCK_DRIFT),
            )
            self.world.loop.spawn(self.process, self._supervise_node(FakeHost(self, self.process)))

    def schedule_start(self, delay_seconds: float) -> None:
        """Start the node after `delay_seconds`, unless it has started in the meantime."""
        start_count = self._start_count

        def end_outage() -> None:
            if self._start_count == start_count:
                self.start_process()

        if self.process is None:
            self.world.record_delay(delay_seconds)
            self.world.schedule(self.world.loop.now + delay_seconds, end_outage)

    def kill_process(self) -> None:
        """Like SIGKILL: peers see a reset, and unsynced writes stay in the page cache."""
        if self.process is not None:
            self.world.loop.kill_process(self.process)
            self.process = None
            self.network.reset_connections(self.name)

    def cut_power(self) -> None:
        self.network.unpowered_machines.add(self.name)
        self.kill_process()
        self.disk.lose_power()

    async def _supervise_node(self, host: FakeHost) -> None:
        try:
            await self._run_node(host)
        except (Exception, asyncio.CancelledError) as error:
            if host.process.is_alive:
                error.add_note(f"{self.name} exited with this exception")
                self.world.loop.fail(error)
        else:
            if host.process.is_alive:
                self.kill_process()
