"""A `Host` that runs blocking work on the event loop, for stages too small to gain from threads.

Handing a call to a thread and back costs about as much as a small stage's arithmetic, and the two
threads then contend for the interpreter lock.
"""

from collections.abc import Callable

from stagewise.protocol.performance import ProcessUsage
from stagewise.transport.host import Arguments, Host, Result

# About 5 ms on one core.
MAX_INLINE_MULTIPLICATIONS = 10**8


class _InlineHost:
    def __init__(self, host: Host) -> None:
        self.network, self.disk, self.random = host.network, host.disk, host.random
        self._host = host

    def get_unix_time(self) -> float:
        return self._host.get_unix_time()

    def measure_usable_memory(self) -> int:
        return self._host.measure_usable_memory()

    def measure_machine_memory(self) -> tuple[int, int]:
        return self._host.measure_machine_memory()

    def get_cpu_seconds(self) -> float:
        return self._host.get_cpu_seconds()

    def measure_usage(self) -> ProcessUsage:
        return self._host.measure_usage()

    async def run_blocking(
        self, function: Callable[[*Arguments], Result], *args: *Arguments
    ) -> Result:
        return function(*args)


def select_compute_host(host: Host, multiplication_count: int) -> Host:
    """Return the host for calls that each take about `multiplication_count` multiplications."""
    return _InlineHost(host) if multiplication_count <= MAX_INLINE_MULTIPLICATIONS else host
