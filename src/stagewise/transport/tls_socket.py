"""An asyncio transport on one TLS socket, whose first large frame gives it a thread.

The event loop's own TLS transport costs about a second of the loop's time for each gigabyte.
The thread runs `tls_kernel`, which moves a whole frame without the interpreter lock and copies
nothing in Python. A short frame costs less than waking a thread, so a connection starts on the
event loop. See journal/tls-threads.md.
"""

import asyncio
import contextlib
import importlib
import socket
import ssl
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from types import ModuleType

MIN_THREADED_BYTES = 128 * 1024
RECORD_BYTES = 16 * 1024
WRITE_BYTES = 256 * 1024
"""Encrypted in one call. A send queue shows its progress in such slices."""
# A thread reports an incomplete frame this often, so that the connection does not look silent.
PROGRESS_SECONDS = 0.1
_WOULD_BLOCK_ERRORS = (ssl.SSLWantReadError, ssl.SSLWantWriteError)


def load_kernel() -> ModuleType:
    """Import `tls_kernel`, which loads numba. Raises `ImportError` on an unsupported platform."""
    return importlib.import_module("stagewise.transport.tls_kernel")


async def run_handshake(
    tcp_socket: socket.socket, context: ssl.SSLContext, server_name: str | None
) -> ssl.SSLSocket:
    """Take ownership of `tcp_socket`. `server_name` is None on the server's side."""
    with tcp_socket:  # `wrap_socket` detaches it.
        tcp_socket.setblocking(False)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        tls_socket = context.wrap_socket(
            tcp_socket,
            server_side=server_name is None,
            server_hostname=server_name,
            do_handshake_on_connect=False,
        )
    try:
        while True:
            try:
                tls_socket.do_handshake()
                return tls_socket
            except _WOULD_BLOCK_ERRORS as error:
                is_reading = isinstance(error, ssl.SSLWantReadError)
            await _wait_until_ready(tls_socket.fileno(), is_reading)
    except BaseException:
        tls_socket.close()
        raise


async def _wait_until_ready(descriptor: int, is_reading: bool) -> None:
    loop, is_ready = asyncio.get_running_loop(), asyncio.Event()
    (loop.add_reader if is_reading else loop.add_writer)(descriptor, is_ready.set)
    try:
        await is_ready.wait()
    finally:
        (loop.remove_reader if is_reading else loop.remove_writer)(descriptor)


class FrameProtocol(asyncio.BufferedProtocol):
    """The receiver of a `TlsTransport`. All its methods run on the event loop."""

    is_buffer_in_frame = False
    """Whether the last result of `get_buffer` completes no frame before it is full."""

    def get_buffer(self, size_hint: int) -> memoryview:
        raise NotImplementedError


