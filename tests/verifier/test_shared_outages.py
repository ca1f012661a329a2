"""Backoffs after an outage of many workers. All times are virtual."""

import asyncio

import pytest

from stagewise.detection import worker_states
from stagewise.detection.quorum import compute_quorum
from stagewise.detection.worker_states import Outcome
from stagewise.protocol.base import Done
from stagewise.protocol.worker import Forward
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling.outages import WINDOW_ATTEMPTS
from stagewise.verifier.scheduling.timing import RequestCost, RequestKind
from tests.verifier.test_pool import OpenPool, wait_for_replies
from tests.verifier.test_scheduling import create_harness
from tests.verifier.test_worker_sessions import run_for_seconds


def restart_workers_during_a_task(harness):
    requests = []
    for worker in harness.cluster.workers:
        worker.link.on_request = requests.append
    harness.run_until(lambda: requests and isinstance(requests[-1], Forward))
    for worker in harness.cluster.workers:
        worker.machine.kill_process()
    run_for_seconds(harness, 1)
    for worker in harness.cluster.workers:
        worker.machine.start_process()


def test_repeated_outage_of_all_workers_gives_no_long_backoff(monkeypatch):
    start_backoff, lengths = worker_states._start_backoff, [0]

    def record_backoff(*arguments):
        lengths.append((record := start_backoff(*arguments)).backoff_length)
        return record

    monkeypatch.setattr(worker_states, "_start_backoff", record_backoff)
    with create_harness(4) as harness:
        for _ in range(3):
            harness.run_steps(6)
            restart_workers_during_a_task(harness)
        harness.run_steps(2)
    assert max(lengths) <= worker_states.MIN_BACKOFF_ATTEMPTS


def create_pool(worker_count, member_count):
    """All workers are live in the newest attempt, and have had one backoff."""
    pool = OpenPool(worker_count)
    for worker_id in pool.links:
        for outcome in (Outcome.FAILURE, Outcome.PASS):
            pool.detector.apply_event(worker_id, outcome)
    pool.quorum = compute_quorum(member_count, worker_count, pool.config.verification)
    pool.quorum = pool.quorum._replace(live_ids=frozenset(pool.links))
    pool.begin_attempt()
    return pool


def disconnect_workers(pool, worker_ids):
    for worker_id in worker_ids:
        pool.remove_link(pool.links[worker_id])
    pool.outages.withdraw_backoffs(set())


def list_backoff_lengths(pool, worker_ids):
    return [pool.detector.get_record(worker_id).backoff_length for worker_id in worker_ids]


@pytest.mark.parametrize(
    ("lost_count", "member_count", "expected"), [(4, 12, 32), (6, 12, 32), (7, 12, 4), (7, 21, 32)]
)
def test_outage_needs_most_live_workers_and_a_third_of_the_members(
    lost_count, member_count, expected
):
    pool = create_pool(12, member_count)
    disconnect_workers(pool, range(lost_count))
    assert list_backoff_lengths(pool, range(lost_count)) == [expected] * lost_count


def test_outage_excuses_only_the_workers_that_it_hits():
    pool = create_pool(12, 12)
    pool.add_failure(11)
    disconnect_workers(pool, range(7))
    assert list_backoff_lengths(pool, [0, 11]) == [4, 32]


def test_outage_excuses_no_failure_of_a_later_attempt():
    pool = create_pool(12, 12)
    links = list(pool.links.values())
    disconnect_workers(pool, range(12))
    for link in links:
        pool.add_link(link)
        pool.detector.apply_event(link.worker_id, Outcome.PASS)
    pool.begin_attempt()
    disconnect_workers(pool, range(4))
    assert list_backoff_lengths(pool, range(5)) == [32, 32, 32, 32, 4]


@pytest.mark.parametrize(
    ("attempt_count", "expected"), [(WINDOW_ATTEMPTS - 1, 4), (WINDOW_ATTEMPTS, 32)]
)
def test_outage_can_spread_over_a_few_attempts(attempt_count, expected):
    pool = create_pool(12, 12)
    disconnect_workers(pool, range(4))
    for _ in range(attempt_count):
        pool.begin_attempt()
    disconnect_workers(pool, range(4, 7))
    assert list_backoff_lengths(pool, [0]) == [expected]


@pytest.mark.parametrize(("silent_count", "expected"), [(4, 32), (12, 4)])
def test_silence_of_most_workers_is_an_outage(silent_count, expected):
    pool = create_pool(12, 12)
    pool.active = {worker_id: pool.links[worker_id] for worker_id in range(silent_count)}
    wait_for_replies(pool, RequestKind.TRANSFER, seconds=8)
    assert not pool.detector.get_record(0).is_verified
    assert list_backoff_lengths(pool, pool.active) == [expected] * silent_count


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the outage stays in the delay sums")
def test_silent_outage_gives_no_backoff_through_the_delay_sum():
    pool = create_pool(10, 10)
    pool.flow_seconds = 2.0

    def send_tasks(worker_ids, reply_seconds):
        loop = asyncio.get_running_loop()
        for link in map(pool.links.get, worker_ids):
            link.connection.call.side_effect = [reply := loop.create_future()]
            loop.call_later(reply_seconds, reply.set_result, Done())
            link.send_request(Done(), Done, RequestCost(RequestKind.TRANSFER), has_deadline=True)

    async def run_attempts():
        timer = asyncio.create_task(pool.deadlines.enforce_deadlines())
        send_tasks(range(5), 12)
        await asyncio.sleep(6)
        send_tasks([5, 6], 6)  # They take over the tasks, and nobody can replace them.
        await asyncio.sleep(7)
        for attempt in list(pool._attempts):
            pool.end_attempt(attempt)
        pool.begin_attempt()
        send_tasks(range(10), 0.2)
        await asyncio.sleep(1)
        timer.cancel()

    run_in_virtual_time(run_attempts())
    assert list_backoff_lengths(pool, range(7)) == [4] * 7
