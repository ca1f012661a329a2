"""Resolves host names so that no name delays another. See journal/name-resolution.md.

`getaddrinfo` blocks and cannot be cancelled, so abandoned lookups of one dead name would fill any
shared thread pool. Here each name has at most one lookup, on a daemon thread of its own.
"""

import asyncio
import ipaddress
import socket
import threading
from collections.abc import Sequence
from concurrent.futures import Future

from aiohappyeyeballs import AddrInfoType

STALE_ANSWER_DELAY_SECONDS = 0.1
"""After this wait for a lookup, a dial uses the name's previous addresses, if it has any."""

_Key = tuple[str, int]
_lock = threading.Lock()
_lookups: dict[_Key, Future[Sequence[AddrInfoType]]] = {}
_last_answers: dict[_Key, Sequence[AddrInfoType]] = {}


async def resolve_host(host: str, port: int) -> Sequence[AddrInfoType]:
    """Return the TCP addresses of `host`, or raise `OSError` or `ValueError`.

    While lookups are slow or fail temporarily, this is the last answer. An outdated one is safe,
    because the certificate identifies the peer.
    """
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return await _resolve_name((host, port))
    return socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)


async def _resolve_name(key: _Key) -> Sequence[AddrInfoType]:
    last_answer = _last_answers.get(key)
    try:
        async with asyncio.timeout(STALE_ANSWER_DELAY_SECONDS if last_answer else None):
            return await asyncio.wrap_future(_start_lookup(key))
    except OSError:  # Includes the timeout.
        if answer := _last_answers.get(key):
            return answer
        raise


def _start_lookup(key: _Key) -> Future[Sequence[AddrInfoType]]:
    """Return the running lookup of `key`, or a new one."""
    with _lock:
        if key not in _lookups or _lookups[key].done():
            lookup = Future[Sequence[AddrInfoType]]()
            lookup.set_running_or_notify_cancel()  # One waiter cannot cancel it for the others.
            threading.Thread(
                target=_run_lookup, args=(key, lookup), name="resolver", daemon=True
            ).start()
            _lookups[key] = lookup
        return _lookups[key]


def _run_lookup(key: _Key, lookup: Future[Sequence[AddrInfoType]]) -> None:
    try:
        _last_answers[key] = socket.getaddrinfo(*key, type=socket.SOCK_STREAM)
    except Exception as error:
        if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:
            _last_answers.pop(key, None)
        lookup.set_exception(error)
    else:
        lookup.set_result(_last_answers[key])
