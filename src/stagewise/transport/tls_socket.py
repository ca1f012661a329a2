"""An asyncio transport on a `TlsSession`, whose first large frame gives it a thread.

The event loop's own TLS transport costs about a second of the loop's time for each gigabyte.
The thread moves a whole frame without the interpreter lock, and copies nothing in Python. A short
frame costs less than waking a thread, so a connection starts on the event loop.
See journal/tls-threads.md.
"""

import asyncio
import atexit
import contextlib
import socket
import ssl
import threading
import time
import weakref
from collections import deque

from stagewise.transport.frame_protocol import FrameProtocol
from stagewise.transport.tls_kernel import (
    PROGRESS_SECONDS,
    RECORD_BYTES,
    TlsSession,
    send_wake_signal,
)

_MIN_THREADED_BYTES = 128 * 1024
_EMPTY = memoryview(bytearray())
_wake_sockets = weakref.WeakKeyDictionary[threading.Thread, socket.socket]()


@atexit.register
def _stop_threads() -> None:
    """OpenSSL frees its global state at the exit of the process, so no thread may be in it."""
    for thread, wake_socket in list(_wake_sockets.items()):
        wake_socket.close()
        thread.join()


async def start_transport(
    tcp_socket: socket.socket,
    context: ssl.SSLContext,
    server_name: str | None,
    protocol: FrameProtocol,
) -> None:
    """Take ownership of `tcp_socket`. `server_name` is None on the server's side."""
    session = TlsSession(tcp_socket, context, server_name)
    try:
        while True:
            try:
                session.socket.do_handshake()
                break
            except (ssl.SSLWantReadError, ssl.SSLWantWriteError) as error:
                is_reading = isinstance(error, ssl.SSLWantReadError)
            await _wait_until_ready(session.descriptor, is_reading)
    except BaseException:
        session.socket.close()
        raise
    _TlsTransport(session, protocol)


async def _wait_until_ready(descriptor: int, is_reading: bool) -> None:
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    (loop.add_reader if is_reading else loop.add_writer)(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_reader if is_reading else loop.remove_writer)(descriptor)


