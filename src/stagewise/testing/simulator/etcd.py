"""A fake etcd: a linearizable log whose requests can time out and still land later."""

import asyncio
import functools
from collections.abc import Callable, Sequence

from stagewise.testing.simulator.disk import LogImage
from stagewise.testing.simulator.loop import Process
from stagewise.testing.simulator.network import FakeNetwork

ETCD_NAME = "etcd"

_REQUEST_TIMEOUT_SECONDS = 2.0
_MAX_LATE_SECONDS = 10.0


class FakeEtcd:
    """The cluster, as one machine that never loses a write."""

    def __init__(self, network: FakeNetwork) -> None:
        self.network = network
        self.image = LogImage()
        self.late_probability = 0.0
        """The probability that a request lands after its timeout."""
        network.latency_seconds[ETCD_NAME] = 0.003


class FakeSharedLog:
    """The `Log` through which one process uses a `FakeEtcd`."""

    def __init__(self, etcd: FakeEtcd, process: Process) -> None:
        self._etcd = etcd
        self._process = process
        self._network = etcd.network
        self._world = etcd.network.world

    async def get_length(self) -> int:
        return len((await self._send_request("read", lambda log: log)).entries)

    async def read(self, start: int, count: int) -> list[bytes]:
        image = await self._send_request("read", lambda log: log)
        return list(image.entries[start : start + count])

    async def append(self, index: int, entries: Sequence[bytes]) -> bool:
        image = await self._send_request("append", lambda log: log.append_entries(index, entries))
        return image.has_entries(index, entries)

    async def truncate(self, index: int, entry: bytes) -> None:
        await self._send_request("truncate", lambda log: log.truncate_entries(index, entry))

    async def close(self) -> None:
        """The fake holds no resources."""

    async def _send_request(
        self, label: str, update_image: Callable[[LogImage], LogImage]
    ) -> LogImage:
        world, name = self._world, self._process.name
        reply: asyncio.Future[LogImage] = world.loop.create_future()

        def apply_request() -> None:
            image = self._etcd.image = update_image(self._etcd.image)
            if self._network.is_reachable(ETCD_NAME, name):
                reply_time = world.loop.now + self._network.draw_latency(ETCD_NAME, name)
                deliver_reply = functools.partial(world.complete_operation, reply, lambda: image)
                world.schedule(reply_time, deliver_reply)

        is_sent = world.allow_effect(self._process, f"etcd {label}")
        if is_sent and self._network.is_reachable(name, ETCD_NAME):
            delay = self._network.draw_latency(name, ETCD_NAME)
            if world.random.random() < self._etcd.late_probability:
                delay = world.random.uniform(_REQUEST_TIMEOUT_SECONDS, _MAX_LATE_SECONDS)
            world.schedule(world.loop.now + delay, apply_request)
        try:
            return await asyncio.wait_for(reply, _REQUEST_TIMEOUT_SECONDS)
        except TimeoutError:
            raise OSError("etcd did not reply in time") from None
