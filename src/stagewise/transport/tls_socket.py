"""An asyncio transport on a `TlsSession`, whose first large frame gives it a thread.

The event loop's own TLS transport costs about a second of the loop's time for each gigabyte.
The thread never takes the interpreter lock, and copies nothing in Python. A short frame costs less
than waking a thread, so a connection starts on the event loop.
See journal/tls-threads.md.
"""

import asyncio
import atexit
import contextlib
import os
import socket
import ssl
import threading
import weakref
from collections import deque
from itertools import islice

from stagewise.transport.frame_protocol import FrameProtocol
from stagewise.transport.tls_kernel import (
    MAX_PENDING_WRITE_COUNT,
    RECORD_BYTES,
    Command,
    CommandChannel,
    TlsSession,
)

_MIN_THREADED_BYTES = 128 * 1024
_EMPTY = memoryview(bytearray())
_control_sockets = weakref.WeakKeyDictionary[threading.Thread, socket.socket]()


@atexit.register
def _stop_threads() -> None:
    """OpenSSL frees its global state at the exit of the process, so no thread may be in it."""
    for thread, control_socket in list(_control_sockets.items()):
        control_socket.close()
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
        self._commanded_count = 0
        """The leading items of `_queue` that the thread has."""
        self._lent_buffers: list[memoryview] = []
        """The one that the thread fills, if any."""
        self._channel: CommandChannel | None = None
        """Set once the thread exists. The thread closes the session only after this is closed."""
        self._is_flush_scheduled = False
        self._closed: asyncio.Future[OSError | None] = self._loop.create_future()
        self._task = self._loop.create_task(self._release_socket())
        self._loop.add_reader(session.descriptor, self._read_on_loop)
        protocol.connection_made(self)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._closed.done() or not data:
            return
        self._enqueued_size += len(data)
        self._queue.append(memoryview(data))
        if self._channel is not None:
            self._schedule_flush()
        elif len(data) >= _MIN_THREADED_BYTES:
            self._start_thread()
        elif len(self._queue) == 1:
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
            self._queue, self._lent_buffers = deque(), []
            if self._channel is None:
                self._stop_polling()
                self._session.socket.close()
            elif (descriptor := self._channel.socket.fileno()) >= 0:
                self._loop.remove_reader(descriptor)
                self._channel.socket.close()
        self._protocol.connection_lost(error)

    def _stop_polling(self) -> None:
        self._loop.remove_reader(self._session.descriptor)
        self._loop.remove_writer(self._session.descriptor)

    def _advance_queue(self, size: int) -> int:
        """Return the number of items that are complete."""
        queue, item_count = self._queue, len(self._queue)
        self._written_size += size
        while queue and size >= len(queue[0]):
            size -= len(queue.popleft())
        if size:
            queue[0] = queue[0][size:]
        return item_count - len(queue)

    def _write_on_loop(self) -> None:
        queue, session = self._queue, self._session
        while queue and (size := session.transfer_records(queue[0], _EMPTY)[0]):
            self._advance_queue(size)
        if session.has_ended:
            self._set_closed(session.error)

    def _resume_writing(self) -> None:
        self._write_on_loop()
        if not self._queue:
            self._loop.remove_writer(self._session.descriptor)

    def _read_on_loop(self) -> None:
        session, protocol = self._session, self._protocol
        while not self._closed.done() and self._channel is None:
            buffer = protocol.get_buffer(RECORD_BYTES)
            if len(buffer) >= _MIN_THREADED_BYTES:
                return self._start_thread()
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
            own_socket, thread_socket = socket.socketpair()
            buffers = self._queue, self._lent_buffers
            thread = threading.Thread(None, self._run_thread, "tls", (thread_socket, buffers))
            thread.daemon = True
            thread.start()
        except (OSError, RuntimeError) as error:
            return self._set_closed(OSError(f"cannot start its thread: {error}"))
        self._channel, _control_sockets[thread] = CommandChannel(own_socket), own_socket
        self._stop_polling()
        self._loop.add_reader(own_socket.fileno(), self._process_reports)
        self._schedule_flush()

    def _schedule_flush(self) -> None:
        """A handler can write while the protocol still parses, and has no next buffer."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._flush_commands)

    def _flush_commands(self) -> None:
        self._is_flush_scheduled, channel = False, self._channel
        if channel is None or self._closed.done():
            return
        for data in islice(self._queue, self._commanded_count, MAX_PENDING_WRITE_COUNT):
            channel.add_command(Command.WRITE, data)
            self._commanded_count += 1
        if not self._lent_buffers:
            self._lent_buffers.append(buffer := self._protocol.get_buffer(RECORD_BYTES))
            is_in_frame = self._protocol.is_buffer_in_frame
            channel.add_command(Command.READ_FRAME if is_in_frame else Command.READ_RECORDS, buffer)
        if not channel.send_commands():
            self._set_closed(OSError("cannot send commands to its thread"))

    def _process_reports(self) -> bool:
        """Return whether there were any."""
        if self._channel is None or self._closed.done():
            return False
        for written_size, read_size in (reports := self._channel.receive_reports()):
            self._commanded_count -= self._advance_queue(written_size)
            if read_size:
                self._lent_buffers.clear()
                self._protocol.buffer_updated(read_size)
        self._schedule_flush()  # It follows the callbacks of the replies, which may write.
        return bool(reports)

    def _handle_thread_end(self) -> None:
        while self._process_reports():
            pass
        self._set_closed(self._session.error)

    def _run_thread(self, control_socket: socket.socket, retained_buffers: object) -> None:
        """The kernel has only the addresses of `retained_buffers`."""
        # A woken thread would otherwise preempt the event loop, which holds the interpreter lock.
        with contextlib.suppress(OSError):
            os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
        # The errors mean that the loop has ended, or has closed its socket with unread reports.
        with self._session.socket, control_socket, contextlib.suppress(RuntimeError, OSError):
            try:
                self._session.execute_commands(control_socket)
            finally:
                self._loop.call_soon_threadsafe(self._handle_thread_end)
                while control_socket.recv(RECORD_BYTES):  # The loop may still set socket options.
                    pass
