"""Shows a callback every message of this process's connections, decoded from the wire bytes.

The callback runs before a frame is written or dispatched. The node's own code is not changed.
"""

import contextlib
import itertools
from collections.abc import Callable
from dataclasses import dataclass
from unittest import mock

from stagewise.protocol.base import Message
from stagewise.protocol.framing import (
    MAX_FRAME_BYTES,
    FrameError,
    FrameKind,
    FrameParser,
    decode_message,
)
from stagewise.transport import tls
from stagewise.transport.connection import Connection, Stream

_MESSAGE_KINDS = (FrameKind.REQUEST, FrameKind.REPLY, FrameKind.NOTIFICATION)


@dataclass(frozen=True)
class TappedMessage:
    """One message to or from the trusted node `peer_name`."""

    connection_id: int
    peer_name: str
    is_incoming: bool
    is_reply: bool
    call_id: int
    message: Message


Observer = Callable[[TappedMessage], None]


class _FrameTap:
    """Parses one direction of one connection."""

    def __init__(
        self, connection_id: int, peer_name: str, is_incoming: bool, observe: Observer
    ) -> None:
        self._source = (connection_id, peer_name, is_incoming)
        self._observe = observe
        self._parser = FrameParser(MAX_FRAME_BYTES)

    def parse_bytes(self, chunk: bytes | bytearray | memoryview) -> None:
        with contextlib.suppress(FrameError):  # The connection reports it.
            for kind, call_id, body in self._parser.parse_chunk(bytes(chunk), now=0.0):
                if kind in _MESSAGE_KINDS:
                    is_reply, message = kind == FrameKind.REPLY, decode_message(body)
                    self._observe(TappedMessage(*self._source, is_reply, call_id, message))


class _TappedStream:
    def __init__(self, stream: Stream, tap: _FrameTap) -> None:
        self._stream = stream
        self._tap = tap

    def write(self, data: bytes | bytearray | memoryview, /) -> None:
        self._tap.parse_bytes(data)
        self._stream.write(data)

    def get_write_buffer_size(self) -> int:
        return self._stream.get_write_buffer_size()

    def abort(self) -> None:
        self._stream.abort()


class _TappedConnection(Connection):
    incoming_tap: _FrameTap

    def receive_bytes(self, chunk: bytes | memoryview) -> None:
        if not self.is_closed:
            self.incoming_tap.parse_bytes(chunk)
        super().receive_bytes(chunk)


def install_tap(observe: Observer) -> None:
    """Tap every later connection to a trusted node, for the life of the process."""
    connection_ids = itertools.count()

    def create_connection(
        stream: Stream, peer_name: str | None, clock: Callable[[], float]
    ) -> Connection:
        if peer_name is None:
            return Connection(stream, peer_name, clock)
        connection_id = next(connection_ids)
        outgoing_tap = _FrameTap(connection_id, peer_name, False, observe)
        connection = _TappedConnection(_TappedStream(stream, outgoing_tap), peer_name, clock)
        connection.incoming_tap = _FrameTap(connection_id, peer_name, True, observe)
        return connection

    mock.patch.object(tls, "Connection", create_connection).start()
