"""Open bugs of the scheduler and of large stages. All times are virtual."""

import gc
import weakref
from types import SimpleNamespace
from unittest import mock

import pytest
import torch

from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import Forward, WeightsChunk
from stagewise.storage.footprint import MIN_LARGE_REPLICA_BYTES
from stagewise.testing.simulator.loop import run_in_virtual_time
from stagewise.verifier.scheduling import replica_feed
from stagewise.worker.session import Session
from tests.verifier.test_scheduling import create_harness


def mark_open_bug(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def test_repeated_old_weights_error_gets_few_full_downloads(monkeypatch):
    execute_batch, requests = Session._execute_batch, []

    async def deny_weights(session, batch):
        if session._engine._attacker is worker.attacker and isinstance(batch[0], Forward):
            raise RequestError("old_weights", "the worker has no such replica")
        return await execute_batch(session, batch)

    with create_harness(4) as harness:
        harness.run_steps(3)
        worker = harness.cluster.list_workers(1)[0]
        worker.link.on_request = requests.append
        monkeypatch.setattr(Session, "_execute_batch", deny_weights)
        harness.run_steps(20)
    assert sum(isinstance(item, WeightsChunk) and not item.offset for item in requests) <= 3


@mark_open_bug("only the next attempt releases the older replicas")
def test_commits_during_a_pause_retain_no_older_large_replica():
    references = []

    def create_state(version):
        references.append(weakref.ref(replica := torch.zeros(1)))
        return SimpleNamespace(version=version, replica_hash=str(version), replica=replica)

    async def count_retained_replicas():
        codec = mock.Mock(full_size=MIN_LARGE_REPLICA_BYTES, delta_size=1)
        feed = replica_feed.ReplicaFeed(mock.Mock(), codec, create_state(0), 4, lambda: 4)
        for version in range(1, 5):
            feed.publish_state(create_state(version), memoryview(b"x"))
        gc.collect()
        return sum(reference() is not None for reference in references)

    assert run_in_virtual_time(count_retained_replicas()) <= 2
