"""A replacement for `socket.getaddrinfo` that sends no query."""

import collections
import contextlib
import socket
import threading

import pytest

from stagewise.transport import resolver


def has_ipv6_loopback():
    with contextlib.suppress(OSError), socket.create_server(("::1", 0), family=socket.AF_INET6):
        return True
    return False


needs_ipv6 = pytest.mark.skipif(not has_ipv6_loopback(), reason="the machine has no address ::1")


class MockResolver:
    """`records` has a list of addresses or an error code for each name."""

    def __init__(self, monkeypatch, records):
        self.records = records
        self.blocked_names = set()
        """Their lookups wait for `release`."""
        self.release = threading.Event()
        self.lookup_counts = collections.Counter()
        self._parse_address = socket.getaddrinfo
        monkeypatch.setattr(socket, "getaddrinfo", self._resolve_name)
        monkeypatch.setattr(resolver, "_lookups", {})
        monkeypatch.setattr(resolver, "_last_answers", {})

    def _resolve_name(self, host, port, family=0, type=0, proto=0, flags=0):
        self.lookup_counts[host] += 1
        if host in self.blocked_names:
            self.release.wait()
        if isinstance(record := self.records.get(host, [host]), int):
            raise socket.gaierror(record, "mock failure")
        arguments = port, family, type, proto, socket.AI_NUMERICHOST
        return [item for address in record for item in self._parse_address(address, *arguments)]
