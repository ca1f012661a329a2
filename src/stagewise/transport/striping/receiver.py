"""The listener's side of striping: it offers stripes, admits them, and reorders their segments."""

import asyncio
import functools
import secrets
import statistics
import weakref
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from stagewise.protocol.framing import MAX_CALL_ID, MAX_SEGMENT_BYTES, FrameError, FrameKind
from stagewise.transport.connection import Connection
from stagewise.transport.striping.format import (
    MAX_SEQUENCE_SPAN,
    MAX_STRIPE_COUNT,
    OFFER,
    TOKEN_SIZE,
    add_sequence,
)

LOSS_CHECK_SECONDS = 0.5
MIN_LOSS_COUNT, LOSS_INTERVAL_BYTES = 4, 24 * 10**6
"""An offer needs this many checks with loss within these bytes. Rarer loss costs little."""
# A sender repeats a segment only if its stripe stalls or closes.
MAX_COPIES_PER_SEGMENT = 3
MAX_QUEUED_ACK_BYTES = 2**16


@dataclass(slots=True)
class _CheckHistory:
    byte_count: int = 0
    out_of_order_count: int = 0
    losses: deque[tuple[int, float]] = field(default_factory=lambda: deque(maxlen=MIN_LOSS_COUNT))
    """The received bytes and their rate, at the last checks that found loss."""


class SegmentReceiver:
    """Restores the order of the segments of one worker's connection."""

    def __init__(self, primary: Connection) -> None:
        self.primary = primary
        self.stripes: set[Connection] = set()
        self.token = secrets.token_bytes(TOKEN_SIZE)
        self._early_segments: dict[int, bytes] = {}
        self._next_sequence = 0
        self._gap_time = 0.0
        """Since when `_early_segments` have waited for `_next_sequence`."""
        self._allowed_segment_count = MAX_COPIES_PER_SEGMENT * MAX_SEQUENCE_SPAN
        self.attach_connection(primary)

    def attach_connection(self, connection: Connection) -> None:
        connection.stripe_handler = functools.partial(self._handle_frame, connection)

    def _handle_frame(self, source: Connection, kind: int, sequence: int, body: memoryview) -> None:
        if kind != FrameKind.SEGMENT:
            raise FrameError(f"a frame of kind {kind} is not expected here")
        if source is not self.primary and source.queued_byte_count > MAX_QUEUED_ACK_BYTES:
            raise FrameError("the peer does not read the acknowledgements of its segments")
        try:
            self._store_segment(sequence, body)
        except FrameError as error:
            self.primary.close(str(error))
        source.send_control_frame(FrameKind.SEGMENT_ACK, sequence)

    def _store_segment(self, sequence: int, body: memoryview) -> None:
        self._allowed_segment_count -= 1
        if self._allowed_segment_count < 0:
            raise FrameError(f"more than {MAX_COPIES_PER_SEGMENT} copies of each segment arrived")
        distance = add_sequence(sequence, -self._next_sequence)
        now = asyncio.get_running_loop().time()
        if not self._early_segments:
            self._gap_time = now
        if distance == 0:
            content: bytes | memoryview | None = body
            while content is not None:
                self._next_sequence = add_sequence(self._next_sequence, 1)
                self._allowed_segment_count += MAX_COPIES_PER_SEGMENT
                self.primary.receive_segment(content, now - self._gap_time)
                self._gap_time = now
                content = self._early_segments.pop(self._next_sequence, None)
        elif distance < MAX_SEQUENCE_SPAN:
            self._early_segments[sequence] = bytes(body)  # A view would retain its whole read.
        elif distance <= MAX_CALL_ID // 2:  # Otherwise it is a copy of a delivered segment.
            raise FrameError(f"segment {sequence} is too far ahead of {self._next_sequence}")


class StripeAcceptor:
    """Serves all connections of one listener, with at most `max_stripe_count` stripes in total."""

    def __init__(self, max_stripe_count: int) -> None:
        self._max_stripe_count = max_stripe_count
        self._stripes: set[Connection] = set()
        self._histories = weakref.WeakKeyDictionary[Connection, _CheckHistory]()
        self._receivers: dict[Connection, SegmentReceiver] = {}
        self._receivers_by_token: dict[bytes, SegmentReceiver] = {}

    def accept_stripe(self, stripe: Connection) -> None:
        """It stays anonymous until it presents the token of an authenticated connection."""
        stripe.handler = lambda message: stripe.close("a stripe carries only segments")
        stripe.stripe_handler = functools.partial(self._join_stripe, stripe)

    async def offer_stripes(self, list_connections: Callable[[], list[Connection]]) -> None:
        """Until cancelled, tell each authenticated worker when its packets are being lost."""
        while True:
            await asyncio.sleep(LOSS_CHECK_SECONDS)
            for item in list_connections():
                is_worker = item.peer_name is None and not (item.is_anonymous or item.is_closed)
                if is_worker and item not in self._stripes:
                    self._check_loss(item)

    def _check_loss(self, primary: Connection) -> None:
        if (history := self._histories.get(primary)) is None:
            history = self._histories[primary] = _CheckHistory()
        rate = primary.receive_bytes_per_second
        if rate is None or primary.received_byte_count < history.byte_count + MAX_SEGMENT_BYTES:
            return
        receiver, previous_count = self._receivers.get(primary), history.out_of_order_count
        stripes = receiver.stripes if receiver else ()
        counts = (item.count_out_of_order_packets() for item in (primary, *stripes))
        history.out_of_order_count = sum(counts)
        history.byte_count = primary.received_byte_count
        if history.out_of_order_count <= previous_count:
            return
        history.losses.append((history.byte_count, rate))
        offsets, rates = zip(*history.losses, strict=True)
        is_frequent = (
            len(rates) == MIN_LOSS_COUNT and offsets[-1] - offsets[0] < LOSS_INTERVAL_BYTES
        )
        if is_frequent or stripes:
            token = (receiver or self._add_receiver(primary)).token
            offer = OFFER.pack(token, statistics.median(rates))
            primary.send_control_frame(FrameKind.STRIPE_OFFER, 0, offer)

    def _add_receiver(self, primary: Connection) -> SegmentReceiver:
        receiver = self._receivers[primary] = SegmentReceiver(primary)
        self._receivers_by_token[receiver.token] = receiver
        primary.closed.add_done_callback(lambda _: self._remove_receiver(receiver))
        return receiver

    def _remove_receiver(self, receiver: SegmentReceiver) -> None:
        del self._receivers[receiver.primary], self._receivers_by_token[receiver.token]
        for stripe in receiver.stripes:
            stripe.close("its primary has closed")

    def _join_stripe(self, stripe: Connection, kind: int, _: int, body: memoryview) -> None:
        receiver = self._receivers_by_token.get(bytes(body))
        if kind != FrameKind.STRIPE_JOIN or receiver is None:
            raise FrameError("a stripe must begin with the token of an open connection")
        if (
            len(receiver.stripes) >= MAX_STRIPE_COUNT
            or len(self._stripes) >= self._max_stripe_count
        ):
            raise FrameError("the connection or the listener has its maximum number of stripes")
        self._stripes.add(stripe)
        receiver.stripes.add(stripe)
        receiver.attach_connection(stripe)
        stripe.max_frame_bytes = MAX_SEGMENT_BYTES
        stripe.closed.add_done_callback(lambda _: self._remove_stripe(receiver, stripe))

    def _remove_stripe(self, receiver: SegmentReceiver, stripe: Connection) -> None:
        stripe.reset("the stripe has closed")  # A lingering socket would evade the limits.
        self._stripes.remove(stripe)
        receiver.stripes.remove(stripe)
