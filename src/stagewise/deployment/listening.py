"""Chooses the address that a trusted node binds, and explains why it cannot."""

import errno
import ipaddress
import logging
import socket

from stagewise.deployment.errors import DeploymentError
from stagewise.transport.peers import parse_address

logger = logging.getLogger(__name__)


def choose_listen_address(address: str) -> str:
    """Return the address to bind for `address`, the node's entry in `[cluster]`."""
    host, port = parse_address(address)
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        with socket.socket(family) as probe:
            probe.bind((host, 0))
            is_loopback = ipaddress.ip_address(probe.getsockname()[0]).is_loopback
    except OSError as error:
        if error.errno != errno.EADDRNOTAVAIL and not isinstance(error, socket.gaierror):
            raise
        raise DeploymentError(
            f"{host} is not an address of this machine ({error.strerror}). Start the bundle on "
            f"that machine. If the address belongs to a router, add --listen 0.0.0.0:{port}."
        ) from error
    # Debian and Ubuntu map the machine's own name to 127.0.1.1, which no other machine reaches.
    short_name = host.partition(".")[0].lower()
    if is_loopback and "localhost" != short_name == socket.gethostname().partition(".")[0].lower():
        logger.info("%s is a loopback address here, so the node listens on all interfaces", host)
        return f"0.0.0.0:{port}"
    return address
