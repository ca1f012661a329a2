"""When a worker is tested, how long steps wait for that, and what counts as a pass."""

import asyncio
import random
from unittest import mock

import pytest

from stagewise.detection.worker_states import State
from stagewise.protocol.records import AttemptId
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.attempt.shares import Shares
from stagewise.verifier.audits.probes import Probes
from stagewise.verifier.scheduling.link import WorkerLink
from tests.verifier.test_pool import OpenPool

TIMEOUT_SECONDS = 2.0


def reconnect_worker(pool, worker_id):
    previous = pool.links[worker_id]
    link = WorkerLink(worker_id, previous.connection, previous.declared, pool.typical_overheads)
    link.is_measured, link.replica_hashes = True, ["replica"]
    pool.add_link(link)


async def run_attempts(test_worker, on_attempt):
    """Open 30 attempts after a strike of worker 0. `test_worker` replaces each of its probes."""
    pool = OpenPool(worker_count=4)
    pool.add_strike(0)
    pool.strikes.notify_worker(pool.links[0])
    pool.select_workers("replica")
    probes = Probes(mock.Mock(), mock.Mock(hand_off_size=1), pool)
    probes._test_worker, probes._find_probe = test_worker, mock.Mock()
    probes._needs_new_probe = lambda *arguments: False
    task = asyncio.create_task(probes.run())
    for number in range(2, 32):
        pool.detector.attempt_number = number
        probes.begin_attempt(mock.Mock(attempt=AttemptId(1, number, number)))
        await asyncio.sleep(1)
        await on_attempt(pool, probes)
    task.cancel()
    await asyncio.wait([task])


def test_reconnection_gives_no_further_probe():
    async def reconnect(pool, probes):
        reconnect_worker(pool, 0)
        probes.start_due_probes()
        await asyncio.sleep(1)

    run_in_virtual_time(run_attempts(test_worker := mock.AsyncMock(), reconnect))
    assert test_worker.await_count == 30


def test_p9_unanswered_probe_delays_only_one_step():
    durations = []

    async def wait_forever(*arguments):
        await asyncio.Event().wait()

    async def measure_wait(pool, probes):
        start_time = asyncio.get_running_loop().time()
        await probes.wait_for_late_probes(TIMEOUT_SECONDS)
        durations.append(asyncio.get_running_loop().time() - start_time)

    run_in_virtual_time(run_attempts(wait_forever, measure_wait))
    assert sum(durations) == pytest.approx(TIMEOUT_SECONDS, rel=0.01)


@pytest.mark.parametrize("has_later_strike", [False, True])
def test_accepted_upload_is_no_pass_if_a_later_audit_gives_a_strike(has_later_strike):
    pool = OpenPool(worker_count=2)
    pool.add_strike(0)
    pool.detector.attempt_number = 5
    tasks = mock.Mock(pool=pool, host=mock.Mock(random=random.Random(0)))
    shares = Shares(tasks, pool.begin_attempt())
    if has_later_strike:
        pool.add_strike(0)
    shares.record_outcomes([0])
    assert (pool.detector.get_state(0) is State.UNVERIFIED) == has_later_strike
