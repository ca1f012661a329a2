"""A browser that stays open during a run of real processes."""

import asyncio
import contextlib
import re
import signal

from playwright.async_api import expect

from tests.cluster import invoke_command, start_cluster
from tests.dashboard.browser import needs_chromium, open_page

pytestmark = needs_chromium
OVERRIDES = ["monitoring.dashboard_address=127.0.0.1:0"]
FROZEN_STAGE_PATTERN = re.compile(
    "4 of 4 workers have not answered"
    + "".join(f"|{4 - count} of 4 workers .*, and {count} had no request" for count in (1, 2, 3))
)


async def wait_for_failed_polls(page):
    for _ in range(2):
        await page.wait_for_event("requestfailed")


def test_page_follows_a_healthy_run_from_its_start_to_its_end(tmp_path):
    overrides = [*OVERRIDES, "local.coordinator_count=2", "cluster.failover_seconds=10"]

    def has_committed(status):
        assert "second copy" not in str(status.warnings)
        return status.committed_step_count

    async def check_page(stack, cluster):
        leader = (await asyncio.to_thread(cluster.wait_until, has_committed)).leader
        await asyncio.to_thread(invoke_command, "pause", tmp_path)
        (standby,) = set(cluster.list_nodes("coordinator")) - {leader}
        async with open_page(cluster.get_dashboard_url(standby)) as page:
            await expect(page.locator("#notices")).to_contain_text(f"a standby of {leader}")
        async with open_page(cluster.get_dashboard_url(leader)) as page:
            await expect(page.locator("#run-state")).to_have_text("paused")
            await asyncio.to_thread(invoke_command, "resume", tmp_path)
            await asyncio.to_thread(cluster.wait_until_finished)
            await asyncio.to_thread(stack.close)
            await wait_for_failed_polls(page)
            assert await page.locator("#run-state").text_content() == "finished"
            assert await page.locator(".summary-value").first.text_content() == "67"
            await expect(page.locator("#notices")).to_be_empty()

    with contextlib.ExitStack() as stack:
        cluster = start_cluster(tmp_path, overrides=overrides, steps=67, stage_count=2)
        asyncio.run(check_page(stack, stack.enter_context(cluster)))


def test_page_follows_a_withholder_a_rollback_a_frozen_stage_and_a_stop(tmp_path):
    def signal_workers(signal_number):
        for name in cluster.list_nodes("worker", 1):
            cluster.signal_node(name, signal_number)

    async def check_page(url):
        async with open_page(url) as page:
            await page.locator("#worker-filter").fill("stage 0 unverified")
            await expect(page.locator("#volunteers")).to_contain_text("failed or")
            signal_workers(signal.SIGSTOP)
            await expect(page.locator("#notices")).to_contain_text(FROZEN_STAGE_PATTERN)
            await expect(page.locator("#summary")).to_contain_text("Time remainingunknown")
            await asyncio.to_thread(invoke_command, "rollback", tmp_path, "--step=0", "--yes")
            await expect(page.locator("#notices")).to_contain_text("Applying a rollback to 0")
            await expect(page.locator("#audit-count")).to_have_text("0 audits")
            signal_workers(signal.SIGCONT)
            await expect(page.locator("#run-state")).to_have_text("training")
            await asyncio.to_thread(stack.close)
            await wait_for_failed_polls(page)
            assert await page.locator("#run-state").text_content() == "stopped"

    with contextlib.ExitStack() as stack:
        sizes = {"steps": 50_000, "stage_count": 2, "workers_per_stage": 4}
        cluster = start_cluster(tmp_path, ["withhold,stage=0,start_step=2"], OVERRIDES, **sizes)
        stack.enter_context(cluster).wait_for_steps(10)
        asyncio.run(check_page(cluster.get_dashboard_url("coordinator-0")))
