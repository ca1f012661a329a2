"""Gives aiohttp the lookups of `transport.resolver`, in place of the event loop's thread pool."""

import socket

from aiohttp.abc import AbstractResolver, ResolveResult

from stagewise.transport.resolver import resolve_host


class HttpResolver(AbstractResolver):
    """Returns the addresses of both families."""

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=socket.getnameinfo(address, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0],
                port=port,
                family=address_family,
                proto=protocol,
                flags=socket.AI_NUMERICHOST,
            )
            for address_family, _, protocol, _, address in await resolve_host(host, port)
        ]

    async def close(self) -> None:
        pass
