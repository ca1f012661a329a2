"""When shadow shares are due, and the wait for them after a stage is loaded."""

import asyncio
from unittest import mock

import pytest

from stagewise.protocol.records import AttemptId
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


def test_reconnection_gives_no_further_shadow_share():
    pool = OpenPool(worker_count=1)
    maintenance = WorkerMaintenance(pool, mock.Mock(), 1024)
    active = ActiveWorkers({}, [])
    maintenance.begin_attempt(ShadowAttempt(AttemptId(1, 0, 0), active, "replica", mock.Mock()))
    pool.links[0].last_share_attempt = 0
    pool.add_link(link := WorkerLink(0, mock.Mock(), pool.links[0].declared))
    assert not maintenance._is_shadow_share_due(link)
    pool.detector.attempt_number = 1
    assert maintenance._is_shadow_share_due(link)
