"""A worker can move no deadline, and one pause costs it little."""

import asyncio

import pytest

from stagewise.detection.worker_states import Outcome, State
from stagewise.protocol.base import Done, RequestError
from stagewise.protocol.records import AttemptId
from stagewise.protocol.worker import FetchUpload, Ready
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling.link import Queue, WorkerLink
from stagewise.verifier.scheduling.timing import (
    Peak,
    RequestCost,
    RequestKind,
)
from tests.verifier.test_pool import OpenPool

AUDIT = RequestCost(RequestKind.AUDIT, 100_000, 100_000)
HAND_OFF = RequestCost(RequestKind.FORWARD)


def create_pool(is_selected=True):
    """Return ten fast workers, of which all but the first always have admitted work."""
    pool = OpenPool(worker_count=10)
    pool.end_attempt(pool._attempts[0])
    for link in pool.links.values():
        link.timing.peaks = dict.fromkeys(RequestKind, Peak(0.01, 1))
    if not is_selected:
        del pool.selection.links[0]
    pool.begin_attempt()
    return pool


async def measure_wait(pool, cost, reply_seconds=60, change_link=lambda: None, error=None):
    """Return for how long the caller waits for worker 0, which answers after `reply_seconds`."""
    loop, link = asyncio.get_running_loop(), pool.links[0]
    link.connection.call.return_value = reply = loop.create_future()
    start_time, result = loop.time(), link.send_request(Done(), Done, cost, has_deadline=True)
    change_link()
    timer = asyncio.create_task(pool.deadlines.enforce_deadlines())
    await asyncio.wait([result], timeout=reply_seconds)
    seconds = loop.time() - start_time
    await asyncio.sleep(reply_seconds - seconds)
    reply.set_exception(error) if error else reply.set_result(Done())
    await asyncio.sleep(0)
    timer.cancel()
    return seconds


@pytest.mark.parametrize(("flow_seconds", "is_late"), [(0.0, False), (1.0, True), (20.0, False)])
def test_sum_of_delays_is_limited_only_by_a_measured_flow(flow_seconds, is_late):
    pool = create_pool(is_selected=False)
    pool.flow_seconds, pool.links[0].timing.delay_seconds = flow_seconds, 2.0
    assert (run_in_virtual_time(measure_wait(pool, AUDIT, reply_seconds=0.2)) < 0.2) == is_late


def lower_estimates(link):
    link.connection.receive_bytes_per_second = link.timing.downlink = 100.0


def test_auditor_cannot_extend_the_deadline_of_a_pending_audit():
    pool = create_pool(is_selected=False)
    wait = measure_wait(pool, AUDIT, change_link=lambda: lower_estimates(pool.links[0]))
    assert run_in_virtual_time(wait) < 1


def test_peers_bound_the_deadline_of_an_auditor_with_low_estimates():
    pool = create_pool(is_selected=False)
    lower_estimates(pool.links[0])
    assert run_in_virtual_time(measure_wait(pool, AUDIT)) < 5


def test_auditor_with_low_planned_rates_has_a_long_deadline_but_is_not_prompt():
    pool = create_pool(is_selected=False)
    lower_estimates(pool.links[0])
    pool.begin_attempt()
    assert run_in_virtual_time(measure_wait(pool, AUDIT)) == pytest.approx(60, rel=0.01)
    assert pool.links[0] not in pool.select_prompt_links(list(pool.links.values()))


@pytest.mark.parametrize("kind", [RequestKind.UPLOAD, RequestKind.TRANSFER, RequestKind.FORWARD])
def test_p9_task_of_a_step_has_a_deadline_behind_a_probe(kind):
    async def measure_wait_behind_probe():
        pool.links[0].send_request(Done(), Done, HAND_OFF, Queue.AUDITS)
        return await measure_wait(pool, RequestCost(kind))

    pool = create_pool(is_selected=False)
    pool.links[0].replica_hashes = []
    assert run_in_virtual_time(measure_wait_behind_probe()) < 1


@pytest.mark.parametrize("error", [None, RequestError("task_error", "failed")])
def test_delay_outlasts_an_error_and_a_reconnection(error):
    pool = create_pool(is_selected=False)
    run_in_virtual_time(measure_wait(pool, RequestCost(RequestKind.AUDIT), 0.24, error=error))
    pool.add_link(
        WorkerLink(0, pool.links[0].connection, Ready([], None, 0), pool.typical_overheads)
    )
    assert pool.links[0].timing.delay_seconds == pytest.approx(0.225, rel=0.05)


