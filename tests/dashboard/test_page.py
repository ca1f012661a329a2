"""The page in headless Chromium."""

import asyncio
import contextlib
import math

import msgspec
import pytest
from playwright.async_api import expect

from stagewise.coordinator.throughput import estimate_goodput
from stagewise.dashboard.history import LossCurve, LossPoint
from stagewise.dashboard.server import serve_dashboard
from stagewise.protocol.records import Validation
from stagewise.protocol.status import Stall
from tests.dashboard.browser import PHONE, needs_chromium, open_page
from tests.dashboard.statuses import EVIDENCE, create_status

MARKUP = '<img src=x onerror="document.title=1"><b>bold</b>'

pytestmark = needs_chromium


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
            await expect(page.locator("#bottleneck")).to_contain_text("stage 4. Audits take 55%")
            await expect(page.locator("#summary")).to_contain_text("3.00e-4")
            await expect(page.locator("#summary")).to_contain_text("48 min")
            await expect(page.locator("#summary")).to_contain_text("Held-out loss2.750")
            await expect(page.locator("#held-out-chart circle")).to_have_count(2)
            await expect(page.locator(".chart svg")).to_have_count(4)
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


def test_page_follows_start_stall_lost_lead_and_disconnection():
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
            await expect(page.locator("#run-state")).to_have_text("unknown")
            await expect(page.locator("#notices")).to_contain_text("knows of no leader")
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
            await expect(page.locator("#summary")).to_contain_text("Workers online0of 480")
            await page.locator("#evictions .worker-id").first.click()
            await expect(page.locator("#profile")).to_contain_text("evictedAt step 8.")
            await page.go_back()
            await expect(page.locator("#profile")).to_be_hidden()

    asyncio.run(check_page())


def test_page_of_a_paused_run_after_a_long_rollback():
    status = create_status(state="paused", recent_steps=(), discarded_step_count=351)
    curve = LossCurve(points=(LossPoint(0, 1, 5.0), LossPoint(49, 1, 3.0)))

    async def check_page():
        server = serve_dashboard(lambda: status, "127.0.0.1:0", lambda: curve)
        async with server as url, open_page(url) as page:
            await expect(page.locator("#run-details")).to_contain_text("351 steps rolled back")
            await expect(page.locator("#loss-chart-readout")).to_contain_text(
                "Step 49: training loss 3"
            )
            await expect(page.locator("#held-out-chart-readout")).to_contain_text("held-out loss")
            await expect(page.locator("#worker-legend")).not_to_contain_text("training")

    asyncio.run(check_page())


@contextlib.asynccontextmanager
async def show_statuses(statuses, **options):
    """Yield a page that follows the last item of `statuses`."""
    server = serve_dashboard(lambda: statuses[-1], "127.0.0.1:0")
    async with server as url, open_page(url, **options) as page:
        await expect(page.locator("main")).to_be_visible()
        yield page


def replace_workers(status, changes_by_id):
    workers = [
        msgspec.structs.replace(worker, **changes_by_id.get(worker.worker_id, {}))
        for worker in status.workers
    ]
    return msgspec.structs.replace(status, workers=tuple(workers))


def test_failing_workers_are_distinct_and_the_filter_finds_them():
    long_name = "w" * 64
    changes = {
        1: {"state": "unverified", "strike_count": 2, "idle_reason": "A result was wrong."},
        2: {"state": "shadow", "strike_count": 0, "name": long_name},
        9: {"is_evicted_step_discarded": True},
    }

    async def check_page():
        async with show_statuses([replace_workers(create_status(), changes)], **PHONE) as page:
            rows = page.locator("#volunteers tr")
            await expect(rows).to_have_count(480)
            await expect(page.get_by_text("rolled-back step")).to_have_count(1)
            await page.get_by_role("button", name="1 with strikes").tap()
            await expect(rows.locator(".state")).to_have_text(["unverifiedA result was wrong."])
            await expect(rows.locator(".strike-count")).to_have_text("2")
            for query, count in {"evict": 48, "Stage 1": 30, "stage 1 evict": 6, "www": 1}.items():
                await page.locator("#worker-filter").fill(query)
                await expect(rows.locator(".worker-id")).to_have_count(count)
            await expect(rows).to_contain_text("spare")
            name = rows.locator(".worker-name")
            assert await name.evaluate("node => node.scrollWidth <= node.clientWidth")
            assert await name.evaluate("node => node.getBoundingClientRect().right") < 390

    asyncio.run(check_page())


