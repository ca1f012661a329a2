"""Opens the page in headless Chromium."""

import contextlib

import pytest
from playwright.async_api import async_playwright, expect

from tests.programs import CHROMIUM

LOOPBACK_ONLY = ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
PHONE = {"viewport": {"width": 390, "height": 800}, "has_touch": True, "is_mobile": True}

needs_chromium = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not installed")
expect.set_options(timeout=60_000)


@contextlib.asynccontextmanager
async def open_page(url, **options):
    """Fails on a script error, a malformed chart, or a request to another origin."""
    errors, request_urls = [], []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM, args=LOOPBACK_ONLY)
        page = await browser.new_page(**options)
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("console", lambda message: errors.append(message.text))
        page.on("request", lambda request: request_urls.append(request.url))
        await page.goto(url)
        yield page
        await browser.close()
    assert [error for error in errors if "net::ERR_CONNECTION" not in error] == []
    assert all(request_url.startswith(url) for request_url in request_urls)