def test_slowness_excuses_no_part_of_an_upload():
    async def send_parts():
        for _ in range(10):
            link.connection.call.return_value = reply = asyncio.get_running_loop().create_future()
            request = FetchUpload(AttemptId(1, 0, 0), seed=0, offset=0, size=1)
            result = link.send_request(request, Done, cost, has_deadline=True)
            await asyncio.sleep(0.1)
            reply.set_result(Done())
            await result

    pool, cost = create_pool(is_selected=False), RequestCost(RequestKind.TRANSFER)
    link = pool.links[0]
    link.timing.planned_speed = link.timing.speed._replace(slowness=dict.fromkeys(RequestKind, 0.1))
    run_in_virtual_time(send_parts())
    assert link.timing.delay_seconds == pytest.approx(0.85, rel=0.05)


def test_pause_does_not_end_the_backoff_of_an_earlier_failure():
    pool = create_pool()
    for event in 2 * [Outcome.FAILURE, Outcome.PASS]:
        pool.detector.apply_event(0, event)
    backoff_end = pool.detector.get_record(0).backoff_end
    run_in_virtual_time(measure_wait(pool, HAND_OFF, 1.9))
    assert pool.detector.get_record(0).backoff_end >= backoff_end


@pytest.mark.parametrize("pause_seconds", [1.9, 2.2])
def test_one_pause_costs_a_probe_and_the_shortest_backoff(pause_seconds):
    pool, states = create_pool(), []
    assert run_in_virtual_time(measure_wait(pool, HAND_OFF, pause_seconds)) < 1
    assert pool.detector.get_state(0) is State.UNVERIFIED, "its late results are not examined"
    pool.detector.apply_event(0, Outcome.PASS)
    for pool.detector.attempt_number in (3, 4):
        pool.select_workers("replica")
        states.append(0 in pool.selection.links)
    assert states == [False, True]


def test_small_delta_that_waits_behind_other_replies_keeps_the_downlink_estimate():
    async def record_downloads():
        now = asyncio.get_running_loop().time()
        link.timing.record_download(300_000, now - 1)
        for _ in range(5):
            link.timing.record_download(3000, now - 0.3, was_queued=True)

    link = OpenPool(worker_count=1).links[0]
    run_in_virtual_time(record_downloads())
    assert link.timing.downlink == pytest.approx(300_000)


def test_slow_worker_and_worker_in_backoff_get_admitted_work_in_each_period():
    pool, admitted_counts = create_pool(), [0, 0, 0, 0]
    pool.end_attempt(pool._attempts[0])
    for link in pool.links.values():
        link.connection.receive_bytes_per_second = {0: 2e3, 2: 500, 3: 100}.get(link.worker_id, 1e4)
    for _ in range(3):
        pool.add_failure(1)
        pool.detector.apply_event(1, Outcome.PASS)
    for pool.detector.attempt_number in range(1024):
        pool.select_workers("replica")
        for worker_id in {0, 1, 2, 3} & pool.selection.links.keys():
            admitted_counts[worker_id] += 1
        pool.add_failure(1)
        pool.detector.apply_event(1, Outcome.PASS)
        pool.end_attempt(pool.begin_attempt())
    assert admitted_counts == [4, 4, 1, 0]


def test_p5_worker_with_frequent_short_pauses_keeps_its_work():
    """It pauses for less than the task timeout, once in 60 attempts with admitted work."""
    pool, selected_count = create_pool(), 0
    for pool.detector.attempt_number in range(2000):
        pool.detector.apply_event(0, Outcome.PASS)
        pool.select_workers("replica")
        if 0 in pool.selection.links and (selected_count := selected_count + 1) % 60 == 0:
            run_in_virtual_time(measure_wait(pool, HAND_OFF, reply_seconds=1.5))
    assert selected_count >= 1600


@pytest.mark.parametrize("part_count", [1, 100])
def test_audit_behind_a_slow_transfer_has_its_own_deadline(part_count):
    """A link sample or the payload of a probe takes 100 s, and nine peers can audit instead."""

    async def measure_audit_wait():
        link = pool.links[0]
        lower_estimates(link)
        link.timing.planned_speed = link.timing.speed
        link.connection.call.return_value = asyncio.get_running_loop().create_future()
        cost = RequestCost(RequestKind.TRANSFER, reply_size=10_000 // part_count)
        for _ in range(part_count):
            link.send_request(Done(), Done, cost)
        return await measure_wait(pool, AUDIT)

    pool = create_pool(is_selected=False)
    assert run_in_virtual_time(measure_audit_wait()) < 10
    assert not pool.detector.get_record(0).backoff_end
