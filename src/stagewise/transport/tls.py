"""The `Network` of a real node: TLS 1.3 under the run's own certificate authority.

Trusted nodes and workers use the same port. A client certificate is optional, and names a trusted
node. A connection without one is anonymous until its node authenticates it, and a listener keeps a
bounded number of those.
"""

import asyncio
import contextlib
import functools
import logging
import os
import socket
import ssl
import struct
import sys
import tempfile
import time
from collections import Counter, deque
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import cast

from stagewise.file_limit import raise_open_file_limit
from stagewise.protocol.framing import allocate_frame
from stagewise.protocol.rate import TLS_RECORD_BYTES
from stagewise.transport.authority import get_authority_name
from stagewise.transport.client_sockets import connect_socket
from stagewise.transport.connection import Connection
from stagewise.transport.frame_protocol import FrameProtocol
from stagewise.transport.identity import Credentials
from stagewise.transport.link import ClosedTransport, Link, ShapedStream
from stagewise.transport.peers import parse_address
from stagewise.transport.resolver import resolve_host
from stagewise.transport.server_sockets import create_server_sockets
from stagewise.transport.striping.receiver import StripeAcceptor
from stagewise.transport.striping.sender import StripeSender
from stagewise.transport.token_bucket import TokenBucket
from stagewise.transport.traffic import PROCESS_TRAFFIC, TCP_HANDSHAKE_BYTES, TLS_HANDSHAKE_BYTES

CONNECT_TIMEOUT_SECONDS = 20.0
CONGESTION_CONTROL = b"bbr"
"""With 0.1% packet loss, CUBIC uses a small part of a home link. See journal/real-tcp.md."""
MIN_THREADED_FRAME_BYTES = 256 * 1024
MAX_ANONYMOUS_CONNECTIONS = 4096
# For each source address. A shared limit would let anyone lock out the trusted nodes.
MAX_HANDSHAKE_BURST_COUNT, MAX_HANDSHAKES_PER_SECOND = 1000, 250

_PROTOCOL_NAME, _STRIPE_PROTOCOL_NAME = "stagewise/1", "stagewise-stripe/1"
_X509_V_FLAG_NO_CHECK_TIME = 0x200000
_SO_MAX_PACING_RATE = 47
_TCP_INFO = struct.Struct("224xI")
"""Linux's `tcp_info`, up to `tcpi_rcv_ooopack`. Kernels before 5.4 return less."""
_ACCEPT_RETRY_SECONDS = 0.1
_MAX_ACCEPTS_PER_ITERATION = 128
_BURST_GAP_SECONDS = 100e-6
# OpenSSL keeps a buffer as large as the largest write. This size also stays in the CPU's cache.
_WRITE_BYTES = 256 * 1024
_READ_AHEAD_BYTES, _MIN_BULK_BYTES = 8 * 2**20, 2**17
"""After a bulk frame, one read takes several. Otherwise each needs two turns of the event loop,
and a busy verifier receives only 30 hand-offs a second. See journal/verifier-overlap.md."""
# Filling a buffer ends a read, which costs more than copying a shorter rest of a frame.
_MIN_DIRECT_READ_BYTES = 64 * 1024
# Bounds the time for which one connection's encryption occupies the event loop.
_MAX_WRITES_PER_ITERATION = 16

_StartTransport = Callable[
    [socket.socket, ssl.SSLContext, str | None, FrameProtocol], Coroutine[None, None, None]
]

logger = logging.getLogger(__name__)


class NewerCredentialsError(ConnectionError):
    """The peer has a later generation of the run's credentials than this trusted node."""


