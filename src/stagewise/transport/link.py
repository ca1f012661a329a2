"""Rate limits and delays for all connections of a node: link emulation, and a volunteer's caps.

Each direction is a delay followed by a fair queue. The queue keeps its own timeline, on which a
slice starts when the previous one ends, so late timers delay a slice but do not lower the rate.
Timers are expensive, so a frame is cut into as few slices as the receiver's rate estimate, its
idle timeout and fairness allow.
"""

import asyncio
import heapq
import itertools
import math
import random
from collections import deque
from collections.abc import Callable

import msgspec

from stagewise.config import LocalConfig
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES
from stagewise.transport.traffic import PROCESS_TRAFFIC

MEGABIT = 1e6
# Timers have a resolution of 1 ms, so rounding to the nearest one leaves no bias.
_TIMER_TOLERANCE_SECONDS = 0.0005
_MAX_TIMER_LEAD_SECONDS = 0.001
_TIMER_LEAD_GAIN = 0.1
_SLICE_SECONDS = 0.1
_SHARED_SLICE_SECONDS = 0.002
_MIN_SLICE_BYTES = 1024
_FIRST_SLICE_BYTES = 64
_MIN_RECEIVE_WINDOW_BYTES = 256 * 1024


class LinkProfile(msgspec.Struct, frozen=True):
    """A node's access link. `math.inf` is an unlimited rate."""

    uplink_bits_per_second: float = math.inf
    downlink_bits_per_second: float = math.inf
    round_trip_seconds: float = 0.0
    """Half is added to each direction."""

    def __post_init__(self) -> None:
        if not (self.uplink_bits_per_second > 0 and self.downlink_bits_per_second > 0):
            raise ValueError(f"link rates must be positive: {self}")
        if not 0 <= self.round_trip_seconds < math.inf:
            raise ValueError(f"round_trip_seconds must be finite and not negative: {self}")


def draw_worker_link(local: LocalConfig, generator: random.Random) -> LinkProfile:
    scale = MEGABIT * local.rate_scale
    uplink = local.uplink_median_mbit * generator.lognormvariate(0, local.uplink_sigma)
    downlink = local.downlink_median_mbit * generator.lognormvariate(0, local.downlink_sigma)
    round_trip_ms = generator.uniform(local.min_round_trip_ms, local.max_round_trip_ms)
    return LinkProfile(uplink * scale, downlink * scale, round_trip_ms / 1000 * local.delay_scale)


class _Flow:
    """One direction of one connection."""

    def __init__(self, deliver: Callable[[memoryview], None], abort: Callable[[], None]) -> None:
        self._deliver, self._abort = deliver, abort
        self._has_failed = False
        self.chunks: deque[memoryview] = deque()
        self.is_chunk_started = False
        self.queued_byte_count = 0
        self.service_tag = 0
        self.is_discarded = False
        """The connection has ended, so the remaining chunks take no time."""

    def deliver(self, data: memoryview) -> None:
        """An exception ends only this connection, as it does in a transport without a link."""
        if self._has_failed and data:  # The stream has a gap. An empty chunk is its end.
            return
        try:
            self._deliver(data)
        except Exception as error:
            self._has_failed = True
            self._abort()
            context = {"message": "A delivery failed, and ends its connection", "exception": error}
            asyncio.get_running_loop().call_exception_handler(context)


class _Shaper:
    """One direction of a link: start-time fair queuing by bytes."""

    def __init__(self, clock: Callable[[], float], marks_frame_start: bool) -> None:
        self.bytes_per_second = math.inf
        self.delay_seconds = 0.0
        self.flow_count = 0
        self._clock = clock
        self._marks_frame_start = marks_frame_start
        self._delayed: deque[tuple[float, _Flow, memoryview]] = deque()
        self._backlog: list[tuple[int, int, _Flow]] = []
        self._sequence = itertools.count()
        self._service_tag = 0
        self._slice: tuple[_Flow, memoryview] | None = None
        self._slice_end_time = -math.inf
        self._timer_lead_seconds = 0.0
        self._is_busy = False

    def enqueue(self, flow: _Flow, chunk: memoryview) -> None:
        """Deliver `chunk` to `flow` after the delay and its transmission time."""
        now = self._clock()
        arrival_time = now + self.delay_seconds
        end_time = max(self._slice_end_time, arrival_time) + len(chunk) / self.bytes_per_second
        if not self._is_busy and end_time - now < _TIMER_TOLERANCE_SECONDS:
            self._slice_end_time = end_time  # Most messages on a fast link need no queue.
            flow.deliver(chunk)
            return
        flow.queued_byte_count += len(chunk)
        self._delayed.append((arrival_time, flow, chunk))
        if not self._is_busy:
            self._is_busy = True
            self._deliver_slices(now)

    def _handle_timer(self) -> None:
        # Waking a process takes up to a millisecond. This integrator drives the mean error to 0.
        now = self._clock()
        error_seconds = min(now - self._slice_end_time, _MAX_TIMER_LEAD_SECONDS)
        lead_seconds = self._timer_lead_seconds + _TIMER_LEAD_GAIN * error_seconds
        self._timer_lead_seconds = max(0.0, min(lead_seconds, _MAX_TIMER_LEAD_SECONDS))
        self._deliver_slices(max(now, self._slice_end_time))

    def _deliver_slices(self, now: float) -> None:
        while self._slice is not None or self._start_slice():
            if self._slice_end_time - now > _TIMER_TOLERANCE_SECONDS:
                delay = self._slice_end_time - self._clock() - self._timer_lead_seconds
                asyncio.get_running_loop().call_later(delay, self._handle_timer)
                return
            assert self._slice is not None
            (flow, data), self._slice = self._slice, None
            flow.queued_byte_count -= len(data)
            flow.deliver(data)
        self._is_busy = False

    def _start_slice(self) -> bool:
        if not self._backlog:
            if not self._delayed:
                return False
            self._slice_end_time = max(self._slice_end_time, self._delayed[0][0])
        while self._delayed and self._delayed[0][0] <= self._slice_end_time:
            _, flow, chunk = self._delayed.popleft()
            if not flow.chunks:
                flow.service_tag = max(flow.service_tag, self._service_tag)
                heapq.heappush(self._backlog, (flow.service_tag, next(self._sequence), flow))
            flow.chunks.append(chunk)
        self._service_tag, _, flow = heapq.heappop(self._backlog)
        data = self._take_slice(flow)
        flow.service_tag += len(data)
        if flow.chunks:
            heapq.heappush(self._backlog, (flow.service_tag, next(self._sequence), flow))
        self._slice = (flow, data)
        if not flow.is_discarded:
            self._slice_end_time += len(data) / self.bytes_per_second
        return True

    def _take_slice(self, flow: _Flow) -> memoryview:
        chunk = flow.chunks.popleft()
        seconds = _SLICE_SECONDS if self.flow_count == 1 else _SHARED_SLICE_SECONDS
        size = int(min(len(chunk), max(_MIN_SLICE_BYTES, self.bytes_per_second * seconds)))
        min_timed_bytes = max(
            MIN_TIMED_FRAME_BYTES, self.bytes_per_second * _TIMER_TOLERANCE_SECONDS
        )
        if self._marks_frame_start and not flow.is_chunk_started and len(chunk) >= min_timed_bytes:
            size = _FIRST_SLICE_BYTES
        flow.is_chunk_started = size < len(chunk)
        if flow.is_chunk_started:
            flow.chunks.appendleft(chunk[size:])
        return chunk[:size]


