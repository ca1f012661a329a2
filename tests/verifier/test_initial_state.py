"""The status names what delays the start of a run. All times are virtual."""

import asyncio

from stagewise.protocol.status import SetPaused
from stagewise.transport.link import LinkProfile
from stagewise.verifier.durability import StageStorage
from stagewise.verifier.hosting import INITIAL_SNAPSHOT_CAUSE
from tests.verifier.test_scheduling import create_harness


def test_status_names_the_downloads_that_share_the_uplink_with_the_second_copy(monkeypatch):
    async def wait_forever(*arguments):
        await asyncio.Future()

    monkeypatch.setattr(StageStorage, "replicate_snapshot", wait_forever)
    with create_harness(2) as harness:
        harness.cluster.list_workers(0)[0].link.profile = LinkProfile(1e9, 2e4, 0.02)
        harness._run_coroutine(asyncio.sleep(5))
        harness.call_coordinator(SetPaused(is_paused=False))
        harness._run_coroutine(asyncio.sleep(3))
        causes = [stall.cause for stall in harness.get_status().stalls]
    expected = f"1 of 2 workers have downloaded the weights, while {INITIAL_SNAPSHOT_CAUSE}"
    assert causes == [expected, INITIAL_SNAPSHOT_CAUSE]
