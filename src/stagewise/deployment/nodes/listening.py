"""Chooses the address that a trusted node binds, and explains why it cannot."""

import ipaddress
import logging
import socket

from stagewise.deployment.errors import DeploymentError
from stagewise.transport.peers import parse_address
from stagewise.transport.server_sockets import FOREIGN_ADDRESS_ERRORS, create_server_sockets

logger = logging.getLogger(__name__)


def choose_listen_address(address: str) -> str:
    """Return the address to bind for `address`, the node's entry in `[cluster]`."""
    host, port = parse_address(address)
    wildcard_address = f"{'[::]' if socket.has_dualstack_ipv6() else '0.0.0.0'}:{port}"
    try:
        is_loopback = _probe_host(host)
    except OSError as error:
        if isinstance(error, socket.gaierror):
            problem = f"{host} cannot be resolved ({error.strerror}). Check its DNS record"
        elif error.errno in FOREIGN_ADDRESS_ERRORS:
            problem = f"{host} is not an address of this machine. Start the bundle on that machine"
        else:
            raise
        raise DeploymentError(
            f"{problem}. If the address belongs to a router, add --listen 0.0.0.0:{port}, or "
            f"--listen '[::]:{port}' for both IPv4 and IPv6."
        ) from error
    # Debian and Ubuntu map the machine's own name to 127.0.1.1, which no other machine reaches.
    short_name = host.partition(".")[0].lower()
    if is_loopback and "localhost" != short_name == socket.gethostname().partition(".")[0].lower():
        logger.info("%s is a loopback address here, so the node listens on all interfaces", host)
        return wildcard_address
    return address


def _probe_host(host: str) -> bool:
    """Return whether `host` is a loopback address here, or raise `OSError` if it is not local.

    Behind a router, only a name's IPv6 address is local. That alone would exclude IPv4 peers.
    """
    addresses = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM)
    ipv4_addresses = [item for item in addresses if item[0] == socket.AF_INET]
    is_loopback = False
    for server in create_server_sockets(ipv4_addresses or addresses):
        with server:
            is_loopback |= ipaddress.ip_address(server.getsockname()[0]).is_loopback
    return is_loopback
