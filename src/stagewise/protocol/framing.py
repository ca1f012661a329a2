"""The wire format: a 9-byte header, then a body. No I/O.

The header holds the body size, the frame kind and a call ID, little-endian. The body of a request,
reply or notification is one MessagePack-encoded `Message`, of any type that this package defines.
"""

import ctypes
import enum
import functools
import importlib
import mmap
import operator
import pkgutil
import struct
from collections.abc import Callable, Iterator

import msgspec

import stagewise.protocol
from stagewise.protocol.base import Done, Failure, Message
from stagewise.protocol.parts import MIN_SHARED_BYTES, Buffer, encode_parts, map_memory
from stagewise.protocol.rate import MIN_TIMED_FRAME_BYTES, TLS_RECORD_BYTES, RateEstimator
from stagewise.protocol.worker import WORKER_MESSAGES

HEADER = struct.Struct("<IBI")
MAX_FRAME_BYTES = 2**31
MAX_CALL_ID = 2**32 - 1
MAX_SEGMENT_BYTES = 2 * TLS_RECORD_BYTES - HEADER.size
MAX_PREALLOCATED_BYTES = 9 * 2**20
"""Covers a float32 hand-off of the 7B model. A larger buffer is outside the heap."""

_create_bytearray = ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.c_char_p, ctypes.c_ssize_t)(
    ("PyByteArray_FromStringAndSize", ctypes.pythonapi)
)
"""Without a source, the content is uninitialized."""
_encoder = msgspec.msgpack.Encoder()


class FrameKind(enum.IntEnum):
    """What the body of a frame is."""

    REQUEST = 1
    REPLY = 2
    NOTIFICATION = 3
    KEEPALIVE = 4
    """The body is empty."""
    CLOSE = 5
    """The body is the reason, in UTF-8."""
    STRIPE_OFFER = 6
    """This kind and the later ones belong to `transport.striping`."""
    STRIPE_JOIN = 7
    SEGMENT = 8
    """The body is a part of another frame, and the call ID is a sequence number."""
    SEGMENT_ACK = 9


class FrameError(Exception):
    """The peer violated the protocol. The message is sent to it as the reason for closing."""


def _find_subclasses(base: type[Message]) -> Iterator[type[Message]]:
    for subclass in base.__subclasses__():
        if subclass.__module__.startswith(stagewise.protocol.__name__):
            yield subclass
            yield from _find_subclasses(subclass)


def get_message_types() -> list[type[Message]]:
    """Return every message type that the modules of this package define."""
    package = stagewise.protocol
    for module in pkgutil.iter_modules(package.__path__, f"{package.__name__}."):
        importlib.import_module(module.name)
    return list(_find_subclasses(Message))


@functools.cache
def _get_decoder(is_trusted: bool) -> "msgspec.msgpack.Decoder[Message]":
    types = get_message_types() if is_trusted else [Done, Failure, *WORKER_MESSAGES]
    return msgspec.msgpack.Decoder(functools.reduce(operator.or_, types))


def encode_frame(kind: FrameKind, call_id: int, message: Message) -> bytearray:
    """Encode a request, reply or notification. Payloads are copied once."""
    frame = bytearray(HEADER.size)
    _encoder.encode_into(message, frame, HEADER.size)
    HEADER.pack_into(frame, 0, len(frame) - HEADER.size, kind, call_id)
    return frame


def encode_frame_parts(kind: FrameKind, call_id: int, message: Message) -> list[Buffer]:
    """Like `encode_frame`, but in consecutive buffers that share the large payloads."""
    if message.get_payload_size() < MIN_SHARED_BYTES:
        return [encode_frame(kind, call_id, message)]
    first, *others = parts = encode_parts(message)
    return [HEADER.pack(sum(map(len, parts)), kind, call_id) + first, *others]


def encode_control_frame(kind: FrameKind, text: str = "") -> bytes:
    """Encode a keepalive or close frame."""
    body = text.encode(errors="replace")
    return HEADER.pack(len(body), kind, 0) + body


def decode_message(body: bytes | memoryview, is_trusted: bool = True) -> Message:
    """Decode the body of a frame, or raise `FrameError`. Workers may send only their own types."""
    try:
        return _get_decoder(is_trusted).decode(body)
    except RecursionError:
        raise FrameError("malformed message: nested too deeply") from None
    except (msgspec.DecodeError, ValueError, OverflowError) as error:
        raise FrameError(f"malformed message: {error}") from None


