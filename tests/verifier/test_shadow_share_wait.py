"""When shadow shares are due, and the wait for them after a stage is loaded."""

import asyncio
from unittest import mock

import pytest

from stagewise.protocol.records import AttemptId
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling.link import WorkerLink
from stagewise.verifier.scheduling.maintenance import ShadowAttempt, WorkerMaintenance
from stagewise.verifier.scheduling.pool import ActiveWorkers
from tests.verifier.test_pool import OpenPool


@pytest.mark.parametrize("has_weights", [False, True])
def test_step_waits_only_for_a_worker_that_has_weights(has_weights):
    async def is_waiting():
        pool = OpenPool(worker_count=1)
        pool.is_active = lambda link: False
        pool.links[0].last_admitted_attempt = -1
        pool.links[0].replica_hashes = ["replica"] * has_weights
        maintenance = WorkerMaintenance(pool, mock.Mock(), 1024)
        active = ActiveWorkers({}, [])
        maintenance.begin_attempt(ShadowAttempt(AttemptId(1, 0, 0), active, "replica", mock.Mock()))
        task = asyncio.create_task(maintenance.wait_for_shadow_shares(60, only_suspects=False))
        await asyncio.sleep(0)
        return task.cancel()

    assert asyncio.run(is_waiting()) == has_weights


def begin_attempt(maintenance, attempt):
    async def call_in_event_loop():
        maintenance.begin_attempt(attempt)

    asyncio.run(call_in_event_loop())


def test_reconnection_gives_no_further_shadow_share():
    pool = OpenPool(worker_count=1)
    maintenance = WorkerMaintenance(pool, mock.Mock(), 1024)
    active = ActiveWorkers({}, [])
    begin_attempt(maintenance, ShadowAttempt(AttemptId(1, 0, 0), active, "replica", mock.Mock()))
    pool.links[0].last_share_attempt = 0
    pool.add_link(link := WorkerLink(0, mock.Mock(), pool.links[0].declared))
    assert not maintenance._is_shadow_share_due(link)
    pool.detector.attempt_number = 1
    assert maintenance._is_shadow_share_due(link)


@pytest.mark.parametrize("has_auditors", [False, True])
def test_suspect_is_retested_on_old_weights_only_while_a_quorum_has_them(has_auditors):
    pool = OpenPool(worker_count=4)
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "wrong")
    feed = mock.Mock(retained_hashes=["newest"], archived_hashes=["replica"])
    maintenance = WorkerMaintenance(pool, feed, 1024)
    for pool.detector.attempt_number, replica_hash in ((0, "replica"), (30, "newest")):
        attempt_id, active = AttemptId(1, pool.detector.attempt_number, 0), ActiveWorkers({}, [])
        begin_attempt(maintenance, ShadowAttempt(attempt_id, active, replica_hash, mock.Mock()))
    suspect, *peers = pool.links.values()
    for link in peers:
        link.replica_hashes, link.archived_hashes = ["newest"], ["replica"] * has_auditors
    assert (maintenance._find_share_attempt(suspect) is not None) == has_auditors


@pytest.mark.parametrize("stall_seconds", [0, 60])
def test_first_retest_waits_for_a_step_although_attempts_open_at_once(stall_seconds):
    async def measure_gap():
        pool, loop = OpenPool(worker_count=2), asyncio.get_running_loop()
        feed = mock.Mock(retained_hashes=["replica"], archived_hashes=[])
        maintenance, link = WorkerMaintenance(pool, feed, 1024), pool.links[0]
        link.connection.is_closed, pool.flow_seconds = False, 0.45

        async def run_share(*arguments):
            link.connection.is_closed = True

        for number in range(9):
            await asyncio.sleep(1 if number < 8 else 0)
            await asyncio.sleep(stall_seconds if number in (2, 4) else 0)
            pool.detector.attempt_number, active = number, ActiveWorkers({}, [])
            attempt = ShadowAttempt(AttemptId(1, number, number), active, "replica", run_share)
            maintenance.begin_attempt(attempt)
        pool.adopt_records({}, {0, 1})
        pool.add_strike(0, AttemptId(1, 5, 5), "review", "a transient fault")
        pool.adopt_records(pool.export_pending_strikes(), {0, 1})
        strike_time = loop.time()
        await maintenance._run_shadow_shares(link)
        return loop.time() - strike_time

    assert 0.8 < run_in_virtual_time(measure_gap()) <= 1


@pytest.mark.parametrize(("hashes", "expected"), [([], []), (["outdated"], ["0"])])
def test_suspect_without_usable_weights_pins_at_most_one_attempt(hashes, expected):
    pool, feed = OpenPool(worker_count=4), mock.Mock(retained_hashes=[], archived_hashes=[])
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "wrong")
    maintenance = WorkerMaintenance(pool, feed, 1024)
    for worker_id, link in pool.links.items():
        link.replica_hashes = feed.retained_hashes if worker_id else hashes
    for number in range(10):
        feed.retained_hashes.insert(0, str(number))
        attempt_id, active = AttemptId(1, number, number), ActiveWorkers({}, [])
        begin_attempt(maintenance, ShadowAttempt(attempt_id, active, str(number), mock.Mock()))
    assert maintenance.get_pinned_hashes() == expected
    assert len(maintenance._attempts) == 1 + len(expected)


@pytest.mark.parametrize(("number", "is_due"), [(11, True), (30, False)])
def test_shadow_shares_continue_at_the_start_of_a_suspension(number, is_due):
    pool = OpenPool(worker_count=2)
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "wrong")
    pool.detector.suspend_worker(0)
    pool.detector.pass_shadow_share(0)
    maintenance, pool.detector.attempt_number = WorkerMaintenance(pool, mock.Mock(), 1024), number
    attempt_id, active = AttemptId(1, number, number), ActiveWorkers({}, [])
    begin_attempt(maintenance, ShadowAttempt(attempt_id, active, "replica", mock.Mock()))
    assert maintenance._is_shadow_share_due(pool.links[0]) == is_due


@pytest.mark.parametrize(("member_count", "expected"), [(2, 11), (3, 2)])
def test_attempts_wait_at_once_if_a_retest_needs_an_absent_peer(member_count, expected):
    pool = OpenPool(worker_count=2)
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "wrong")
    pool.detector.attempt_number, pool.member_count = 2, member_count
    assert WorkerMaintenance(pool, mock.Mock(), 1024).compute_max_attempt_number() == expected


@pytest.mark.parametrize(("is_overdue", "expected"), [(False, 13), (True, 12)])
def test_late_retest_opens_only_once_the_worker_can_take_part(is_overdue, expected):
    pool = OpenPool(worker_count=4)
    pool.detector.attempt_number = 12
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "wrong")
    pool.links[0].pending.append(mock.Mock(is_abandoned=is_overdue))
    assert WorkerMaintenance(pool, mock.Mock(), 1024).compute_max_attempt_number() == expected


@pytest.mark.parametrize("is_connected", [False, True])
@pytest.mark.parametrize("number", [10, 11, 12, 17])
def test_no_attempt_waits_for_a_suspect_that_is_absent_or_downloads(is_connected, number):
    """Such waits would exhaust the budget of `RetestWait`."""
    pool = OpenPool(worker_count=4)
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "wrong")
    pool.detector.attempt_number, pool.links[0].replica_hashes = number, []
    if not is_connected:
        del pool.links[0]
    max_number = WorkerMaintenance(pool, mock.Mock(), 1024).compute_max_attempt_number()
    assert max_number is None or max_number > number
