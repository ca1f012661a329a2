"""The seam between a node and its machine.

A node reaches sockets, files, threads, randomness and the wall clock only through a `Host`.
Monotonic time is the event loop's. Production uses `transport.system`; the simulator runs the
same node code on fakes of these protocols.
"""

import random
from collections.abc import AsyncIterable, Callable, Iterable, Mapping
from typing import Protocol, TypeVar, TypeVarTuple

from stagewise.protocol.parts import Buffer
from stagewise.protocol.performance import ProcessUsage
from stagewise.transport.connection import Connection

Result = TypeVar("Result")
Arguments = TypeVarTuple("Arguments")


class Listener(Protocol):
    """A listening socket."""

    @property
    def address(self) -> str:
        """The bound `host:port`. It differs from the requested address if that had port 0."""

    def close(self) -> None:
        """Stop accepting, and close every connection that was accepted."""


class Network(Protocol):
    """Authenticated connections between the nodes of one run."""

    async def listen(self, address: str, accept: Callable[[Connection], None]) -> Listener:
        """Listen on `host:port`. `accept` must set the handler; no message is delivered before."""

    async def connect(self, address: str, peer_name: str) -> Connection:
        """Connect to the trusted node `peer_name`, or raise `ConnectionError` in bounded time."""

    def trust_authority(self, certificate: bytes) -> None:
        """On a worker, accept only this authority and its successors from now on."""


class Disk(Protocol):
    """The files under a node's directory. Names are relative and use `/` as the separator."""

    async def write_files(self, files: Mapping[str, Buffer]) -> None:
        """Replace each file atomically, and return once all are durable.

        After a crash or an `OSError` (such as a full disk), any subset may have been written.
        """

    async def write_stream(
        self, chunks: AsyncIterable[Buffer], get_name: Callable[[], str]
    ) -> None:
        """Like `write_files`, for one file that gets its name after the last chunk."""

    async def read_file(self, name: str, offset: int = 0, size: int | None = None) -> bytes | None:
        """Return up to `size` bytes from `offset` (default: all), or None if there is no file."""

    async def drop_cache(self, name: str) -> None:
        """Make the next read of the file, if it exists, come from the device."""

    async def list_files(self, directory: str) -> list[str]:
        """Return the sorted base names of the files in `directory`, which need not exist."""

    async def measure_files(self, directory: str) -> dict[str, int]:
        """Return the size of each file in `directory`, which need not exist, by base name."""

    async def measure_free_space(self) -> int:
        """Return the bytes that can still be written."""

    async def delete_files(self, names: Iterable[str]) -> None:
        """Delete the files that exist. A deleted file may reappear after a power loss."""


class Host(Protocol):
    """Everything that a node uses of its machine."""

    @property
    def network(self) -> Network: ...

    @property
    def disk(self) -> Disk: ...

    @property
    def random(self) -> random.Random:
        """Unpredictable in production, and seeded in the simulator."""

    def get_unix_time(self) -> float:
        """Return the wall clock. It may be wrong or jump, so use it for display only."""

    def measure_usable_memory(self) -> int:
        """Return the bytes that this process holds plus those that it can still obtain."""

    def measure_machine_memory(self) -> tuple[int, int]:
        """Return the bytes that this process holds, and those that its machine has available."""

    def get_cpu_seconds(self) -> float:
        """Return the CPU time of this process."""

    def measure_usage(self) -> ProcessUsage:
        """Call it on the event loop, which it blocks for about 0.2 ms."""

    async def run_blocking(
        self, function: Callable[[*Arguments], Result], *args: *Arguments
    ) -> Result:
        """Run CPU-bound work outside the event loop."""
