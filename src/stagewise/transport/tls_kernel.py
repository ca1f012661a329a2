"""Moves TLS records through OpenSSL's public C interface, without the interpreter lock.

`ssl.SSLSocket.read` regains that lock for each record of 16 KiB. Even once for each frame, the
threads of 30 connections keep it from the event loop for most of the time. So a connection's thread
stays in one kernel, and exchanges commands and reports with the event loop on a socket pair.
`ssl` still configures each session and runs its handshake. See journal/tls-kernel.md and
journal/interpreter-lock.md.

The import raises `ImportError` unless this is Linux, and `_ssl` exports the OpenSSL that it uses.
"""

import _ssl
import ctypes
import enum
import errno
import functools
import os
import select
import socket
import ssl
import struct
import sys
import threading
import time
from typing import Any

import numpy as np
from llvmlite.binding import add_symbol
from numba import types

from stagewise.jit import compile_helper, compile_kernel, create_input_type

if sys.platform != "linux":
    raise ImportError("the TLS kernel requires Linux")

RECORD_BYTES = 16 * 1024
PROGRESS_SECONDS = 0.1
"""An incomplete transfer is reported this often, so that its connection does not look silent."""
MAX_PENDING_WRITE_COUNT = 64
"""The write commands that a thread holds. With one read command, they fit the socket pair."""
# Encrypted in one call. A send queue shows its progress in such slices.
_WRITE_BYTES = 256 * 1024
_WANT_READ, _WANT_WRITE = int(ssl.SSL_ERROR_WANT_READ), int(ssl.SSL_ERROR_WANT_WRITE)
_SYSTEM_ERROR = int(ssl.SSL_ERROR_SYSCALL)
_CRYPTO_EX_INDEX_SSL, _SSL_CTRL_CLEAR_MODE = 0, 78
_SSL_MODE_AUTO_RETRY, _SSL_MODE_RELEASE_BUFFERS = 4, 16
# A failure is one of these, or an `errno`.
_END_OF_STREAM, _BLOCKED_HANDSHAKE = -1, -2
_OPTION_VALUES = np.array([0, 1], np.intc)
_POLL_ENTRY = np.dtype([("descriptor", np.intc), ("events", np.short), ("result", np.short)])
_int, _long, _address = types.intc, types.intp, types.uintp
_Span = tuple[int, int]
"""The address and the size of a buffer."""
_COMMAND, _REPORT = struct.Struct("3n"), struct.Struct("2n")
"""A `Command` with its buffer's address and size; the sizes written and read since the last one."""
_INTERRUPTED, _NO_SIGNAL = errno.EINTR, int(socket.MSG_NOSIGNAL)

# It also has the symbols of its dependencies. A call through `PyDLL` keeps the interpreter lock.
_library = ctypes.PyDLL(getattr(_ssl, "__file__", None))


def _load_function(name: str, result_type: Any = ctypes.c_int, *argument_types: Any) -> Any:
    if not hasattr(_library, name):
        raise ImportError(f"the TLS kernel requires `_ssl` to export {name}")
    return ctypes.PYFUNCTYPE(result_type, *argument_types)((name, _library))


def _declare_function(name: str, result_type: Any, *argument_types: Any) -> Any:
    """Cached machine code finds the function by its name, since its address changes."""
    add_symbol(f"tls_{name}", ctypes.cast(_load_function(name), ctypes.c_void_p).value)
    return types.ExternalFunction(f"tls_{name}", result_type(*argument_types))