def create_tls_context(
    identity: Credentials | bytes, is_server: bool, protocol_name: str = _PROTOCOL_NAME
) -> ssl.SSLContext:
    """Create a context from a node's credentials, or from the authority's certificate alone."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if is_server else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_flags |= _X509_V_FLAG_NO_CHECK_TIME
    context.set_alpn_protocols([protocol_name, *[_STRIPE_PROTOCOL_NAME] * is_server])
    if is_server:
        context.verify_mode = ssl.CERT_OPTIONAL
        context.num_tickets = 0
    if isinstance(identity, Credentials):
        context.load_verify_locations(cadata=identity.authority_certificate)
        with _create_key_file() as path:
            # Only workers know an earlier authority, and they are always clients.
            chain = identity.cross_certificates if is_server else ()
            path.write_text("".join((identity.certificate_and_key, *chain)))
            context.load_cert_chain(path)
    else:
        context.load_verify_locations(cadata=identity)
    return context


@contextlib.contextmanager
def _create_key_file() -> Iterator[Path]:
    """`ssl` loads keys only from files. On Linux this one needs no free disk space."""
    if hasattr(os, "memfd_create"):
        with os.fdopen(os.memfd_create("node.pem")) as file:
            yield Path(f"/proc/self/fd/{file.fileno()}")
    else:
        with tempfile.TemporaryDirectory() as directory:
            yield Path(directory, "node.pem")


class _Channel(FrameProtocol):
    """Joins a TLS transport to a `Connection`, through the node's link if it has one."""

    def __init__(
        self,
        link: Link | None,
        accept: Callable[[Connection], None] | None = None,
        release: Callable[["_Channel"], None] | None = None,
        stripes: StripeAcceptor | None = None,
    ) -> None:
        self.connection: Connection | None = None
        self.issuer_name: str | None = None
        self.has_bbr = False
        self._link = link
        self._accept = accept
        self._release = release
        self._stripes = stripes
        self._shaped_stream: ShapedStream | None = None
        self._read_buffer = memoryview(b"")
        self._may_read_ahead = self._reads_ahead = False
        self._burst = bytearray()
        self._backlog: deque[memoryview] = deque()
        """Slices that are encrypted only when the transport has room for them."""
        self._backlog_size = 0
        self._is_writing_paused = False
        self._last_write_time = 0.0
        self._end_reason = "the peer closed the connection"

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        session = transport.get_extra_info("ssl_object")
        certificate = session.getpeercert()
        peer_name = certificate["subjectAltName"][0][1] if certificate else None
        self.issuer_name = certificate["issuer"][0][0][1] if certificate else None
        if self._link is not None:
            self._shaped_stream = ShapedStream(
                self._link, self._transport, self._deliver_bytes, self._deliver_end
            )
        # The event loop's clock may have a resolution of 1 ms, too coarse for a rate estimate.
        self.connection = Connection(self._shaped_stream or self, peer_name, time.perf_counter)
        self.connection.set_pacing_rate = self._set_pacing_rate
        self.connection.count_out_of_order_packets = self._count_out_of_order_packets
        # A worker's uplink is measured from the arrival of each frame.
        has_threads = transport.get_extra_info("slices_writes", False)
        self._may_read_ahead = has_threads and peer_name is not None
        protocol_name = session.selected_alpn_protocol()
        if protocol_name not in (_PROTOCOL_NAME, _STRIPE_PROTOCOL_NAME):
            self.connection.close(f"incompatible versions: one side requires {_PROTOCOL_NAME}")
        elif self._stripes is not None and protocol_name == _STRIPE_PROTOCOL_NAME:
            self._stripes.accept_stripe(self.connection)
        elif self._accept is not None:
            self._accept(self.connection)

    def get_buffer(self, size_hint: int) -> memoryview:
        """Decrypt into the incomplete frame, or into new memory, which messages may retain."""
        assert self.connection is not None
        self._read_buffer = self.connection.get_receive_buffer()
        is_long = len(self._read_buffer) >= _MIN_DIRECT_READ_BYTES
        self.is_buffer_in_frame = is_long and self._shaped_stream is None
        if self.is_buffer_in_frame:
            self._reads_ahead |= self._may_read_ahead and len(self._read_buffer) >= _MIN_BULK_BYTES
        elif self._reads_ahead:
            self._read_buffer = memoryview(allocate_frame(_READ_AHEAD_BYTES))
        else:
            # `size_hint` excludes the start of a record that OpenSSL has already consumed.
            self._read_buffer = memoryview(bytearray(size_hint + TLS_RECORD_BYTES))
        return self._read_buffer

    def buffer_updated(self, byte_count: int) -> None:
        PROCESS_TRAFFIC.add_received_bytes(byte_count)
        data, self._read_buffer = self._read_buffer[:byte_count], memoryview(b"")
        if self._reads_ahead and not self.is_buffer_in_frame:
            self._reads_ahead = byte_count >= _MIN_BULK_BYTES
            if byte_count < _READ_AHEAD_BYTES // 2:  # A message would retain the whole buffer.
                data = memoryview(bytes(data))
        if self._shaped_stream is None:
            self._deliver_bytes(data)
        else:
            self._shaped_stream.enqueue_incoming(data)

    def connection_lost(self, error: Exception | None) -> None:
        self._transport = ClosedTransport()
        self._backlog.clear()
        if error is not None:
            self._end_reason = f"the connection was lost: {error}"
        if self._release is not None:
            self._release(self)
        if self._shaped_stream is None:
            self._deliver_end()
        else:
            self._shaped_stream.enqueue_end()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        """Send an isolated frame at once, and the rest of a burst in one system call."""
        if not self._burst and time.perf_counter() - self._last_write_time > _BURST_GAP_SECONDS:
            self._write_slices(data)
            return
        if len(data) >= _WRITE_BYTES:
            self._flush_burst()
            self._write_slices(data)
            return
        if not self._burst:
            asyncio.get_running_loop().call_soon(self._flush_burst)
        self._burst += data
        if len(self._burst) >= _WRITE_BYTES:
            self._flush_burst()

    def get_write_buffer_size(self) -> int:
        if self._transport.is_closing():
            return 0
        return self._backlog_size + self._transport.get_write_buffer_size()

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        if self._backlog:
            asyncio.get_running_loop().call_soon(self._write_backlog)

    def abort(self) -> None:
        self._transport.abort()

    def _set_pacing_rate(self, bytes_per_second: int) -> None:
        if sys.platform == "linux" and not self._transport.is_closing():
            tcp_socket = self._transport.get_extra_info("socket")
            tcp_socket.setsockopt(socket.SOL_SOCKET, _SO_MAX_PACING_RATE, bytes_per_second)

    def _count_out_of_order_packets(self) -> int:
        if sys.platform != "linux" or self._transport.is_closing():
            return 0
        tcp_socket = self._transport.get_extra_info("socket")
        info = tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        return int(_TCP_INFO.unpack(info.ljust(_TCP_INFO.size, b"\0"))[0])

    def _flush_burst(self) -> None:
        burst, self._burst = self._burst, bytearray()
        self._write_slices(burst)

    def _write_slices(self, data: bytes | bytearray | memoryview) -> None:
        if not data or self._transport.is_closing():
            return
        # Each write would wake the thread of a transport that takes its own slices.
        is_whole = len(data) <= _WRITE_BYTES or self._transport.get_extra_info("slices_writes")
        if is_whole and not self._backlog:
            self._write_transport(data)
        else:
            view, was_idle = memoryview(data), not self._backlog
            starts = range(0, len(view), _WRITE_BYTES)
            self._backlog.extend(view[start : start + _WRITE_BYTES] for start in starts)
            self._backlog_size += len(view)
            if was_idle:
                self._write_backlog()
        self._last_write_time = time.perf_counter()

    def _write_backlog(self) -> None:
        for _ in range(_MAX_WRITES_PER_ITERATION):
            if not self._backlog or self._is_writing_paused or self._transport.is_closing():
                return
            self._backlog_size -= len(self._backlog[0])
            self._write_transport(self._backlog.popleft())
        asyncio.get_running_loop().call_soon(self._write_backlog)

    def _write_transport(self, data: bytes | bytearray | memoryview) -> None:
        PROCESS_TRAFFIC.add_sent_bytes(len(data))
        self._transport.write(data)

    def _deliver_bytes(self, data: bytes | memoryview) -> None:
        assert self.connection is not None
        self.connection.receive_bytes(data)

    def _deliver_end(self) -> None:
        if self.connection is not None:
            self.connection.handle_stream_end(self._end_reason)


