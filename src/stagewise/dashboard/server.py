"""The read-only HTTP server: the static page, `/api/status` and `/metrics`.

It runs on the coordinator's event loop. Both dynamic responses are cached briefly, so that the
cost of building the status does not grow with the number of viewers.
"""

import asyncio
import contextlib
import errno
import ipaddress
import logging
import math
import time
from collections.abc import AsyncIterator, Callable, Mapping
from importlib import resources
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST

from stagewise.dashboard.history import LossCurve
from stagewise.dashboard.metrics import render_metrics
from stagewise.files import replace_file
from stagewise.protocol.eviction_text import describe_evidence, explain_eviction
from stagewise.protocol.status import RunStatus

CACHE_SECONDS = 0.5
IDLE_TIMEOUT_SECONDS = 65.0
"""Exceeds the 60 s of nginx, so that a proxy never reuses a connection that is being closed."""
LONG_POLL_SECONDS = 2.0
EXIT_DELAY_SECONDS = 0.5
"""Covers the round trip of a page that is between two long polls."""
CONTENT_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript"}
SECURITY_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}

GetStatus = Callable[[], RunStatus | None]
"""Returns None on a standby coordinator."""

logger = logging.getLogger(__name__)


class _StatusEndpoint:
    """`/api/status`. With `?wait` it is a long poll, which also delivers the final status."""

    def __init__(
        self,
        get_status: GetStatus,
        get_loss_curve: Callable[[], LossCurve],
        get_other_leader: Callable[[], str | None],
    ) -> None:
        self._get_other_leader = get_other_leader
        self._get_status = get_status
        self._get_loss_curve = get_loss_curve
        self._start_unix_time = time.time()
        self._closing = asyncio.Event()
        self._has_viewers = False
        self._send_status = _create_handler(self._encode_status, "application/json")

    async def handle_request(self, request: web.Request) -> web.StreamResponse:
        if "wait" in request.query:
            self._has_viewers = True
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._closing.wait(), LONG_POLL_SECONDS)
        return await self._send_status(request)

    async def announce_exit(self) -> None:
        self._closing.set()
        # The cache of the previous handler may predate the last commits.
        self._send_status = _create_handler(self._encode_status, "application/json")
        if self._has_viewers:
            await asyncio.sleep(EXIT_DELAY_SECONDS)

    def _encode_status(self) -> bytes:
        status = self._get_status()
        return msgspec.json.encode(
            {
                "format_version": 1,
                "unix_time": time.time(),
                "start_unix_time": self._start_unix_time,
                "is_closing": self._closing.is_set(),
                "other_leader": self._get_other_leader() if status is None else None,
                # A message is encoded as an array, but this API has named fields.
                "status": None if status is None else msgspec.structs.asdict(status),
                "loss_curve": self._get_loss_curve(),
                "eviction_texts": {
                    worker.worker_id: (explain_eviction(evidence), describe_evidence(evidence))
                    for worker in (status.workers if status else ())
                    if (evidence := worker.evidence)
                },
            }
        )


@contextlib.asynccontextmanager
async def serve_dashboard(
    get_status: GetStatus,
    address: str,
    get_loss_curve: Callable[[], LossCurve] = LossCurve,
    get_dropped_event_counts: Callable[[], Mapping[str, int]] = dict,
    fallback_port_file: Path | None = None,
    get_other_leader: Callable[[], str | None] = lambda: None,
) -> AsyncIterator[str]:
    """Serves on `address` (`host:port`), or on a free port if that is taken. Yields the URL.

    `fallback_port_file` records that port, so that open pages reconnect after a restart.
    """

    def encode_metrics() -> bytes:
        return render_metrics(get_status(), get_dropped_event_counts())

    host_text, _, port_text = address.rpartition(":")
    host = host_text.strip("[]")
    endpoint = _StatusEndpoint(get_status, get_loss_curve, get_other_leader)
    application = web.Application(middlewares=[_refuse_foreign_host] if _is_loopback(host) else [])
    application.router.add_get("/api/status", endpoint.handle_request)
    application.router.add_get("/metrics", _create_handler(encode_metrics, CONTENT_TYPE_LATEST))
    for file in (resources.files("stagewise.dashboard") / "static").iterdir():
        if content_type := CONTENT_TYPES.get(Path(file.name).suffix):
            handler = _create_handler(file.read_bytes, f"{content_type}; charset=utf-8")
            application.router.add_get(f"/{file.name.removesuffix('index.html')}", handler)
    runner = web.AppRunner(
        application, access_log=None, shutdown_timeout=1.0, keepalive_timeout=IDLE_TIMEOUT_SECONDS
    )
    await runner.setup()
    try:
        await _start_sites(runner, host, int(port_text), fallback_port_file)
        yield f"http://{host_text}:{runner.addresses[0][1]}/"
    finally:
        await endpoint.announce_exit()
        await runner.cleanup()


async def _start_sites(runner: web.AppRunner, host: str, port: int, port_file: Path | None) -> None:
    """Listens on `port` and on the previous fallback port, or else on any free port."""
    has_configured_port = await _try_port(runner, host, port)
    if port_file is not None:
        with contextlib.suppress(OSError, ValueError, OverflowError):
            await _try_port(runner, host, int(port_file.read_text()))
            port_file.unlink()
    if has_configured_port:
        return
    if not runner.addresses:
        await web.TCPSite(runner, host, 0).start()
    fallback_port = runner.addresses[0][1]
    logger.warning("port %d is in use, so the dashboard uses port %d", port, fallback_port)
    if port_file is not None:
        with contextlib.suppress(OSError):  # A full disk must not disable the dashboard.
            replace_file(port_file, b"%d\n" % fallback_port, is_durable=False)


async def _try_port(runner: web.AppRunner, host: str, port: int) -> bool:
    try:
        await web.TCPSite(runner, host, port).start()
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise
        return False
    return True


def _create_handler(create_body: Callable[[], bytes], content_type: str) -> Handler:
    body, expiry_time = b"", -math.inf

    async def handle_request(request: web.Request) -> web.Response:
        nonlocal body, expiry_time
        if time.monotonic() >= expiry_time:
            body, expiry_time = create_body(), time.monotonic() + CACHE_SECONDS
        return web.Response(body=body, headers={"Content-Type": content_type, **SECURITY_HEADERS})

    return handle_request


@web.middleware
async def _refuse_foreign_host(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Prevents DNS rebinding, by which a web page could read a loopback server."""
    if not _is_loopback(request.url.host or ""):
        raise web.HTTPForbidden(text="The Host header must be localhost or a loopback address.\n")
    return await handler(request)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host.lower() == "localhost"