_read_record = _declare_function("SSL_read", _int, _address, _address, _int)
_write_records = _declare_function("SSL_write", _int, _address, _address, _int)
_get_error_code = _declare_function("SSL_get_error", _int, _address, _int)
_clear_errors = _declare_function("ERR_clear_error", types.void)
_get_errno_pointer = _declare_function("__errno_location", types.CPointer(_int))
_read_clock = _declare_function("clock_gettime", _int, _int, _address)
_poll_descriptors = _declare_function("poll", _int, _address, _address, _int)
_read_descriptor = _declare_function("read", _long, _int, _address, _address)
_send_descriptor = _declare_function("send", _long, _int, _address, _address, _int)
_set_socket_option = _declare_function("setsockopt", _int, _int, _int, _int, _address, _int)
_pointer, _c_int, _c_long = ctypes.c_void_p, ctypes.c_int, ctypes.c_long
_pop_error = _load_function("ERR_get_error", ctypes.c_ulong)
_get_error_reason = _load_function("ERR_reason_error_string", ctypes.c_char_p, ctypes.c_ulong)
_get_descriptor = _load_function("SSL_get_fd", _c_int, _pointer)
_control_session = _load_function("SSL_ctrl", _c_long, _pointer, _c_int, _c_long, _pointer)
_register_hooks = _load_function(
    "CRYPTO_get_ex_new_index", _c_int, _c_int, _c_long, *[_pointer] * 4
)
_send_bytes = _load_function("send", _c_long, _c_int, _pointer, ctypes.c_size_t, _c_int)
_receive_bytes = _load_function("recv", _c_long, _c_int, _pointer, ctypes.c_size_t, _c_int)

# `ssl` does not reveal an `SSL *`, but OpenSSL passes each new one to this hook. The hook runs no
# bytecode, in which a signal handler's exception would be lost.
_newest_session = threading.local()
_hook = ctypes.CFUNCTYPE(None, _pointer)(functools.partial(setattr, _newest_session, "address"))
ctypes.pythonapi.Py_IncRef(ctypes.py_object(_hook))  # OpenSSL outlives this module.
_register_hooks(_CRYPTO_EX_INDEX_SSL, 0, None, _hook, None, None)
ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).wrap_bio(ssl.MemoryBIO(), ssl.MemoryBIO(), server_side=True)
if not vars(_newest_session):
    raise ImportError("`_ssl` uses another OpenSSL than the one that it exports")


class Command(enum.IntEnum):
    """What a thread does with a buffer, which must exist until its report or the thread's end."""

    WRITE = 0
    READ_RECORDS = 1
    """Report as soon as there is a record. The buffer has room for `RECORD_BYTES`."""
    READ_FRAME = 2
    """Report once the buffer is full, or after `PROGRESS_SECONDS`."""


@compile_helper
def _get_monotonic_time() -> float:
    timespec = np.zeros(2, np.intp)
    _read_clock(time.CLOCK_MONOTONIC, timespec.ctypes.data)
    return timespec[0] + 1e-9 * timespec[1]


@compile_helper
def _set_cork(descriptor: int, is_corked: bool) -> None:
    address, size = _OPTION_VALUES[int(is_corked) :].ctypes.data, _OPTION_VALUES.itemsize
    _set_socket_option(descriptor, socket.IPPROTO_TCP, socket.TCP_CORK, address, size)


@compile_helper
def _classify_failure(session: int, result: int, would_block_code: int) -> int:
    """Return 0 if the call would block in its own direction.

    It blocks in the other one only within a handshake message, which no node sends after the
    handshake. A retry would then spin, since the socket is ready in the call's own direction.
    """
    error_number, code = _get_errno_pointer()[0], _get_error_code(session, result)
    if code in (_WANT_READ, _WANT_WRITE):
        return 0 if code == would_block_code else _BLOCKED_HANDSHAKE
    return error_number if code == _SYSTEM_ERROR and error_number else _END_OF_STREAM


@compile_helper
def _transfer_available(
    session: int, descriptor: int, outgoing: _Span, incoming: _Span, is_in_frame: bool
) -> tuple[int, int, int]:
    """Write one slice, and read what has arrived. Return both sizes, and a failure or 0.

    After a write that would block, OpenSSL needs the same slice again.
    """
    written_size = read_size = failure = 0
    _clear_errors()
    if outgoing[1]:
        # OpenSSL sends each record by itself, and Linux's cost is mostly for each segment.
        if outgoing[1] > RECORD_BYTES:
            _set_cork(descriptor, True)
        _get_errno_pointer()[0] = 0
        count = _write_records(session, outgoing[0], min(outgoing[1], _WRITE_BYTES))
        written_size = max(count, 0)
        failure = 0 if count > 0 else _classify_failure(session, count, _WANT_WRITE)
        if outgoing[1] > RECORD_BYTES:
            _set_cork(descriptor, False)
    # Outside a frame, only whole records are read, since `poll` does not signal the rest of one.
    while incoming[1] - read_size >= (1 if is_in_frame else RECORD_BYTES) and not failure:
        _get_errno_pointer()[0] = 0
        size = min(incoming[1] - read_size, RECORD_BYTES)
        count = _read_record(session, incoming[0] + read_size, size)
        if count <= 0:
            failure = _classify_failure(session, count, _WANT_READ)
            break
        read_size += count
    return written_size, read_size, failure


