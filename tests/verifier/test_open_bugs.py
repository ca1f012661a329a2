"""Open bugs of the scheduler and of large stages. All times are virtual."""

import pytest
from msgspec.structs import replace

from stagewise.protocol.base import RequestError
from stagewise.protocol.worker import Forward, WeightsChunk
from stagewise.transport.link import LinkProfile
from stagewise.worker.engine import Engine
from stagewise.worker.session import Session
from tests.verifier.test_scheduling import create_harness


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the backoff ends with a connection")
def test_worker_that_reconnects_without_weights_gets_few_full_downloads(monkeypatch):
    declare_weights, requests = Engine.declare_weights, []
    monkeypatch.setattr(
        Engine, "declare_weights", lambda item: replace(declare_weights(item), replica_hashes=[])
    )
    with create_harness(4, "training.microbatch_count=4") as harness:
        for worker in harness.cluster.workers:  # A step is longer than a reconnection.
            worker.link.profile = LinkProfile(1e9, 1e9, 0.2)
        harness.run_steps(1)
        worker.link.on_request = requests.append
        for step_count in range(5, 25, 4):
            worker.machine.kill_process()
            worker.machine.schedule_start(0.1)
            harness.run_steps(step_count)
    assert sum(isinstance(item, WeightsChunk) and not item.offset for item in requests) <= 3