class _TlsTransport(asyncio.Transport):
    """Its methods run on the event loop. Once the thread exists, only that uses the session.

    `write` retains its argument, which must not change afterwards. Reading cannot be paused.
    """

    def __init__(self, session: TlsSession, protocol: FrameProtocol) -> None:
        super().__init__(
            {"socket": session.socket, "ssl_object": session.socket, "slices_writes": True}
        )
        self._session, self._protocol = session, protocol
        self._loop = asyncio.get_running_loop()
        self._queue = deque[memoryview]()
        self._enqueued_size = self._written_size = 0
        self._buffer: memoryview | None = None
        """For the thread to fill. None while the event loop has the previous one."""
        self._is_buffer_lent = False
        self._wake_socket: socket.socket | None = None
        """Set once the thread exists. The thread closes the session only after this is closed."""
        self._closed: asyncio.Future[OSError | None] = self._loop.create_future()
        self._task = self._loop.create_task(self._release_socket())
        self._loop.add_reader(session.descriptor, self._read_on_loop)
        protocol.connection_made(self)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._closed.done() or not data:
            return
        self._enqueued_size += len(data)
        self._queue.append(memoryview(data))
        was_idle = len(self._queue) == 1
        if self._wake_socket is not None:
            if was_idle:
                send_wake_signal(self._wake_socket)
        elif len(data) >= _MIN_THREADED_BYTES:
            self._start_thread()
            # A handler can write while the protocol still parses, and has no next buffer.
            self._loop.call_soon(self._lend_buffer)
        elif was_idle:
            self._write_on_loop()
            if self._queue and not self._closed.done():
                self._loop.add_writer(self._session.descriptor, self._resume_writing)

    def get_write_buffer_size(self) -> int:
        return self._enqueued_size - self._written_size

    def is_closing(self) -> bool:
        return self._closed.done()

    def abort(self) -> None:
        self._set_closed(None)

    def _set_closed(self, error: OSError | None) -> None:
        if not self._closed.done():
            self._closed.set_result(error)

    async def _release_socket(self) -> None:
        """The end of the event loop cancels this task, which then releases the socket too."""
        try:
            error = await self._closed
        finally:
            self._queue, self._buffer = deque(), None
            if self._wake_socket is None:
                self._stop_polling()
                self._session.socket.close()
            else:
                self._wake_socket.close()
        self._protocol.connection_lost(error)

    def _stop_polling(self) -> None:
        self._loop.remove_reader(self._session.descriptor)
        self._loop.remove_writer(self._session.descriptor)

    def _advance_queue(self, queue: deque[memoryview], size: int) -> None:
        self._written_size += size
        if size < len(queue[0]):
            queue[0] = queue[0][size:]
        else:
            queue.popleft()

    def _write_on_loop(self) -> None:
        queue, session = self._queue, self._session
        while queue and (size := session.transfer_records(queue[0], _EMPTY)[0]):
            self._advance_queue(queue, size)
        if session.has_ended:
            self._set_closed(session.error)

    def _resume_writing(self) -> None:
        self._write_on_loop()
        if not self._queue:
            self._loop.remove_writer(self._session.descriptor)

    def _read_on_loop(self) -> None:
        session, protocol = self._session, self._protocol
        while not self._closed.done() and self._wake_socket is None:
            buffer = protocol.get_buffer(RECORD_BYTES)
            if len(buffer) >= _MIN_THREADED_BYTES:
                self._start_thread()
                return self._lend_buffer()
            is_in_frame = protocol.is_buffer_in_frame
            _, size = session.transfer_records(_EMPTY, buffer, is_in_frame)
            has_ended = session.has_ended  # A handler can pass the session to a thread.
            protocol.buffer_updated(size)
            if has_ended:
                self._set_closed(session.error)
            if size < len(buffer) or not is_in_frame:  # Otherwise OpenSSL may hold more bytes.
                return

    def _start_thread(self) -> None:
        try:
            sender, receiver = socket.socketpair()
            thread = threading.Thread(None, self._run_thread, "tls", (receiver, self._queue))
            thread.daemon = True
            thread.start()
        except (OSError, RuntimeError) as error:
            return self._set_closed(OSError(f"cannot start its thread: {error}"))
        self._wake_socket = _wake_sockets[thread] = sender
        self._stop_polling()

    def _lend_buffer(self) -> None:
        if not (self._is_buffer_lent or self._closed.done()):
            assert self._wake_socket is not None
            self._is_buffer_lent, self._buffer = True, self._protocol.get_buffer(RECORD_BYTES)
            send_wake_signal(self._wake_socket)

    def _accept_buffer(self, size: int) -> None:
        self._is_buffer_lent = False
        if not self._closed.done():
            self._protocol.buffer_updated(size)
            self._lend_buffer()

    def _run_thread(self, wake_socket: socket.socket, queue: deque[memoryview]) -> None:
        session = self._session
        with session.socket, wake_socket, contextlib.suppress(RuntimeError):  # The loop has ended.
            try:
                self._transfer_bytes(wake_socket, queue)
            finally:
                self._loop.call_soon_threadsafe(self._set_closed, session.error)
                while wake_socket.recv(RECORD_BYTES):  # The loop may still set socket options.
                    pass

    def _transfer_bytes(self, wake_socket: socket.socket, queue: deque[memoryview]) -> None:
        size, report_time = 0, 0.0
        while not (self._session.has_ended or self._closed.done()):
            outgoing, incoming = queue[0] if queue else _EMPTY, (self._buffer or _EMPTY)[size:]
            is_in_frame = self._protocol.is_buffer_in_frame
            written_size, read_size = self._session.transfer_records(
                outgoing, incoming, is_in_frame, wake_socket
            )
            if written_size:
                self._advance_queue(queue, written_size)
            size, now = size + read_size, time.monotonic()
            if read_size and (read_size == len(incoming) or not is_in_frame or now > report_time):
                self._buffer = None
                self._loop.call_soon_threadsafe(self._accept_buffer, size)
                size, report_time = 0, now + PROGRESS_SECONDS
