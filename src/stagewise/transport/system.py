"""The `Host` of a real machine."""

import asyncio
import contextlib
import ctypes
import os
import platform
import random
import sys
import threading
import time
import timeit
from collections.abc import Callable, Coroutine
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from stagewise.protocol.performance import ProcessUsage
from stagewise.transport.disk import SystemDisk
from stagewise.transport.host import Arguments, Result
from stagewise.transport.identity import Credentials
from stagewise.transport.link import Link, LinkProfile
from stagewise.transport.memory import measure_machine_memory, measure_usable_memory
from stagewise.transport.tls import TlsNetwork
from stagewise.transport.traffic import PROCESS_TRAFFIC

# Long calls, such as the encoding of a snapshot, must leave threads for the others.
_MIN_THREAD_COUNT = 4
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_ARENA_MAX = -8


class SystemHost:
    """Real sockets, files, threads and randomness."""

    def __init__(
        self,
        directory: Path,
        identity: Credentials | bytes,
        link: Link | None,
        frame_size: int = 0,
    ) -> None:
        self.link = link
        """`link.set_profile` changes the rates and the delay while the node runs."""
        self.network = TlsNetwork(identity, link, frame_size)
        self.disk = SystemDisk(directory)
        self.random = random.SystemRandom()
        # Threads beyond the cores add no speed, and each one has its own temporary arrays.
        self._executor = ThreadPoolExecutor(max(count_cores(), _MIN_THREAD_COUNT), "compute")

    def get_unix_time(self) -> float:
        return time.time()

    def measure_usable_memory(self) -> int:
        return measure_usable_memory()

    def measure_machine_memory(self) -> tuple[int, int]:
        return measure_machine_memory()

    def get_cpu_seconds(self) -> float:
        return time.process_time()

    def measure_usage(self) -> ProcessUsage:
        return ProcessUsage(
            _measure_thread_times(),
            time.process_time() / count_cores(),
            *PROCESS_TRAFFIC.get_byte_counts(),
            benchmark_seconds=min(timeit.repeat(lambda: sum(range(1000)), repeat=5, number=1)),
        )

    async def run_blocking(
        self, function: Callable[[*Arguments], Result], *args: *Arguments
    ) -> Result:
        return await asyncio.get_running_loop().run_in_executor(self._executor, function, *args)


def create_host(
    directory: Path,
    identity: Credentials | bytes,
    link: LinkProfile | None = None,
    frame_size: int = 0,
) -> SystemHost:
    """Create a host. `identity` is a trusted node's credentials or the authority's certificate.

    `frame_size` is the usual size of the frames of a node that serves many workers.
    """
    if isinstance(identity, Credentials):
        _retain_freed_memory()
    shaped_link = None if link is None else Link(link, time.perf_counter)
    return SystemHost(directory, identity, shaped_link, frame_size)


def run_event_loop(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """Like `asyncio.run`, on uvloop where it exists."""
    if sys.platform == "win32":
        return asyncio.run(coroutine)
    import uvloop

    return uvloop.run(coroutine)


def count_cores() -> int:
    """Return the number of cores that this process may use."""
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def _measure_thread_times() -> dict[int, float]:
    """Return the CPU seconds by thread ID. Without Linux, the process counts as one thread."""
    if sys.platform != "linux":
        return {0: time.process_time()}
    times = {}
    for thread_id in filter(None, (thread.native_id for thread in threading.enumerate())):
        # The ID of the thread's CPU clock. `pthread_getcpuclockid` can crash if it has just ended.
        with contextlib.suppress(OSError):
            times[thread_id] = time.clock_gettime(~thread_id << 3 | 6)
    return times


def _retain_freed_memory() -> None:
    """Make glibc reuse the buffers of large frames, whose page faults cost as much as TLS.

    A verifier frees all hand-offs at a commit, and needs as much memory for the next step.
    """
    if platform.libc_ver()[0] == "glibc":
        set_option = ctypes.CDLL(None).mallopt
        set_option(_M_MMAP_THRESHOLD, 32 * 2**20)
        set_option(_M_TRIM_THRESHOLD, -1)
        set_option(_M_ARENA_MAX, 1)  # Otherwise each thread retains its own peak.
