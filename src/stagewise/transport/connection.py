"""Requests, replies and notifications over one ordered byte stream.

Both ends may send requests. Messages are dispatched from the read callback, so a message costs a
task only if its handler is a coroutine. Every resource that the peer can consume has a limit, and
a peer that exceeds one is told the reason and disconnected.

An accepted peer without a client certificate is *anonymous*. The node ends that state by raising
`max_frame_bytes` once the peer has proved its identity.
"""

import asyncio
import functools
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, Protocol, TypeVar

from stagewise.protocol.base import Done, Failure, Message, RequestError
from stagewise.protocol.framing import (
    HEADER,
    MAX_CALL_ID,
    MAX_FRAME_BYTES,
    MAX_SEGMENT_BYTES,
    FrameError,
    FrameKind,
    FrameParser,
    decode_message,
    encode_control_frame,
    encode_frame_parts,
)
from stagewise.protocol.parts import Buffer
from stagewise.protocol.rate import RateEstimator
from stagewise.transport.link import ClosedTransport
from stagewise.transport.stalls import StallLog
from stagewise.transport.token_bucket import TokenBucket

Reply = TypeVar("Reply", bound=Message)
Handler = Callable[[Message], Message | Awaitable[Message | None] | None]

ANONYMOUS_MAX_FRAME_BYTES = 4096
MAX_REASON_LENGTH = 1000
MAX_PENDING_CALLS = 65536
# The send queue holds one step's hand-offs, at the peer's frame limit.
MAX_QUEUED_FRAMES = 512
MAX_QUEUED_BYTES = 2**32
# The limits of the frames other than replies, for a peer without a certificate.
MAX_UNSOLICITED_FRAME_BYTES = 8192
MAX_UNSOLICITED_BURST_COUNT, MAX_UNSOLICITED_FRAMES_PER_SECOND = 100, 20
# The stream counts its queue after encryption, and in whole writes.
QUEUE_OVERHEAD_RATIO, QUEUE_OVERHEAD_BYTES = 2, 2**20

# Timeouts count ticks, not seconds, so a pause of this process does not expire its connections.
TICK_SECONDS = 5.0
MAX_IDLE_TICKS = 6
MAX_ANONYMOUS_TICKS = 12
MIN_BYTES_PER_TICK = 256


MALFORMED_REPLY_CODE = "malformed_reply"
"""Of the `Failure` by which a relay reports a `MalformedReplyError`."""


class MalformedReplyError(ConnectionError):
    """The reply to this call was too large, or not of its type, which closed the connection."""


class Limits(NamedTuple):
    """What one class of peers may consume."""

    pending_handler_count: int
    linger_seconds: float
    """How long a closed connection may take to deliver its queue and the reason."""


ANONYMOUS_LIMITS = Limits(pending_handler_count=4, linger_seconds=1.0)
WORKER_LIMITS = Limits(pending_handler_count=64, linger_seconds=10.0)
TRUSTED_LIMITS = Limits(MAX_PENDING_CALLS, linger_seconds=10.0)

_DONE = Done()


class _PendingCall(NamedTuple):
    future: asyncio.Future[Any]
    reply_type: type[Message]
    max_reply_bytes: int
    end_offset: int
    """The value of `sent_byte_count` after the request."""


class Stream(Protocol):
    """The part of an asyncio transport that a connection uses."""

    def write(self, data: Buffer, /) -> None: ...

    def get_write_buffer_size(self) -> int: ...

    def abort(self) -> None: ...


class FrameWriter(Protocol):
    """Sends the frames of a connection in segments. See `transport.striping`."""

    queued_byte_count: int

    def write_frame(self, parts: list[Buffer]) -> None: ...

    def stop_striping(self) -> None: ...


def refuse_message(message: Message) -> None:
    """The handler of a connection that expects only replies."""
    raise RequestError("unexpected_message", f"{type(message).__name__} is not expected here")


