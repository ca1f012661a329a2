"""Identifies the real machine of a trusted node, and the machines of etcd.

A machine is one network namespace of one running kernel, whatever names or addresses lead to it.
Two namespaces of one kernel are one machine if their nodes have the same host address, as
containers with published ports do. A loopback alias, such as 127.0.0.2, stands for a machine of
its own, so that a deployment can be tested on one computer.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
import sys
from collections.abc import Iterable
from pathlib import Path
from urllib.parse import urlsplit

import psutil
from blake3 import blake3

from stagewise.protocol.topology import NodeLocation
from stagewise.storage.etcd_log import EtcdLog
from stagewise.transport.peers import parse_address
from stagewise.transport.resolver import resolve_host

IpAddress = ipaddress.IPv4Address | ipaddress.IPv6Address

LOCALHOST = ipaddress.IPv4Address("127.0.0.1")
MACHINE_ID_BYTES = 8


def locate_node(address: str, listen_address: str | None = None) -> NodeLocation:
    """Return the location of this process, whose entry in `[cluster]` is `address`."""
    host, _ = parse_address(address)
    resolved = _resolve_optional_host(host)  # The name of a router may not resolve behind it.
    identifiers = {host.lower().rstrip("."), *map(str, resolved)}
    addresses = set(resolved)
    if not _is_loopback_alias(resolved):
        identifiers.add(_read_namespace_id())
        addresses |= {LOCALHOST, *_list_interface_addresses()}
    return NodeLocation(
        machine_ids=tuple(sorted(map(_hash_with_boot_id, identifiers))),
        ip_addresses=_format_addresses(addresses),
        listen_address=listen_address or address,
    )


class SystemLocator:
    """The `Locator` of a real coordinator."""

    def __init__(self, location: NodeLocation, etcd: EtcdLog | None) -> None:
        self.location = location
        self._etcd = etcd
        self._host_addresses: dict[str, set[IpAddress]] = {}

    async def resolve_etcd_addresses(self) -> tuple[str, ...]:
        if self._etcd is None:
            return ()
        # An endpoint can be a proxy, and the run file need not list every member.
        member_urls = await self._etcd.list_member_urls()
        endpoints, members = await asyncio.gather(
            self._resolve_urls(self._etcd.endpoints), self._resolve_urls(member_urls)
        )
        # A member advertises `localhost` by default, which is the machine of its endpoint.
        return _format_addresses(endpoints | (members - {LOCALHOST}))

    async def _resolve_urls(self, urls: Iterable[str]) -> set[IpAddress]:
        hosts = {urlsplit(url).hostname or "" for url in urls}
        return set().union(*await asyncio.gather(*map(self._resolve_member, hosts)))

    async def _resolve_member(self, host: str) -> set[IpAddress]:
        """The name of a stopped container does not resolve, so `host` keeps its last addresses.

        A `host` that has never resolved may be on a verifier's machine, and raises `OSError`.
        """
        try:
            answer = await resolve_host(host, 0)
            self._host_addresses[host] = {_parse_ip_address(item[0]) for *_, item in answer}
        except OSError:
            if host not in self._host_addresses:
                raise
        return self._host_addresses[host]


def _resolve_optional_host(host: str) -> set[IpAddress]:
    """Blocks, so it is only for the start of a node."""
    with contextlib.suppress(socket.gaierror):
        answer = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
        return {_parse_ip_address(str(address[0])) for *_, address in answer}
    return set()


def _parse_ip_address(text: str) -> IpAddress:
    address = ipaddress.ip_address(text.partition("%")[0])
    if isinstance(address, ipaddress.IPv6Address):
        address = address.ipv4_mapped or (LOCALHOST if address.is_loopback else address)
    return LOCALHOST if address.is_unspecified else address


def _is_loopback_alias(addresses: set[IpAddress]) -> bool:
    """Debian and Ubuntu map the machine's own name to 127.0.1.1, which is therefore no alias."""
    return (
        bool(addresses)
        and all(address.is_loopback and address != LOCALHOST for address in addresses)
        and addresses.isdisjoint(_resolve_optional_host(socket.gethostname()))
    )


def _list_interface_addresses() -> list[IpAddress]:
    addresses = (
        _parse_ip_address(item.address)
        for items in psutil.net_if_addrs().values()
        for item in items
        if item.family in (socket.AF_INET, socket.AF_INET6)
    )
    return [item for item in addresses if not item.is_loopback and not item.is_link_local]


def _format_addresses(addresses: Iterable[IpAddress]) -> tuple[str, ...]:
    """Every machine has the loopback addresses, so these get the machine's ID as their zone."""
    zone = _hash_with_boot_id(_read_namespace_id())
    return tuple(sorted(f"{item}%{zone}" if item.is_loopback else str(item) for item in addresses))


def _hash_with_boot_id(identifier: str) -> str:
    boot_id = socket.gethostname()
    if sys.platform == "linux":
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    return blake3(f"{boot_id} {identifier}".encode()).hexdigest(MACHINE_ID_BYTES)


def _read_namespace_id() -> str:
    return os.readlink("/proc/self/ns/net") if sys.platform == "linux" else "net"