def test_phone_shows_a_small_fall_of_the_held_out_loss_and_the_tapped_value():
    status = create_status(validations=(Validation(20, 1.447, 32), Validation(40, 1.439, 32)))

    async def check_page():
        async with show_statuses([status], **PHONE) as page:
            first, last = await page.locator("#held-out-chart circle").all()
            assert (await last.bounding_box())["y"] - (await first.bounding_box())["y"] > 100
            readout = page.locator("#held-out-chart-readout")
            await expect(readout).to_contain_text("1.439 on 32 samples (-0.008)")
            await first.tap()
            await page.wait_for_event("requestfinished")
            await expect(readout).to_have_text("Step 20: held-out loss 1.447 on 32 samples")

    asyncio.run(check_page())


def test_selection_survives_changed_values_and_reordered_rows():
    statuses = [create_status()]
    select_text = "({firstChild: node}) => getSelection().setBaseAndExtent(node, 4, node, 11)"
    cases = [("#run-details", "0123456"), ('#volunteers [data-key="7"] .worker-name', "nteer-7")]

    async def check_page():
        async with show_statuses(statuses) as page:
            for index, (selector, expected_text) in enumerate(cases):
                await page.locator(selector).evaluate(select_text)
                changes = {7: {"accepted_microbatch_count": index * 10**9}}
                statuses.append(replace_workers(create_status(60 + index), changes))
                await expect(page.locator(".summary-value").first).to_have_text(str(60 + index))
                assert await page.evaluate("getSelection().toString()") == expected_text

    asyncio.run(check_page())


def test_rollback_is_neither_a_stall_nor_an_outage():
    status = create_status(
        state="reloading", reload_cause="a rollback", stalls=(Stall(0, "loading"),)
    )
    last_step = msgspec.structs.replace(status.recent_steps[-1], unix_time=9e3, is_resumed=True)
    status = msgspec.structs.replace(status, recent_steps=(*status.recent_steps[:-1], last_step))

    async def check_page():
        async with show_statuses([status]) as page:
            await expect(page.locator("#notices strong")).to_have_text("Applying a rollback")
            await expect(page.locator(".stalled")).to_have_count(0)
            await expect(page.locator("#phase-legend")).to_contain_text("between attempts 16%")

    asyncio.run(check_page())


@pytest.mark.parametrize("color_scheme", ["light", "dark"])
def test_badges_have_the_contrast_of_wcag_aa(color_scheme):
    read_colors = """(badge, state) => {
      badge.className = `badge ${state}`;
      const context = new OffscreenCanvas(1, 1).getContext("2d", { willReadFrequently: true });
      const [body, own] = [document.body, badge].map((node) => getComputedStyle(node));
      return [body.backgroundColor, own.backgroundColor, own.color].map((color) => {
        context.fillStyle = color;
        context.fillRect(0, 0, 1, 1);
        return [...context.getImageData(0, 0, 1, 1).data.slice(0, 3)];
      });
    }"""

    def compute_luminance(color):
        red, green, blue = (((value / 255 + 0.055) / 1.055) ** 2.4 for value in color)
        return 0.2126 * red + 0.7152 * green + 0.0722 * blue

    async def check_page():
        async with show_statuses([create_status()], color_scheme=color_scheme) as page:
            for state in ("training", "paused", "degraded", "stalled", "stopped"):
                _, *colors = await page.locator("#run-state").evaluate(read_colors, state)
                darker, lighter = sorted(map(compute_luminance, colors))
                assert (lighter + 0.05) / (darker + 0.05) >= 4.5, state

    asyncio.run(check_page())