class TlsTransport(asyncio.Transport):
    """Its methods run on the event loop. Once the thread exists, only that uses the socket.

    `write` retains its argument, which must not change afterwards.
    """

    def __init__(self, tls_socket: ssl.SSLSocket, protocol: FrameProtocol) -> None:
        super().__init__({"socket": tls_socket, "ssl_object": tls_socket})
        self._socket, self._descriptor = tls_socket, tls_socket.fileno()
        self._protocol, self._kernel = protocol, load_kernel()
        self._loop = asyncio.get_running_loop()
        self._queue = deque[memoryview]()
        self._enqueued_size = self._written_size = 0
        self._is_paused = False
        self._buffer: memoryview | None = None
        """For the thread to fill. None while the event loop has the previous one, or is paused."""
        self._is_buffer_lent = False
        self._wake_socket: socket.socket | None = None
        """Set once the thread exists."""
        self._closed: asyncio.Future[OSError | None] = self._loop.create_future()
        self._task = self._loop.create_task(self._release_socket())
        self._loop.add_reader(self._descriptor, self._read_on_loop)
        protocol.connection_made(self)

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self._closed.done() or not data:
            return
        self._enqueued_size += len(data)
        self._queue.append(memoryview(data))
        was_idle = len(self._queue) == 1
        if self._wake_socket is not None:
            if was_idle:
                self._wake_thread()
        elif len(data) >= MIN_THREADED_BYTES:
            # A handler can write while the protocol still parses, and has no next buffer.
            self._start_thread()
            self._loop.call_soon(self._lend_buffer)
        elif was_idle:
            self._write_on_loop()
            if self._queue and not self._closed.done():
                self._loop.add_writer(self._descriptor, self._resume_writing)

    def get_write_buffer_size(self) -> int:
        return self._enqueued_size - self._written_size

    def pause_reading(self) -> None:
        self._is_paused = True
        if self._wake_socket is None and not self._closed.done():
            self._loop.remove_reader(self._descriptor)

    def resume_reading(self) -> None:
        self._is_paused = False
        if self._wake_socket is not None:
            self._loop.call_soon(self._lend_buffer)
        elif not self._closed.done():
            self._loop.add_reader(self._descriptor, self._read_on_loop)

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
            self._queue = deque()
            if self._wake_socket is None:
                self._stop_polling()
                self._socket.close()
            else:
                self._wake_socket.close()
        self._protocol.connection_lost(error)

    def _stop_polling(self) -> None:
        self._loop.remove_reader(self._descriptor)
        self._loop.remove_writer(self._descriptor)

    def _write_slice(self, queue: deque[memoryview]) -> bool:
        """Return False if the kernel's buffer is full. OpenSSL then needs the same slice again."""
        # OpenSSL sends each record by itself, and the kernel's cost is mostly for each segment.
        is_corked = sys.platform == "linux" and len(queue[0]) > RECORD_BYTES
        if is_corked:
            self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        try:
            size = self._socket.write(queue[0][:WRITE_BYTES])
        except _WOULD_BLOCK_ERRORS:
            return False
        finally:
            if is_corked:
                self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        self._advance_queue(queue, size)
        return True

    def _advance_queue(self, queue: deque[memoryview], size: int) -> None:
        self._written_size += size
        if size < len(queue[0]):
            queue[0] = queue[0][size:]
        else:
            queue.popleft()

    def _read_records(self, buffer: memoryview) -> int:
        """Return the bytes that were available, or raise `EOFError`."""
        size, read = 0, self._socket.read
        try:
            while size < len(buffer):
                count: int = read(len(buffer) - size, buffer[size:])  # type: ignore[assignment]
                if not (count or size):
                    raise EOFError
                if not count:
                    break
                size += count
        except _WOULD_BLOCK_ERRORS:
            pass
        except OSError:
            if not size:  # Otherwise the next call fails, after the peer's last frames.
                raise
        return size

    def _write_on_loop(self) -> None:
        try:
            while self._queue and self._write_slice(self._queue):
                pass
        except OSError as error:
            self._set_closed(error.with_traceback(None))

    def _resume_writing(self) -> None:
        self._write_on_loop()
        if not self._queue:
            self._loop.remove_writer(self._descriptor)

    def _read_on_loop(self) -> None:
        while not self._closed.done():
            buffer = self._protocol.get_buffer(RECORD_BYTES)
            if len(buffer) >= MIN_THREADED_BYTES:
                self._start_thread()
                return self._lend_buffer()
            try:
                size = self._read_records(buffer)
            except EOFError:
                return self._set_closed(None)
            except OSError as error:
                return self._set_closed(error.with_traceback(None))
            self._protocol.buffer_updated(size)
            # The kernel does not signal the rest of a record that OpenSSL has decrypted.
            if self._wake_socket is not None or not self._socket.pending():
                break

    def _start_thread(self) -> None:
        try:
            sender, receiver = socket.socketpair()
            arguments = receiver, self._queue
            threading.Thread(None, self._run_thread, "tls", arguments, daemon=True).start()
        except (OSError, RuntimeError) as error:
            return self._set_closed(OSError(f"cannot start its thread: {error}"))
        sender.setblocking(False)
        self._wake_socket = sender
        self._stop_polling()

    def _wake_thread(self) -> None:
        assert self._wake_socket is not None
        self._kernel.send_wake_signal(self._wake_socket)

    def _lend_buffer(self) -> None:
        if not (self._is_buffer_lent or self._is_paused or self._closed.done()):
            self._is_buffer_lent, self._buffer = True, self._protocol.get_buffer(RECORD_BYTES)
            self._wake_thread()

    def _accept_buffer(self, size: int) -> None:
        self._is_buffer_lent = False
        if not self._closed.done():
            self._protocol.buffer_updated(size)
            self._lend_buffer()

    def _run_thread(self, wake_socket: socket.socket, queue: deque[memoryview]) -> None:
        call: Callable[..., object] = self._loop.call_soon_threadsafe
        with self._socket, wake_socket, contextlib.suppress(RuntimeError):  # The loop has ended.
            try:
                self._transfer_bytes(wake_socket, queue)
            except EOFError:
                call(self._set_closed, None)
            except OSError as error:
                call(self._set_closed, error.with_traceback(None))
            while wake_socket.recv(RECORD_BYTES):  # Until then, the loop may set socket options.
                pass

    def _transfer_bytes(self, wake_socket: socket.socket, queue: deque[memoryview]) -> None:
        """Return once the event loop has closed its end of `wake_socket`."""
        size, report_time, empty = 0, 0.0, memoryview(bytearray())
        while not self._closed.done():
            outgoing, incoming = queue[0] if queue else empty, (self._buffer or empty)[size:]
            is_in_frame = self._protocol.is_buffer_in_frame
            written_size, read_size = self._kernel.transfer_records(
                self._socket, wake_socket, outgoing, incoming, is_in_frame
            )
            if written_size:
                self._advance_queue(queue, written_size)
            size, now = size + read_size, time.monotonic()
            if read_size and (read_size == len(incoming) or not is_in_frame or now > report_time):
                self._buffer = None
                self._loop.call_soon_threadsafe(self._accept_buffer, size)
                size, report_time = 0, now + PROGRESS_SECONDS
