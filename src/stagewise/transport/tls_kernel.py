"""Calls OpenSSL for many TLS records without the interpreter lock.

`ssl.SSLSocket.read` regains the lock for each record of 16 KiB, which limits a process with 30
connections to about 0.1 GB/s. See journal/verifier-step.md.

The import raises `ImportError` unless this is Linux, with a CPython whose `_ssl` exports OpenSSL.
"""

import _ssl
import ctypes
import os
import select
import socket
import ssl
import sys
import time
from typing import Any

import numpy as np
from llvmlite.binding import add_symbol
from numba import types

from stagewise.jit import compile_helper, compile_kernel, create_input_type
from stagewise.transport.tls_socket import PROGRESS_SECONDS, RECORD_BYTES, WRITE_BYTES

# `_get_session_address` depends on the layout of CPython's `PySSLSocket`.
if sys.platform != "linux" or sys.implementation.name != "cpython" or sys.version_info >= (3, 15):
    raise ImportError("the TLS kernel requires Linux and CPython 3.11 to 3.14")

# Symbols of its dependencies are visible too. A `PyDLL` call keeps the interpreter lock.
_library = ctypes.PyDLL(getattr(_ssl, "__file__", None))
_WOULD_BLOCK_CODES = int(ssl.SSL_ERROR_WANT_READ), int(ssl.SSL_ERROR_WANT_WRITE)
_SYSTEM_ERROR_CODE = int(ssl.SSL_ERROR_SYSCALL)
_END_OF_STREAM = -1
_OPTION_VALUES = np.array([0, 1], np.intc)
_POLL_ENTRY = np.dtype([("descriptor", np.intc), ("events", np.short), ("result", np.short)])
_int, _long, _address = types.intc, types.intp, types.uintp
_bytes = types.uint8[::1]
_signals = np.empty(4096, np.uint8)
"""All threads discard their wake signals here."""


def _declare_function(name: str, result_type: Any, *argument_types: Any) -> Any:
    """Cached machine code finds the function by its name."""
    if not hasattr(_library, name):
        raise ImportError(f"the TLS kernel requires `_ssl` to export {name}")
    add_symbol(f"tls_{name}", ctypes.cast(_library[name], ctypes.c_void_p).value)
    return types.ExternalFunction(f"tls_{name}", result_type(*argument_types))


_read_record = _declare_function("SSL_read", _int, _address, _address, _int)
_write_records = _declare_function("SSL_write", _int, _address, _address, _int)
_get_error_code = _declare_function("SSL_get_error", _int, _address, _int)
_clear_errors = _declare_function("ERR_clear_error", types.void)
_get_errno_pointer = _declare_function("__errno_location", types.CPointer(_int))
_read_clock = _declare_function("clock_gettime", _int, _int, _address)
_poll_descriptors = _declare_function("poll", _int, _address, _address, _int)
_read_descriptor = _declare_function("read", _long, _int, _address, _address)
_set_socket_option = _declare_function("setsockopt", _int, _int, _int, _int, _address, _int)
_library.ERR_peek_last_error.restype = ctypes.c_ulong
_library.ERR_reason_error_string.argtypes = [ctypes.c_ulong]
_library.ERR_reason_error_string.restype = ctypes.c_char_p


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
def _classify_failure(session: int, result: int) -> int:
    """Return 0 if the call would block, or else an `errno` or `_END_OF_STREAM`."""
    error_number, code = _get_errno_pointer()[0], _get_error_code(session, result)
    if code in _WOULD_BLOCK_CODES:
        return 0
    return error_number if code == _SYSTEM_ERROR_CODE and error_number else _END_OF_STREAM


