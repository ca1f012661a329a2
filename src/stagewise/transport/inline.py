"""A `Host` that runs blocking work on the event loop, for stages too small to gain from threads.

Handing a call to a thread and back costs about as much as a small stage's arithmetic, and the two
threads then contend for the interpreter lock.
"""

from collections.abc import Callable

from stagewise.transport.host import Arguments, Host, Result

# Parameters times tokens of one microbatch. At this size a batch blocks the loop for about 50 ms.
MAX_INLINE_STAGE_SIZE = 10**8


class _InlineHost:
    def __init__(self, host: Host) -> None:
        self.network, self.disk, self.random = host.network, host.disk, host.random
        self._host = host

    def get_unix_time(self) -> float:
        return self._host.get_unix_time()

    async def run_blocking(
        self, function: Callable[[*Arguments], Result], *args: *Arguments
    ) -> Result:
        return function(*args)


def select_compute_host(host: Host, parameter_count: int, token_count: int) -> Host:
    """Return the host on which to compute a stage with `parameter_count` parameters."""
    return _InlineHost(host) if parameter_count * token_count <= MAX_INLINE_STAGE_SIZE else host
