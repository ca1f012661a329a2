"""Open bugs of the page, in headless Chromium."""

import asyncio

import pytest

from stagewise.dashboard.history import LossCurve, LossPoint
from stagewise.dashboard.server import serve_dashboard
from tests.dashboard.browser import needs_chromium, open_page
from tests.dashboard.statuses import create_status


@needs_chromium
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the chart discards `step_count`")
def test_mean_loss_of_a_range_is_not_shown_as_that_of_one_step():
    status = create_status(state="paused", recent_steps=())
    curve = LossCurve(steps_per_point=4, points=(LossPoint(3, 4, 5.0), LossPoint(7, 4, 3.0)))

    async def read_readout():
        server = serve_dashboard(lambda: status, "127.0.0.1:0", lambda: curve)
        async with server as url, open_page(url) as page:
            return await page.locator("#loss-chart-readout", has_text="loss").text_content()

    assert not asyncio.run(read_readout()).startswith("Step 7: training loss 3")
