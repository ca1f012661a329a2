"""A fake network with TCP's semantics, under the production `Connection`.

Bytes arrive in order or not at all. A partition holds them back, as retransmission would, until it
heals or the connection times out. A killed process resets its connections; a machine that lost
power is silent, and resets a connection only when it receives bytes after its restart.
"""

import asyncio
from collections import Counter, deque
from collections.abc import Callable
from dataclasses import dataclass

from stagewise.protocol.base import Message
from stagewise.protocol.framing import HEADER, FrameKind, decode_message
from stagewise.testing.history.tap import Observer, TappedMessage
from stagewise.testing.simulator.loop import Process
from stagewise.testing.simulator.world import World
from stagewise.transport.connection import Connection
from stagewise.transport.tls import CONNECT_TIMEOUT_SECONDS

_RETRANSMIT_SECONDS = 0.5
_HANDSHAKE_TRIP_COUNT = 4

Tap = Callable[[str, str, Message], None]
"""Receives the source, the destination and the content of every message that is sent."""


class Socket:
    """One end of a connection, and the bytes that it has sent and that are in flight."""

    peer: "Socket"

    def __init__(self, network: "FakeNetwork", process: Process, peer_name: str | None) -> None:
        self.process = process
        self.is_open = True
        self._network = network
        self._world = network.world
        self._in_flight: deque[tuple[float, bytes | None]] = deque()
        """The arrival time and content of each segment. None is a reset."""
        self.connection = process.context.copy().run(
            Connection, self, peer_name, self._world.loop.time
        )
        network.sockets[self] = None
        network.counted_sockets.setdefault(process, []).append(self)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if not self.is_open or not self.process.is_alive:
            return
        _, kind, call_id = HEADER.unpack_from(data)
        frame = bytes(data)
        if kind in (FrameKind.KEEPALIVE, FrameKind.CLOSE):
            self._send_segment(frame)
            return
        message = decode_message(frame[HEADER.size :])
        if self._world.allow_effect(self.process, type(message).__name__):
            self._network.tap(self.process.name, self.peer.process.name, message)
            for socket in (self, self.peer):
                if observe := self._network.observers.get(socket.process):
                    source = (id(socket), socket.peer.process.name, socket is not self)
                    observe(TappedMessage(*source, kind == FrameKind.REPLY, call_id, message))
            segments = [frame]
            if self._network.hostile_machines.get(self.process.name):
                garbage = HEADER.pack(1, kind, 0) + b"\xc1"
                choices = [segments, [], [frame, frame], [garbage]]
                [segments] = self._world.random.choices(choices, weights=[12, 2, 1, 1])
            for segment in segments:
                self._send_segment(segment)

    def get_write_buffer_size(self) -> int:
        return 0

    def abort(self) -> None:
        if self.is_open and self.process.is_alive:
            self.close(sends_reset=True)

    def close(self, sends_reset: bool) -> None:
        """End the stream at this end."""
        if sends_reset:
            self._send_segment(None)
        self.is_open = False
        self._network.sockets.pop(self, None)
        self._run_in_process(self.connection.handle_stream_end, "the connection was reset")

    def drop_unsent_bytes(self) -> None:
        """Lose a random suffix of the segments in flight, which had not left the machine."""
        for _ in range(self._world.random.randint(0, len(self._in_flight))):
            self._in_flight.pop()

    def _run_in_process(self, callback: Callable[..., None], argument: object) -> None:
        self._world.loop.schedule(self.process, self._world.loop.now, callback, argument)

    def _send_segment(self, segment: bytes | None) -> None:
        delay = self._network.draw_latency(self.process.name, self.peer.process.name)
        self._schedule_arrival(self._world.loop.now + delay, segment)

    def _schedule_arrival(self, arrival_time: float, segment: bytes | None) -> None:
        self._in_flight.append((arrival_time, segment))
        if len(self._in_flight) == 1:
            self._world.schedule(arrival_time, self._deliver_segments)

    def _deliver_segments(self) -> None:
        now, peer, network = self._world.loop.now, self.peer, self._network
        if self._in_flight and not network.is_reachable(self.process.name, peer.process.name):
            if peer.is_open or self.is_open:
                self._world.schedule(now + _RETRANSMIT_SECONDS, self._deliver_segments)
            return
        segments = []
        while self._in_flight and self._in_flight[0][0] <= now:
            segments.append(self._in_flight.popleft()[1])
        if self._in_flight:
            self._world.schedule(self._in_flight[0][0], self._deliver_segments)
        data = b"".join(filter(None, segments))
        if not peer.is_open:
            if data and self.is_open:
                peer._send_segment(None)
            return
        if data:
            peer._run_in_process(peer.connection.receive_bytes, data)
        if None in segments:
            peer.close(sends_reset=False)


