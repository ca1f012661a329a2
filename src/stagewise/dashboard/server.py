"""The read-only HTTP server: the static page, `/api/status` and `/metrics`.

It runs on the coordinator's event loop. Both dynamic responses are cached briefly, so that the
cost of building the status does not grow with the number of viewers.
"""

import contextlib
import errno
import ipaddress
import logging
import math
import time
from collections.abc import AsyncIterator, Callable, Mapping
from importlib import resources

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CONTENT_TYPE_LATEST

from stagewise.dashboard.history import LossCurve
from stagewise.dashboard.metrics import render_metrics
from stagewise.protocol.status import RunStatus

CACHE_SECONDS = 0.5
IDLE_TIMEOUT_SECONDS = 65.0
"""Exceeds the 60 s of nginx, so that a proxy never reuses a connection that is being closed."""
STATIC_FILES = {
    "/": ("index.html", "text/html"),
    "/style.css": ("style.css", "text/css"),
    "/page.js": ("page.js", "text/javascript"),
    "/charts.js": ("charts.js", "text/javascript"),
    "/elements.js": ("elements.js", "text/javascript"),
}
SECURITY_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-store",
}

GetStatus = Callable[[], RunStatus | None]
"""Returns None on a standby coordinator."""

logger = logging.getLogger(__name__)


@contextlib.asynccontextmanager
async def serve_dashboard(
    get_status: GetStatus,
    address: str,
    get_loss_curve: Callable[[], LossCurve] = LossCurve,
    get_dropped_event_counts: Callable[[], Mapping[str, int]] = dict,
) -> AsyncIterator[str]:
    """Serves on `address` (`host:port`), or on a free port if that is taken. Yields the URL."""

    def encode_status() -> bytes:
        status = get_status()
        return msgspec.json.encode(
            {
                "format_version": 1,
                "unix_time": time.time(),
                # A message is encoded as an array, but this API has named fields.
                "status": None if status is None else msgspec.structs.asdict(status),
                "loss_curve": get_loss_curve(),
            }
        )

    def encode_metrics() -> bytes:
        return render_metrics(get_status(), get_dropped_event_counts())

    host_text, _, port_text = address.rpartition(":")
    host = host_text.strip("[]")
    application = web.Application(middlewares=[_refuse_foreign_host] if _is_loopback(host) else [])
    application.router.add_get("/api/status", _create_handler(encode_status, "application/json"))
    application.router.add_get("/metrics", _create_handler(encode_metrics, CONTENT_TYPE_LATEST))
    for route, (file_name, content_type) in STATIC_FILES.items():
        file = resources.files("stagewise.dashboard") / "static" / file_name
        handler = _create_handler(file.read_bytes, f"{content_type}; charset=utf-8")
        application.router.add_get(route, handler)
    runner = web.AppRunner(
        application, access_log=None, shutdown_timeout=1.0, keepalive_timeout=IDLE_TIMEOUT_SECONDS
    )
    await runner.setup()
    try:
        await _start_site(runner, host, int(port_text))
        yield f"http://{host_text}:{runner.addresses[0][1]}/"
    finally:
        await runner.cleanup()


async def _start_site(runner: web.AppRunner, host: str, port: int) -> None:
    try:
        await web.TCPSite(runner, host, port).start()
    except OSError as error:
        if error.errno != errno.EADDRINUSE:
            raise
        logger.warning("port %d is in use, so the dashboard uses a free port", port)
        await web.TCPSite(runner, host, 0).start()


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
