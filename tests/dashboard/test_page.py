"""The page in headless Chromium."""

import asyncio
import contextlib
import math

import msgspec
import pytest
from playwright.async_api import async_playwright, expect

from stagewise.dashboard.history import LossCurve, LossPoint
from stagewise.dashboard.server import serve_dashboard
from stagewise.protocol.status import Stall
from tests.dashboard.statuses import EVIDENCE, create_status
from tests.programs import CHROMIUM

LOOPBACK_ONLY = ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
MARKUP = '<img src=x onerror="document.title=1"><b>bold</b>'

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not installed")
expect.set_options(timeout=60_000)


@contextlib.asynccontextmanager
async def open_page(url):
    """Fails on a script error, a malformed chart, or a request to another origin."""
    errors, request_urls = [], []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM, args=LOOPBACK_ONLY)
        page = await browser.new_page()
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("console", lambda message: errors.append(message.text))
        page.on("request", lambda request: request_urls.append(request.url))
        await page.goto(url)
        yield page
        await browser.close()
    assert [error for error in errors if "net::ERR_CONNECTION" not in error] == []
    assert all(request_url.startswith(url) for request_url in request_urls)


def test_page_shows_a_run_and_keeps_names_as_text():
    status = create_status()
    evidence = msgspec.structs.replace(EVIDENCE, detail=MARKUP, score=math.inf)
    workers = list(status.workers)
    workers[9] = msgspec.structs.replace(workers[9], name=MARKUP, evidence=evidence)
    status = msgspec.structs.replace(status, workers=tuple(workers))

    async def check_page():
        async with serve_dashboard(lambda: status, "127.0.0.1:0") as url, open_page(url) as page:
            await expect(page.locator(".stage")).to_have_count(16)
            await expect(page.locator(".stage .marker")).to_have_count(480)
            await expect(page.locator("#audit-count")).to_have_text("120 audits")
            await expect(page.locator("#summary")).to_contain_text("3.00e-4")
            await expect(page.locator("#summary")).to_contain_text("48 min")
            await expect(page.locator("#summary")).to_contain_text("Held-out loss2.750")
            await expect(page.locator("#loss-chart .point")).to_have_count(2)
            await expect(page.locator(".chart svg")).to_have_count(3)
            await expect(page.locator("#phase-legend")).to_contain_text("reduce 33%")
            await expect(page.locator("#evictions tr")).to_have_count(48)
            await expect(page.locator("#evictions")).to_contain_text(EVIDENCE.detail)
            await page.locator('[data-worker-id="9"]').click()
            await expect(page.locator("#volunteers .worker-name")).to_have_text([MARKUP])
            await expect(page.locator("img, b")).to_have_count(0)
            await page.set_viewport_size({"width": 390, "height": 800})
            await page.locator("#worker-filter").fill("evicted")
            await expect(page.locator("#volunteers tr")).to_have_count(48)
            assert await page.evaluate("document.documentElement.scrollWidth") <= 390
            for viewport in await page.locator(".table-viewport").all():
                assert await viewport.evaluate("node => node.scrollWidth <= node.clientWidth")
            for query in ("67", "#67", "Worker 67"):
                await page.locator("#worker-filter").fill(query)
                await expect(page.locator("#volunteers .worker-id")).to_have_text(["67"])
            await expect(page.locator('[data-label^="accepted"]')).to_have_text("67,000")

    asyncio.run(check_page())


def test_page_follows_start_stall_standby_and_disconnection():
    statuses = [create_status(step_count=0, workers_per_stage=0, state="starting")]

    async def check_page():
        server = contextlib.AsyncExitStack()
        url = await server.enter_async_context(serve_dashboard(lambda: statuses[-1], "127.0.0.1:0"))
        async with server, open_page(url) as page:
            await expect(page.locator("#volunteers")).to_have_text("No worker has enrolled.")
            stalls = (Stall(7, "no verified live worker"),)
            statuses.append(create_status(step_count=1, state="stalled", stalls=stalls))
            await expect(page.locator("#notices")).to_contain_text("Stage 7: no verified live")
            await expect(page.locator(".stage.stalled strong")).to_have_text(["7"])
            statuses.append(create_status(warnings=("verifier-3 has not answered for 9 s",)))
            await expect(page.locator("#run-state")).to_have_text("degraded")
            await expect(page.locator("#notices")).to_contain_text("verifier-3 has not answered")
            statuses.append(None)
            await expect(page.locator("#run-state")).to_have_text("standby")
            await expect(page.locator("main.stale #stages")).to_be_visible()
            await page.route("**/api/*", lambda route: route.abort("connectionrefused"))
            await expect(page.locator("#run-state")).to_have_text("disconnected")
            statuses.append(create_status(epoch=2, leader_unix_time=0.0))
            await page.unroute_all()
            await expect(page.locator("#takeover")).to_contain_text("00:00:00 UTC, in epoch 2")
            await page.reload()
            await page.get_by_role("button", name="Dismiss").click()
            await server.aclose()
            await expect(page.locator("#run-state")).to_have_text("stopped")
            await expect(page.locator("#takeover")).to_be_hidden()

    asyncio.run(check_page())


def test_page_gets_the_final_status_of_a_coordinator_that_exits_at_once():
    statuses = [create_status(step_count=998)]

    async def check_page():
        server = contextlib.AsyncExitStack()
        url = await server.enter_async_context(serve_dashboard(lambda: statuses[-1], "127.0.0.1:0"))
        async with server, open_page(url) as page:
            await expect(page.locator("#run-state")).to_have_text("training")
            statuses.append(create_status(step_count=1000, state="finished"))
            await server.aclose()
            await page.wait_for_event("requestfailed")
            await expect(page.locator("#run-state")).to_have_text("finished")
            await expect(page.locator(".summary-value").first).to_have_text("1,000")
            await expect(page.locator("#notices")).to_be_empty()

    asyncio.run(check_page())


def test_page_of_a_paused_run_after_a_long_rollback():
    status = create_status(state="paused", recent_steps=(), discarded_step_count=351)
    curve = LossCurve(points=(LossPoint(0, 1, 5.0), LossPoint(49, 1, 3.0)))

    async def check_page():
        server = serve_dashboard(lambda: status, "127.0.0.1:0", lambda: curve)
        async with server as url, open_page(url) as page:
            await expect(page.locator("#run-details")).to_contain_text("351 steps rolled back")
            await expect(page.locator("#loss-chart .point").first).to_contain_text("held-out loss")
            await expect(page.locator("#worker-legend")).not_to_contain_text("training")

    asyncio.run(check_page())
