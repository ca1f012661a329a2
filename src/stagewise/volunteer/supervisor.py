"""Starts the worker node whenever its owner's limits allow that, and drains it otherwise."""

import asyncio
import contextlib
import datetime
import math
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, NamedTuple

from stagewise.volunteer.data_usage import DataUsage, compute_next_month
from stagewise.volunteer.gpu_usage import GpuMonitor
from stagewise.volunteer.hours import WorkingHours, read_local_time
from stagewise.worker.errors import WorkerError
from stagewise.worker.status import WorkerProgress

CHECK_INTERVAL_SECONDS = 0.1
GPU_SAMPLE_SECONDS = 1.0
SAVE_INTERVAL_SECONDS = 5.0
DRAIN_CAP_FRACTION, ABORT_CAP_FRACTION = 0.97, 0.99
"""Of the monthly cap. A drain transfers more bytes, and the count lags behind the sockets."""
MEMORY_RETRY_SECONDS = 300.0
RESERVATION_RETRY_SECONDS = 300.0

RunNode = Callable[[WorkerProgress, asyncio.Event], Coroutine[Any, Any, None]]


class Pause(NamedTuple):
    reason: str
    end_time: datetime.datetime | None
    """In local time, if it is known."""


@dataclass(frozen=True)
class Limits:
    hours: WorkingHours | None = None
    monthly_bytes: float = math.inf
    gpu_monitor: GpuMonitor | None = None


class Supervisor:
    """Set `stop` to drain the node and end `run`."""

    def __init__(
        self,
        run_node: RunNode,
        limits: Limits,
        usage: DataUsage,
        get_local_time: Callable[[], datetime.datetime] = read_local_time,
    ) -> None:
        self.progress, self.limits, self.stop = WorkerProgress(), limits, asyncio.Event()
        self.pause: Pause | None = None
        self.is_node_running = False
        self._run_node, self._usage, self._get_local_time = run_node, usage, get_local_time
        self._counted_bytes = 0
        self._is_gpu_contended = False
        self._memory_retry_time = self._reservation_retry_time = -math.inf
        """Both are in the event loop's time, which no time zone affects."""

    def get_used_bytes(self) -> int:
        return self._usage.get_used_bytes(self._get_local_time())

    def save_usage(self) -> None:
        self._count_traffic()
        self._usage.save_counts()

    async def run(self) -> None:
        """The node also starts during a pause, to test the device and reserve the invitation."""
        tasks = [asyncio.create_task(item) for item in (self._save_regularly(), self._sample_gpu())]
        try:
            await self._run_until_paused()
            while not self.stop.is_set():
                await asyncio.sleep(CHECK_INTERVAL_SECONDS)
                self.pause = self._find_pause()
                if (self.pause is None or self._is_reservation_due()) and not self.stop.is_set():
                    await self._run_until_paused()
        finally:
            for task in tasks:
                task.cancel()
            self.save_usage()

    def _is_reservation_due(self) -> bool:
        """A restore or a next phase ends a reservation, so a successful one is repeated too."""
        return (
            self.progress.is_newcomer
            and asyncio.get_running_loop().time() >= self._reservation_retry_time
            and not self._is_near_cap()
        )

    def _is_near_cap(self) -> bool:
        return self.get_used_bytes() >= DRAIN_CAP_FRACTION * self.limits.monthly_bytes

    async def _run_until_paused(self) -> None:
        drain = asyncio.Event()
        self.progress.activity, self.is_node_running = "starting", True
        node = asyncio.create_task(self._run_node(self.progress, drain))
        initial_bytes = self._counted_bytes
        while not node.done():
            self.pause = self._find_pause()
            if self.pause or self.stop.is_set():
                drain.set()
            is_at_cap = self.get_used_bytes() >= ABORT_CAP_FRACTION * self.limits.monthly_bytes
            if is_at_cap and self._counted_bytes > initial_bytes and not node.cancelling():
                node.cancel()
            await asyncio.wait([node], timeout=CHECK_INTERVAL_SECONDS)
            self._count_traffic()
        self.is_node_running, self.progress.verifier = False, None
        self.progress.download_total_bytes, end_time = 0, asyncio.get_running_loop().time()
        self._reservation_retry_time = end_time + RESERVATION_RETRY_SECONDS
        try:
            with contextlib.suppress(asyncio.CancelledError):
                node.result()
        except WorkerError as error:
            # The stage has fitted before, so another program has taken the memory.
            if not (error.is_memory_shortage and self.progress.task_count):
                raise
            self._memory_retry_time = end_time + MEMORY_RETRY_SECONDS

    def _count_traffic(self) -> None:
        added_bytes = self.progress.transferred_bytes - self._counted_bytes
        self._usage.add_payload_bytes(added_bytes, self._get_local_time())
        self._counted_bytes += added_bytes

    def _find_pause(self) -> Pause | None:
        now, hours = self._get_local_time(), self.limits.hours
        if self._is_near_cap():
            next_month = compute_next_month(now)
            start_time = hours.find_next_start(next_month) if hours else None
            return Pause("the data cap of --monthly-gb is reached", start_time or next_month)
        if hours and (start_time := hours.find_next_start(now)):
            return Pause("outside --hours", start_time)
        if self._is_gpu_contended:
            return Pause("another program uses the GPU", None)
        if (seconds := self._memory_retry_time - asyncio.get_running_loop().time()) > 0:
            end_time = now + datetime.timedelta(seconds=seconds)
            return Pause("other programs leave too little memory", end_time)
        return None

    async def _save_regularly(self) -> None:
        while True:
            await asyncio.sleep(SAVE_INTERVAL_SECONDS)
            await asyncio.to_thread(self._usage.save_counts)

    async def _sample_gpu(self) -> None:
        while monitor := self.limits.gpu_monitor:
            await asyncio.sleep(GPU_SAMPLE_SECONDS)
            if gpu_uuid := self.progress.gpu_uuid:
                now = asyncio.get_running_loop().time()
                self._is_gpu_contended = monitor.is_contended(gpu_uuid, now)