@compile_kernel(
    (_address, _int, create_input_type(types.uint8), types.uint8[::1], types.boolean), nogil=False
)
def _transfer_arrays(
    session: int, descriptor: int, outgoing: np.ndarray, incoming: np.ndarray, is_in_frame: bool
) -> tuple[int, int, int]:
    source, target = np.intp(outgoing.ctypes.data), np.intp(incoming.ctypes.data)
    spans = (source, outgoing.size), (target, incoming.size)
    return _transfer_available(session, descriptor, spans[0], spans[1], is_in_frame)


@compile_helper
def _send_report(control_descriptor: int, report: np.ndarray) -> None:
    """If the event loop has closed its end, the next read of commands shows that."""
    while _send_descriptor(control_descriptor, report.ctypes.data, report.nbytes, _NO_SIGNAL) < 0:
        if _get_errno_pointer()[0] != _INTERRUPTED:
            break
    report[:] = 0


@compile_kernel((_address, _int, _int))
def _execute_commands(session: int, descriptor: int, control_descriptor: int) -> int:
    """Return the failure that has ended the session."""
    # numba frees an array after its last use, even if C has its address. The loop uses them all.
    entries, report = np.empty(2, _POLL_ENTRY), np.zeros(2, np.intp)
    commands = np.empty((MAX_PENDING_WRITE_COUNT + 1, 3), np.intp)
    writes = np.zeros((MAX_PENDING_WRITE_COUNT, 2), np.intp)  # A ring of spans, or of zeros.
    first = stop = unreported_size = 0
    incoming, is_in_frame, report_time = (0, 0), False, 0.0
    entries[0].descriptor, entries[0].events = control_descriptor, select.POLLIN
    while True:
        write = writes[first % len(writes)]
        written_size, read_size, failure = _transfer_available(
            session, descriptor, (write[0], write[1]), incoming, is_in_frame
        )
        write[0], write[1] = write[0] + written_size, write[1] - written_size
        first += written_size > 0 and write[1] == 0
        incoming = incoming[0] + read_size, incoming[1] - read_size
        report[0], unreported_size = report[0] + written_size, unreported_size + read_size
        now = _get_monotonic_time()
        is_due = failure != 0 or now > report_time
        if unreported_size and (is_due or not (is_in_frame and incoming[1])):
            report[1], unreported_size, incoming = unreported_size, 0, (0, 0)
        if report[1] or (report[0] and (is_due or first == stop)):
            report_time = now + PROGRESS_SECONDS if is_due or report[1] else report_time
            _send_report(control_descriptor, report)
        if failure:
            return failure
        events = select.POLLIN * (incoming[1] > 0) + select.POLLOUT * (first < stop)
        entries[1].descriptor, entries[1].events = descriptor if events else -1, events
        timeout = int(1000 * PROGRESS_SECONDS) if report[0] or unreported_size else -1
        if _poll_descriptors(entries.ctypes.data, 2, timeout) > 0 and entries[0].result:
            size = _read_descriptor(control_descriptor, commands.ctypes.data, commands.nbytes)
            if size <= 0:
                return _END_OF_STREAM
            for kind, address, length in commands[: size // commands[0].nbytes]:
                if kind == Command.WRITE.value:
                    writes[stop % len(writes)], stop = (address, length), stop + 1
                else:
                    incoming, is_in_frame = (address, length), kind == Command.READ_FRAME.value


class TlsSession:
    """Owns a non-blocking TLS socket. Only one thread at a time may use it or close it."""

    def __init__(
        self, tcp_socket: socket.socket, context: ssl.SSLContext, server_name: str | None
    ) -> None:
        """Take ownership of `tcp_socket`. `server_name` is None on the server's side."""
        _newest_session.address = None
        with tcp_socket:  # `wrap_socket` detaches it.
            tcp_socket.setblocking(False)
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self.socket = context.wrap_socket(
                tcp_socket,
                server_side=server_name is None,
                server_hostname=server_name,
                do_handshake_on_connect=False,
            )
        self.descriptor = self.socket.fileno()
        self.has_ended = False
        self.error: OSError | None = None
        """Why the session has ended. None after the end of the stream."""
        self._address = _newest_session.address
        # `wrap_socket` creates no session for a socket that the peer has already reset.
        if self._address is None or _get_descriptor(self._address) != self.descriptor:
            self.socket.close()
            raise ConnectionError("the socket has no TLS session")
        # Otherwise a stream of key updates would keep `SSL_read` from returning.
        _control_session(self._address, _SSL_CTRL_CLEAR_MODE, _SSL_MODE_AUTO_RETRY, None)

    def transfer_records(
        self, outgoing: memoryview, incoming: memoryview, is_in_frame: bool = False
    ) -> tuple[int, int]:
        """Return the sizes written and read. They are valid even if the call sets `has_ended`.

        `incoming` is empty, or the rest of a frame, or has room for `RECORD_BYTES`.
        The call keeps the interpreter lock, and does not block.
        """
        if not self._is_usable():
            return 0, 0
        arrays = np.frombuffer(outgoing, np.uint8), np.frombuffer(incoming, np.uint8)
        *sizes, failure = _transfer_arrays(self._address, self.descriptor, *arrays, is_in_frame)
        self._record_failure(failure)
        return tuple(sizes)

    def execute_commands(self, control_socket: socket.socket) -> None:
        """Block until the session ends, which it also does with the stream of `control_socket`."""
        if self._is_usable():
            # Otherwise each record takes the lock of `malloc`, for which the event loop then waits.
            _control_session(self._address, _SSL_CTRL_CLEAR_MODE, _SSL_MODE_RELEASE_BUFFERS, None)
            arguments = self._address, self.descriptor, control_socket.fileno()
            self._record_failure(_execute_commands(*arguments))

    def _is_usable(self) -> bool:
        self.has_ended |= self.socket.fileno() < 0  # Closing the socket frees the `SSL *`.
        return not self.has_ended

    def _record_failure(self, failure: int) -> None:
        if failure:
            self.has_ended, self.error = True, _create_error(failure)


class CommandChannel:
    """The event loop's end of a thread's socket pair. Its methods keep the interpreter lock."""

    def __init__(self, control_socket: socket.socket) -> None:
        self.socket = control_socket
        self._commands: list[bytes] = []
        self._reports = ctypes.create_string_buffer(MAX_PENDING_WRITE_COUNT * _REPORT.size)

    def add_command(self, command: Command, buffer: memoryview) -> None:
        """The thread can hold one read command, and `MAX_PENDING_WRITE_COUNT` others."""
        address = np.frombuffer(buffer, np.uint8).ctypes.data
        self._commands.append(_COMMAND.pack(command, address, len(buffer)))

    def send_commands(self) -> bool:
        """Return False if they are lost, as after the thread's end."""
        data, flags = b"".join(self._commands), socket.MSG_NOSIGNAL | socket.MSG_DONTWAIT
        self._commands.clear()
        return not data or _send_bytes(self.socket.fileno(), data, len(data), flags) == len(data)

    def receive_reports(self) -> list[tuple[int, int]]:
        """Return the sizes written and read. A size that was read ends the read command."""
        arguments = self.socket.fileno(), self._reports, len(self._reports), socket.MSG_DONTWAIT
        size = max(_receive_bytes(*arguments), 0)
        return list(_REPORT.iter_unpack(self._reports.raw[:size]))


def _create_error(failure: int) -> OSError | None:
    """Also empties this thread's error queue, which `ssl` would attribute to another socket."""
    reasons = [_get_error_reason(code) for code in iter(_pop_error, 0)]
    if failure == _BLOCKED_HANDSHAKE:
        return OSError("the peer stalled in a handshake message after the handshake")
    if failure != _END_OF_STREAM:
        return OSError(failure, os.strerror(failure))
    reason = next(filter(None, reasons), b"").decode()
    return OSError(reason) if reason and "unexpected eof" not in reason else None
