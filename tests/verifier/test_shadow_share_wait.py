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


@pytest.mark.parametrize("has_auditors", [False, True])
def test_suspect_is_retested_on_old_weights_only_while_a_quorum_has_them(has_auditors):
    pool = OpenPool(worker_count=4)
    pool.detector.add_strike(0, AttemptId(1, 0, 0), "audit", "wrong")
    feed = mock.Mock(retained_hashes=["newest"], archived_hashes=["replica"])
    maintenance = WorkerMaintenance(pool, feed, 1024)
    for pool.detector.attempt_number, replica_hash in ((0, "replica"), (30, "newest")):
        attempt_id, active = AttemptId(1, pool.detector.attempt_number, 0), ActiveWorkers({}, [])
        maintenance.begin_attempt(ShadowAttempt(attempt_id, active, replica_hash, mock.Mock()))
    suspect, *peers = pool.links.values()
    for link in peers:
        link.replica_hashes, link.archived_hashes = ["newest"], ["replica"] * has_auditors
    assert (maintenance._find_share_attempt(suspect) is not None) == has_auditors
