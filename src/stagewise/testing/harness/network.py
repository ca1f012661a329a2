"""The simulator's network, with the rate limits and the delay of each machine's access link."""

import dataclasses
from collections.abc import Callable

from stagewise.protocol.base import Message
from stagewise.protocol.framing import HEADER, FrameKind, decode_message
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.testing.simulator.loop import Process
from stagewise.testing.simulator.network import FakeNetwork, Socket
from stagewise.testing.simulator.world import World
from stagewise.transport.link import LinkProfile

BACKBONE_LATENCY_SECONDS = 0.0002
# The receiver estimates the uplink from the arrival times of a frame's parts.
FIRST_SEGMENT_BYTES = 64
MAX_SEGMENT_SECONDS = 0.1


@dataclasses.dataclass
class AccessLink:
    """One first-in, first-out queue for each direction."""

    profile: LinkProfile = dataclasses.field(default_factory=LinkProfile)
    uplink_idle_time: float = 0.0
    downlink_idle_time: float = 0.0
    on_request: Callable[[Message], None] | None = None
    """Receives each request for this machine that is sent in one part."""


class ShapedNetwork(FakeNetwork):
    """Connects the machines of a harness run. A machine has no rate limit by default."""

    def __init__(self, world: World) -> None:
        super().__init__(world, lambda source, destination, message: None)
        self._links: dict[str, AccessLink] = {}

    def get_link(self, name: str) -> AccessLink:
        return self._links.setdefault(name, AccessLink())

    def delay_uplink(self, name: str, seconds: float) -> None:
        """Delay the machine's later messages, as a call that blocks its process would."""
        link = self.get_link(name)
        link.uplink_idle_time = max(link.uplink_idle_time, self.world.loop.now) + seconds

    def create_socket(self, process: Process, peer_name: str | None) -> Socket:
        return _ShapedSocket(self, process, peer_name)

    def draw_latency(self, source: str, destination: str) -> float:
        profiles = (self.get_link(name).profile for name in (source, destination))
        return BACKBONE_LATENCY_SECONDS + sum(item.round_trip_seconds for item in profiles) / 2


class _ShapedSocket(Socket):
    peer: "_ShapedSocket"

    def __init__(self, network: ShapedNetwork, process: Process, peer_name: str | None) -> None:
        super().__init__(network, process, peer_name)
        self._link = network.get_link(process.name)
        self._latency_seconds: float | None = None

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self.is_open or not self.process.is_alive:
            return
        content = bytes(data)
        if (on_request := self.peer._link.on_request) is not None and len(content) > HEADER.size:
            size, kind, _ = HEADER.unpack_from(content)
            if kind == FrameKind.REQUEST and len(content) == HEADER.size + size:
                on_request(decode_message(content[HEADER.size :]))
        if len(content) < MIN_TIMED_FRAME_BYTES:
            self._transmit_segment(content)
            return
        max_size = self._link.profile.uplink_bits_per_second / 8 * MAX_SEGMENT_SECONDS
        size = max(FIRST_SEGMENT_BYTES, int(min(max_size, len(content))))
        self._transmit_segment(content[:FIRST_SEGMENT_BYTES])
        for start in range(FIRST_SEGMENT_BYTES, len(content), size):
            self._transmit_segment(content[start : start + size])

    def _transmit_segment(self, segment: bytes) -> None:
        if self._latency_seconds is None:
            names = self.process.name, self.peer.process.name
            self._latency_seconds = self._network.draw_latency(*names)
        source, destination, bit_count = self._link, self.peer._link, 8 * len(segment)
        time = max(source.uplink_idle_time, self._world.loop.now)
        source.uplink_idle_time = time = time + bit_count / source.profile.uplink_bits_per_second
        # An unlimited downlink has no queue, so that one slow sender cannot delay the others.
        if download_seconds := bit_count / destination.profile.downlink_bits_per_second:
            time = max(destination.downlink_idle_time, time) + download_seconds
            destination.downlink_idle_time = time
        self._schedule_arrival(time + self._latency_seconds, segment)
