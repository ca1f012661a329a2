"""Records what each node of `multi_machine.py` does, for `collect.py` and `report.py`.

    python benchmarks/goodput/multi_machine.py ... --hook benchmarks.goodput.trace.hook:record_node

Every node writes one `Sample` a second, and verifiers also the events of `timeline.py`.
"""

import asyncio
import functools
import math
import threading
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import msgspec

from benchmarks.goodput import timeline
from stagewise.deployment.run_directory import RunDirectory
from stagewise.launcher.messages import NodeSpec
from stagewise.transport.disk import SystemDisk
from stagewise.transport.link import Link
from stagewise.transport.traffic import COUNTER_LAYOUT, PROCESS_TRAFFIC
from stagewise.worker.session import Session

SAMPLES_FILE_NAME = "samples.jsonl"
POLL_COUNT = 10
"""In one sample."""
DISK_METHODS = ("write_files", "write_stream", "read_file", "delete_files")


class Sample(msgspec.Struct, array_like=True):
    """The seconds that a node has spent on each activity since its previous sample."""

    unix_time: float
    seconds: float
    sending: float
    """The bytes over the link's rate at that time, as for `receiving`."""
    receiving: float
    computing: float
    disk: float
    idle: float
    """The share of the polls that found both directions of the link and the device unused."""
    processor: float
    processor_wait: float
    """The event loop was runnable, but had no core."""
    sent_bytes: int
    uplink: float
    """In bytes a second, as is `downlink`. It is 0 without emulation."""
    downlink: float


class ActivityMeter:
    """Sums the time in which at least one call of each activity is running."""

    def __init__(self) -> None:
        self.seconds = Counter[str]()
        self.call_counts = Counter[str]()
        self._start_times: dict[str, float] = {}

    def patch_method(self, owner: type, method_name: str, activity: str) -> None:
        method = getattr(owner, method_name)

        @functools.wraps(method)
        async def run_timed_method(*arguments, **keywords):
            if not self.call_counts[activity]:
                self._start_times[activity] = asyncio.get_running_loop().time()
            self.call_counts[activity] += 1
            try:
                return await method(*arguments, **keywords)
            finally:
                self.call_counts[activity] -= 1
                if not self.call_counts[activity]:
                    end_time = asyncio.get_running_loop().time()
                    self.seconds[activity] += end_time - self._start_times[activity]

        mock.patch.object(owner, method_name, run_timed_method).start()


def write_samples(path: Path, meter: ActivityMeter, links: list[Link]) -> None:
    counters = bytearray(COUNTER_LAYOUT.size)
    PROCESS_TRAFFIC.set_buffer(memoryview(counters))

    def read_totals() -> list[float]:
        wait_seconds = int(Path("/proc/self/schedstat").read_text().split()[1]) / 1e9
        activities = meter.seconds["computing"], meter.seconds["disk"]
        traffic = COUNTER_LAYOUT.unpack(counters)
        return [time.time(), *traffic, *activities, time.process_time(), wait_seconds]

    previous = read_totals()
    with path.open("ab", buffering=0) as file:
        while True:
            idle_count = 0
            for _ in range(POLL_COUNT):
                time.sleep(1 / POLL_COUNT)
                shapers = [shaper for link in links for shaper in (link.uplink, link.downlink)]
                is_transferring = any(shaper._is_busy for shaper in shapers)
                idle_count += not (is_transferring or meter.call_counts["computing"])
            totals = read_totals()
            seconds, sent, received, computing, disk, *processor = (
                total - earlier for total, earlier in zip(totals, previous, strict=True)
            )
            previous = totals
            rates = [shaper.bytes_per_second for shaper in shapers] or [math.inf] * 2
            busy = sent / rates[0], received / rates[1], computing, disk
            values = totals[0], seconds, *busy, seconds * idle_count / POLL_COUNT, *processor
            rates = [round(rate) if rate < math.inf else 0 for rate in rates]
            sample = Sample(*(round(value, 3) for value in values), sent, *rates)
            file.write(msgspec.json.encode(sample) + b"\n")


def record_node(run_directory: RunDirectory, spec: NodeSpec) -> None:
    meter, links, create_link = ActivityMeter(), [], Link.__init__

    def create_recorded_link(link: Link, *arguments) -> None:
        create_link(link, *arguments)
        links[:] = [link]

    mock.patch.object(Link, "__init__", create_recorded_link).start()
    meter.patch_method(Session, "_execute_batch", "computing")
    for name in DISK_METHODS:
        meter.patch_method(SystemDisk, name, "disk")
    path = run_directory.get_node_directory(spec.name) / SAMPLES_FILE_NAME
    threading.Thread(target=write_samples, args=(path, meter, links), daemon=True).start()
    timeline.write_events(run_directory, spec, time.time)