def test_leaderboard_counts_audits_and_links_to_the_page_of_each_volunteer():
    auditor = {"accepted_microbatch_count": 0, "audited_microbatch_count": 2_000_000}
    changes = {
        1: auditor | {"name": MARKUP, "device": f"RTX 4060 {MARKUP}", "version": "9.8.7"},
        2: {"accepted_microbatch_count": 2_000_000, "audited_microbatch_count": 0},
    }

    async def check_page():
        async with show_statuses([replace_workers(create_status(), changes)], **PHONE) as page:
            await expect(page.locator("#leaderboard li")).to_have_count(10)
            links, ranks = page.locator("#leaderboard a"), page.locator("#leaderboard .rank")
            assert (await links.all_inner_texts())[:3] == ["1", "2", "478"]  # 479 is evicted.
            assert (await ranks.all_inner_texts())[:3] == ["#1", "#1", "#3"]
            await expect(page.locator('#volunteers [data-key="1"]')).to_contain_text("9.8.7")
            await links.first.click()
            for text in (f"RTX 4060 {MARKUP}, 9.8.7", "Rank1of 431", "Credit2,000,000"):
                await expect(page.locator("#profile")).to_contain_text(text)
            await expect(page.locator("img, b")).to_have_count(0)
            assert await page.evaluate("document.documentElement.scrollWidth") <= 390
            await page.goto(page.url.replace("?worker=1", "?worker=9999"))
            await expect(page.locator("#profile")).to_contain_text("No worker has this ID.")

    asyncio.run(check_page())


def test_mean_loss_of_a_range_is_labelled_and_later_steps_follow_it():
    """The steps from 8 on are those of a range that a rollback has cut."""
    curve = LossCurve(steps_per_point=4, points=(LossPoint(3, 4, 5.0), LossPoint(7, 4, 3.0)))
    statuses = [create_status(state="paused", recent_steps=())]

    async def check_page():
        server = serve_dashboard(lambda: statuses[-1], "127.0.0.1:0", lambda: curve)
        async with server as url, open_page(url) as page:
            readout = page.locator("#loss-chart-readout")
            await expect(readout).to_contain_text("Mean of 4 steps up to step 7: training loss 3")
            statuses.append(create_status(recent_steps=create_status(10).recent_steps[6:]))
            await expect(readout).to_contain_text("Step 9: training loss 3.842")

    asyncio.run(check_page())


def test_replaced_leader_does_not_show_its_status_without_workers():
    status = create_status(leader_unix_time=0.0)
    stalls = (Stall(None, "waiting for ledger mirrors"),)
    changes = {"state": "stalled", "stalls": stalls, "is_current": False, "workers": ()}
    statuses = [status]

    async def check_page():
        async with show_statuses(statuses) as page:
            statuses.append(msgspec.structs.replace(status, **changes))
            await expect(page.locator("#notices")).to_contain_text("waiting for ledger mirrors")
            statuses.append(None)
            await expect(page.locator("#run-state")).to_have_text("unknown")
            assert "of 480 enrolled" in await page.locator("main.stale #summary").text_content()

    asyncio.run(check_page())


def test_goodput_chart_ends_at_the_goodput_of_the_status():
    steps = [
        msgspec.structs.replace(step, unix_time=step.step**2 / 10)
        for step in create_status().recent_steps
    ]
    goodput = estimate_goodput(steps, "finished", 0)
    status = create_status(state="finished", recent_steps=tuple(steps), goodput=goodput)

    async def check_page():
        async with show_statuses([status]) as page:
            readout = page.locator("#goodput-chart-readout")
            await expect(readout).to_contain_text(f"Step 49: goodput {goodput:.5g}")

    asyncio.run(check_page())
