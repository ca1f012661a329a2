"""The link emulation of `stagewise local`, between the simulator's sockets."""

import functools

from stagewise.testing.harness.network import BACKBONE_LATENCY_SECONDS, ShapedNetwork
from stagewise.testing.simulator.loop import Process
from stagewise.testing.simulator.network import Socket
from stagewise.testing.simulator.world import World
from stagewise.transport.link import Link, LinkProfile, ShapedStream


class EmulatedNetwork(ShapedNetwork):
    """Unlike the harness's, its verifiers have a limited link, and connections share it fairly."""

    def __init__(self, world: World, verifier_profile: LinkProfile) -> None:
        super().__init__(world)
        self._verifier_profile = verifier_profile
        self.get_emulated_link = functools.cache(self._create_link)

    def create_socket(self, process: Process, peer_name: str | None) -> Socket:
        return _EmulatedSocket(self, process, peer_name)

    def draw_latency(self, source: str, destination: str) -> float:
        return BACKBONE_LATENCY_SECONDS

    def _create_link(self, name: str) -> Link:
        is_verifier = name.startswith(("verifier", "relay"))
        profile = self._verifier_profile if is_verifier else self.get_link(name).profile
        return Link(profile, lambda: self.world.loop.now)


class _Wire:
    """The transport under a `ShapedStream`. It has no delay and no limit."""

    def __init__(self, socket: "_EmulatedSocket") -> None:
        self._socket = socket

    def write(self, data: memoryview) -> None:
        self._socket.peer.stream.enqueue_incoming(data)

    def is_closing(self) -> bool:
        return not self._socket.peer.is_open

    def pause_reading(self) -> None:
        pass

    resume_reading = pause_reading


class _EmulatedSocket(Socket):
    def __init__(self, network: EmulatedNetwork, process: Process, peer_name: str | None) -> None:
        super().__init__(network, process, peer_name)
        receive = functools.partial(self._run_in_process, self.connection.receive_bytes)
        link = network.get_emulated_link(process.name)
        self.stream = ShapedStream(link, _Wire(self), receive, lambda: None)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self.is_open and self.process.is_alive:
            # The timers of a link must outlive the sending process.
            self._world.loop.environment.context.copy().run(self.stream.write, data)

    def close(self, sends_reset: bool) -> None:
        if self.is_open:
            self._world.loop.environment.context.copy().run(self.stream.enqueue_end)
        super().close(sends_reset)