class Link:
    """The budget that all connections of one node share."""

    def __init__(self, profile: LinkProfile, clock: Callable[[], float]) -> None:
        self.uplink = _Shaper(clock, marks_frame_start=True)
        self.downlink = _Shaper(clock, marks_frame_start=False)
        self.set_profile(profile)

    def set_profile(self, profile: LinkProfile) -> None:
        """Apply `profile` to open and future connections, from the next slice on."""
        self.profile = profile
        self.uplink.bytes_per_second = profile.uplink_bits_per_second / 8
        self.downlink.bytes_per_second = profile.downlink_bits_per_second / 8
        self.uplink.delay_seconds = self.downlink.delay_seconds = profile.round_trip_seconds / 2


class ClosedTransport(asyncio.Transport):
    """Replaces a lost transport, so that no reference cycle retains its TLS buffers."""

    def is_closing(self) -> bool:
        return True

    def get_write_buffer_size(self) -> int:
        return 0

    def abort(self) -> None:
        pass


class ShapedStream:
    """Passes the bytes between a transport and its connection through a `Link`."""

    def __init__(
        self,
        link: Link,
        transport: asyncio.Transport,
        receive_bytes: Callable[[memoryview], None],
        handle_end: Callable[[], None],
    ) -> None:
        self._link = link
        self._transport = transport
        self._receive_bytes = receive_bytes
        self._handle_end = handle_end
        self._outgoing = _Flow(self._deliver_outgoing, self.abort)
        self._incoming = _Flow(self._deliver_incoming, self.abort)
        self._is_open = True
        self._is_paused = False
        link.uplink.flow_count += 1
        link.downlink.flow_count += 1

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._is_open:
            self._link.uplink.enqueue(self._outgoing, memoryview(data))

    def get_write_buffer_size(self) -> int:
        transport_bytes = self._transport.get_write_buffer_size() if self._is_open else 0
        return self._outgoing.queued_byte_count + transport_bytes

    def abort(self) -> None:
        self._is_open = False
        self._incoming.is_discarded = True
        self._transport.abort()

    def enqueue_incoming(self, chunk: memoryview) -> None:
        """Accept bytes from the transport, and stop reading when the window is full."""
        self._link.downlink.enqueue(self._incoming, chunk)
        if self._is_open and not self._is_paused and self._is_window_full():
            self._is_paused = True
            self._transport.pause_reading()

    def enqueue_end(self) -> None:
        """Accept the end of the stream, which follows the bytes that are still queued."""
        self._is_open = False
        self._transport = ClosedTransport()
        self._link.uplink.flow_count -= 1
        self._link.downlink.flow_count -= 1
        self._outgoing.is_discarded = True
        self._link.downlink.enqueue(self._incoming, memoryview(b""))

    def _is_window_full(self) -> bool:
        downlink = self._link.downlink
        window_bytes = downlink.bytes_per_second * (downlink.delay_seconds + _SLICE_SECONDS)
        return self._incoming.queued_byte_count > max(window_bytes, _MIN_RECEIVE_WINDOW_BYTES)

    def _deliver_outgoing(self, data: memoryview) -> None:
        if self._is_open and not self._transport.is_closing():
            PROCESS_TRAFFIC.add_sent_bytes(len(data))
            self._transport.write(data)

    def _deliver_incoming(self, data: memoryview) -> None:
        if not data:
            self._handle_end()
            return
        self._receive_bytes(data)
        if self._is_open and self._is_paused and not self._is_window_full():
            self._is_paused = False
            self._transport.resume_reading()