class TlsListener:
    """Accepts connections, and bounds those that are anonymous or still in their handshake.

    At the limit it drops the oldest such connection of the source address that has the most, so
    that one address cannot lock out another, and idle sockets cannot lock out new ones.
    """

    def __init__(
        self,
        address: str,
        servers: list[socket.socket],
        start_tls: Callable[[socket.socket, _Channel], Coroutine[None, None, None]],
        link: Link | None,
        accept: Callable[[Connection], None],
    ) -> None:
        self.address = f"{address.rpartition(':')[0]}:{servers[0].getsockname()[1]}"
        self.max_anonymous_count = min(MAX_ANONYMOUS_CONNECTIONS, raise_open_file_limit() // 2)
        self._start_tls = start_tls
        self._link = link
        self._accept = accept
        self._loop = asyncio.get_running_loop()
        self._channels: dict[_Channel, asyncio.Task[object]] = {}
        self._anonymous_sources: dict[_Channel, str] = {}
        self._get_handshake_bucket = functools.lru_cache(MAX_ANONYMOUS_CONNECTIONS)(
            lambda source: TokenBucket(MAX_HANDSHAKE_BURST_COUNT, MAX_HANDSHAKES_PER_SECOND)
        )
        self._stripes = StripeAcceptor(raise_open_file_limit() // 4)
        self._tasks = list(map(self._start_accepting, servers))
        self._tasks.append(asyncio.create_task(self._stripes.offer_stripes(self._list_connections)))

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for channel in list(self._channels):
            self._drop_channel(channel, "the node is shutting down")

    def _list_connections(self) -> list[Connection]:
        return [channel.connection for channel in self._channels if channel.connection is not None]

    def _start_accepting(self, server: socket.socket) -> asyncio.Task[None]:
        task = asyncio.create_task(self._accept_sockets(server))
        task.add_done_callback(lambda _: server.close())
        return task

    async def _accept_sockets(self, server: socket.socket) -> None:
        """An iteration of a busy event loop is long, so each accepts many waiting sockets."""
        while True:
            try:
                self._admit_socket(*await self._loop.sock_accept(server))
                with contextlib.suppress(BlockingIOError):
                    for _ in range(_MAX_ACCEPTS_PER_ITERATION - 1):
                        self._admit_socket(*server.accept())
            except OSError as error:
                logger.warning("Cannot accept a connection on %s: %s", self.address, error)
                await asyncio.sleep(_ACCEPT_RETRY_SECONDS)
            await asyncio.sleep(0)  # `sock_accept` does not yield while the backlog is not empty.

    def _admit_socket(self, accepted: socket.socket, address: tuple[str, int]) -> None:
        if not self._get_handshake_bucket(source := address[0]).take_tokens():
            accepted.close()
            return
        if len(self._anonymous_sources) >= self.max_anonymous_count:
            self._enforce_anonymous_limit()
        accepted.setblocking(False)
        self._start_handshake(accepted, source)

    def _start_handshake(self, accepted: socket.socket, source: str) -> None:
        channel = _Channel(self._link, self._accept, self._release_channel, self._stripes)
        self._anonymous_sources[channel] = source
        self._channels[channel] = task = asyncio.create_task(self._start_tls(accepted, channel))
        task.add_done_callback(functools.partial(self._finish_handshake, channel))

    def _finish_handshake(self, channel: _Channel, task: asyncio.Task[object]) -> None:
        if task.cancelled() or task.exception() is not None:
            self._release_channel(channel)

    def _release_channel(self, channel: _Channel) -> None:
        self._channels.pop(channel, None)
        self._anonymous_sources.pop(channel, None)

    def _drop_channel(self, channel: _Channel, reason: str) -> None:
        if channel.connection is None:
            self._channels[channel].cancel()
        else:
            channel.connection.close(reason)
        self._anonymous_sources.pop(channel, None)

    def _enforce_anonymous_limit(self) -> None:
        """Drop a batch of connections, which amortizes the scan."""
        self._anonymous_sources = {
            channel: source
            for channel, source in self._anonymous_sources.items()
            if channel.connection is None or channel.connection.is_anonymous
        }
        excess_count = len(self._anonymous_sources) - self.max_anonymous_count * 15 // 16
        # The rank of a connection is the number of newer ones from its source.
        source_counts = Counter(self._anonymous_sources.values())
        ranks = {}
        for channel, source in self._anonymous_sources.items():
            source_counts[source] -= 1
            ranks[channel] = source_counts[source]
        reason = (
            f"more than {self.max_anonymous_count} connections are unauthenticated; retry later"
        )
        for channel in sorted(ranks, key=ranks.__getitem__, reverse=True)[: max(excess_count, 0)]:
            self._drop_channel(channel, reason)


class TlsNetwork:
    """Dials and listens with one identity."""

    def __init__(
        self, identity: Credentials | bytes, link: Link | None, frame_size: int = 0
    ) -> None:
        """`frame_size` is the usual size of the frames of a node that serves many workers."""
        self._start_transport = _select_transport(link, frame_size)
        self._identity = identity
        self._link = link
        self._client_context = create_tls_context(identity, is_server=False)

    def trust_authority(self, certificate: bytes) -> None:
        if certificate != self._identity:
            self._client_context = create_tls_context(certificate, is_server=False)
            self._identity = certificate

    async def listen(self, address: str, accept: Callable[[Connection], None]) -> TlsListener:
        if not isinstance(self._identity, Credentials):
            raise ValueError("only a node with credentials can listen")
        context = create_tls_context(self._identity, is_server=True)
        servers = create_server_sockets(await resolve_host(*parse_address(address)))
        start_tls = functools.partial(self._start_tls, context, None)
        return TlsListener(address, servers, start_tls, self._link, accept)

    async def connect(self, address: str, peer_name: str) -> Connection:
        channel = _Channel(self._link)
        connection = await self._dial(channel, self._client_context, address, peer_name)
        if not (channel.has_bbr or isinstance(self._identity, Credentials)):
            open_stripe = functools.partial(self._open_stripe, address, peer_name)
            StripeSender(connection, open_stripe, time.perf_counter)
        return connection

    async def _open_stripe(self, address: str, peer_name: str) -> Connection:
        context = create_tls_context(self._identity, False, _STRIPE_PROTOCOL_NAME)
        return await self._dial(_Channel(self._link), context, address, peer_name)

    async def _dial(
        self, channel: _Channel, context: ssl.SSLContext, address: str, peer_name: str
    ) -> Connection:
        try:
            host, port = parse_address(address)
            async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
                PROCESS_TRAFFIC.add_handshake_bytes(TCP_HANDSHAKE_BYTES)
                tcp_socket = await connect_socket(host, port)
                PROCESS_TRAFFIC.add_handshake_bytes(TLS_HANDSHAKE_BYTES)
                await self._start_tls(context, peer_name, tcp_socket, channel)
        except (OSError, ValueError) as error:
            cause = str(error) or type(error).__name__
            if isinstance(error, ssl.SSLCertVerificationError):
                cause = f"it is another node or belongs to another run ({error.verify_message})"
                if isinstance(self._identity, Credentials) and self._identity.generation:
                    cause += ", or it still needs the credentials of its current bundle"
            elif isinstance(error, socket.gaierror):
                cause = f"its name cannot be resolved ({error.strerror})"
            elif isinstance(error, ConnectionError) and error.errno:
                cause = os.strerror(error.errno)
            raise ConnectionError(f"cannot connect to {peer_name} at {address}: {cause}") from None
        assert channel.connection is not None
        identity = self._identity
        if isinstance(identity, Credentials) and channel.issuer_name != get_authority_name(
            identity.generation
        ):
            channel.connection.close("the credentials are outdated")
            raise NewerCredentialsError(
                f"{peer_name} at {address} has newer credentials than {identity.name} has here, "
                "from `stagewise rotate-credentials` or of a later phase"
            )
        return channel.connection

    async def _start_tls(
        self,
        context: ssl.SSLContext,
        server_name: str | None,
        tcp_socket: socket.socket,
        channel: _Channel,
    ) -> None:
        """`server_name` is None on the server's side."""
        if sys.platform == "linux":
            with contextlib.suppress(OSError):  # Only root can load the kernel's module.
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, CONGESTION_CONTROL)
                channel.has_bbr = True
        async with asyncio.timeout(CONNECT_TIMEOUT_SECONDS):
            await self._start_transport(tcp_socket, context, server_name, channel)


def _select_transport(link: Link | None, frame_size: int) -> _StartTransport:
    """Return `tls_socket`'s transport for large frames, and otherwise the event loop's own.

    A `link` cuts frames into short slices. See journal/tls-kernel.md.
    """
    if link is None and frame_size >= MIN_THREADED_FRAME_BYTES:
        try:
            from stagewise.transport.tls_socket import start_transport
        except ImportError as error:
            logger.warning("TLS runs on the event loop, which is slower: %s", error)
        else:
            return start_transport
    return _start_loop_transport


async def _start_loop_transport(
    tcp_socket: socket.socket,
    context: ssl.SSLContext,
    server_name: str | None,
    protocol: FrameProtocol,
) -> None:
    loop = asyncio.get_running_loop()
    if server_name is None:
        await loop.connect_accepted_socket(lambda: protocol, tcp_socket, ssl=context)
    else:
        await loop.create_connection(
            lambda: protocol, sock=tcp_socket, ssl=context, server_hostname=server_name
        )
