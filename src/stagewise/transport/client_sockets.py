"""Opens the TCP connection to one `host:port` address."""

import asyncio
import socket

from aiohappyeyeballs import start_connection

from stagewise.transport.resolver import resolve_host

REDIAL_SECONDS = 2.0
_NEXT_ADDRESS_DELAY_SECONDS = 0.25


async def connect_socket(host: str, port: int) -> socket.socket:
    """Race the first dial, which suits any round trip, with a recent one.

    TCP's retransmission backoff would delay the first dial long after the end of an outage. The
    kernel of a busy node completes a dial at once, so such a node gets only one socket.
    """
    dials = [asyncio.create_task(_dial_addresses(host, port))]
    try:
        while True:
            await asyncio.wait(dials, timeout=REDIAL_SECONDS, return_when=asyncio.FIRST_COMPLETED)
            for dial in dials:
                if dial.done():
                    dials.remove(dial)
                    return dial.result()
            if dials[1:]:
                dials.pop().cancel()
            dials.append(asyncio.create_task(_dial_addresses(host, port)))
    finally:
        for dial in dials:
            if not (dial.cancel() or dial.cancelled() or dial.exception()):
                dial.result().close()


async def _dial_addresses(host: str, port: int) -> socket.socket:
    """uvloop tries the addresses of a name in sequence, so a silent one would hide the others."""
    addresses = await resolve_host(host, port)
    return await start_connection(addresses, happy_eyeballs_delay=_NEXT_ADDRESS_DELAY_SECONDS)
