"""Creates the listening sockets of one `host:port` address."""

import contextlib
import errno
import socket
from collections.abc import Sequence

from aiohappyeyeballs import AddrInfoType

BACKLOG_SIZE = 4096
FOREIGN_ADDRESS_ERRORS = (errno.EADDRNOTAVAIL, errno.EAFNOSUPPORT)


def create_server_sockets(addresses: Sequence[AddrInfoType]) -> list[socket.socket]:
    """Listen on each of `addresses` that this machine has, or raise `OSError` if it has none.

    All sockets have one port. The wildcard `::` serves IPv4 too.
    """
    families = {address: family for family, *_, address in addresses}
    servers: list[socket.socket] = []
    errors = []
    with contextlib.ExitStack() as stack:
        for (host, port, *scope), family in families.items():
            try:
                server = socket.create_server(
                    (host, servers[0].getsockname()[1] if servers else port, *scope),
                    family=family,
                    backlog=BACKLOG_SIZE,
                    dualstack_ipv6=host == "::" and socket.has_dualstack_ipv6(),
                )
            except OSError as error:
                if error.errno not in FOREIGN_ADDRESS_ERRORS:
                    raise
                errors.append(error)
            else:
                servers.append(stack.enter_context(server))
                server.setblocking(False)
        if not servers:
            raise errors[0]
        stack.pop_all()
    return servers
