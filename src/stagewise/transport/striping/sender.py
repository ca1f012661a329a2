"""A worker's side of striping: when to use stripes, and which of them carries each segment."""

import asyncio
import functools
import logging
import math
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from stagewise.protocol.framing import MAX_SEGMENT_BYTES, FrameError, FrameKind
from stagewise.protocol.parts import Buffer
from stagewise.transport.connection import Connection
from stagewise.transport.striping.format import (
    MAX_SEQUENCE_SPAN,
    MAX_STRIPE_COUNT,
    OFFER,
    add_sequence,
)
from stagewise.transport.striping.window import MAX_BYTES_PER_STRIPE, SharedWindow

logger = logging.getLogger(__name__)

MIN_SPEEDUP = 1.5
"""A smaller one shows that the link is the limit, and that the loss came from its full queue."""
MIN_RETRY_SECONDS, MAX_RETRY_SECONDS = 60.0, 3600.0
MAX_LOSSLESS_SECONDS = 120.0
"""The stripes close after this long without an offer."""
STALL_SECONDS = 1.0
"""A segment that is in flight for longer is repeated on another stripe."""
TIMER_RESOLUTION_SECONDS = 0.001
MIN_STRIPE_COUNT = 2


@dataclass(eq=False, slots=True)
class _Stripe:
    connection: Connection
    in_flight_bytes: int = 0
    is_stalled: bool = False


@dataclass(eq=False, slots=True)
class _Segment:
    sequence: int
    parts: list[memoryview]
    size: int
    stripe: _Stripe | None = None
    """None before it is sent, and if it is on the primary."""
    send_time: float = math.inf
    acked_bytes_at_send: int = 0
    had_backlog: bool = False