@compile_kernel(
    (_address, _int, _int, create_input_type(types.uint8), _bytes, types.boolean, _bytes),
)
def _transfer_records(
    session: int,
    descriptor: int,
    wake_descriptor: int,
    outgoing: np.ndarray,
    incoming: np.ndarray,
    fills_incoming: bool,
    signals: np.ndarray,
) -> tuple[int, int, int]:
    """Return the sizes written and read, and the result of `_classify_failure`.

    numba frees a local array after its last use, even if C has its address. So the caller owns
    `signals`, and the other local arrays are read after each call.
    """
    written_size = read_size = 0
    deadline = _get_monotonic_time() + PROGRESS_SECONDS
    events = select.POLLIN * (incoming.size > 0) + select.POLLOUT * (outgoing.size > 0)
    entries = np.empty(2, _POLL_ENTRY)
    entries[0].descriptor, entries[0].events = wake_descriptor, select.POLLIN
    entries[1].descriptor, entries[1].events = descriptor if events else -1, events
    _clear_errors()
    while True:
        previous_size, failure = written_size + read_size, 0
        if written_size < outgoing.size:
            size = min(outgoing.size - written_size, WRITE_BYTES)
            if size > RECORD_BYTES:
                _set_cork(descriptor, True)
            count = _write_records(session, outgoing[written_size:].ctypes.data, size)
            failure = 0 if count > 0 else _classify_failure(session, count)
            if size > RECORD_BYTES:
                _set_cork(descriptor, False)
            written_size += max(count, 0)
        while read_size < incoming.size and not failure:
            size = min(incoming.size - read_size, RECORD_BYTES)
            _get_errno_pointer()[0] = 0
            count = _read_record(session, incoming[read_size:].ctypes.data, size)
            if count <= 0:
                failure = _classify_failure(session, count)
                break
            read_size += count
        is_written = 0 < written_size == outgoing.size
        is_read = read_size > 0 and (read_size == incoming.size or not fills_incoming)
        is_due = written_size + read_size > 0 and _get_monotonic_time() > deadline
        if failure or is_written or is_read or is_due:
            return written_size, read_size, failure
        if written_size + read_size == previous_size:
            timeout = int(1000 * PROGRESS_SECONDS) if previous_size else -1
            if _poll_descriptors(entries.ctypes.data, 2, timeout) > 0 and entries[0].result:
                _read_descriptor(wake_descriptor, signals.ctypes.data, signals.size)
                return written_size, read_size, 0


def _get_session_address(tls_socket: ssl.SSLSocket) -> int:
    """Return the `SSL *`, which is valid until `tls_socket` is closed."""
    field_address = id(tls_socket._sslobj) + object.__basicsize__  # type: ignore[attr-defined]
    return (ctypes.c_size_t * 2).from_address(field_address)[1]


def transfer_records(
    tls_socket: ssl.SSLSocket,
    wake_socket: socket.socket,
    outgoing: memoryview,
    incoming: memoryview,
    fills_incoming: bool,
) -> tuple[int, int]:
    """Return the sizes written and read, or raise `EOFError` or `OSError`.

    Blocks until `outgoing` is written, `incoming` is full or `wake_socket` is readable, but reports
    progress every `PROGRESS_SECONDS`. Unless it `fills_incoming`, any received data ends the call.
    """
    arrays = np.frombuffer(outgoing, np.uint8), np.frombuffer(incoming, np.uint8)
    descriptors = tls_socket.fileno(), wake_socket.fileno()
    written_size, read_size, failure = _transfer_records(
        _get_session_address(tls_socket), *descriptors, *arrays, fills_incoming, _signals
    )
    if read_size or not failure:  # After the peer's last frames, the next call fails again.
        return written_size, read_size
    if failure != _END_OF_STREAM:
        raise OSError(failure, os.strerror(failure))
    reason = _library.ERR_reason_error_string(_library.ERR_peek_last_error())
    raise EOFError if not reason or b"unexpected eof" in reason else OSError(reason.decode())


def send_wake_signal(wake_socket: socket.socket) -> None:
    """Keeps the interpreter lock. It fails only if the thread has unread signals, or has ended."""
    _library.send(wake_socket.fileno(), b"\0", ctypes.c_size_t(1), int(socket.MSG_NOSIGNAL))