def allocate_frame(size: int) -> bytearray | mmap.mmap:
    """Zeroing the frames would take an eighth of a 7B verifier's event loop."""
    return _create_bytearray(None, size) if size <= MAX_PREALLOCATED_BYTES else map_memory(size)


class FrameParser:
    """Splits a byte stream into frames, and times their arrival.

    A header allocates at most `MAX_PREALLOCATED_BYTES`. A longer frame gets pages as it arrives.
    `max_frame_bytes` may change between two frames of one chunk. `check_header` gets the size, kind
    and call ID of a frame before its body is stored, and can raise `FrameError`.
    """

    def __init__(
        self, max_frame_bytes: int, check_header: Callable[[int, int, int], None] | None = None
    ) -> None:
        self.max_frame_bytes = max_frame_bytes
        self._check_header = check_header
        self._partial: bytearray | mmap.mmap = bytearray()
        self._unfilled = memoryview(b"")
        """The end of `_partial` that has not arrived."""
        self._first_chunk_time = 0.0
        self._first_chunk_bytes = 0
        self.rate_estimator = RateEstimator()
        self.get_stall_seconds: Callable[[float], float] = lambda interval_seconds: 0.0
        """Returns the longest time in a recent interval for which this process read no bytes."""

    def get_receive_buffer(self) -> memoryview:
        """Return memory, possibly none, from which `parse_chunk` need not copy the next chunk."""
        return self._unfilled

    def parse_chunk(
        self, chunk: bytes | memoryview, now: float
    ) -> Iterator[tuple[int, int, memoryview]]:
        """Yield the kind, call ID and body of each frame that `chunk` completes."""
        view = memoryview(chunk)
        while self._partial and view:
            taken = view[: len(self._unfilled)]
            view = view[len(taken) :]
            self._unfilled[: len(taken)] = taken  # Free if both have the same address.
            self._unfilled = self._unfilled[len(taken) :]
            if self._unfilled:
                return
            size, kind, call_id = self._parse_header(memoryview(self._partial))
            if len(self._partial) < HEADER.size + size:
                self._begin_frame(memoryview(self._partial), HEADER.size + size)
            else:
                frame, self._partial, self._unfilled = self._partial, bytearray(), memoryview(b"")
                if size >= MIN_TIMED_FRAME_BYTES and kind != FrameKind.SEGMENT:
                    timed_bytes = len(frame) - min(self._first_chunk_bytes, TLS_RECORD_BYTES)
                    self._add_rate_sample(timed_bytes, now - self._first_chunk_time)
                yield kind, call_id, memoryview(frame)[HEADER.size :]
        while view:
            end = HEADER.size
            if len(view) >= end:
                size, kind, call_id = self._parse_header(view)
                end += size
            if len(view) < end:
                self._begin_frame(view, end)
                self._first_chunk_time = now
                self._first_chunk_bytes = len(view)
                return
            if size >= MIN_TIMED_FRAME_BYTES and kind != FrameKind.SEGMENT:
                self._add_rate_sample(size, 0.0)
            yield kind, call_id, view[HEADER.size : end]
            view = view[end:]

    def estimate_bytes_per_second(self) -> float | None:
        """Return the sender's rate, or None before the first large frame."""
        return self.rate_estimator.bytes_per_second

    def discard_rate_samples(self) -> None:
        """Let the next large frame replace the estimate."""
        self.rate_estimator.discard_samples()

    def _add_rate_sample(self, byte_count: int, seconds: float) -> None:
        error_seconds = self.get_stall_seconds(seconds)
        self.rate_estimator.add_uncertain_sample(byte_count, seconds, error_seconds)

    def _begin_frame(self, prefix: memoryview, size: int) -> None:
        """Keep the `prefix` of a frame, or of a header, of `size` bytes."""
        self._partial = allocate_frame(size)
        memoryview(self._partial)[: len(prefix)] = prefix
        self._unfilled = memoryview(self._partial)[len(prefix) :]

    def _parse_header(self, data: memoryview) -> tuple[int, int, int]:
        size, kind, call_id = HEADER.unpack_from(data)
        if not FrameKind.REQUEST <= kind <= FrameKind.SEGMENT_ACK:
            raise FrameError(f"unknown frame kind {kind}")
        if size > self.max_frame_bytes:
            raise FrameError(f"frame of {size} bytes exceeds the limit of {self.max_frame_bytes}")
        if self._check_header is not None:
            self._check_header(size, kind, call_id)
        return size, kind, call_id