@dataclass
class _Listener:
    network: "FakeNetwork"
    process: Process
    address: str
    accept: Callable[[Connection], None]
    authorities: tuple[bytes, ...]

    def close(self) -> None:
        if self.network.listeners.get(self.process.name) is self:
            del self.network.listeners[self.process.name]


class FakeNetwork:
    """Connects the machines of one simulation. A machine has the name of its node."""

    def __init__(self, world: World, tap: Tap) -> None:
        self.world = world
        self.tap = tap
        self.observers: dict[Process, Observer] = {}
        """Each receives the messages to and from its process, when they are sent."""
        self.sockets: dict[Socket, None] = {}
        self.counted_sockets: dict[Process, list[Socket]] = {}
        """Also the closed ones, until `count_delivered_bytes` has added them to its totals."""
        self._closed_byte_counts: dict[Process, tuple[int, int]] = {}
        self.listeners: dict[str, _Listener] = {}
        self.latency_seconds: dict[str, float] = {}
        """By machine, the median delay of its access link."""
        self.blocked_routes: Counter[tuple[str, str]] = Counter()
        """By (source, destination), the number of partitions that drop the packets."""
        self.unpowered_machines: set[str] = set()
        self.hostile_machines: Counter[str] = Counter()
        """The workers that omit, duplicate and malform some of their frames."""

    def create_socket(self, process: Process, peer_name: str | None) -> Socket:
        return Socket(self, process, peer_name)

    def count_delivered_bytes(self, process: Process) -> tuple[int, int]:
        """Return the bytes that have arrived from `process`, and those that have arrived at it."""

        def add_byte_counts(sockets: list[Socket]) -> tuple[int, int]:
            sent_bytes, received_bytes = self._closed_byte_counts.get(process, (0, 0))
            sent_bytes += sum(socket.peer.connection.received_byte_count for socket in sockets)
            received_bytes += sum(socket.connection.received_byte_count for socket in sockets)
            return sent_bytes, received_bytes

        sockets = self.counted_sockets.get(process, [])
        self._closed_byte_counts[process] = add_byte_counts([s for s in sockets if not s.is_open])
        self.counted_sockets[process] = [socket for socket in sockets if socket.is_open]
        return add_byte_counts(self.counted_sockets[process])

    def is_reachable(self, source: str, destination: str) -> bool:
        is_blocked = self.blocked_routes.get((source, destination))
        return not is_blocked and destination not in self.unpowered_machines

    def draw_latency(self, source: str, destination: str) -> float:
        return self.world.draw_delay(
            self.latency_seconds[source] + self.latency_seconds[destination]
        )

    def reset_connections(self, name: str) -> None:
        """Reset every connection of a machine, and lose some of the bytes in flight."""
        for socket in [socket for socket in self.sockets if socket.process.name == name]:
            socket.drop_unsent_bytes()
            socket.close(sends_reset=name not in self.unpowered_machines)


class NetworkInterface:
    """The `Network` of one process."""

    def __init__(self, network: FakeNetwork, process: Process, is_trusted: bool) -> None:
        self._network = network
        self._process = process
        self._certificate_name = process.name if is_trusted else None
        self.authorities: tuple[bytes, ...] = ()
        """The certificates of this process's authority and its predecessors. If there are none,
        the process neither checks its peers nor is checked."""

    def trust_authority(self, certificate: bytes) -> None:
        self.authorities = (certificate,)

    async def listen(self, address: str, accept: Callable[[Connection], None]) -> _Listener:
        listener = _Listener(self._network, self._process, address, accept, self.authorities)
        if self._process.is_alive:
            self._network.listeners[self._process.name] = listener
        return listener

    async def connect(self, address: str, peer_name: str) -> Connection:
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                listener = await self._run_handshake(peer_name)
        except TimeoutError:
            raise ConnectionError(f"cannot connect to {peer_name}: timed out") from None
        accepted = listener.authorities[: 1 if self._certificate_name else None]
        if self.authorities and accepted and self.authorities[0] not in accepted:
            raise ConnectionError(f"cannot connect to {peer_name}: it has other credentials")
        client = self._network.create_socket(self._process, peer_name)
        server = self._network.create_socket(listener.process, self._certificate_name)
        client.peer, server.peer = server, client
        server._run_in_process(listener.accept, server.connection)
        return client.connection

    async def _run_handshake(self, peer_name: str) -> _Listener:
        network, name = self._network, self._process.name
        await asyncio.sleep(_HANDSHAKE_TRIP_COUNT * network.draw_latency(name, peer_name))
        while True:
            if network.is_reachable(name, peer_name) and network.is_reachable(peer_name, name):
                listener = network.listeners.get(peer_name)
                if listener is None or not listener.process.is_alive:
                    raise ConnectionError(f"cannot connect to {peer_name}: refused")
                if not listener.process.is_paused:
                    return listener
            await asyncio.sleep(_RETRANSMIT_SECONDS)