class Connection:
    """One end of a connection. The network calls `receive_bytes` and `handle_stream_end`."""

    def __init__(self, stream: Stream, peer_name: str | None, clock: Callable[[], float]) -> None:
        self.peer_name = peer_name
        """The name in the peer's certificate. None for a worker."""
        self.handler: Handler = refuse_message
        """Called in arrival order, possibly before the caller of an earlier reply has resumed.

        None means `Done`, and `RequestError` means `Failure`. A notification has no reply, so
        refusing a worker's notification closes the connection.
        """
        self.set_pacing_rate: Callable[[int], None] = lambda bytes_per_second: None
        """Limits the rate at which the kernel sends. The network sets it, if it has sockets."""
        self.count_out_of_order_packets: Callable[[], int] = lambda: 0
        """Packets that follow a lost one count. The network sets it, if it has sockets."""
        self.stripe_handler: Callable[[int, int, memoryview], None] | None = None
        """Gets the kind, call ID and body of each striping frame, and can raise `FrameError`."""
        self.frame_writer: FrameWriter | None = None
        self.close_reason: str | None = None
        self.sent_byte_count = 0
        self.received_byte_count = 0
        self.receive_bytes_per_second: float | None = None
        """A recent estimate of the peer's uplink. None until it has sent a large frame."""
        self.unsolicited_frame_bucket = TokenBucket(
            MAX_UNSOLICITED_BURST_COUNT, MAX_UNSOLICITED_FRAMES_PER_SECOND
        )
        """A node shares it between the connections of one worker."""
        self.max_pause_seconds = 0.0
        """Extends the time for which the peer may be silent."""
        self._stream = stream
        self._clock = clock
        self._loop = asyncio.get_running_loop()
        self._closed: asyncio.Future[str] = self._loop.create_future()
        self._parser = FrameParser(
            MAX_FRAME_BYTES, self._check_untrusted_header if peer_name is None else None
        )
        self._segment_parser: FrameParser | None = None
        self._limits = TRUSTED_LIMITS
        if peer_name is None:
            self.max_frame_bytes = ANONYMOUS_MAX_FRAME_BYTES
        self._pending_calls: dict[int, _PendingCall] = {}
        self._pending_handlers: set[asyncio.Future[Message | None]] = set()
        self._last_call_id = 0
        self._last_peer_call_id = 0
        self._tick_count = 0
        self._tick_frame_count = 0
        self._last_receive_tick = 0
        self._last_drain_tick = 0
        self._bytes_at_tick = (0, 0, 0)
        self._timer = self._loop.call_later(TICK_SECONDS, self._handle_tick)

    @property
    def max_frame_bytes(self) -> int:
        """The size of the largest frame that the peer may send."""
        return self._parser.max_frame_bytes

    @max_frame_bytes.setter
    def max_frame_bytes(self, size: int) -> None:
        self._parser.max_frame_bytes = size
        if self.peer_name is None:
            self._limits = WORKER_LIMITS if size > ANONYMOUS_MAX_FRAME_BYTES else ANONYMOUS_LIMITS

    @property
    def is_anonymous(self) -> bool:
        return self._limits is ANONYMOUS_LIMITS

    @property
    def is_closed(self) -> bool:
        return self.close_reason is not None

    @property
    def closed(self) -> asyncio.Future[str]:
        """Resolves to the reason. It is shared, so a cancellable task must shield it."""
        if self._closed.cancelled():
            self._closed = self._loop.create_future()
        if self.close_reason is not None and not self._closed.done():
            self._closed.set_result(self.close_reason)
        return self._closed

    @property
    def queued_byte_count(self) -> int:
        """The bytes that were sent but have not yet reached the operating system."""
        if self.is_closed:
            return 0
        striped_size = self.frame_writer.queued_byte_count if self.frame_writer else 0
        return self._stream.get_write_buffer_size() + striped_size

    def call(
        self, request: Message, reply_type: type[Reply], max_reply_bytes: int = MAX_FRAME_BYTES
    ) -> asyncio.Future[Reply]:
        """Enqueue `request`. The future fails with `RequestError` or `ConnectionError`.

        `max_reply_bytes` applies to a peer without a certificate.
        """
        future: asyncio.Future[Reply] = self._loop.create_future()
        if len(self._pending_calls) >= MAX_PENDING_CALLS:
            self.close(f"more than {MAX_PENDING_CALLS} requests are unanswered")
        if self.close_reason is not None:
            _fail_future(future, ConnectionError(self.close_reason))
            return future
        call_id = self._last_call_id % MAX_CALL_ID + 1
        parts = encode_frame_parts(FrameKind.REQUEST, call_id, request)
        self._last_call_id = call_id
        end_offset = self.sent_byte_count + sum(map(len, parts))
        self._pending_calls[call_id] = _PendingCall(future, reply_type, max_reply_bytes, end_offset)
        self._write_frame(parts)
        return future

    def notify(self, message: Message) -> None:
        """Enqueue a message that has no reply. Does nothing on a closed connection."""
        self._write_frame(encode_frame_parts(FrameKind.NOTIFICATION, 0, message))

    def close(self, reason: str) -> None:
        """Deliver what is queued, then `reason`. Running handlers are not cancelled."""
        if self.close_reason is not None:
            return
        reason = reason[:MAX_REASON_LENGTH]
        if self.frame_writer is not None:
            self.frame_writer.stop_striping()
        self._stream.write(encode_control_frame(FrameKind.CLOSE, reason))
        self._set_closed(reason)
        # The peer closes the socket. Closing it here with unread input would send a reset, which
        # can overtake the reason.
        self._timer = self._loop.call_later(self._limits.linger_seconds, self._stream.abort)

    def abort(self, reason: str) -> None:
        """Like `close`, but discard the send queue at once, and with it `reason` if it waits."""
        has_queue = self._stream.get_write_buffer_size() > 0 or self.queued_byte_count > 0
        self.close(reason)
        if has_queue:
            self._stream.abort()

    def reset(self, reason: str) -> None:
        """Like `abort`, but release the socket at once, so `reason` may not arrive."""
        self.close(reason)
        self._stream.abort()

    def set_rate_estimator(self, estimator: RateEstimator) -> None:
        self._parser.rate_estimator = estimator

    def set_stall_log(self, stall_log: StallLog) -> None:
        """Keep the stalls of this process out of `receive_bytes_per_second`."""
        self._parser.get_stall_seconds = stall_log.get_stall_seconds

    @property
    def is_rate_lower_bound(self) -> bool:
        return self._parser.rate_estimator.is_lower_bound

    def add_rate_sample(self, byte_count: int, seconds: float) -> None:
        """Count a frame that the peer has sent on another connection."""
        self._parser.rate_estimator.add_sample(byte_count, seconds)
        self.receive_bytes_per_second = self._parser.estimate_bytes_per_second()

    def discard_rate_samples(self) -> None:
        """Let the next large frame replace `receive_bytes_per_second`."""
        self._parser.discard_rate_samples()

    def get_receive_buffer(self) -> memoryview:
        """Return memory, possibly none, in which the next chunk can be received without a copy."""
        return self._parser.get_receive_buffer()

    def send_keepalive(self) -> None:
        """Send an empty frame. A machine that has rebooted answers it with a reset."""
        self._write_frame([encode_control_frame(FrameKind.KEEPALIVE)])

    def send_control_frame(self, kind: FrameKind, call_id: int, *parts: Buffer) -> None:
        """Send a striping frame on this connection's own stream. The caller bounds the queue."""
        if not self.is_closed:
            frame = b"".join((HEADER.pack(sum(map(len, parts)), kind, call_id), *parts))
            self.sent_byte_count += len(frame)
            self._stream.write(frame)

    def receive_bytes(self, chunk: bytes | memoryview) -> None:
        """Dispatch every message that `chunk` completes."""
        if self.close_reason is not None:
            return
        self.received_byte_count += len(chunk)
        try:
            for kind, call_id, body in self._parser.parse_chunk(chunk, self._clock()):
                self.receive_bytes_per_second = self._parser.estimate_bytes_per_second()
                self._dispatch_frame(kind, call_id, body)
                if self.close_reason is not None:
                    return
        except FrameError as error:
            self.close(str(error))

    def receive_segment(self, content: bytes | memoryview, delay_seconds: float) -> None:
        """Dispatch every message that the next segment completes, or raise `FrameError`.

        Later segments have waited `delay_seconds` for it, which count for a frame that it begins.
        """
        if self.is_closed:
            return
        parser = self._segment_parser = self._segment_parser or FrameParser(
            self.max_frame_bytes, self._check_untrusted_header
        )
        parser.max_frame_bytes = self.max_frame_bytes
        parser.rate_estimator = self._parser.rate_estimator
        parser.get_stall_seconds = self._parser.get_stall_seconds
        self.received_byte_count += len(content)
        is_valid = len(content) == MAX_SEGMENT_BYTES
        arrival_time = self._clock() - (0.0 if parser.get_receive_buffer() else delay_seconds)
        for kind, call_id, body in parser.parse_chunk(content, arrival_time):
            if kind >= FrameKind.STRIPE_OFFER:
                raise FrameError(f"a segment contains a frame of kind {kind}")
            is_valid, self.receive_bytes_per_second = True, parser.estimate_bytes_per_second()
            self._dispatch_frame(kind, call_id, body)
            if self.is_closed:
                return
        if not is_valid:  # This makes the limits of frames bound the number of segments.
            raise FrameError(f"a segment of {len(content)} bytes completes no frame")

    def handle_stream_end(self, reason: str) -> None:
        """Release the connection after its stream has ended."""
        self._timer.cancel()
        # A reference cycle would stay until a full garbage collection, and fragment the heap.
        self._stream, self.set_pacing_rate = ClosedTransport(), lambda bytes_per_second: None
        self.count_out_of_order_packets = lambda: 0
        if self.close_reason is None:
            self._set_closed(reason)

    def _set_closed(self, reason: str) -> None:
        self.close_reason = reason
        self._timer.cancel()
        self._parser = FrameParser(self.max_frame_bytes)
        self.handler = refuse_message
        self.stripe_handler = self._segment_parser = None
        if not self._closed.done():
            self._closed.set_result(reason)
        for pending in self._pending_calls.values():
            _fail_future(pending.future, ConnectionError(reason))
        self._pending_calls.clear()

    def _write_frame(self, parts: list[Buffer]) -> None:
        if self.close_reason is not None:
            return
        limit = min(MAX_QUEUED_FRAMES * self._parser.max_frame_bytes, MAX_QUEUED_BYTES)
        if self.queued_byte_count > limit:
            self.close(f"more than {limit} bytes are queued for a peer that reads too slowly")
            return
        if self.frame_writer is not None:
            self.sent_byte_count += sum(map(len, parts))
            return self.frame_writer.write_frame(parts)
        for part in parts:
            self.sent_byte_count += len(part)
            self._stream.write(part)

    def _check_untrusted_header(self, size: int, kind: int, call_id: int) -> None:
        is_segment = kind == FrameKind.SEGMENT and self.stripe_handler is not None
        limit = MAX_SEGMENT_BYTES if is_segment else MAX_UNSOLICITED_FRAME_BYTES
        if kind == FrameKind.REPLY:
            pending = self._get_pending_call(call_id)
            limit = pending.max_reply_bytes
            # Callers bound their unanswered requests, and only this makes that bound the queue.
            later_size = self.sent_byte_count - pending.end_offset
            if self.queued_byte_count > QUEUE_OVERHEAD_RATIO * later_size + QUEUE_OVERHEAD_BYTES:
                raise FrameError(f"reply ID {call_id} precedes the delivery of its request")
        if size > limit:
            error = FrameError(f"frame of {size} bytes exceeds the limit of {limit}")
            raise self._fail_call(call_id, error) if kind == FrameKind.REPLY else error

    def _fail_call(self, call_id: int, error: FrameError) -> FrameError:
        _fail_future(self._get_pending_call(call_id).future, MalformedReplyError(str(error)))
        return error

    def _get_pending_call(self, call_id: int) -> _PendingCall:
        if (pending := self._pending_calls.get(call_id)) is None:
            raise FrameError(f"reply ID {call_id} is a duplicate or matches no request")
        return pending

    def _dispatch_frame(self, kind: int, call_id: int, body: memoryview) -> None:
        self._tick_frame_count += 1
        if kind >= FrameKind.STRIPE_OFFER:
            if self.stripe_handler is not None:
                self.stripe_handler(kind, call_id, body)
            elif self.peer_name is None:  # A worker with BBR ignores offers.
                raise FrameError(f"a frame of kind {kind} follows no offer of stripes")
            return
        is_trusted, bucket = self.peer_name is not None, self.unsolicited_frame_bucket
        if not (is_trusted or kind in (FrameKind.REPLY, FrameKind.CLOSE) or bucket.take_tokens()):
            raise FrameError(f"more than {bucket.tokens_per_second} unsolicited frames a second")
        if kind == FrameKind.REPLY:
            try:
                self._dispatch_reply(call_id, decode_message(body, is_trusted))
            except FrameError as error:
                raise self._fail_call(call_id, error) from None
        elif kind == FrameKind.REQUEST:
            if call_id != self._last_peer_call_id % MAX_CALL_ID + 1:
                raise FrameError(f"request ID {call_id} is a duplicate or out of sequence")
            self._last_peer_call_id = call_id
            self._run_handler(call_id, decode_message(body, is_trusted))
        elif kind == FrameKind.NOTIFICATION:
            self._run_handler(None, decode_message(body, is_trusted))
        elif kind == FrameKind.CLOSE:
            text = str(body[: 4 * MAX_REASON_LENGTH], "utf-8", "replace")[:MAX_REASON_LENGTH]
            self._set_closed("".join(char if char.isprintable() else " " for char in text))
            self._stream.abort()

    def _dispatch_reply(self, call_id: int, reply: Message) -> None:
        future, reply_type, _, _ = self._get_pending_call(call_id)
        if isinstance(reply, Failure):
            _fail_future(future, RequestError(reply.code, reply.detail))
        elif not isinstance(reply, reply_type):
            expected = getattr(reply_type, "__name__", reply_type)
            raise FrameError(f"reply has type {type(reply).__name__}, expected {expected}")
        elif not future.done():
            future.set_result(reply)
        del self._pending_calls[call_id]

    def _run_handler(self, call_id: int | None, message: Message) -> None:
        if len(self._pending_handlers) >= self._limits.pending_handler_count:
            raise FrameError(f"more than {len(self._pending_handlers)} requests are in progress")
        try:
            result = self.handler(message)
        except Exception as error:
            result = self._convert_error(error)
        if result is None or isinstance(result, Message):
            self._send_reply(call_id, result)
        else:
            future = asyncio.ensure_future(result)
            self._pending_handlers.add(future)
            future.add_done_callback(functools.partial(self._finish_handler, call_id))

    def _finish_handler(self, call_id: int | None, future: asyncio.Future[Message | None]) -> None:
        self._pending_handlers.discard(future)
        if future.cancelled():
            self._send_reply(call_id, Failure("cancelled", "the request was cancelled"))
        elif (error := future.exception()) is not None:
            self._send_reply(call_id, self._convert_error(error))
        else:
            self._send_reply(call_id, future.result())

    def _send_reply(self, call_id: int | None, reply: Message | None) -> None:
        if call_id is not None:
            self._write_frame(
                encode_frame_parts(FrameKind.REPLY, call_id, _DONE if reply is None else reply)
            )
        elif self.peer_name is None and isinstance(reply, Failure):
            self.close(reply.detail)

    def _convert_error(self, error: BaseException) -> Failure:
        if isinstance(error, RequestError):
            return Failure(error.code, error.detail)
        if isinstance(error, ConnectionError | TimeoutError):
            return Failure("unavailable", f"another node is unreachable: {error!r}")
        self._loop.call_exception_handler({"message": "A handler failed", "exception": error})
        return Failure("internal_error", f"the handler raised {type(error).__name__}")

    def _handle_tick(self) -> None:
        self._timer = self._loop.call_later(TICK_SECONDS, self._handle_tick)
        self._tick_count += 1
        sent, drained, received = self._bytes_at_tick
        if self._tick_frame_count or self.received_byte_count - received >= MIN_BYTES_PER_TICK:
            self._last_receive_tick = self._tick_count
        self._tick_frame_count = 0
        queued = self.queued_byte_count
        if not queued or self.sent_byte_count - queued - drained >= MIN_BYTES_PER_TICK:
            self._last_drain_tick = self._tick_count
        drained = self.sent_byte_count - queued
        self._bytes_at_tick = (self.sent_byte_count, drained, self.received_byte_count)

        idle_tick_count = MAX_IDLE_TICKS + self.max_pause_seconds // TICK_SECONDS
        idle_seconds = idle_tick_count * TICK_SECONDS
        if self._tick_count - self._last_receive_tick >= idle_tick_count:
            self.close(f"the peer was silent or trickled a frame for {idle_seconds:g} s")
        elif self._tick_count - self._last_drain_tick >= 4 * idle_tick_count:
            # Socket buffers free their space in large steps, so this timeout is longer.
            self.close(f"the peer did not read for {4 * idle_seconds:g} s")
        elif self.is_anonymous and self._tick_count >= MAX_ANONYMOUS_TICKS:
            self.close(f"the peer did not authenticate in {self._tick_count * TICK_SECONDS:g} s")
        elif self.sent_byte_count == sent:
            self.send_keepalive()


def _fail_future(future: asyncio.Future[Any], error: Exception) -> None:
    if not future.done():
        future.set_exception(error)
        future.exception()  # A caller may abandon a call, so asyncio must not log the error.