class StripeSender:
    """Answers the offers that arrive on `primary`. It does nothing before the first one."""

    def __init__(
        self,
        primary: Connection,
        open_stripe: Callable[[], Awaitable[Connection]],
        clock: Callable[[], float],
    ) -> None:
        self.queued_byte_count = 0
        self._primary, self._open_stripe, self._clock = primary, open_stripe, clock
        self._task: asyncio.Task[None] | None = None
        self._token = b""
        self._offer_time = self._retry_time = -math.inf
        self._retry_seconds = MIN_RETRY_SECONDS
        self._window = SharedWindow(0.0)
        self._peak_rate = 0.0
        """The bytes per second that the stripes reached when they were last open."""
        self._stripes: list[_Stripe] = []
        self._dials: set[asyncio.Task[None]] = set()
        self._dial_count = 0
        """The open, opening and failed stripes. Each check forgets a failed one."""
        self._unsent = deque[_Segment]()
        self._unacked: dict[int, _Segment] = {}
        """In the order of their sequence numbers."""
        self._lost = deque[_Segment]()
        """The unacknowledged segments that wait for another stripe."""
        self._next_sequence = self._acked_bytes = self._in_flight_bytes = 0
        self._pacing_time = -math.inf
        self._is_pacing = False
        self._is_ordered_after_primary = False
        primary.stripe_handler = functools.partial(self._handle_frame, None)
        primary.closed.add_done_callback(lambda _: self.stop_striping())

    def write_frame(self, parts: list[Buffer]) -> None:
        """The last segment of a frame is the only short one."""
        pieces, size = list[memoryview](), 0
        for part in parts:
            view = memoryview(part)
            while view:
                pieces.append(view[: MAX_SEGMENT_BYTES - size])
                view, size = view[len(pieces[-1]) :], size + len(pieces[-1])
                if size == MAX_SEGMENT_BYTES:
                    self._enqueue_segment(pieces, size)
                    pieces, size = [], 0
        if pieces:
            self._enqueue_segment(pieces, size)
        if not self._is_ordered_after_primary:
            # The receiver holds all later segments until this one follows the earlier frames.
            self._is_ordered_after_primary = True
            self._write_on_primary(self._take_unsent())
        self._send_segments()

    def stop_striping(self) -> None:
        """Send every outstanding segment on the primary, so that plain frames can follow."""
        self._primary.frame_writer = None
        for task in filter(None, (self._task, *self._dials)):
            task.cancel()
        stripes, self._stripes, self._task = self._stripes, [], None
        for stripe in stripes:
            stripe.connection.reset("the stripe is no longer needed")
        repeated = [item for item in self._unacked.values() if item.stripe is not None]
        for segment in repeated:
            self._write_on_primary(segment)
        while self._unsent:
            self._write_on_primary(self._take_unsent())
        self._lost.clear()
        self._in_flight_bytes = self._dial_count = 0
        self._is_ordered_after_primary = False

    def _handle_frame(
        self, stripe: _Stripe | None, kind: int, sequence: int, body: memoryview
    ) -> None:
        if kind == FrameKind.SEGMENT_ACK:
            self._handle_ack(stripe, sequence)
        elif kind == FrameKind.STRIPE_OFFER and len(body) == OFFER.size:
            self._handle_offer(*OFFER.unpack(body))
        else:
            raise FrameError(f"a frame of kind {kind} is not expected here")

    def _handle_offer(self, token: bytes, single_rate: float) -> None:
        self._token, self._offer_time = token, self._clock()
        was_faster = self._peak_rate > MIN_SPEEDUP * single_rate
        if self._task is None and (was_faster or self._offer_time >= self._retry_time):
            self._window, self._peak_rate = SharedWindow(single_rate), 0.0
            self._task = asyncio.create_task(self._supervise_stripes(single_rate))

    async def _supervise_stripes(self, single_rate: float) -> None:
        self._retry_time = self._clock() + self._retry_seconds
        self._retry_seconds = min(2 * self._retry_seconds, MAX_RETRY_SECONDS)
        logger.debug("%s receives %.0f B/s with packet loss", self._primary.peer_name, single_rate)
        while self._clock() < self._offer_time + MAX_LOSSLESS_SECONDS:
            if (rate := self._window.estimate_capacity()) is not None:
                self._peak_rate = max(self._peak_rate, rate)
                if self._peak_rate < MIN_SPEEDUP * single_rate:
                    break
            self._dial_count = max(self._dial_count - 1, len(self._stripes) + len(self._dials))
            self._add_stripes()
            await asyncio.sleep(STALL_SECONDS / 2)
            self._check_stall()
            if not self._dials and all(stripe.is_stalled for stripe in self._stripes):
                break
        logger.debug("the stripes reached %.0f B/s", self._peak_rate)
        self.stop_striping()

    def _add_stripes(self) -> None:
        needed_count = MIN_STRIPE_COUNT + self._window.full_stripe_count
        while self._dial_count < min(needed_count, MAX_STRIPE_COUNT):
            self._dial_count += 1
            self._dials.add(task := asyncio.create_task(self._dial_stripe()))
            task.add_done_callback(self._dials.discard)

    async def _dial_stripe(self) -> None:
        try:
            stripe = _Stripe(await self._open_stripe())
        except ConnectionError as error:
            return logger.debug("%s", error)
        stripe.connection.stripe_handler = functools.partial(self._handle_frame, stripe)
        stripe.connection.closed.add_done_callback(lambda _: self._remove_stripe(stripe))
        stripe.connection.send_control_frame(FrameKind.STRIPE_JOIN, 0, self._token)
        self._stripes.append(stripe)
        self._primary.frame_writer = self
        self._send_segments()

    def _remove_stripe(self, stripe: _Stripe) -> None:
        if stripe in self._stripes:
            self._stripes.remove(stripe)
            self._repeat_segments(stripe)

    def _check_stall(self) -> None:
        """Only the oldest segment is checked, because a pause of the receiver delays all."""
        oldest = next((item for item in self._unacked.values() if item.stripe), None)
        if oldest and oldest.stripe and self._clock() > oldest.send_time + STALL_SECONDS:
            self._repeat_segments(oldest.stripe)

    def _repeat_segments(self, stripe: _Stripe) -> None:
        """The stripe gets no further segment until it answers."""
        stripe.is_stalled = True
        for segment in self._unacked.values():
            if segment.stripe is stripe and segment.send_time < math.inf:
                self._end_flight(segment)
                self._lost.append(segment)
        self._send_segments()

    def _handle_ack(self, stripe: _Stripe | None, sequence: int) -> None:
        if stripe is not None:
            stripe.is_stalled = False
        if (segment := self._unacked.pop(sequence, None)) is not None:
            if segment.send_time < math.inf:
                self._acked_bytes += segment.size
                if segment.stripe is stripe:
                    byte_count = self._acked_bytes - segment.acked_bytes_at_send
                    seconds = self._clock() - segment.send_time
                    self._window.add_sample(byte_count, seconds, segment.had_backlog)
                    self._add_stripes()
                self._end_flight(segment)
            elif segment.stripe is not None:
                self._lost.remove(segment)
        self._send_segments()

    def _end_flight(self, segment: _Segment) -> None:
        assert segment.stripe is not None
        segment.stripe.in_flight_bytes -= segment.size
        self._in_flight_bytes -= segment.size
        segment.send_time = math.inf

    def _enqueue_segment(self, parts: list[memoryview], size: int) -> None:
        self._unsent.append(_Segment(self._next_sequence, parts, size))
        self._next_sequence = add_sequence(self._next_sequence, 1)
        self.queued_byte_count += size

    def _take_unsent(self) -> _Segment:
        segment = self._unsent.popleft()
        self._unacked[segment.sequence] = segment
        self.queued_byte_count -= segment.size
        return segment

    def _can_send_next(self) -> bool:
        # Heavy loss or late acknowledgements would otherwise shrink the window without limit.
        size = max(self._window.size, len(self._stripes) * MAX_BYTES_PER_STRIPE)
        if not self._unsent or self._in_flight_bytes >= size:
            return False
        sequence = self._unsent[0].sequence
        return add_sequence(sequence, -next(iter(self._unacked), sequence)) < MAX_SEQUENCE_SPAN

    def _send_segments(self) -> None:
        if not self._is_pacing:
            self._pacing_time = max(self._pacing_time, self._clock())
            self._send_due_segments()

    def _send_due_segments(self) -> None:
        """Each takes the stripe with the fewest bytes in flight, so a faster one gets more.

        A late timer sends all that are due, so it does not lower the rate.
        """
        self._is_pacing = False
        stripes = [stripe for stripe in self._stripes if not stripe.is_stalled]
        while stripes and (self._lost or self._can_send_next()):
            if (delay := self._pacing_time - self._clock()) > TIMER_RESOLUTION_SECONDS:
                self._is_pacing = True
                asyncio.get_running_loop().call_later(delay, self._send_due_segments)
                return
            backlog_bytes = self._in_flight_bytes + self.queued_byte_count
            segment = self._lost.popleft() if self._lost else self._take_unsent()
            self._pacing_time += segment.size / self._window.pacing_bytes_per_second
            segment.stripe = stripe = min(stripes, key=lambda item: item.in_flight_bytes)
            segment.send_time, segment.acked_bytes_at_send = self._clock(), self._acked_bytes
            segment.had_backlog = backlog_bytes > self._window.bytes_per_round_trip
            stripe.in_flight_bytes += segment.size
            self._in_flight_bytes += segment.size
            stripe.connection.send_control_frame(
                FrameKind.SEGMENT, segment.sequence, *segment.parts
            )

    def _write_on_primary(self, segment: _Segment) -> None:
        """It is never repeated, but it limits the sequence numbers until it is acknowledged."""
        self._primary.send_control_frame(FrameKind.SEGMENT, segment.sequence, *segment.parts)
        segment.parts, segment.stripe, segment.send_time = [], None, math.inf
