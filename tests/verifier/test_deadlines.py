"""A worker can move no deadline, and a pause within the timeout is no failure."""

import asyncio

import pytest

from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.worker import Ready
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling.delays import compute_min_rates
from stagewise.verifier.scheduling.link import ComputePeak, RequestCost, RequestKind, WorkerLink
from tests.verifier.test_pool import OpenPool

AUDIT = RequestCost(RequestKind.AUDIT, 100_000, 100_000)
HAND_OFF = RequestCost(RequestKind.HAND_OFF)


def create_pool(is_selected=True):
    """Return ten fast workers, of which all but the first always have admitted work."""
    pool = OpenPool(worker_count=10)
    pool.end_attempt(pool._attempts[0])
    for link in pool.links.values():
        link.compute_peaks = dict.fromkeys(RequestKind, ComputePeak(0.01, 1))
        link.overheads = dict.fromkeys(RequestKind, 0.01)
    if not is_selected:
        del pool.selected[0]
    pool.begin_attempt()
    return pool


async def measure_wait(pool, cost, reply_seconds=60, change_link=lambda: None, error=None):
    """Return for how long the caller waits for worker 0, which answers after `reply_seconds`."""
    loop, link = asyncio.get_running_loop(), pool.links[0]
    link.connection.call.return_value = reply = loop.create_future()
    start_time, result = loop.time(), link.send_request(Done(), Done, cost)
    change_link()
    timer = asyncio.create_task(pool.deadlines.enforce_deadlines())
    await asyncio.wait([result], timeout=reply_seconds)
    seconds = loop.time() - start_time
    await asyncio.sleep(reply_seconds - seconds)
    reply.set_exception(error) if error else reply.set_result(Done())
    await asyncio.sleep(0)
    timer.cancel()
    return seconds


def lower_estimates(link):
    link.connection.receive_bytes_per_second = link.downlink = 100.0


def test_auditor_cannot_extend_the_deadline_of_a_pending_audit():
    pool = create_pool(is_selected=False)
    wait = measure_wait(pool, AUDIT, change_link=lambda: lower_estimates(pool.links[0]))
    assert run_in_virtual_time(wait) < 1


def test_peers_bound_the_deadline_of_an_auditor_with_low_estimates():
    pool = create_pool(is_selected=False)
    lower_estimates(pool.links[0])
    assert run_in_virtual_time(measure_wait(pool, AUDIT)) < 5


def test_worker_that_the_quorum_needs_is_not_held_to_the_rates_of_its_peers():
    links = list(OpenPool(worker_count=3).links.values())
    lower_estimates(links[0])
    assert compute_min_rates(links, 3).downlink < 100 < compute_min_rates(links, 2).downlink


def test_admitted_task_of_a_busy_link_has_a_deadline():
    pool = create_pool()
    pool.links[0].replica_hashes = []
    with pool.links[0].ignore_delays(is_busy=True):
        assert run_in_virtual_time(measure_wait(pool, HAND_OFF)) < 1


@pytest.mark.parametrize("kind", [RequestKind.GRADIENT, RequestKind.TRANSFER, RequestKind.HAND_OFF])
def test_p9_task_of_a_step_has_a_deadline_during_a_shadow_share(kind):
    """A worker can fail a task, and so lose its admitted work, before its challenge is sent."""
    pool = create_pool(is_selected=False)
    pool.links[0].replica_hashes = []

    async def run_shadow_share():
        with pool.links[0].ignore_delays(is_busy=True):
            await asyncio.Event().wait()

    async def measure_wait_during_share():
        share = asyncio.create_task(run_shadow_share())
        await asyncio.sleep(0)
        seconds = await measure_wait(pool, RequestCost(kind))
        share.cancel()
        return seconds

    assert run_in_virtual_time(measure_wait_during_share()) < 1


@pytest.mark.parametrize("error", [None, RequestError("task_error", "failed")])
def test_delay_outlasts_an_error_a_shadow_share_and_a_reconnection(error):
    pool = create_pool(is_selected=False)
    with pool.links[0].ignore_delays(is_busy=False):
        run_in_virtual_time(measure_wait(pool, RequestCost(RequestKind.AUDIT), 0.24, error=error))
    pool.add_link(WorkerLink(0, pool.links[0].connection, Ready([], None, 0)))
    assert pool.links[0].delay_seconds == pytest.approx(0.2, rel=0.05)


@pytest.mark.parametrize(("pause_seconds", "failure_count"), [(1.9, 0), (2.2, 1)])
def test_only_a_pause_beyond_the_task_timeout_is_a_failure(pause_seconds, failure_count):
    pool = create_pool()
    assert run_in_virtual_time(measure_wait(pool, HAND_OFF, pause_seconds)) < 1
    pool.record_missing_reply(pool.links[0])
    assert pool.detector.get_record(0).failures.value == failure_count
    assert pool.detector.get_record(0).needs_retest, "its late results are not examined"
    pool.detector.pass_shadow_share(0)
    pool.select_workers("replica")
    assert (0 in pool.selected) == (failure_count == 0)


@pytest.mark.parametrize(("interval_seconds", "has_failure"), [(0, True), (600, False)])
def test_frequent_pauses_are_a_failure(interval_seconds, has_failure):
    async def repeat_pauses():
        for _ in range(10):
            await measure_wait(pool, AUDIT, reply_seconds=1.5)
            await asyncio.sleep(interval_seconds)

    pool = create_pool()
    run_in_virtual_time(repeat_pauses())
    assert pool.detector.get_record(0).needs_shadow_share == has_failure


def test_small_delta_that_waits_behind_other_replies_keeps_the_downlink_estimate():
    async def record_downloads():
        now = asyncio.get_running_loop().time()
        link.record_download(300_000, now - 1)
        for _ in range(5):
            link.record_download(3000, now - 0.3, was_queued=True)

    link = OpenPool(worker_count=1).links[0]
    run_in_virtual_time(record_downloads())
    assert link.downlink == pytest.approx(300_000)


def test_slow_worker_and_worker_in_backoff_get_admitted_work_in_each_period():
    pool, admitted_counts = create_pool(), [0, 0, 0, 0]
    pool.end_attempt(pool._attempts[0])
    for link in pool.links.values():
        link.connection.receive_bytes_per_second = {0: 2e3, 2: 500, 3: 100}.get(link.worker_id, 1e4)
    for _ in range(3):
        pool.detector.add_failure(1)
        pool.detector.pass_shadow_share(1)
    for pool.detector.attempt_number in range(1024):
        pool.select_workers("replica")
        for worker_id in {0, 1, 2, 3} & pool.selected.keys():
            admitted_counts[worker_id] += 1
        pool.detector.add_failure(1)
        pool.detector.pass_shadow_share(1)
        pool.end_attempt(pool.begin_attempt())
    assert admitted_counts == [4, 4, 1, 0]
